//! Commands that wait their turn: cancels first, then closes, then other orders.
//!
//! A signer's commands on one connection stay in order, so the signer waits among the kind that its
//! oldest command is. [`Weights`] picks between the senders of a kind. An order may be shed from any
//! place in its sender's queue.

mod waits;

use std::collections::{BTreeMap, VecDeque};

use foldhash::{HashMap, HashSet};
use slab::Slab;
use strum::VariantArray;
pub use wire::CommandKind as Kind;

use crate::weights::{Place, Trader, Turn, Weights};
use waits::Waits;

/// This many senders at the front of each kind are about to run, so their oldest orders are not shed early.
const NEXT_UP: usize = 4;
/// How many senders of a resumed connection rejoin at a time. Its next batch may well pause it again.
const RESUMED_AT_ONCE: usize = 256;
/// So many orders are shed at one look, which takes about a millisecond.
const SHED_AT_ONCE: usize = 512;
/// The cost by which one kind may lead another that waits: a batch of orders.
const LEAD_MAX: u64 = 400;

pub const KINDS: usize = Kind::VARIANTS.len();

/// A connection, and a short name for the signer that a command on it claims.
pub type Sender = (u64, u64);

/// What the queues need to know of a command.
#[derive(Clone, Copy)]
pub struct Ticket {
    pub sender: Sender,
    /// The name of its signer and request id.
    pub request: u64,
    pub kind: Kind,
    /// The kind whose turn it last had. A close with no known position waits among the orders.
    pub served_as: Kind,
    pub bytes: usize,
    pub steps: usize,
    /// When it was admitted, if it has orders and so may be shed for its wait.
    pub waits_since: Option<u64>,
    /// See [`wire::Action::barrier`].
    pub is_barrier: bool,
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
    /// Slabs reuse what was last freed, which is still in the cache, and keep the maps small.
    commands: Slab<Command<T>>,
    queues: Slab<Queue>,
    queue_of: HashMap<Sender, usize>,
    weights: [Weights; KINDS],
    /// The cost that each kind has had, and the least among those that last waited.
    served: [u64; KINDS],
    least_served: u64,
    /// What a cancel's step costs, which is more while most are [void](crate::voids).
    pub cancel_cost: u64,
    /// The commands that may be shed.
    orders: Waits,
    /// The same for closes that have been kept from that.
    kept_closes: Waits,
    /// A cancel adds this much to the wait of the orders that hold it up.
    haste: u64,
    pushed: u64,
    waits_from: u64,
    paused: HashSet<u64>,
    /// By connection, the senders whose turn came while it was paused.
    passed_over: BTreeMap<u64, VecDeque<Sender>>,
    bytes: [usize; KINDS],
    connection_bytes: HashMap<u64, [usize; KINDS]>,
    steps: [usize; KINDS],
}

struct Command<T> {
    /// Numbers rise with each push.
    number: u64,
    ticket: Ticket,
    queue: usize,
    /// Its neighbours in that queue.
    earlier: Option<usize>,
    later: Option<usize>,
    command: T,
}

/// One sender's commands, of which there is at least one.
struct Queue {
    first: usize,
    last: usize,
    bytes: [usize; KINDS],
    trader: Option<Trader>,
    place: Option<(Kind, Place)>,
    /// The one close that is not shed early.
    kept_close: Option<usize>,
    /// The number of its newest cancel.
    last_cancel: u64,
}

impl<T> Default for Senders<T> {
    fn default() -> Self {
        Self {
            commands: Slab::new(),
            queues: Slab::new(),
            queue_of: HashMap::default(),
            weights: Default::default(),
            served: [0; KINDS],
            least_served: 0,
            cancel_cost: Kind::Cancel.cost(),
            orders: Waits::default(),
            kept_closes: Waits::default(),
            haste: 0,
            pushed: 0,
            waits_from: 0,
            paused: HashSet::default(),
            passed_over: BTreeMap::new(),
            bytes: [0; KINDS],
            connection_bytes: HashMap::default(),
            steps: [0; KINDS],
        }
    }
}

impl<T> Senders<T> {
    pub(crate) fn len(&self) -> usize {
        self.commands.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes.iter().sum()
    }

    /// The steps of the commands that were last served as that `kind`.
    pub fn steps(&self, kind: Kind) -> usize {
        self.steps[kind as usize]
    }

