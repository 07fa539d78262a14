//! What the outside owes for one asset, and whether it holds that.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Amount, AssetId, GateBooks, MICRO, Rate};

/// A hundredth of a percent. Every deposit moves the exact share, and would cost the venue a look at its accounts.
const BACKED_STEP: Rate = Rate(100);

/// Signers can report any number of the largest deposits, so the sums that they raise are wide.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Books {
    pub credited: Amount,
    burned: Amount,
    pub parked: i128,
    pub unpaid: Amount,
    /// The reserve less what is owed. Deposits and redemptions leave it as it is.
    pub surplus: i128,
    /// What the outside can pay at once, if it has named a limit.
    pub payable: Option<Amount>,
}

impl Books {
    pub fn count_credited(&mut self, amount: Amount) {
        self.credited.0 = self.credited.0.wrapping_add(amount.0);
    }

    pub fn count_burned(&mut self, amount: Amount) {
        self.burned.0 = self.burned.0.wrapping_add(amount.0);
    }

    /// Tokens have left the outside.
    pub fn count_paid(&mut self, amount: Amount) {
        self.payable = self.payable.map(|it| it - it.min(amount));
    }

    pub fn owed(&self, supply: Amount) -> i128 {
        supply.wide() + self.unpaid.wide() + self.parked
    }

    /// Whether `amount` more stays within `limit`. Unpaid redemptions count, since they may be refunded.
    pub fn has_room(&self, supply: Amount, amount: Amount, limit: Amount) -> bool {
        supply.wide() + self.unpaid.wide() + amount.wide() <= limit.wide()
    }

    pub fn short(&self) -> Amount {
        clamp(-self.surplus)
    }

    /// The share of what is owed that the reserve holds, rounded down to [`BACKED_STEP`].
    pub fn backed(&self, supply: Amount) -> Rate {
        let owed = self.owed(supply).max(1);
        let share = (owed + self.surplus).clamp(0, owed) * MICRO / owed;
        Rate((share - share % BACKED_STEP.wide()) as _)
    }

    pub fn view(&self, asset: AssetId, supply: Amount) -> GateBooks {
        let (&Self { credited, burned, unpaid, payable, .. }, owed) = (self, self.owed(supply));
        let [parked, owed, reserve] = [self.parked, owed, owed + self.surplus].map(clamp);
        GateBooks { asset, credited, burned, parked, unpaid, owed, reserve, payable }
    }
}

pub(super) fn clamp(units: i128) -> Amount {
    Amount(units.clamp(0, u64::MAX.into()) as u64)
}
