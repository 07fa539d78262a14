//! Which version a leader's blocks have, and the commands that are too new for it.
//!
//! Until the operators activate a version, every block must stay readable by the release before. So
//! the leader refuses newer commands without logging them, and that includes an activation which
//! would fail. One that will succeed is the first command of the first block of its version. That block
//! waits until every replica has converted its state in the background, so that it is short.
//!
//! The check on replicas only protects availability. If a replica goes back to the old
//! release just after it, it stops at the first block that it cannot read, and loses nothing.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use consensus::Seat;
use wire::{Change, KEYS, LedgerId, Operation, QUORUM, Refusal, Span, Stamp, Version};

use super::intake::Ready;
use crate::execute::Head;
use crate::node::Node;
use crate::peers::Note;

/// How long a proposal waits to hear from replicas, besides two paces. A new leader
/// has heard from none.
const WAIT_MAX: Span = Span::seconds(3);
/// How long it waits for replicas to prepare. Clients wait 30 s for an answer.
const PREPARATION_MAX: Span = Span::seconds(25);
/// Anyone who has a signed proposal can send copies of it.
const WAITING_MAX: usize = 16;

/// Times are boot-time microseconds.
pub struct Activation {
    /// The version of the next block.
    version: Version,
    node: Arc<Node>,
    /// When the replicas were last asked to prepare.
    asked_at: u64,
    waiting: Vec<Ready>,
    /// What each seat last said.
    answers: [Option<Answer>; KEYS],
}

#[derive(Clone, Copy)]
struct Answer {
    asked_at: u64,
    /// `None` if it supports nothing newer than what it runs.
    supports: Option<u16>,
}

impl Activation {
    pub fn new(version: Version, node: Arc<Node>) -> Self {
        let (waiting, answers) = Default::default();
        Self { version, node, asked_at: 0, waiting, answers }
    }

    pub fn version(&self) -> Version {
        self.version
    }

    pub fn hear(&mut self, from: Seat, asked_at: u64, supports: Option<u16>) {
        self.answers[usize::from(from)] = Some(Answer { asked_at, supports });
    }

    /// Forgets what a seat said, because it has a new holder.
    pub fn forget(&mut self, seat: Seat) {
        self.answers[usize::from(seat)] = None;
    }

    /// Returns a command that the next block may hold. Any other is refused, or waits for
    /// [`take_due`](Self::take_due).
    pub fn admit(&mut self, ready: Ready) -> Option<Ready> {
        let command = ready.command.command();
        // Only a file can tell a restored venue of a ledger that its backup lacks.
        if let Some(&Operation::Reopen { ledgers, .. }) = command.action.operation()
            && self.node.config.ledger == LedgerId::VENUE
            && usize::from(ledgers) < self.node.config.deployment.ledgers.len()
        {
            ready.reply.refuse(Refusal::invalid(
                "the leader's deployment file lists more ledgers; propose it again with the newest file",
            ));
            return None;
        }
        let saved = if command.is_saved() { self.version.require_saved_commands() } else { Ok(()) };
        let Err(too_new) = self.version.require_known(&command.action).and(saved) else {
            return Some(ready);
        };
        let active = self.version.number();
        match command.action.operation() {
            Some(Operation::Activate { version }) if version.number() != active + 1 => {
                ready.reply.refuse(Refusal::invalid(format_args!(
                    "this ledger runs version {active}, so only version {} can be activated",
                    active + 1
                )))
            }
            Some(Operation::Activate { .. }) if self.waiting.len() >= WAITING_MAX => {
                ready.reply.refuse(Refusal::Overloaded)
            }
            Some(Operation::Activate { .. }) => self.waiting.push(ready),
            _ => ready.reply.refuse(too_new),
        }
        None
    }

