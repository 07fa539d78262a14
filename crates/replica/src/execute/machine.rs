//! A ledger as replication sees it: committed entries in, snapshots in and out.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use consensus::{Entry, Frozen, Position, Preview, StateMachine, Thawing};
use futures::future::BoxFuture;
use host::{Host, Pending, Worker};
use ledger::{Ledger, Rules};
use planted::Bug;
use tokio::sync::Semaphore;
use wire::{BlockInfo, Query, Refusal, View};

use super::executor::{Committed, Executor};
use super::{Outputs, Progress, Rechecks};
use crate::Config;

/// Committed blocks that have not yet been executed, signed, fed and recorded.
const UNFINISHED_BYTES_MAX: usize = 32 << 20;
/// What a block counts for beyond its bytes.
const BLOCK_OVERHEAD_BYTES: usize = 4 << 10;
/// How many committed blocks are checked ahead of the one that is next to execute.
const BLOCKS_CHECKED_AHEAD: usize = 16;
const BUFFER_BYTES: usize = 256 << 10;

pub struct Machine<R> {
    host: Host,
    executor: Worker<Executor<R>>,
    rechecks: Arc<Rechecks>,
    outputs: Outputs,
    room: Arc<Semaphore>,
}

/// A frozen state, which answers queries on any thread while execution goes on.
pub trait StateCopy: Send {
    fn block(&self) -> BlockInfo;
    fn answer(&self, query: &Query) -> Result<View, Refusal>;
}

impl<R: Rules> StateCopy for Ledger<R> {
    fn block(&self) -> BlockInfo {
        *self.last()
    }

    fn answer(&self, query: &Query) -> Result<View, Refusal> {
        self.query(query)
    }
}

/// Copies the state after every block handed over so far, if there is a state.
pub type Copier = Box<dyn Fn() -> Pending<Option<Box<dyn StateCopy>>> + Send + Sync>;

impl<R: Rules> Machine<R> {
    pub fn new(host: &Host, config: &Config, outputs: Outputs) -> Self {
        Self {
            host: host.clone(),
            executor: host.worker("execute", Executor::new(host, config, outputs.clone())),
            rechecks: Arc::new(Rechecks::new(
                host,
                config,
                outputs.head.subscribe(),
                outputs.metrics.clone(),
            )),
            outputs,
            room: Arc::new(Semaphore::new(UNFINISHED_BYTES_MAX)),
        }
    }

    pub fn rechecks(&self) -> Arc<Rechecks> {
        self.rechecks.clone()
    }

    pub fn copier(&self) -> Copier {
        let executor = self.executor.clone();
        Box::new(move || executor.run(|executor| Some(Box::new(executor.ledger()?.clone()) as _)))
    }

    pub fn exporter(&self) -> super::Exporter {
        let executor = self.executor.clone();
        Box::new(move |from| {
            let (reader, exported) = tokio::sync::oneshot::channel();
            executor.submit(move |executor| executor.exports.add(from, reader));
            exported
        })
    }

    async fn queue(&self, entries: &[Entry], committed_at: u64) {
        let claim = |entry: &Entry| {
            let bytes = entry.block.clone()?;
            Some((self.rechecks.claim(entry.position, &bytes), bytes))
        };
        let claims: Vec<_> = entries.iter().map(|entry| (entry.position, claim(entry))).collect();
        for (position, claim) in claims {
            let Some((checking, bytes)) = claim else {
                self.executor.submit(move |executor| executor.skip(position));
                continue;
            };
            let weight = (bytes.len() + BLOCK_OVERHEAD_BYTES) as u32;
            if self.room.available_permits() < weight as usize {
                (self.outputs.publish)(Progress::Clogged);
            }
            let room = self.room.clone().acquire_many_owned(weight).await.ok();
            let (bytes, block) = checking.finish().await;
            let committed = Committed { position, bytes, block, committed_at, room };
            self.executor.submit(|executor| executor.execute(committed));
        }
    }
}

impl<R: Rules> StateMachine for Machine<R> {
    fn apply(&mut self, entries: Vec<Entry>) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            let now = self.host.clock.boot_micros();
            for entry in entries.iter().filter(|entry| entry.block.is_some()) {
                (self.outputs.publish)(Progress::Committed(entry.position));
            }
            for entries in entries.chunks(BLOCKS_CHECKED_AHEAD) {
                self.queue(entries, now).await;
            }
        })
    }

    fn freeze(&mut self) -> BoxFuture<'_, Frozen> {
        let copy = self.executor.run(|it| it.ledger().map(Ledger::freeze));
        Box::pin(async move {
            let ledger = copy.await.expect("a state is restored first");
            Box::new(move |writer: &mut dyn Write| {
                let mut writer = io::BufWriter::with_capacity(BUFFER_BYTES, writer);
                ledger.save(&mut writer)?;
                writer.flush()
            }) as Frozen
        })
    }

    fn save_history(&self) -> BoxFuture<'static, ()> {
        Box::pin(self.outputs.history.clone().save())
    }

    fn restore(&mut self, position: Position, state: Thawing) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(self.executor.run(move |executor| {
            let mut reader = io::BufReader::with_capacity(BUFFER_BYTES, state);
            let ledger = Ledger::load(&mut reader)?;
            io::copy(&mut reader, &mut io::sink())?;
            executor.restore(position, ledger)
        }))
    }

    fn history_end(&self) -> BoxFuture<'_, Option<u64>> {
        Box::pin(self.outputs.history.last_on_disk())
    }

    fn strained(&self) -> Arc<AtomicBool> {
        self.outputs.strained.clone()
    }

    fn preview(&self) -> Preview {
        let (rechecks, executor) = (self.rechecks.clone(), self.executor.clone());
        Box::new(move |position, bytes| {
            rechecks.preview(position, bytes);
            if Bug::AcknowledgeBeforeCommit.planted() || Bug::SignBeforeCommit.planted() {
                let bytes = bytes.clone();
                executor.submit(move |executor| executor.execute_uncommitted(position, bytes));
            }
        })
    }
}
