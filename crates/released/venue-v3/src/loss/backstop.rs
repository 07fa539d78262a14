//! Closing without the book, at the anchor: the fund takes a position over within its caps, and the
//! rest is closed against the holders of the other side. This never waits for anyone.
//!
//! Outside a sweep the anchor is the mark.

use ledger::Context;
use smallvec::SmallVec;
use wire::{Change, FillKind, MICRO, MarketId, Price, Rate, Side, Size, Usd};

use crate::Venue;
use crate::budget::Budget;
use crate::math::{
    FINE_UNIT, coarse_floor, fine, fine_value_floor, lots_floor, magnitude, mul_div_floor,
    share_floor, value_floor, worth_floor,
};
use crate::state::account::{Account, AccountId, FUND};
use crate::state::holders::Place;
use crate::state::listings::MarketState;
use crate::state::stake::NetPosition;
use crate::trading::fees::Rates;
use crate::trading::fills::{Deal, Party};
use crate::trading::matching::Taker;

/// Deleveraging ranks this many holders at a time, taken in order of profit ratio.
const CANDIDATES: usize = 16;
/// Ranking them takes about as long as this many fills.
const RANKING_STEPS: usize = 2;
/// A holder that is not hedged at all must not seem to be because of rounding.
const ROUNDING_ALLOWANCE: Usd = Usd(32);

pub type Candidates<T> = SmallVec<[T; CANDIDATES]>;

/// A position that is being closed off the book.
pub struct Closing {
    pub id: AccountId,
    pub market: MarketId,
    pub side: Side,
    /// Whether its holder pays the fee for a lapse.
    pub lapsed: bool,
}

impl Closing {
    pub fn new(id: AccountId, position: &NetPosition, lapsed: bool) -> Self {
        Self { id, market: position.market, side: position.closing_side(), lapsed }
    }
}

impl Venue {
    /// Closes up to `size`. It makes some progress, however little is left of `budget`.
    pub(super) fn close_off_book(
        &mut self,
        context: &mut Context,
        closing: &Closing,
        size: Size,
        budget: &mut Budget,
    ) {
        let mut left = size - self.take_over(context, closing, size, budget);
        while left > Size::ZERO {
            budget.spend(RANKING_STEPS);
            left -= self.deleverage(context, closing, left, budget);
            if budget.is_spent() {
                return;
            }
        }
    }

    /// Gives the fund as much of `size` as its caps allow. The risk is all that it could lose.
    fn take_over(
        &mut self,
        context: &mut Context,
        closing: &Closing,
        size: Size,
        budget: &mut Budget,
    ) -> Size {
        let market = &self.listings[closing.market];
        let doubles = closing.side == Side::Buy && fine(market.mark()).0 > 2 * market.anchor.0;
        let affordable = |value| size.min(self.fund_can_afford(market, value));
        if closing.id == FUND || doubles || affordable(self.fund.reckoning.value) == Size::ZERO {
            return Size::ZERO;
        }
        // Losses in this block lower the caps. The fees of its seizures do not raise them.
        let size = affordable(self.fund.reckoning.value.min(self.reckoning().value));
        if size > Size::ZERO {
            let notional = self.hand_over(context, closing, FillKind::Takeover, FUND, size);
            self.listings[closing.market].fund_risk += notional;
            budget.spend(1);
        }
        size
    }

    /// How much more a fund worth `value` may take over in `market`.
    fn fund_can_afford(&self, market: &MarketState, value: Usd) -> Size {
        let in_all: Usd = self.listings.markets.iter().map(|it| it.fund_risk).sum();
        let room = (share_floor(value, self.terms.fund_risk_cap) - market.fund_risk)
            .min(share_floor(value, self.fund.total_cap) - in_all);
        let size = mul_div_floor(room.0, FINE_UNIT, market.anchor.0.max(1));
        lots_floor(Size(size.clamp(0, Size::MAX.wide()) as i64), market.terms.lot)
    }

    /// Closes up to `wanted` against the next few holders of the other side, and returns how much.
    ///
    /// In the middle of a move they give up a gain. So each first takes only what leaves its whole
    /// account no worse off, and hedges are broken only when every holder has had that turn.
    fn deleverage(
        &mut self,
        context: &mut Context,
        closing: &Closing,
        wanted: Size,
        budget: &mut Budget,
    ) -> Size {
        let (market, side) = (&mut self.listings[closing.market], closing.side.opposite());
        let is_moving = market.is_moving();
        let mut candidates = |from| {
            // Collecting would ask a bitmap for its size, which it must count.
            let mut places = Candidates::new();
            market.holders.closing_from(side, from).take(CANDIDATES).for_each(|it| places.push(it));
            places
        };
        let from = self.sweep.payers.get(&(closing.market, side)).copied().unwrap_or_default();
        let unasked = if is_moving { candidates(from) } else { Candidates::new() };
        let last_unasked = unasked.last().copied();
        let holders = if unasked.is_empty() { candidates(Place::default()) } else { unasked };
        assert!(!holders.is_empty(), "sizes sum to zero in each market");

        let mut closed = Size::ZERO;
        for (_, holder) in self.rank(closing.market, &holders) {
            let position = self.accounts[holder].net(closing.market);
            let most = match last_unasked {
                Some(_) if holder != FUND => self.unhedged(holder, &position),
                _ => magnitude(position.size),
            };
            let size = most.min(wanted - closed);
            if size > Size::ZERO {
                let notional = self.hand_over(context, closing, FillKind::Deleverage, holder, size);
                self.count_realised(holder, closing, size, notional);
                budget.spend(1);
                closed += size;
            }
            if closed == wanted {
                return closed;
            }
        }
        self.sweep.payers.extend(last_unasked.map(|it| ((closing.market, side), it.next())));
        closed
    }

