//! The sender's side of a link: its lanes, its signing keys, and every handover between keys.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{
    Certificate, Checkpoint, Cursor, Key, KeySet, LaneView, Message, Payload, Proof, Refusal, Span,
    Stamp, TreeHead, URGENT_LANE,
};

use crate::ages::Ages;
use crate::certificate::require_quorum;
use crate::lane::Lane;
use crate::replies::Replies;

/// A checkpoint for replicas to sign, and the keys that must sign it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Unsigned {
    pub checkpoint: Checkpoint,
    pub keys: KeySet,
}

/// What one ledger has sent to one peer.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Outbox {
    pub(crate) epoch: u32,
    pub(crate) keys: KeySet,
    pub(crate) lanes: Vec<Lane>,
    /// Handovers whose signatures have not committed yet.
    pub(crate) unsigned_handovers: Vec<Unsigned>,
    /// Kept for good, so that a peer can follow from any epoch however late.
    pub(crate) handovers: Arc<Vec<Certificate>>,
    /// Every key that has stopped signing for this link.
    pub(crate) retired: Arc<BTreeSet<Key>>,
    /// One for each lane.
    pub(crate) ages: Vec<Ages>,
    pub(crate) replies: Replies,
}

impl Outbox {
    pub(crate) fn new(keys: KeySet, lanes: Vec<Lane>) -> Self {
        let ages = vec![Ages::default(); lanes.len()];
        let (unsigned_handovers, handovers, retired, replies) = Default::default();
        Self { epoch: 0, keys, lanes, unsigned_handovers, handovers, retired, ages, replies }
    }

    /// Starts `epoch` with empty lanes, and returns the old ones.
    pub(crate) fn restart(&mut self, epoch: u32, keys: KeySet) -> Vec<Lane> {
        self.retire_keys_for(&keys);
        let (handovers, retired) = (self.handovers.clone(), self.retired.clone());
        let empty = Self::new(keys, vec![Lane::default(); self.lanes.len()]);
        std::mem::replace(self, Self { epoch, handovers, retired, ..empty }).lanes
    }

    pub(crate) fn retire_keys_for(&mut self, next: &KeySet) {
        let leaving = self.keys.0.into_iter().filter(|key| !next.0.contains(key));
        Arc::make_mut(&mut self.retired).extend(leaving);
    }

    /// The keys that have signed for this link and stopped. Some may come twice.
    pub fn retired(&self) -> impl Iterator<Item = Key> {
        // Version 1 kept no list, but its handovers name the keys that it rotated to.
        let handed_over = self.handovers.iter().flat_map(|it| it.checkpoint.next_keys);
        let used = handed_over.flat_map(|it| it.0).chain(self.retired.iter().copied());
        used.filter(|key| !self.keys.0.contains(key))
    }

    /// Refuses a key that has signed before and stopped, since it may be exposed or destroyed.
    pub fn require_unretired(&self, keys: &KeySet) -> Result<(), Refusal> {
        match self.retired().find(|key| keys.0.contains(key)) {
            Some(key) => Err(Refusal::invalid(format_args!(
                "the link key {key} is retired; make a new one with `tidewater operator new-link-key`"
            ))),
            None => Ok(()),
        }
    }

    pub fn epoch(&self) -> u32 {
        self.epoch
    }

    /// The keys that sign new checkpoints.
    pub fn keys(&self) -> &KeySet {
        &self.keys
    }

    pub fn lane(&self, lane: u8) -> Option<&Lane> {
        self.lanes.get(usize::from(lane))
    }

    pub fn lanes(&self) -> &[Lane] {
        &self.lanes
    }

    /// How many messages the peer is not known to have applied.
    pub fn backlog(&self) -> u64 {
        self.lanes.iter().map(|lane| lane.size() - lane.pruned()).sum()
    }

    /// Replicas must keep signing these, with their old keys, until a block has the certificate.
    pub fn unsigned_handovers(&self) -> &[Unsigned] {
        &self.unsigned_handovers
    }

