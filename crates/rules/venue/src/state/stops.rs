//! The orders that one market holds off its book, and whose turn it is among those that are due.
//!
//! Only each account's first order is indexed by when it falls due. That account then joins a queue
//! and has one order served a turn, so one with many stops cannot hold up another.
//!
//! The mark may turn back before every turn has come. The level that it reached is then remembered,
//! and a pass queues the accounts whose stops were there at the time.
//!
//! A reduce-only order that falls due before its position opens is parked, where it is never due.
//! Once the position opens or the last entry goes, each of the account's turns puts one back.
//! A reduce-only stop counts only the levels that the mark left after its position opened.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{OrderId, Price, Side, Span, Stamp, Trigger};

use super::account::AccountId;
use super::collections::Sorted;
use super::depth::rank;
use super::orders::Order;

/// What an order waits for: the mark to fall, the mark to rise, or the time of its next try.
type Wait = u8;
const WAITS: [Wait; 3] = [Side::Buy as Wait, Side::Sell as Wait, RETRY];
const RETRY: Wait = 2;

/// Where an order on `side` that waits for a fall or a rise is kept while it is parked.
fn parked((account, wait, place): HeldKey, side: Side) -> HeldKey {
    (account, wait + WAITS.len() as Wait * (1 + side as Wait), place)
}

/// An order's rank in its wait, and then its arrival. The lowest falls due first.
type Place = (u64, u64);

pub(crate) type HeldKey = (AccountId, Wait, Place);

/// How soon a fired order is tried again. Marks move no more often by default.
const RETRY_AFTER: Span = Span::millis(100);
/// The least time between tries of one account's fired orders in one market, which bounds the work
/// that orders that can never fill go on causing.
const RETRY_GAP: Span = Span::millis(10);

/// How many levels are remembered for each wait.
const LEVELS_MAX: usize = 64;
/// A turn looks past this many of an account's take-profits and newer orders for a stop at such a level.
const HIDING_MAX: usize = 64;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Stops {
    held: Sorted<HeldKey, Held>,
    /// For each wait, the first order of each account that is not in `queue`.
    firsts: [Sorted<Place, AccountId>; WAITS.len()],
    queue: Sorted<AccountId>,
    /// Where in `queue` the next turn begins.
    next: AccountId,
    /// For a fall and for a rise.
    reached: [Reached; 2],
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Held {
    pub id: OrderId,
    /// Whether it is a stop, and not a take-profit.
    pub is_stop: bool,
}

/// The levels that the mark has left while turns were still to come.
#[derive(Clone, Default)]
struct Reached {
    /// Each level's rank, and the last arrival before the mark left it. Highest first.
    levels: Vec<(u64, u64)>,
    /// Where in `firsts` the pass has got to, until it ends.
    pass: Option<Place>,
    /// For each position that has opened since a level was left, an arrival later than that level's.
    opened: Sorted<AccountId, u64>,
}

/// Flags for the parts that follow the levels.
const HAS_PASS: u8 = 1;
const HAS_OPENED: u8 = 2;

impl BorshSerialize for Reached {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let opened = (!self.opened.is_empty()).then_some(&self.opened);
        let form = self.pass.map_or(0, |_| HAS_PASS) | opened.map_or(0, |_| HAS_OPENED);
        (&self.levels, form).serialize(writer)?;
        self.pass.map_or(Ok(()), |it| it.serialize(writer))?;
        opened.map_or(Ok(()), |it| it.serialize(writer))
    }
}

impl BorshDeserialize for Reached {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (levels, form): (_, u8) = BorshDeserialize::deserialize_reader(reader)?;
        if form > (HAS_PASS | HAS_OPENED) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "levels have no such form"));
        }
        let pass = (form & HAS_PASS != 0).then(|| Place::deserialize_reader(reader)).transpose()?;
        let opened = (form & HAS_OPENED != 0).then(|| Sorted::deserialize_reader(reader));
        Ok(Self { levels, pass, opened: opened.transpose()?.unwrap_or_default() })
    }
}

