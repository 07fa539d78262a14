//! Liquidation and lapses, a step at a time. Each step touches its account, and the review that
//! follows decides whether another is needed, so no more is taken than cures the trouble.

use std::ops::Bound;

use crate::Context;
use wire::{ClaimChange, FillKind, MICRO, MarketId, Rate, SeizureReason, Size, Usd};

use super::queue::Queue;
use super::review::Trouble;
use crate::Venue;
use crate::account::{AccountId, FUND};
use crate::budget::Budget;
use crate::listings::{MarketState, is_within};
use crate::margin::Standing;
use crate::math::{lots_floor, magnitude, mul_div_ceil, mul_div_floor};
use crate::stake::Position;
use crate::trading::matching::Taker;

/// A position worth more than this is closed a fifth at a time.
const WHOLE_STEP_MAX: Usd = Usd::whole(100_000);
const STEPS: i64 = 5;
/// With more accounts than this in breach, the book is plainly not coping, and none waits for it.
const WAITING_MAX: u64 = 1_000;

/// What the venue must do next about an account.
#[derive(Clone, Copy)]
pub enum Need {
    Seize(SeizureReason),
    CancelOrders,
    Close(FillKind),
    DropLapsed,
}

impl Venue {
    pub(super) fn need(&self, id: AccountId, standing: &Standing) -> Option<Need> {
        let seizable = standing.owes() > Usd::ZERO && standing.fetch > Usd::ZERO;
        if seizable && standing.has_lapsed {
            Some(Need::Seize(SeizureReason::Lapse))
        } else if seizable && standing.is_surely_short(standing.equity()) {
            Some(Need::Seize(SeizureReason::Breach))
        } else {
            self.need_after_seizing(id, standing)
        }
    }

    fn need_after_seizing(&self, id: AccountId, standing: &Standing) -> Option<Need> {
        let (account, exposure) = (&self.accounts[id], &standing.exposure);
        let lapsing = standing.has_lapsed && !self.links.in_grace();
        let cancel =
            (account.open_orders > 0 && account.voided.is_none()).then_some(Need::CancelOrders);
        if lapsing && account.positions().is_empty() {
            return Some(Need::DropLapsed);
        }
        let in_breach = standing.is_surely_short(self.liquidation_equity(standing));
        if !in_breach && !standing.is_priced() {
            return None;
        }
        if account.positions().is_empty() || standing.shortfall() > Usd::ZERO {
            return cancel.filter(|_| in_breach);
        }
        if !lapsing {
            return in_breach.then_some(Need::Close(FillKind::Liquidation));
        }
        let cover = standing.equity() - exposure.unrealised.max(Usd::ZERO);
        if cover >= exposure.required() {
            Some(Need::DropLapsed)
        } else if cover >= exposure.initial {
            cancel
        } else if standing.equity() + standing.lapsed_credit >= exposure.maintenance {
            Some(Need::Close(FillKind::Lapse))
        } else {
            Some(Need::Close(FillKind::Liquidation))
        }
    }

    pub(crate) fn work_off_trouble(&mut self, context: &mut Context) {
        let mut budget = Budget::BANKRUPTCIES;
        while let Some((market, id)) = self.next_bankruptcy()
            && budget.step()
        {
            self.close_bankrupt(context, id, market, &mut budget);
            self.review_touched(context);
        }
        self.serve(context, |trouble| &mut trouble.seizing, Budget::SEIZURES);
        self.serve(context, |trouble| &mut trouble.closing, Budget::LIQUIDATIONS);
    }

    /// A bankrupt account's position, in the first market that has one and a fresh mark.
    pub(super) fn next_bankruptcy(&self) -> Option<(MarketId, AccountId)> {
        let mut next = self.trouble.bankrupt.first()?;
        while !self.listings[next.0].feed.fresh {
            next = self.trouble.bankrupt.first_from(&(MarketId(next.0.0 + 1), FUND))?;
        }
        Some(next)
    }

    fn serve(
        &mut self,
        context: &mut Context,
        queue: fn(&mut Trouble) -> &mut Queue,
        mut budget: Budget,
    ) {
        while !budget.is_spent()
            && let Some(id) = queue(&mut self.trouble).pop()
        {
            let before = budget.left();
            self.attend(context, id, &mut budget);
            budget.spend(usize::from(budget.left() == before));
            if budget.is_spent() {
                // The step may have been cut short before it changed anything.
                self.touch(id);
            }
            self.review_touched(context);
        }
    }

    fn attend(&mut self, context: &mut Context, id: AccountId, budget: &mut Budget) {
        let standing = self.current_standing(id);
        if let Some(Need::Seize(reason)) = self.need(id, &standing)
            && self.seize(context, id, standing.owes(), reason, budget)
        {
            return;
        }
        match self.need_after_seizing(id, &standing) {
            Some(Need::CancelOrders) => self.clear_orders(context, id, budget),
            Some(Need::Close(kind)) => self.close_some(context, id, &standing, kind, budget),
            Some(Need::DropLapsed) => self.drop_lapsed(context, id, budget),
            Some(Need::Seize(_)) | None => {}
        }
    }

