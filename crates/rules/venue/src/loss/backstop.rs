//! Closing without the book, at the anchor: the fund takes a position over within its caps, and the
//! rest is closed against the holders of the other side. This never waits for anyone.
//!
//! Outside a sweep the anchor is the mark.

use ledger::Context;
use smallvec::SmallVec;
use wire::{FillKind, MICRO, MarketId, Price, Rate, Side, Size, Usd};

use crate::budget::Budget;
use crate::math::{
    FINE_UNIT, coarse_floor, fine, fine_value_floor, lots_floor, magnitude, mul_div_floor,
    share_floor, value_floor,
};
use crate::parts::Shared;
use crate::scopes::{AccountRef, Exchange};
use crate::state::account::{AccountId, FUND};
use crate::state::holders::{Payers, Place};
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

type Candidates<T> = SmallVec<[T; CANDIDATES]>;

/// A position that is being closed off the book.
pub(super) struct Closing {
    id: AccountId,
    market: MarketId,
    side: Side,
    /// Whether its holder pays the fee for a lapse.
    lapsed: bool,
}

impl Closing {
    pub fn new(id: AccountId, position: &NetPosition, lapsed: bool) -> Self {
        Self { id, market: position.market, side: position.closing_side(), lapsed }
    }
}

impl Exchange<'_> {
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
        let market = &self.shared.listings[closing.market];
        let doubles = closing.side == Side::Buy && fine(market.mark()).0 > 2 * market.anchor.0;
        let affordable = |value| size.min(self.fund_can_afford(market, value));
        if closing.id == FUND
            || doubles
            || affordable(self.treasury.fund.reckoning.value) == Size::ZERO
        {
            return Size::ZERO;
        }
        // Losses in this block lower the caps. The fees of its seizures do not raise them.
        let size = affordable(
            self.treasury
                .fund
                .reckoning
                .value
                .min(self.treasury.reckoning(self.shared, self.traders).value),
        );
        if size > Size::ZERO {
            let notional = self.hand_over(context, closing, FillKind::Takeover, FUND, size);
            self.books[closing.market].fund_risk += notional;
            budget.spend(1);
        }
        size
    }

    /// How much more a fund worth `value` may take over in `market`.
    fn fund_can_afford(&self, market: &MarketState, value: Usd) -> Size {
        let in_all: Usd = self.books.markets.iter().map(|it| it.fund_risk).sum();
        let room = (share_floor(value, self.shared.terms.fund_risk_cap)
            - self.books[market.terms.id].fund_risk)
            .min(share_floor(value, self.treasury.fund.total_cap) - in_all);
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
        let holders = (closing.market, closing.side.opposite());
        let mut payers = Payers::default();
        if self.shared.listings[closing.market].is_moving() {
            payers = self.books.payers.get(&holders).cloned().unwrap_or_default();
            if payers.ranked.is_empty() {
                payers = self.rank(holders, payers.unranked, budget);
            }
        }
        let spares_hedges = !payers.ranked.is_empty();
        if !spares_hedges {
            payers = self.rank(holders, Place::default(), budget);
        }
        assert!(!payers.ranked.is_empty(), "sizes sum to zero in each market");

        let mut closed = Size::ZERO;
        while let Some(&holder) = payers.ranked.last()
            && closed < wanted
        {
            let position = self.traders.accounts[holder].net(closing.market);
            let most = match spares_hedges && holder != FUND {
                // The fund may have taken over enough to change sides since it was ranked.
                _ if position.reducible(holders.1) == Size::ZERO => Size::ZERO,
                true => self.unhedged(holder, &position),
                false => magnitude(position.size),
            };
            let size = most.min(wanted - closed);
            if size > Size::ZERO {
                let notional = self.hand_over(context, closing, FillKind::Deleverage, holder, size);
                self.count_realised(holder, closing, size, notional);
                budget.spend(1);
                closed += size;
            }
            payers.ranked.pop_if(|_| size == most);
        }
        if spares_hedges {
            self.books.payers.insert(holders, payers);
        }
        closed
    }

    /// Orders the next few holders of one side by profit ratio × leverage.
    fn rank(
        &mut self,
        (market, side): (MarketId, Side),
        from: Place,
        budget: &mut Budget,
    ) -> Payers {
        // Collecting would ask a bitmap for its size, which it must count.
        let (mut ids, mut unranked) = (Candidates::new(), from);
        for place in self.books[market].holders.closing_from(side, from).take(CANDIDATES) {
            ids.push(place.account);
            unranked = place.next();
        }
        budget.spend(if ids.is_empty() { 0 } else { RANKING_STEPS });
        self.traders.accounts.warm(&ids, &self.shared.listings);
        ids.iter().for_each(|id| self.traders.accounts[*id].warm_position(market));
        let mut ranked = Candidates::new();
        for id in ids {
            // The same few are ranked again and again, so have their sums remembered.
            self.traders.accounts[id].remember_exposure(&self.shared.listings);
            let (position, standing) =
                (self.traders.accounts[id].position(market), self.account(id).last_standing());
            let (notional, equity) = (standing.exposure.notional, standing.equity());
            let gain =
                value_floor(position.size, self.shared.listings[market].mark()) - position.cost;
            let ratio = mul_div_floor(gain.0, MICRO * MICRO, position.cost.0.abs().max(1));
            ranked.push((-mul_div_floor(ratio, notional.0, equity.0.max(1)), id));
        }
        ranked.sort_by_key(|(score, _)| *score);
        Payers { unranked, ranked: ranked.iter().rev().map(|(_, id)| *id).collect() }
    }

    /// Remembers the part of this move's result that `holder` has just realised.
    fn count_realised(&mut self, holder: AccountId, closing: &Closing, size: Size, notional: Usd) {
        if self.shared.current_move.has_begun {
            let rise = notional - self.shared.value_before_move(closing.market, size);
            let gain = if closing.side == Side::Buy { rise } else { -rise };
            *self.traders.queues.swept.realised.entry(holder).or_default() += gain;
        }
    }

    /// How much of `position` can go at the anchor while its account loses nothing in this move.
    fn unhedged(&self, id: AccountId, position: &NetPosition) -> Size {
        let (market, whole) = (&self.shared.listings[position.market], magnitude(position.size));
        let each = position.size.wide().signum() * (fine(market.mark()).0 - market.anchor.0);
        if each <= 0 {
            return whole;
        }
        let realised = self.traders.queues.swept.realised.get(&id).copied().unwrap_or_default();
        let gain = self.account(id).gain_in_move() + realised + ROUNDING_ALLOWANCE;
        let size = mul_div_floor(gain.0, FINE_UNIT, each).clamp(0, whole.wide());
        lots_floor(Size(size as i64), market.terms.lot)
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
        let anchor = self.shared.listings[market].anchor;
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
        for position in Vec::from_iter(self.traders.accounts[FUND].positions().nets()) {
            let market = &self.shared.listings[position.market];
            if !market.is_open() || budget.is_spent() {
                continue;
            }
            let (side, size) = (position.closing_side(), magnitude(position.size));
            let (kind, limit) =
                (FillKind::Order, unwinding_limit(market, side, &self.shared.listings.fee_tiers));
            let market = position.market;
            let taker = Taker { id: FUND, order: None, kind, market, side, size, limit };
            self.take(context, &taker, budget);
        }
    }

    /// Starts a new interval for the fund's caps. What it still holds counts against them.
    pub(crate) fn renew_fund_caps(&mut self) {
        for (book, market) in self.books.markets.iter_mut().zip(0..) {
            book.fund_risk =
                Usd(self.traders.accounts[FUND].position(MarketId(market)).cost.0.abs());
        }
    }
}

