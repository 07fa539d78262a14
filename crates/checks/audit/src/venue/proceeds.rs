//! Proceeds are the cash that last seizures raise beyond a debt, less what is taken out or lost.
//! From version 5 a write-down takes them only once no gain is left.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use super::Venue;
use crate::Map;
use crate::wide::{Wide, ZERO, wide};

/// The size and the open loss of each position. A gain is negative.
type OpenLosses = BTreeMap<MarketId, (Wide, Wide)>;

/// It is not exported, so an audit that starts from an export knows only a part of each sum.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Proceeds {
    known: Map<Key, Wide>,
    /// For each of those accounts, the open loss that other cash has paid for.
    paid_losses: Map<Key, Wide>,
    /// The positions that it was paid on. A payment clears them until its block ends.
    paid_on: Map<Key, OpenLosses>,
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
        if sum <= ZERO {
            self.paid_on.remove(&account);
        }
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
        if change > ZERO
            && matches!(reason, CashReason::Seizure { .. } | CashReason::Restated { .. })
        {
            self.proceeds.paid_on.remove(&account);
        }
        if added > ZERO {
            let rounding = self.book(account).rounding();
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
            let paid_on = self.still_paid_on(account);
            let still_open: Wide = paid_on.values().map(|(_, loss)| *loss).sum();
            let paid_loss = paid_loss.min(open_loss).min(still_open.max(ZERO));
            let left = balance + open_loss - paid_loss + self.write_downs.given_by(account);
            if left < sum + rounding {
                self.proceeds.rounding += rounding;
            }
            self.proceeds.paid_on.insert(account, paid_on);
            self.proceeds.set(account, sum.min(left), paid_loss);
        }
    }

    /// The open losses at an account's last payment, less what it has closed or won back since.
    fn still_paid_on(&self, account: Key) -> OpenLosses {
        let now = OpenLosses::from_iter(self.book(account).positions().map(|it| {
            let value = wide(it.size).times(self.world.scene.mark(it.market));
            (it.market, (wide(it.size), it.cost - value - self.world.accrued_funding(it)))
        }));
        let Some(mut paid_on) = self.proceeds.paid_on.get(&account).cloned() else { return now };
        for (market, (size, loss)) in paid_on.iter_mut().filter(|(_, it)| it.1 > ZERO) {
            let (held, open) = now.get(market).copied().unwrap_or_default();
            let left = held.clamp(ZERO.min(*size), ZERO.max(*size));
            (*size, *loss) = (left, open.clamp(ZERO, loss.share(left.abs(), size.abs())));
        }
        paid_on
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
