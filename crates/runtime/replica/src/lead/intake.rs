//! Commands between their arrival and their block. None enters the log with a bad signature.
//!
//! They wait for their signature check, and then for a block, and [`Senders`] take turns at both.
//! The space is bounded, and the busiest senders are refused first. Cancels have space of their own,
//! so no flood of orders can shut one out. Reporters and operators have queues of their own.
//!
//! Signatures are checked on a pool of threads. But while commands are few, they wait until their
//! block is due, and are then checked as one batch on the leader's own task, which wakes nobody.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use host::{Pending, Priority, share};
use ledger::Gate;
use wire::{Action, Key, Refusal, Signed, Stamp, Verified};

use super::Submission;
use super::governor::Class;
use super::logged::Logged;
use super::senders::{Kind, Senders, Ticket};
use crate::connection::{Connection, Reply};
use crate::execute::Head;
use crate::limits::{
    CANCEL_BYTES_ASSURED, JUNK_COST, PRIVILEGED_WAITING_BYTES_MAX, WAITING_BYTES_MAX,
};
use crate::metrics::Stage;
use crate::node::Node;

/// A signer may hold one part in this many of the room that its connection has left.
const SIGNER_SHARE: usize = 4;
/// With half of the room taken, the busiest signers are about to be refused.
const PRESSURE_BYTES: f64 = (WAITING_BYTES_MAX / 2) as f64;
/// Another batch starts only if this much waits for each that is running: 32 single orders. So the
/// more processors the checks take, the larger and cheaper their batches are.
const BATCH_BYTES_MIN: usize = 7 << 10;
/// About 20 commands, which take less than a commit to check.
const IN_PLACE_BYTES_MAX: usize = 4 << 10;
/// After a larger batch, or a bad command, everything goes to the pool for this many microseconds.
const POOL_TIME: u64 = 100_000;
/// A larger batch is hardly cheaper for each signature, and this one takes two milliseconds.
const BATCH_STEPS_MAX: usize = 256;
const BATCHES_MAX: usize = 12;
/// A batch spends most of its time waiting: for a processor, for earlier batches, and to be collected.
/// With only one for each thread, a small machine's pool idles while commands queue.
const BATCHES_PER_THREAD: usize = 3;
const BATCH_BYTES_MAX: usize = BATCH_STEPS_MAX * COMMAND_BYTES_PER_STEP;
/// A long command counts a step for each this many bytes, which bounds a block's size. A single
/// order is just under it.
const COMMAND_BYTES_PER_STEP: usize = 256;

/// Commands stay boxed on the leader's task, which would otherwise copy each many times.
type Batch = Vec<Box<Signed>>;
type Verdict = Result<Box<Verified>, Refusal>;

/// A command that may go in a block.
pub struct Ready {
    pub command: Box<Verified>,
    pub reply: Reply,
    pub checked_at: u64,
}

pub struct Intake {
    node: Arc<Node>,
    privileged: Pipeline,
    traders: Pipeline,
    logged: Logged,
}

struct Pipeline {
    /// For each [`Kind`], over `unchecked` and `ready`.
    capacity: usize,
    batches_max: usize,
    unchecked: Senders<Unchecked>,
    /// Connections whose commands are not checked until they have waited for their junk.
    paused: Vec<Arc<Connection>>,
    /// In order, so that one signer's commands stay in order.
    batches: FuturesOrdered<Pending<Vec<Verdict>>>,
    checking: VecDeque<Checking>,
    ready: Senders<Ready>,
    /// Until then, nothing is checked in place.
    pool_until: u64,
    /// Whether `unchecked` has commands that wait to be checked in place.
    has_deferred: bool,
}

struct Unchecked {
    call: Submission,
    /// When it is no longer worth its check. Overload must not spend every check on dead orders.
    shed_at: u64,
}

struct Checking {
    ticket: Ticket,
    reply: Reply,
    began: u64,
}

