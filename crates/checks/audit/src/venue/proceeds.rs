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
    /// For each of those accounts, the open loss that other cash has paid for.
    paid_losses: Map<Key, Wide>,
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

    fn set(&mut self, account: Key, sum: Wide, paid_loss: Wide) {
        for (all, own) in [(&mut self.known, sum), (&mut self.paid_losses, paid_loss)] {
            all.remove(&account);
            all.extend((sum > ZERO).then_some((account, own)));
        }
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
        let balance = || self.world.now().standing(book).balance();
        let surplus = || balance().min(change).max(ZERO);
        let added = match reason {
            _ if account == Key::FUND || !self.version.has(Change::WriteDownsTakeOnlyGains) => {
                return;
            }
            CashReason::Seizure { seizure } if is_last(seizure) => surplus(),
            CashReason::Seizure { .. } => ZERO,
            CashReason::Restated { .. } if change > ZERO => surplus(),
            CashReason::LateSeizure { .. }
            | CashReason::Payout { .. }
            | CashReason::PayoutCut { .. }
            | CashReason::Restated { .. }
            | CashReason::Transfer { .. } => change.min(ZERO),
            _ => return,
        };
        let paid_loss = match self.proceeds.paid_losses.get(&account) {
            Some(paid) => *paid + change - added,
            None if added > ZERO => (book.cash - balance()).max(ZERO),
            None => return,
        };
        if added > ZERO {
            let rounding = book.rounding();
            self.proceeds.rounding += rounding;
        }
        self.proceeds.set(account, self.proceeds.of(account) + added, paid_loss);
    }

    /// A block that changes an account's cash leaves it no more proceeds than its balance, with
    /// any open loss that it has not paid for and what write-downs owe it.
    pub(super) fn drop_lost_proceeds(&mut self) {
        for account in std::mem::take(&mut self.proceeds.changed) {
            let book = self.book(account);
            let rounding = book.rounding();
            let Some(&paid_loss) = self.proceeds.paid_losses.get(&account) else { continue };
            let (sum, balance) =
                (self.proceeds.of(account), self.world.now().standing(book).balance());
            let open_loss = (book.cash - balance).max(ZERO);
            let paid_loss = paid_loss.min(open_loss);
            let left = balance + open_loss - paid_loss + self.write_downs.given_by(account);
            if left < sum + rounding {
                self.proceeds.rounding += rounding;
            }
            self.proceeds.set(account, sum.min(left), paid_loss);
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
