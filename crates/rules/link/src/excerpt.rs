//! One message with its proof, small enough to keep in a file and check offline.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use wire::{
    Certificate, DeploymentId, Frontier, Hash, KeySet, LedgerId, Payload, Proof, ProofFault,
};

use crate::Signers;
use crate::lane::Lane;
use crate::merkle::{Tree, leaf_hash, subtrees};

/// Shows that a ledger's quorum put `message` at position `before.size` of a lane.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Excerpt {
    pub certificate: Certificate,
    pub lane: u8,
    pub before: Frontier,
    pub message: Payload,
    pub boundary: Vec<Hash>,
}

impl Excerpt {
    /// Cuts the message at `position` out of a proof that was applied after `before`.
    pub fn cut(proof: &Proof, before: &Frontier, position: u64) -> Option<Self> {
        let run = &proof.run;
        let size = proof.certificate.checkpoint.lanes.get(usize::from(run.lane))?.size;
        let messages = run.messages.get(before.size.checked_sub(run.start)? as usize..)?;
        let message = messages.get(position.checked_sub(before.size)? as usize)?.clone();
        let lane = Lane::resume(before.clone().try_into().ok()?, messages.iter().cloned());

        // A subtree right of the message is complete within the run or after one of the run's
        // boundary hashes, so growing the tree once more meets every one of them.
        let mut tree = lane.tree_at(position + 1)?;
        let rest = messages[(tree.size() - before.size) as usize..].iter();
        let pieces = rest.map(|message| (0, leaf_hash(&message.0)));
        let outer = subtrees(run.end(), size).map(|it| it.level).zip(run.boundary.iter().copied());
        let mut wanted = subtrees(position + 1, size).peekable();
        let mut boundary = vec![];
        for (level, root) in pieces.chain(outer) {
            let mut completed = vec![];
            tree.graft(level, root, |root| completed.push(root));
            if let Some(subtree) = wanted.next_if(|subtree| subtree.end == tree.size()) {
                boundary.push(*completed.get(subtree.level.checked_sub(level)? as usize)?);
            }
        }
        let before = lane.tree_at(position)?.frontier().clone();
        Some(Self {
            certificate: proof.certificate.clone(),
            lane: run.lane,
            before,
            message,
            boundary,
        })
    }

    /// Checks the excerpt against the keys that `source` had in `epoch`, following `handovers`
    /// from there to the keys that signed it.
    pub fn verify(
        &self,
        deployment: DeploymentId,
        source: LedgerId,
        (epoch, keys): (u32, KeySet),
        handovers: &[Certificate],
    ) -> Result<(), ProofFault> {
        let checkpoint = &self.certificate.checkpoint;
        let known = Signers { deployment, ledger: source, epoch, keys };
        known.in_epoch(checkpoint.epoch, handovers)?.require_final(&self.certificate)?;
        let head = checkpoint.lanes.get(usize::from(self.lane)).ok_or(ProofFault::Misshapen)?;
        let leaf = [leaf_hash(&self.message.0)].into_iter();
        Tree::try_from(self.before.clone())?.extended(leaf, &self.boundary, head).map(drop)
    }
}