impl Intake {
    pub fn new(node: Arc<Node>) -> Self {
        let batches = BATCHES_MAX.min(BATCHES_PER_THREAD * node.host.threads.parallelism());
        Self {
            logged: Logged::new(node.host.random.u64()),
            node,
            privileged: Pipeline::new(PRIVILEGED_WAITING_BYTES_MAX, 1),
            traders: Pipeline::new(WAITING_BYTES_MAX, batches),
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
        let mut ticket = Ticket {
            sender: (call.reply.connection.id, command.signer),
            kind: if command.action.reduces_risk() { Kind::Cancel } else { Kind::Order },
            bytes: call.bytes,
            steps: command.action.steps().max(call.bytes.div_ceil(COMMAND_BYTES_PER_STEP)),
        };
        // Anyone can replay commands from the records. They cannot run again, so they wait together,
        // and never ahead of what their signers send now.
        if command.deadline < now || self.logged.contains(command) {
            (ticket.sender.1, ticket.kind) = (Key([0; 32]), Kind::Order);
            return self.traders.admit(ticket, Unchecked { call, shed_at: u64::MAX });
        }
        let shed_at = self.node.now().saturating_add(command.deadline.since(now).0);
        let is_privileged = match command.action {
            Action::Report { .. } => head.privileged.contains(&command.signer),
            Action::Operate { .. } | Action::Propose { .. } => quorum.is_ok(),
            _ => false,
        };
        if is_privileged { &mut self.privileged } else { &mut self.traders }
            .admit(ticket, Unchecked { call, shed_at });
    }

    /// Starts as many checks as there is room for.
    pub fn start_checks(&mut self) {
        self.privileged.start_checks(&self.node);
        self.traders.start_checks(&self.node);
        let waiting = self.traders.unchecked.bytes() + self.traders.ready.bytes();
        self.node.metrics.waiting_bytes.set(waiting as i64);
    }

    /// Checks the commands that waited for their block to be due, and says whether there were any.
    pub fn check_deferred(&mut self) -> bool {
        self.privileged.check_deferred(&self.node) | self.traders.check_deferred(&self.node)
    }

    /// Completes when some check has finished. Cancel-safe.
    pub async fn checked(&mut self) {
        std::future::poll_fn(|context| {
            let pipelines = [&mut self.privileged, &mut self.traders];
            let finished = pipelines.map(|it| it.collect(&self.node, context));
            if finished.contains(&true) { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }

    /// Whether [`checked`](Self::checked) will complete for traders' commands.
    pub fn is_checking(&self) -> bool {
        !self.traders.batches.is_empty()
    }

    /// How near traders' commands are to being refused for want of room in blocks, from 0 to 1.
    pub fn pressure(&self) -> f64 {
        (self.traders.ready.bytes() as f64 / PRESSURE_BYTES).min(1.0)
    }

    pub fn has_privileged(&self) -> bool {
        self.privileged.has_commands()
    }

    pub fn has_traders(&self) -> bool {
        self.traders.has_commands()
    }

    /// The next command of `class`.
    pub fn take(&mut self, class: Class) -> Option<(Ticket, Ready)> {
        let taken = match class {
            Class::Prices => self.privileged.ready.pop(Kind::Order),
            Class::Cancels => self.traders.ready.pop(Kind::Cancel),
            Class::Orders => self.traders.ready.pop(Kind::Order),
            Class::Proofs | Class::Backlog | Class::Background => None,
        };
        taken.inspect(|(_, ready)| self.logged.insert(ready.command.command()))
    }

    /// Makes the sender of a command wait for the `steps` that it turned out to cause.
    pub fn charge(&mut self, ticket: Ticket, steps: usize) {
        self.traders.ready.charge(ticket, steps);
    }

    /// Everyone who is still waiting.
    pub fn into_replies(self) -> impl Iterator<Item = Reply> {
        self.node.metrics.waiting_bytes.set(0);
        [self.privileged, self.traders].into_iter().flat_map(|pipeline| {
            let ready = pipeline.ready.into_commands().map(|it| it.reply);
            let checking = pipeline.checking.into_iter().map(|it| it.reply);
            ready.chain(checking).chain(pipeline.unchecked.into_commands().map(|it| it.call.reply))
        })
    }
}

/// The checks that are too costly for the leader's own task.
fn check_all(commands: Batch) -> Vec<Verdict> {
    let check_grants = |it: Verified| Gate::check_grants(it.command()).map(|()| Box::new(it));
    let commands = commands.into_iter().map(|it| *it).collect();
    Verified::check_all(commands).into_iter().map(|it| it.and_then(check_grants)).collect()
}

impl Pipeline {
    fn new(capacity: usize, batches_max: usize) -> Self {
        Self {
            capacity,
            batches_max,
            unchecked: Senders::default(),
            paused: vec![],
            batches: FuturesOrdered::new(),
            checking: VecDeque::new(),
            ready: Senders::default(),
            pool_until: 0,
            has_deferred: false,
        }
    }

    fn has_commands(&self) -> bool {
        self.has_deferred || self.ready.bytes() > 0
    }

    fn admit(&mut self, ticket: Ticket, command: Unchecked) {
        if self.has_room(&ticket) {
            self.unchecked.push(ticket, command);
        } else {
            command.call.reply.refuse(Refusal::Overloaded);
        }
    }

    fn has_room(&self, Ticket { sender, kind, bytes, .. }: &Ticket) -> bool {
        let (early, late) = (self.unchecked.held(sender, *kind), self.ready.held(sender, *kind));
        let free = self.capacity.saturating_sub(early.in_all + late.in_all);
        let by_connection = early.by_connection + late.by_connection;
        let by_signer = early.by_signer + late.by_signer;
        bytes + SIGNER_SHARE * by_signer <= share::room(by_connection, free)
            || (*kind == Kind::Cancel && by_connection + bytes <= CANCEL_BYTES_ASSURED)
    }

    fn start_checks(&mut self, node: &Node) {
        for connection in self.paused.extract_if(.., |it| !it.junk.is_spent()) {
            self.unchecked.resume(connection.id);
        }
        let now = node.now();
        if self.unchecked.bytes() > IN_PLACE_BYTES_MAX {
            self.pool_until = now + POOL_TIME;
        }
        self.has_deferred =
            now >= self.pool_until && self.batches.is_empty() && self.unchecked.has_turns();
        while !self.has_deferred
            && self.unchecked.has_turns()
            && self.unchecked.bytes() >= BATCH_BYTES_MAX.min(self.batches.len() * BATCH_BYTES_MIN)
            && self.batches.len() < self.batches_max
        {
            let Some(commands) = self.next_batch(node) else { continue };
            // On a machine that is short of processors, new orders wait for the work already taken on.
            let has_orders =
                commands.iter().any(|it| matches!(it.command.action, Action::Trade { .. }));
            let priority = if has_orders { Priority::Low } else { Priority::Normal };
            self.batches.push_back(node.host.compute_at(priority, || check_all(commands)));
        }
    }

    fn check_deferred(&mut self, node: &Node) -> bool {
        let had_deferred = std::mem::take(&mut self.has_deferred);
        if had_deferred && let Some(commands) = self.next_batch(node) {
            self.judge(check_all(commands), node);
        }
        had_deferred
    }

    /// Moves commands from `unchecked` to `checking`.
    fn next_batch(&mut self, node: &Node) -> Option<Batch> {
        let began = node.now();
        let (mut commands, mut oldest, mut steps) = (vec![], began, [0, 0]);
        while steps[0] + steps[1] < BATCH_STEPS_MAX {
            let is_cancels_turn = steps[Kind::Cancel as usize] <= steps[Kind::Order as usize];
            let mut kinds = [Kind::Order, Kind::Cancel];
            kinds.rotate_left(is_cancels_turn.into());
            let next = kinds.into_iter().find_map(|kind| self.unchecked.pop(kind));
            let Some((ticket, Unchecked { call, shed_at })) = next else { break };
            if began > shed_at {
                // Only the log could say that it never ran, since it may be a resend.
                call.reply.refuse(Refusal::Overloaded);
                continue;
            }
            oldest = oldest.min(call.arrived_at);
            steps[ticket.kind as usize] += ticket.steps;
            self.checking.push_back(Checking { ticket, reply: call.reply, began });
            commands.push(call.signed);
        }
        if commands.is_empty() {
            return None;
        }
        node.metrics.time(Stage::Queue, oldest, began);
        Some(commands)
    }

    /// Takes the verdicts of the batches that have finished, and says whether there were any.
    fn collect(&mut self, node: &Node, context: &mut Context<'_>) -> bool {
        let before = self.batches.len();
        while let Poll::Ready(Some(verdicts)) = self.batches.poll_next_unpin(context) {
            self.judge(verdicts, node);
        }
        self.batches.len() < before
    }

    /// Takes the verdicts of the oldest batch.
    fn judge(&mut self, verdicts: Vec<Verdict>, node: &Node) {
        let checked_at = node.now();
        node.metrics.time(Stage::SignatureCheck, self.checking[0].began, checked_at);
        for verdict in verdicts {
            let Checking { ticket, reply, .. } = self.checking.pop_front().expect("one each");
            match verdict {
                Ok(command) => self.ready.push(ticket, Ready { command, reply, checked_at }),
                Err(refusal) => {
                    self.pool_until = checked_at + POOL_TIME;
                    self.refuse(reply, refusal);
                }
            }
        }
    }

    fn refuse(&mut self, reply: Reply, refusal: Refusal) {
        let connection = &reply.connection;
        if refusal == Refusal::BadSignature {
            connection.junk.charge_junk(JUNK_COST);
            if connection.junk.is_spent() && self.unchecked.pause(connection.id) {
                self.paused.push(connection.clone());
            }
        }
        reply.refuse(refusal);
    }
}
