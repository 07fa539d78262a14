//! Funding: a rate from the book's premium over the mark, paid through a running index so that no
//! position is visited for it.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{
    CashReason, Event, FinePrice, Key, LedgerId, MICRO, MarketId, MarketStatus, Message, Rate,
    Side, Span, Usd,
};

use crate::Venue;
use crate::budget::Budget;
use crate::math::{FINE_UNIT, fine, fine_value_floor, mul_div_ceil, mul_div_floor};
use crate::parts::Shared;
use crate::scopes::AccountMut;
use crate::state::account::FUND;
use crate::state::funding::{Funding, RATE_PERIOD};
use crate::trading::impact::Obstructed;

/// What the current round of samples does.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sampling {
    /// Whether it cancels the orders that it finds could not fill.
    pub cancels: bool,
    /// Whether it counts in a market that has a sample already.
    pub counts: bool,
    /// Once the next market's sample has been obstructed, the last arrival before that. Anyone can
    /// tell that another try is coming, so later orders do not count in it.
    pub arrived_by: Option<u64>,
}
impl Default for Sampling {
    fn default() -> Self {
        Self { cancels: true, counts: true, arrived_by: None }
    }
}

impl Venue {
    /// Continues the round of samples of each market's premium.
    pub(crate) fn take_samples(
        &mut self,
        context: &mut Context,
        inbox: &[(LedgerId, Message)],
        budget: &mut Budget,
    ) {
        let mut unsampled = std::mem::take(&mut self.treasury.settlement.unsampled);
        if unsampled == 0 || self.shared.pause.is_some() {
            return;
        }
        let topping_up =
            BTreeSet::from_iter(inbox.iter().filter_map(|(_, message)| match message {
                Message::Locked { owner, .. } => Some(*owner),
                _ => None,
            }));
        // A link may have come back in this block, and with it what cash counts for.
        self.custody().reckon();
        while unsampled > 0 && !budget.is_spent() {
            let sampled = self.take_sample(context, MarketId(unsampled - 1), &topping_up, budget);
            let arrived_by = &mut self.treasury.settlement.sampling.arrived_by;
            match sampled {
                Ok(()) => (unsampled, *arrived_by) = (unsampled - 1, None),
                Err(Obstructed) => _ = arrived_by.get_or_insert(self.traders.orders.arrivals),
            }
        }
        self.treasury.settlement.unsampled = unsampled;
    }

    fn take_sample(
        &mut self,
        context: &mut Context,
        market: MarketId,
        topping_up: &BTreeSet<Key>,
        budget: &mut Budget,
    ) -> Result<(), Obstructed> {
        if !self.shared.listings[market].is_open() {
            return Ok(());
        }
        let sampling = self.treasury.settlement.sampling;
        let (bid, ask) = self.exchange().in_market(context, market, |matcher| {
            let mut price = |side| matcher.impact_price(side, sampling, topping_up, budget);
            Ok((price(Side::Buy)?, price(Side::Sell)?))
        })?;
        let market = &mut self.shared.listings[market];
        if sampling.counts || !market.funding.has_samples() {
            market.sample_premium(bid, ask);
        }
        Ok(())
    }

    /// Counts `elapsed` in each market that is open, and charges the funding that has fallen due.
    /// A market whose price is in doubt keeps what has accrued until the price is back.
    pub(crate) fn accrue_funding(&mut self, context: &mut Context, elapsed: Span) {
        self.shared.listings.pass_time(elapsed);
        if self.shared.listings.is_quiet(self.shared.now) {
            return;
        }
        self.shared.listings.stir();
        let mut largest = None;
        for place in 0..self.shared.listings.markets.len() {
            let market = &self.shared.listings.markets[place];
            let is_due = match market.status {
                MarketStatus::Delisted => market.funding.open > Span(0),
                _ => market.funding.due || market.funding.open >= RATE_PERIOD,
            };
            if is_due && !market.pricing.in_doubt() && self.shared.pause.is_none() {
                let market = market.terms.id;
                largest = largest.max(Some(self.charge_funding(context, market)));
            }
        }
        if let Some(largest) = largest {
            self.traders.queues.watch.charge_all(largest);
            self.shared.current_move.has_begun = true;
            self.shared.listings.epoch += 1;
            self.shared.listings.funded_at = self.shared.listings.epoch;
        }
        let Shared { now, terms, links, listings, awaited_prices, pause, .. } = &mut self.shared;
        if pause.is_none() && !awaited_prices.any() {
            let next_reading = self.reporting.moved.after(links.protocol.pace);
            listings.begin_quiet(*now, terms.price_age_max, next_reading);
        }
    }

    /// Raises the index, and the anchor with it, so that the sweep treats the payment as a move in
    /// price. Returns the share of the mark that it comes to.
    fn charge_funding(&mut self, context: &mut Context, id: MarketId) -> Rate {
        let market = &mut self.shared.listings[id];
        let (rate, Funding { index, open, .. }) = (market.funding.rate(), market.funding.clone());
        let share = (rate.wide().abs() * i128::from(open.0), MICRO * i128::from(RATE_PERIOD.0));
        let owed = mul_div_floor(fine(market.mark()).0, share.0, share.1);
        // The anchor is the mark from before this block, and must stay positive after any rise.
        let each = FinePrice(owed.min(market.anchor.0 / 2));
        let signed = |number: i128| number * rate.wide().signum();
        let (per_contract, per_lot) =
            (signed(each.0), signed(fine_value_floor(market.terms.lot, each).0));
        market.anchor.0 += per_contract;
        self.shared.current_move.funding.entry(id).or_default().0 += per_contract;
        let index = FinePrice(index.0 + per_contract);
        market.funding = Funding::paid_to(index);
        let dust = self.traders.totals.funding_dust[id.index()];
        self.traders.totals.funding_dust[id.index()] %= FINE_UNIT;
        let share = Rate(mul_div_ceil(each.0, MICRO, fine(market.mark()).0).min(MICRO) as i64);
        self.treasury.fund.survey.drift(-fine_value_floor(-self.books[id].open_interest, each));

        let (per_lot, per_contract) = (Usd(per_lot), Some(FinePrice(per_contract)));
        context.emit(Event::Funding { market: id, rate, per_lot, per_contract, open: Some(open) });
        if dust >= FINE_UNIT {
            self.custody().move_cash(context, FUND, Usd(dust / FINE_UNIT), CashReason::Rounding);
        }
        share
    }
}

impl AccountMut<'_> {
    /// Moves the funding that has accrued on one position to cash.
    pub(crate) fn pay_funding(&mut self, context: &mut Context, market: MarketId) {
        let (mut position, listed) = (self.account.position(market), &self.shared.listings[market]);
        let Some(dust) = position.funding_dust(listed) else { return };
        self.totals.add_funding_dust(market, dust);
        let accrued = position.take_funding(listed);
        let listings = &self.shared.listings;
        self.account.change_stake(&listings[position.market], &position, &[], listings);
        self.neutral().move_cash(context, accrued, CashReason::Funding { market });
    }
}
