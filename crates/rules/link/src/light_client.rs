//! The receiver's side of a link: it takes each of the peer's messages once, and in order.
//!
//! A refused proof changes nothing. Any final checkpoint of the current keys proves its messages,
//! however old, so a relay that brings newer checkpoints cannot shut a slower one out.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{
    Certificate, Checkpoint, Cursor, DeploymentId, Echo, FreezeCause, Key, KeySet, LedgerId,
    Payload, Proof, ProofFault, RUN_MESSAGES_MAX, URGENT_LANE, Version, lanes_from,
};

use crate::certificate::CheckedProof;
use crate::merkle::Tree;

/// The most handovers between two repairs: 27 years of daily ones, which take 1.6 MB to remember.
const RETIRED_MAX: usize = 10_000;

/// What one ledger has accepted from one peer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LightClient {
    pub(crate) deployment: DeploymentId,
    pub(crate) source: LedgerId,
    pub(crate) destination: LedgerId,
    pub(crate) epoch: u32,
    pub(crate) keys: KeySet,
    pub(crate) lanes: Vec<Tree>,
    /// The block and echo of the newest checkpoint whose urgent lane is applied in full.
    pub(crate) newest: Option<(u64, Echo)>,
    /// The keys of the epochs just before this one, back to the last repair. They can still freeze.
    pub(crate) retired: Arc<Vec<KeySet>>,
}

/// A proof whose checkpoint is final and meant for this light client.
#[derive(Clone, Copy)]
pub(crate) struct Authentic<'a>(&'a CheckedProof);

/// What accepting a proof did.
pub(crate) struct Accepted<'a> {
    /// The messages that had not been applied before.
    pub messages: &'a [Payload],
    /// Whether the checkpoint is now the newest with its urgent lane applied in full.
    pub is_newest: bool,
}

impl LightClient {
    pub(crate) fn new(
        deployment: DeploymentId,
        source: LedgerId,
        destination: LedgerId,
        keys: KeySet,
    ) -> Self {
        Self {
            deployment,
            source,
            destination,
            epoch: 0,
            keys,
            lanes: vec![Tree::default(); lanes_from(source)],
            newest: None,
            retired: Arc::default(),
        }
    }

    pub(crate) fn restart(&mut self, epoch: u32, keys: KeySet) {
        self.lanes.fill(Tree::default());
        (self.epoch, self.keys, self.newest, self.retired) = (epoch, keys, None, Arc::default());
    }

    /// The peer's current keys.
    pub fn keys(&self) -> &KeySet {
        &self.keys
    }

    /// The keys that the peer has handed over since the last repair.
    pub fn retired(&self) -> impl Iterator<Item = Key> {
        self.retired.iter().flat_map(|keys| keys.0).filter(|key| !self.keys.0.contains(key))
    }

    pub fn epoch(&self) -> u32 {
        self.epoch
    }

    /// Where a relay should resume `lane`, if the link has such a lane.
    pub fn cursor(&self, lane: u8) -> Option<Cursor> {
        let tree = self.lanes.get(usize::from(lane))?;
        Some(Cursor { epoch: self.epoch, applied: tree.size() })
    }

    pub(crate) fn echo(&self) -> Option<Echo> {
        self.newest.map(|(_, echo)| echo)
    }

    /// Why `checkpoint` freezes the link, if it does, and the keys that must have signed it.
    ///
    /// Retired keys count, since a thief may have retired them. If the true peer has handed them
    /// over too, then its handover is the alarm, for naming other keys than the one that was taken.
    pub(crate) fn alarm(&self, checkpoint: &Checkpoint) -> Option<(FreezeCause, &KeySet)> {
        let cause = match (checkpoint.frozen, &checkpoint.next_keys) {
            (true, _) => FreezeCause::Peer,
            (false, Some(next)) if self.keys_in(checkpoint.epoch.checked_add(1)?)? != next => {
                FreezeCause::Contradiction
            }
            _ => return None,
        };
        Some((cause, self.keys_in(checkpoint.epoch).filter(|_| self.is_addressee(checkpoint))?))
    }

    fn keys_in(&self, epoch: u32) -> Option<&KeySet> {
        match self.epoch.checked_sub(epoch)? {
            0 => Some(&self.keys),
            back => self.retired.get(self.retired.len().checked_sub(back as usize)?),
        }
    }

