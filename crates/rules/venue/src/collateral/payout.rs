//! Payouts. They come only from what is proven to be in the pool, and share any deficit.

use ledger::Context;
use wire::{
    Amount, AssetId, CashReason, Done, Event, Key, LedgerId, Message, Outcome, Payout, PayoutId,
    Rate, Refusal, Span, Usd, Version,
};

use super::release::check_backlog;
use crate::CLAIM_VALUE_MIN;
use crate::loss::fund::Reckoned;
use crate::margin::Staged;
use crate::math::amount_floor;
use crate::parts::{Shared, Treasury};
use crate::restore::statement::Count;
use crate::scopes::{AccountMut, Custody};
use crate::state::account::{AccountId, FUND};

impl Treasury {
    pub(crate) fn refill_outflows(
        &mut self,
        context: &mut Context,
        shared: &Shared,
        elapsed: Span,
    ) {
        for (asset, totals) in shared.listings.assets.iter().zip(&mut self.assets) {
            if let Some(price) = asset.pricing.known_price()
                && totals.outflow.refill(shared.now, elapsed, totals.own_pool(), price)
            {
                context
                    .emit(Event::OutflowLimit { asset: asset.terms.id, size: totals.outflow.size });
            }
        }
    }
}

impl Custody<'_> {
    pub(crate) fn pay_out(
        &mut self,
        context: &mut Context,
        owner: &Key,
        asset: AssetId,
        value: Usd,
        cut_max: Rate,
    ) -> Outcome {
        if !(Rate::ZERO..=Rate::ONE).contains(&cut_max) {
            return Err(Refusal::out_of_range("largest cut"));
        }
        let fund = self.check_payable(context, asset, value)?;
        if owner.is_sub_account() {
            require_sub_accounts_on(context, self.shared.listings[asset].terms.ledger)?;
        }
        let no_cash = Refusal::CashShort { needed: value, available: Usd::ZERO };
        let id = self.traders.accounts.find(owner).filter(|id| *id != FUND).ok_or(no_cash)?;
        self.traders
            .account_mut(self.shared, id)
            .staged()
            .check_withdrawal(self.treasury, value)?;
        Refusal::unless(
            value >= CLAIM_VALUE_MIN.min(self.traders.accounts[id].cash),
            format_args!(
                "a payout must be at least ${CLAIM_VALUE_MIN}, or all of the account's cash"
            ),
        )?;
        let (cut, share) = (fund.share().cut_ceil(), self.treasury.cash_share());
        if cut > cut_max {
            return Err(Refusal::CutTooLarge { cut });
        }
        if share.cut_ceil() > cut_max {
            return Err(self.treasury.doubt_in_fund(self.shared));
        }
        let paid = share.of(value);
        let amount = amount_floor(paid, self.shared.listings[asset].pricing.price);
        let payout = self.plan_payout(*owner, asset, amount)?;
        self.account_mut(id).prepare_to_withdraw(context);
        Ok(self.issue_payout(context, id, Payout { cut: value - paid, ..payout }))
    }

    /// The operators' draw on the fund, which may not make its value negative.
    pub(crate) fn plan_draw(
        &mut self,
        context: &Context,
        asset: AssetId,
        value: Usd,
        to: Key,
    ) -> Result<Payout, Refusal> {
        Refusal::unless(!to.is_weak(), "nobody, or everybody, can sign for that key")?;
        let owed = self.treasury.write_downs.total();
        Refusal::unless(
            owed == Usd::ZERO,
            format_args!("the fund must first repay the ${owed} that it wrote down"),
        )?;
        let fund = self.check_payable(context, asset, value)?;
        self.require_priced_fund(&fund)?;
        let available = fund.drawable() - self.awaiting_write_off();
        if value > available {
            return Err(Refusal::CashShort { needed: value, available });
        }
        let (price, pool) =
            (self.shared.listings[asset].pricing.price, self.treasury[asset].own_pool());
        let mut amount = amount_floor(value, price);
        // The last micro-dollar can buy more of a cheap asset than is left.
        if amount_floor(value - Usd(1), price) < pool {
            amount = amount.min(pool);
        }
        self.plan_payout(to, asset, amount)
    }

    /// Refuses unless the asset can be paid and the fund's value is known.
    fn check_payable(
        &mut self,
        context: &Context,
        asset: AssetId,
        value: Usd,
    ) -> Result<Reckoned, Refusal> {
        let listed = self.shared.listings.asset(asset)?;
        let ledger = listed.terms.ledger;
        if value <= Usd::ZERO {
            return Err(Refusal::out_of_range("value"));
        }
        self.shared.require_running()?;
        self.treasury.shortfalls.require_none()?;
        listed.pricing.require_usable(&listed.terms.name)?;
        let fund = self.reckon();
        // A cut cannot be undone, so a price in doubt may add only a little to it.
        let adds_little = fund.doubt_adds_little() && !self.treasury.fund.survey.is_blind();
        if !adds_little {
            self.require_priced_fund(&fund)?;
        }
        check_backlog(context, ledger)?;
        if !self.shared.links[ledger].is_fresh() {
            return Err(Refusal::LinkStale { ledger });
        }
        self.require_losses_known(&fund)?;
        // Nobody is cut by a deficit that is only the worst case.
        if fund.deficit() > Usd::ZERO {
            self.shared.permits().require_none_awaited()?;
        }
        let guessed = self.treasury.fund.survey.is_blind() && fund.deficit() > Usd::ZERO;
        match self.shared.links.first_stale() {
            Some(ledger) if guessed => Err(Refusal::LinkStale { ledger }),
            _ => Ok(fund),
        }
    }

    /// Refuses while work that is queued could yet show a deficit.
    pub(crate) fn require_losses_known(&self, fund: &Reckoned) -> Result<(), Refusal> {
        let is_behind = self.awaiting_write_off() + self.promised_repayment() > fund.drawable()
            || self.treasury.has_held_units_to_settle(self.shared);
        if is_behind { Err(Refusal::Backlogged) } else { Ok(()) }
    }

    /// If the pool is short, debts are called in early.
    fn plan_payout(&mut self, to: Key, asset: AssetId, amount: Amount) -> Result<Payout, Refusal> {
        let (listed, totals) = (&self.shared.listings[asset], &mut self.treasury[asset]);
        let available = totals.own_pool();
        let may_leave = totals.outflow.available(available, listed.pricing.price);
        let is_held_back = amount.min(available) > may_leave;
        if is_held_back {
            totals.outflow.note_refusal();
        }
        if amount > available || available == Amount::ZERO {
            self.treasury.calls.call_in(asset, amount.max(Amount(1)));
            return Err(Refusal::PoolShort { available });
        }
        if is_held_back {
            return Err(Refusal::OutflowLimit { asset, available: may_leave });
        }
        Refusal::unless(
            amount > Amount::ZERO,
            "the payout is worth less than a millionth of a unit",
        )?;
        let id = PayoutId(self.treasury.counts.last_payout + 1);
        Ok(Payout { id, to, asset, amount, value: listed.worth(amount), cut: Usd::ZERO })
    }

    pub(crate) fn issue_payout(
        &mut self,
        context: &mut Context,
        from: AccountId,
        payout: Payout,
    ) -> Done {
        self.send_payout(context, from, payout);
        let (listed, totals) =
            (&self.shared.listings[payout.asset], &mut self.treasury[payout.asset]);
        totals.outflow.take(payout.amount, self.shared.now);
        totals.outflow.shrink(totals.own_pool(), listed.pricing.price);
        self.reckon();
        Done::Payout { payout }
    }

    /// Takes a payout's units from the pool, and its value from an account's cash.
    pub(super) fn send_payout(&mut self, context: &mut Context, from: AccountId, payout: Payout) {
        let Payout { id, to, asset, amount, value, cut } = payout;
        let (listed, totals) = (&self.shared.listings[asset], &mut self.treasury[asset]);
        totals.pool -= amount;
        context.send(listed.terms.ledger, Message::Payout { payout: id, to, asset, amount });
        let ledger = listed.terms.ledger;
        self.treasury.uncounted.push(Count { ledger, owner: to, asset, amount, is_payout: true });
        self.treasury.counts.last_payout += 1;
        self.treasury.fund.booked -= value;
        context.emit(Event::Payout { account: self.traders.accounts[from].key, payout });
        let for_cut = CashReason::PayoutCut { payout: id };
        self.account_mut(from).change(|owner| {
            owner.move_cash(context, -value, CashReason::Payout { payout: id });
            if cut > Usd::ZERO {
                owner.move_cash(context, -cut, for_cut);
            }
        });
        if cut > Usd::ZERO {
            self.move_cash(context, FUND, cut, for_cut);
        }
    }
}

