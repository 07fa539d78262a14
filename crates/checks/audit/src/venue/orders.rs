//! The open orders, rebuilt from their events, and the queue on each side of each market.

use std::collections::{BTreeSet, VecDeque, hash_map};

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use super::margin::slot;
use super::queue::{Entry, Place, Queue};
use crate::Map;

/// How many of a market's marks are kept, for the stops that wait for their turn.
const MARKS_KEPT: usize = 4_096;

#[derive(Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = index_exits)]
pub struct Orders {
    open: Map<OrderId, Open>,
    /// For each market, the bids and then the asks.
    queues: Vec<[Queue; 2]>,
    turns: u64,
    /// An exported state does not say which of its orders came first. They have turns up to this.
    untimed: u64,
    /// The turn up to which an account's orders in a scope are void.
    voided: Map<(Key, Scope), u64>,
    pub untold: Untold,
    /// Each market's earlier marks, with the last turn that was given while each held.
    #[borsh(skip)]
    marks: Map<MarketId, VecDeque<(u64, Price)>>,
    /// The turns that were given before the audit began to keep those.
    #[borsh(skip)]
    unmarked: Option<u64>,
    /// The reduce-only orders, until their position ends.
    #[borsh(skip)]
    exits: BTreeSet<Exit>,
    /// The later turn that an order has if its amendment sent it to the back, where events cannot tell.
    #[borsh(skip)]
    other_turns: Map<OrderId, u64>,
    /// Those that others have got past, since they expired or their group was cancelled.
    #[borsh(skip)]
    set_aside: BTreeSet<OrderId>,
    /// How often orders have been made void.
    #[borsh(skip)]
    voidings: u64,
    /// For each queue: the order that was last found first and not void, and that count then.
    #[borsh(skip)]
    heads: Vec<[Option<(OrderId, u64)>; 2]>,
}

type Exit = (Key, MarketId, Side, OrderId);

/// Which of an account's orders are cancelled together.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Scope {
    All,
    Market(MarketId),
    AllButProtective,
}

/// An order on the book, or held for its trigger.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Open {
    pub account: Key,
    pub market: MarketId,
    pub side: Side,
    pub size: Size,
    pub kind: OrderKind,
    pub reduce_only: bool,
    pub trigger: Option<Trigger>,
    turn: u64,
    /// It has been cancelled, and is waiting to be removed.
    pub void: bool,
    /// Its trigger has been reached, and it is still trying to fill or rests on the book.
    pub fired: bool,
}

/// Orders that were open when the audit resumed from a state of version 1, which kept only the
/// size that each reserved. Their fills are not matched against the book.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Untold {
    /// The lowest id that cannot be one of them.
    pub below: OrderId,
    pub reserved: Map<OrderId, (Side, Size)>,
}

/// Turns a price into a number that is lower the better the price is, and back again.
fn rank(side: Side, price: u64) -> u64 {
    if side == Side::Buy { !price } else { price }
}

impl Open {
    /// Its price, if it is on the book.
    pub fn resting_at(&self) -> Option<Price> {
        match (self.kind, self.trigger) {
            (OrderKind::Limit { price } | OrderKind::PostOnly { price }, None) => Some(price),
            _ => None,
        }
    }

    /// Whether an order that is held may go to the book at this mark.
    pub fn is_due(&self, mark: Price) -> bool {
        match (self.trigger, self.side) {
            (Some(Trigger::Stop { .. }), _) if self.fired => true,
            (Some(Trigger::Stop { mark: level }), Side::Sell)
            | (Some(Trigger::TakeProfit { mark: level }), Side::Buy) => mark <= level,
            (Some(Trigger::Stop { mark: level } | Trigger::TakeProfit { mark: level }), _) => {
                mark >= level
            }
            (None, _) => false,
        }
    }

    /// Whether it is a reduce-only stop or take-profit.
    pub fn is_protective(&self) -> bool {
        self.reduce_only && (self.trigger.is_some() || self.fired)
    }

    fn exit(&self, id: OrderId) -> Option<Exit> {
        self.reduce_only.then_some((self.account, self.market, self.side, id))
    }

    /// What it could add to a position, and so reserves margin for.
    fn reserved(&self) -> Option<(Side, Size)> {
        (!self.reduce_only && !self.void && self.resting_at().is_some())
            .then_some((self.side, self.size))
    }

    fn place(&self) -> Option<Place> {
        Some((rank(self.side, self.resting_at()?.0), self.turn))
    }
}

fn marked(voided: &Map<(Key, Scope), u64>, order: Open) -> Open {
    let covers =
        |scope| voided.get(&(order.account, scope)).is_some_and(|last| order.turn <= *last);
    let is_covered = || {
        covers(Scope::All)
            || covers(Scope::Market(order.market))
            || !order.is_protective() && covers(Scope::AllButProtective)
    };
    Open { void: order.void || !voided.is_empty() && is_covered(), ..order }
}

