//! Commands that wait their turn. Connections take turns, and so do the signers on each connection.
//!
//! A signer's commands on one connection stay in order, so the signer waits among the cancels or
//! among the orders by what its oldest command is. A turn pays for one step of work. A signer that
//! has caused more sits out as many turns of that kind, unless nobody else is waiting for one.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use wire::Key;

use crate::fair::Round;

/// A connection, and the signer that a command on it claims.
type Sender = (u64, Key);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// A command that [reduces risk](wire::Action::reduces_risk).
    Cancel,
    Order,
}

/// What the queues need to know of a command.
#[derive(Clone, Copy)]
pub struct Ticket {
    pub sender: Sender,
    pub kind: Kind,
    pub bytes: usize,
    pub steps: usize,
}

/// The bytes of one kind that are queued.
#[derive(Clone, Copy, Default)]
pub struct Held {
    pub in_all: usize,
    pub by_connection: usize,
    pub by_signer: usize,
}

/// Each array has an entry for each [`Kind`].
pub struct Senders<T> {
    connections: HashMap<u64, Signers<T>>,
    /// The connections that are not paused and have a signer waiting for such a turn.
    turns: [Round<u64>; 2],
    bytes: [usize; 2],
}

struct Signers<T> {
    queues: HashMap<Key, Queue<T>>,
    /// Every key of `queues` is in one of these.
    turns: [Round<Key>; 2],
    bytes: [usize; 2],
    is_paused: bool,
}

struct Queue<T> {
    commands: VecDeque<(Ticket, T)>,
    bytes: [usize; 2],
    /// The turns that the signer must sit out.
    debt: [usize; 2],
}

impl<T> Default for Senders<T> {
    fn default() -> Self {
        Self { connections: HashMap::default(), turns: Default::default(), bytes: [0; 2] }
    }
}

impl<T> Senders<T> {
    pub fn bytes(&self) -> usize {
        self.bytes.iter().sum()
    }

    pub fn held(&self, (connection, signer): &Sender, kind: Kind) -> Held {
        let signers = self.connections.get(connection);
        let queue = signers.and_then(|it| it.queues.get(signer));
        Held {
            in_all: self.bytes[kind as usize],
            by_connection: signers.map_or(0, |it| it.bytes[kind as usize]),
            by_signer: queue.map_or(0, |it| it.bytes[kind as usize]),
        }
    }

    pub fn push(&mut self, ticket: Ticket, command: T) {
        let kind = ticket.kind as usize;
        self.bytes[kind] += ticket.bytes;
        let (bytes, queue) = self.queue_of(ticket);
        bytes[kind] += ticket.bytes;
        queue.bytes[kind] += ticket.bytes;
        queue.commands.push_back((ticket, command));
    }

    /// Makes the sender of a command sit out a turn for each of `steps`.
    pub fn charge(&mut self, ticket: Ticket, steps: usize) {
        self.queue_of(Ticket { steps, ..ticket }).1.debt[ticket.kind as usize] += steps;
    }

    /// The next command of `kind` that is its sender's oldest.
    pub fn pop(&mut self, kind: Kind) -> Option<(Ticket, T)> {
        loop {
            let connection = self.turns[kind as usize].pop()?;
            let signers = self.connections.get_mut(&connection).expect("it has a turn");
            let was_idle = signers.turns.each_ref().map(Round::is_empty);
            let taken = signers.take_turn(kind);
            for (index, turns) in self.turns.iter_mut().enumerate() {
                if !signers.turns[index].is_empty() && (was_idle[index] || index == kind as usize) {
                    turns.rejoin(connection);
                }
            }
            if signers.queues.is_empty() {
                self.connections.remove(&connection);
            }
            if let Some((ticket, _)) = &taken {
                self.bytes[kind as usize] -= ticket.bytes;
                return taken;
            }
        }
    }

    /// Whether [`pop`](Self::pop) may find anything.
    pub fn has_turns(&self) -> bool {
        self.turns.iter().any(|turns| !turns.is_empty())
    }

