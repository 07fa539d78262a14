//! The orders that one market holds off its book, and whose turn it is among those that are due.
//!
//! Only each account's first order is indexed by when it falls due. That account then joins a queue
//! and has one order served a turn, so one with many stops cannot hold up another.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Price, Side, Stamp, Trigger};

use super::account::AccountId;
use super::book::rank;
use super::collections::Sorted;
use super::orders::{Order, Slot};

/// What an order waits for: the mark to fall, the mark to rise, or the time of its next try.
type Wait = u8;
const WAITS: [Wait; 3] = [Side::Buy as Wait, Side::Sell as Wait, RETRY];
const RETRY: Wait = 2;

/// An order's rank in its wait, and then its arrival. The lowest falls due first.
type Place = (u64, u64);

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Stops {
    held: Sorted<(AccountId, Wait, Place), Slot>,
    /// For each wait, the first order of each account that is not in `queue`.
    firsts: [Sorted<Place, AccountId>; WAITS.len()],
    queue: Sorted<AccountId>,
    /// Where in `queue` the next turn begins.
    next: AccountId,
}

/// For each wait, the highest rank that is due.
#[derive(Clone, Copy)]
pub(crate) struct Due([u64; WAITS.len()]);

impl Due {
    pub fn at(mark: Price, now: Stamp) -> Self {
        Self([rank(Side::Buy, mark.0), rank(Side::Sell, mark.0), now.0])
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

fn key_of(order: &Order) -> (AccountId, Wait, Place) {
    let (wait, rank) = match (order.retry_at, order.terms.trigger) {
        (Some(at), _) => (RETRY, at.0),
        (None, trigger) => trigger_rank(order.terms.side, trigger.expect("it is held")),
    };
    (order.account, wait, (rank, order.arrival))
}

impl Stops {
    pub fn any_order(&self) -> Option<Slot> {
        self.held.get_min().map(|(_, slot)| *slot)
    }

    /// An order that is due already goes straight to the queue. Otherwise a stream of such orders
    /// could stay ahead of all others in `firsts`.
    pub fn hold(&mut self, order: &Order, slot: Slot, due: Due) {
        let key @ (account, wait, (rank, _)) = key_of(order);
        if due.covers(wait, rank) {
            self.enqueue(account);
        }
        self.reindex(account, wait, |stops| stops.held.insert(key, slot));
    }

    pub fn let_go(&mut self, order: &Order) {
        let key @ (account, wait, _) = key_of(order);
        self.reindex(account, wait, |stops| stops.held.remove(&key));
    }

    /// The latest time that any of an account's fired orders is waiting for.
    pub fn last_retry(&self, account: AccountId) -> Option<Stamp> {
        let ((owner, wait, (at, _)), _) = self.held.get_prev(&(account, RETRY, (u64::MAX, 0)))?;
        ((*owner, *wait) == (account, RETRY)).then_some(Stamp(*at))
    }

    pub fn has_turns(&self, due: Due) -> bool {
        !self.queue.is_empty() || WAITS.iter().any(|wait| self.first_due(*wait, due).is_some())
    }

    /// Queues accounts whose first order has fallen due, and returns the one whose turn it is.
    pub fn begin_turn(&mut self, due: Due) -> Option<AccountId> {
        for wait in WAITS {
            self.first_due(wait, due).into_iter().for_each(|account| self.enqueue(account));
        }
        let later = self.queue.get_next(&self.next).map(|(account, ())| *account);
        let account = later.or_else(|| self.queue.first())?;
        self.next = AccountId(account.0 + 1);
        Some(account)
    }

    /// An order of `account` that is due.
    pub fn due_order(&self, account: AccountId, due: Due) -> Option<Slot> {
        WAITS.into_iter().find_map(|wait| {
            let ((rank, _), slot) = self.first_of(account, wait)?;
            due.covers(wait, rank).then_some(slot)
        })
    }

    /// Takes `account` out of the queue, unless it has more that is due.
    pub fn end_turn(&mut self, account: AccountId, due: Due) {
        if self.due_order(account, due).is_none() {
            self.queue.remove(&account);
            WAITS.into_iter().for_each(|wait| self.index(account, wait));
        }
    }

    fn first_due(&self, wait: Wait, due: Due) -> Option<AccountId> {
        let ((rank, _), account) = self.firsts[usize::from(wait)].get_min()?;
        due.covers(wait, *rank).then_some(*account)
    }

    fn first_of(&self, account: AccountId, wait: Wait) -> Option<(Place, Slot)> {
        let ((owner, kind, place), slot) = self.held.get_next(&(account, wait, (0, 0)))?;
        ((*owner, *kind) == (account, wait)).then_some((*place, *slot))
    }

    fn enqueue(&mut self, account: AccountId) {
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