    fn drop_lapsed(&mut self, context: &mut Context, id: AccountId, budget: &mut Budget) {
        let lapsed: Vec<_> = (self.accounts[id].holdings.iter())
            .flat_map(|holding| {
                let bound = self.links.bound(self.listings[holding.asset].terms.ledger);
                let first_live = self.links.thresholds(bound.upper)[1].max(bound.proven.plus(1));
                let expiries = (Bound::Excluded(bound.proven), Bound::Excluded(first_live));
                self.claims.of(id, holding.asset, expiries)
            })
            .take(budget.left())
            .collect();
        budget.spend(lapsed.len());
        for (place, amount) in &lapsed {
            self.cut_claim(context, *place, *amount, ClaimChange::Lapsed);
        }
        if !lapsed.is_empty() {
            self.touch(id);
        }
    }

    /// Closes the largest position that the book will take. If it takes none, and waiting for it is
    /// too dangerous, closes the largest off the book at the mark.
    fn close_some(
        &mut self,
        context: &mut Context,
        id: AccountId,
        standing: &Standing,
        kind: FillKind,
        budget: &mut Budget,
    ) {
        self.clear_orders(context, id, budget);
        let mut positions = self.accounts[id].positions().to_vec();
        positions.retain(|it| self.listings[it.market].feed.fresh && !self.is_busy(it.market));
        positions.sort_by_cached_key(|it| -it.exposure(&self.listings[it.market]).maintenance);
        for position in &positions {
            let market = &self.listings[position.market];
            let (side, size) = (position.closing_side(), step_size(position, market));
            let edge = market.worst_price(side, Rate::ONE);
            if market
                .book
                .best(side.opposite())
                .is_none_or(|(best, _)| !is_within(side, best, edge))
            {
                continue;
            }
            let room = standing.solvency_behind(position.exposure(market).notional);
            let room = mul_div_floor(room.0, MICRO, magnitude(position.size).wide());
            let bankruptcy = market.beyond_mark(side, room);
            let limit = if is_within(side, bankruptcy, edge) { bankruptcy } else { edge };
            let taker = Taker { id, order: None, kind, market: position.market, side, size, limit };
            if self.take(context, &taker, budget).filled > Size::ZERO || budget.is_spent() {
                return;
            }
        }
        let lapsing = standing.has_lapsed && !self.links.in_grace();
        let deep = 3 * self.liquidation_equity(standing).0 < 2 * standing.exposure.maintenance.0;
        let crowded = self.trouble.in_breach > WAITING_MAX;
        if let Some(largest) = positions.first().filter(|_| lapsing || deep || crowded) {
            let size = match kind {
                FillKind::Liquidation if deep => magnitude(largest.size),
                _ => step_size(largest, &self.listings[largest.market]),
            };
            self.close_off_book(context, id, largest, size, 0, budget);
        }
    }

    /// Seizes all there is, and closes one position at its bankruptcy price.
    fn close_bankrupt(
        &mut self,
        context: &mut Context,
        id: AccountId,
        market: MarketId,
        budget: &mut Budget,
    ) {
        let owed = self.current_standing(id).owes();
        self.seize(context, id, owed, SeizureReason::Breach, budget);
        self.clear_orders(context, id, budget);
        let (standing, position) = (self.current_standing(id), self.accounts[id].position(market));
        let (size, borne) = (magnitude(position.size), self.shortfall_on(id, &position, &standing));
        let relief = mul_div_ceil(borne.0, MICRO, size.wide());
        self.close_off_book(context, id, &position, size, relief, budget);
    }

    /// The part of a bankrupt account's shortfall that falls on `position`. Losses bear it first,
    /// because there the other side has gains to give up. Any more is shared by value.
    fn shortfall_on(&self, id: AccountId, position: &Position, standing: &Standing) -> Usd {
        let exposure = |it: &Position| it.exposure(&self.listings[it.market]);
        let loss = |it: &Position| (-exposure(it).unrealised).max(Usd::ZERO);
        let share =
            |of: Usd, part: Usd, whole: Usd| Usd(mul_div_ceil(of.0, part.0, whole.0.max(1)));
        let losses: Usd = self.accounts[id].positions().iter().map(loss).sum();
        let (lost, more) = (standing.shortfall().min(losses), standing.shortfall() - losses);
        share(lost, loss(position), losses)
            + share(more.max(Usd::ZERO), exposure(position).notional, standing.exposure.notional)
    }
}

fn step_size(position: &Position, market: &MarketState) -> Size {
    let (whole, lot) = (magnitude(position.size), market.terms.lot);
    match position.exposure(market).notional > WHOLE_STEP_MAX {
        true => lots_floor(Size(whole.0 / STEPS), lot).max(lot),
        false => whole,
    }
}