    pub fn handovers(&self) -> &[Certificate] {
        &self.handovers
    }

    /// The next proof for a receiver that stands at `cursor`, which is moved past it.
    ///
    /// Key handovers come first. Then comes a run of at most `messages_max` toward `newest`, which
    /// is empty once the receiver has it all. `None` means that the receiver cannot check `newest`,
    /// as while a handover is being signed. A freeze is for the receiver wherever it stands.
    pub fn prove(
        &self,
        newest: &Certificate,
        lane: u8,
        cursor: &mut Cursor,
        messages_max: usize,
    ) -> Option<Proof> {
        let messages = self.lane(lane)?;
        if newest.checkpoint.frozen {
            return Some(Proof { certificate: newest.clone(), run: messages.run(lane, 0, 0, 0) });
        }
        if let Some(handover) = self.handovers.iter().find(|it| it.checkpoint.epoch == cursor.epoch)
        {
            cursor.epoch += 1;
            return Some(Proof { certificate: handover.clone(), run: messages.run(lane, 0, 0, 0) });
        }
        if newest.checkpoint.epoch != cursor.epoch || newest.checkpoint.next_keys.is_some() {
            return None;
        }
        let size = newest.checkpoint.lanes.get(usize::from(lane))?.size;
        let run = messages.run(lane, cursor.applied, size, messages_max);
        cursor.applied = cursor.applied.max(run.end()).max(messages.pruned());
        Some(Proof { certificate: newest.clone(), run })
    }

    pub(crate) fn push(&mut self, lane: u8, message: Payload) -> u64 {
        self.lanes[usize::from(lane)].push(message)
    }

    pub(crate) fn heads(&self) -> Vec<TreeHead> {
        self.lanes.iter().map(Lane::head).collect()
    }

    pub(crate) fn is_contradicted_by(&self, checkpoint: &Checkpoint) -> bool {
        self.lanes.iter().zip(&checkpoint.cursors).any(|(lane, cursor)| lane.contradicts(cursor))
    }

    pub(crate) fn prune_to(&mut self, checkpoint: &Checkpoint) {
        for (lane, cursor) in self.lanes.iter_mut().zip(&checkpoint.cursors) {
            lane.prune(cursor.size);
        }
        self.replies.prune(self.lanes[usize::from(URGENT_LANE)].pruned());
    }

    pub(crate) fn update_ages(&mut self, now: Stamp, resolution: Span) {
        for (ages, lane) in self.ages.iter_mut().zip(&self.lanes) {
            ages.update(lane, now, resolution);
        }
    }

    /// A retired peer may be off for good, and has no use for this ledger's version. So a lane that
    /// holds nothing else is shown as delivered.
    pub(crate) fn lane_views(&self, now: Stamp, is_peer_retired: bool) -> Vec<LaneView> {
        let names_version = |it: &Payload| matches!(it.message(), Ok(Message::Runs { .. }));
        let view = |(lane, ages): (&Lane, &Ages)| {
            let sent = lane.size();
            match is_peer_retired && lane.messages().all(names_version) {
                true => LaneView { sent, acknowledged: sent, oldest_age: None },
                false => {
                    LaneView { sent, acknowledged: lane.pruned(), oldest_age: ages.oldest(now) }
                }
            }
        };
        self.lanes.iter().zip(&self.ages).map(view).collect()
    }

    /// Keeps `certificate` if it signs one of the handovers that are waiting for that.
    pub(crate) fn keep_handover(&mut self, certificate: &Certificate) {
        let signs = |unsigned: &Unsigned| {
            unsigned.checkpoint == certificate.checkpoint
                && require_quorum(certificate, &unsigned.keys).is_ok()
        };
        if let Some(index) = self.unsigned_handovers.iter().position(signs) {
            self.unsigned_handovers.remove(index);
            let handovers = Arc::make_mut(&mut self.handovers);
            handovers.push(certificate.clone());
            handovers.sort_by_key(|handover| handover.checkpoint.epoch);
        }
    }
}
