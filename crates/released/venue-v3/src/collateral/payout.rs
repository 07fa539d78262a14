//! Payouts. They come only from what is proven to be in the pool, and share any deficit.

use ledger::Context;
use wire::{
    Amount, AssetId, CashReason, Change, Done, Event, Key, Message, Outcome, Payout, PayoutId,
    Rate, Refusal, Span, Usd,
};

use super::release::check_backlog;
use crate::change::Changing;
use crate::loss::fund::Reckoned;
use crate::math::amount_floor;
use crate::state::account::{AccountId, FUND};
use crate::{CLAIM_VALUE_MIN, Venue};

impl Venue {
    pub(crate) fn refill_outflows(&mut self, context: &mut Context, elapsed: Span) {
        for asset in &mut self.listings.assets {
            if let Some(price) = asset.pricing.known_price()
                && asset.outflow.refill(self.now, elapsed, asset.pool, price)
            {
                let (asset, size) = (asset.terms.id, asset.outflow.size);
                context.emit(Event::OutflowLimit { asset, size });
            }
        }
    }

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
        let no_cash = Refusal::CashShort { needed: value, available: Usd::ZERO };
        let id = self.accounts.find(owner).filter(|id| *id != FUND).ok_or(no_cash)?;
        self.check_withdrawal(id, value)?;
        Refusal::unless(
            value >= CLAIM_VALUE_MIN.min(self.accounts[id].cash),
            format_args!(
                "a payout must be at least ${CLAIM_VALUE_MIN}, or all of the account's cash"
            ),
        )?;
        let (cut, share) = (fund.share().cut_ceil(), self.cash_share());
        if cut > cut_max {
            return Err(Refusal::CutTooLarge { cut });
        }
        if share.cut_ceil() > cut_max {
            return Err(self.doubt_in_fund());
        }
        let payout = self.plan_payout(*owner, asset, share.of(value))?;
        for position in Vec::from_iter(self.accounts[id].positions().nets()) {
            self.pay_funding(context, id, position.market);
        }
        self.use_credit(id);
        let paid =
            if self.version.has(Change::ExactPayments) { share.of(value) } else { payout.value };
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
        let owed = self.write_downs.total();
        Refusal::unless(
            owed == Usd::ZERO,
            format_args!("the fund must first repay the ${owed} that it wrote down"),
        )?;
        let fund = self.check_payable(context, asset, value)?;
        let mut available = fund.drawable();
        if self.version.has(Change::WorstDeficit) {
            self.require_priced_fund(&fund)?;
            available -= self.awaiting_write_off();
        }
        if value > available {
            return Err(Refusal::CashShort { needed: value, available });
        }
        self.plan_payout(to, asset, value)
    }

    /// Refuses unless the asset can be paid and the fund's value is known.
    fn check_payable(
        &mut self,
        context: &Context,
        asset: AssetId,
        value: Usd,
    ) -> Result<Reckoned, Refusal> {
        let listed = self.listings.asset(asset)?;
        let ledger = listed.terms.ledger;
        if value <= Usd::ZERO {
            return Err(Refusal::out_of_range("value"));
        }
        self.require_running()?;
        listed.pricing.require_usable(&listed.terms.name)?;
        let fund = self.reckon();
        // A cut cannot be undone, so a price in doubt may add only a little to it.
        let adds_little = fund.doubt_adds_little() && !self.fund.survey.is_blind();
        if !(adds_little && self.version.has(Change::WorstDeficit)) {
            self.require_priced_fund(&fund)?;
        }
        check_backlog(context, ledger)?;
        if !self.links.bound(ledger).fresh {
            return Err(Refusal::LinkStale { ledger });
        }
        if self.awaiting_write_off() > fund.drawable() {
            return Err(Refusal::Backlogged);
        }
        // Nobody is cut by a deficit that is only the worst case.
        if fund.deficit() > Usd::ZERO {
            self.links.require_none_awaited()?;
        }
        let guessed = self.fund.survey.is_blind() && fund.deficit() > Usd::ZERO;
        match self.links.first_stale() {
            Some(ledger) if guessed => Err(Refusal::LinkStale { ledger }),
            _ => Ok(fund),
        }
    }

    fn check_withdrawal(&mut self, id: AccountId, value: Usd) -> Result<(), Refusal> {
        let standing = self.current_standing(id);
        let account = &self.accounts[id];
        let (cash, engaged) = (standing.exposure.net_cash(account.cash), account.is_engaged());
        let available =
            self.backing(&account.key, &account.holdings, cash, engaged).cash.max(Usd::ZERO);
        if value > available {
            let waits = value <= available + standing.exposure.at_risk;
            let doubt = self.doubt_in(account).filter(|_| waits);
            return Err(doubt.unwrap_or(Refusal::CashShort { needed: value, available }));
        }
        let after = self.backing(&account.key, &account.holdings, cash - value, engaged);
        self.cover(account, &after, self.withdrawal_margin(id, &standing.exposure)).map(drop)
    }

    /// As much of `asset` as `value` buys. If the pool is short, debts are called in early.
    fn plan_payout(&mut self, to: Key, asset: AssetId, value: Usd) -> Result<Payout, Refusal> {
        let listed = &mut self.listings[asset];
        let amount = amount_floor(value, listed.pricing.price);
        let available = listed.pool;
        let may_leave = listed.outflow.available(listed.pool, listed.pricing.price, self.version);
        let is_held_back = amount.min(listed.pool) > may_leave;
        if is_held_back {
            listed.outflow.note_refusal();
        }
        if amount > available || available == Amount::ZERO {
            self.calls.call_in(asset, amount.max(Amount(1)));
            return Err(Refusal::PoolShort { available });
        }
        if is_held_back {
            return Err(Refusal::OutflowLimit { asset, available: may_leave });
        }
        Refusal::unless(
            amount > Amount::ZERO,
            "the payout is worth less than a millionth of a unit",
        )?;
        let id = PayoutId(self.counts.last_payout + 1);
        Ok(Payout { id, to, asset, amount, value: listed.worth(amount), cut: Usd::ZERO })
    }

    pub(crate) fn issue_payout(
        &mut self,
        context: &mut Context,
        from: AccountId,
        payout: Payout,
    ) -> Done {
        let Payout { id, to, asset, amount, value, cut } = payout;
        let listed = &mut self.listings[asset];
        listed.pool -= amount;
        listed.outflow.take(amount, self.now, self.version);
        context.send(listed.terms.ledger, Message::Payout { payout: id, to, asset, amount });
        if self.version.has(Change::ShrinkingOutflow) {
            listed.outflow.shrink(listed.pool, listed.pricing.price);
        }
        self.repairs.count_payout(listed.terms.ledger, to, asset, amount);
        self.counts.last_payout += 1;
        self.fund.booked -= value;
        context.emit(Event::Payout { account: self.accounts[from].key, payout });
        self.change(from, |venue, from| {
            venue.move_cash(context, from, -value, CashReason::Payout { payout: id });
            if cut > Usd::ZERO {
                venue.move_cash(context, from, -cut, CashReason::PayoutCut { payout: id });
                venue.move_cash(context, Changing::FUND, cut, CashReason::PayoutCut { payout: id });
            }
        });
        self.reckon();
        Done::Payout { payout }
    }
}
