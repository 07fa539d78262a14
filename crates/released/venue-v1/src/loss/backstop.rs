//! Closing without the book: the fund takes a position over up to its cap, and the rest is closed
//! against the holders of the other side. This never waits for anyone.

use crate::Context;
use wire::{CashReason, FillKind, MICRO, Price, Side, Size, Usd};

use crate::Venue;
use crate::account::{AccountId, FUND};
use crate::budget::Budget;
use crate::listings::MarketState;
use crate::math::{
    lots_floor, magnitude, mul_div_ceil, mul_div_floor, share_floor, value_ceil, value_floor,
};
use crate::stake::Position;
use crate::trading::fills::{Deal, Party};
use crate::trading::matching::Taker;

/// Deleveraging ranks this many holders at a time, taken in order of profit ratio.
const CANDIDATES: usize = 16;
/// Ranking them takes about as long as this many fills.
const RANKING_STEPS: usize = 2;
/// What a counterparty keeps in hand, so that rounding cannot bankrupt it.
const ROUNDING_RESERVE: Usd = Usd(2);

/// A position that is being closed, and the price that its holder gets.
struct Closing {
    id: AccountId,
    market: wire::MarketId,
    side: Side,
    mark: Price,
    price: Price,
}

impl Closing {
    /// What `size` comes to at `price`, rounded for the holder or against it.
    fn notional(&self, size: Size, price: Price, for_holder: bool) -> Usd {
        match (self.side == Side::Sell) == for_holder {
            true => value_ceil(size, price),
            false => value_floor(size, price),
        }
    }

    /// What the holder closes `size` for. A bankruptcy price is rounded so that it leaves no debt.
    fn due(&self, size: Size) -> Usd {
        self.notional(size, self.price, self.price != self.mark)
    }

    fn deal(
        &self,
        kind: FillKind,
        with: AccountId,
        size: Size,
        price: Price,
        notional: Usd,
    ) -> Deal {
        let (taker, maker) = (Party::off_book(self.id), Party::off_book(with));
        Deal { market: self.market, kind, side: self.side, size, price, notional, taker, maker }
    }
}

impl Venue {
    /// Closes up to `size` of `position`, at a price `relief` better for its holder than the mark.
    /// It closes some, however little is left of `budget`.
    pub(super) fn close_off_book(
        &mut self,
        context: &mut Context,
        id: AccountId,
        position: &Position,
        size: Size,
        relief: i128,
        budget: &mut Budget,
    ) {
        let (market, side) = (&self.listings[position.market], position.closing_side());
        let (mark, price) = (market.mark(), market.beyond_mark(side, -relief));
        let closing = Closing { id, market: position.market, side, mark, price };
        let mut left = size;
        if id != FUND {
            left -= self.take_over(context, &closing, size);
        }
        while left > Size::ZERO {
            budget.spend(RANKING_STEPS);
            for counterparty in self.rank_counterparties(&closing) {
                left -= self.deleverage(context, &closing, counterparty, left);
                budget.spend(1);
                if left == Size::ZERO {
                    return;
                }
            }
            if budget.is_spent() {
                return;
            }
        }
    }

    /// Gives the fund as much of `size` as its cap allows. The risk is all that it could lose.
    fn take_over(&mut self, context: &mut Context, closing: &Closing, size: Size) -> Size {
        let Closing { side, mark, price, .. } = *closing;
        if side == Side::Buy && mark.0 > 2 * price.0 {
            return Size::ZERO;
        }
        // Losses in this block lower the cap. The fees of its seizures do not raise it.
        let value = self.fund.reckoning.value.min(self.reckoning().value);
        let market = &mut self.listings[closing.market];
        let cap = share_floor(value, self.terms.fund_risk_cap);
        let room = (cap - market.fund_risk).max(Usd::ZERO);
        let affordable = mul_div_floor(room.0, MICRO, price.wide()).min(size.wide());
        let size = lots_floor(Size(affordable as i64), market.terms.lot);
        if size > Size::ZERO {
            market.fund_risk += value_ceil(size, price);
            let deal = closing.deal(FillKind::Takeover, FUND, size, price, closing.due(size));
            self.settle_deal(context, &deal);
        }
        size
    }