/// For each wait, the highest rank that is due.
#[derive(Clone, Copy)]
pub(crate) struct Due([u64; WAITS.len()]);

/// For each wait, the rank at which a market next has a turn to serve. By default it has one now.
#[derive(Clone, Copy)]
pub(crate) struct Soonest([Option<u64>; WAITS.len()]);

impl Default for Soonest {
    fn default() -> Self {
        Self([Some(0); WAITS.len()])
    }
}

impl Soonest {
    #[inline]
    pub fn is_reached(&self, due: Due) -> bool {
        self.0.iter().zip(due.0).any(|(rank, due)| rank.is_some_and(|rank| rank <= due))
    }
}

impl Due {
    /// While the mark is in doubt.
    pub const NOTHING: Self = Self([0; WAITS.len()]);

    pub fn at(mark: Price, now: Stamp) -> Self {
        Self([rank(Side::Buy, mark.0), rank(Side::Sell, mark.0), now.0])
    }

    /// The same, with the fired orders that were last tried in an earlier block.
    pub fn with_retries(mark: Price, now: Stamp) -> Self {
        Self::at(mark, now.after(Span(RETRY_AFTER.0 - 1)))
    }

    /// The same, with every fired order.
    pub fn with_all_retries(mark: Price) -> Self {
        Self::at(mark, Stamp(u64::MAX))
    }

    /// Whether the mark has reached the trigger of an order on `side`.
    pub fn reaches(&self, side: Side, trigger: Trigger) -> bool {
        let (wait, rank) = trigger_rank(side, trigger);
        self.covers(wait, rank)
    }

    fn covers(&self, wait: Wait, rank: u64) -> bool {
        rank <= self.0[usize::from(wait)]
    }
}

/// Orders that wait for a fall are ranked as bids, and those that wait for a rise as asks.
fn trigger_rank(side: Side, trigger: Trigger) -> (Wait, u64) {
    let (side, mark) = match trigger {
        Trigger::Stop { mark } => (side.opposite(), mark),
        Trigger::TakeProfit { mark } => (side, mark),
    };
    (side as Wait, rank(side, mark.0))
}

impl Held {
    pub fn of(order: &Order) -> Self {
        Self { id: order.id, is_stop: matches!(order.terms.trigger, Some(Trigger::Stop { .. })) }
    }

    pub fn key_of(account: AccountId, order: &Order) -> HeldKey {
        let (wait, rank) = match (order.retry_at, order.terms.trigger) {
            (Some(at), _) => (RETRY, at.0),
            (None, trigger) => trigger_rank(order.terms.side, trigger.expect("it is held")),
        };
        (account, wait, (rank, order.arrival))
    }
}

impl Stops {
    pub fn any_order(&self) -> Option<(AccountId, OrderId)> {
        self.held.get_min().map(|((account, ..), held)| (*account, held.id))
    }

    /// An order that is due already goes straight to the queue. Otherwise a stream of such orders
    /// could stay ahead of all others in `firsts`. So does one that could hide its account from a pass.
    pub fn hold(&mut self, key: HeldKey, held: Held, due: Due) {
        let (account, wait, (rank, _)) = key;
        if due.covers(wait, rank) || self.is_passing() {
            self.enqueue(account);
        }
        self.reindex(account, wait, |stops| stops.held.insert(key, held));
    }

    pub fn let_go(&mut self, key: HeldKey) {
        let (account, wait, _) = key;
        self.reindex(account, wait, |stops| {
            let keys = [key, parked(key, Side::Buy), parked(key, Side::Sell)];
            keys.iter().find_map(|key| stops.held.remove(key))
        });
    }

    /// It must be its account's turn.
    pub fn park(&mut self, key: HeldKey, side: Side) {
        self.move_order(key, parked(key, side));
    }

