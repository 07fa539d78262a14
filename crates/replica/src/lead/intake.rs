//! Commands between their arrival and their block. None enters the log with a bad signature.
//!
//! Connections take turns, and so do the signers on each connection. Queues are bounded, and the
//! busiest senders are refused first. Reporters and operators have a queue of their own, and so do
//! connections that have sent a bad signature, which get a small part of one core between them.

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
use crate::execute::Head;
use crate::fair::{self, Fifo, Line, Turns};
use crate::limits::{BLOCK_COMMAND_BYTES_MAX, SIDE_WAITING_BYTES_MAX, WAITING_BYTES_MAX};
use crate::monitor::Stage;
use crate::node::Node;
use crate::serve::Reply;

/// A signer may hold one part in this many of the room that its connection has left.
const SIGNER_SHARE: usize = 4;
/// While one batch is being checked, another starts only if this much waits: 32 single orders.
const BATCH_BYTES_MIN: usize = 7 << 10;
const BATCH_BYTES_MAX: usize = 28 << 10;
const BATCHES_MAX: usize = 12;
/// Checking pauses while this much is ready, so that waiting happens where senders take turns.
const READY_BYTES_MAX: usize = 4 * BLOCK_COMMAND_BYTES_MAX;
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
    waiting: Turns<u64, Turns<Key, Fifo<Submission>>>,
    /// In order, so that one signer's commands stay in order.
    checking: FuturesOrdered<BoxFuture<'static, Vec<Result<Verified, Refusal>>>>,
    /// The reply, size and starting time of each command that is being checked.
    being_checked: std::collections::VecDeque<(Reply, usize, u64)>,
    ready: Fifo<Ready>,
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
        let quorum = gate.check_quorum(&call.signed);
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
        match is_urgent {
            _ if call.reply.connection.is_suspect(call.arrived_at) => self.suspect.queue(call),
            true => self.urgent.queue(call),
            false => self.ordinary.queue(call),
        }
    }

    /// Starts as many checks as there is room for.
    pub fn start_checks(&mut self) {
        let now = self.node.now();
        for class in [&mut self.urgent, &mut self.ordinary] {
            while let Some(mut batch) = class.next_batch() {
                let suspects = batch.extract_if(.., |call| call.reply.connection.is_suspect(now));
                suspects.for_each(|call| self.suspect.queue(call));
                class.check(&self.node, batch, now);
            }
        }
        if let Some(batch) = self.suspect.next_batch() {
            self.suspect.check(&self.node, batch, now);
        }
        self.node.metrics.waiting_bytes.set(self.ordinary.waiting.weight() as i64);
    }

    /// Completes when some check has finished. Cancel-safe.
    pub async fn checked(&mut self) {
        std::future::poll_fn(|context| {
            let classes = [&mut self.urgent, &mut self.ordinary, &mut self.suspect];
            let finished = classes.map(|class| class.collect(&self.node, context));
            if finished.contains(&true) { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }

    /// How much [`take`](Self::take) has to choose from.
    pub fn ready_bytes(&self, only_urgent: bool) -> usize {
        let others = self.ordinary.ready.weight() + self.suspect.ready.weight();
        self.urgent.ready.weight() + if only_urgent { 0 } else { others }
    }

    /// The next block's commands, prices first.
    pub fn take(&mut self, only_urgent: bool) -> Vec<Ready> {
        let mut commands = fair::take(&mut self.urgent.ready, BLOCK_COMMAND_BYTES_MAX);
        if !only_urgent {
            commands.extend(fair::take(&mut self.ordinary.ready, BLOCK_COMMAND_BYTES_MAX));
            commands.extend(fair::take(&mut self.suspect.ready, BATCH_BYTES_MAX));
        }
        commands
    }

    /// Everyone who is still waiting.
    pub fn into_replies(self) -> impl Iterator<Item = Reply> {
        self.node.metrics.waiting_bytes.set(0);
        [self.urgent, self.ordinary, self.suspect].into_iter().flat_map(|mut class| {
            let ready = fair::take(&mut class.ready, usize::MAX).into_iter().map(|it| it.reply);
            let waiting = fair::take(&mut class.waiting, usize::MAX).into_iter().map(|it| it.reply);
            ready.chain(class.being_checked.into_iter().map(|(reply, ..)| reply)).chain(waiting)
        })
    }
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
        let (waiting, checking, being_checked, ready) = Default::default();
        Self { capacity, batches_max, rest, priority, waiting, checking, being_checked, ready }
    }

    fn queue(&mut self, call: Submission) {
        let (connection, signer) = (call.reply.connection.id, call.signed.command.signer);
        let line = self.waiting.line(&connection);
        let free = self.capacity.saturating_sub(self.waiting.weight());
        let room = fair::room(line.map_or(0, Line::weight), free);
        let of_signer = line.and_then(|line| line.line(&signer)).map_or(0, Line::weight);
        let bytes = call.bytes;
        if bytes + SIGNER_SHARE * of_signer > room {
            return call.reply.refuse(Refusal::Overloaded);
        }
        self.waiting.push((connection, (signer, ())), call, bytes);
    }

    fn next_batch(&mut self) -> Option<Vec<Submission>> {
        let enough = if self.checking.is_empty() { 1 } else { BATCH_BYTES_MIN };
        let may_start = self.waiting.weight() >= enough
            && self.checking.len() < self.batches_max
            && self.ready.weight() < READY_BYTES_MAX;
        may_start.then(|| fair::take(&mut self.waiting, BATCH_BYTES_MAX))
    }

    fn check(&mut self, node: &Node, batch: Vec<Submission>, now: u64) {
        let Some(oldest) = batch.iter().map(|call| call.arrived_at).min() else { return };
        node.metrics.time(Stage::Queue, oldest, now);
        let split = |call: Submission| {
            self.being_checked.push_back((call.reply, call.bytes, now));
            call.signed
        };
        let commands: Vec<_> = batch.into_iter().map(split).collect();
        let (verdicts, rest) =
            (node.host.compute_at(self.priority, || check_all(commands)), self.rest);
        self.checking.push_back(Box::pin(async move {
            if let Some(rest) = rest {
                tokio::time::sleep(rest).await;
            }
            verdicts.await
        }));
    }

    /// Takes in the batches that have finished, and says whether there were any.
    fn collect(&mut self, node: &Node, context: &mut Context<'_>) -> bool {
        let mut any = false;
        while let Poll::Ready(Some(verdicts)) = self.checking.poll_next_unpin(context) {
            let now = node.now();
            node.metrics.time(Stage::SignatureCheck, self.being_checked[0].2, now);
            let calls = self.being_checked.drain(..verdicts.len());
            for (verdict, (reply, bytes, _)) in verdicts.into_iter().zip(calls) {
                match verdict {
                    Ok(command) => {
                        self.ready.push((), Ready { command, reply, checked_at: now }, bytes);
                    }
                    Err(refusal) => {
                        if refusal == Refusal::BadSignature {
                            reply.connection.suspect(now);
                        }
                        reply.refuse(refusal);
                    }
                }
            }
            any = true;
        }
        any
    }
}
