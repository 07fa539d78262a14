//! The thread that owns the ledger. Nothing that a block did is told to anyone except from here.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use consensus::Position;
use host::{Clock, Host};
use ledger::{CheckedBlock, Ledger, Rules};
use tokio::sync::OwnedSemaphorePermit;
use wire::{Deployment, Event, Key, LedgerId, Query, View};

use super::agreement::require_agreement;
use super::exports::Awaited;
use super::strain::Strain;
use super::{Executed, Head, Outputs, Progress};
use crate::Config;
use crate::fingerprint::StateHasher;
use crate::metrics::Stage;

/// A committed block whose signatures have been checked.
pub struct Committed {
    pub position: Position,
    pub bytes: Bytes,
    pub block: CheckedBlock,
    pub committed_at: u64,
    pub room: Option<OwnedSemaphorePermit>,
}

pub struct Executor<R> {
    clock: Arc<dyn Clock>,
    file: (Arc<Deployment>, LedgerId),
    state: Option<State<R>>,
    outputs: Outputs,
    hasher: StateHasher,
    strain: Strain,
    pub exports: Awaited,
    /// For planted bugs only: the state after the log's last entry, committed or not.
    ahead: Option<State<R>>,
}

#[derive(Clone)]
struct State<R> {
    ledger: Ledger<R>,
    privileged: Arc<[Key]>,
}

impl<R: Rules> Executor<R> {
    pub fn new(host: &Host, config: &Config, outputs: Outputs) -> Self {
        let publish = outputs.publish.clone();
        Self {
            clock: host.clock.clone(),
            file: (config.deployment.clone(), config.ledger),
            state: None,
            hasher: StateHasher::new(host, Arc::new(move |hash| publish(Progress::Hashed(hash)))),
            strain: Strain::new(outputs.strained.clone(), host.clock.boot_micros()),
            outputs,
            exports: Awaited::default(),
            ahead: None,
        }
    }

    pub fn ledger(&self) -> Option<&Ledger<R>> {
        self.state.as_ref().map(|state| &state.ledger)
    }

    pub fn restore(&mut self, position: Position, ledger: Ledger<R>) -> io::Result<()> {
        require_agreement(&self.file.0, self.file.1, &ledger).map_err(io::Error::other)?;
        let outputs = &self.outputs;
        outputs.history.reopen(ledger.last().number, !outputs.diverged.load(Relaxed));
        (outputs.publish)(Progress::Restored(ledger.last().number));
        outputs.replicas.send_replace(ledger.replicas().to_vec());
        let state = State { privileged: privileged(&ledger), ledger };
        outputs.head.send_replace(Some(state.head(position, 0)));
        outputs.diverged.store(false, Relaxed);
        self.state = Some(state);
        Ok(())
    }

    /// Passes an entry that has no block.
    pub fn skip(&mut self, position: Position) {
        self.outputs.head.send_modify(|head| head.iter_mut().for_each(|it| it.position = position));
    }

    pub fn execute(&mut self, committed: Committed) {
        let Committed { position, bytes, block, committed_at, room } = committed;
        let state = self.state.as_mut().expect("a state is restored first");
        let previous = state.ledger.last().stamp;
        let executed = state.apply(position, bytes, &block, &*self.clock);
        let executed = Arc::new(Executed { _room: room, ..executed });

        let outputs = &self.outputs;
        outputs.head.send_replace(Some(executed.head.clone()));
        (outputs.publish)(Progress::Executed(executed.clone()));
        if !executed.operations.is_empty() {
            outputs.replicas.send_replace(state.ledger.replicas().to_vec());
        }

        let (metrics, began) = (&outputs.metrics, executed.head.executed_at - executed.took);
        metrics.time(Stage::ExecutionWait, committed_at, began);
        metrics.time(Stage::Execution, began, executed.head.executed_at);
        metrics.blocks.inc();
        metrics.commands.inc_by(block.commands.len() as u64);
        metrics.proofs.inc_by(block.proofs.len() as u64);
        metrics.messages.inc_by(executed.effects.sent.len() as u64);
        self.strain.executed(executed.took, executed.head.executed_at);
        self.exports.after_block(previous, &state.ledger);
        self.hasher.after_block(previous, &state.ledger);
    }

    /// The planted bugs that speak of a block as soon as it is in this replica's log.
    pub fn execute_uncommitted(&mut self, position: Position, bytes: Bytes) {
        let follows = |state: &State<R>| state.ledger.last().number + 1 == position.index;
        let same_term = |state: &State<R>| state.ledger.last().term == position.term;
        let base = self.state.clone().filter(follows).or(self.ahead.take().filter(follows));
        let Some(mut state) = base.filter(same_term) else { return };
        let (entry, block) = wire::LogEntry::read(bytes).expect("a leader logs only blocks");
        let block = CheckedBlock::check(block, state.ledger.links());
        let executed = Arc::new(state.apply(position, entry.block(), &block, &*self.clock));
        (self.outputs.publish)(Progress::Uncommitted(executed));
        self.ahead = Some(state);
    }
}

impl<R: Rules> State<R> {
    fn apply(
        &mut self,
        position: Position,
        bytes: Bytes,
        block: &CheckedBlock,
        clock: &dyn Clock,
    ) -> Executed {
        let (began, is_upgrade) = (clock.boot_micros(), block.version != self.ledger.version());
        let ledger::Executed { effects, checkpoints, work } =
            self.ledger.apply(position.index, position.term, block);
        let mut operations = vec![];
        let mut commands = block.commands.iter().flatten();
        if commands.any(|it| it.command().action.operation().is_some()) || is_upgrade {
            operations.extend(effects.events.iter().filter_map(|event| match event {
                Event::Operated { operation } => Some(*operation.clone()),
                _ => None,
            }));
            self.privileged = privileged(&self.ledger);
        }
        let head = self.head(position, clock.boot_micros());
        let (effects, took) = (Arc::new(effects), head.executed_at - began);
        Executed { head, bytes, effects, checkpoints, operations, work, took, _room: None }
    }

    fn head(&self, position: Position, executed_at: u64) -> Head {
        Head {
            position,
            block: *self.ledger.last(),
            executed_at,
            clock_offset: self.ledger.clock_offset(),
            gate: *self.ledger.gate(),
            protocol: *self.ledger.protocol(),
            links: self.ledger.links().into(),
            privileged: self.privileged.clone(),
            restores: self.ledger.restores().to_vec(),
            has_work: self.ledger.rules().has_work(),
        }
    }
}

fn privileged<R: Rules>(ledger: &Ledger<R>) -> Arc<[Key]> {
    let reporters = match ledger.query(&Query::Listings) {
        Ok(View::Listings(listings)) => listings.terms.reporters,
        _ => vec![],
    };
    reporters.into_iter().chain(ledger.gate().operators.0).collect()
}
