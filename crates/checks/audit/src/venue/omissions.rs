//! Looks for a margin call that never comes, and a trailing stop that does not follow its mark.
//! Each quiet block looks at one account and one stop, in turn, and stays with one that is due.

use std::collections::BTreeSet;

use wire::*;

use super::Venue;
use super::margin::Counting;
use crate::report::Findings;
use crate::wide::{Wide, wide};
use crate::{Check, Map};

/// A block with this many margin calls and changes to orders may have had no room for another.
const BUSY_EVENTS: usize = 4;
const QUIET_TIME_MAX: Span = Span::seconds(2);

#[derive(Default)]
pub struct Omissions {
    /// Calls from before this stamp are unknown.
    followed_since: Option<Stamp>,
    called: Map<Key, Stamp>,
    /// The trailing stops that the audit saw placed, and that no command has amended.
    trailing: BTreeSet<OrderId>,
    accounts: Round<Key>,
    stops: Round<OrderId>,
}

struct Round<T> {
    left: Vec<T>,
    /// For how many quiet blocks the last of them has been due, and for how long.
    waited: (u64, Span),
}

impl<T> Default for Round<T> {
    fn default() -> Self {
        Self { left: vec![], waited: (0, Span(0)) }
    }
}

impl<T> Round<T> {
    /// Returns the last one, if it is overdue.
    fn step(&mut self, is_due: bool, passed: Span, blocks_max: u64) -> Option<T> {
        let (blocks, time) = self.waited;
        if is_due && (blocks < blocks_max || time < QUIET_TIME_MAX) {
            self.waited = (blocks + 1, Span(time.0 + passed.0));
            return None;
        }
        self.waited = (0, Span(0));
        self.left.pop().filter(|_| is_due)
    }
}

impl Venue {
    /// Ends a block. One that `is_idle` had room for background work, which may take `blocks_max` of those.
    pub(super) fn look_for_omissions(
        &mut self,
        events: &[Event],
        passed: Span,
        is_idle: bool,
        blocks_max: u64,
        out: &mut Findings,
    ) {
        let model = &mut self.omissions;
        model.followed_since.get_or_insert(self.now.stamp);
        self.options.follow_trailing(&mut model.trailing);
        let is_work = |it: &&Event| matches!(it, Event::MarginCall { .. } | Event::Order { .. });
        if !is_idle || events.iter().filter(is_work).nth(BUSY_EVENTS - 1).is_some() {
            (model.accounts.waited, model.stops.waited) = ((0, Span(0)), (0, Span(0)));
            return;
        }
        if model.accounts.left.is_empty() {
            model.called.retain(|_, at| self.now.stamp.since(*at) <= MARGIN_CALL_INTERVAL);
            model.accounts.left.extend(self.preferences.keys());
        }
        if model.stops.left.is_empty() {
            model.trailing.retain(|id| self.orders.get(*id).is_some());
            model.stops.left.extend(&model.trailing);
        }
        let model = &self.omissions;
        let lacks_call = model.accounts.left.last().is_some_and(|it| self.is_due_a_call(*it));
        let is_behind = model.stops.left.last().is_some_and(|it| self.is_behind_its_mark(*it));
        let (model, passed) = (&mut self.omissions, passed.min(self.world.protocol.pace));
        if let Some(account) = model.accounts.step(lacks_call, passed, blocks_max) {
            out.violate(
                Check::MissedLiquidation,
                format_args!("{account} is under its level, and has had no margin call"),
            );
        }
        // A stop whose trigger is near enough already takes a turn too, with no event.
        if let Some(id) =
            model.stops.step(is_behind, passed, blocks_max + model.trailing.len() as u64)
        {
            out.violate(Check::WrongMatch, format_args!("order {id} does not trail its mark"));
        }
    }

    pub(super) fn note_margin_call(&mut self, account: Key) {
        self.omissions.called.insert(account, self.now.stamp);
    }

    fn is_due_a_call(&self, account: Key) -> bool {
        let (book, now, model) = (self.book(account), self.world.now(), &self.omissions);
        let last = model.called.get(&account).copied().or(model.followed_since);
        let is_under = |level| {
            let standing = now.standing(book);
            let needed = (standing.maintenance - book.rounding()).times(level) - book.rounding();
            now.cover(book, standing.balance(), needed, Counting::Credit) < needed
        };
        last.is_some_and(|at| self.now.stamp.since(at) > MARGIN_CALL_INTERVAL)
            && book.has_positions()
            && !(book.is_uncertain() || self.has_price_in_doubt(book) || self.may_be_in_grace())
            && self.preferences.get(&account).and_then(|it| it.margin_call).is_some_and(is_under)
    }

    fn is_behind_its_mark(&self, id: OrderId) -> bool {
        let Some(order) = self.orders.get(id).filter(|it| !it.void && !it.fired) else {
            return false;
        };
        let Some(Trigger::Stop { mark: level }) = order.trigger else { return false };
        let mark = wide(self.world.scene.mark(order.market));
        let behind = if order.side == Side::Sell { mark - wide(level) } else { wide(level) - mark };
        self.options
            .live_trail(id, self.now.stamp)
            .is_some_and(|it| behind > mark.times(it) + Wide(1))
    }
}
