//! Feeds, with one subscription at a follower for each topic, however many clients read it.
//!
//! A topic's recent updates are kept once, in a [`Log`], and a [`Subscriber`] is only a place in
//! it. So a slow reader holds no memory and delays nobody: when its place has been dropped, it gets
//! a new snapshot. Each subscriber numbers what it is given, so its numbers never have a gap.

mod log;
mod margin;

use std::sync::Arc;

use client::{At, FeedItem, Ledger};
use futures::stream::{Stream, try_unfold};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use wire::stream::{Consistency, Response, Resume};
use wire::{Query, Refusal, Topic};

pub use log::Step;
use log::{Log, Next};

use crate::Upstream;
use crate::limits::{SNAPSHOT_KEPT, TOPICS_MAX};
use crate::metrics::Counted;
use crate::sharing::{Held, Live, Recent};

/// One ledger's topics that have readers.
pub(crate) struct Topics {
    source: Ledger,
    shared: Live<Topic, Channel>,
    snapshots: Recent<Topic, Result<Arc<Step>, Refusal>>,
    room: Arc<Semaphore>,
}

/// One subscription at the follower.
struct Channel {
    log: watch::Receiver<Log>,
    _filling: AbortOnDropHandle<()>,
    _room: (OwnedSemaphorePermit, Counted),
}

/// One client's place in a topic.
pub struct Subscriber {
    upstream: Arc<Upstream>,
    topic: Topic,
    shared: Arc<Held<Topic, Channel>>,
    /// Replays from a point older than the shared log, until the shared log can take over.
    catching_up: Option<Channel>,
    position: Option<Resume>,
    /// Whether `position` is still the client's own word, and may be of no block of the ledger's.
    is_unchecked: bool,
    _counted: Counted,
}

impl Topics {
    pub fn new(follower: &Ledger) -> Self {
        let (snapshots, room) = (Recent::new(SNAPSHOT_KEPT), Arc::new(Semaphore::new(TOPICS_MAX)));
        Self { source: follower.separate(), shared: Live::default(), snapshots, room }
    }
}

impl Upstream {
    /// A feed that continues from `resume` if it can, and otherwise starts with a snapshot.
    pub fn subscribe(
        self: &Arc<Self>,
        topic: Topic,
        resume: Option<Resume>,
    ) -> Result<Subscriber, Refusal> {
        let mut own = true;
        let shared = self.topics.shared.get(topic, || {
            own = false;
            self.open(topic, resume)
        })?;
        let behind = own && resume.is_some_and(|after| !shared.log.borrow().covers(after));
        let catching_up = behind.then(|| self.open(topic, resume)).transpose()?;
        let _counted = Counted::new(&self.metrics.subscribers);
        Ok(Subscriber {
            upstream: self.clone(),
            topic,
            shared,
            catching_up,
            position: resume,
            is_unchecked: true,
            _counted,
        })
    }

    fn open(self: &Arc<Self>, topic: Topic, after: Option<Resume>) -> Result<Channel, Refusal> {
        let room = self.topics.room.clone().try_acquire_owned().map_err(|_| Refusal::Overloaded)?;
        let (sender, log) = watch::channel(Log::default());
        let _filling =
            AbortOnDropHandle::new(tokio::spawn(self.clone().fill(topic, after, sender)));
        Ok(Channel { log, _filling, _room: (room, Counted::new(&self.metrics.topics)) })
    }

    async fn fill(
        self: Arc<Self>,
        topic: Topic,
        mut after: Option<Resume>,
        log: watch::Sender<Log>,
    ) {
        if let Some(after) = &mut after {
            // One client that names a place far ahead must not silence the topic for the rest.
            let newest = Box::pin(self.status()).await.executed;
            (after.sequence, after.block) = (0, after.block.min(newest.number));
            after.stamp = after.stamp.min(Some(newest.stamp));
            log.send_modify(|log| log.start_after(*after));
        }
        let mut feed = self.topics.source.resume_feed(topic, after);
        loop {
            let wait = log.borrow().trim_after();
            match timeout(wait, feed.next()).await {
                Ok(Ok(FeedItem::Snapshot { at, view, .. })) => {
                    let step = Step::snapshot(At { at, value: view });
                    log.send_modify(|log| log.restart(step));
                }
                Ok(Ok(FeedItem::Update { at, events, .. })) => {
                    let step = Step::new(at, &Response::Update { sequence: 0, at, events });
                    log.send_modify(|log| log.push(step));
                }
                Ok(Err(error)) => return log.send_modify(|log| log.end(error.into_refusal())),
                Err(_) => _ = log.send_if_modified(|log| log.trim(Instant::now())),
            }
        }
    }

    /// Whether the ledger has got as far as `block`. It may have been there before a restore.
    async fn has_reached(&self, block: u64) -> bool {
        if self.newest().is_some_and(|newest| newest.number >= block) {
            return true;
        }
        loop {
            match self.query(Query::Ledger, Consistency::Linearizable).await {
                Ok(answer) => return answer.at.number >= block,
                Err(_) => sleep(SNAPSHOT_KEPT).await,
            }
        }
    }

    async fn snapshot(self: &Arc<Self>, topic: Topic) -> Result<Arc<Step>, Refusal> {
        let (upstream, query) = (self.clone(), topic.snapshot(self.leader.id()));
        let ask =
            async move { upstream.query(query, Consistency::Committed).await.map(Step::snapshot) };
        self.topics.snapshots.get(topic, ask).await
    }
}

impl Subscriber {
    /// The next snapshot or update, with its number. Waits through any outage, and fails only if
    /// the topic is refused. Cancel-safe.
    pub async fn next(&mut self) -> Result<(u64, Arc<Step>), Refusal> {
        let step = self.step().await?;
        let sequence = sequence_after(self.position);
        self.is_unchecked = false;
        if step.is_snapshot() && self.position.is_some() {
            self.upstream.metrics.resnapshots.inc();
        }
        self.position = Some(step.place(sequence));
        Ok((sequence, step))
    }

    pub fn into_stream(self) -> impl Stream<Item = Result<(u64, Arc<Step>), Refusal>> {
        try_unfold(self, async |mut this| Ok(Some((this.next().await?, this))))
    }

    /// Its rare queries are boxed, or they would make up most of every subscriber's memory.
    async fn step(&mut self) -> Result<Arc<Step>, Refusal> {
        let mut after = self.position;
        if let Some(claimed) = after.filter(|_| self.is_unchecked) {
            self.is_unchecked = !Box::pin(self.upstream.has_reached(claimed.block)).await;
            after.take_if(|_| self.is_unchecked);
        }
        if after.is_some_and(|after| self.shared.log.borrow().covers(after)) {
            self.catching_up = None;
        }
        let mut log = self.catching_up.as_ref().unwrap_or(&self.shared).log.clone();
        loop {
            let next = log.borrow_and_update().next(after)?;
            match next {
                Next::Step(step) => return Ok(step),
                Next::Wait => _ = log.changed().await,
                Next::Snapshot => match Box::pin(self.upstream.snapshot(self.topic)).await {
                    Ok(step) if log.borrow().covers(step.place(0)) => return Ok(step),
                    Err(refusal) if !refusal.is_retryable() => return Err(refusal),
                    _ => sleep(SNAPSHOT_KEPT).await,
                },
            }
        }
    }
}

fn sequence_after(position: Option<Resume>) -> u64 {
    position.map_or(0, |last| last.sequence.wrapping_add(1))
}
