//! The latest link keys that a client has seen each ledger sign with, so that it never goes back to
//! retired ones.

use std::collections::BTreeMap;

use certified::Authentic;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use wire::{DeploymentId, KeySet, LedgerId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeenKeys {
    /// Epochs are counted on each link. This is the ledger at the other end.
    pub peer: LedgerId,
    pub epoch: u32,
    pub keys: KeySet,
}

/// Where they are kept. A program that keeps them on disk is protected across its restarts.
pub trait KeyMemory: std::fmt::Debug + Send + Sync {
    fn recall(&self, deployment: DeploymentId, ledger: LedgerId) -> Option<SeenKeys>;
    fn remember(&self, deployment: DeploymentId, ledger: LedgerId, seen: SeenKeys);
}

/// Keeps them for as long as the process runs.
#[derive(Debug, Default)]
pub struct InProcess(Mutex<BTreeMap<([u8; 16], LedgerId), SeenKeys>>);

impl KeyMemory for InProcess {
    fn recall(&self, deployment: DeploymentId, ledger: LedgerId) -> Option<SeenKeys> {
        self.0.lock().get(&(deployment.0, ledger)).copied()
    }

    fn remember(&self, deployment: DeploymentId, ledger: LedgerId, seen: SeenKeys) {
        self.0.lock().insert((deployment.0, ledger), seen);
    }
}

impl SeenKeys {
    pub fn of(state: &Authentic) -> Self {
        let signers = state.signers();
        Self { peer: state.peer(), epoch: signers.epoch, keys: signers.keys }
    }

    /// Whether they show that those who signed `state` have been retired, or never were the ledger's.
    pub fn outdate(&self, state: &Authentic) -> bool {
        let signed = Self::of(state);
        // Only a repair, which has a later epoch, leads to keys without a handover.
        !state.descends_from(&self.keys)
            && (!state.follows_repair() || signed.peer == self.peer && signed.epoch <= self.epoch)
    }
}
