//! Changing an account, and what must follow.
//!
//! An account whose cash, positions or claims change must be touched, or a breach could go unseen.
//! So the functions that change those belong to [`Changing`], which [`AccountMut::change`] gives out.

use std::ops::{Deref, DerefMut};

use ledger::Context;
use wire::{CashReason, Event, Key, Usd};

use crate::parts::Treasury;
use crate::scopes::{AccountMut, Custody};
use crate::state::account::AccountId;

/// An account that will be touched when the change is over.
pub(crate) struct Changing<'a>(AccountMut<'a>);

impl<'a> Deref for Changing<'a> {
    type Target = AccountMut<'a>;

    #[inline]
    fn deref(&self) -> &AccountMut<'a> {
        &self.0
    }
}

impl DerefMut for Changing<'_> {
    #[inline]
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl AccountMut<'_> {
    /// Runs `work`, which changes the account, and then touches it.
    #[inline]
    pub(crate) fn change<T>(&mut self, work: impl FnOnce(&mut Changing) -> T) -> T {
        self.keep_record();
        let result = work(&mut Changing(self.reborrow()));
        self.touch();
        result
    }

    /// For a change that leaves the account's standing exactly as it was, and so needs no touch.
    pub(crate) fn neutral(&mut self) -> Changing<'_> {
        self.keep_record();
        Changing(self.reborrow())
    }
}

impl Changing<'_> {
    /// Changes the account's cash other than by a fill.
    pub(crate) fn move_cash(&mut self, context: &mut Context, change: Usd, reason: CashReason) {
        let account = &mut *self.account;
        account.cash += change;
        context.emit(Event::Cash { account: account.key, reason, change, cash: account.cash });
        self.spend_proceeds(change, reason);
        self.correct_record(change, reason);
    }
}

impl Custody<'_> {
    /// Runs `work`, which changes an account and the treasury, and then touches the account.
    #[inline]
    pub(crate) fn change<T>(
        &mut self,
        id: AccountId,
        work: impl FnOnce(&mut Changing, &mut Treasury) -> T,
    ) -> T {
        self.traders.account_mut(self.shared, id).change(|owner| work(owner, self.treasury))
    }

    /// Changes an account's cash, and nothing else.
    pub(crate) fn move_cash(
        &mut self,
        context: &mut Context,
        id: AccountId,
        change: Usd,
        reason: CashReason,
    ) {
        self.account_mut(id).change(|owner| owner.move_cash(context, change, reason));
    }

    /// Closes the accounts that this block has emptied, so that nothing is kept for free. Their
    /// agents and dead-man's switches go with them.
    pub(crate) fn close_empty_accounts(&mut self) {
        for id in std::mem::take(&mut self.traders.queues.emptied) {
            let account = &self.traders.accounts[id];
            let is_done = account.is_empty() && self.treasury.write_downs.owed_to(id) == Usd::ZERO;
            if is_done && account.key != Key::FUND && !account.has_orders() {
                self.account_mut(id).move_switch(None);
                self.account_mut(id).clear_alarms();
                self.traders.accounts.close(id);
            }
        }
    }
}
