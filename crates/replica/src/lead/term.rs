//! One term of leadership: when to cut a block, what goes in it, and who hears its receipts.
//!
//! Whatever is ready is proposed at once, unless [`Spacing`] says that blocks have been coming too fast.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use consensus::Seat;
use ledger::CheckedBlock;
use tokio::time::{Instant, sleep};
use wire::stream::Response;
use wire::{Certificate, Height, LedgerId, Operation, Refusal, Span, Stamp, Version};

use super::allowance::Allowance;
use super::inboxes::Inboxes;
use super::intake::Intake;
use super::laggards::Laggards;
use super::pacing::Pacing;
use super::spacing::Spacing;
use super::{Inputs, News, RelayCall, Verdict};
use crate::connection::Reply;
use crate::execute::{Executed, Head, Rechecks};
use crate::limits::BLOCK_COMMAND_STEPS_MAX;
use crate::metrics::Stage;
use crate::node::Node;
use crate::peers::Note;

/// Bounds on what awaits its commit.
const UNCOMMITTED_BLOCKS_MAX: usize = 256;
const UNCOMMITTED_BYTES_MAX: usize = 8 << 20;
/// Bounds on what has committed and waits for execution, where proofs and prices cannot overtake it.
/// It must outlast a slow commit, or execution runs dry while the next block is being synced.
const UNEXECUTED_BLOCKS_MAX: usize = 32;
const UNEXECUTED_STEPS_MAX: usize = 3 * BLOCK_COMMAND_STEPS_MAX;
/// Microseconds before a leader that cannot keep up hands over, in case none of the five can.
const TENURE_MIN: u64 = 10_000_000;
/// How many commands are admitted between two looks at everything else.
const ADMIT_AT_ONCE: usize = 256;

pub struct Term {
    node: Arc<Node>,
    rechecks: Arc<Rechecks>,
    number: u64,
    head: Head,
    pacing: Pacing,
    intake: Intake,
    inboxes: Inboxes,
    laggards: Laggards,
    handovers: Vec<Certificate>,
    /// Blocks that are proposed and not executed, of which the first `committed` have committed.
    flights: VecDeque<Flight>,
    committed: usize,
    blocks_cut: u64,
    spacing: Spacing,
    allowance: Allowance,
    /// When the oldest proof that waits for a block was checked.
    proof_checked_at: Option<u64>,
    /// Links that were fresh under the last leader. Until they are again, orders would be refused
    /// for no good reason, so they are held for a moment.
    awaited: Vec<LedgerId>,
    hold_until: u64,
    stay_until: u64,
}

struct Flight {
    replies: Vec<Reply>,
    height: Height,
    bytes: usize,
    /// The steps of its commands, and those that it allows for background work.
    steps: usize,
    allowance: u32,
    proposed_at: u64,
    /// How long its commit took, once it has committed.
    round_trip: Span,
}

impl Term {
    pub fn new(
        node: Arc<Node>,
        rechecks: Arc<Rechecks>,
        number: u64,
        head: Head,
        pacing: Pacing,
    ) -> Self {
        let at_venue = node.config.ledger == LedgerId::VENUE;
        let fresh = head.links.iter().filter(|link| at_venue && link.bound(&head.block).fresh);
        Self {
            laggards: Laggards::new(pacing.stamp(node.now())),
            awaited: fresh.map(|link| link.peer()).collect(),
            hold_until: node.now() + node.protocol().stale_after.0 / 4,
            stay_until: node.now() + TENURE_MIN,
            intake: Intake::new(node.clone()),
            inboxes: Inboxes::new(&head.links),
            handovers: vec![],
            flights: VecDeque::new(),
            committed: 0,
            blocks_cut: 0,
            spacing: Spacing::new(node.config.ledger),
            allowance: Allowance::default(),
            proof_checked_at: None,
            node,
            rechecks,
            number,
            head,
            pacing,
        }
    }

