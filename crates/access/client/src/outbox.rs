//! The unanswered commands of one connection, in the order that they were submitted.
//!
//! Each call waits and resends by itself, and calls wake in no set order. So a call never sends only
//! its own command: it first sends every earlier one that the present connection has not carried.
//! A call that is not being polled therefore holds up no other.
//!
//! A command whose call has ended may still be on its way, in a gateway or in the network. So it keeps
//! its place until its deadline, and a new connection carries it ahead of later ones.
//!
//! A lost connection may have taken with it the word that an order was shed, and that a later cancel ran.
//! So a stranger's order is not sent again once such a cancel has left, unless the venue would bar it.

use std::collections::{BTreeMap, BTreeSet, hash_map};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use wire::stream::Response;
use wire::{Command, CommandKind, Key, RequestId, Session, Stamp};

use crate::Connection;

/// How long an order may wait for a narrow path, or for a server that reads slowly.
const WAIT_MAX: Duration = Duration::from_micros(admission::shedding::WAIT_MAX);

#[derive(Clone, Default)]
pub(crate) struct Outbox(Arc<Mutex<Queue>>);

/// A command that is ready to be queued.
pub(crate) struct Entry {
    request: Bytes,
    signer: Key,
    kind: CommandKind,
    id: RequestId,
    has_orders: bool,
    takes_back: bool,
    is_strangers: bool,
    stays_until: Option<Stamp>,
}

impl Entry {
    /// `request` submits `command`. One that `stays` is kept until its deadline if its call ends while a
    /// copy may be on its way.
    pub fn new(command: &Command, request: Bytes, stays: bool, is_strangers: bool) -> Self {
        Self {
            request,
            signer: command.signer,
            kind: CommandKind::of(&command.action),
            id: command.request,
            takes_back: command.action.takes_orders_back(),
            is_strangers,
            has_orders: command.action.has_orders(),
            stays_until: stays.then_some(command.deadline),
        }
    }
}

#[derive(Default)]
struct Queue {
    /// By number, from 1. The tree moves its values about whenever the first is answered.
    commands: BTreeMap<u64, Box<Queued>>,
    last_number: u64,
    /// Those that have a command in the queue.
    signers: HashMap<Key, Signer>,
    connection: Option<Connection>,
    /// The last command that `connection` has carried.
    sent_through: u64,
    /// The deadlines and numbers of the commands that stay although their calls have ended.
    abandoned: BTreeSet<(Stamp, u64)>,
    /// What `last_number` was when a gateway last had a command run in time.
    last_number_at_run: u64,
}

struct Queued {
    request: Bytes,
    signer: Key,
    id: RequestId,
    /// Whether it cancels or amends.
    takes_back: bool,
    is_strangers_order: bool,
    /// If the connection may shed it.
    wait_max: Option<Duration>,
    /// The answer to the latest copy, until its own call takes it.
    answer: Option<oneshot::Receiver<Box<Response>>>,
    /// The copies that were sent and may have entered the log.
    copies: u32,
    /// Whether the ledger shed it. Only its own call may then send it again.
    is_shed: bool,
    /// Whether another copy could run behind a cancel, so that none is sent.
    is_overtaken: bool,
}

#[derive(Default)]
struct Signer {
    queued: usize,
    last_command: u64,
    last_cancel: u64,
    /// The counts in the request ids of its closes.
    closes: Vec<u64>,
    /// The number and id of its last cancel or amendment that has left.
    taken_back: Option<(u64, RequestId)>,
    /// The number of the last before that one which may not bar the same orders.
    taken_back_apart: u64,
}

impl Signer {
    fn note_taking_back(&mut self, key: &Key, number: u64, id: RequestId) {
        match self.taken_back {
            Some((last, _)) if last >= number => return,
            Some((last, last_id)) if !bars(key, id, last_id) => self.taken_back_apart = last,
            _ => {}
        }
        self.taken_back = Some((number, id));
    }

    /// Whether a cancel has left after this order, and would not bar it.
    fn has_overtaken(&self, key: &Key, number: u64, id: RequestId) -> bool {
        self.taken_back_apart > number
            || self.taken_back.is_some_and(|(last, cancel)| last > number && !bars(key, cancel, id))
    }
}

fn bars(key: &Key, cancel: RequestId, order: RequestId) -> bool {
    Session::of(key, cancel).0 == Session::of(key, order).0 && cancel.count() > order.count()
}

/// One command's place in the queue, until this is dropped.
pub(crate) struct Place {
    outbox: Outbox,
    number: u64,
    signer: Key,
    kind: CommandKind,
    count: u64,
    /// Its deadline, if it outlasts its call.
    stays_until: Option<Stamp>,
}

impl Outbox {
    /// Whether a cancel with this `count` could bar a close that is still being sent.
    pub fn has_close_before(&self, signer: &Key, count: u64) -> bool {
        self.0.lock().signers.get(signer).is_some_and(|it| it.closes.iter().any(|it| *it < count))
    }

    /// It asks for the ledger's clock only if some command has been abandoned.
    pub fn drop_expired(&self, now: impl FnOnce() -> Option<Stamp>) {
        let queue = &mut *self.0.lock();
        let Some(now) = queue.abandoned.first().and_then(|_| now()) else { return };
        while let Some(&(deadline, number)) = queue.abandoned.first()
            && deadline < now
        {
            queue.abandoned.pop_first();
            queue.commands.remove(&number);
        }
    }