    /// It must be the account's turn.
    pub fn unpark_one(&mut self, account: AccountId, sides: &[Side]) {
        if let Some(key @ (_, wait, place)) = self.first_parked(account, sides) {
            self.move_order(key, (account, wait % WAITS.len() as Wait, place));
        }
    }

    /// Keeps the levels left so far from the exits on `side` of a position that has just opened.
    /// Matching uses up an arrival, so every later level counts.
    pub fn note_opening(&mut self, account: AccountId, side: Side) {
        let reached = &mut self.reached[side.opposite() as usize];
        if let Some((_, arrival)) = reached.levels.last() {
            reached.opened.insert(account, arrival + 1);
        }
    }

    /// Queues an account if it has parked orders on `sides`, and returns whether it has.
    pub fn wake(&mut self, account: AccountId, sides: &[Side]) -> bool {
        self.first_parked(account, sides).inspect(|_| self.enqueue(account)).is_some()
    }

    pub fn has_parked(&self, account: AccountId, side: Side) -> bool {
        self.first_parked(account, &[side]).is_some()
    }

    fn first_parked(&self, account: AccountId, sides: &[Side]) -> Option<HeldKey> {
        sides.iter().find_map(|&side| {
            let [first, end] = [0, RETRY].map(|wait| parked((account, wait, (0, 0)), side));
            self.held.get_next(&first).map(|(key, _)| *key).filter(|key| *key < end)
        })
    }

    fn move_order(&mut self, from: HeldKey, to: HeldKey) {
        if let Some(held) = self.held.remove(&from) {
            self.held.insert(to, held);
        }
    }

    /// When an account's order that is held again after a try has its next.
    pub fn retry_time(&self, account: AccountId, now: Stamp) -> Stamp {
        now.after(RETRY_AFTER).max(self.last_retry(account).unwrap_or_default().after(RETRY_GAP))
    }

    /// Whether an account has an order here that has fired, and is still held.
    pub fn has_fired(&self, account: AccountId) -> bool {
        self.last_retry(account).is_some()
    }

    /// The latest time that any of an account's fired orders is waiting for.
    fn last_retry(&self, account: AccountId) -> Option<Stamp> {
        let ((owner, wait, (at, _)), _) = self.held.get_prev(&(account, RETRY, (u64::MAX, 0)))?;
        ((*owner, *wait) == (account, RETRY)).then_some(Stamp(*at))
    }

    pub fn has_turns(&self, due: Due) -> bool {
        self.soonest().is_reached(due)
    }

    pub fn soonest(&self) -> Soonest {
        if !self.queue.is_empty() || self.is_passing() {
            return Soonest::default();
        }
        Soonest(self.firsts.each_ref().map(|it| it.get_min().map(|((rank, _), _)| *rank)))
    }

    fn is_passing(&self) -> bool {
        self.reached.iter().any(|reached| reached.pass.is_some())
    }

    /// Follows the mark from `old` to `new`, so that no stop that arrived by `arrival` misses `old`.
    pub fn leave(&mut self, old: Due, new: Due, arrival: u64) {
        if !self.has_turns(old) {
            return;
        }
        for (wait, reached) in self.reached.iter_mut().enumerate() {
            if old.0[wait] > new.0[wait] {
                reached.levels.retain(|(rank, _)| *rank > old.0[wait]);
                reached.levels.truncate(LEVELS_MAX - 1);
                reached.levels.push((old.0[wait], arrival));
                reached.pass = Some(Place::default());
            }
        }
    }

    /// Queues the next account that may have a stop at a level that the mark has left.
    fn continue_pass(&mut self, wait: usize) {
        let Reached { levels, pass: Some(from), .. } = &self.reached[wait] else { return };
        let next = self.firsts[wait].get_next(from).filter(|((rank, _), _)| *rank <= levels[0].0);
        let next = next.map(|(place, account)| (*place, *account));
        self.reached[wait].pass = next.map(|((rank, arrival), _)| (rank, arrival + 1));
        next.into_iter().for_each(|(_, account)| self.enqueue(account));
    }

