//! The unanswered commands of one connection, in the order that they were submitted.
//!
//! Each call waits and resends by itself, and calls wake in no set order. So a call never sends only
//! its own command: it first sends every earlier one that the present connection has not carried.
//! A call that is not being polled therefore holds up no other.
//!
//! A command whose call has ended may still be on its way, in a gateway or in the network. So it keeps
//! its place until its deadline, and a new connection carries it ahead of later ones.
//!
//! Each copy of a cancel tells the leader which of its signer's earlier orders were shed.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use wire::stream::Response;
use wire::{Action, Command, CommandKind, Key, OVERTAKEN_MAX, ShedOrder, Stamp};

use crate::Connection;
use crate::congestion::Trade;
use crate::overtaking::{Cancel, Numbered, ShedOrders};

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
    shed: ShedOrders,
    /// The deadlines and numbers of the commands that stay although their calls have ended.
    abandoned: BTreeSet<(Stamp, u64)>,
    /// What `last_number` was when a gateway last had a command run in time.
    last_number_at_run: u64,
}

struct Queued {
    request: Bytes,
    trade: Option<Trade>,
    /// The shed orders that it is to bar. They go back unless it gets a receipt.
    taken: Vec<Numbered>,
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
}

/// One command's place in the queue, until this is dropped.
pub(crate) struct Place<'a> {
    outbox: &'a Outbox,
    number: u64,
    signer: Key,
    is_cancel: bool,
    /// Its deadline, if it outlasts its call.
    stays_until: Option<Stamp>,
}

impl Outbox {
    /// Notes an order that was shed before it could join.
    pub fn note_shed(&self, signer: &Key, order: ShedOrder) {
        self.0.lock().note_shed(signer, order);
    }

    pub fn drop_expired(&self, now: Stamp) {
        let queue = &mut *self.0.lock();
        while let Some(&(deadline, number)) = queue.abandoned.first()
            && deadline < now
        {
            queue.abandoned.pop_first();
            if let Some(Queued { trade: Some(trade), taken, .. }) = queue.commands.remove(&number) {
                taken.into_iter().for_each(|it| queue.keep_shed(&trade.signer, it));
            }
        }
    }

    /// Queues `request`, which submits `command`.
    pub fn join(&self, command: &Command, request: Bytes, is_for_leader: bool) -> Place<'_> {
        let queue = &mut *self.0.lock();
        queue.last_number += 1;
        let (number, is_cancel) =
            (queue.last_number, CommandKind::of(&command.action) == CommandKind::Cancel);
        let signer = queue.signers.entry(command.signer).or_default();
        let trade =
            (is_for_leader && matches!(command.action, Action::Trade { .. })).then(|| Trade {
                signer: command.signer,
                order: ShedOrder::of(command),
                overtaken: command
                    .action
                    .takes_orders_back()
                    .then(|| (Cancel::of(command), vec![])),
                is_alone: signer.queued == 0,
            });
        let queued =
            Queued { request, trade, taken: vec![], answer: None, copies: 0, is_shed: false };
        queue.commands.insert(number, queued);
        (signer.queued, signer.last_command) = (signer.queued + 1, number);
        if is_cancel {
            signer.last_cancel = number;
        }
        Place { outbox: self, number, signer: command.signer, is_cancel, stays_until: None }
    }
}

impl Queue {
    fn note_shed(&mut self, signer: &Key, order: ShedOrder) {
        self.last_number += 1;
        self.keep_shed(signer, (self.last_number, order));
    }

    fn keep_shed(&mut self, signer: &Key, (number, order): Numbered) {
        self.shed.add(signer, number, order);
    }

    /// Leaves to its signer's next cancel whatever a command was to bar.
    fn give_back(&mut self, place: &Place) {
        let taken = self.commands.get_mut(&place.number).map(|it| std::mem::take(&mut it.taken));
        taken.into_iter().flatten().rev().for_each(|it| self.keep_shed(&place.signer, it));
    }

    fn queued(&mut self, place: &Place) -> &mut Queued {
        self.commands.get_mut(&place.number).expect("it stays until its place is dropped")
    }
}

impl Queued {
    fn send(&mut self, number: u64, shed: &mut ShedOrders, connection: &Connection) {
        let mut trade = self.trade.clone();
        if let Some(Trade { signer, overtaken: Some((cancel, orders)), .. }) = &mut trade {
            let most = OVERTAKEN_MAX - self.taken.iter().map(|it| it.1.weight()).sum::<usize>();
            self.taken.extend(shed.take(signer, number, cancel, most).orders);
            orders.extend(self.taken.iter().map(|it| it.1.clone()));
        }
        self.answer = Some(connection.submit_encoded(self.request.clone(), trade));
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
            for (number, queued) in unsent.filter(|(_, it)| !it.is_shed) {
                queued.send(*number, &mut queue.shed, connection);
            }
            queue.sent_through = self.number;
        }
        let own = queue.commands.get_mut(&self.number).expect("it stays while its place does");
        if std::mem::take(&mut own.is_shed) || own.answer.is_none() {
            own.send(self.number, &mut queue.shed, connection);
        }
        own.answer.take()
    }

    /// One copy was refused before it entered the log.
    pub fn refused(&self) {
        let queue = &mut *self.outbox.0.lock();
        let own = queue.queued(self);
        (own.copies, own.is_shed) = (own.copies - 1, true);
    }

    /// It was shed. So its signer's next cancel must bar it, and whatever it was to bar itself.
    pub fn note_shed(&self) {
        let queue = &mut *self.outbox.0.lock();
        queue.give_back(self);
        if let Some(order) = queue.queued(self).trade.as_ref().and_then(|it| it.order.clone()) {
            queue.keep_shed(&self.signer, (self.number, order));
        }
    }

    /// The ledger has given its final word, so no copy is in doubt.
    pub fn settled(&self) {
        let queue = &mut *self.outbox.0.lock();
        let own = queue.queued(self);
        (own.copies, own.taken) = (0, vec![]);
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
        !self.is_cancel && self.outbox.0.lock().signers[&self.signer].last_cancel > self.number
    }

    /// Says whether a copy may have entered the log. If none can have, no other is ever sent.
    pub fn leave(self) -> bool {
        let queue = &mut *self.outbox.0.lock();
        let in_doubt = queue.queued(&self).copies > 0;
        if !in_doubt {
            queue.give_back(&self);
            queue.commands.remove(&self.number);
        }
        in_doubt
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let queue = &mut *self.outbox.0.lock();
        queue.give_back(self);
        let is_live = |it: &Queued| it.copies > 0 && !it.is_shed;
        match self.stays_until.filter(|_| queue.commands.get(&self.number).is_some_and(is_live)) {
            Some(deadline) => _ = queue.abandoned.insert((deadline, self.number)),
            None => _ = queue.commands.remove(&self.number),
        }
        if let Entry::Occupied(mut signer) = queue.signers.entry(self.signer) {
            signer.get_mut().queued -= 1;
            if signer.get().queued == 0 {
                signer.remove();
            }
        }
    }
}
