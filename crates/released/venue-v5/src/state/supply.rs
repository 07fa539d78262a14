//! How much of an asset is counted against its supply cap.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Amount, LienId};

use super::collections::Sorted;
use super::totals::AssetTotals;
use crate::math::clamp_unsigned;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Supply {
    pub cap: Option<Amount>,
    /// What was locked on each lien before there was a cap, and so before there was a price.
    pub early: Sorted<LienId, Amount>,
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
    pub fn lose(&mut self, amount: Amount) {
        self.lost = Amount(self.lost.0.saturating_add(amount.0));
    }

    /// Takes back a loss, because a repair has found those units.
    pub fn recover(&mut self, amount: Amount) {
        self.lost = Amount(self.lost.0.saturating_sub(amount.0));
    }
}

impl AssetTotals {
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
