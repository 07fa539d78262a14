//! Closing a solvent account's positions against its will: on the book if possible, and its fee.

use std::cmp::Reverse;

use ledger::Context;
use smallvec::SmallVec;
use wire::{FillKind, MICRO, MarketId, Price, Rate, Side, Size, Span, Usd};

use super::backstop::Closing;
use crate::budget::Budget;
use crate::math::{lots_floor, magnitude, mul_div_floor, share_ceil, share_floor, value_floor};
use crate::parts::Shared;
use crate::scopes::{AccountRef, Exchange};
use crate::standing::Standing;
use crate::state::account::AccountId;
use crate::state::book::Book;
use crate::state::listings::{MarketState, is_within};
use crate::state::stake::NetPosition;
use crate::trading::matching::{NEAR_MARK, Taker};

/// A position worth more than this is closed a fifth at a time.
const WHOLE_STEP_MAX: Usd = Usd::whole(100_000);
const STEPS: i64 = 5;
/// With more accounts than this in breach, the book is plainly not coping, and none waits for it.
const WAITING_MAX: u64 = 1_000;
/// How long liquidations are free after the operators make terms stricter.
const FEE_WAIVER: Span = Span::hours(1);

impl Exchange<'_> {
    /// One step of a liquidation. It closes the largest position that the book will take. If it
    /// takes none, and waiting is too dangerous, the largest is closed off the book at the mark.
    /// One that is the result of a `lapsed` claim never waits.
    pub(super) fn liquidate(
        &mut self,
        context: &mut Context,
        id: AccountId,
        standing: &Standing,
        lapsed: bool,
        budget: &mut Budget,
    ) {
        self.clear_orders(context, id, budget);
        let kind = if lapsed { FillKind::Lapse } else { FillKind::Liquidation };
        let (mut largest, mut offered) = (None, SmallVec::<[_; 16]>::new());
        for position in self.traders.accounts[id].positions().nets() {
            let market = &self.shared.listings[position.market];
            if market.is_open() {
                let rank = (position.maintenance(market), Reverse(position.market));
                largest = largest.max(Some(rank));
                let edge = band_edge(market, &self.books[position.market], position.closing_side());
                offered.extend(edge.map(|_| rank));
            }
        }
        // The largest is nearly always taken, so the others are sorted only if it is not.
        let first = offered.iter().copied().max();
        let rest = std::iter::once_with(move || {
            offered.sort_unstable();
            offered.into_iter().rev().skip(1)
        });
        for (_, Reverse(market)) in first.into_iter().chain(rest.flatten()) {
            let position = self.traders.accounts[id].net(market);
            let size = step_size(&position, &self.shared.listings[market]);
            let (account, book) = (self.account(id), &self.books[market]);
            let Some(taker) = account.forced_order(book, standing, &position, size, kind) else {
                continue;
            };
            if self.close_on_book(context, &taker, budget) {
                return;
            }
        }
        let deep = standing.is_deep(standing.excused_equity());
        let crowded = self.traders.queues.trouble.in_breach > WAITING_MAX;
        if let Some((_, Reverse(market))) = largest.filter(|_| lapsed || deep || crowded) {
            let largest = &self.traders.accounts[id].net(market);
            let size = match deep {
                true => magnitude(largest.size),
                false => step_size(largest, &self.shared.listings[market]),
            };
            self.close_off_book(context, &Closing::new(id, largest, lapsed), size, budget);
        }
    }

    /// Closes up to `size` of one position for a lapse: on the book, or if that takes none, off it.
    pub(super) fn close_for_lapse(
        &mut self,
        context: &mut Context,
        id: AccountId,
        market: MarketId,
        size: Size,
        budget: &mut Budget,
    ) {
        let (standing, position) =
            (self.account_mut(id).current_standing(), self.traders.accounts[id].net(market));
        let (account, book) = (self.account(id), &self.books[market]);
        if let Some(taker) = account.forced_order(book, &standing, &position, size, FillKind::Lapse)
            && self.close_on_book(context, &taker, budget)
        {
            return;
        }
        self.close_off_book(context, &Closing::new(id, &position, true), size, budget);
    }

    /// Returns whether the book took any of the order, or may yet do so.
    fn close_on_book(&mut self, context: &mut Context, taker: &Taker, budget: &mut Budget) -> bool {
        let taken = self.take(context, taker, budget);
        taken.filled > Size::ZERO || taken.stopped.is_some() || budget.is_spent()
    }

    /// The fee for a forced trade of a signed `size`.
    pub(crate) fn closing_fee(
        &mut self,
        id: AccountId,
        kind: FillKind,
        market: MarketId,
        size: Size,
        price: Price,
    ) -> Usd {
        let standing = self.account_mut(id).current_standing();
        self.account(id).closing_fee(&standing, kind, market, size, price)
    }
}

