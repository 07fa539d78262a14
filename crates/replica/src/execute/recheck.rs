//! Checks every block's signatures on every replica, so that no one replica can forge a command.
//!
//! The checks run on the shared pool, and start when a block enters the log, so that they overlap
//! its sync and commit. A leader has checked its own blocks already.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use consensus::Position;
use host::{Host, Pending};
use ledger::CheckedBlock;
use parking_lot::Mutex;
use tokio::sync::watch;
use wire::{Block, Refusal, Verified};

use super::Head;

/// A batch of this size costs little more for each signature than a larger one.
const BATCH_COMMANDS_MIN: usize = 96;
/// The most jobs for one block.
const JOBS_MAX: usize = 6;
/// Blocks that are further ahead of execution than this are checked when their turn comes.
const EARLY_BYTES_MAX: usize = 8 << 20;

pub struct Rechecks {
    host: Host,
    head: watch::Receiver<Option<Head>>,
    early: Mutex<Early>,
}

#[derive(Default)]
struct Early {
    /// What this replica has proposed and not yet seen in its log, oldest first.
    own: VecDeque<(Bytes, CheckedBlock)>,
    /// By index.
    started: BTreeMap<u64, (Position, usize, Checking)>,
    started_bytes: usize,
}

/// A block whose checks are under way.
pub enum Checking {
    Done(CheckedBlock),
    Running { first: Pending<CheckedBlock>, rest: Vec<Pending<Vec<Result<Verified, Refusal>>>> },
}

impl Checking {
    pub async fn finish(self) -> CheckedBlock {
        match self {
            Self::Done(block) => block,
            Self::Running { first, rest } => {
                let mut block = first.await;
                for commands in rest {
                    block.commands.extend(commands.await);
                }
                block
            }
        }
    }
}

impl Rechecks {
    pub fn new(host: Host, head: watch::Receiver<Option<Head>>) -> Self {
        Self { host, head, early: Mutex::default() }
    }

    /// Notes that this replica is about to propose `bytes`, which encode `block`.
    pub fn expect_own(&self, bytes: Bytes, block: CheckedBlock) {
        self.early.lock().own.push_back((bytes, block));
    }

    /// Forgets the proposals of a term that has ended.
    pub fn forget_own(&self) {
        self.early.lock().own.clear();
    }

    /// Starts on a block that has entered the log.
    pub fn preview(&self, position: Position, bytes: &Bytes) {
        if self.early.lock().started_bytes > EARLY_BYTES_MAX {
            return;
        }
        let checking = self.start(bytes);
        let mut early = self.early.lock();
        let replaced = early.started.insert(position.index, (position, bytes.len(), checking));
        early.started_bytes += bytes.len();
        early.started_bytes -= replaced.map_or(0, |(_, length, _)| length);
    }

    /// The checks of a committed block, whether or not they began early.
    pub fn claim(&self, position: Position, bytes: &Bytes) -> Checking {
        let mut early = self.early.lock();
        while let Some(first) = early.started.first_entry().filter(|it| *it.key() <= position.index)
        {
            let (previewed, length, checking) = first.remove();
            early.started_bytes -= length;
            if previewed == position {
                return checking;
            }
        }
        drop(early);
        self.start(bytes)
    }

    fn start(&self, bytes: &Bytes) -> Checking {
        if let Some(block) = self.take_own(bytes) {
            return Checking::Done(block);
        }
        let mut block: Block = wire::decode(bytes)
            .unwrap_or_else(|cause| panic!("this program cannot run a block in its log: {cause}"));
        if block.commands.is_empty() && block.proofs.is_empty() {
            return Checking::Done(CheckedBlock::check(block, &[]));
        }
        let count = block.commands.len();
        let jobs = (count / BATCH_COMMANDS_MIN).clamp(1, JOBS_MAX);
        let mut rest: Vec<_> = ((1..jobs).rev())
            .map(|job| block.commands.split_off(job * count / jobs))
            .map(|commands| self.host.compute(|| Verified::check_all(commands)))
            .collect();
        rest.reverse();
        let links = self.head.borrow().as_ref().map(|head| head.links.clone()).unwrap_or_default();
        let first = self.host.compute(move || CheckedBlock::check(block, &links));
        Checking::Running { first, rest }
    }

    fn take_own(&self, bytes: &Bytes) -> Option<CheckedBlock> {
        let own = &mut self.early.lock().own;
        let place = own.iter().position(|(proposed, _)| proposed == bytes)?;
        own.remove(place).map(|(_, block)| block)
    }
}
