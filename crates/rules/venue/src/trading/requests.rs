//! What accounts ask of markets. An account changes its own records at once, and the book follows.

use std::mem::ManuallyDrop;

use ledger::Context;
use wire::{
    Event, InstructionResult, Key, MarketId, NewOrder, OrderChange, Price, Side, Size, Usd,
};

use super::amendment::Resize;
use super::incoming::Progress;
use super::lookahead::Demand;
use super::matcher::Matcher;
use super::own_orders::Sender;
use super::pass::{Job, Route};
use crate::parts::{Shared, Traders};
use crate::scopes::{AccountMut, Exchange};
use crate::sorting::sort_by_number;
use crate::state::account::AccountId;
use crate::state::book::Book;
use crate::state::collections::push_with;
use crate::state::depth::Maker;
use crate::state::level::End;
use crate::state::open_orders::Slot;
use crate::state::orders::{Order, Ticket};
use crate::state::stops::{Due, Held, HeldKey};

/// An order that is likely to fill takes about as long as this many that only rest.
const TAKER_STEPS: u16 = 5;

pub(super) enum Request {
    Edit(MarketId, Edit),
    Incoming(Incoming),
}

/// A change that cannot fail or trade. A market makes these before it meets any order, since the
/// margin that they free may have been spent.
pub(super) enum Edit {
    Shrink {
        maker: Maker,
        by: Size,
    },
    Hold(HeldKey, Held),
    LetGo(HeldKey),
    /// The account's last entry has gone, so its parked orders have nothing to wait for.
    Unpark(AccountId),
}

/// An order that has passed its account's checks.
pub(super) struct Incoming {
    pub account: AccountId,
    /// So that an order can rest without its account being read.
    pub key: Key,
    pub ticket: Ticket,
    /// A held order has none yet.
    pub limit: Price,
    pub arrival: u64,
    /// How much sooner it arrives if it goes early, as its account has recorded that it will.
    pub head_start: u32,
    /// If it replaces the order with its id: how its size follows that one's fills.
    pub amends: Option<Resize>,
    /// The margin that was kept back for it.
    pub grant: Usd,
    pub source: Source,
    pub sender: Sender,
    /// How far it had got when it was contested. It is always taken again, so a block's requests can be
    /// freed without reading them, which would fetch each from another core.
    pub progress: Option<ManuallyDrop<Box<Progress>>>,
}

/// Which instruction of which command.
#[derive(Clone, Copy, Default)]
pub(super) struct Source {
    pub command: u32,
    pub instruction: u32,
}

/// An instruction's result, unless it is only that its order rests, and the makers that it met.
pub(super) struct Reply {
    pub source: Source,
    pub result: InstructionResult,
    pub steps: u32,
}

/// Requests in the order in which they were made. Their routes are kept apart, so that sorting
/// them reads little.
#[derive(Default)]
pub(super) struct Requests {
    pub edits: Vec<Request>,
    pub orders: Vec<Request>,
    edit_routes: Vec<Route>,
    order_routes: Vec<Route>,
    /// For each command that has sent orders: its place in the block, and how many.
    batches: Vec<(u32, u32)>,
    /// The place in the block of the instruction that is making them.
    pub place: u32,
}

/// Lists the requests of some shards by their turns: the edits in order of account, and then the orders as the block has them.
pub(super) fn route<'a>(
    shards: impl Iterator<Item = &'a mut Requests>,
    room: usize,
) -> Vec<(Route, &'a mut Request)> {
    let (mut jobs, mut batches) = (Vec::with_capacity(room), vec![]);
    for shard in shards {
        jobs.extend(shard.edit_routes.iter().copied().zip(&mut shard.edits));
        let (mut routes, mut orders) = (&shard.order_routes[..], &mut shard.orders[..]);
        batches.extend(shard.batches.iter().map(|&(command, count)| {
            let own = ..count as usize;
            let own = routes.split_off(own).zip(orders.split_off_mut(own));
            (command, own.expect("they were counted"))
        }));
    }
    sort_by_number(&mut batches, |(command, _)| *command);
    for (_, (routes, orders)) in batches {
        jobs.extend(routes.iter().copied().zip(orders));
    }
    jobs
}

impl Requests {
    pub fn len(&self) -> usize {
        self.edits.len() + self.orders.len()
    }

    /// Keeps its room.
    pub fn clear(&mut self) {
        self.edits.clear();
        self.orders.clear();
        self.edit_routes.clear();
        self.order_routes.clear();
        self.batches.clear();
    }

    #[inline(always)]
    pub fn edit(&mut self, market: MarketId, edit: Edit) {
        self.edit_routes.push(Route { market, steps: 1, is_early: true });
        push_with(&mut self.edits, || Request::Edit(market, edit));
    }

    #[inline(always)]
    pub fn send(
        &mut self,
        (command, market): (u32, MarketId),
        [may_fill, is_early]: [bool; 2],
        order: impl FnOnce() -> Incoming,
    ) {
        match self.batches.last_mut() {
            Some((last, count)) if *last == command => *count += 1,
            _ => self.batches.push((command, 1)),
        }
        let steps = if may_fill { TAKER_STEPS } else { 1 };
        self.order_routes.push(Route { market, steps, is_early });
        push_with(&mut self.orders, || Request::Incoming(order()));
    }
}

impl Job for Request {
    const WARM_STAGES: usize = 4;
    const BOOK_STAGES: usize = 1;