    /// Leads until a block cannot be proposed. Cancel-safe.
    pub async fn run(&mut self, inputs: &mut Inputs) {
        let (mut alarm, mut alarm_at) = (pin!(sleep(Duration::ZERO)), None);
        let mut commands = Vec::with_capacity(ADMIT_AT_ONCE);
        loop {
            // Whatever has already arrived shares a block.
            while let Ok(news) = inputs.news.try_recv() {
                self.learn(news);
            }
            for _ in 0..inputs.relays.len() {
                inputs.relays.try_recv().into_iter().for_each(|call| self.answer_relay(call));
            }
            self.intake.start_checks();
            let now = self.node.now();
            let due = self.next_cut(now);
            if due.is_some_and(|due| due <= now) {
                match self.cut(now) {
                    Ok(()) => continue,
                    Err(refusal) => return tracing::info!(%refusal, "no longer leading"),
                }
            }
            if let Some(due) = due.filter(|due| alarm_at.is_none_or(|at| *due < at)) {
                alarm.as_mut().reset(Instant::now() + Duration::from_micros(due - now));
                alarm_at = Some(due);
            }
            tokio::select! {
                Some(news) = inputs.news.recv() => self.learn(news),
                Some(call) = inputs.relays.recv() => self.answer_relay(call),
                () = self.intake.checked() => {}
                1.. = inputs.commands.recv_many(&mut commands, ADMIT_AT_ONCE) => {
                    let stamp = self.pacing.stamp(self.node.now());
                    commands.drain(..).for_each(|call| self.intake.admit(call, &self.head, stamp));
                }
                () = &mut alarm, if alarm_at.is_some() => alarm_at = None,
            }
        }
    }

    /// Sends everyone who is still waiting to the next leader. A resend there is safe.
    pub fn end(self) {
        let proposed = self.flights.into_iter().flat_map(|flight| flight.replies);
        let refusal = self.node.not_leader();
        proposed.chain(self.intake.into_replies()).for_each(|it| it.refuse(refusal.clone()));
    }

    /// Whether traders' commands must wait. While the followers lag, or a backlog at the venue does,
    /// only the blocks that raise the height take any: enough to cancel by, and few enough to catch up.
    fn is_holding(&self, now: u64) -> bool {
        let raises = self.pacing.raise_due().is_some_and(|due| due <= now);
        let drains_late = self.node.config.ledger == LedgerId::VENUE && self.inboxes.are_late();
        (!self.awaited.is_empty() && now < self.hold_until)
            || (!raises && (drains_late || self.laggards.are_too_many()))
    }

    /// When the next block is due, unless it must wait for a commit or an execution.
    fn next_cut(&self, now: u64) -> Option<u64> {
        let unexecuted = self.flights.range(..self.committed);
        let uncommitted = self.flights.range(self.committed..);
        if self.committed >= UNEXECUTED_BLOCKS_MAX
            || unexecuted.map(|flight| flight.steps).sum::<usize>() >= UNEXECUTED_STEPS_MAX
            || uncommitted.len() >= UNCOMMITTED_BLOCKS_MAX
            || uncommitted.clone().map(|flight| flight.bytes).sum::<usize>()
                >= UNCOMMITTED_BYTES_MAX
        {
            return None;
        }
        let ready = self.intake.ready_steps(self.is_holding(now)) + self.inboxes.ready_steps();
        let is_needed = self.blocks_cut == 0 || self.head.has_work || !self.handovers.is_empty();
        let is_full = ready >= BLOCK_COMMAND_STEPS_MAX;
        let spaced = self.spacing.due(is_full, uncommitted.len(), self.committed);
        if is_needed && self.flights.is_empty() {
            Some(now)
        } else if ready > 0 {
            Some(spaced)
        } else {
            // Background work does not wait for a commit, which may be a long round trip away.
            let work_due = self.head.has_work.then(|| spaced.max(self.allowance.full_at()));
            self.pacing.raise_due().into_iter().chain(work_due).min()
        }
    }

    fn cut(&mut self, now: u64) -> Result<(), consensus::Refusal> {
        self.blocks_cut += 1;
        let ready = self.intake.take(self.is_holding(now));
        let oldest = ready.first().map(|it| it.checked_at).into_iter();
        if let Some(oldest) = oldest.chain(self.proof_checked_at.take()).min() {
            self.node.metrics.time(Stage::BlockWait, oldest, now);
        }
        let steps = ready.iter().map(|it| it.command.command().action.steps()).sum();
        let (commands, replies) = ready.into_iter().map(|it| (Ok(it.command), it.reply)).unzip();
        if self.pacing.raise_due().is_some_and(|due| due <= now) {
            self.read_wall_clocks(now);
        }
        let (stamp, height) = self.pacing.next(now);
        let handovers = std::mem::take(&mut self.handovers);
        let proofs = self.inboxes.take(self.blocks_cut, now);
        let (version, allowance) = (Version::CURRENT, self.allowance.grant(now));
        let clock_offset = self.pacing.clock.offset();
        let block = CheckedBlock {
            version,
            stamp,
            height,
            allowance,
            clock_offset,
            handovers,
            proofs,
            commands,
        };
        let bytes = self.rechecks.expect_own(block);
        let (proposed_at, round_trip) = (now, Span(0));
        self.flights.push_back(Flight {
            replies,
            height,
            bytes: bytes.len(),
            steps,
            allowance,
            proposed_at,
            round_trip,
        });
        self.spacing.cut(now);
        self.node.consensus.propose(self.number, bytes)
    }

