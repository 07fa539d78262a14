//! Proofs between their arrival and their block.
//!
//! Each is checked in full against a light client that counts what is already proposed, so only
//! sound proofs that bring something new enter the log. Every link gets a bounded share of each
//! block, and within it seizures go first. A backlog is fed in only as fast as it is executed,
//! because whatever is in the log ahead of an order delays it.
//! A proof that only keeps a sound link fresh calls for no block of its own, and joins the next.

use std::collections::VecDeque;

use link::{CheckedProof, LightClient, Link};
use wire::{BlockInfo, Cursor, LedgerId, Proof, Protocol, Refusal, URGENT_LANE};

use super::drain::Drain;
use crate::execute::Head;
use crate::fair::{self, Fifo, Line};
use crate::limits::{
    BLOCK_BACKLOG_STEPS_MAX, BLOCK_LINK_STEPS_MAX, LANE_UNEXECUTED_STEPS_MAX,
    LANE_WAITING_BYTES_MAX, LINK_KEEPING_UP_STEPS_MAX,
};

/// What a proof counts as, apart from its messages.
const CERTIFICATE_BYTES: usize = 512;
const CERTIFICATE_STEPS: usize = 8;
/// A message is one step, and a long one is a step for each this many bytes, which bounds a block's size.
const MESSAGE_BYTES_PER_STEP: usize = 64;
/// An echo is recent until it is `stale_after / 4` old, which leaves time for three more.
const RECENT_PER_STALE: u64 = 4;

pub struct Inboxes {
    /// In the order in which their backlogs are next served.
    inboxes: Vec<Inbox>,
    /// How many of the term's blocks have committed.
    committed: u64,
    drain: Drain,
}

struct Inbox {
    source: LedgerId,
    proposed: LightClient,
    urgent: Lane,
    ordinary: Lane,
    /// How many messages wait in the two.
    messages: u64,
    /// The last certificate whose signatures were good. A backlog's runs share one.
    last_good: Option<CheckedProof>,
    /// Whether all that is queued may wait for a block that is cut for another reason.
    can_wait: bool,
}

#[derive(Default)]
struct Lane {
    /// Weighed in steps.
    waiting: Fifo<CheckedProof>,
    waiting_bytes: usize,
    /// The term's blocks that took proofs from here and are not executed, with the steps taken.
    taken: VecDeque<(u64, usize)>,
}

impl Inboxes {
    pub fn new(links: &[Link]) -> Self {
        let inboxes = links.iter().map(Inbox::new).collect();
        Self { inboxes, committed: 0, drain: Drain::default() }
    }

    /// Where a relay should resume.
    pub fn cursor(&mut self, source: LedgerId, lane: u8) -> Result<Cursor, Refusal> {
        self.of(source)?.proposed.cursor(lane).ok_or_else(|| Refusal::out_of_range("lane"))
    }

    /// Checks and queues a proof, and says whether it brought anything new.
    pub fn admit(
        &mut self,
        head: &Head,
        protocol: &Protocol,
        proof: Proof,
    ) -> Result<bool, Refusal> {
        let source = proof.certificate.checkpoint.source;
        let inbox = self.of(source)?;
        let can_wait = (inbox.can_wait || inbox.weight() == 0)
            && inbox.is_routine(&proof, &head.block, protocol);
        let is_news = inbox.admit(link_of(&head.links, source), proof)?;
        if is_news {
            inbox.can_wait = can_wait;
        }
        Ok(is_news)
    }

    /// How much of what [`take`](Self::take) has to choose from calls for a block.
    pub fn ready_steps(&self) -> usize {
        let pressing = self.inboxes.iter().filter(|inbox| !inbox.can_wait);
        pressing.map(|inbox| inbox.ready_steps(self.committed)).sum()
    }

    /// Whether orders should give way to a backlog.
    pub fn are_late(&self) -> bool {
        self.drain.holds_orders()
    }

    /// The proofs for the term's block number `block`.
    pub fn take(&mut self, block: u64, now: u64) -> Vec<CheckedProof> {
        let (mut proofs, mut backlog_steps, mut served) = (vec![], 0, vec![]);
        for inbox in self.inboxes.iter_mut().filter(|inbox| inbox.ready_steps(self.committed) > 0) {
            if inbox.weight() <= LINK_KEEPING_UP_STEPS_MAX {
                inbox.take(block, self.committed, &mut proofs);
            } else if backlog_steps < BLOCK_BACKLOG_STEPS_MAX {
                backlog_steps += inbox.take(block, self.committed, &mut proofs);
                served.push(inbox.source);
            }
        }
        self.inboxes.sort_by_key(|inbox| served.contains(&inbox.source));
        let left = self.inboxes.iter().map(|inbox| inbox.messages).sum();
        self.drain.took(messages_in(&proofs), left, now);
        proofs
    }

    /// Notes that the term's next block has committed.
    pub fn committed(&mut self) {
        self.committed += 1;
    }

    /// Follows `links` as they are after the term's block number `block`. A freeze or a repair
    /// makes proposed proofs come to nothing, so a link with none outstanding starts afresh.
    pub fn executed(&mut self, block: u64, links: &[Link]) {
        for inbox in &mut self.inboxes {
            let link = link_of(links, inbox.source);
            let mut settled = inbox.weight() == 0;
            for lane in [&mut inbox.urgent, &mut inbox.ordinary] {
                lane.taken.pop_front_if(|(taker, _)| *taker <= block);
                settled &= lane.taken.is_empty();
            }
            let repaired = link.inbox().epoch() > inbox.proposed.epoch();
            if repaired || (settled && inbox.proposed != *link.inbox()) {
                *inbox = Inbox::new(link);
            }
        }
    }