    pub fn join(&self, entry: Entry) -> Place {
        let Entry {
            request,
            signer: key,
            kind,
            id,
            has_orders,
            takes_back,
            is_strangers,
            stays_until,
        } = entry;
        let count = id.count();
        let queue = &mut *self.0.lock();
        queue.last_number += 1;
        let (number, signer) = (queue.last_number, queue.signers.entry(key).or_default());
        // A signer's only command may wait twice as long, and so outlasts a flood.
        let wait_max = has_orders.then(|| WAIT_MAX * (1 + u32::from(signer.queued == 0)));
        let queued = Queued {
            request,
            signer: key,
            id,
            takes_back,
            is_strangers_order: is_strangers && has_orders,
            wait_max,
            answer: None,
            copies: 0,
            is_shed: false,
            is_overtaken: false,
        };
        queue.commands.insert(number, Box::new(queued));
        (signer.queued, signer.last_command) = (signer.queued + 1, number);
        match kind {
            CommandKind::Cancel => signer.last_cancel = number,
            CommandKind::Close => signer.closes.push(count),
            CommandKind::Order => {}
        }
        Place { outbox: self.clone(), number, signer: key, kind, count, stays_until }
    }
}

impl Queue {
    fn queued(&mut self, place: &Place) -> &mut Queued {
        self.commands.get_mut(&place.number).expect("it stays until its place is dropped")
    }
}

impl Queued {
    fn send(&mut self, number: u64, signers: &mut HashMap<Key, Signer>, connection: &Connection) {
        let is_resent_order = self.is_strangers_order && self.copies > 0;
        if (is_resent_order || self.takes_back)
            && let Some(signer) = signers.get_mut(&self.signer)
        {
            self.is_overtaken |=
                is_resent_order && signer.has_overtaken(&self.signer, number, self.id);
            if self.is_overtaken {
                return;
            }
            if self.takes_back {
                signer.note_taking_back(&self.signer, number, self.id);
            }
        }
        self.answer = Some(connection.submit_encoded(self.request.clone(), self.wait_max));
        self.copies += 1;
    }
}

impl Place {
    #[cfg(test)]
    pub fn number(&self) -> u64 {
        self.number
    }

    /// Sees that this command is on `connection`, behind all earlier ones, and returns where its
    /// answer will come. That is `None` if the connection has ended, or the command is overtaken.
    pub fn send(&self, connection: &Connection) -> Option<oneshot::Receiver<Box<Response>>> {
        let queue = &mut *self.outbox.0.lock();
        if connection.is_closed() {
            return None;
        }
        if queue.connection.as_ref().is_none_or(|it| !it.is(connection)) {
            (queue.connection, queue.sent_through) = (Some(connection.clone()), 0);
        }
        if queue.sent_through < self.number {
            let unsent = queue.commands.range_mut(queue.sent_through + 1..=self.number);
            unsent
                .filter(|(_, it)| !it.is_shed)
                .for_each(|(number, it)| it.send(*number, &mut queue.signers, connection));
            queue.sent_through = self.number;
        }
        let own = queue.commands.get_mut(&self.number).expect("it stays while its place does");
        if std::mem::take(&mut own.is_shed) || own.answer.is_none() {
            own.send(self.number, &mut queue.signers, connection);
        }
        own.answer.take()
    }

    /// One copy was refused before it entered the log.
    pub fn refused(&self) {
        let queue = &mut *self.outbox.0.lock();
        let own = queue.queued(self);
        (own.copies, own.is_shed) = (own.copies - 1, true);
    }

    /// The ledger has given its final word, so no copy is in doubt.
    pub fn settled(&self) {
        self.outbox.0.lock().queued(self).copies = 0;
    }

    pub fn note_run(&self) {
        let queue = &mut *self.outbox.0.lock();
        queue.last_number_at_run = queue.last_number;
    }

    /// Whether any command has been answered in time since this one was submitted.
    pub fn has_another_run(&self) -> bool {
        self.outbox.0.lock().last_number_at_run >= self.number
    }

    pub fn is_overtaken(&self) -> bool {
        self.outbox.0.lock().queued(self).is_overtaken
    }

    pub fn may_have_run(&self) -> bool {
        self.outbox.0.lock().queued(self).copies > 0
    }

    /// Whether its signer has since submitted another command.
    pub fn is_followed(&self) -> bool {
        self.outbox.0.lock().signers[&self.signer].last_command > self.number
    }

    /// Whether it is no cancel, and its signer has since submitted one.
    pub fn is_followed_by_cancel(&self) -> bool {
        self.kind != CommandKind::Cancel
            && self.outbox.0.lock().signers[&self.signer].last_cancel > self.number
    }

    /// Says whether a copy may have entered the log. If none can have, no other is ever sent.
    pub fn leave(self) -> bool {
        let queue = &mut *self.outbox.0.lock();
        let in_doubt = queue.queued(&self).copies > 0;
        if !in_doubt {
            queue.commands.remove(&self.number);
        }
        in_doubt
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let queue = &mut *self.outbox.0.lock();
        let is_live = |it: &Queued| it.copies > 0 && !it.is_shed && !it.is_overtaken;
        match self
            .stays_until
            .filter(|_| queue.commands.get(&self.number).is_some_and(|it| is_live(it)))
        {
            Some(deadline) => _ = queue.abandoned.insert((deadline, self.number)),
            None => _ = queue.commands.remove(&self.number),
        }
        if let hash_map::Entry::Occupied(mut signer) = queue.signers.entry(self.signer) {
            let Signer { queued, closes, .. } = signer.get_mut();
            *queued -= 1;
            if self.kind == CommandKind::Close {
                let own = closes.iter().position(|it| *it == self.count);
                closes.swap_remove(own.expect("it was added"));
            }
            if signer.get().queued == 0 {
                signer.remove();
            }
        }
    }
}
