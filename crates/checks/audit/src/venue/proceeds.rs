//! Proceeds are the cash that last seizures raise beyond a debt, less what is taken out or lost.
//! From version 5 a write-down takes them only once no gain is left.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use super::Venue;
use crate::Map;
use crate::wide::{Wide, ZERO};

/// It is not exported, so an audit that starts from an export knows only a part of each sum.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Proceeds {
    known: Map<Key, Wide>,
    is_complete: bool,
    /// The owners whose cash this block has changed.
    #[borsh(skip)]
    changed: BTreeSet<Key>,
    /// How far the venue's rounding may put its sums from these.
    pub rounding: Wide,
}

impl Proceeds {
    pub fn founded() -> Self {
        Self { is_complete: true, ..Self::default() }
    }

    pub fn note_cash_change(&mut self, account: Key) {
        self.changed.extend(self.known.get(&account).map(|_| account));
    }

    pub fn of(&self, account: Key) -> Wide {
        self.known.get(&account).copied().unwrap_or(ZERO)
    }
}

impl Venue {
    pub fn proceeds(&self) -> &Proceeds {
        &self.proceeds
    }

    pub fn read_proceeds(&mut self, bytes: &mut &[u8]) -> std::io::Result<()> {
        Proceeds::deserialize(bytes).map(|it| self.proceeds = it)
    }

    /// Must be called once the model has taken a `change` of cash.
    pub(super) fn follow_proceeds(&mut self, account: Key, reason: CashReason, change: Wide) {
        let book = self.book(account);
        let is_last = |id| self.unconfirmed(id).is_some_and(|it| it.reason == SeizureReason::Lapse);
        let surplus = || self.world.now().standing(book).balance().min(change).max(ZERO);
        let added = match reason {
            _ if account == Key::FUND || !self.version.has(Change::WriteDownsTakeOnlyGains) => {
                return;
            }
            CashReason::Seizure { seizure } if is_last(seizure) => surplus(),
            CashReason::Restated { .. } if change > ZERO => surplus(),
            CashReason::LateSeizure { .. }
            | CashReason::Payout { .. }
            | CashReason::PayoutCut { .. }
            | CashReason::Restated { .. }
            | CashReason::Transfer { .. } => change.min(ZERO),
            _ => return,
        };
        if added > ZERO {
            let rounding = book.rounding();
            self.proceeds.rounding += rounding;
        }
        let sum = self.proceeds.known.remove(&account).unwrap_or(ZERO) + added;
        self.proceeds.known.extend((sum > ZERO).then_some((account, sum)));
    }

    /// A block that changes an account's cash leaves it no more proceeds than the greater of its cash
    /// and its balance, with what write-downs owe it.
    pub(super) fn drop_lost_proceeds(&mut self) {
        for account in std::mem::take(&mut self.proceeds.changed) {
            let book = self.book(account);
            let rounding = book.rounding();
            let left = book.cash.max(self.world.now().standing(book).balance())
                + self.write_downs.given_by(account);
            let Some(sum) = self.proceeds.known.remove(&account) else { continue };
            if left < sum + rounding {
                self.proceeds.rounding += rounding;
            }
            self.proceeds.known.extend((left > ZERO).then_some((account, sum.min(left))));
        }
    }

    pub(super) fn knows_proceeds(&self) -> bool {
        self.proceeds.is_complete || !self.version.has(Change::WriteDownsTakeOnlyGains)
    }

    /// The part of all positive balances that is known to be proceeds.
    pub(super) fn proceeds_in_balances(&self) -> Wide {
        let balance = |account| self.world.now().standing(self.book(account)).balance();
        self.proceeds.known.iter().map(|(it, sum)| balance(*it).clamp(ZERO, *sum)).sum()
    }
}
