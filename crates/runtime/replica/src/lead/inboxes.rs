//! Proofs between their arrival and their block.
//!
//! Each is checked in full against a light client that counts what is already proposed, so only
//! sound proofs that bring something new enter the log. Links take turns, and on each link seizures
//! go first. A proof that only keeps a sound link fresh calls for no block of its own, and joins the next.

use std::collections::VecDeque;

use link::{CheckedProof, LightClient, Link};
use wire::{
    BlockInfo, Cursor, Downtime, LedgerId, Proof, ProofFault, Protocol, RUN_MESSAGES_MIN, Refusal,
    Stamp, URGENT_LANE,
};

use super::governor::Class;
use crate::execute::Head;
use crate::limits::LANE_WAITING_BYTES_MAX;

/// What a proof counts as, apart from its messages.
const CERTIFICATE_BYTES: usize = 512;
const CERTIFICATE_STEPS: usize = 8;
/// A message is one step, and a long one is a step for each this many bytes, which bounds a block's size.
const MESSAGE_BYTES_PER_STEP: usize = 64;
/// Each link's priority is a token bucket, in steps. It holds enough for the results of a mass breach,
/// which share a lane with top-ups. A link with more waiting than its bucket holds has a backlog.
const PRIORITY_STEPS_MAX: usize = 8 * RUN_MESSAGES_MIN;
/// The bucket gains 20,000 steps a second, which is above one link's traffic in a crash and about a
/// tenth of the thread. A hostile ledger can take no more than that ahead of orders.
const MICROS_PER_PRIORITY_STEP: u64 = 50;
/// An echo is recent until it is `stale_after / 4` old, which leaves time for three more.
const RECENT_PER_STALE: u64 = 4;

pub struct Inboxes {
    /// In the order of their next turns.
    inboxes: Vec<Inbox>,
    /// Whether the backlogs' last turn went by age.
    went_by_age: bool,
    /// Whether the term follows an outage that no steady clock measured, and its first block has yet
    /// to run. Only that block tells the venue's links which locks must wait for an echo.
    awaits_first_block: bool,
}

struct Inbox {
    source: LedgerId,
    proposed: LightClient,
    urgent: LaneQueue,
    ordinary: LaneQueue,
    /// The last certificate whose signatures were good. A backlog's runs share one.
    last_good: Option<CheckedProof>,
    /// Whether all that is queued may wait for a block that is cut for another reason.
    can_wait: bool,
    /// The last of the term's blocks that took a proof from here.
    taken_by: u64,
    /// The steps that may still go as [`Class::Proofs`], and when that was last topped up.
    priority: usize,
    refilled_at: u64,
}

#[derive(Default)]
struct LaneQueue {
    waiting: VecDeque<Waiting>,
    steps: usize,
    bytes: usize,
}

/// A proof that may go in a block.
pub struct Waiting {
    pub proof: CheckedProof,
    pub steps: usize,
    pub checked_at: u64,
    pub bytes: usize,
}

impl Inboxes {
    pub fn new(links: &[Link], downtime: Downtime) -> Self {
        Self {
            inboxes: links.iter().map(Inbox::new).collect(),
            went_by_age: false,
            awaits_first_block: downtime != Downtime::Measured,
        }
    }

    /// Where a relay should resume.
    pub fn cursor(&mut self, source: LedgerId, lane: u8) -> Result<Cursor, Refusal> {
        self.of(source)?.proposed.cursor(lane).ok_or_else(|| Refusal::out_of_range("lane"))
    }

    /// The costly part of checking `proof`, for any thread to run, unless it brings nothing new.
    pub fn check_for(
        &mut self,
        links: &[Link],
        proof: Proof,
    ) -> Result<Option<impl FnOnce() -> CheckedProof + use<>>, Refusal> {
        let is_early = self.awaits_first_block && !proof.run.messages.is_empty();
        let inbox = self.of(proof.certificate.checkpoint.source)?;
        if !link_of(links, inbox.source).wants(&inbox.proposed, &proof)? {
            return Ok(None);
        }
        if is_early && inbox.source != LedgerId::VENUE {
            return Err(ProofFault::Backlogged.into());
        }
        if inbox.lane_of(&proof).bytes > LANE_WAITING_BYTES_MAX {
            return Err(Refusal::Overloaded);
        }
        let (keys, last_good) = (*inbox.proposed.keys(), inbox.last_good.clone());
        Ok(Some(move || {
            let verifier = &mut wire::Verifier::default();
            let checked = CheckedProof::check_after(proof, &keys, last_good.as_ref(), verifier);
            if checked.is_good_under(&keys) { checked.hashed() } else { checked }
        }))
    }

    /// Queues a proof if it is sound, and says whether it brought anything new.
    pub fn admit(
        &mut self,
        head: &Head,
        protocol: &Protocol,
        checked: CheckedProof,
        now: u64,
    ) -> Result<bool, Refusal> {
        let inbox = self.of(checked.proof().certificate.checkpoint.source)?;
        let can_wait = (inbox.can_wait || inbox.steps() == 0)
            && inbox.is_routine(checked.proof(), &head.block, protocol);
        let link = link_of(&head.links, inbox.source);
        let Some(admitted) = link.admit(&mut inbox.proposed, checked)? else { return Ok(false) };
        inbox.can_wait = can_wait;
        inbox.push(admitted, now);
        Ok(true)
    }

