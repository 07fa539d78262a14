//! Commands between their arrival and their block. None enters the log with a bad signature.
//!
//! Connections take turns, and so do the signers on each connection. Queues are bounded, and the
//! busiest senders are refused first. Reporters and operators have a queue of their own, and so do
//! connections that have sent a bad signature, which get a small part of one core between them.
//!
//! A signer's commands on one connection stay in order as they pass through that queue. The connection
//! uses it until it has nothing left there, and what has been checked there joins the others at the back.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;
use host::Priority;
use ledger::Gate;
use wire::{Action, Key, LedgerId, Refusal, Signed, Stamp, Verified};

use super::Submission;
use crate::connection::Reply;
use crate::execute::Head;
use crate::fair::{self, Fifo, Line, Turns};
use crate::limits::{BLOCK_COMMAND_STEPS_MAX, SIDE_WAITING_BYTES_MAX, WAITING_BYTES_MAX};
use crate::metrics::Stage;
use crate::node::Node;

/// A signer may hold one part in this many of the room that its connection has left.
const SIGNER_SHARE: usize = 4;
/// While one batch is being checked, another starts only if this much waits: 32 single orders.
const BATCH_BYTES_MIN: usize = 7 << 10;
const BATCH_STEPS_MAX: usize = 128;
const BATCHES_MAX: usize = 12;
/// A single order is just under this long.
const COMMAND_BYTES_PER_STEP: usize = 256;
/// Checking pauses while this much is ready or being checked, so that waiting happens where senders take turns.
const READY_STEPS_MAX: usize = 4 * BLOCK_COMMAND_STEPS_MAX;
/// The rest after each batch from suspects.
const SUSPECTS_REST: Duration = Duration::from_millis(20);

/// A command that may go in a block.
pub struct Ready {
    pub command: Verified,
    pub reply: Reply,
    pub checked_at: u64,
}

pub struct Intake {
    node: Arc<Node>,
    urgent: Class,
    ordinary: Class,
    suspect: Class,
}

struct Class {
    capacity: usize,
    batches_max: usize,
    rest: Option<Duration>,
    priority: Priority,
    /// By connection, then by the signer that a command claims.
    waiting: Turns<u64, Turns<Key, Fifo<Waiting>>>,
    /// In order, so that one signer's commands stay in order.
    checking: FuturesOrdered<BoxFuture<'static, Vec<Result<Verified, Refusal>>>>,
    being_checked: VecDeque<Checking>,
    checking_steps: usize,
    /// Weighed in steps, where `waiting` is weighed in bytes.
    ready: Fifo<Ready>,
}

struct Waiting {
    call: Submission,
    is_urgent: bool,
}

struct Checking {
    reply: Reply,
    is_urgent: bool,
    steps: usize,
    began: u64,
}

impl Intake {
    pub fn new(node: Arc<Node>) -> Self {
        let batches = node.host.threads.parallelism().saturating_sub(1).clamp(1, BATCHES_MAX);
        // Orders give way, and locks do not: they are how a trader survives a crash.
        let at_venue = node.config.ledger == LedgerId::VENUE;
        let priority = if at_venue { Priority::Low } else { Priority::Normal };
        Self {
            node,
            urgent: Class::new(SIDE_WAITING_BYTES_MAX, 1, None, Priority::Normal),
            ordinary: Class::new(WAITING_BYTES_MAX, batches, None, priority),
            suspect: Class::new(SIDE_WAITING_BYTES_MAX, 1, Some(SUSPECTS_REST), Priority::Low),
        }
    }

    /// Queues a command, or refuses it.
    pub fn admit(&mut self, call: Submission, head: &Head, now: Stamp) {
        let (gate, command) = (&head.gate, &call.signed.command);
        let quorum = gate.check_quorum(&call.signed).and(gate.check_new_operators(&call.signed));
        // Only the ledger's receipts can answer a resend, which waits its turn like any trader's.
        let signers = if gate.may_have_run(&call.signed) { Ok(()) } else { quorum.clone() };
        if let Err(refusal) = gate.check(&call.signed, now).and(signers) {
            return call.reply.refuse(refusal);
        }
        let is_urgent = match command.action {
            Action::Report { .. } => head.privileged.contains(&command.signer),
            Action::Operate { .. } | Action::Propose { .. } => quorum.is_ok(),
            _ => false,
        };
        let connection = &call.reply.connection;
        let is_suspect =
            connection.is_suspect(call.arrived_at) || self.suspect.holds(connection.id);
        let class = if is_suspect { &mut self.suspect } else { self.class(is_urgent) };
        class.queue(Waiting { call, is_urgent });
    }