    fn is_addressee(&self, checkpoint: &Checkpoint) -> bool {
        (checkpoint.deployment, checkpoint.source, checkpoint.destination)
            == (self.deployment, self.source, self.destination)
    }

    /// The checks that cost nothing: the address, the epoch, and every length.
    pub(crate) fn check_shape(&self, proof: &Proof) -> Result<(), ProofFault> {
        let (checkpoint, run) = (&proof.certificate.checkpoint, &proof.run);
        if !self.is_addressee(checkpoint) {
            return Err(ProofFault::Misaddressed);
        }
        if checkpoint.epoch != self.epoch {
            return Err(ProofFault::WrongEpoch);
        }
        let fits = checkpoint.lanes.len() == self.lanes.len()
            && checkpoint.cursors.len() == lanes_from(self.destination)
            && run.messages.len() <= RUN_MESSAGES_MAX
            && checkpoint.lanes.get(usize::from(run.lane)).is_some_and(|it| run.end() <= it.size);
        if fits { Ok(()) } else { Err(ProofFault::Misshapen) }
    }

    pub(crate) fn authenticate<'a>(
        &self,
        checked: &'a CheckedProof,
    ) -> Result<Authentic<'a>, ProofFault> {
        self.check_shape(checked.proof())?;
        checked.require_quorum(&self.keys)?;
        Ok(Authentic(checked))
    }

    /// Whether accepting a well-shaped proof would move a cursor, the echo or the keys.
    pub(crate) fn is_news(&self, proof: &Proof) -> Result<bool, ProofFault> {
        let checkpoint = &proof.certificate.checkpoint;
        Ok(!self.unapplied(proof)?.is_empty()
            || checkpoint.next_keys.is_some()
            || self.would_be_newest(checkpoint))
    }

    /// The part of a well-shaped proof's run that lies past the cursor.
    pub(crate) fn unapplied<'a>(&self, proof: &'a Proof) -> Result<&'a [Payload], ProofFault> {
        let run = &proof.run;
        let cursor = self.lanes[usize::from(run.lane)].size();
        let applied = cursor.checked_sub(run.start).ok_or(ProofFault::Gap)?;
        Ok(run.messages.get(applied as usize..).unwrap_or_default())
    }

    pub(crate) fn accept<'a>(
        &mut self,
        proof: Authentic<'a>,
        version: Version,
    ) -> Result<Accepted<'a>, ProofFault> {
        let Proof { certificate: Certificate { checkpoint, .. }, run } = proof.0.proof();
        let messages = self.unapplied(proof.0.proof())?;
        if self.has_other_root_than(checkpoint) {
            return Err(ProofFault::WrongRoot);
        }
        let next_epoch = match checkpoint.next_keys {
            None => self.epoch,
            Some(_) if self.retired.len() >= RETIRED_MAX => return Err(ProofFault::Misshapen),
            Some(keys) => {
                keys.check().ok().and(self.epoch.checked_add(1)).ok_or(ProofFault::Misshapen)?
            }
        };
        if !messages.is_empty() {
            let lane = usize::from(run.lane);
            let cover = proof.0.cover_from(self.lanes[lane].size());
            self.lanes[lane] =
                self.lanes[lane].covered(&cover, &run.boundary, &checkpoint.lanes[lane])?;
        }
        let is_newest = self.would_be_newest(checkpoint);
        if is_newest {
            let echo = Echo { term: checkpoint.term, stamp: checkpoint.stamp };
            self.newest = Some((checkpoint.block, echo));
        }
        if checkpoint.next_keys.is_some() && version > Version::V1 {
            Arc::make_mut(&mut self.retired).push(self.keys);
        }
        (self.epoch, self.keys) = (next_epoch, checkpoint.next_keys.unwrap_or(self.keys));
        Ok(Accepted { messages, is_newest })
    }

    /// Whether a lane is applied exactly as far as `checkpoint` has it, and has another root.
    pub(crate) fn has_other_root_than(&self, checkpoint: &Checkpoint) -> bool {
        let mut heads = self.lanes.iter().zip(&checkpoint.lanes);
        heads.any(|(tree, head)| tree.size() == head.size && tree.head() != *head)
    }

    fn would_be_newest(&self, checkpoint: &Checkpoint) -> bool {
        let urgent = usize::from(URGENT_LANE);
        self.lanes[urgent].size() >= checkpoint.lanes[urgent].size
            && self.newest.is_none_or(|(block, _)| block < checkpoint.block)
    }
}
