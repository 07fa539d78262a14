//! Margin calls: a warning at a level that the owner has chosen. They change nothing else.
//!
//! The search for breaches finds them, since an account's alarm is set for its level in place of its
//! maintenance margin. After a call the alarm goes back to maintenance margin for a minute, so an
//! account that stays low costs one review a minute and not one for each price.

use ledger::Context;
use wire::{Event, MARGIN_CALL_INTERVAL, Rate, Usd};

use crate::budget::Budget;
use crate::math::mul_div_ceil;
use crate::parts::{Shared, Traders};
use crate::scopes::AccountMut;
use crate::standing::Standing;
use crate::state::account::Account;

/// The multiple of maintenance margin under which an account is due a call, if it may have one.
#[inline]
pub fn call_level(account: &Account) -> Option<Rate> {
    let choices = account.choices.as_ref()?;
    let may_be_called = choices.called_at.is_none() && !account.positions().is_empty();
    choices.preferences.margin_call.filter(|_| may_be_called)
}

pub fn times(value: Usd, level: Rate) -> Usd {
    Usd(mul_div_ceil(value.0, level.wide(), Rate::ONE.wide()))
}

impl AccountMut<'_> {
    #[inline]
    pub fn call_for_margin(&mut self, context: &mut Context, standing: &Standing) {
        let Some(level) = call_level(self.account) else { return };
        let (equity, maintenance) = (standing.equity(), standing.exposure.maintenance);
        if equity < times(maintenance, level)
            && let Some(choices) = &mut self.account.choices
        {
            let now = *choices.called_at.insert(self.shared.now);
            context.emit(Event::MarginCall {
                account: self.account.key,
                level,
                equity,
                maintenance,
            });
            self.note(move |queues, id| queues.trouble.called.add((now, id)));
        }
    }

    /// Lets the next review call the account again.
    pub fn forget_margin_call(&mut self) {
        if let Some(at) = self.account.choices.as_mut().and_then(|it| it.called_at.take()) {
            self.note(move |queues, id| _ = queues.trouble.called.remove(&(at, id)));
        }
    }
}

impl Traders {
    /// Has the accounts reviewed whose last call is a minute old.
    pub fn renew_margin_calls(&mut self, shared: &Shared, budget: &mut Budget) {
        while let Some((at, id)) = self.queues.trouble.called.first()
            && shared.now.since(at) >= MARGIN_CALL_INTERVAL
            && budget.step()
        {
            self.queues.trouble.called.remove(&(at, id));
            self.account_mut(shared, id).forget_margin_call();
            self.queues.touched.push(id);
        }
    }
}
