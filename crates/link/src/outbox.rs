//! The sender's side of a link: its lanes, its signing keys, and every handover between keys.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Certificate, Checkpoint, Cursor, KeySet, Payload, Proof, TreeHead};

use crate::certificate::require_quorum;
use crate::lane::Lane;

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
    handovers: Arc<Vec<Certificate>>,
}

impl Outbox {
    pub(crate) fn new(keys: KeySet, lanes: usize) -> Self {
        let lanes = vec![Lane::default(); lanes];
        Self { epoch: 0, keys, lanes, unsigned_handovers: vec![], handovers: Arc::default() }
    }

    /// The keys that sign new checkpoints.
    pub fn keys(&self) -> &KeySet {
        &self.keys
    }

    pub fn lane(&self, lane: u8) -> Option<&Lane> {
        self.lanes.get(usize::from(lane))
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
    /// as while a handover is being signed.
    pub fn prove(
        &self,
        newest: &Certificate,
        lane: u8,
        cursor: &mut Cursor,
        messages_max: usize,
    ) -> Option<Proof> {
        let messages = self.lane(lane)?;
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