    /// Orders `holders` by profit ratio × leverage, highest first.
    fn rank(&mut self, market: MarketId, holders: &[Place]) -> Candidates<(i128, AccountId)> {
        let ids = Candidates::from_iter(holders.iter().map(|place| place.account));
        let mut ranked = Candidates::new();
        for id in ids {
            // The same few are ranked again and again, so have their sums remembered.
            let notional = self.accounts[id].exposure(&self.listings).notional;
            let account = &self.accounts[id];
            let (position, equity) =
                (account.position(market), self.last_standing(account).equity());
            let gain = value_floor(position.size, self.listings[market].mark()) - position.cost;
            let ratio = mul_div_floor(gain.0, MICRO * MICRO, position.cost.0.abs().max(1));
            ranked.push((-mul_div_floor(ratio, notional.0, equity.0.max(1)), id));
        }
        ranked.sort_by_key(|(score, _)| *score);
        ranked
    }

    /// Remembers the part of this move's result that `holder` has just realised.
    fn count_realised(&mut self, holder: AccountId, closing: &Closing, size: Size, notional: Usd) {
        if self.sweep.current.has_begun && self.version.has(Change::WinnersPayFirst) {
            let rise = notional - self.value_before_move(closing.market, size);
            let gain = if closing.side == Side::Buy { rise } else { -rise };
            *self.sweep.current.realised.entry(holder).or_default() += gain;
        }
    }

    /// How much of `position` can go at the anchor while its account loses nothing in this move.
    fn unhedged(&self, id: AccountId, position: &NetPosition) -> Size {
        let (market, whole) = (&self.listings[position.market], magnitude(position.size));
        let from = match self.version.has(Change::WinnersPayFirst) {
            true => market.anchor,
            false => fine(market.pricing.before),
        };
        let each = position.size.wide().signum() * (fine(market.mark()).0 - from.0);
        if each <= 0 {
            return whole;
        }
        let realised = self.sweep.current.realised.get(&id).copied().unwrap_or_default();
        let gain = self.gain_in_move(&self.accounts[id]) + realised + ROUNDING_ALLOWANCE;
        let size = mul_div_floor(gain.0, FINE_UNIT, each).clamp(0, whole.wide());
        lots_floor(Size(size as i64), market.terms.lot)
    }

    /// What `size` was worth where its market's anchor began this move, funding included.
    fn value_before_move(&self, market: MarketId, size: Size) -> Usd {
        let funding = self.sweep.current.funding.get(&market).copied().unwrap_or_default();
        value_floor(size, self.listings[market].pricing.before) + fine_value_floor(size, funding)
    }

    /// What the move that is being swept adds to an account's solvency.
    fn gain_in_move(&self, account: &Account) -> Usd {
        let positions = account.positions().nets().map(|it| {
            value_floor(it.size, self.listings[it.market].mark())
                - self.value_before_move(it.market, it.size)
        });
        let claims = account.holdings.iter().filter(|it| !it.is_pending()).map(|it| {
            let (asset, amount) = (&self.listings[it.asset], it.live() + it.lapsed());
            asset.fetch(amount)
                - worth_floor(amount, asset.pricing.before, asset.terms.conversion_fee)
        });
        positions.chain(claims).sum()
    }

    /// Passes `size` to `to` at the anchor, and returns its value. That is rounded for the account
    /// being closed, so that a bankrupt one is left with no debt. Any fee goes to `to`.
    fn hand_over(
        &mut self,
        context: &mut Context,
        closing: &Closing,
        kind: FillKind,
        to: AccountId,
        size: Size,
    ) -> Usd {
        let Closing { id, market, side, lapsed } = *closing;
        let anchor = self.listings[market].anchor;
        let price = coarse_floor(anchor).max(Price(1));
        let notional = Usd(fine_value_floor(side.signed(size), anchor).0.abs());
        let fee = match lapsed {
            true => self.closing_fee(id, FillKind::Lapse, market, side.signed(size), price),
            false => Usd::ZERO,
        };
        let taker = Party { fee, ..Party::off_book(id) };
        let maker = Party { fee: -fee, ..Party::off_book(to) };
        self.settle_deal(
            context,
            &Deal { market, kind, side, size, price, notional, taker, maker },
        );
        notional
    }

    /// Offers the fund's positions to the book.
    pub(crate) fn unwind_fund(&mut self, context: &mut Context, budget: &mut Budget) {
        for position in Vec::from_iter(self.accounts[FUND].positions().nets()) {
            let market = &self.listings[position.market];
            if !market.is_open() || budget.is_spent() {
                continue;
            }
            let (side, size) = (position.closing_side(), magnitude(position.size));
            let (kind, limit) =
                (FillKind::Order, unwinding_limit(market, side, &self.listings.fee_tiers));
            let market = position.market;
            let taker = Taker { id: FUND, order: None, kind, market, side, size, limit };
            self.take(context, &taker, budget);
        }
    }

    /// Starts a new interval for the fund's caps. What it still holds counts against them.
    pub(crate) fn renew_fund_caps(&mut self) {
        for market in &mut self.listings.markets {
            market.fund_risk = Usd(self.accounts[FUND].position(market.terms.id).cost.0.abs());
        }
    }
}

/// The fund gives away no more than the lowest fees of opening a position and of buying it back.
/// Otherwise two traders in a thin market could hand it one at the mark, and take it off the fund
/// for less. It pays no fee here, so its maker gets no rebate.
fn unwinding_limit(market: &MarketState, side: Side, tiers: &[wire::FeeTier]) -> Price {
    let Rates { taker, maker } = Rates::of(&market.terms, tiers.last());
    market.worst_price(side, (taker + maker).max(Rate::ZERO) + maker.max(Rate::ZERO))
}
