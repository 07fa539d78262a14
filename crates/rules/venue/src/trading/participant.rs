//! What one market has done to one account in a pass, which the account has yet to take over.

use smallvec::SmallVec;
use wire::{MarketId, Usd};

use crate::state::account::{Account, AccountId};
use crate::state::orders::Order;
use crate::state::stake::Stake;

pub(super) struct Participant {
    pub id: AccountId,
    pub stake: Stake,
    /// Its cash as the pass began, and with this market's changes.
    pub cash_before: Usd,
    pub cash: Usd,
    /// The places of the events that name `cash`, which leaves out other markets' changes.
    pub cash_events: SmallVec<[u32; 4]>,
    /// What counts toward its volume.
    pub traded: Usd,
    pub has_added_risk: bool,
    /// Whether any of its orders may be part of a bracket.
    pub has_attachments: bool,
    /// The orders that have changed, as they now are. One that is gone has no size.
    pub orders: SmallVec<[Order; 1]>,
    /// For each side, the arrival before which its reduce-only orders have ended with their position.
    pub exits_ended: [u64; 2],
    /// The margin that was kept back for its orders that have come in so far.
    pub granted: Usd,
    /// Its places among the sheet's starts, once it has been judged.
    pub start: Option<u32>,
    pub start64: Option<u32>,
}

impl Participant {
    #[inline]
    pub fn new(id: AccountId, account: &Account, market: MarketId) -> Self {
        Self {
            id,
            stake: account.stake(market),
            cash_before: account.cash,
            cash: account.cash,
            cash_events: SmallVec::new(),
            traded: Usd::ZERO,
            has_added_risk: false,
            has_attachments: account.options.as_ref().is_some_and(|it| !it.attached.is_empty()),
            orders: SmallVec::new(),
            exits_ended: [0; 2],
            granted: Usd::ZERO,
            start: None,
            start64: None,
        }
    }

    pub fn has_filled(&self) -> bool {
        !self.cash_events.is_empty()
    }

    pub fn has_changed(&self) -> bool {
        self.has_filled() || !self.orders.is_empty()
    }
}
