//! Feeds, with one subscription at a feed server or a follower for each topic, however many clients read it.
//!
//! A topic's recent updates are kept once, in a [`Log`], and a [`Subscriber`] is only a place in
//! it. So a slow reader holds no memory and delays nobody: when its place has been dropped, it gets
//! a new snapshot. Each subscriber numbers what it is given, so its numbers never have a gap. While
//! the ledger cannot be heard, or is heard only late, readers are refused, so that none takes what it
//! has for the present.

mod catch_up;
mod conflated;
mod inlet;
mod log;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use client::{At, FeedItem, Ledger};
use futures::stream::{Stream, try_unfold};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};
use wire::stream::Resume;
use wire::{LedgerId, Protocol, Refusal, Stamp, Topic};

pub use conflated::{Conflated, ConflatedReader};
use inlet::{Call, Opening};
pub use log::Step;
use log::{Log, Next};

use crate::Upstream;
use crate::limits::{
    CONFLATED_QUERIES_MAX, PROMPT_READERS_MAX, SILENCE_GRACE, SNAPSHOT_KEPT, TOPICS_MAX,
    UPDATES_KEPT,
};
use crate::metrics::Counted;
use crate::sharing::{Held, Live, Recent};
use crate::subscriptions::Priority;

/// A reader that has waited this long for a snapshot looks whether the ledger is silent, and asks again.
const SNAPSHOT_TIME_MAX: Duration = Duration::from_secs(5);

/// How long a topic may go unheard. However long `stale_after` is, its readers must reach another
/// gateway within the 10 s, or 20 paces, that replicas replay.
pub(crate) fn silence_max(protocol: &Protocol) -> Duration {
    let usual = (4 * Duration::from(protocol.pace)).max(Duration::from_secs(2));
    usual.min(protocol.stale_after.into()) + SILENCE_GRACE
}

/// One ledger's topics that have readers.
pub(crate) struct Topics {
    source: Ledger,
    inlet: mpsc::UnboundedSender<Call>,
    /// How many have ever been opened.
    opened: AtomicU64,
    shared: Live<Topic, Channel>,
    snapshots: Recent<Topic, Result<Arc<Step>, Refusal>>,
    room: Arc<Semaphore>,
    conflated: Live<Conflated, conflated::Watcher>,
    conflated_turns: Arc<Semaphore>,
}

/// One subscription at the feed server or follower.
struct Channel {
    topic: Topic,
    log: watch::Sender<Log>,
    /// The readers who wait for a replay. While there are any, a task is fetching it.
    behind: Mutex<Vec<catch_up::Behind>>,
    /// Whether a silence would keep it. Not if one does already, or if it was opened during one,
    /// since topics that nobody reads could then use up the room.
    may_linger: AtomicBool,
    /// The task that fills its log, and its key there.
    inlet: (mpsc::UnboundedSender<Call>, u64),
    _counted: Counted,
}

/// One client's place in a topic.
pub struct Subscriber {
    upstream: Arc<Upstream>,
    progress: Arc<Progress>,
    position: Option<Resume>,
    /// The stamp of the last step that it was given.
    seen: Stamp,
    start: Start,
    _counted: Counted,
}

/// How far a subscriber has come, for its connection's marks.
pub(crate) struct Progress {
    pub(crate) ledger: LedgerId,
    shared: Arc<Held<Topic, Channel>>,
    /// `None` until it has a place that the ledger has reached.
    place: Mutex<Option<Resume>>,
}

enum Start {
    /// Its position is the client's own word, and may be of no block of the ledger's. A reader who
    /// opened the topic has already asked for a replay by that.
    Claimed {
        opened_topic: bool,
    },
    CatchingUp(oneshot::Receiver<()>),
    /// It is owed a replay whenever the log does not cover its position. The log may begin on the word
    /// of the reader who opened the topic, and start again when a replica refutes that.
    Resuming,
    NeedsSnapshot,
    Done,
}

impl Topics {
    pub fn new(follower: &Ledger, upstream: Weak<Upstream>) -> Self {
        let (source, (inlet, calls)) = (follower.separate(), mpsc::unbounded_channel());
        tokio::spawn(inlet::run(upstream, source.clone(), calls));
        Self {
            source,
            inlet,
            opened: AtomicU64::default(),
            shared: Live::default(),
            snapshots: Recent::new(SNAPSHOT_KEPT),
            room: Arc::new(Semaphore::new(TOPICS_MAX)),
            conflated: Live::default(),
            conflated_turns: Arc::new(Semaphore::new(CONFLATED_QUERIES_MAX)),
        }
    }
}

