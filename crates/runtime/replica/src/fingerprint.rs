//! The hashes by which replicas compare their states.
//!
//! Every replica hashes the same things at the same blocks: what each second's blocks did, which
//! is cheap and catches whatever a client could have seen, and at each cut the whole state.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};
use wire::{BlockInfo, Hash, Span, Stamp};

const EFFECTS_PERIOD: Span = Span::seconds(1);

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Fingerprint {
    pub block: u64,
    pub subject: Subject,
    pub hash: Hash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum Subject {
    Effects = 0,
    /// Released programs send 1, for a hash that is made in another way.
    State = 2,
}

/// Where a replica's own fingerprints go.
pub type Sink = Arc<dyn Fn(Fingerprint) + Send + Sync>;

pub fn starts_period(previous: Stamp, stamp: Stamp, period: Span) -> bool {
    previous.0 / period.0 != stamp.0 / period.0
}

/// Hashes the checksums of each second's records.
pub struct EffectsHasher {
    sink: Sink,
    previous: Option<Stamp>,
    /// `None` while this replica has not seen the period from its start.
    running: Option<Sha256>,
}

impl EffectsHasher {
    pub fn new(sink: Sink) -> Self {
        Self { sink, previous: None, running: None }
    }

    pub fn forget(&mut self) {
        (self.previous, self.running) = (None, None);
    }

    pub fn add(&mut self, at: BlockInfo, checksum: u32) {
        let previous = self.previous.replace(at.stamp);
        self.running.iter_mut().for_each(|running| running.update(checksum.to_le_bytes()));
        if previous.is_some_and(|previous| starts_period(previous, at.stamp, EFFECTS_PERIOD))
            && let Some(whole) = self.running.replace(Sha256::new())
        {
            let hash = Hash(whole.finalize().into());
            let fingerprint = Fingerprint { block: at.number, subject: Subject::Effects, hash };
            (self.sink)(fingerprint);
        }
    }
}