    fn market(&self) -> MarketId {
        match self {
            Self::Edit(market, _) => *market,
            Self::Incoming(it) => it.ticket.order.market,
        }
    }

    fn steps(&self) -> u16 {
        1
    }

    #[inline]
    fn do_early(&mut self, matcher: &mut Matcher) -> bool {
        match self {
            Self::Edit(_, edit) => matcher.edit(edit),
            Self::Incoming(order) => return matcher.receive_early(order),
        }
        true
    }

    #[inline]
    fn list_demands(&self, demands: &mut Vec<Demand>) {
        if let &Self::Incoming(Incoming { account, ticket, limit, .. }) = self {
            let NewOrder { market, side, size, .. } = ticket.order;
            demands.push(Demand { account, market, side, size, limit });
        }
    }

    #[inline(always)]
    fn warm(&self, stage: usize, steps: u16, book: &Book, traders: &Traders) {
        match self {
            Self::Edit(_, Edit::Shrink { maker, .. }) => {
                book.warm(stage, maker.side, maker.price, End::Oldest)
            }
            Self::Incoming(it) if steps == TAKER_STEPS => match stage {
                0 => traders.accounts.warm_row(it.account),
                1 => traders.accounts[it.account].warm_position(it.ticket.order.market),
                2 => book.holders.warm(),
                _ => {}
            },
            Self::Incoming(it) if it.ticket.order.trigger.is_none() => {
                book.warm(stage, it.ticket.order.side, it.limit, End::Newest);
            }
            _ => {}
        }
    }
}

impl Edit {
    #[inline]
    pub fn make(
        &self,
        shared: &Shared,
        market: MarketId,
        book: &mut Book,
        events: &mut Vec<Event>,
    ) {
        match self {
            Self::Shrink { maker, by } => {
                if *by == maker.order.size {
                    book.family_runs.remove(maker);
                }
                let Some(size) = book.depth.shrink(maker, *by) else { return };
                push_with(events, || Event::Level {
                    market,
                    side: maker.side,
                    price: maker.price,
                    size,
                });
            }
            Self::Hold(key, held) => {
                let due = Due::at(shared.listings[market].mark(), shared.now);
                book.stops.hold(*key, *held, due);
            }
            Self::LetGo(key) => book.stops.let_go(*key),
            Self::Unpark(id) => _ = book.stops.wake(*id, &[Side::Buy, Side::Sell]),
        }
    }

    /// Whether it may bring a turn of the market's stops nearer.
    #[inline]
    pub fn may_add_turn(&self) -> bool {
        matches!(self, Self::Hold(..) | Self::Unpark(_))
    }

    /// What the book must do when an account's `order` is left with `size`.
    #[inline]
    pub fn for_shrinking(account: AccountId, order: &Order, size: Size) -> Option<Self> {
        let is_let_go = size == Size::ZERO && order.terms.trigger.is_some();
        match Maker::of(account, order) {
            Some(maker) => Some(Self::Shrink { maker, by: order.terms.size - size }),
            None => is_let_go.then(|| Self::LetGo(Held::key_of(account, order))),
        }
    }
}

impl AccountMut<'_> {
    /// Leaves an order with `size`, and returns it. The caller announces it.
    #[inline(always)]
    pub(super) fn shrink_order(
        &mut self,
        requests: &mut Requests,
        slot: Slot,
        size: Size,
    ) -> Order {
        let order = self.account.orders()[slot];
        if let Some(edit) = Edit::for_shrinking(self.id, &order, size) {
            requests.edit(order.terms.market, edit);
        }
        match size {
            Size::ZERO => self.account.remove_order(slot, &self.shared.listings),
            _ => self.account.change_order(slot, &order.with_size(size), &self.shared.listings),
        }
        if self.account.has_exits()
            && !order.terms.reduce_only
            && self.account.quote(order.terms.market).open == 0
        {
            requests.edit(order.terms.market, Edit::Unpark(self.id));
        }
        if self.account.claims == 0 && !self.account.has_orders() {
            self.touch();
        }
        order.with_size(size)
    }

    #[inline]
    pub(super) fn cancel_order(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        slot: Slot,
        change: OrderChange,
    ) {
        let order = self.shrink_order(requests, slot, Size::ZERO);
        if self.account.keeps_more_of(&order) {
            self.detach(&order.ticket());
        }
        push_with(&mut context.events, || Event::Order {
            account: self.account.key,
            order: order.view(),
            change,
        });
    }
}

impl Exchange<'_> {
    /// Lets `work` remove or hold an account's orders outside a round.
    pub(super) fn edit_orders<T>(
        &mut self,
        context: &mut Context,
        id: AccountId,
        work: impl FnOnce(&mut AccountMut, &mut Context, &mut Requests) -> T,
    ) -> T {
        let (mut requests, mut owner) = (Requests::default(), self.account_mut(id));
        let before = i64::from(owner.account.orders().len());
        let result = work(&mut owner, context, &mut requests);
        let added = i64::from(owner.account.orders().len()) - before;
        self.traders.orders.add(added);
        for request in requests.edits {
            let Request::Edit(market, edit) = request else { unreachable!("it sends no order") };
            edit.make(self.shared, market, &mut self.books[market], &mut context.events);
            if edit.may_add_turn() {
                self.books.note_stops(market);
            }
        }
        result
    }
}