impl Upstream {
    /// A feed that continues from `resume` if it can, and otherwise starts with a snapshot.
    pub fn subscribe(
        self: &Arc<Self>,
        topic: Topic,
        resume: Option<Resume>,
    ) -> Result<Subscriber, Refusal> {
        let mut opened_topic = false;
        let shared = self.topics.shared.get(topic, || {
            opened_topic = true;
            self.open(topic, resume)
        })?;
        Ok(Subscriber {
            upstream: self.clone(),
            progress: Arc::new(Progress {
                ledger: self.leader.id(),
                shared,
                place: Mutex::default(),
            }),
            position: resume,
            seen: Stamp(0),
            start: Start::Claimed { opened_topic },
            _counted: Counted::new(&self.metrics.subscribers),
        })
    }

    fn open(&self, topic: Topic, after: Option<Resume>) -> Result<Channel, Refusal> {
        let Topics { room, inlet, opened, .. } = &self.topics;
        let room = room.clone().try_acquire_owned().map_err(|_| Refusal::Overloaded)?;
        let (log, key) =
            (watch::Sender::new(Log::default()), opened.fetch_add(1, Ordering::Relaxed));
        _ = inlet.send(Call::Open(key, Opening { topic, after, log: log.clone(), room }));
        Ok(Channel {
            topic,
            log,
            behind: Mutex::default(),
            may_linger: self.require_heard().is_ok().into(),
            inlet: (inlet.clone(), key),
            _counted: Counted::new(&self.metrics.topics),
        })
    }

    /// Whether the ledger has got as far as `block`. It may have been there before a restore.
    async fn has_reached(self: &Arc<Self>, block: u64) -> Result<bool, Refusal> {
        while self.newest().is_none_or(|newest| newest.number < block) {
            self.require_heard()?;
            match self.overview().await {
                Ok(overview) => return Ok(overview.at.number >= block),
                Err(_) => sleep(SNAPSHOT_KEPT).await,
            }
        }
        Ok(true)
    }

    /// For a reader of a topic that is already open. It comes from the feeds' own server, and so from an
    /// observer if there is one.
    async fn snapshot(self: &Arc<Self>, topic: Topic) -> Result<Arc<Step>, Refusal> {
        let upstream = self.clone();
        let ask = async move {
            let _room = upstream.topics.room.try_acquire().map_err(|_| Refusal::Overloaded)?;
            let mut feed = upstream.topics.source.feed(topic);
            match timeout(SNAPSHOT_TIME_MAX, feed.next()).await {
                Ok(Ok(FeedItem::Snapshot { at, view, .. })) => {
                    Ok(Step::snapshot(At { at, value: view }))
                }
                Ok(Err(error)) => Err(error.into_refusal()),
                _ => Err(upstream.silent()),
            }
        };
        self.topics.snapshots.get(topic, ask).await
    }
}

impl Drop for Channel {
    fn drop(&mut self) {
        _ = self.inlet.0.send(Call::Close(self.inlet.1));
    }
}

impl Progress {
    /// Keeps the topic until its readers have had time to return after a silence. One that knows no
    /// marks resumes from its last update, which only this log may still cover.
    fn outlast_silence(&self) {
        let shared = self.shared.clone();
        if shared.log.borrow().is_silent() && shared.may_linger.swap(false, Ordering::Relaxed) {
            tokio::spawn(async move {
                let is_silent = || shared.log.borrow().is_silent();
                while is_silent() {
                    _ = shared.log.subscribe().wait_for(|log| !log.is_silent()).await;
                    sleep(UPDATES_KEPT).await;
                }
                shared.may_linger.store(true, Ordering::Relaxed);
            });
        }
    }

    /// Where its subscriber may resume from, once it has started.
    pub(crate) fn resumable_from(&self) -> Option<Resume> {
        let place = (*self.place.lock())?;
        Some(self.shared.log.borrow().quiet_until(place))
    }
}

impl Subscriber {
    /// The next snapshot or update, with its number. It waits through a change of leader, and fails
    /// if the topic is refused or the ledger is silent. Cancel-safe.
    pub async fn next(&mut self) -> Result<(u64, Arc<Step>), Refusal> {
        let step = self.step().await.inspect_err(|_| self.progress.outlast_silence())?;
        let sequence = sequence_after(self.position);
        if step.is_snapshot() && self.position.is_some() {
            self.upstream.metrics.resnapshots.inc();
        }
        (self.position, self.start) = (Some(step.place(sequence)), Start::Done);
        self.seen = step.stamp();
        *self.progress.place.lock() = self.position;
        Ok((sequence, step))
    }

    pub(crate) fn progress(&self) -> Arc<Progress> {
        self.progress.clone()
    }

    pub(crate) fn priority(&self) -> Priority {
        let shared = &self.progress.shared;
        priority(matches!(shared.topic, Topic::Account { .. } | Topic::Collateral { .. }), shared)
    }