    pub fn held(&self, sender: &Sender, kind: Kind) -> Held {
        Held {
            in_all: self.bytes[kind as usize],
            by_connection: self.connection_bytes.get(&sender.0).map_or(0, |it| it[kind as usize]),
            by_signer: self
                .queue_of
                .get(sender)
                .map_or(0, |it| self.queues[*it].bytes[kind as usize]),
        }
    }

    /// Since when the oldest order that may be shed has waited.
    pub fn oldest(&self) -> Option<u64> {
        self.orders.oldest()
    }

    /// Orders that are pushed from now on count no wait before that `time`.
    pub fn count_waits_from(&mut self, time: u64) {
        self.waits_from = time;
    }

    /// From now on, orders are shed that much `sooner` once a cancel waits behind them.
    pub fn hasten_for_cancels(&mut self, sooner: u64) {
        self.haste = sooner;
    }

    pub fn push(&mut self, mut ticket: Ticket, trader: Option<Trader>, command: T) {
        ticket.waits_since = ticket.waits_since.map(|since| since.max(self.waits_from));
        let (sender, kind) = (ticket.sender, ticket.kind as usize);
        self.pushed += 1;
        let (number, id) = (self.pushed, self.commands.vacant_key());
        self.bytes[kind] += ticket.bytes;
        self.connection_bytes.entry(sender.0).or_default()[kind] += ticket.bytes;
        self.steps[ticket.served_as as usize] += ticket.steps;
        ticket.waits_since.inspect(|since| self.orders.insert(id, *since));
        let at = *self.queue_of.entry(sender).or_insert_with(|| {
            let (bytes, place, kept_close, last_cancel) = Default::default();
            self.queues.insert(Queue {
                first: id,
                last: id,
                bytes,
                trader,
                place,
                kept_close,
                last_cancel,
            })
        });
        let queue = &mut self.queues[at];
        queue.bytes[kind] += ticket.bytes;
        let earlier = Some(std::mem::replace(&mut queue.last, id)).filter(|it| *it != id);
        self.commands.insert(Command { number, ticket, queue: at, earlier, later: None, command });
        match earlier {
            Some(earlier) => self.commands[earlier].later = Some(id),
            None => self.rejoin(at, false),
        }
        if ticket.kind == Kind::Cancel {
            self.queues[at].last_cancel = number;
            let kept_close = self.queues[at].kept_close.take();
            self.make_way(earlier, kept_close);
        }
    }

    /// Hastens the orders between a new cancel and its sender's previous one, starting at the `newest`.
    /// Its sender's `kept_close` is among them, and is kept no longer.
    fn make_way(&mut self, mut newest: Option<usize>, kept_close: Option<usize>) {
        if self.haste == 0 && kept_close.is_none() {
            return;
        }
        while let Some(id) = newest
            && let Command { ticket, earlier, .. } = &mut self.commands[id]
            && ticket.kind != Kind::Cancel
        {
            if let Some(since) = &mut ticket.waits_since
                && let is_kept = kept_close == Some(id)
                && (is_kept || self.haste > 0)
            {
                if is_kept { &mut self.kept_closes } else { &mut self.orders }.remove(id, *since);
                *since = since.saturating_sub(self.haste);
                self.orders.insert(id, *since);
            }
            newest = *earlier;
        }
    }

    /// Moves a sender to the share of the account that it has turned out to act for.
    pub fn identify(&mut self, sender: &Sender, trader: Option<Trader>) {
        let Some(&at) = self.queue_of.get(sender) else { return };
        let old = std::mem::replace(&mut self.queues[at].trader, trader);
        // Credit changes with every price, and can wait for its next turn.
        let standing = |it: Trader| (it.account, it.has_positions);
        if old.map(standing) != trader.map(standing) {
            self.rejoin(at, false);
        }
    }

    /// Which of the kinds that are `wanted` has the next turn.
    pub fn next_kind(&self, wanted: impl Fn(Kind) -> bool) -> Option<Kind> {
        let waiting = |kind: &Kind| wanted(*kind) && !self.weights[*kind as usize].is_empty();
        Kind::VARIANTS.iter().copied().filter(waiting).min_by_key(|kind| self.start_of(*kind))
    }

