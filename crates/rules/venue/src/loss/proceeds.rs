//! An account's *proceeds*: the cash that last seizures have raised beyond its debt, less what it has
//! taken out or lost since. They are its collateral in another form, so a write-down takes gains first.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{CashReason, Change, Seizure, SeizureReason, Usd};

use crate::scopes::{AccountMut, Custody};
use crate::state::account::{AccountId, FUND};
use crate::state::collections::Sorted;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Proceeds {
    by_account: Sorted<AccountId, Usd>,
    /// Whether the write-down that is under way has taken all gains, and so takes proceeds.
    pub(super) are_taken: bool,
    /// The owners whose cash this block has changed.
    #[borsh(skip)]
    changed: Vec<AccountId>,
}

impl Proceeds {
    /// The part of an account's balance that a write-down leaves alone.
    pub(super) fn spared(&self, id: AccountId) -> Usd {
        self.by_account.get(&id).copied().filter(|_| !self.are_taken).unwrap_or_default()
    }

    /// Returns whether any were being spared.
    pub(super) fn begin_taking(&mut self) -> bool {
        !self.by_account.is_empty() && !std::mem::replace(&mut self.are_taken, true)
    }

    pub fn note_cash_change(&mut self, id: AccountId) {
        self.changed.extend(self.by_account.get(&id).map(|_| id));
    }

    fn add(&mut self, id: AccountId, change: Usd) {
        let sum = self.by_account.remove(&id).unwrap_or_default() + change;
        self.by_account.extend((sum > Usd::ZERO).then_some((id, sum)));
        self.note_cash_change(id);
    }
}

impl Custody<'_> {
    /// Cuts proceeds to what their owners still have. A loss counts once it is in both cash and
    /// balance, so neither a passing price nor the close of a hedge's losing leg uses them up.
    pub(crate) fn drop_lost_proceeds(&mut self) {
        for id in std::mem::take(&mut self.traders.queues.proceeds.changed) {
            let owner = self.account(id);
            let left = owner.account.cash.max(owner.last_standing().balance)
                + self.treasury.write_downs.owed_to(id);
            let all = &mut self.traders.queues.proceeds.by_account;
            let kept = all.remove(&id).unwrap_or_default().min(left);
            all.extend((kept > Usd::ZERO).then_some((id, kept)));
        }
    }
}

impl AccountMut<'_> {
    /// Must be called once the account has the seizure's cash.
    pub(crate) fn count_proceeds(&mut self, seizure: &Seizure) {
        if seizure.reason == SeizureReason::Lapse {
            self.add_proceeds(seizure.value);
        }
    }

    fn add_proceeds(&mut self, raised: Usd) {
        if let surplus = raised.min(self.read().last_standing().balance)
            && surplus > Usd::ZERO
            && self.shared.has(Change::WriteDownsTakeOnlyGains)
        {
            self.note(move |queues, id| queues.proceeds.add(id, surplus));
        }
    }

    /// Cash that is withdrawn or taken back comes out of proceeds first. A seizure that is repriced
    /// upward adds to them.
    pub(crate) fn spend_proceeds(&mut self, change: Usd, reason: CashReason) {
        use CashReason::{LateSeizure, Payout, PayoutCut, Restated, Transfer};
        let leaves = matches!(
            reason,
            LateSeizure { .. }
                | Payout { .. }
                | PayoutCut { .. }
                | Restated { .. }
                | Transfer { .. }
        );
        if leaves && change < Usd::ZERO {
            self.note(move |queues, id| queues.proceeds.add(id, change));
        } else {
            if matches!(reason, Restated { .. }) && self.id != FUND {
                self.add_proceeds(change);
            }
            self.note(|queues, id| queues.proceeds.note_cash_change(id));
        }
    }
}
