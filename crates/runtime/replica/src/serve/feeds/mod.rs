//! Runs a [`Hub`] for a replica or a feed server: takes its calls, and fetches what it needs.
//!
//! A server that gets no blocks ends its feeds, so that subscribers move on rather than trust the silence.

mod refill;
mod replica;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use feeds::{Answer, Block, Hub, Needs, Opening, Outlet, Question, Window};
use futures::future::BoxFuture;
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Interval, MissedTickBehavior};
use wire::stream::{BlockEvents, Response, Resume};
use wire::{BlockInfo, Protocol, Refusal, Topic};

pub use replica::{News, of_replica};

use crate::connection::{Connection, Reply};

/// Feeds end after this many ticks without a block, which together make half of `stale_after`.
/// Counting ticks keeps a server that was itself paused from ending them as it wakes.
const SILENT_TICKS_MAX: u32 = 4;
/// The calls that are taken between two looks for a new block: about 0.1 ms of work.
const CALLS_PER_TURN: usize = 128;
/// A turn with this many calls is part of a crowd's arrival, and replays then get only one in so many.
/// Each pass costs the same however few feeds it serves, so with equal turns a crowd would trickle in.
const CROWD_CALLS: usize = 32;
const CROWD_TURNS_PER_STEP: u32 = 8;

/// What a hub's server knows of the ledger, apart from its blocks.
pub trait Backend: Send + Sync {
    fn require_sound(&self) -> Result<(), Refusal>;

    /// The ledger's last block, by a linearizable read.
    fn last_block(&self) -> BoxFuture<'static, Result<u64, Refusal>>;

    /// Has the `question` answered at the `hub`, unless the reply's connection ends first.
    fn ask(&self, question: Question, reply: Reply, turn: OwnedSemaphorePermit, hub: Entrance);
}

/// The way in. Its queue is bounded by the questions that each connection may have outstanding.
#[derive(Clone)]
pub struct Entrance {
    calls: UnboundedSender<Call>,
    window: watch::Receiver<Window>,
    is_live: Arc<AtomicBool>,
}

enum Call {
    Open(Opening<Reply>),
    Answered(Answer),
    Leave(Reply, OwnedSemaphorePermit),
    Mark(Reply, OwnedSemaphorePermit),
    Closed(u64),
}

impl Entrance {
    pub fn open(
        &self,
        outlet: Reply,
        topic: Topic,
        resume: Option<Resume>,
        turn: OwnedSemaphorePermit,
    ) {
        _ = self.calls.send(Call::Open(Opening { outlet, topic, resume, turn }));
    }

    pub fn leave(&self, reply: Reply, turn: OwnedSemaphorePermit) {
        _ = self.calls.send(Call::Leave(reply, turn));
    }

    pub fn mark(&self, reply: Reply, turn: OwnedSemaphorePermit) {
        _ = self.calls.send(Call::Mark(reply, turn));
    }

    pub fn close(&self, connection: &Connection) {
        _ = self.calls.send(Call::Closed(connection.id));
    }

    /// The newest block that has gone out.
    pub fn newest(&self) -> Option<BlockInfo> {
        self.window.borrow().newest().map(|it| it.at)
    }

    /// Whether blocks are coming.
    pub fn is_live(&self) -> bool {
        self.is_live.load(Relaxed) && self.newest().is_some()
    }

    pub fn answer(&self, answer: Answer) {
        _ = self.calls.send(Call::Answered(answer));
    }
}

pub struct Feeds {
    pub hub: Hub<Reply>,
    backend: Arc<dyn Backend>,
    /// Where records are read, to fill the window after a start.
    ledger: client::Ledger,
    protocol: Protocol,
    entrance: Entrance,
    calls: UnboundedReceiver<Call>,
    arrived: Vec<Call>,
    confirming: JoinSet<Result<u64, Refusal>>,
    refilling: JoinSet<Vec<BlockEvents>>,
    ticks: Option<Interval>,
    silent_ticks: u32,
    /// The turns since the hub's last step.
    stepless_turns: u32,
    gauge: Gauge,
    /// How many feeds it has counted there.
    counted: i64,
}