    /// Whether `kind` has had more than its share beside another that waits.
    pub fn is_ahead(&self, kind: Kind) -> bool {
        self.next_kind(|_| true)
            .is_some_and(|it| self.start_of(kind) >= self.start_of(it) + LEAD_MAX)
    }

    /// The next command of a kind that is `wanted`. [Confirm](Self::confirm) its turn unless it is forged.
    pub fn pop(&mut self, wanted: impl Fn(Kind) -> bool) -> Option<(Ticket, Turn, T)> {
        loop {
            let kind = self.next_kind(&wanted)?;
            let at = self.weights[kind as usize].next().expect("the kind is waiting");
            let least = self.start_of(self.next_kind(|_| true).unwrap_or(kind));
            self.least_served = least.max(self.start_of(kind).saturating_sub(LEAD_MAX));
            let queue = &mut self.queues[at];
            let ((_, place), first) = (queue.place.expect("it was next"), queue.first);
            let sender = self.commands[first].ticket.sender;
            if self.paused.contains(&sender.0) {
                queue.place = None;
                self.weights[kind as usize].leave(place);
                self.passed_over.entry(sender.0).or_default().push_back(sender);
                continue;
            }
            let turn = self.weights[kind as usize].serve(place);
            let (ticket, command) = self.remove(first, true);
            self.count(kind, ticket.steps);
            return Some((Ticket { served_as: kind, ..ticket }, turn, command));
        }
    }

    pub fn take_newest(&mut self, sender: &Sender) -> Option<T> {
        let newest = self.queues[*self.queue_of.get(sender)?].last;
        Some(self.remove(newest, false).1)
    }

    pub fn confirm(&mut self, ticket: &Ticket, turn: Turn) {
        self.weights[ticket.served_as as usize].confirm(turn);
    }

    /// A command has been served while nobody waited here, so what senders owe is running off.
    pub fn pass(&mut self, ticket: &Ticket) {
        self.weights[ticket.served_as as usize].pass(ticket.steps);
    }

    /// Counts further `steps` that a command turned out to cause, against its account.
    pub fn charge(&mut self, ticket: &Ticket, trader: Option<Trader>, steps: usize) {
        self.weights[ticket.served_as as usize].charge(ticket.sender.0, trader, steps);
    }

    /// The same against its kind.
    pub fn charge_kind(&mut self, ticket: &Ticket, steps: usize) {
        // The governor already holds orders to their share of time, and a debt would stop them all.
        if ticket.served_as != Kind::Order {
            self.count(ticket.served_as, steps);
        }
    }

    /// Takes out the oldest orders that have waited since before `late`. Each sender's first close, and an
    /// order that is about to run, go only if they have waited since before `too_late`.
    pub fn shed(&mut self, late: u64, too_late: u64) -> Vec<(Sender, T)> {
        let old = self.kept_closes.before(too_late).chain(self.orders.before(late));
        let old = Vec::from_iter(old.take(SHED_AT_ONCE));
        if old.is_empty() {
            return vec![];
        }
        let first = self.weights.iter().flat_map(|it| it.first_senders().take(NEXT_UP));
        let (next_up, mut shed) = (Vec::from_iter(first.map(|it| self.queues[it].first)), vec![]);
        for (since, id) in old {
            let command = &self.commands[id];
            let queue = &mut self.queues[command.queue];
            if since >= too_late && queue.may_keep(command) {
                queue.kept_close = Some(id);
                self.kept_closes.insert(id, since);
                self.orders.remove(id, since);
            } else if since < too_late || !next_up.contains(&id) {
                let (ticket, command) = self.remove(id, false);
                shed.push((ticket.sender, command));
            }
        }
        shed
    }

    /// Whether more orders have waited since before `late` than [`shed`](Self::shed) would spare.
    pub fn has_more_to_shed(&self, late: u64) -> bool {
        self.orders.before(late).nth(KINDS * NEXT_UP).is_some()
    }

    /// Gives `connection` no turns until it is resumed. Returns whether that is a change.
    pub fn pause(&mut self, connection: u64) -> bool {
        self.paused.insert(connection)
    }

    pub fn has_paused(&self) -> bool {
        !self.paused.is_empty()
    }

