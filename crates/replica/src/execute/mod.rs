//! From a committed entry to what it did.

mod agreement;
mod executor;
mod exports;
mod machine;
mod recheck;
mod strain;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use consensus::Position;
use ledger::Gate;
use link::{Link, Unsigned};
use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::{OwnedSemaphorePermit, watch};
use wire::{BlockInfo, Effects, Key, Operation, Protocol, ReplicaInfo, Restore, Span, Stamp};

pub use exports::Exporter;
pub use machine::{Copier, Machine, StateCopy};
pub use recheck::Rechecks;

use crate::monitor::Metrics;
use crate::records::Archive;
use crate::{lead, serve, sign};

/// The small parts of a ledger's state that other threads need, after some entry.
#[derive(Clone)]
pub struct Head {
    /// The last entry executed, which may have had no block.
    pub position: Position,
    pub block: BlockInfo,
    /// See [`wire::Block::clock_offset`].
    pub clock_offset: Span,
    /// When that block was executed here, on the boot-time clock, or 0 if it came in a snapshot.
    pub executed_at: u64,
    pub gate: Gate,
    pub protocol: Protocol,
    pub links: Arc<[Link]>,
    /// The reporters and operators, whose commands go first.
    pub privileged: Arc<[Key]>,
    pub restores: Vec<Restore>,
    /// Whether the rules want another block at once.
    pub has_work: bool,
}

impl Head {
    /// How long before `now` its block was executed here.
    pub fn age(&self, now: u64) -> Span {
        Span(now.saturating_sub(self.executed_at))
    }

    /// The least that the ledger's clock can read at `now`, whatever the wall clocks say.
    pub fn earliest_stamp(&self, now: u64) -> Stamp {
        self.block.stamp.after(if self.executed_at == 0 { Span(0) } else { self.age(now) })
    }

    /// The ledger's clock at `now`, if its block is of `term` and was executed within `stale_after`.
    /// A replica that is replaying old blocks passes too, so this does not show that it keeps up.
    pub fn clock(&self, term: u64, now: u64, stale_after: Span) -> Option<Stamp> {
        let age = self.age(now);
        (self.block.term == term && age <= stale_after).then(|| self.block.stamp.after(age))
    }
}

/// A committed block and all that it produced.
pub struct Executed {
    pub head: Head,
    /// The block's encoding.
    pub bytes: Bytes,
    pub effects: Arc<Effects>,
    pub checkpoints: Vec<Unsigned>,
    pub operations: Vec<Operation>,
    pub work: ledger::Work,
    /// How many microseconds it took to execute here.
    pub took: u64,
    /// Execution waits when too many blocks have not been dropped by everyone they were sent to.
    _room: Option<OwnedSemaphorePermit>,
}

/// Everyone who hears of executed blocks.
#[derive(Clone)]
pub struct Outputs {
    pub head: watch::Sender<Option<Head>>,
    pub replicas: watch::Sender<Vec<ReplicaInfo>>,
    pub diverged: Arc<AtomicBool>,
    pub strained: Arc<AtomicBool>,
    pub lead: UnboundedSender<lead::News>,
    pub sign: UnboundedSender<sign::News>,
    pub feeds: UnboundedSender<serve::FeedNews>,
    pub archive: Arc<Archive>,
    pub metrics: Arc<Metrics>,
}