    fn reached_stop(
        &self,
        account: AccountId,
        wait: usize,
        is_exit: impl Fn(OrderId) -> bool,
    ) -> Option<OrderId> {
        let Reached { levels, opened, .. } = &self.reached[wait];
        let (highest, _) = *levels.first()?;
        let key = |place| (account, wait as Wait, place);
        let mut held = self.held.range(key((0, 0))..=key((highest, u64::MAX))).take(HIDING_MAX + 1);
        let opened = opened.get(&account);
        let was_there = |(rank, arrival): Place, id| {
            let since = opened.filter(|_| is_exit(id)).map_or(arrival, |it| arrival.max(*it));
            levels.iter().any(|it| rank <= it.0 && since <= it.1)
        };
        held.find(|((_, _, place), it)| it.is_stop && was_there(*place, it.id)).map(|(_, it)| it.id)
    }

    fn forget_served_levels(&mut self) {
        if self.queue.is_empty() && !self.is_passing() {
            self.reached = Default::default();
        }
    }

    /// Queues accounts whose first order has fallen due, and returns the one whose turn it is.
    pub fn begin_turn(&mut self, due: Due) -> Option<AccountId> {
        for wait in WAITS {
            self.first_due(wait, due).into_iter().for_each(|account| self.enqueue(account));
        }
        (0..self.reached.len()).for_each(|wait| self.continue_pass(wait));
        self.forget_served_levels();
        let later = self.queue.get_next(&self.next).map(|(account, ())| *account);
        let account = later.or_else(|| self.queue.first())?;
        self.next = AccountId(account.0 + 1);
        Some(account)
    }

    /// An order of `account` that is due. `is_exit` says whether one is reduce-only.
    pub fn due_order(
        &self,
        account: AccountId,
        due: Due,
        is_exit: impl Fn(OrderId) -> bool,
    ) -> Option<OrderId> {
        let due_now = WAITS.into_iter().find_map(|wait| {
            let ((rank, _), id) = self.first_of(account, wait)?;
            due.covers(wait, rank).then_some(id)
        });
        let mut waits = 0..self.reached.len();
        due_now.or_else(|| waits.find_map(|wait| self.reached_stop(account, wait, &is_exit)))
    }

    /// Takes `account` out of the queue. It must have nothing more to serve.
    pub fn dequeue(&mut self, account: AccountId) {
        self.queue.remove(&account);
        WAITS.into_iter().for_each(|wait| self.index(account, wait));
        self.forget_served_levels();
    }

    fn first_due(&self, wait: Wait, due: Due) -> Option<AccountId> {
        let ((rank, _), account) = self.firsts[usize::from(wait)].get_min()?;
        due.covers(wait, *rank).then_some(*account)
    }

    fn first_of(&self, account: AccountId, wait: Wait) -> Option<(Place, OrderId)> {
        let ((owner, kind, place), held) = self.held.get_next(&(account, wait, (0, 0)))?;
        ((*owner, *kind) == (account, wait)).then_some((*place, held.id))
    }

    pub fn enqueue(&mut self, account: AccountId) {
        if self.queue.insert(account, ()).is_none() {
            WAITS.into_iter().for_each(|wait| self.unindex(account, wait));
        }
    }

    /// Keeps `firsts` right across a `change` to one account's orders in one wait.
    fn reindex<T>(&mut self, account: AccountId, wait: Wait, change: impl FnOnce(&mut Self) -> T) {
        if self.queue.contains_key(&account) {
            change(self);
        } else {
            self.unindex(account, wait);
            change(self);
            self.index(account, wait);
        }
    }

    fn index(&mut self, account: AccountId, wait: Wait) {
        if let Some((place, _)) = self.first_of(account, wait) {
            self.firsts[usize::from(wait)].insert(place, account);
        }
    }

    fn unindex(&mut self, account: AccountId, wait: Wait) {
        if let Some((place, _)) = self.first_of(account, wait) {
            self.firsts[usize::from(wait)].remove(&place);
        }
    }
}
