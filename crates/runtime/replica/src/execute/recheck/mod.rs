//! Every replica makes sure who sent each command, so that no one replica can forge one. It checks
//! the sender's signature, or for a trade those of [two replicas](wire::AttestedBatch) that have.
//!
//! The checks start when a block enters the log, so that they overlap its sync and commit. A leader
//! has checked the signatures of its own blocks already.

mod checker;
pub mod retired;
mod verdicts;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use consensus::Position;
use host::Host;
use ledger::CheckedBlock;
use parking_lot::Mutex;
use tokio::sync::watch;
use wire::LogEntry;

use checker::{Checker, Checking};

use super::Head;
use crate::Config;
use crate::metrics::Metrics;

/// Blocks that are further ahead of execution than this are checked when their turn comes.
const EARLY_BYTES_MAX: usize = 8 << 20;

pub struct Rechecks {
    checker: Arc<Checker>,
    early: Mutex<Early>,
}

#[derive(Default)]
struct Early {
    /// What this replica has proposed and not yet seen in its log, oldest first.
    own: VecDeque<(LogEntry, CheckedBlock)>,
    /// By index.
    started: BTreeMap<u64, (Position, usize, Checking)>,
    started_bytes: usize,
}

impl Rechecks {
    pub fn new(
        host: &Host,
        config: &Config,
        head: watch::Receiver<Option<Head>>,
        metrics: Arc<Metrics>,
    ) -> Self {
        Self {
            checker: Arc::new(Checker::new(host, config, head, metrics)),
            early: Mutex::default(),
        }
    }

    /// Reads the verdicts of earlier runs. Call it before the log is replayed.
    pub async fn recall(&self) {
        self.checker.verdicts.recall().await;
    }

    /// Stores verdicts, for ever.
    pub async fn keep(self: Arc<Self>) {
        self.checker.verdicts.store().await;
    }

    /// The bytes for this replica to propose `block` with, which it will not check again.
    pub fn expect_own(&self, block: CheckedBlock) -> Bytes {
        let entry = block.to_entry();
        let bytes = entry.bytes.clone();
        self.early.lock().own.push_back((entry, block));
        bytes
    }

    /// Whether some block that this replica has proposed has yet to enter its log.
    pub fn expects_own(&self) -> bool {
        !self.early.lock().own.is_empty()
    }

    /// Forgets the proposals of a term that has ended.
    pub fn forget_own(&self) {
        self.early.lock().own.clear();
    }

    /// Starts on blocks that have entered the log together.
    pub fn preview(&self, blocks: &[(Position, Bytes)]) {
        let mut bytes_ahead = self.early.lock().started_bytes;
        let is_near = |(_, bytes): &&(Position, Bytes)| {
            let before = bytes_ahead;
            bytes_ahead += LogEntry::block_bytes(bytes);
            before <= EARLY_BYTES_MAX
        };
        let blocks = &blocks[..blocks.iter().take_while(is_near).count()];
        let own = blocks.iter().map(|(_, bytes)| (bytes, self.take_own(bytes)));
        let checks = with_missing(own.collect(), |entries| self.checker.start(entries));
        let mut early = self.early.lock();
        for ((position, bytes), checking) in blocks.iter().zip(checks) {
            let length = LogEntry::block_bytes(bytes);
            let replaced = early.started.insert(position.index, (*position, length, checking));
            early.started_bytes += length;
            early.started_bytes -= replaced.map_or(0, |(_, length, _)| length);
        }
    }

    /// The checks of each of some committed blocks, whether or not they began early.
    pub fn claim(&self, blocks: &[(Position, &Bytes)]) -> Vec<Checking> {
        let early = blocks.iter().map(|(at, bytes)| (*bytes, self.take_early(*at, bytes)));
        with_missing(early.collect(), |entries| self.checker.replay(entries))
    }

    fn take_early(&self, position: Position, bytes: &Bytes) -> Option<Checking> {
        let mut early = self.early.lock();
        while let Some(first) = early.started.first_entry().filter(|it| *it.key() <= position.index)
        {
            let (previewed, length, checking) = first.remove();
            early.started_bytes -= length;
            if previewed == position {
                return Some(checking);
            }
        }
        drop(early);
        self.take_own(bytes)
    }

    fn take_own(&self, bytes: &Bytes) -> Option<Checking> {
        let own = &mut self.early.lock().own;
        let place = own.iter().position(|(proposed, _)| proposed.bytes == bytes)?;
        own.remove(place).map(|(entry, block)| self.checker.adopt(entry, block))
    }
}

/// The check of each entry, in order. Those that have none are given to `start` together.
fn with_missing(
    checks: Vec<(&Bytes, Option<Checking>)>,
    start: impl FnOnce(Vec<Bytes>) -> Vec<Checking>,
) -> Vec<Checking> {
    let missing = checks.iter().filter(|(_, check)| check.is_none());
    let mut started = start(missing.map(|(bytes, _)| (*bytes).clone()).collect()).into_iter();
    checks.into_iter().filter_map(|(_, check)| check.or_else(|| started.next())).collect()
}
