//! The latest link keys that a client has seen each ledger sign with, so that it never goes back to
//! retired ones.

use std::collections::BTreeMap;

use certified::Authentic;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use wire::{DeploymentId, KeySet, LedgerId, Stamp};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeenKeys {
    /// Epochs are counted on each link. This is the ledger at the other end.
    pub peer: LedgerId,
    pub epoch: u32,
    pub keys: KeySet,
    /// The keys that handed over to them, or that a repair of that link replaced.
    pub retired: Vec<KeySet>,
    /// The time of the first state that they were seen to sign. Release 0.3.0 did not store it.
    #[serde(default)]
    pub since: Option<Stamp>,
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
        self.0.lock().get(&(deployment.0, ledger)).cloned()
    }

    fn remember(&self, deployment: DeploymentId, ledger: LedgerId, seen: SeenKeys) {
        self.0.lock().insert((deployment.0, ledger), seen);
    }
}

impl SeenKeys {
    pub fn of(state: &Authentic) -> Self {
        let (signers, retired) = (state.signers(), state.predecessors().collect());
        let since = Some(state.state().time());
        Self { peer: state.peer(), epoch: signers.epoch, keys: signers.keys, retired, since }
    }

    /// What to remember once `state`, which these do not outdate, has been accepted.
    pub fn followed_by(&self, state: &Authentic) -> Self {
        let mut next = Self::of(state);
        if next.keys == self.keys {
            next.since = self.since.or(next.since);
        }
        if next.peer == self.peer {
            let earlier = self.retired.iter().chain([&self.keys]);
            next.retired.extend(earlier.filter(|keys| !state.descends_from(keys)));
        }
        next
    }

    /// Whether they show that those who signed `state` have been retired, or never were the ledger's.
    pub fn outdate(&self, state: &Authentic) -> bool {
        // Only a repair or an added link leads to keys without a handover. A repair has a later epoch,
        // unless a restore has made the ledger forget this one.
        let is_later = state.peer() != self.peer
            || state.signers().epoch > self.epoch
            || state.is_repaired_after_restore(self.since.unwrap_or_default());
        !state.descends_from(&self.keys)
            && (state.is_from_founding()
                || self.retired.iter().any(|keys| state.descends_from(keys))
                || !is_later)
    }
}
