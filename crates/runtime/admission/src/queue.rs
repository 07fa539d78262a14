//! A queue that is first come, first served until it is crowded.
//!
//! Turns double what the leader spends on a command, and scatter attested batches over many blocks.
//! On a full machine that makes a queue last, so a short one goes without them. While it is crowded,
//! commands move on to [`Senders`], a few at a time. Those there go first.

use std::collections::VecDeque;

use strum::VariantArray;

use crate::senders::{KINDS, Kind, Senders, Ticket};
use crate::weights::{Trader, Turn};

/// So many commands move to [`Senders`] at one look, which takes about a millisecond.
const SORTED_AT_ONCE: usize = 512;

/// Says which account a command acts for, as far as is known.
pub trait Identify<T> {
    fn identify(&mut self, ticket: &Ticket, command: &T) -> Option<Trader>;
}

pub struct Queue<T> {
    /// Each with the time at which it came. They go after those in `senders`.
    arrivals: VecDeque<(u64, Ticket, T)>,
    bytes: usize,
    steps: [usize; KINDS],
    pub senders: Senders<T>,
    /// While it is crowded: when that was last confirmed, and the steps that have been served since.
    crowded: Option<(u64, usize)>,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        let (arrivals, bytes, steps, senders, crowded) = Default::default();
        Self { arrivals, bytes, steps, senders, crowded }
    }
}

impl<T> Queue<T> {
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn len(&self) -> usize {
        self.arrivals.len() + self.senders.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes + self.senders.bytes()
    }

    /// The steps of the commands that were last served as that `kind`.
    pub fn steps(&self, kind: Kind) -> usize {
        self.steps[kind as usize] + self.senders.steps(kind)
    }

    fn all_steps(&self) -> usize {
        Kind::VARIANTS.iter().map(|kind| self.steps(*kind)).sum()
    }

    /// Since when the oldest order has waited, or the oldest command if it is not crowded.
    pub fn oldest(&self) -> Option<u64> {
        let first = self.arrivals.front().map(|(at, ticket, _)| ticket.waits_since.unwrap_or(*at));
        self.senders.oldest().or(first)
    }

    pub fn takes_turns(&self) -> bool {
        self.crowded.is_some() || self.senders.has_paused()
    }

    /// Whether the next [`look`](Self::look) has commands to move.
    pub fn is_sorting(&self) -> bool {
        self.takes_turns() && !self.arrivals.is_empty()
    }

    pub fn push(&mut self, ticket: Ticket, command: T, now: u64, accounts: &mut impl Identify<T>) {
        if self.takes_turns() && self.arrivals.is_empty() {
            return self.senders.push(ticket, accounts.identify(&ticket, &command), command);
        }
        // Otherwise a flood could arrive faster than looks move it.
        self.sort(1, accounts);
        self.bytes += ticket.bytes;
        self.steps[ticket.served_as as usize] += ticket.steps;
        self.arrivals.push_back((now, ticket, command));
    }

    /// Queues a command ahead of those that take no turns, unless one of them is its sender's.
    pub fn push_ahead(
        &mut self,
        ticket: Ticket,
        command: T,
        now: u64,
        accounts: &mut impl Identify<T>,
    ) {
        match self.arrivals.iter().rev().any(|it| it.1.sender == ticket.sender) {
            true => self.push(ticket, command, now, accounts),
            false => self.senders.push(ticket, accounts.identify(&ticket, &command), command),
        }
    }

    /// Turns begin once a command has waited longer than `crowded` microseconds, or more work than that
    /// waits, at `step_time` for a step. They end once more is served in that time than is left.
    pub fn look(
        &mut self,
        now: u64,
        crowded: u64,
        step_time: f64,
        accounts: &mut impl Identify<T>,
    ) {
        let steps = self.all_steps();
        let is_slow = match self.crowded.take_if(|(since, _)| steps == 0 || now > *since + crowded)
        {
            Some((since, served)) => steps as u64 * (now - since) > served as u64 * crowded,
            None => false,
        };
        let waited = self.arrivals.front().map_or(0, |(at, ..)| now.saturating_sub(*at));
        if is_slow || crowded < waited.max((steps as f64 * step_time) as u64) {
            self.take_turns(now);
        }
        self.sort(SORTED_AT_ONCE, accounts);
    }

    fn take_turns(&mut self, now: u64) {
        self.crowded.get_or_insert((now, 0));
    }

    /// Moves at `most` so many commands to [`Senders`], if it takes turns.
    fn sort(&mut self, most: usize, accounts: &mut impl Identify<T>) {
        let count = if self.takes_turns() { most.min(self.arrivals.len()) } else { return };
        for (_, ticket, command) in self.arrivals.drain(..count) {
            self.bytes -= ticket.bytes;
            self.steps[ticket.served_as as usize] -= ticket.steps;
            self.senders.push(ticket, accounts.identify(&ticket, &command), command);
        }
    }

    /// Whether the next command comes from [`Senders`].
    fn is_by_turns(&self) -> bool {
        self.senders.len() > 0 || self.senders.has_paused()
    }

    /// Begins turns if more than so many `bytes` wait outside [`Senders`], and leaves no more there.
    pub fn sort_beyond(&mut self, bytes: usize, now: u64, accounts: &mut impl Identify<T>) {
        while self.bytes > bytes {
            self.take_turns(now);
            self.sort(1, accounts);
        }
    }