    fn of(&mut self, source: LedgerId) -> Result<&mut Inbox, Refusal> {
        let inbox = self.inboxes.iter_mut().find(|inbox| inbox.source == source);
        inbox.ok_or(Refusal::UnknownLedger { ledger: source })
    }
}

fn link_of(links: &[Link], peer: LedgerId) -> &Link {
    links.iter().find(|link| link.peer() == peer).expect("a ledger's links never change")
}

fn messages_in(proofs: &[CheckedProof]) -> u64 {
    proofs.iter().map(|it| it.proof().run.messages.len() as u64).sum()
}

impl Inbox {
    fn new(link: &Link) -> Self {
        Self {
            source: link.peer(),
            proposed: link.inbox().clone(),
            urgent: Lane::default(),
            ordinary: Lane::default(),
            messages: 0,
            last_good: None,
            can_wait: false,
        }
    }

    fn weight(&self) -> usize {
        self.urgent.waiting.weight() + self.ordinary.waiting.weight()
    }

    /// How much could go in a block now. Nothing overtakes the urgent lane, which may hold new keys.
    fn ready_steps(&self, committed: u64) -> usize {
        let first = if self.urgent.waiting.weight() > 0 { &self.urgent } else { &self.ordinary };
        if first.is_keeping_up(committed) { self.weight() } else { 0 }
    }

    /// Moves the link's share into the term's block number `block`, and says how many steps that is.
    fn take(&mut self, block: u64, committed: u64, proofs: &mut Vec<CheckedProof>) -> usize {
        let first = proofs.len();
        let mut steps = self.urgent.take(BLOCK_LINK_STEPS_MAX, block, proofs);
        if self.ordinary.is_keeping_up(committed) {
            steps += self.ordinary.take(BLOCK_LINK_STEPS_MAX.saturating_sub(steps), block, proofs);
        }
        self.messages -= messages_in(&proofs[first..]);
        steps
    }

    /// Whether a proof brings no message, key or term, and follows one with a recent echo.
    fn is_routine(&self, proof: &Proof, now: &BlockInfo, protocol: &Protocol) -> bool {
        let Some(last) = &self.last_good else { return false };
        let (last, next) = (&last.proof().certificate.checkpoint, &proof.certificate.checkpoint);
        let recent = protocol.stale_after.0 / RECENT_PER_STALE;
        proof.run.messages.is_empty()
            && next.next_keys.is_none()
            && (next.term, next.epoch) == (last.term, last.epoch)
            && last
                .echo
                .is_some_and(|it| it.term == now.term && now.stamp.since(it.stamp).0 <= recent)
    }

    fn admit(&mut self, link: &Link, proof: Proof) -> Result<bool, Refusal> {
        if !link.wants(&self.proposed, &proof)? {
            return Ok(false);
        }
        let hands_over = proof.certificate.checkpoint.next_keys.is_some();
        let is_urgent = proof.run.lane == URGENT_LANE || hands_over;
        let lane = if is_urgent { &self.urgent } else { &self.ordinary };
        if lane.waiting_bytes > LANE_WAITING_BYTES_MAX {
            return Err(Refusal::Overloaded);
        }
        let keys = self.proposed.keys();
        let checked = match &self.last_good {
            Some(earlier) => CheckedProof::check_after(proof, keys, earlier),
            None => CheckedProof::check(proof, keys),
        };
        let Some(admitted) = link.admit(&mut self.proposed, checked)? else { return Ok(false) };
        self.last_good = Some(admitted.without_messages());
        // What the old keys signed proves nothing once they are retired, so it cannot be overtaken.
        if hands_over {
            self.ordinary.pop(usize::MAX).into_iter().for_each(|earlier| self.urgent.push(earlier));
        }
        self.messages += admitted.proof().run.messages.len() as u64;
        let lane = if is_urgent { &mut self.urgent } else { &mut self.ordinary };
        lane.push(admitted);
        Ok(true)
    }
}

fn bytes_of(proof: &CheckedProof) -> usize {
    CERTIFICATE_BYTES + proof.proof().run.messages.iter().map(|it| 4 + it.0.len()).sum::<usize>()
}

impl Lane {
    fn push(&mut self, proof: CheckedProof) {
        let messages = proof.proof().run.messages.iter();
        let steps: usize = messages.map(|it| (it.0.len() / MESSAGE_BYTES_PER_STEP).max(1)).sum();
        self.waiting_bytes += bytes_of(&proof);
        self.waiting.push((), proof, CERTIFICATE_STEPS + steps);
    }

    fn pop(&mut self, steps: usize) -> Vec<CheckedProof> {
        let proofs = fair::take(&mut self.waiting, steps);
        self.waiting_bytes -= proofs.iter().map(bytes_of).sum::<usize>();
        proofs
    }

    fn is_keeping_up(&self, committed: u64) -> bool {
        let unexecuted = self.taken.iter().take_while(|(block, _)| *block <= committed);
        unexecuted.map(|(_, steps)| steps).sum::<usize>() < LANE_UNEXECUTED_STEPS_MAX
    }

    /// Moves about `share` steps into the term's block number `block`, and says how many.
    fn take(&mut self, share: usize, block: u64, proofs: &mut Vec<CheckedProof>) -> usize {
        let before = self.waiting.weight();
        proofs.extend(self.pop(share));
        let steps = before - self.waiting.weight();
        self.taken.extend((steps > 0).then_some((block, steps)));
        steps
    }
}