impl AccountRef<'_> {
    /// The fee for a forced trade of a signed `size`. It never takes the account past its bankruptcy
    /// price, nor a liquidated one below zero equity.
    pub(crate) fn closing_fee(
        &self,
        standing: &Standing,
        kind: FillKind,
        market: MarketId,
        size: Size,
        price: Price,
    ) -> Usd {
        let (liquidated, mark) =
            (kind == FillKind::Liquidation, self.shared.listings[market].mark());
        let is_waived = self.shared.now < self.shared.free_until;
        if liquidated && (is_waived || self.is_short_only_in_the_dark(standing)) {
            return Usd::ZERO;
        }
        // The rest of the account keeps its share, as it may close at the same price.
        let mut spare =
            standing.share_behind(standing.solvency(), value_floor(magnitude(size), mark));
        if liquidated {
            spare = spare.min(standing.excused_equity());
        }
        let left = (spare + value_floor(size, mark) - value_floor(size, price)).max(Usd::ZERO);
        let fee =
            share_ceil(value_floor(magnitude(size), price), self.shared.terms.liquidation_fee);
        if liquidated { fee } else { self.without_dark_lapses(standing, fee) }.min(left)
    }

    /// An order for `size` of `position`, within the band and no worse than the bankruptcy price,
    /// if the book has anything within the band.
    fn forced_order(
        &self,
        book: &Book,
        standing: &Standing,
        position: &NetPosition,
        size: Size,
        kind: FillKind,
    ) -> Option<Taker> {
        let (market, side) = (&self.shared.listings[position.market], position.closing_side());
        let edge = band_edge(market, book, side)?;
        let notional = position.notional(market);
        let room = standing.share_behind(standing.solvency(), notional);
        let sure = standing.share_behind(self.sure_solvency(standing), notional);
        let room = room.min(sure.max(share_floor(notional, NEAR_MARK)));
        let room = mul_div_floor(room.0, MICRO, magnitude(position.size).wide());
        let bankruptcy = market.beyond_mark(side, room);
        let limit = if is_within(side, bankruptcy, edge) { bankruptcy } else { edge };
        Some(Taker { id: self.id, order: None, kind, market: position.market, side, size, limit })
    }

    /// Whether the claims that have lapsed on dark links would end a breach, used or not.
    fn is_short_only_in_the_dark(&self, standing: &Standing) -> bool {
        let lost = self.lost_in_the_dark();
        lost > Usd::ZERO && !standing.is_surely_short(standing.excused_equity() + lost)
    }

    /// The part of a lapse's `fee` that is due. A claim on a dark link may well have been renewed.
    fn without_dark_lapses(&self, standing: &Standing, fee: Usd) -> Usd {
        if standing.lapsed_credit == Usd::ZERO {
            return fee;
        }
        let heard = self.account.holdings.iter().filter(|holding| !self.link(holding).is_dark());
        let heard: Usd = heard.map(|it| self.asset(it).credit(it.lapsed())).sum();
        Usd(mul_div_floor(fee.0, heard.0, standing.lapsed_credit.0))
    }
}

impl Shared {
    /// Nobody pays a liquidation fee for a breach that the operators may have caused.
    pub(crate) fn waive_liquidation_fees(&mut self) {
        self.free_until = self.now.after(FEE_WAIVER);
    }
}

/// The worst price within the band for `side`, if the book has anything that good.
fn band_edge(market: &MarketState, book: &Book, side: Side) -> Option<Price> {
    let (best, _) = book.best(side.opposite())?;
    Some(market.worst_price(side, Rate::ONE)).filter(|edge| is_within(side, best, *edge))
}

fn step_size(position: &NetPosition, market: &MarketState) -> Size {
    let (whole, lot) = (magnitude(position.size), market.terms.lot);
    match position.notional(market) > WHOLE_STEP_MAX {
        true => lots_floor(Size(whole.0 / STEPS), lot).max(lot),
        false => whole,
    }
}