    /// Raises the version if a proposal can run in a block with this `stamp`, and returns the
    /// commands that must then begin the block. No operation may be on its way to `head`.
    pub fn take_due(&mut self, head: &Head, stamp: Stamp, now: u64) -> Vec<Ready> {
        if self.waiting.is_empty() {
            self.leave_rules_that_reopen(head);
        }
        self.waiting.retain(|it| {
            let verdict = head.gate.check_activation(it.command.signed(), &head.restores, stamp);
            verdict.map_err(|refusal| it.reply.refuse(refusal)).is_ok()
        });
        // They may be copies of one command, so all get the same answer.
        let Some(first) = self.waiting.first() else { return vec![] };
        let (next, arrived_at) = (first.command.command().action.since(), first.checked_at);
        let mut missing = self.missing_replicas(next, arrived_at);
        let (mut wait, mut advice) =
            (WAIT_MAX.0 + 2 * head.protocol.pace.0, "Start or upgrade them, and submit this again");
        if missing.is_empty() {
            missing = self.prepare(next, head, arrived_at, now);
            (wait, advice) = (PREPARATION_MAX.0, "Submit this again within a minute");
        }
        if missing.is_empty() {
            self.version = next;
            return std::mem::take(&mut self.waiting);
        }
        if now > arrived_at + wait {
            let refusal = Refusal::invalid(format_args!(
                "version {} cannot be activated yet: {}. {advice}",
                next.number(),
                missing.join("; ")
            ));
            self.waiting.drain(..).for_each(|it| it.reply.refuse(refusal.clone()));
        }
        vec![]
    }

    /// Under versions before 6 a restored ledger opens by itself, too early. So it moves on to version 6
    /// with no proposal, and with only three replicas, which may be all that a disaster has left.
    fn leave_rules_that_reopen(&mut self, head: &Head) {
        let is_due = head.is_closed
            && head.version == self.version
            && self.version < Change::ClosedUntilReopened.since();
        let Some(next) = Version::try_from(self.version.number() + 1).ok().filter(|_| is_due)
        else {
            return;
        };
        let answers = self.answers.iter().flatten();
        if self.node.config.options.version_max >= next
            && answers.clone().count() >= QUORUM - 1
            && answers.into_iter().all(|it| it.supports >= Some(next.number()))
        {
            self.version = next;
        }
    }

    /// Asks the replicas to prepare, and describes those that have not said `since` that they have.
    fn prepare(&mut self, next: Version, head: &Head, since: u64, now: u64) -> Vec<String> {
        let node = &self.node;
        if now >= self.asked_at + head.protocol.pace.0 {
            self.asked_at = now;
            (node.prepare)(next);
            Note::Prepare { version: next, asked_at: now }.broadcast(node);
        }
        let is_prepared = |seat: usize| match seat == node.config.replica.index() {
            true => head.prepared >= next,
            false => node.prepared_at[seat].load(Relaxed) >= since,
        };
        let unprepared = (0..KEYS).filter(|seat| !is_prepared(*seat));
        unprepared.map(|seat| format!("replica {seat} has not converted its state yet")).collect()
    }

    /// A replica counts only if it has answered `since` the proposal arrived.
    fn missing_replicas(&self, next: Version, since: u64) -> Vec<String> {
        let (own_seat, own_version) =
            (self.node.config.replica.0, self.node.config.options.version_max);
        let own = Answer { asked_at: since, supports: Some(own_version.number()) };
        let describe = |(seat, answer): (Seat, Option<Answer>)| {
            let answer = if seat == own_seat { Some(own) } else { answer };
            match answer.filter(|it| it.asked_at >= since) {
                Some(it) if it.supports >= Some(next.number()) => None,
                Some(_) => Some(format!("replica {seat} does not support it")),
                None => Some(format!("replica {seat} does not answer the leader")),
            }
        };
        (0..).zip(self.answers).filter_map(describe).collect()
    }
}

/// The version of a term's first block, given what the replicas that answered its leader `support`.
///
/// A new ledger starts at the newest version that they all support. One that has run stays at its own,
/// unless this program only replays that. It then moves to version 5, and its operators activate the rest.
pub fn first_version(head: &Head, own: Version, support: &[Option<u16>]) -> Version {
    let least = if head.version < Version::V4 { Version::V5.min(own) } else { head.version };
    if head.block.number > 0 {
        return least;
    }
    let shared = support.iter().map(|it| it.unwrap_or(least.number())).fold(own.number(), u16::min);
    Version::try_from(shared).map_or(least, |shared| shared.max(least))
}