/// A parent cannot reach its sub-account's funds on a ledger that runs an earlier version.
fn require_sub_accounts_on(context: &Context, ledger: LedgerId) -> Result<(), Refusal> {
    Refusal::unless(
        context.peer(ledger).is_some_and(|it| it.version >= Version::V4),
        "a sub-account can be paid only on a ledger that is known to run version 4",
    )
}

impl AccountMut<'_> {
    /// Must come before its owner takes cash out.
    pub(crate) fn prepare_to_withdraw(&mut self, context: &mut Context) {
        for position in Vec::from_iter(self.account.positions().nets()) {
            self.pay_funding(context, position.market);
        }
        self.change(|owner| owner.give_up_whole_prices());
        self.use_credit();
    }
}

impl Staged<'_> {
    pub(crate) fn check_withdrawal(&self, treasury: &Treasury, value: Usd) -> Result<(), Refusal> {
        let standing = self.last_standing();
        let (cash, engaged) =
            (standing.exposure.net_cash(self.account.cash), self.account.is_engaged());
        let available =
            self.backing(treasury, &self.account.holdings, cash, engaged).cash.max(Usd::ZERO);
        if value > available {
            let waits = value <= available + standing.exposure.at_risk + standing.provisional;
            let doubt = self.first_doubt().filter(|_| waits);
            return Err(doubt.unwrap_or(Refusal::CashShort { needed: value, available }));
        }
        let after = self.backing_left(treasury, &self.account.holdings, cash - value, engaged);
        self.cover(treasury, &after, self.withdrawal_margin(&standing.exposure))?;
        self.require_backed(&self.account.holdings)
    }
}
