//! Remembers across a restart which log entries had only good commands.
//!
//! A forged command can commit, so being in the log shows nothing. A verdict is the hash of an
//! entry's bytes and this replica's identity, which is true of no other entry and no other replica.
//! So the files need no syncs or checksums: whatever is lost or damaged is just checked again.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use host::{Disk, Host, Worker};
use parking_lot::Mutex;
use tokio::sync::Notify;
use wire::{Hash, Key};

use crate::Config;

const NEWER: &str = "newer";
const OLDER: &str = "older";
/// A minute of blocks at the highest rate, which is more than a restart replays.
const FILE_BYTES_MAX: u64 = 1 << 20;
const VERDICT_BYTES: usize = size_of::<Hash>();
/// A crash loses about this much, and leaves it to be checked again.
const WRITE_EVERY: Duration = Duration::from_millis(100);
/// Entries beyond this are not remembered, so that a slow disk cannot hold them in memory.
const UNWRITTEN_MAX: usize = 1_024;

pub struct Verdicts {
    identity: Key,
    files: Worker<Files>,
    /// Those of earlier runs.
    recalled: OnceLock<BTreeSet<Hash>>,
    unwritten: Mutex<Vec<Bytes>>,
    is_any_unwritten: Notify,
}

struct Files {
    disk: Arc<dyn Disk>,
    path: PathBuf,
}

impl Verdicts {
    pub fn new(host: &Host, config: &Config) -> Self {
        let files = Files { disk: host.disk.clone(), path: config.folder.join("verdicts") };
        let (identity, files) = (config.identity.public(), host.worker("verdicts", files));
        let (recalled, unwritten, is_any_unwritten) = Default::default();
        Self { identity, files, recalled, unwritten, is_any_unwritten }
    }

    pub async fn recall(&self) {
        match self.files.run(|files| files.read()).await {
            Ok(verdicts) => _ = self.recalled.set(verdicts),
            Err(error) => tracing::warn!(%error, "the log's signatures will be checked again"),
        }
    }

    pub fn is_known_good(&self, entry: &[u8]) -> bool {
        let recalled = self.recalled.get().filter(|all| !all.is_empty());
        recalled.is_some_and(|all| all.contains(&verdict(self.identity, entry)))
    }

    /// Notes that every command of `entry` is well signed, or in a batch that is.
    pub fn add(&self, entry: Bytes) {
        let mut unwritten = self.unwritten.lock();
        if unwritten.is_empty() {
            self.is_any_unwritten.notify_one();
        }
        if unwritten.len() < UNWRITTEN_MAX {
            unwritten.push(entry);
        }
    }

    /// Writes down what is added, for ever.
    pub async fn store(&self) {
        loop {
            self.is_any_unwritten.notified().await;
            tokio::time::sleep(WRITE_EVERY).await;
            let (identity, entries) = (self.identity, std::mem::take(&mut *self.unwritten.lock()));
            let verdicts = entries.into_iter().flat_map(move |entry| verdict(identity, &entry).0);
            if let Err(error) = self.files.run(|files| files.append(verdicts.collect())).await {
                tracing::debug!(%error, "some verdicts were not stored");
            }
        }
    }
}

fn verdict(identity: Key, entry: &[u8]) -> Hash {
    Hash::of(&[&identity.0, entry])
}

impl Files {
    fn read(&self) -> io::Result<BTreeSet<Hash>> {
        let (folder, mut verdicts) = (self.disk.folder(&self.path)?, vec![]);
        for name in [OLDER, NEWER] {
            let bytes = folder.read(name)?.unwrap_or_default();
            verdicts.extend(bytes.as_chunks().0.iter().copied().map(Hash));
        }
        Ok(BTreeSet::from_iter(verdicts))
    }

    fn append(&self, verdicts: Vec<u8>) -> io::Result<()> {
        let folder = self.disk.folder(&self.path)?;
        let file = folder.open(NEWER).or_else(|_| folder.create(NEWER))?;
        let size = file.size()?;
        // A crash may have left part of a verdict.
        file.write_at(size - size % VERDICT_BYTES as u64, &verdicts)?;
        if size >= FILE_BYTES_MAX { folder.rename(NEWER, OLDER) } else { Ok(()) }
    }
}
