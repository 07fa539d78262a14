//! Funding: a rate from the book's premium over the mark, paid through a running index so that no
//! position is visited for it.

use ledger::Context;
use wire::{
    CashReason, Change, Event, FinePrice, MICRO, MarketId, MarketStatus, Rate, Size, Span, Usd,
};

use crate::Venue;
use crate::change::Changing;
use crate::math::{FINE_UNIT, fine, fine_value_floor, mul_div_ceil, mul_div_floor, mul_remainder};
use crate::state::account::AccountId;
use crate::state::funding::{Funding, RATE_PERIOD};

/// The premium goes by the average price of an order this large.
pub(crate) const IMPACT_NOTIONAL: Usd = Usd::whole(6_000);

impl Venue {
    /// Counts `elapsed` in each market that is open, and charges the funding that has fallen due.
    /// A market whose price is in doubt keeps what has accrued until the price is back.
    pub(crate) fn accrue_funding(&mut self, context: &mut Context, elapsed: Span) {
        let mut largest = None;
        for place in 0..self.listings.markets.len() {
            let market = &mut self.listings.markets[place];
            if market.is_open() {
                market.funding.open.0 += elapsed.0;
            }
            let is_due = match market.status {
                MarketStatus::Delisted => market.funding.open > Span(0),
                _ => market.funding.due || market.funding.open >= RATE_PERIOD,
            };
            if is_due && !market.pricing.in_doubt() && self.pause.is_none() {
                let market = market.terms.id;
                largest = largest.max(Some(self.charge_funding(context, market)));
            }
        }
        if let Some(largest) = largest {
            self.watch.charge_all(largest);
            self.sweep.note_funding();
            self.listings.epoch += 1;
            self.listings.funded_at = self.listings.epoch;
        }
    }

    /// Raises the index, and the anchor with it, so that the sweep treats the payment as a move in
    /// price. Returns the share of the mark that it comes to.
    fn charge_funding(&mut self, context: &mut Context, id: MarketId) -> Rate {
        let market = &mut self.listings[id];
        let (rate, Funding { index, open, dust, .. }) =
            (market.funding.rate(), market.funding.clone());
        let share = (rate.wide().abs() * i128::from(open.0), MICRO * i128::from(RATE_PERIOD.0));
        let each = FinePrice(mul_div_floor(market.anchor.0, share.0, share.1));
        let signed = |number: i128| number * rate.wide().signum();
        let (per_contract, per_lot) =
            (signed(each.0), signed(fine_value_floor(market.terms.lot, each).0));
        market.anchor.0 += per_contract;
        if self.version.has(Change::WinnersPayFirst) {
            self.sweep.count_funding(id, FinePrice(per_contract));
        }
        let index = FinePrice(index.0 + per_contract);
        market.funding = Funding::paid_to(index, dust % FINE_UNIT);
        let share = Rate(mul_div_ceil(each.0, MICRO, fine(market.mark()).0).min(MICRO) as i64);
        self.fund.survey.drift(-fine_value_floor(-market.open_interest, each));

        let (per_lot, per_contract) = (Usd(per_lot), Some(FinePrice(per_contract)));
        context.emit(Event::Funding { market: id, rate, per_lot, per_contract, open: Some(open) });
        if dust >= FINE_UNIT {
            self.move_cash(context, Changing::FUND, Usd(dust / FINE_UNIT), CashReason::Rounding);
        }
        share
    }

    /// Moves the funding that has accrued on one position to cash.
    pub(crate) fn pay_funding(&mut self, context: &mut Context, id: AccountId, market: MarketId) {
        let (mut position, listed) =
            (self.accounts[id].position(market), &mut self.listings[market]);
        let each = position.funding_per_contract(listed);
        if each == FinePrice(0) || position.size == Size::ZERO {
            return;
        }
        listed.funding.dust += mul_remainder(position.size.wide(), each.0, FINE_UNIT);
        let accrued = position.take_funding(listed);
        self.accounts[id].set_position(position, &self.listings);
        self.move_cash(context, &Changing::neutral(id), accrued, CashReason::Funding { market });
    }
}