    /// The next holders of the other side, by profit ratio × leverage.
    fn rank_counterparties(&mut self, closing: &Closing) -> Vec<AccountId> {
        let market = &self.listings[closing.market];
        let holders = market.holders.closing_on(closing.side.opposite());
        let mut ranked: Vec<_> = holders.take(CANDIDATES).collect();
        assert!(!ranked.is_empty(), "sizes sum to zero in each market");
        for id in &ranked {
            // The same few are ranked again and again, so have their sums remembered.
            self.accounts[*id].exposure(&self.listings);
        }
        ranked.sort_by_cached_key(|id| {
            let account = &self.accounts[*id];
            let (position, standing) = (account.position(closing.market), self.standing(account));
            let gain = position.exposure(market).unrealised;
            let ratio = mul_div_floor(gain.0, MICRO * MICRO, position.cost.0.abs().max(1));
            -mul_div_floor(ratio, standing.exposure.notional.0, standing.equity().0.max(1))
        });
        ranked
    }

    /// Closes up to `wanted` against `counterparty`, and returns how much. The counterparty gives
    /// up at most its gain on that part, and never its solvency. The fund bears the rest.
    fn deleverage(
        &mut self,
        context: &mut Context,
        closing: &Closing,
        counterparty: AccountId,
        wanted: Size,
    ) -> Size {
        let solvency = self.current_standing(counterparty).solvency() - ROUNDING_RESERVE;
        let market = &self.listings[closing.market];
        let position = self.accounts[counterparty].position(closing.market);
        let size = wanted.min(magnitude(position.size));
        let gain = position.exposure(market).unrealised;
        let gain = Usd(mul_div_floor(gain.0, size.wide(), magnitude(position.size).wide()));
        let bearable = gain.min(solvency).max(Usd::ZERO);

        let (due, at_mark) = (closing.due(size), closing.notional(size, closing.mark, false));
        let (price, notional) = if (due - at_mark).0.abs() <= bearable.0 {
            (closing.price, due)
        } else {
            let relief = mul_div_floor(bearable.0, MICRO, size.wide());
            let relief = relief.min(closing.price.0.abs_diff(closing.mark.0).into());
            let price = market.beyond_mark(closing.side, -relief);
            (price, closing.notional(size, price, false))
        };
        let deal = closing.deal(FillKind::Deleverage, counterparty, size, price, notional);
        self.settle_deal(context, &deal);

        let rest = Usd((due - notional).0.abs());
        if rest > Usd::ZERO && closing.id != FUND {
            self.move_cash(context, FUND, -rest, CashReason::BadDebt);
            self.move_cash(context, closing.id, rest, CashReason::BadDebt);
            self.touch(closing.id);
        }
        size
    }

    /// Offers the fund's positions to the book. A short that has lost all it was sold for has used
    /// up the risk that it was charged at, and is deleveraged like a bankrupt account's.
    pub(crate) fn unwind_fund(&mut self, context: &mut Context) {
        let mut budget = Budget::UNWINDING;
        for position in self.accounts[FUND].positions().to_vec() {
            let market = &self.listings[position.market];
            if !market.feed.fresh || self.is_busy(position.market) || budget.is_spent() {
                continue;
            }
            let (side, size) = (position.closing_side(), magnitude(position.size));
            let excess = position.cost - position.exposure(market).unrealised;
            if side == Side::Buy && excess > Usd::ZERO {
                let relief = mul_div_ceil(excess.0, MICRO, size.wide());
                self.close_off_book(context, FUND, &position, size, relief, &mut budget);
            } else {
                let (kind, limit) = (FillKind::Order, unwinding_limit(market, side));
                let market = position.market;
                let taker = Taker { id: FUND, order: None, kind, market, side, size, limit };
                self.take(context, &taker, &mut budget);
            }
        }
    }
}

/// The fund gives away no more than the fees of opening a position and of buying it back. Otherwise
/// two traders in a thin market could hand it one at the mark, and take it off the fund for less.
fn unwinding_limit(market: &MarketState, side: Side) -> Price {
    let wire::Market { taker_fee, maker_fee, .. } = market.terms;
    market.worst_price(side, taker_fee + maker_fee + maker_fee)
}
