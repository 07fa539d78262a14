//! How much of an asset is counted against its supply cap.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::stored::{read_flag_and, write_flag_and};
use wire::{Amount, Key, LienId};

use super::collections::Sorted;
use super::listings::AssetState;
use crate::math::clamp_unsigned;

#[derive(Clone, Default)]
pub struct Supply {
    pub cap: Option<Amount>,
    /// What was locked on each lien before there was a cap, and so before there was a price.
    pub early: Sorted<LienId, Amount>,
    /// While its price is in doubt: what each owner who has locked more since then held before.
    pub before_fall: Sorted<Key, Amount>,
    /// The sum of the holders' reserves.
    pub reserved: Amount,
    /// Units that debtors traded against and the venue never received.
    pub lost: Amount,
    /// Deposits to the fund that found no room.
    pub deposits_waiting: Amount,
    /// The lowest minimum balance that its ledger has been sent since the link was last repaired.
    pub minimum_sent: Option<Amount>,
}

impl Supply {
    /// Every holder gets its full reserve. The default cap follows in the same block.
    pub fn upgraded(claimed: Amount) -> Self {
        Self { reserved: claimed, ..Self::default() }
    }

    pub fn lose(&mut self, amount: Amount) {
        self.lost = Amount(self.lost.0.saturating_add(amount.0));
    }

    /// Takes back a loss, because a repair has found those units.
    pub fn recover(&mut self, amount: Amount) {
        self.lost = Amount(self.lost.0.saturating_sub(amount.0));
    }
}

impl AssetState {
    pub fn held(&self) -> i128 {
        self.claimed.wide() + self.pool.wide() + self.in_flight.wide()
    }

    /// What is left under the cap, outside the holders' reserves.
    pub fn room(&self) -> Amount {
        self.room_for_holder(Amount::ZERO)
    }

    /// The same for a holder, who may also use its own `reserve`.
    pub fn room_for_holder(&self, reserve: Amount) -> Amount {
        let Supply { cap, reserved, lost, .. } = self.supply;
        let used = self.held() + reserved.wide() - reserve.wide() + lost.wide();
        Amount(clamp_unsigned(cap.unwrap_or_default().wide() - used))
    }
}

impl BorshSerialize for Supply {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { cap, early, before_fall, reserved, lost, deposits_waiting, minimum_sent } = self;
        write_flag_and(cap.is_some(), &(early.clone(), before_fall.clone()), writer)?;
        cap.iter().try_for_each(|cap| cap.serialize(writer))?;
        (reserved, lost, deposits_waiting, minimum_sent).serialize(writer)
    }
}

impl BorshDeserialize for Supply {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (has_cap, (early, before_fall)) = read_flag_and(reader)?;
        let cap = has_cap.then(|| Amount::deserialize_reader(reader)).transpose()?;
        let (reserved, lost, deposits_waiting, minimum_sent) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { cap, early, before_fall, reserved, lost, deposits_waiting, minimum_sent })
    }
}
