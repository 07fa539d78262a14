//! Trailing stops. Each is an ordinary stop, whose trigger the venue amends when the mark passes the
//! best that the stop has seen. That is background work, so a move in prices costs no more for them.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{
    Event, MarketId, NewOrder, OrderChange, OrderId, OrderKind, OrderRef, Price, Rate, Refusal,
    Side, Stamp, Trigger,
};

use super::form::trigger_mark;
use super::requests::Edit;
use super::triggers::slipped;
use crate::budget::Budget;
use crate::scopes::Exchange;
use crate::state::account::AccountId;
use crate::state::collections::Sorted;
use crate::state::listings::MarketState;
use crate::state::orders::Order;
use crate::state::stops::{Due, Held};

/// Moving a stop changes several indexes.
const MOVE_STEPS: usize = 2;

/// Every trailing stop that has yet to fire, with its owner.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Trails {
    stops: Sorted<Trail, AccountId>,
    /// Whether any may have yet to follow the marks.
    is_behind: bool,
    /// The market that is next served first.
    next: MarketId,
}

/// On each side of a market, the stop whose best mark is passed first comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct Trail {
    market: MarketId,
    side: Side,
    best: u64,
    order: OrderId,
}

/// A number that is higher the better `mark` is for a stop on `side`.
fn merit(side: Side, mark: Price) -> u64 {
    if side == Side::Sell { mark.0 } else { !mark.0 }
}

/// The trigger of a stop at `level` that trails `mark`. It never moves back.
fn trailed(side: Side, level: Option<Trigger>, mark: Price, trail: Rate) -> Trigger {
    let behind = slipped(mark, side, trail);
    let nearer = level.map(trigger_mark).filter(|it| merit(side, *it) > merit(side, behind));
    Trigger::Stop { mark: nearer.unwrap_or(behind) }
}

pub(super) fn first_trigger(
    order: &NewOrder,
    trail: Rate,
    market: &MarketState,
) -> Result<Trigger, Refusal> {
    if !(Rate(1)..Rate::ONE).contains(&trail) {
        return Err(Refusal::out_of_range("trail"));
    }
    Refusal::unless(
        matches!(order.kind, OrderKind::Market { .. })
            && !matches!(order.trigger, Some(Trigger::TakeProfit { .. })),
        "a trailing stop must be a market order, and cannot be a take-profit",
    )?;
    market.require_open()?;
    let trigger = trailed(order.side, order.trigger, market.mark(), trail);
    Refusal::unless(
        !Due::at(market.mark(), Stamp(0)).reaches(order.side, trigger),
        "the mark has already passed the trailing stop's trigger",
    )?;
    Ok(trigger)
}

impl Trail {
    pub fn new(id: OrderId, &NewOrder { market, side, .. }: &NewOrder, best_mark: Price) -> Self {
        Self { market, side, best: merit(side, best_mark), order: id }
    }
}

impl Trails {
    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    pub fn note_new_marks(&mut self) {
        self.is_behind = !self.stops.is_empty();
    }

    pub(super) fn add(&mut self, trail: Trail, owner: AccountId) {
        self.stops.insert(trail, owner);
    }

    pub(super) fn remove(&mut self, trail: &Trail) {
        self.stops.remove(trail);
    }

    /// Takes out the stop that is furthest behind `mark`, if any is.
    fn pop_passed(
        &mut self,
        market: MarketId,
        side: Side,
        mark: Price,
    ) -> Option<(Trail, AccountId)> {
        let [first, end] =
            [0, merit(side, mark)].map(|best| Trail { market, side, best, order: OrderId(0) });
        let trail = *self.stops.get_next(&first).filter(|(trail, _)| **trail < end)?.0;
        self.stops.remove_with_key(&trail)
    }
}

impl Exchange<'_> {
    /// Markets take turns. A stop whose turn comes late follows the mark of that moment.
    pub(crate) fn move_trailing_stops(&mut self, context: &mut Context, budget: &mut Budget) {
        let Trails { is_behind: true, next, .. } = self.traders.queues.trails else { return };
        let mut markets = VecDeque::from_iter(&self.shared.listings.markets);
        markets.rotate_left(next.index());
        while !budget.is_spent()
            && let Some(market) = markets.pop_front()
        {
            let (trails, id, mark) =
                (&mut self.traders.queues.trails, market.terms.id, market.mark());
            trails.next = MarketId(id.0 + 1);
            let passed = [Side::Buy, Side::Sell].map(|side| trails.pop_passed(id, side, mark));
            markets.extend(passed.iter().any(Option::is_some).then_some(market));
            for (trail, owner) in passed.into_iter().flatten() {
                self.move_stop(context, owner, trail.order, mark);
                budget.spend(MOVE_STEPS);
            }
        }
        self.traders.queues.trails.is_behind = !markets.is_empty();
    }

    /// One that has fired or is void trails no more. An entry ends rather than move to where its stop-loss would fire.
    fn move_stop(&mut self, context: &mut Context, id: AccountId, order: OrderId, mark: Price) {
        self.traders.orders.arrivals += 1;
        let arrival = self.traders.orders.arrivals;
        self.edit_orders(context, id, |owner, context, requests| {
            let slot = owner.account.orders().find(OrderRef::Id(order)).expect("its owner has it");
            let old = owner.account.orders()[slot];
            if old.retry_at.is_some() || owner.account.why_void(&old).is_some() {
                return;
            }
            let attachment = owner.options().attached.get_mut(&order).expect("it has a trail");
            attachment.best_mark = mark;
            let NewOrder { market, side, trigger, .. } = old.terms;
            let moved = attachment.options.trail.map(|trail| trailed(side, trigger, mark, trail));
            let stop_loss = attachment.options.bracket.and_then(|it| it.stop_loss);
            if let (Some(level), Some(stop_loss)) = (moved.map(trigger_mark), stop_loss)
                && merit(side, level) >= merit(side, stop_loss)
            {
                return owner.cancel_order(context, requests, slot, OrderChange::Cancelled);
            }
            owner
                .note(move |queues, id| queues.trails.add(Trail::new(order, &old.terms, mark), id));
            if moved != trigger {
                // With its old arrival, it would fire for a level that the mark left before it moved there.
                let new = Order { arrival, terms: NewOrder { trigger: moved, ..old.terms }, ..old };
                owner.account.change_order(slot, &new, &owner.shared.listings);
                requests.edit(market, Edit::LetGo(Held::key_of(id, &old)));
                requests.edit(market, Edit::Hold(Held::key_of(id, &new), Held::of(&new)));
                let (order, change) = (new.view(), OrderChange::Amended);
                context.emit(Event::Order { account: owner.account.key, order, change });
            }
        });
    }
}