impl Feeds {
    /// It adds the number of open feeds to `gauge`.
    pub fn new(
        backend: Arc<dyn Backend>,
        ledger: client::Ledger,
        protocol: Protocol,
        gauge: Gauge,
    ) -> Self {
        let (hub, (sender, calls)) = (Hub::new(ledger.id(), protocol), mpsc::unbounded_channel());
        let entrance = Entrance { calls: sender, window: hub.window(), is_live: Arc::default() };
        let (arrived, confirming, refilling, ticks, silent_ticks) = Default::default();
        Self {
            hub,
            backend,
            ledger,
            protocol,
            entrance,
            calls,
            arrived,
            confirming,
            refilling,
            ticks,
            silent_ticks,
            stepless_turns: 0,
            gauge,
            counted: 0,
        }
    }

    pub fn entrance(&self) -> Entrance {
        self.entrance.clone()
    }

    pub fn publish(&mut self, block: impl Into<Block>) {
        self.silent_ticks = 0;
        self.end_unless_live();
        self.hub.publish(block);
    }

    fn require_live(&self) -> Result<(), Refusal> {
        if self.silent_ticks > SILENT_TICKS_MAX {
            return Err(Refusal::unavailable("this server has stopped receiving blocks"));
        }
        self.backend.require_sound()
    }

    /// Waits for anything but a block, and works on it briefly. Cancel-safe.
    pub async fn take_turn(&mut self) {
        if self.hub.has_work() || !self.calls.is_empty() {
            // The last block's updates may wait to be written by this thread.
            yield_now().await;
        }
        // A timer belongs to the runtime that makes it.
        let ticks = self.ticks.get_or_insert_with(|| {
            let silence = Duration::from(self.protocol.stale_after) / 2;
            let mut ticks = tokio::time::interval(silence / SILENT_TICKS_MAX);
            ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
            ticks
        });
        tokio::select! {
            biased;
            _ = ticks.tick() => {
                self.silent_ticks = self.silent_ticks.saturating_add(1);
                let before = std::mem::replace(&mut self.counted, self.hub.feeds() as i64);
                self.gauge.inc_by(self.counted - before);
            }
            Some(Ok(last)) = self.confirming.join_next() => self.hub.confirmed(last),
            Some(Ok(blocks)) = self.refilling.join_next() => self.hub.refilled(blocks),
            _ = self.calls.recv_many(&mut self.arrived, CALLS_PER_TURN) => {}
            () = std::future::ready(()), if self.hub.has_work() => {}
        }
        let (refusal, is_crowd) = (self.end_unless_live(), self.arrived.len() >= CROWD_CALLS);
        for call in self.arrived.drain(..) {
            match (call, &refusal) {
                (Call::Open(Opening { outlet, .. }) | Call::Mark(outlet, _), Some(refusal)) => {
                    outlet.refuse(refusal.clone());
                }
                (Call::Open(opening), None) => self.hub.open(opening),
                (Call::Mark(reply, _turn), None) => {
                    reply.answer(self.hub.mark(reply.connection.id).map(Response::Mark));
                }
                (Call::Answered(answer), _) => self.hub.answered(answer),
                (Call::Leave(reply, _turn), _) => self.hub.leave(reply.id()),
                (Call::Closed(connection), _) => self.hub.close(connection),
            }
        }
        self.stepless_turns += 1;
        if !is_crowd || self.stepless_turns == CROWD_TURNS_PER_STEP {
            self.stepless_turns = 0;
            self.hub.step();
        }
        self.meet_needs();
    }

    /// Gives the reason, if there is one.
    fn end_unless_live(&mut self) -> Option<Refusal> {
        let live = self.require_live().inspect_err(|refusal| self.hub.end_all(refusal));
        self.entrance.is_live.store(live.is_ok(), Relaxed);
        live.err()
    }

    fn meet_needs(&mut self) {
        let Needs { questions, last_block, blocks_after } = self.hub.needs();
        for (question, reply, turn) in questions {
            self.backend.ask(question, reply, turn, self.entrance());
        }
        if last_block {
            self.confirming.spawn(self.backend.last_block());
        }
        if let Some(positions) = blocks_after {
            let (ledger, window) = (self.ledger.clone(), self.hub.window());
            self.refilling.spawn(refill::earlier_blocks(ledger, self.protocol, window, positions));
        }
    }
}