fn is_current(open: &Map<OrderId, Open>) -> impl Fn(Entry) -> bool {
    |(place, id)| open.get(&id).is_some_and(|it| it.place() == Some(place))
}

impl Orders {
    pub fn get(&self, id: OrderId) -> Option<Open> {
        self.open.get(&id).map(|order| marked(&self.voided, *order))
    }

    /// Brings an order into the cache.
    pub fn fetch(&self, id: OrderId) {
        std::hint::black_box(self.open.get(&id).copied());
    }

    fn index_exits(&mut self) {
        self.exits = self.open.iter().filter_map(|(id, order)| order.exit(*id)).collect();
    }

    /// An account's reduce-only orders on one side of a market.
    pub fn exits_of(
        &self,
        account: Key,
        market: MarketId,
        side: Side,
    ) -> impl Iterator<Item = (OrderId, Open)> {
        let [first, last] = [0, u64::MAX].map(|id| (account, market, side, OrderId(id)));
        self.exits.range(first..=last).filter_map(|&(.., id)| Some((id, self.get(id)?)))
    }

    /// Cancels an account's reduce-only orders on one side of a market, without removing them.
    pub fn void_exits(&mut self, account: Key, market: MarketId, side: Side) {
        let [first, last] = [0, u64::MAX].map(|id| (account, market, side, OrderId(id)));
        while let Some(&exit @ (.., id)) = self.exits.range(first..=last).next() {
            self.exits.remove(&exit);
            self.voidings += 1;
            self.open.entry(id).and_modify(|order| order.void = true);
        }
    }

    /// Before version 4, a stop that had come to rest was an order like any other.
    pub fn forget_resting_stops(&mut self) {
        self.open.values_mut().for_each(|order| order.fired &= order.trigger.is_some());
    }

    /// Cancels some of an account's orders without removing them.
    pub fn void(&mut self, account: Key, scope: Scope) {
        self.voided.insert((account, scope), self.turns);
        self.voidings += 1;
        // Marking the orders themselves takes a look at all of them, so it is done seldom.
        if self.voided.len() > self.open.len() / 8 {
            let voided = std::mem::take(&mut self.voided);
            self.open.values_mut().for_each(|order| *order = marked(&voided, *order));
        }
    }

    /// Notes that a market's mark is about to move on from `old`.
    pub fn leave_mark(&mut self, market: MarketId, old: Price) {
        let marks = self.marks.entry(market).or_default();
        if marks.len() == MARKS_KEPT {
            marks.pop_front();
        }
        marks.push_back((self.turns, old));
    }

    /// Must be called at the start of each block.
    pub fn start_block(&mut self) {
        self.unmarked.get_or_insert(self.turns);
    }

    /// Whether an earlier mark may have reached a stop while it was held.
    pub fn was_reached(&self, order: &Open) -> bool {
        let marks = self.marks.get(&order.market).into_iter().flatten();
        let mut held_at = marks.filter(|(turn, _)| order.turn <= *turn);
        matches!(order.trigger, Some(Trigger::Stop { .. }))
            && (Some(order.turn) <= self.unmarked || held_at.any(|(_, mark)| order.is_due(*mark)))
    }

    pub fn forget_turns(&mut self) {
        self.untimed = self.turns;
    }

    pub fn is_untold(&self, id: OrderId) -> bool {
        id < self.untold.below
    }

    /// The first order in the queue that is neither void nor `passed_over`'s, if it is known to be
    /// ahead of a resting `order`.
    pub fn ahead_of(&mut self, order: &Open, passes: impl Fn(Key) -> bool) -> Option<OrderId> {
        let (price, turn) = order.place()?;
        loop {
            let (first, id) = self.first_open(order.market, order.side, &passes)?;
            if !(first.0 < price || first.1 < turn && turn > self.untimed) {
                return None;
            }
            let Some(later) = self.other_turns.remove(&id) else { return Some(id) };
            self.open.entry(id).and_modify(|it| it.turn = later);
            let queue = &mut self.queues[order.market.index()][order.side as usize];
            queue.remove((first, id), is_current(&self.open));
            queue.insert(((first.0, later), id));
        }
    }

    /// The order that was just set may have asked for more, and so lost its place, but been cut to its position.
    pub fn allow_last_place(&mut self, id: OrderId) {
        if self.open.get(&id).is_some_and(|it| it.turn < self.turns) {
            self.other_turns.insert(id, self.turns);
        }
    }

    /// If the best bid and ask cross: their prices, and the one that came first.
    pub fn crossing(&mut self, market: MarketId) -> Option<(Price, Price, OrderId)> {
        let [bid, ask] = [Side::Buy, Side::Sell].map(|side| self.best_open(market, side));
        let (bid, ask) = bid.zip(ask).filter(|(bid, ask)| bid.0 >= ask.0)?;
        Some((bid.0, ask.0, std::cmp::min_by_key(bid.1, ask.1, |id| self.open[id].turn)))
    }

