//! The hashes by which replicas compare their states.
//!
//! Every replica hashes the same things at the same blocks: what each second's blocks did, which
//! is cheap and catches whatever a client could have seen, and at each cut the whole state.

use std::collections::VecDeque;
use std::sync::Arc;

use sha2::{Digest, Sha256};
use wire::{BlockInfo, Hash, Span, Stamp};
pub use wire::{Fingerprint, FingerprintSubject as Subject};

const EFFECTS_PERIOD: Span = Span::seconds(1);
/// About two minutes of a busy ledger's hashes.
const RECENT_MAX: usize = 256;

/// A replica's last fingerprints, for observers to compare with.
#[derive(Default)]
pub struct Recent {
    kept: VecDeque<Fingerprint>,
    /// How many there have ever been.
    count: usize,
}

impl Recent {
    pub fn add(&mut self, own: Fingerprint) {
        if self.kept.len() == RECENT_MAX {
            self.kept.pop_front();
        }
        self.kept.push_back(own);
        self.count += 1;
    }

    pub fn forget(&mut self) {
        self.kept.clear();
    }

    /// Those that follow the first `seen`, which then counts them all.
    pub fn since(&self, seen: &mut usize) -> Vec<Fingerprint> {
        let unseen = self.count - std::mem::replace(seen, self.count);
        self.kept.range(self.kept.len().saturating_sub(unseen)..).copied().collect()
    }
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
