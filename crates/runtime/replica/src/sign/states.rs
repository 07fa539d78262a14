//! Signs the state of each cut, and gathers three signatures on it.
//!
//! Every replica gathers them, so any can serve proofs. Unlike those on checkpoints, these are
//! checked, since one liar could otherwise spoil every certificate.

use std::collections::VecDeque;
use std::sync::Arc;

use certified::{CLOCK_SKEW_MAX, CertifiedState, State, Tree};
use ledger::Certifiable;
use wire::{Attestation, Hash, KEYS, KeySet, QUORUM, Refusal, ReplicaId, Signature, Stamp};

use super::evidence::{Certified, Evidence};
use super::keys::Keys;
use crate::node::Node;
use crate::peers::Note;

/// How many of its own states wait for slower peers.
const OPEN_MAX: usize = 3;
/// How many of a faster peer's signatures wait for this replica.
const EARLY_MAX: usize = 16;
/// Trees this small are kept with no reader too, so that the first need not wait for the next cut.
const ALWAYS_KEPT_BYTES_MAX: u64 = 4 << 20;

struct Open {
    certified: CertifiedState,
    hash: Hash,
    keys: KeySet,
    trees: Option<Vec<Tree>>,
}

pub struct States {
    node: Arc<Node>,
    evidence: Arc<Evidence>,
    /// Oldest first.
    open: VecDeque<Open>,
    /// By seat: the signatures that have not been checked, with their blocks.
    unchecked: [VecDeque<(u64, Signature)>; KEYS],
}

impl States {
    pub fn new(node: Arc<Node>, evidence: Arc<Evidence>) -> Self {
        Self { node, evidence, open: VecDeque::new(), unchecked: Default::default() }
    }

    pub fn forget(&mut self) {
        self.open.clear();
        self.evidence.forget();
    }

    pub async fn sign(
        &mut self,
        Certifiable { state, trees, signers }: Certifiable,
        ring: &mut Keys,
    ) {
        let node = self.node.clone();
        let (keys, lineage) = match node.require_sound().and(signers) {
            Ok(signers) => signers,
            Err(why) => return self.evidence.explain(why),
        };
        // A leader chooses the stamp, and a state from the future would pass for fresh until then.
        if state.time().since(Stamp(node.host.clock.wall_micros())) > CLOCK_SKEW_MAX {
            let why = "the ledger's time is ahead of this replica's clock, so it signs no state";
            return self.evidence.explain(Refusal::unavailable(why));
        }
        let (own, block, hash) = (node.config.replica, state.block.number, state.hash());
        let mut attestations = vec![];
        if let Some(key) = ring.find(node.now(), keys.0[own.index()]).await {
            let signature = key.sign(&State::signing_bytes(hash));
            Note::SignedState { block, signature }.broadcast(&node);
            attestations.push(Attestation { replica: own, signature });
        }
        // The next cut copies whatever it changes in trees that are still held.
        let is_small = trees.iter().map(Tree::record_bytes).sum::<u64>() <= ALWAYS_KEPT_BYTES_MAX;
        let trees = (is_small || self.evidence.has_readers(node.now())).then_some(trees);
        let certified = CertifiedState { state, attestations, lineage };
        self.open.push_back(Open { certified, hash, keys, trees });
        self.open.drain(..self.open.len().saturating_sub(OPEN_MAX));
        self.settle(block);
    }

    pub fn count(&mut self, from: ReplicaId, block: u64, signature: Signature) {
        let unchecked = &mut self.unchecked[from.index()];
        unchecked.push_front((block, signature));
        unchecked.truncate(EARLY_MAX);
        self.settle(block);
    }

    fn settle(&mut self, block: u64) {
        let place = self.open.iter().position(|it| it.certified.state.block.number == block);
        let Some(place) = place else { return };
        let Open { certified: CertifiedState { attestations, .. }, hash, keys, .. } =
            &mut self.open[place];
        for (replica, unchecked) in (0..).map(ReplicaId).zip(&mut self.unchecked) {
            let found = unchecked.iter().position(|(signed, _)| *signed == block);
            if let Some((_, signature)) = found.and_then(|place| unchecked.remove(place))
                && attestations.len() < QUORUM
                && attestations.iter().all(|it| it.replica != replica)
                && keys.0[replica.index()].verifies(&State::signing_bytes(*hash), &signature)
            {
                attestations.push(Attestation { replica, signature });
            }
        }
        if attestations.len() == QUORUM {
            attestations.sort_by_key(|it| it.replica);
            let Open { certified, hash, trees, .. } =
                self.open.drain(..=place).next_back().expect("it is open");
            self.evidence.publish(Certified { certified, hash, trees });
        }
    }
}