    /// Gives `connection` no turns until it is resumed. Returns whether it had any.
    pub fn pause(&mut self, connection: u64) -> bool {
        let Some(signers) = self.connections.get_mut(&connection).filter(|it| !it.is_paused) else {
            return false;
        };
        signers.is_paused = true;
        self.turns.iter_mut().for_each(|turns| turns.remove(connection));
        true
    }

    pub fn resume(&mut self, connection: u64) {
        let Some(signers) = self.connections.get_mut(&connection).filter(|it| it.is_paused) else {
            return;
        };
        signers.is_paused = false;
        for (turns, own) in self.turns.iter_mut().zip(&signers.turns) {
            if !own.is_empty() {
                turns.rejoin(connection);
            }
        }
    }

    /// Every command, in an order that does not depend on hashing.
    pub fn into_commands(self) -> impl Iterator<Item = T> {
        let mut connections = Vec::from_iter(self.connections);
        connections.sort_unstable_by_key(|(connection, _)| *connection);
        connections.into_iter().flat_map(|(_, Signers { mut queues, turns, .. })| {
            let queues = turns
                .into_iter()
                .flat_map(Round::into_all)
                .flat_map(move |key| queues.remove(&key));
            queues.flat_map(|queue| queue.commands).map(|(_, command)| command)
        })
    }

    /// The connection's bytes and the sender's queue. A new queue waits for a turn of that kind.
    /// It goes ahead only for one step. Keys cost nothing, so new ones with longer commands would
    /// run up debts faster than the round could pay them off.
    fn queue_of(&mut self, ticket: Ticket) -> (&mut [usize; 2], &mut Queue<T>) {
        let Ticket { sender: (connection, signer), kind, steps, .. } = ticket;
        let signers = self.connections.entry(connection).or_insert_with(|| Signers {
            queues: HashMap::default(),
            turns: Default::default(),
            bytes: [0; 2],
            is_paused: false,
        });
        let queue = signers.queues.entry(signer).or_insert_with(|| {
            let turns = &mut signers.turns[kind as usize];
            if turns.is_empty() && !signers.is_paused {
                self.turns[kind as usize].join(connection, steps);
            }
            turns.join(signer, steps);
            Queue { commands: VecDeque::with_capacity(1), bytes: [0; 2], debt: [0; 2] }
        });
        (&mut signers.bytes, queue)
    }
}

