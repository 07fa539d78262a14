//! A queue that is first come, first served until it is crowded.
//!
//! Turns double what the leader spends on a command, and scatter attested batches over many blocks.
//! On a full machine that makes a queue last, so a short one goes without them. Once it is crowded,
//! every command goes to [`Senders`], until those are empty again.

use std::collections::VecDeque;

use ledger::Trader;

use super::senders::{KINDS, Kind, Senders, Ticket};
use super::weights::Turn;

/// Says which account a command acts for, as far as is known.
pub trait Identify<T> {
    fn identify(&mut self, ticket: &Ticket, command: &T) -> Option<Trader>;
}

pub struct Queue<T> {
    /// Each with the time at which it came. There are none while `senders` has any.
    arrivals: VecDeque<(u64, Ticket, T)>,
    bytes: usize,
    steps: [usize; KINDS],
    pub senders: Senders<T>,
}

impl<T> Queue<T> {
    pub fn new(senders: Senders<T>) -> Self {
        Self { arrivals: VecDeque::new(), bytes: 0, steps: [0; KINDS], senders }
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

    /// Since when the oldest order has waited, or the oldest command if it is not crowded.
    pub fn oldest(&self) -> Option<u64> {
        let first = self.arrivals.front().map(|(at, ticket, _)| ticket.waits_since.unwrap_or(*at));
        first.or_else(|| self.senders.oldest())
    }

    pub fn takes_turns(&self) -> bool {
        self.senders.len() > 0 || self.senders.has_paused()
    }

    pub fn push(&mut self, ticket: Ticket, command: T, now: u64, accounts: &mut impl Identify<T>) {
        if self.takes_turns() {
            return self.senders.push(ticket, accounts.identify(&ticket, &command), command);
        }
        self.bytes += ticket.bytes;
        self.steps[ticket.served_as as usize] += ticket.steps;
        self.arrivals.push_back((now, ticket, command));
    }

    /// Begins to take turns if a command has waited longer than `crowded` microseconds, or more work
    /// than that waits. A step takes `step_time`.
    pub fn look(
        &mut self,
        now: u64,
        crowded: u64,
        step_time: f64,
        accounts: &mut impl Identify<T>,
    ) {
        let work = self.steps.iter().sum::<usize>() as f64 * step_time;
        if self
            .arrivals
            .front()
            .is_some_and(|(at, ..)| crowded < now.saturating_sub(*at).max(work as u64))
        {
            self.take_turns(accounts);
        }
    }

    /// Moves every command to [`Senders`].
    pub fn take_turns(&mut self, accounts: &mut impl Identify<T>) {
        (self.bytes, self.steps) = Default::default();
        for (_, ticket, command) in self.arrivals.drain(..) {
            self.senders.push(ticket, accounts.identify(&ticket, &command), command);
        }
    }

    /// The bytes that wait outside [`Senders`], which count against no sender's room.
    pub fn unsorted_bytes(&self) -> usize {
        self.bytes
    }

    /// Whether [`pop`](Self::pop) may find anything.
    pub fn has_next(&self, wanted: impl Fn(Kind) -> bool) -> bool {
        match self.arrivals.front() {
            Some((_, ticket, _)) => wanted(served_as(ticket)),
            None => self.senders.next_kind(wanted).is_some(),
        }
    }

    /// The next command, if it is of a kind that is `wanted`, and its turn if it had to take one.
    pub fn pop(&mut self, wanted: impl Fn(Kind) -> bool) -> Option<(Ticket, Option<Turn>, T)> {
        if self.arrivals.is_empty() {
            return self.senders.pop(wanted).map(|(ticket, turn, it)| (ticket, Some(turn), it));
        }
        let (_, ticket, command) = self.arrivals.pop_front_if(|it| wanted(served_as(&it.1)))?;
        self.bytes -= ticket.bytes;
        self.steps[ticket.served_as as usize] -= ticket.steps;
        let ticket = Ticket { served_as: served_as(&ticket), ..ticket };
        self.senders.pass(&ticket);
        Some((ticket, None, command))
    }

    /// Every command, oldest first.
    pub fn into_commands(self) -> impl Iterator<Item = T> {
        self.senders.into_commands().chain(self.arrivals.into_iter().map(|(.., it)| it))
    }
}

/// Anyone can mark an order as reduce-only, and no account is read here.
fn served_as(ticket: &Ticket) -> Kind {
    if ticket.kind == Kind::Close { Kind::Order } else { ticket.kind }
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
    fn push(queue: &mut Queue<&str>, names: &[&'static str], now: u64) {
        for name in names {
            let (sender, kind) = ((name.as_bytes()[0].into(), 1), Kind::Order);
            let waits_since = Some(now);
            let ticket = Ticket {
                sender,
                request: 0,
                kind,
                served_as: kind,
                bytes: 10,
                steps: 100,
                waits_since,
            };
            queue.push(ticket, name, now, &mut Nobody);
        }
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
            let mut queue = Queue::new(Senders::default());
            push(&mut queue, &names[..2], 0);
            queue.look(now, CROWDED, step_time, &mut Nobody);
            push(&mut queue, &names[2..], now);
            assert_eq!((queue.len(), queue.bytes(), queue.oldest()), (4, 40, Some(0)));
            assert_eq!(drain(&mut queue), order);
            push(&mut queue, &names, now);
            assert_eq!(drain(&mut queue), names);
            assert_eq!((queue.bytes(), queue.steps(Kind::Order)), (0, 0));
        }
    }
}
