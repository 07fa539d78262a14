//! Converting parts of a state of version 1.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::Trade;

/// Today's form of a part whose encoding has not changed.
pub(crate) fn same<T: BorshDeserialize>(old: &impl BorshSerialize) -> T {
    wire::decode(&wire::encode(old)).expect("both versions encode it alike")
}

pub(crate) fn upgraded_trade(old: &venue_v1::trading::fills::Trade) -> Trade {
    let venue_v1::trading::fills::Trade { stamp, side, price, size, kind } = *old;
    Trade { id: None, stamp, side, price, size, kind }
}