    pub(crate) fn into_stream(self) -> impl Stream<Item = Result<(u64, Arc<Step>), Refusal>> {
        try_unfold(self, async |mut this| Ok(Some((this.next().await?, this))))
    }

    /// The place to go on from, which is `None` if the reader needs a snapshot.
    async fn start(&mut self) -> Result<Option<Resume>, Refusal> {
        if let (Start::Claimed { opened_topic }, Some(claimed)) = (&self.start, self.position) {
            self.start = if !self.upstream.has_reached(claimed.block).await? {
                Start::NeedsSnapshot
            } else {
                *self.progress.place.lock() = Some(claimed);
                if *opened_topic { Start::Done } else { Start::Resuming }
            };
        }
        if let Start::CatchingUp(covered) = &mut self.start {
            self.start = if covered.await.is_ok() { Start::Resuming } else { Start::Done };
        }
        Ok(self.position.filter(|_| matches!(self.start, Start::Resuming | Start::Done)))
    }

    /// Its rare queries are boxed, or they would make up most of every subscriber's memory.
    async fn step(&mut self) -> Result<Arc<Step>, Refusal> {
        let (topic, mut log) = (self.progress.shared.topic, self.progress.shared.log.subscribe());
        loop {
            let after = match self.start {
                Start::Done => self.position,
                _ => Box::pin(self.start()).await?,
            };
            let (next, behind) = {
                let log = log.borrow_and_update();
                (log.next(after, self.seen), after.filter(|place| !log.covers(*place)))
            };
            if let (Start::Resuming, Some(place)) = (&self.start, behind) {
                self.start =
                    Start::CatchingUp(self.upstream.catch_up(&self.progress.shared, place));
                continue;
            }
            match next? {
                Next::Step(step) => return Ok(step),
                Next::Wait => _ = log.changed().await,
                Next::Snapshot => match Box::pin(self.upstream.snapshot(topic)).await {
                    Ok(step) if log.borrow().covers(step.place(0)) => return Ok(step),
                    Err(refusal) if !refusal.is_retryable() => return Err(refusal),
                    _ => sleep(SNAPSHOT_KEPT).await,
                },
            }
        }
    }
}

/// The priority of a new reader, who holds `shared` with the feed's other readers.
fn priority<T>(is_of_one_account: bool, shared: &Arc<T>) -> Priority {
    let is_prompt = is_of_one_account && Arc::strong_count(shared) <= PROMPT_READERS_MAX;
    if is_prompt { Priority::Prompt } else { Priority::Paced }
}

fn sequence_after(position: Option<Resume>) -> u64 {
    position.map_or(0, |last| last.sequence.wrapping_add(1))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use wire::{BlockInfo, Key, Margin, Span, View};

    use super::*;
    use crate::Gateway;

    #[tokio::test]
    async fn a_reader_is_still_owed_its_replay_if_the_log_starts_again_before_it_wakes() {
        let mute = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut deployment = fixtures::deployment(1);
        for replica in deployment.ledgers.iter_mut().flat_map(|it| &mut it.replicas) {
            replica.client_address = mute.local_addr().unwrap().to_string();
        }
        let gateway = Gateway::new(host::Host::real(), deployment, 1_024);
        let at = |number| BlockInfo { number, ..BlockInfo::default() };
        let place = |number| Resume::after(0, at(number));
        let topic = Topic::Account { account: Key::FUND };
        let mut reader =
            gateway.upstream(LedgerId::VENUE).unwrap().subscribe(topic, Some(place(10))).unwrap();
        reader.start = Start::Resuming;
        let shared = reader.progress.shared.clone();
        assert!(reader.next().now_or_never().is_none());

        shared.log.send_modify(|log| log.start_after(place(1)));
        while !shared.behind.lock().is_empty() {
            tokio::task::yield_now().await;
        }
        let snapshot = Step::snapshot(At { at: at(20), value: View::Margin(Margin::default()) });
        shared.log.send_modify(|log| log.restart(snapshot));
        assert!(reader.next().now_or_never().is_none(), "it was given a snapshot");

        let missed = [Step::update(at(12), vec![])];
        shared.log.send_if_modified(|log| log.extend_back(place(10), &missed, place(20)));
        assert_eq!(reader.next().await.unwrap().1.place(0), place(12));
    }

    #[test]
    fn a_long_stale_after_does_not_keep_a_silent_feed_past_the_replay() {
        let protocol = Protocol { stale_after: Span::seconds(8), ..Protocol::default() };
        assert_eq!(silence_max(&protocol).as_secs(), 5);
        assert_eq!(silence_max(&Protocol { pace: Span::seconds(2), ..protocol }).as_secs(), 11);
    }
}
