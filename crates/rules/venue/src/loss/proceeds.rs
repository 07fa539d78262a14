//! An account's *proceeds*: the cash that last seizures have raised beyond its debt, less what it has
//! taken out or lost since. They are its collateral in another form, so a write-down takes gains first.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{CashReason, MarketId, Seizure, SeizureReason, Size, Usd};

use crate::math::mul_div_floor;
use crate::scopes::{AccountMut, Custody};
use crate::state::account::{AccountId, FUND};
use crate::state::collections::Sorted;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Proceeds {
    by_account: Sorted<AccountId, Own>,
    /// Whether the write-down that is under way has taken all gains, and so takes proceeds.
    pub(super) are_taken: bool,
    /// The owners whose cash this block has changed.
    #[borsh(skip)]
    changed: Vec<AccountId>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Own {
    proceeds: Usd,
    /// The open loss that other cash has paid for. That cash cannot also bear a realised loss.
    paid_loss: Usd,
    /// What is left of the positions that it was paid on. A payment clears this until its block ends.
    paid_on: Option<Vec<OpenLoss>>,
}

/// One position's open loss. A gain is negative.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct OpenLoss {
    market: MarketId,
    size: Size,
    loss: Usd,
}

impl OpenLoss {
    /// The part that has been neither closed nor won back. A gain stays, since it paid for a loss.
    fn left_in(self, positions: &[Self]) -> Option<Self> {
        if self.loss <= Usd::ZERO {
            return Some(self);
        }
        let side = |it: &Self| (it.market, it.size.0.signum());
        let now = positions.iter().find(|it| side(it) == side(&self))?;
        let size = std::cmp::min_by_key(self.size, now.size, |it| it.0.abs());
        let share = Usd(mul_div_floor(self.loss.0, size.wide().abs(), self.size.wide().abs()));
        Some(Self { size, loss: now.loss.clamp(Usd::ZERO, share), ..self })
    }
}

impl Own {
    /// A paid loss ends with its position, and does not pass to another's open loss.
    fn follow(&mut self, positions: Vec<OpenLoss>) {
        let paid_on = match self.paid_on.take() {
            Some(earlier) => earlier.iter().filter_map(|it| it.left_in(&positions)).collect(),
            None => positions,
        };
        let left: Usd = paid_on.iter().map(|it| it.loss).sum();
        self.paid_loss = self.paid_loss.min(left.max(Usd::ZERO));
        self.paid_on = Some(paid_on);
    }
}

impl Proceeds {
    pub(super) fn of(&self, id: AccountId) -> Usd {
        self.by_account.get(&id).map_or(Usd::ZERO, |it| it.proceeds)
    }

    /// The part of an account's balance that a write-down leaves alone.
    pub(super) fn spared(&self, id: AccountId) -> Usd {
        if self.are_taken { Usd::ZERO } else { self.of(id) }
    }

    /// Returns whether any were being spared.
    pub(super) fn begin_taking(&mut self) -> bool {
        !self.by_account.is_empty() && !std::mem::replace(&mut self.are_taken, true)
    }

    pub fn note_cash_change(&mut self, id: AccountId) {
        self.changed.extend(self.by_account.get(&id).map(|_| id));
    }

    /// `first` is what an account starts from, if it has no proceeds.
    fn change(&mut self, id: AccountId, first: Own, change: impl FnOnce(&mut Own)) {
        let mut own = self.by_account.remove(&id).unwrap_or(first);
        change(&mut own);
        self.by_account.extend((own.proceeds > Usd::ZERO).then_some((id, own)));
    }

    fn add(&mut self, id: AccountId, change: Usd, open_loss: Usd) {
        let first = Own { proceeds: Usd::ZERO, paid_loss: open_loss, paid_on: None };
        self.change(id, first, |it| it.proceeds += change);
        self.note_cash_change(id);
    }

    fn note_paid_debt(&mut self, id: AccountId, paid: Usd) {
        if let Some(own) = self.by_account.get_mut(&id) {
            own.paid_loss += paid;
            own.paid_on = None;
            self.changed.push(id);
        }
    }
}

impl Custody<'_> {
    /// Cuts proceeds to what their owners still have. A loss counts once it is in both cash and
    /// balance, so neither a passing price nor the close of a hedge's losing leg uses them up.
    pub(crate) fn drop_lost_proceeds(&mut self) {
        for id in BTreeSet::from_iter(std::mem::take(&mut self.traders.queues.proceeds.changed)) {
            let owner = self.account(id);
            let balance = owner.last_standing().balance;
            let open_loss = (owner.account.cash - balance).max(Usd::ZERO);
            let left = balance + open_loss + self.treasury.write_downs.owed_to(id);
            let positions = Vec::from_iter(owner.account.positions().iter().map(|it| {
                let own = it.exposure(&self.shared.listings[it.market]);
                OpenLoss { market: it.market, size: it.size, loss: -(own.unrealised + own.funding) }
            }));
            self.traders.queues.proceeds.change(id, Own::default(), |it| {
                it.follow(positions);
                it.paid_loss = it.paid_loss.min(open_loss);
                it.proceeds = it.proceeds.min(left - it.paid_loss);
            });
        }
    }
}

impl AccountMut<'_> {
    /// Must be called once the account has the seizure's cash.
    pub(crate) fn count_proceeds(&mut self, seizure: &Seizure) {
        match seizure.reason {
            _ if seizure.value == Usd::ZERO => {}
            SeizureReason::Lapse => self.add_proceeds(seizure.value),
            _ => self.note_paid_debt(seizure.value),
        }
    }

    fn note_paid_debt(&mut self, paid: Usd) {
        self.note(move |queues, id| queues.proceeds.note_paid_debt(id, paid));
    }

    fn add_proceeds(&mut self, raised: Usd) {
        let balance = self.read().last_standing().balance;
        let surplus = raised.min(balance).max(Usd::ZERO);
        self.note_paid_debt(raised - surplus);
        if surplus > Usd::ZERO {
            let open_loss = (self.account.cash - balance).max(Usd::ZERO);
            self.note(move |queues, id| queues.proceeds.add(id, surplus, open_loss));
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
            self.note(move |queues, id| queues.proceeds.add(id, change, Usd::ZERO));
        } else {
            if matches!(reason, Restated { .. }) && change > Usd::ZERO && self.id != FUND {
                self.add_proceeds(change);
            }
            self.note(|queues, id| queues.proceeds.note_cash_change(id));
        }
    }
}