impl Shared {
    /// What `size` was worth where its market's anchor began this move, funding included.
    fn value_before_move(&self, market: MarketId, size: Size) -> Usd {
        let funding = self.current_move.funding.get(&market).copied().unwrap_or_default();
        value_floor(size, self.listings[market].pricing.before) + fine_value_floor(size, funding)
    }
}

impl AccountRef<'_> {
    /// What the move that is being swept adds to an account's solvency.
    fn gain_in_move(&self) -> Usd {
        let positions = self.account.positions().nets().map(|it| {
            value_floor(it.size, self.shared.listings[it.market].mark())
                - self.shared.value_before_move(it.market, it.size)
        });
        let claims = self
            .account
            .holdings
            .iter()
            .filter(|it| !it.is_pending())
            .map(|it| self.asset(it).gain_in_move(it.live() + it.lapsed()));
        positions.chain(claims).sum()
    }
}

/// The fund gives away no more than the lowest fees of opening a position and of buying it back.
/// Otherwise two traders in a thin market could hand it one at the mark, and take it off the fund
/// for less. It pays no fee here, so its maker gets no rebate.
fn unwinding_limit(market: &MarketState, side: Side, tiers: &[wire::FeeTier]) -> Price {
    let Rates { taker, maker } = Rates::of(&market.terms, tiers.last());
    market.worst_price(side, (taker + maker).max(Rate::ZERO) + maker.max(Rate::ZERO))
}
