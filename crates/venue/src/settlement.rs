//! Once an interval: funding accrues, and a round of all accounts seizes what they owe.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{
    Amount, AssetId, CashReason, Event, MICRO, MarketId, Price, Rate, SeizureReason, Side, Span,
    Stamp, Usd,
};

use crate::Venue;
use crate::account::AccountId;
use crate::budget::Budget;
use crate::listings::MarketState;
use crate::loss::fund::round_pace;
use crate::math::{mul_div_floor, value_floor};

/// Funding rates are for this long.
const RATE_PERIOD: Span = Span::hours(8);
const INTEREST: Rate = Rate(100);
/// A premium this near the interest rate is ignored.
const PREMIUM_IGNORED: Rate = Rate(500);
/// One percent an hour.
const RATE_MAX: Rate = Rate(80_000);
const SAMPLE_INTERVAL: Span = Span::seconds(5);
/// The premium goes by the average price of an order this large.
const IMPACT_NOTIONAL: Usd = Usd::whole(6_000);
const IMPACT_LEVELS_MAX: usize = 64;

/// One market's funding.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Funding {
    /// All that one long lot has owed since the market was listed.
    pub index: Usd,
    premium_sum: i128,
    samples: u64,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Settlement {
    settled: Stamp,
    sampled: Stamp,
    round: Option<Round>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Round {
    next: AccountId,
    /// In a round for a short pool: the asset, and how much of it is enough.
    wanted: Option<(AssetId, Amount)>,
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

impl Settlement {
    pub fn starting(now: Stamp) -> Self {
        Self { settled: now, sampled: now, round: None }
    }

    /// Leaves out of the interval a time when the venue was down and nobody could trade.
    pub fn skip(&mut self, downtime: Span) {
        self.settled = self.settled.after(downtime);
    }

    pub fn is_collecting(&self) -> bool {
        self.round.is_some()
    }

    /// Starts seizing debts early, until the pool and the seizures in flight come to `amount`.
    pub fn collect_early(&mut self, asset: AssetId, amount: Amount) {
        self.round.get_or_insert(Round { next: AccountId(1), wanted: Some((asset, amount)) });
    }
}

impl MarketState {
    fn sample_premium(&mut self) {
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
    /// Samples premiums, and at the end of an interval pays funding and starts a round.
    pub(crate) fn settle(&mut self, context: &mut Context) {
        let due = self.since(self.settlement.settled) >= self.terms.settlement_interval
            && !self.links.in_grace()
            && self.listings.feeds().any(|feed| feed.fresh);
        if due || self.since(self.settlement.sampled) >= SAMPLE_INTERVAL {
            self.settlement.sampled = self.now;
            let markets = self.listings.markets.iter_mut();
            markets.filter(|market| market.feed.fresh).for_each(MarketState::sample_premium);
        }
        if due {
            self.settlement.settled = self.now;
            self.settlement.round = Some(Round { next: AccountId(1), wanted: None });
            self.accrue_funding(context);
        }
    }

    fn accrue_funding(&mut self, context: &mut Context) {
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
            self.fund.survey.drift(crate::math::share_ceil(open, share));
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

    /// Continues the round, if one is running.
    pub(crate) fn collect_debts(&mut self, context: &mut Context, elapsed: Span) {
        let Some(mut round) = self.settlement.round.take() else { return };
        let mut budget = Budget::COLLECTION;
        for _ in 0..round_pace(elapsed) {
            let enough = round.wanted.is_some_and(|(asset, wanted)| {
                self.listings[asset].pool + self.listings[asset].in_flight >= wanted
            });
            if enough || round.next.0 >= self.accounts.len() {
                return;
            }
            self.collect_from(context, round, &mut budget);
            if budget.is_spent() {
                break;
            }
            round.next.0 += 1;
        }
        self.settlement.round = Some(round);
    }

    fn collect_from(&mut self, context: &mut Context, round: Round, budget: &mut Budget) {
        let account = &self.accounts[round.next];
        let reason = match round.wanted {
            None => SeizureReason::Settlement,
            Some((asset, _)) if account.holdings.iter().any(|it| it.asset == asset) => {
                SeizureReason::PoolShort
            }
            Some(_) => return,
        };
        let standing = self.standing(account);
        let owed = standing.owes() - standing.unpriced;
        if owed > Usd::ZERO {
            self.seize(context, round.next, owed, reason, budget);
        }
    }
}