    /// Notes that an order has left the book unannounced.
    pub fn set_aside(&mut self, id: OrderId) {
        self.set_aside.insert(id);
        self.voidings += 1;
    }

    pub fn is_set_aside(&self, id: OrderId) -> bool {
        self.set_aside.contains(&id)
    }

    fn best_open(&mut self, market: MarketId, side: Side) -> Option<(Price, OrderId)> {
        let ((mut best, _), mut id) = self.queue(market, side)?.first()?;
        if slot(&mut self.heads, market.index())[side as usize] != Some((id, self.voidings)) {
            ((best, _), id) = self.first_open(market, side, |_| false)?;
            self.heads[market.index()][side as usize] = Some((id, self.voidings));
        }
        Some((Price(rank(side, best)), id))
    }

    /// The void orders before it may have left the book unannounced, and leave the queue.
    fn first_open(
        &mut self,
        market: MarketId,
        side: Side,
        passes: impl Fn(Key) -> bool,
    ) -> Option<Entry> {
        let queue = &mut self.queues.get_mut(market.index())?[side as usize];
        let mut passed = vec![];
        while let Some(entry @ (_, id)) = queue.first() {
            let it = marked(&self.voided, self.open[&id]);
            let is_open = !it.void && !self.set_aside.contains(&id);
            if is_open && !passes(it.account) {
                break;
            }
            passed.extend(is_open.then_some(entry));
            queue.pop(is_current(&self.open));
        }
        let first = queue.first();
        passed.into_iter().for_each(|entry| queue.insert(entry));
        first
    }

    pub fn best_price(&self, market: MarketId, side: Side) -> Option<Price> {
        let ((best, _), _) = self.queue(market, side)?.first()?;
        Some(Price(rank(side, best)))
    }

    fn queue(&self, market: MarketId, side: Side) -> Option<&Queue> {
        Some(&self.queues.get(market.index())?[side as usize])
    }

    /// Takes an order as it now is. Returns what it reserved before, and what it reserves now.
    pub fn set(
        &mut self,
        account: Key,
        &OpenOrder { id, order, .. }: &OpenOrder,
        change: OrderChange,
    ) -> [Option<(Side, Size)>; 2] {
        let NewOrder { market, side, size, kind, reduce_only, trigger, .. } = order;
        self.turns += 1;
        let turn = self.turns;
        let mut new = Open {
            account,
            market,
            side,
            size,
            kind,
            reduce_only,
            trigger,
            turn,
            void: false,
            fired: change == OrderChange::Triggered,
        };
        let is_open = size > Size::ZERO;
        if change == OrderChange::Opened {
            self.untold.below = self.untold.below.min(id);
        }
        if self.is_untold(id) {
            let now = new.reserved().filter(|_| is_open);
            let before = self.untold.reserved.remove(&id);
            self.untold.reserved.extend(now.map(|now| (id, now)));
            return [before, now];
        }
        let known = self.open.entry(id);
        let old = match &known {
            hash_map::Entry::Occupied(it) => Some(marked(&self.voided, *it.get())),
            hash_map::Entry::Vacant(_) => None,
        };
        // Only a smaller size at the same price keeps its place.
        let spot = |it: &Open| (it.market, it.side, it.resting_at());
        // A bracket's leg that grows still fires for a level that the mark has left.
        let keeps_turn = |old: &Open| size <= old.size || reduce_only && trigger.is_some();
        if let Some(old) = old.filter(|old| spot(old) == spot(&new) && keeps_turn(old)) {
            (new.turn, new.void) = (old.turn, old.void);
        }
        new.void |= reduce_only && old.is_some_and(|old| old.void);
        new.fired |= old.is_some_and(|old| old.fired);
        let new = is_open.then_some(new);
        match (known, new) {
            (known, Some(new)) => _ = known.insert_entry(new),
            (hash_map::Entry::Occupied(known), None) => {
                known.remove();
                self.set_aside.remove(&id);
            }
            (hash_map::Entry::Vacant(_), None) => {}
        }
        let [from, to] = [old, new].map(|it| it.and_then(|it| it.place()));
        if from != to {
            if let Some((old, place)) = old.zip(from) {
                let queue = &mut slot(&mut self.queues, old.market.index())[old.side as usize];
                queue.remove((place, id), is_current(&self.open));
                if old.reduce_only {
                    self.other_turns.remove(&id);
                }
            }
            if let Some(place) = to {
                slot(&mut self.queues, market.index())[side as usize].insert((place, id));
            }
        }
        old.and_then(|it| it.exit(id)).map(|exit| self.exits.remove(&exit));
        self.exits.extend(new.and_then(|it| it.exit(id)));
        [old, new].map(|it| it.and_then(|it| it.reserved()))
    }
}
