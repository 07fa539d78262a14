//! Payouts. They come only from what is proven to be in the pool, and share any deficit.

use crate::Context;
use crate::Message;
use wire::v1::Event;
use wire::{Amount, AssetId, CashReason, Done, Key, Outcome, Payout, PayoutId, Rate, Refusal, Usd};

use super::release::check_backlog;
use crate::Venue;
use crate::account::{AccountId, FUND};
use crate::math::amount_floor;

impl Venue {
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
        self.check_payable(context, asset, value)?;
        let no_cash = Refusal::CashShort { needed: value, available: Usd::ZERO };
        let id = self.accounts.find(owner).filter(|id| *id != FUND).ok_or(no_cash)?;
        self.check_withdrawal(id, value)?;
        let cut = self.fund.reckoning.cut_ceil();
        if cut > cut_max {
            return Err(Refusal::CutTooLarge { cut });
        }
        let payout = self.plan_payout(*owner, asset, self.fund.reckoning.share_floor(value))?;
        for position in self.accounts[id].positions().to_vec() {
            self.pay_funding(context, id, position.market);
        }
        Ok(self.issue_payout(context, id, Payout { cut: value - payout.value, ..payout }))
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
        self.check_payable(context, asset, value)?;
        let available = self.fund.reckoning.drawable();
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
    ) -> Result<(), Refusal> {
        let listed = self.listings.asset(asset)?;
        let ledger = listed.terms.ledger;
        if value <= Usd::ZERO {
            return Err(Refusal::out_of_range("value"));
        }
        let priced = listed.feed.fresh;
        self.reckon();
        if !priced || !self.fund.reckoning.is_priced() {
            return Err(Refusal::PricesStale);
        }
        if !self.links.bound(ledger).fresh {
            return Err(Refusal::LinkStale { ledger });
        }
        check_backlog(context, ledger)?;
        if self.expired_unswept() > self.fund.reckoning.drawable() {
            return Err(Refusal::Backlogged);
        }
        // Nobody is cut by a deficit that is only the worst case.
        let guessed = self.fund.survey.is_blind() && self.fund.reckoning.deficit() > Usd::ZERO;
        match self.links.first_stale() {
            Some(ledger) if guessed => Err(Refusal::LinkStale { ledger }),
            _ => Ok(()),
        }
    }

    fn check_withdrawal(&mut self, id: AccountId, value: Usd) -> Result<(), Refusal> {
        let standing = self.current_standing(id);
        let account = &self.accounts[id];
        let (cash, engaged) = (standing.exposure.net_cash(account.cash), account.is_engaged());
        if engaged && !standing.is_priced() {
            return Err(Refusal::PricesStale);
        }
        let available = self.backing(&account.holdings, cash, engaged).cash.max(Usd::ZERO);
        if value > available {
            return Err(Refusal::CashShort { needed: value, available });
        }
        let after = self.backing(&account.holdings, cash - value, engaged);
        after.cover(self.withdrawal_margin(id, &standing.exposure)).map(drop)
    }

    /// As much of `asset` as `value` buys. If the pool is short, debts are called in early.
    fn plan_payout(&mut self, to: Key, asset: AssetId, value: Usd) -> Result<Payout, Refusal> {
        let listed = &self.listings[asset];
        let amount = amount_floor(value, listed.feed.price);
        let available = listed.pool;
        if amount > available || available == Amount::ZERO {
            self.settlement.collect_early(asset, amount.max(Amount(1)));
            return Err(Refusal::PoolShort { available });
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
        context.send(listed.terms.ledger, Message::Payout { payout: id, to, asset, amount });
        self.counts.last_payout += 1;
        self.fund.booked -= value;
        context.emit(Event::Payout { account: self.accounts[from].key, payout });
        self.move_cash(context, from, -value, CashReason::Payout { payout: id });
        if cut > Usd::ZERO {
            self.move_cash(context, from, -cut, CashReason::PayoutCut { payout: id });
            self.move_cash(context, FUND, cut, CashReason::PayoutCut { payout: id });
        }
        self.touch(from);
        self.reckon();
        Done::Payout { payout }
    }
}
