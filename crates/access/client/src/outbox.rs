//! The unanswered commands of one connection, in the order that they were submitted.
//!
//! Each call waits and resends by itself, and calls wake in no set order. So a call never sends only
//! its own command: it first sends every earlier one that the present connection has not carried.
//! A call that is not being polled therefore holds up no other.
//!
//! A command whose call has ended may still be on its way, in a gateway or in the network. So it keeps
//! its place until its deadline, and a new connection carries it ahead of later ones.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use wire::stream::Response;
use wire::{Command, CommandKind, Key, Stamp};

use crate::Connection;

/// How long an order may wait for a narrow path, or for a server that reads slowly.
const WAIT_MAX: Duration = Duration::from_micros(admission::shedding::WAIT_MAX);

#[derive(Default)]
pub(crate) struct Outbox(Mutex<Queue>);

#[derive(Default)]
struct Queue {
    /// By number, from 1.
    commands: BTreeMap<u64, Queued>,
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
    /// If the connection may shed it.
    wait_max: Option<Duration>,
    /// The answer to the latest copy, until its own call takes it.
    answer: Option<oneshot::Receiver<Response>>,
    /// The copies that were sent and may have entered the log.
    copies: u32,
    /// Whether the ledger shed it. Only its own call may then send it again.
    is_shed: bool,
}

#[derive(Default)]
struct Signer {
    queued: usize,
    last_command: u64,
    last_cancel: u64,
    /// The counts in the request ids of its closes.
    closes: Vec<u64>,
}

/// One command's place in the queue, until this is dropped.
pub(crate) struct Place<'a> {
    outbox: &'a Outbox,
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

    pub fn drop_expired(&self, now: Stamp) {
        let queue = &mut *self.0.lock();
        while let Some(&(deadline, number)) = queue.abandoned.first()
            && deadline < now
        {
            queue.abandoned.pop_first();
            queue.commands.remove(&number);
        }
    }

    /// Queues `request`, which submits `command`.
    pub fn join(&self, command: &Command, request: Bytes) -> Place<'_> {
        let queue = &mut *self.0.lock();
        queue.last_number += 1;
        let (number, kind) = (queue.last_number, CommandKind::of(&command.action));
        let (signer, count) =
            (queue.signers.entry(command.signer).or_default(), command.request.count());
        // A signer's only command may wait twice as long, and so outlasts a flood.
        let wait_max =
            command.action.has_orders().then(|| WAIT_MAX * (1 + u32::from(signer.queued == 0)));
        let queued = Queued { request, wait_max, answer: None, copies: 0, is_shed: false };
        queue.commands.insert(number, queued);
        (signer.queued, signer.last_command) = (signer.queued + 1, number);
        match kind {
            CommandKind::Cancel => signer.last_cancel = number,
            CommandKind::Close => signer.closes.push(count),
            CommandKind::Order => {}
        }
        Place { outbox: self, number, signer: command.signer, kind, count, stays_until: None }
    }
}

impl Queue {
    fn queued(&mut self, place: &Place) -> &mut Queued {
        self.commands.get_mut(&place.number).expect("it stays until its place is dropped")
    }
}

impl Queued {
    fn send(&mut self, connection: &Connection) {
        self.answer = Some(connection.submit_encoded(self.request.clone(), self.wait_max));
        self.copies += 1;
    }
}

impl Place<'_> {
    /// Keeps this command until its `deadline` if its call ends while a copy may be on its way.
    pub fn stay_until(&mut self, deadline: Stamp) {
        self.stays_until = Some(deadline);
    }

    /// Sees that this command is on `connection`, behind all earlier ones, and returns where its
    /// answer will come. That is `None` if the connection has ended.
    pub fn send(&self, connection: &Connection) -> Option<oneshot::Receiver<Response>> {
        let queue = &mut *self.outbox.0.lock();
        if connection.is_closed() {
            return None;
        }
        if queue.connection.as_ref().is_none_or(|it| !it.is(connection)) {
            (queue.connection, queue.sent_through) = (Some(connection.clone()), 0);
        }
        if queue.sent_through < self.number {
            let unsent = queue.commands.range_mut(queue.sent_through + 1..=self.number);
            unsent.filter(|(_, it)| !it.is_shed).for_each(|(_, it)| it.send(connection));
            queue.sent_through = self.number;
        }
        let own = queue.commands.get_mut(&self.number).expect("it stays while its place does");
        if std::mem::take(&mut own.is_shed) || own.answer.is_none() {
            own.send(connection);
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

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let queue = &mut *self.outbox.0.lock();
        let is_live = |it: &Queued| it.copies > 0 && !it.is_shed;
        match self.stays_until.filter(|_| queue.commands.get(&self.number).is_some_and(is_live)) {
            Some(deadline) => _ = queue.abandoned.insert((deadline, self.number)),
            None => _ = queue.commands.remove(&self.number),
        }
        if let Entry::Occupied(mut signer) = queue.signers.entry(self.signer) {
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