    /// Resumes these `connections`. Call it often, since their senders rejoin a few at a time.
    pub fn resume(&mut self, connections: impl Iterator<Item = u64>) {
        connections.for_each(|it| _ = self.paused.remove(&it));
        let mut resumed = vec![];
        self.passed_over.retain(|connection, senders| {
            let count = if self.paused.contains(connection) { 0 } else { RESUMED_AT_ONCE };
            resumed.extend(senders.drain(..count.min(senders.len())));
            !senders.is_empty()
        });
        for sender in resumed {
            let at = self.queue_of.get(&sender).filter(|at| self.queues[**at].place.is_none());
            at.copied().into_iter().for_each(|at| self.rejoin(at, false));
        }
    }

    /// Every command, oldest first.
    pub fn into_commands(mut self) -> impl Iterator<Item = T> {
        let mut commands = Vec::from_iter(self.commands.drain());
        commands.sort_unstable_by_key(|it| it.number);
        commands.into_iter().map(|it| it.command)
    }

    /// Where a kind's next turn begins. One that was idle has saved nothing up.
    fn start_of(&self, kind: Kind) -> u64 {
        self.served[kind as usize].max(self.least_served)
    }

    fn count(&mut self, kind: Kind, steps: usize) {
        let cost = if kind == Kind::Cancel { self.cancel_cost } else { kind.cost() };
        self.served[kind as usize] = self.start_of(kind) + steps as u64 * cost;
    }

    fn remove(&mut self, id: usize, is_served: bool) -> (Ticket, T) {
        let Command { ticket, queue: at, earlier, later, command, .. } = self.commands.remove(id);
        let (queue, kind) = (&mut self.queues[at], ticket.kind as usize);
        queue.bytes[kind] -= ticket.bytes;
        let was_kept = queue.kept_close.take_if(|kept| *kept == id).is_some();
        earlier.inspect(|it| self.commands[*it].later = later);
        later.inspect(|it| self.commands[*it].earlier = earlier);
        match (earlier, later) {
            (Some(_), Some(_)) => {}
            (Some(earlier), None) => queue.last = earlier,
            (None, Some(later)) => {
                queue.first = later;
                self.rejoin(at, is_served);
            }
            (None, None) => {
                queue.place.inspect(|(kind, place)| self.weights[*kind as usize].leave(*place));
                self.queues.remove(at);
                self.queue_of.remove(&ticket.sender);
            }
        }
        let by_time = if was_kept { &mut self.kept_closes } else { &mut self.orders };
        ticket.waits_since.inspect(|since| by_time.remove(id, *since));
        self.bytes[kind] -= ticket.bytes;
        self.steps[ticket.served_as as usize] -= ticket.steps;
        let connection = ticket.sender.0;
        let by_connection = self.connection_bytes.get_mut(&connection).expect("it holds bytes");
        by_connection[kind] -= ticket.bytes;
        if *by_connection == [0; KINDS] {
            self.connection_bytes.remove(&connection);
        }
        (ticket, command)
    }

    /// Gives up a queue's place for one that suits its oldest command.
    fn rejoin(&mut self, at: usize, was_served: bool) {
        let queue = &mut self.queues[at];
        let ticket = &self.commands[queue.first].ticket;
        let (old, kind) = (queue.place, queue.kind_of(ticket));
        let (sender, weights) = ((ticket.sender.0, at), &mut self.weights[kind as usize]);
        let own = old.filter(|(it, _)| *it == kind).map(|(_, place)| (place, was_served));
        queue.place = Some((kind, weights.join(sender, queue.trader, ticket.steps, own)));
        if let Some((left, place)) = old.filter(|(it, _)| *it != kind) {
            self.weights[left as usize].leave(place);
        }
    }
}

impl Queue {
    /// A close that is kept would hold up any cancel behind it.
    fn may_keep<T>(&self, command: &Command<T>) -> bool {
        self.kept_close.is_none()
            && self.last_cancel < command.number
            && self.kind_of(&command.ticket) == Kind::Close
    }

    /// Anyone can mark an order as reduce-only, so it is a close only with a position.
    fn kind_of(&self, ticket: &Ticket) -> Kind {
        match ticket.kind {
            Kind::Close if !self.trader.is_some_and(|it| it.has_positions) => Kind::Order,
            kind => kind,
        }
    }
}

#[cfg(test)]
mod tests;