    /// Whether [`pop`](Self::pop) may find anything.
    pub fn has_next(&self, wanted: impl Fn(Kind) -> bool) -> bool {
        match self.is_by_turns() {
            true => self.senders.next_kind(wanted).is_some(),
            false => self.arrivals.front().is_some_and(|it| wanted(it.1.served_as)),
        }
    }

    /// The next command, if it is of a kind that is `wanted`, and its turn if it had to take one.
    pub fn pop(&mut self, wanted: impl Fn(Kind) -> bool) -> Option<(Ticket, Option<Turn>, T)> {
        let (ticket, turn, command) = if self.is_by_turns() {
            self.senders.pop(wanted).map(|(ticket, turn, it)| (ticket, Some(turn), it))?
        } else {
            let (_, ticket, command) = self.arrivals.pop_front_if(|it| wanted(it.1.served_as))?;
            self.bytes -= ticket.bytes;
            self.steps[ticket.served_as as usize] -= ticket.steps;
            self.senders.pass(&ticket);
            (ticket, None, command)
        };
        self.crowded.iter_mut().for_each(|(_, served)| *served += ticket.steps);
        Some((ticket, turn, command))
    }

    /// Every command, oldest first.
    pub fn into_commands(self) -> impl Iterator<Item = T> {
        self.senders.into_commands().chain(self.arrivals.into_iter().map(|(.., it)| it))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CROWDED: u64 = 10_000;

    struct Nobody;

    impl Identify<&str> for Nobody {
        fn identify(&mut self, _: &Ticket, _: &&str) -> Option<Trader> {
            None
        }
    }

    /// A name is a connection and a number.
    fn ticket(name: &str, now: u64) -> Ticket {
        let (sender, kind, waits_since) = ((name.as_bytes()[0].into(), 1), Kind::Order, Some(now));
        Ticket {
            sender,
            request: 0,
            kind,
            served_as: kind,
            bytes: 10,
            steps: 100,
            waits_since,
            is_barrier: false,
        }
    }

    fn push(queue: &mut Queue<&str>, names: &[&'static str], now: u64) {
        names.iter().for_each(|name| queue.push(ticket(name, now), name, now, &mut Nobody));
    }

    fn drain<'a>(queue: &mut Queue<&'a str>) -> Vec<&'a str> {
        std::iter::from_fn(|| queue.pop(|_| true)).map(|(.., name)| name).collect()
    }

    #[test]
    fn senders_take_turns_only_from_when_it_is_crowded_until_it_is_empty() {
        let (names, by_turns) = (["a1", "a2", "a3", "b1"], ["a1", "b1", "a2", "a3"]);
        for (now, step_time, order) in
            [(CROWDED, 25.0, names), (CROWDED + 1, 1.0, by_turns), (0, 51.0, by_turns)]
        {
            let mut queue = Queue::default();
            push(&mut queue, &names[..2], 0);
            queue.look(now, CROWDED, step_time, &mut Nobody);
            push(&mut queue, &names[2..], now);
            assert_eq!((queue.len(), queue.bytes(), queue.oldest()), (4, 40, Some(0)));
            assert_eq!(drain(&mut queue), order);
            queue.look(now, CROWDED, step_time, &mut Nobody);
            push(&mut queue, &names, now);
            assert_eq!(drain(&mut queue), names);
            assert_eq!((queue.bytes(), queue.steps(Kind::Order)), (0, 0));
        }
    }

    #[test]
    fn turns_end_once_it_moves_quickly_and_nothing_passes_those_that_took_them() {
        let slow = ["b1", "a1", "a1", "a1", "a2"];
        for (served, left) in [(5, &slow[..]), (7, &["a1", "a2", "b1"])] {
            let mut queue = Queue::default();
            push(&mut queue, &["a1"; 8], 0);
            queue.look(2 * CROWDED, CROWDED, 1.0, &mut Nobody);
            (0..served).for_each(|_| _ = queue.pop(|_| true));
            queue.look(4 * CROWDED, CROWDED, 1.0, &mut Nobody);
            push(&mut queue, &["a2", "b1"], 4 * CROWDED);
            assert_eq!(drain(&mut queue), left);
        }
    }

    #[test]
    fn a_command_goes_ahead_of_other_senders_and_never_of_its_own() {
        let mut queue = Queue::default();
        push(&mut queue, &["a1", "b1"], 0);
        for name in ["a2", "c1"] {
            queue.push_ahead(ticket(name, 0), name, 0, &mut Nobody);
        }
        assert_eq!(drain(&mut queue), ["c1", "a1", "b1", "a2"]);
    }

    #[test]
    fn a_long_queue_is_sorted_in_pieces_and_keeps_each_senders_order() {
        let mut queue = Queue::default();
        push(&mut queue, &["a1"; 2 * SORTED_AT_ONCE], 0);
        queue.look(0, CROWDED, 1.0, &mut Nobody);
        assert!(queue.is_sorting() && queue.senders.len() == SORTED_AT_ONCE);
        push(&mut queue, &["a2", "b1"], 0);
        queue.look(0, CROWDED, 1.0, &mut Nobody);
        let order = drain(&mut queue);
        assert_eq!((order[1], order[2 * SORTED_AT_ONCE + 1]), ("b1", "a2"));
    }
}
