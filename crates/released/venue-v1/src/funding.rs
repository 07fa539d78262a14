//! Funding: a rate from the book's premium over the mark, paid through a running index so that no
//! position is visited for it.

use crate::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use wire::v1::Event;
use wire::{CashReason, MICRO, MarketId, Price, Rate, Side, Span, Usd};

use crate::Venue;
use crate::account::AccountId;
use crate::listings::MarketState;
use crate::math::{mul_div_floor, share_ceil, value_floor};

/// Funding rates are for this long.
const RATE_PERIOD: Span = Span::hours(8);
const INTEREST: Rate = Rate(100);
/// A premium this near the interest rate is ignored.
const PREMIUM_IGNORED: Rate = Rate(500);
/// One percent an hour.
const RATE_MAX: Rate = Rate(80_000);
/// The premium goes by the average price of an order this large.
const IMPACT_NOTIONAL: Usd = Usd::whole(6_000);
const IMPACT_LEVELS_MAX: usize = 64;

/// One market's funding.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Funding {
    /// All that one long lot has owed since the market was listed.
    pub index: Usd,
    pub premium_sum: i128,
    pub samples: u64,
}

impl Funding {
    /// The rate that the samples so far would give.
    pub fn rate(&self) -> Rate {
        let Some(premium) = self.premium_sum.checked_div(self.samples.into()) else {
            return Rate::ZERO;
        };
        let ignored = PREMIUM_IGNORED.wide();
        let rate = premium + (INTEREST.wide() - premium).clamp(-ignored, ignored);
        Rate(rate.clamp(-RATE_MAX.wide(), RATE_MAX.wide()) as i64)
    }
}

impl MarketState {
    pub fn sample_premium(&mut self) {
        let mark = self.mark().wide();
        let above = self.impact_price(Side::Buy).map_or(0, |bid| (bid.wide() - mark).max(0));
        let below = self.impact_price(Side::Sell).map_or(0, |ask| (mark - ask.wide()).max(0));
        self.funding.premium_sum += (above - below) * MICRO / mark;
        self.funding.samples += 1;
    }

    /// The average price of the best `IMPACT_NOTIONAL` on `side`, if there is that much.
    fn impact_price(&self, side: Side) -> Option<Price> {
        let (mut left, mut size) = (IMPACT_NOTIONAL.0 * MICRO, 0);
        let mut cost = 0;
        for level in self.book.levels(side).take(IMPACT_LEVELS_MAX) {
            let price = level.price.wide();
            let part = level.size.wide().min((left + price - 1) / price);
            (size, cost, left) = (size + part, cost + part * price, left - part * price);
            if left <= 0 {
                return Some(Price((cost / size) as u64));
            }
        }
        None
    }
}

impl Venue {
    pub(crate) fn accrue_funding(&mut self, context: &mut Context) {
        let interval = i128::from(self.terms.settlement_interval.min(RATE_PERIOD).0);
        let mut largest = Rate::ZERO;
        for market in &mut self.listings.markets {
            let (rate, index) = (market.funding.rate(), market.funding.index);
            market.fund_risk = Usd::ZERO;
            market.funding = Funding { index, ..Funding::default() };
            if !market.feed.fresh {
                continue;
            }
            let share = mul_div_floor(rate.wide().abs(), interval * MICRO, RATE_PERIOD.0.into());
            let lot = market.terms.lot;
            let each = mul_div_floor(lot.wide() * market.mark().wide(), share, MICRO.pow(3));
            let per_lot = Usd(each * rate.wide().signum());
            market.funding.index += per_lot;
            context.emit(Event::Funding { market: market.terms.id, rate, per_lot });

            let share = Rate((share / MICRO + 1) as i64);
            let open = value_floor(market.open_interest, market.mark());
            self.fund.survey.drift(share_ceil(open, share));
            largest = largest.max(share);
        }
        self.watch.charge_all(largest);
        self.listings.epoch += 1;
    }

    /// Moves the funding that has accrued on one position to cash.
    pub(crate) fn pay_funding(&mut self, context: &mut Context, id: AccountId, market: MarketId) {
        let mut position = self.accounts[id].position(market);
        let accrued = position.take_funding(&self.listings[market]);
        if accrued == Usd::ZERO {
            return;
        }
        self.accounts[id].set_position(position, &self.listings);
        self.move_cash(context, id, accrued, CashReason::Funding { market });
    }
}
