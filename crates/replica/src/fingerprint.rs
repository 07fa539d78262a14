//! The hashes by which replicas compare their states.
//!
//! Every replica hashes the same things at the same blocks: what each second's blocks did, which
//! is cheap and catches whatever a client could have seen, and once a minute the whole state.

use std::io::{self, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use host::{Host, Worker};
use ledger::{Frozen, Ledger, Rules};
use sha2::{Digest, Sha256};
use tokio::sync::Semaphore;
use wire::{BlockInfo, Hash, Span, Stamp};

const EFFECTS_PERIOD: Span = Span::seconds(1);
const STATE_PERIOD: Span = Span::seconds(60);

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Fingerprint {
    pub block: u64,
    pub subject: Subject,
    pub hash: Hash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Subject {
    Effects,
    State,
}

/// Where a replica's own fingerprints go.
pub type Sink = Arc<dyn Fn(Fingerprint) + Send + Sync>;

fn starts_period(previous: Stamp, stamp: Stamp, period: Span) -> bool {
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

/// Hashes a copy of the state in the background.
pub struct StateHasher {
    worker: Worker<Sink>,
    idle: Arc<Semaphore>,
}

impl StateHasher {
    pub fn new(host: &Host, sink: Sink) -> Self {
        Self { worker: host.worker("state-hash", sink), idle: Arc::new(Semaphore::new(1)) }
    }

    /// Starts on `ledger` if its last block, which followed one stamped `previous`, is due for it.
    pub fn after_block<R: Rules>(&self, previous: Stamp, ledger: &Ledger<R>) {
        if starts_period(previous, ledger.last().stamp, STATE_PERIOD)
            && let Ok(busy) = self.idle.clone().try_acquire_owned()
        {
            let (block, ledger) = (ledger.last().number, ledger.freeze());
            self.worker.submit(move |sink| {
                let hash = hash_of(&ledger);
                sink(Fingerprint { block, subject: Subject::State, hash });
                drop(busy);
            });
        }
    }
}

fn hash_of<R: Rules>(ledger: &Frozen<R>) -> Hash {
    let mut hashing = Hashing(Sha256::new());
    let mut writer = io::BufWriter::new(&mut hashing);
    ledger.save(&mut writer).and_then(|()| writer.flush()).expect("hashing cannot fail");
    drop(writer);
    Hash(hashing.0.finalize().into())
}

struct Hashing(Sha256);

impl Write for Hashing {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