    fn read_wall_clocks(&mut self, asked_at: u64) {
        let wall = Stamp(self.node.host.clock.wall_micros());
        self.pacing.clock.hear(self.node.config.replica.0, wall, asked_at, self.node.now());
        Note::AskClock { term: self.number, asked_at }.broadcast(&self.node);
    }

    fn answer_relay(&mut self, call: RelayCall) {
        let began = self.node.now();
        let admit = |proof: Box<_>| self.inboxes.admit(&self.head, self.node.protocol(), *proof);
        let admitted = call.proof.map_or(Ok(false), admit);
        let (now, is_news) = (self.node.now(), admitted == Ok(true));
        if is_news {
            self.node.metrics.time(Stage::ProofCheck, began, now);
            self.proof_checked_at.get_or_insert(now);
        }
        let cursor = admitted.and_then(|_| self.inboxes.cursor(call.source, call.lane));
        _ = call.verdict.send(Verdict { cursor, wasted: (!is_news).then(|| now - began) });
    }

    fn learn(&mut self, news: News) {
        match news {
            News::Committed(position) if position.term == self.number => {
                let (flight, now) = (&mut self.flights[self.committed], self.node.now());
                flight.round_trip = Span(now - flight.proposed_at);
                self.node.metrics.time(Stage::Replication, flight.proposed_at, now);
                self.pacing.committed(flight.height, now);
                self.committed += 1;
                self.inboxes.committed();
            }
            News::Executed(block) if block.head.block.term == self.number => self.finish(&block),
            News::Uncommitted(block) if block.head.block.term == self.number => {
                let ahead = block.head.block.number - self.head.block.number;
                if let Some(flight) = self.flights.get_mut(ahead as usize - 1) {
                    send_receipts(std::mem::take(&mut flight.replies), &block);
                }
            }
            News::Clogged if self.node.now() >= self.stay_until => {
                self.stay_until = self.node.now() + TENURE_MIN;
                self.hand_over(None, "this replica cannot keep up");
            }
            News::Clock { term, from, wall, asked_at } if term == self.number => {
                self.pacing.clock.hear(from, wall, asked_at, self.node.now())
            }
            News::Reached { from, stamp } => {
                self.laggards.hear(from, stamp, self.pacing.stamp(self.node.now()))
            }
            News::Handover(certificate) => self.handovers.push(*certificate),
            _ => {}
        }
    }

    fn finish(&mut self, block: &Executed) {
        let flight = self.flights.pop_front().expect("this term's blocks were cut here");
        self.committed -= 1;
        self.allowance.refund(flight.allowance, block.work.background);
        self.spacing.executed(block.took, self.laggards.slip().0);
        let now = self.pacing.stamp(self.node.now());
        self.laggards.executed(block.head.block.stamp, flight.round_trip, now);
        match self.node.require_sound() {
            Ok(()) => send_receipts(flight.replies, block),
            Err(refusal) => flight.replies.iter().for_each(|reply| reply.refuse(refusal.clone())),
        }
        self.head = block.head.clone();
        self.inboxes.executed(self.blocks_cut - self.flights.len() as u64, &self.head.links);
        if !self.awaited.is_empty() {
            for link in self.head.links.iter().filter(|link| link.bound(&self.head.block).fresh) {
                self.awaited.retain(|peer| *peer != link.peer());
            }
        }
        for operation in &block.operations {
            if let Operation::HandOver { to } = *operation
                && to != self.node.config.replica
            {
                self.hand_over(Some(to.0), "the operators asked");
            }
        }
    }

    fn hand_over(&self, to: Option<Seat>, cause: &'static str) {
        let consensus = self.node.consensus.clone();
        tokio::spawn(async move {
            let outcome = consensus.hand_over(to).await;
            tracing::info!(cause, ?outcome, "handing over");
        });
    }
}

fn send_receipts(replies: Vec<Reply>, block: &Executed) {
    for (reply, receipt) in replies.into_iter().zip(&block.effects.receipts) {
        match &receipt.outcome {
            // A receipt is final, and this command can still run once more operators have signed.
            Err(refusal @ Refusal::QuorumShort { .. }) => reply.refuse(refusal.clone()),
            _ => reply.send(Response::Receipt(receipt.clone())),
        }
    }
}
