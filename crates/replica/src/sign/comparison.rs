//! Notices a replica whose state differs from its peers', as after a fault in its memory.
//!
//! Every replica hashes the same things at the same blocks: what each second's blocks did, which
//! is cheap and catches whatever a client could have seen, and once a minute the whole state.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use host::{Host, Worker};
use ledger::{Frozen, Ledger, Rules};
use sha2::{Digest, Sha256};
use tokio::sync::Semaphore;
use tokio::sync::mpsc::UnboundedSender;
use wire::{BlockInfo, Hash, KEYS, QUORUM, ReplicaId, Span, Stamp};

use super::News;

const EFFECTS_PERIOD: Span = Span::seconds(1);
const STATE_PERIOD: Span = Span::seconds(60);
/// How many comparisons may wait for slow replicas.
const OPEN_MAX: usize = 256;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Fingerprint {
    block: u64,
    subject: Subject,
    hash: Hash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum Subject {
    Effects,
    State,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Two peers have the same hash.
    Agrees,
    /// Three peers have another.
    Differs,
}

/// The hashes that have been heard of, by replica.
pub struct Comparison {
    own: ReplicaId,
    open: BTreeMap<(u64, Subject), [Option<Hash>; KEYS]>,
}

impl Comparison {
    pub fn new(own: ReplicaId) -> Self {
        Self { own, open: BTreeMap::new() }
    }

    pub fn add(&mut self, from: ReplicaId, fingerprint: Fingerprint) -> Option<Verdict> {
        if self.open.len() > OPEN_MAX {
            self.open.pop_first();
        }
        let key = (fingerprint.block, fingerprint.subject);
        let hashes = self.open.entry(key).or_default();
        *hashes.get_mut(from.index())? = Some(fingerprint.hash);
        let own = hashes[self.own.index()]?;
        let holders = |hash: &Hash| hashes.iter().flatten().filter(|it| *it == hash).count();
        let majority = *hashes.iter().flatten().find(|hash| holders(hash) >= QUORUM)?;
        self.open.remove(&key);
        Some(if majority == own { Verdict::Agrees } else { Verdict::Differs })
    }
}

fn starts_period(previous: Stamp, stamp: Stamp, period: Span) -> bool {
    previous.0 / period.0 != stamp.0 / period.0
}

/// Hashes the checksums of each second's records.
pub struct EffectsHasher {
    news: UnboundedSender<News>,
    previous: Option<Stamp>,
    /// `None` while this replica has not seen the period from its start.
    running: Option<Sha256>,
}

impl EffectsHasher {
    pub fn new(news: UnboundedSender<News>) -> Self {
        Self { news, previous: None, running: None }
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
            _ = self.news.send(News::Fingerprint(fingerprint));
        }
    }
}

/// Hashes a copy of the state in the background.
pub struct StateHasher {
    worker: Worker<UnboundedSender<News>>,
    idle: Arc<Semaphore>,
}

impl StateHasher {
    pub fn new(host: &Host, news: UnboundedSender<News>) -> Self {
        Self { worker: host.worker("state-hash", news), idle: Arc::new(Semaphore::new(1)) }
    }

    /// Starts on `ledger` if its last block, which followed one stamped `previous`, is due for it.
    pub fn after_block<R: Rules>(&self, previous: Stamp, ledger: &Ledger<R>) {
        if starts_period(previous, ledger.last().stamp, STATE_PERIOD)
            && let Ok(busy) = self.idle.clone().try_acquire_owned()
        {
            let (block, ledger) = (ledger.last().number, ledger.freeze());
            self.worker.submit(move |news| {
                let hash = hash_of(&ledger);
                _ = news.send(News::Fingerprint(Fingerprint {
                    block,
                    subject: Subject::State,
                    hash,
                }));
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Replica 0's verdicts as it hears these (replica, hash) pairs about one block.
    fn verdicts(heard: &[(u8, u8)]) -> Vec<Verdict> {
        let mut comparison = Comparison::new(ReplicaId(0));
        let add = |&(from, hash): &(u8, u8)| {
            let fingerprint =
                Fingerprint { block: 9, subject: Subject::State, hash: Hash([hash; 32]) };
            comparison.add(ReplicaId(from), fingerprint)
        };
        heard.iter().filter_map(add).collect()
    }

    #[test]
    fn only_three_peers_who_agree_outvote_a_replica() {
        assert_eq!(verdicts(&[(0, 1), (1, 2), (2, 2), (2, 2), (3, 3)]), []);
        assert_eq!(verdicts(&[(1, 2), (2, 2), (3, 2), (0, 1)]), [Verdict::Differs]);
        assert_eq!(verdicts(&[(0, 1), (1, 2), (2, 2), (3, 1), (4, 1)]), [Verdict::Agrees]);
    }
}