impl<T> Signers<T> {
    /// Gives the next signer a turn, in which it pays off a step or has a command taken.
    fn take_turn(&mut self, kind: Kind) -> Option<(Ticket, T)> {
        let signer = self.turns[kind as usize].pop()?;
        let Entry::Occupied(mut entry) = self.queues.entry(signer) else { return None };
        let queue = entry.get_mut();
        let debt = &mut queue.debt[kind as usize];
        let taken = queue.commands.pop_front_if(|(it, _)| *debt == 0 && it.kind == kind);
        if let Some((ticket, _)) = &taken {
            *debt = ticket.steps;
            queue.bytes[kind as usize] -= ticket.bytes;
            self.bytes[kind as usize] -= ticket.bytes;
        }
        *debt = debt.saturating_sub(1);
        let next = queue.commands.front().map(|(ticket, _)| ticket.kind as usize);
        match next.or_else(|| queue.debt.iter().position(|debt| *debt > 0)) {
            Some(kind) => self.turns[kind].rejoin(signer),
            None => _ = entry.remove(),
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each name is a connection, a signer, `c` for a cancel or `o` for an order, and its steps.
    fn queued(names: &[&'static str]) -> Senders<&'static str> {
        let mut senders = Senders::default();
        for name in names {
            let [connection, signer, kind, steps] = name.as_bytes().try_into().unwrap();
            let kind = if kind == b'c' { Kind::Cancel } else { Kind::Order };
            let (sender, steps) = ((connection.into(), Key([signer; 32])), (steps - b'0').into());
            senders.push(Ticket { sender, kind, bytes: 10, steps }, *name);
        }
        senders
    }

    fn drain(senders: &mut Senders<&'static str>, kind: Kind) -> Vec<&'static str> {
        std::iter::from_fn(|| senders.pop(kind)).map(|(_, name)| name).collect()
    }

    #[test]
    fn connections_take_turns_and_so_do_their_signers() {
        let mut senders = queued(&["Xao1", "Xao1", "Xbo1", "Yco1", "Yco1"]);
        assert_eq!(drain(&mut senders, Kind::Order), ["Xao1", "Yco1", "Xbo1", "Yco1", "Xao1"]);
        assert!(senders.bytes() == 0 && senders.connections.is_empty());
    }

    #[test]
    fn a_cancel_overtakes_other_signers_orders_and_never_its_own() {
        let mut senders = queued(&["Xao1", "Xac1", "Xao1", "Xbc1"]);
        assert_eq!(drain(&mut senders, Kind::Cancel), ["Xbc1"]);
        assert_eq!(drain(&mut senders, Kind::Order), ["Xao1"]);
        assert_eq!(drain(&mut senders, Kind::Cancel), ["Xac1"]);
        assert_eq!(drain(&mut senders, Kind::Order), ["Xao1"]);
    }

    #[test]
    fn a_signer_sits_out_a_turn_for_each_step_that_it_causes() {
        let mut senders = queued(&["Xao3", "Xao1", "Xbo1", "Xbo1", "Xbo1", "Xbo1", "Xbo1"]);
        let order = ["Xbo1", "Xao3", "Xbo1", "Xbo1", "Xbo1", "Xao1", "Xbo1"];
        assert_eq!(drain(&mut senders, Kind::Order), order);
        let mut senders = queued(&["Xao1", "Xbo1", "Xbo1", "Xbo1"]);
        let sender = (b'X'.into(), Key([b'a'; 32]));
        senders.charge(Ticket { sender, kind: Kind::Order, bytes: 10, steps: 1 }, 1_000);
        assert_eq!(drain(&mut senders, Kind::Order), ["Xbo1", "Xbo1", "Xbo1", "Xao1"]);
    }

    #[test]
    fn a_cancel_neither_waits_for_its_signers_debt_on_orders_nor_pays_it() {
        let mut senders = queued(&["Xao9", "Xac1", "Xao1", "Ybo1", "Ybo1", "Ybo1", "Ybo1"]);
        assert_eq!([(); 2].map(|()| senders.pop(Kind::Order).unwrap().1), ["Ybo1", "Xao9"]);
        assert_eq!(drain(&mut senders, Kind::Cancel), ["Xac1"]);
        assert_eq!(drain(&mut senders, Kind::Order), ["Ybo1", "Ybo1", "Ybo1", "Xao1"]);
    }

    #[test]
    fn a_newcomer_does_not_wait_for_a_round_of_busy_senders() {
        let mut senders = queued(&["Xao1", "Xao1", "Ybo1", "Ybo1"]);
        (0..2).for_each(|_| _ = senders.pop(Kind::Order));
        let sender = (b'Z'.into(), Key([b'c'; 32]));
        senders.push(Ticket { sender, kind: Kind::Order, bytes: 10, steps: 1 }, "Zco1");
        assert_eq!(drain(&mut senders, Kind::Order), ["Zco1", "Xao1", "Ybo1"]);
    }

    #[test]
    fn a_paused_connection_keeps_its_commands() {
        let mut senders = queued(&["Xao1", "Ybo1"]);
        assert!(senders.pause(b'X'.into()));
        assert_eq!((drain(&mut senders, Kind::Order), senders.bytes()), (vec!["Ybo1"], 10));
        senders.resume(b'X'.into());
        assert_eq!(drain(&mut senders, Kind::Order), ["Xao1"]);
    }
}