    fn class(&mut self, is_urgent: bool) -> &mut Class {
        if is_urgent { &mut self.urgent } else { &mut self.ordinary }
    }

    /// Starts as many checks as there is room for.
    pub fn start_checks(&mut self) {
        let now = self.node.now();
        // Suspects go first, or at full load they would never find room. They take very little.
        if !self.ordinary.is_full() {
            self.suspect.start_checks(&self.node, now);
        }
        self.urgent.start_checks(&self.node, now);
        self.ordinary.start_checks(&self.node, now);
        self.node.metrics.waiting_bytes.set(self.ordinary.waiting.weight() as i64);
    }

    /// Completes when some check has finished. Cancel-safe.
    pub async fn checked(&mut self) {
        std::future::poll_fn(|context| {
            let of_suspects = self.suspect.collect(&self.node, context);
            let mut any = !of_suspects.is_empty();
            for (call, verdict) in of_suspects {
                match verdict {
                    Ok(command) => self.class(call.is_urgent).adopt(call, command),
                    Err(refusal) => self.refuse(call.reply, refusal),
                }
            }
            let classes = [&mut self.urgent, &mut self.ordinary];
            let finished = classes.map(|class| class.collect(&self.node, context));
            let checked_at = self.node.now();
            for (Checking { reply, is_urgent, steps, .. }, verdict) in
                finished.into_iter().flatten()
            {
                any = true;
                match verdict {
                    Ok(command) => {
                        let ready = Ready { command, reply, checked_at };
                        self.class(is_urgent).ready.push((), ready, steps);
                    }
                    Err(refusal) => self.refuse(reply, refusal),
                }
            }
            if any { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }

    /// Refuses a command that failed its check. After a bad signature, all that its connection has
    /// waiting moves to the suspects' queue, ahead of what the connection sends next.
    fn refuse(&mut self, reply: Reply, refusal: Refusal) {
        if refusal == Refusal::BadSignature {
            reply.connection.suspect(self.node.now());
            for class in [&mut self.urgent, &mut self.ordinary] {
                let mut line = class.waiting.remove(&reply.connection.id).unwrap_or_default();
                fair::take(&mut line, usize::MAX).into_iter().for_each(|it| self.suspect.queue(it));
            }
        }
        reply.refuse(refusal);
    }

    /// How many steps [`take`](Self::take) has to choose from.
    pub fn ready_steps(&self, only_urgent: bool) -> usize {
        self.urgent.ready.weight() + if only_urgent { 0 } else { self.ordinary.ready.weight() }
    }

    /// The next block's commands, prices first.
    pub fn take(&mut self, only_urgent: bool) -> Vec<Ready> {
        let mut commands = fair::take(&mut self.urgent.ready, BLOCK_COMMAND_STEPS_MAX);
        if !only_urgent {
            commands.extend(fair::take(&mut self.ordinary.ready, BLOCK_COMMAND_STEPS_MAX));
        }
        commands
    }

    /// Everyone who is still waiting.
    pub fn into_replies(self) -> impl Iterator<Item = Reply> {
        self.node.metrics.waiting_bytes.set(0);
        [self.urgent, self.ordinary, self.suspect].into_iter().flat_map(|mut class| {
            let ready = fair::take(&mut class.ready, usize::MAX).into_iter().map(|it| it.reply);
            let waiting = fair::take(&mut class.waiting, usize::MAX).into_iter();
            let checking = class.being_checked.into_iter().map(|it| it.reply);
            ready.chain(checking).chain(waiting.map(|it| it.call.reply))
        })
    }
}

/// What a command counts as in a block. A long one counts for its length, which bounds a block's size.
fn steps_of(call: &Submission) -> usize {
    call.signed.command.action.steps().max(call.bytes.div_ceil(COMMAND_BYTES_PER_STEP))
}

/// The checks that are too costly for the leader's own task.
fn check_all(commands: Vec<Signed>) -> Vec<Result<Verified, Refusal>> {
    let check_grants = |it: Verified| Gate::check_grants(it.command()).map(|()| it);
    Verified::check_all(commands).into_iter().map(|it| it.and_then(check_grants)).collect()
}

impl Class {
    fn new(
        capacity: usize,
        batches_max: usize,
        rest: Option<Duration>,
        priority: Priority,
    ) -> Self {
        let (waiting, checking, being_checked, checking_steps, ready) = Default::default();
        Self {
            capacity,
            batches_max,
            rest,
            priority,
            waiting,
            checking,
            being_checked,
            checking_steps,
            ready,
        }
    }

    fn queue(&mut self, waiting: Waiting) {
        let call = &waiting.call;
        let (connection, signer) = (call.reply.connection.id, call.signed.command.signer);
        let line = self.waiting.line(&connection);
        let free = self.capacity.saturating_sub(self.waiting.weight());
        let room = fair::room(line.map_or(0, Line::weight), free);
        let of_signer = line.and_then(|line| line.line(&signer)).map_or(0, Line::weight);
        let bytes = call.bytes;
        if bytes + SIGNER_SHARE * of_signer > room {
            return call.reply.refuse(Refusal::Overloaded);
        }
        self.waiting.push((connection, (signer, ())), waiting, bytes);
    }

    /// Whether any command of `connection` is waiting or being checked here.
    fn holds(&self, connection: u64) -> bool {
        self.waiting.line(&connection).is_some()
            || self.being_checked.iter().any(|it| it.reply.connection.id == connection)
    }

    fn is_full(&self) -> bool {
        self.ready.weight() + self.checking_steps >= READY_STEPS_MAX
    }

    fn start_checks(&mut self, node: &Node, now: u64) {
        while self.waiting.weight() >= if self.checking.is_empty() { 1 } else { BATCH_BYTES_MIN }
            && self.checking.len() < self.batches_max
            && !self.is_full()
        {
            self.check_batch(node, now);
        }
    }

    fn check_batch(&mut self, node: &Node, now: u64) {
        let (mut commands, mut oldest, before) = (vec![], now, self.checking_steps);
        while self.checking_steps - before < BATCH_STEPS_MAX
            && let Some((Waiting { call, is_urgent }, _)) = self.waiting.pop()
        {
            oldest = oldest.min(call.arrived_at);
            let steps = steps_of(&call);
            self.expect(Checking { reply: call.reply, is_urgent, steps, began: now });
            commands.push(call.signed);
        }
        node.metrics.time(Stage::Queue, oldest, now);
        let (verdicts, rest) =
            (node.host.compute_at(self.priority, || check_all(commands)), self.rest);
        self.checking.push_back(Box::pin(async move {
            if let Some(rest) = rest {
                tokio::time::sleep(rest).await;
            }
            verdicts.await
        }));
    }

    fn expect(&mut self, call: Checking) {
        self.checking_steps += call.steps;
        self.being_checked.push_back(call);
    }

    /// Puts a command that was checked elsewhere behind all that are being checked here.
    fn adopt(&mut self, call: Checking, command: Verified) {
        self.expect(call);
        self.checking.push_back(Box::pin(std::future::ready(vec![Ok(command)])));
    }

    /// The verdicts of the batches that have finished.
    fn collect(
        &mut self,
        node: &Node,
        context: &mut Context<'_>,
    ) -> Vec<(Checking, Result<Verified, Refusal>)> {
        let mut finished = vec![];
        while let Poll::Ready(Some(verdicts)) = self.checking.poll_next_unpin(context) {
            node.metrics.time(Stage::SignatureCheck, self.being_checked[0].began, node.now());
            finished.extend(self.being_checked.drain(..verdicts.len()).zip(verdicts));
        }
        self.checking_steps -= finished.iter().map(|(call, _)| call.steps).sum::<usize>();
        finished
    }
}