    /// Whether some proof calls for a block.
    pub fn has_pressing(&self) -> bool {
        self.inboxes.iter().any(|inbox| inbox.steps() > 0 && !inbox.can_wait)
    }

    /// Whether one of those is on a link that is keeping up.
    pub fn has_hurried(&self) -> bool {
        self.inboxes.iter().any(|inbox| inbox.class() == Some(Class::Proofs) && !inbox.can_wait)
    }

    pub fn backlog_steps(&self) -> usize {
        let behind = self.inboxes.iter().filter(|inbox| inbox.class() == Some(Class::Backlog));
        behind.map(Inbox::steps).sum()
    }

    /// The next proof of `class`, for the term's block number `block`.
    ///
    /// With equal turns the longest backlog would wait while the others went on to new proofs. So every
    /// second turn of the backlogs goes to the oldest. A ledger that lies about its age gains only those.
    pub fn take(&mut self, class: Class, block: u64) -> Option<Waiting> {
        let is_waiting = |inbox: &Inbox| inbox.class() == Some(class);
        let place = self.inboxes.iter().position(is_waiting)?;
        self.went_by_age ^= class == Class::Backlog;
        let inbox = if class == Class::Backlog && self.went_by_age {
            self.inboxes.iter_mut().filter(|it| is_waiting(it)).min_by_key(|it| it.next_echo())?
        } else {
            self.inboxes[place..].rotate_left(1);
            self.inboxes.last_mut()?
        };
        inbox.taken_by = block;
        // Nothing overtakes the urgent lane, which may hold new keys.
        let taken = inbox.urgent.pop().or_else(|| inbox.ordinary.pop())?;
        if class == Class::Proofs {
            inbox.priority -= taken.steps;
        }
        Some(taken)
    }

    /// Follows `links` as they are after the term's block number `block`. A freeze or a repair
    /// makes proposed proofs come to nothing, so a link with none outstanding starts afresh.
    pub fn executed(&mut self, block: u64, links: &[Link]) {
        self.awaits_first_block = false;
        self.inboxes.extend(links.iter().skip(self.inboxes.len()).map(Inbox::new));
        for inbox in &mut self.inboxes {
            let link = link_of(links, inbox.source);
            let settled = inbox.steps() == 0 && inbox.taken_by <= block;
            let repaired = link.inbox().epoch() > inbox.proposed.epoch();
            if repaired || (settled && inbox.proposed != *link.inbox()) {
                let Inbox { priority, refilled_at, .. } = *inbox;
                *inbox = Inbox { priority, refilled_at, ..Inbox::new(link) };
            }
        }
    }

    fn of(&mut self, source: LedgerId) -> Result<&mut Inbox, Refusal> {
        let inbox = self.inboxes.iter_mut().find(|inbox| inbox.source == source);
        inbox.ok_or(Refusal::UnknownLedger { ledger: source })
    }
}

fn link_of(links: &[Link], peer: LedgerId) -> &Link {
    links.iter().find(|link| link.peer() == peer).expect("a ledger never loses a link")
}

fn hands_over(proof: &Proof) -> bool {
    proof.certificate.checkpoint.next_keys.is_some()
}

impl Inbox {
    fn new(link: &Link) -> Self {
        Self {
            source: link.peer(),
            proposed: link.inbox().clone(),
            urgent: LaneQueue::default(),
            ordinary: LaneQueue::default(),
            last_good: None,
            can_wait: false,
            taken_by: 0,
            priority: PRIORITY_STEPS_MAX,
            refilled_at: 0,
        }
    }

    fn steps(&self) -> usize {
        self.urgent.steps + self.ordinary.steps
    }

    fn class(&self) -> Option<Class> {
        match self.steps() {
            0 => None,
            steps if steps > self.priority => Some(Class::Backlog),
            _ => Some(Class::Proofs),
        }
    }

    /// The last stamp of this ledger that the source had seen when it signed the next proof.
    fn next_echo(&self) -> Option<Stamp> {
        let next = self.urgent.waiting.front().or(self.ordinary.waiting.front())?;
        next.proof.proof().certificate.checkpoint.echo.map(|echo| echo.stamp)
    }

