//! Changing an account, and what must follow.
//!
//! An account whose cash, positions or claims change must be touched, or a breach could go unseen.
//! So the functions that change those ask for a [`Changing`], which only [`Venue::change`] gives out.

use ledger::Context;
use wire::{CashReason, Event, Key, Usd};

use crate::Venue;
use crate::state::account::{AccountId, FUND};

/// An account that will be touched when the change is over.
pub struct Changing(pub AccountId);

impl Changing {
    /// The fund is never reviewed.
    pub const FUND: &Self = &Self(FUND);

    /// For a change that leaves the account's standing exactly as it was, and so needs no touch.
    pub fn neutral(id: AccountId) -> Self {
        Self(id)
    }

    pub fn id(&self) -> AccountId {
        self.0
    }
}

impl Venue {
    /// Runs `work`, which changes an account, and then touches the account.
    #[inline]
    pub(crate) fn change<T>(
        &mut self,
        id: AccountId,
        work: impl FnOnce(&mut Self, &Changing) -> T,
    ) -> T {
        let result = work(self, &Changing(id));
        self.touch(id);
        result
    }

    /// Changes an account's cash other than by a fill.
    pub(crate) fn move_cash(
        &mut self,
        context: &mut Context,
        owner: &Changing,
        change: Usd,
        reason: CashReason,
    ) {
        let account = &mut self.accounts[owner.id()];
        account.cash += change;
        context.emit(Event::Cash { account: account.key, reason, change, cash: account.cash });
    }

    /// Closes the accounts that this block has emptied, so that nothing is kept for free. Their
    /// agents and dead-man's switches go with them.
    pub(crate) fn close_empty_accounts(&mut self) {
        for id in std::mem::take(&mut self.accounts.emptied) {
            let account = &self.accounts[id];
            let is_done = account.is_empty() && self.write_downs.owed_to(id) == Usd::ZERO;
            if is_done && account.key != Key::FUND && account.quotes().is_empty() {
                self.move_switch(id, None);
                self.accounts.close(id);
            }
        }
    }
}
