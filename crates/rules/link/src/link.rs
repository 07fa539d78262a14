//! One ledger's end of a link: receiving and checkpointing.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{
    BlockInfo, Bound, Certificate, Change, Checkpoint, Deployment, DeploymentId, Downtime, Freeze,
    FreezeCause, Frontier, Height, KeySet, LedgerId, LinkView, Message, Payload, Proof, ProofFault,
    Protocol, RUN_MESSAGES_MIN, Span, Stamp, URGENT_LANE, Version, lanes_from,
};

use crate::bound::HeightBound;
use crate::certificate::CheckedProof;
use crate::lane::Lane;
use crate::light_client::LightClient;
use crate::merkle::Tree;
use crate::outbox::{Outbox, Unsigned};
use crate::repair::Recovery;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Link {
    pub(crate) protocol: Protocol,
    pub(crate) outbox: Outbox,
    pub(crate) inbox: LightClient,
    pub(crate) bound: HeightBound,
    pub(crate) frozen: Option<Arc<Freeze>>,
    /// The stamp of the last checkpoint, and what else would have to change to call for another.
    pub(crate) last_checkpoint: Option<(Stamp, Occasion)>,
    pub(crate) recovery: Recovery,
    pub(crate) retired: bool,
    /// See [`accepted`](Self::accepted).
    #[borsh(skip)]
    pub(crate) accepted: Option<Arc<Certificate>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Occasion {
    sent: u64,
    epoch: u32,
    term: u64,
    echo_term: Option<u64>,
}

/// What a proof in a committed block did.
#[derive(Debug, PartialEq, Eq)]
pub enum Received<'a> {
    /// These messages, of which there may be none, now follow `before` in their lane.
    Messages { before: Frontier, messages: &'a [Payload] },
    /// The link is now frozen.
    Froze(FreezeCause),
}

impl Link {
    /// `own`'s end of its link with `peer`, at founding.
    pub fn new(deployment: &Deployment, own: LedgerId, peer: LedgerId) -> Self {
        let end = |from, to| (from, deployment.first_keys(from, to).expect("a listed ledger"));
        Self::with_keys(deployment.id, deployment.protocol, end(own, peer), end(peer, own))
    }

    /// The same for a link that begins later.
    pub fn with_keys(
        deployment: DeploymentId,
        protocol: Protocol,
        (own, own_keys): (LedgerId, KeySet),
        (peer, peer_keys): (LedgerId, KeySet),
    ) -> Self {
        let outbox = Outbox::new(own_keys, vec![Lane::default(); lanes_from(own)]);
        Self::of(protocol, outbox, LightClient::new(deployment, peer, own, peer_keys))
    }

    pub(crate) fn of(protocol: Protocol, outbox: Outbox, inbox: LightClient) -> Self {
        let (bound, recovery, retired) = Default::default();
        Self {
            protocol,
            outbox,
            inbox,
            bound,
            frozen: None,
            last_checkpoint: None,
            recovery,
            retired,
            accepted: None,
        }
    }

    pub fn peer(&self) -> LedgerId {
        self.inbox.source
    }

    pub fn outbox(&self) -> &Outbox {
        &self.outbox
    }

    /// Only for saving the outbound messages apart from the link, and for putting them back.
    pub fn lanes_mut(&mut self) -> &mut [Lane] {
        &mut self.outbox.lanes
    }

    /// A leader clones this at the start of its term, and after a repair, as the `proposed` that
    /// it passes to [`wants`](Self::wants) and [`admit`](Self::admit).
    pub fn inbox(&self) -> &LightClient {
        &self.inbox
    }

    /// Whether a relay's proof is worth checking the signatures of, counting what is `proposed`.
    pub fn wants(&self, proposed: &LightClient, proof: &Proof) -> Result<bool, ProofFault> {
        self.require_thawed()?;
        require_version(proof, Version::CURRENT)?;
        if proposed.alarm(&proof.certificate.checkpoint).is_some() {
            return Ok(true);
        }
        proposed.check_shape(proof)?;
        self.require_repaired_lanes(proof)?;
        let (checkpoint, run) = (&proof.certificate.checkpoint, &proof.run);
        let reaches = run.end() == checkpoint.lanes[usize::from(run.lane)].size;
        if !reaches && (1..RUN_MESSAGES_MIN).contains(&run.messages.len()) {
            return Err(ProofFault::ShortRun);
        }
        let must_wait = !self.has_room_to_reply(proposed, proof)
            || self.lacks_echo(proof)
            || self.would_lapse_on_arrival(proposed, proof);
        match proposed.is_news(proof) {
            Ok(true) if !must_wait => Ok(true),
            _ if self.is_contradicted_by(checkpoint) => Ok(true),
            Ok(true) => Err(ProofFault::Backlogged),
            verdict => verdict,
        }
    }

    /// Whether fewer than `backlog_max` replies would be unacknowledged before the proof's seizures,
    /// if it has any. Its own acknowledgements count, so a newer checkpoint makes room.
    ///
    /// No other message may wait for room. A repaired venue acknowledges nothing until its urgent lane
    /// has been applied and [echoed](Self::lacks_echo), and it sends no seizure before that.
    fn has_room_to_reply(&self, proposed: &LightClient, proof: &Proof) -> bool {
        if self.peer() != LedgerId::VENUE || proof.run.lane != URGENT_LANE {
            return true;
        }
        let urgent = usize::from(URGENT_LANE);
        let taken = proposed.lanes[urgent].size();
        let unanswered = taken.saturating_sub(self.inbox.lanes[urgent].size());
        let waiting = self.outbox.replies.past(proof.certificate.checkpoint.cursors[urgent].size);
        let is_seizure = |it: &Payload| matches!(it.message(), Ok(Message::Seize { .. }));
        waiting as u64 + unanswered < self.protocol.backlog_max
            || !proposed.unapplied(proof).unwrap_or_default().iter().any(is_seizure)
    }

    /// Whether the proof's locks would go straight home, for want of an echo since an outage of unknown
    /// length. A peer with `backlog_max` replies waiting may be unable to echo until some have been
    /// taken, and any message past the run may be one.
    fn would_lapse_on_arrival(&self, proposed: &LightClient, proof: &Proof) -> bool {
        let taken = proposed.lanes[usize::from(proof.run.lane)].size();
        self.bound.stays_unknown_with(&proof.certificate.checkpoint)
            && proof.run.end() > taken
            && proof.lane_size().is_some_and(|size| {
                let new = proposed.unapplied(proof).unwrap_or_default().iter();
                let replies =
                    new.flat_map(Payload::message).filter(Message::is_result).count() as u64;
                replies + (size - proof.run.end()) < self.protocol.backlog_max
            })
    }

    /// Checks a proof in full and advances `proposed`. What it returns belongs in the next block,
    /// and has been cut down to what is new, so that nothing unchecked enters the log.
    pub fn admit(
        &self,
        proposed: &mut LightClient,
        checked: CheckedProof,
    ) -> Result<Option<CheckedProof>, ProofFault> {
        if !self.wants(proposed, checked.proof())? {
            return Ok(None);
        }
        if let Some((_, keys)) = proposed.alarm(&checked.proof().certificate.checkpoint) {
            return checked.require_quorum(keys).map(|()| Some(checked.without_messages()));
        }
        // Before the run is hashed, so that a forgery costs no more, and cannot pass for evidence.
        checked.require_quorum(proposed.keys())?;
        let new = proposed.unapplied(checked.proof()).map(<[_]>::len);
        let checked = checked.cut_to(new.unwrap_or(0)).hashed();
        let checkpoint = &checked.proof().certificate.checkpoint;
        let accepted =
            new.and_then(|_| proposed.accept(proposed.authenticate(&checked)?, Version::CURRENT));
        match accepted.map(drop) {
            Ok(()) => Ok(Some(checked)),
            Err(_) if self.is_contradicted_by(checkpoint) => Ok(Some(checked.without_messages())),
            Err(fault) => Err(fault),
        }
    }

    /// Begins a block of `term` that is stamped `elapsed` after the last.
    pub fn begin_block(&mut self, term: u64, elapsed: Span, downtime: Downtime, version: Version) {
        self.bound.pass(term, elapsed, downtime, &self.protocol, version);
    }

    /// The time that went uncounted in the last outage is now put at `after`, and no longer at `before`.
    pub fn correct_time(&mut self, before: Span, after: Span) {
        self.bound.correct(before, after);
    }

    /// Applies a proof from the block `now`. A fault changes nothing.
    pub fn receive<'a>(
        &mut self,
        checked: &'a CheckedProof,
        now: &BlockInfo,
        version: Version,
    ) -> Result<Received<'a>, ProofFault> {
        self.require_thawed()?;
        require_version(checked.proof(), version)?;
        let Proof { certificate, run } = checked.proof();
        let checkpoint = &certificate.checkpoint;
        if let Some((cause, keys)) = self.inbox.alarm(checkpoint) {
            checked.require_quorum(keys)?;
            self.freeze_on(certificate, cause, version);
            return Ok(Received::Froze(cause));
        }
        let authentic = self.inbox.authenticate(checked)?;
        if self.is_contradicted_by(checkpoint) {
            self.freeze_on(certificate, FreezeCause::Contradiction, version);
            return Ok(Received::Froze(FreezeCause::Contradiction));
        }
        let needs_echo = version.has(Change::RepairNeedsEcho);
        if needs_echo && self.lacks_echo(checked.proof()) {
            return Err(ProofFault::Backlogged);
        }
        let before = self.inbox.lanes[usize::from(run.lane)].frontier().clone();
        let accepted = self.inbox.accept(authentic, version)?;
        if version >= Version::V6 {
            self.keep_if_newest(certificate);
        }
        self.outbox.prune_to(checkpoint);
        self.bound.see(checkpoint);
        if needs_echo && self.is_restating() {
            self.bound.lower(checkpoint, now, &self.protocol);
        }
        self.bound.end_doubt(checkpoint, now, &self.protocol);
        if accepted.is_newest {
            self.bound.complete(checkpoint, now, &self.protocol, version);
        }
        Ok(Received::Messages { before, messages: accepted.messages })
    }

    /// Appends a message to a lane, and returns its position.
    pub fn send(&mut self, lane: u8, message: Payload) -> u64 {
        self.outbox.push(lane, message)
    }

    /// Like [`send`](Self::send) on the urgent lane, for an answer to one of the peer's messages.
    pub fn reply(&mut self, message: Payload) -> u64 {
        let position = self.outbox.push(URGENT_LANE, message);
        self.outbox.replies.push(position);
        position
    }

    /// What is known of the peer's height at the block `now`.
    pub fn bound(&self, now: &BlockInfo) -> Bound {
        let bound = self.bound.at(now, &self.protocol);
        let bound = Bound { fresh: bound.fresh && self.is_open_in(now.number), ..bound };
        if self.retired { bound.retired() } else { bound }
    }

    /// A height that the peer cannot have passed at the block `now`, even if it is retired.
    pub fn upper(&self, now: &BlockInfo) -> Option<Height> {
        self.bound.at(now, &self.protocol).upper
    }

    /// Makes the bound [retired](Bound::retired) for good. Messages still pass both ways.
    pub fn retire(&mut self) {
        self.retired = true;
    }

    pub fn is_retired(&self) -> bool {
        self.retired
    }

    /// The greatest height in any of the peer's final checkpoints.
    pub fn seen(&self) -> Height {
        self.bound.seen
    }

    /// The term of the peer's newest checkpoint that is applied in full, or 0.
    pub fn peer_term(&self) -> u64 {
        self.inbox.echo().map_or(0, |echo| echo.term)
    }

    /// Ends the block `now`, and returns its checkpoint if it gets one.
    pub fn finish_block(&mut self, now: &BlockInfo, version: Version) -> Option<Unsigned> {
        if version > Version::V1 {
            self.outbox.update_ages(now.stamp, self.protocol.pace);
        }
        if self.is_silent() {
            return None;
        }
        // A handover is made in the middle of its block, but like any checkpoint describes the end.
        for waiting in 0..self.outbox.unsigned_handovers.len() {
            if self.outbox.unsigned_handovers[waiting].checkpoint.block == now.number {
                self.outbox.unsigned_handovers[waiting].checkpoint.lanes = self.outbox.heads();
            }
        }
        let occasion = Occasion {
            sent: self.outbox.lanes.iter().map(Lane::size).sum(),
            epoch: self.outbox.epoch,
            term: now.term,
            echo_term: self.inbox.echo().map(|echo| echo.term),
        };
        let due = self.last_checkpoint.is_none_or(|(stamp, last)| {
            last != occasion || now.stamp.since(stamp) >= self.protocol.pace
        });
        due.then(|| {
            self.last_checkpoint = Some((now.stamp, occasion));
            self.checkpoint(now, version, None)
        })
    }

    /// Starts signing with `keys`. The old ones still have to sign the handover.
    pub fn rotate(&mut self, keys: KeySet, now: &BlockInfo, version: Version) {
        let handover = self.checkpoint(now, version, Some(keys));
        self.outbox.unsigned_handovers.push(handover);
        self.outbox.epoch += 1;
        if version > Version::V1 {
            self.outbox.retire_keys_for(&keys);
        }
        self.outbox.keys = keys;
    }

    /// Keeps a signed handover of this ledger's keys, and ignores any other certificate.
    pub fn keep_handover(&mut self, certificate: &Certificate) {
        self.outbox.keep_handover(certificate);
    }

    pub fn view(&self, now: &BlockInfo) -> LinkView {
        let at_venue = self.inbox.destination == LedgerId::VENUE;
        LinkView {
            peer: self.peer(),
            own_epoch: self.outbox.epoch,
            own_keys: self.outbox.keys,
            peer_epoch: self.inbox.epoch,
            peer_keys: self.inbox.keys,
            outbound: self.outbox.lane_views(now.stamp, self.retired),
            inbound: self.inbox.lanes.iter().map(|tree| tree.frontier().clone()).collect(),
            lag: self.bound.lag(now),
            bound: at_venue.then(|| self.bound(now)),
            frozen: self.frozen.as_deref().cloned(),
            restating: self.is_restating(),
            lane_epoch: self.recovery.lane_epoch,
            retired: self.retired,
        }
    }

    fn is_contradicted_by(&self, checkpoint: &Checkpoint) -> bool {
        self.outbox.is_contradicted_by(checkpoint) || self.conflicts_with(checkpoint)
    }

    fn require_thawed(&self) -> Result<(), ProofFault> {
        if self.frozen.is_some() { Err(ProofFault::Frozen) } else { Ok(()) }
    }

    fn checkpoint(&self, now: &BlockInfo, version: Version, next_keys: Option<KeySet>) -> Unsigned {
        let checkpoint = Checkpoint {
            version: version.of_checkpoints(),
            deployment: self.inbox.deployment,
            source: self.inbox.destination,
            destination: self.peer(),
            epoch: self.outbox.epoch,
            next_keys,
            block: now.number,
            height: now.height,
            term: now.term,
            stamp: now.stamp,
            lanes: self.outbox.heads(),
            cursors: self.inbox.lanes.iter().map(Tree::head).collect(),
            echo: self.inbox.echo(),
            lane_epoch: self.recovery.lane_epoch,
            frozen: version > Version::V1 && self.frozen.is_some(),
        };
        Unsigned { checkpoint, keys: self.outbox.keys }
    }
}

/// Refuses a checkpoint that is too old for a block of `version`, unless it is a handover, which is kept for good.
fn require_version(proof: &Proof, version: Version) -> Result<(), ProofFault> {
    let checkpoint = &proof.certificate.checkpoint;
    let is_usable =
        checkpoint.version >= version.of_checkpoints() || checkpoint.next_keys.is_some();
    if is_usable { Ok(()) } else { Err(ProofFault::OldVersion) }
}