    fn lane_of(&mut self, proof: &Proof) -> &mut LaneQueue {
        let is_urgent = proof.run.lane == URGENT_LANE || hands_over(proof);
        if is_urgent { &mut self.urgent } else { &mut self.ordinary }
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

    fn push(&mut self, proof: CheckedProof, checked_at: u64) {
        let earned = (checked_at - self.refilled_at) / MICROS_PER_PRIORITY_STEP;
        self.refilled_at += earned * MICROS_PER_PRIORITY_STEP;
        if self.class() != Some(Class::Backlog) {
            self.priority = PRIORITY_STEPS_MAX.min(self.priority + earned as usize);
        }
        self.last_good = Some(proof.without_messages());
        // What the old keys signed proves nothing once they are retired, so it cannot be overtaken.
        if hands_over(proof.proof()) {
            while let Some(earlier) = self.ordinary.pop() {
                self.urgent.push(earlier);
            }
        }
        let (mut steps, mut bytes) = (CERTIFICATE_STEPS, CERTIFICATE_BYTES);
        for message in &proof.proof().run.messages {
            steps += (message.0.len() / MESSAGE_BYTES_PER_STEP).max(message.steps());
            bytes += size_of::<u32>() + message.0.len();
        }
        let end = proof.proof().run.end();
        let is_run = !proof.proof().run.messages.is_empty();
        let to_come =
            proof.proof().lane_size().filter(|_| is_run).map_or(0, |size| size.saturating_sub(end));
        self.lane_of(proof.proof()).push(Waiting { proof, steps, checked_at, bytes });
        // Otherwise the first and last runs of every backlog would delay other links' proofs.
        if to_come.saturating_add(self.steps() as u64) > self.priority as u64 {
            self.priority = self.priority.min(RUN_MESSAGES_MIN);
        }
    }
}

impl LaneQueue {
    fn push(&mut self, proof: Waiting) {
        self.steps += proof.steps;
        self.bytes += proof.bytes;
        self.waiting.push_back(proof);
    }

    fn pop(&mut self) -> Option<Waiting> {
        let proof = self.waiting.pop_front()?;
        self.steps -= proof.steps;
        self.bytes -= proof.bytes;
        Some(proof)
    }
}

/// The venue's inboxes for three links, and a full run from each.
#[cfg(test)]
fn three_links() -> (Inboxes, [Proof; 3]) {
    use fixtures::{Puppet, Solo};
    let (deployment, sources) = (fixtures::deployment(3), [1, 2, 3].map(LedgerId));
    let venue = Solo::<Puppet>::found(&deployment, LedgerId::VENUE);
    let runs = sources.map(|source| {
        let mut source = Solo::<Puppet>::found(&deployment, source);
        source.say(LedgerId::VENUE, vec![wire::Message::CountSeizures; RUN_MESSAGES_MIN]);
        source.proofs_for(&venue, URGENT_LANE).remove(0)
    });
    (Inboxes::new(&sources.map(|it| venue.link(it).clone()), Downtime::Measured), runs)
}

#[test]
fn a_burst_keeps_its_priority_and_a_flood_has_it_only_at_its_own_links_rate() {
    let (mut inboxes, runs) = three_links();
    let mut hurried = |link: usize, count: usize, at: u64| {
        let inbox = inboxes.of(runs[link].certificate.checkpoint.source).unwrap();
        (0..count).for_each(|_| inbox.push(CheckedProof::unchecked(runs[link].clone()), at));
        let hurried = std::iter::from_fn(|| inboxes.take(Class::Proofs, 1)).count();
        while inboxes.take(Class::Backlog, 1).is_some() {}
        hurried
    };
    assert_eq!(hurried(0, 7, 0), 7);
    assert_eq!((1..=1_000).map(|ms| hurried(0, 1, 1_000 * ms)).sum::<usize>(), 20);
    assert_eq!(hurried(1, 7, 1_000_000), 7);
}

#[test]
fn the_oldest_backlog_gets_every_second_turn_and_all_share_the_rest() {
    let (mut inboxes, runs) = three_links();
    for ((inbox, mut proof), echo) in inboxes.inboxes.iter_mut().zip(runs).zip([20, 10, 30]) {
        proof.certificate.checkpoint.echo = Some(wire::Echo { term: 1, stamp: Stamp(echo) });
        (0..20).for_each(|_| inbox.push(CheckedProof::unchecked(proof.clone()), 0));
    }
    let sources = [(); 12].map(|()| {
        let taken = inboxes.take(Class::Backlog, 1).unwrap();
        taken.proof.proof().certificate.checkpoint.source.0
    });
    assert_eq!(sources, [2, 1, 2, 2, 2, 3, 2, 1, 2, 2, 2, 3]);
}

#[test]
fn after_a_power_cut_the_venue_admits_no_message_until_its_first_block_has_run() {
    use fixtures::{Puppet, Solo};
    let (_, [proof, ..]) = three_links();
    let venue = Solo::<Puppet>::found(&fixtures::deployment(3), LedgerId::VENUE);
    let links = [venue.link(LedgerId(1)).clone()];
    let offer = |it: &mut Inboxes| it.check_for(&links, proof.clone()).map(|it| it.is_some());
    assert_eq!(offer(&mut Inboxes::new(&links, Downtime::Measured)), Ok(true));
    for downtime in [Downtime::Estimated, Downtime::Unknown] {
        let mut inboxes = Inboxes::new(&links, downtime);
        assert_eq!(offer(&mut inboxes), Err(ProofFault::Backlogged.into()));
        inboxes.executed(1, &links);
        assert_eq!(offer(&mut inboxes), Ok(true));
    }
}
