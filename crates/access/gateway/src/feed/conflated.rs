//! Feeds that send only the latest state: an account's margin, or the best levels of a book.
//!
//! One task for each asks the venue, after the events that may change it, and on a timer, since prices
//! move a margin without any event of the account's own. A reader that is slow skips to the newest.

use std::sync::Arc;
use std::time::Duration;

use client::At;
use futures::FutureExt;
use futures::stream::{Stream, try_unfold};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use wire::stream::{Consistency, Resume};
use wire::{Key, MarketId, Query, Refusal, Stamp, Topic, View};

use super::{Step, Subscriber, priority, sequence_after};
use crate::Upstream;
use crate::limits::DEPTH_LEVELS;
use crate::sharing::Held;
use crate::subscriptions::Priority;
use crate::upstream::turn;

/// The least and the most time between two looks at one subject.
const GAP_MIN: Duration = Duration::from_millis(100);
const GAP_MAX: Duration = Duration::from_secs(1);

/// What a conflated feed shows.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Conflated {
    Margin { account: Key },
    Depth { market: MarketId, levels: u32 },
}

/// The last look, once there has been one. Readers are woken only when it differs.
type Latest = Option<Result<Arc<Step>, Refusal>>;

/// What all the readers of one account's margin share.
pub(super) struct Watcher {
    latest: watch::Sender<Latest>,
    /// How many looks have ended, whatever they showed.
    looks: watch::Sender<u64>,
    _looking: AbortOnDropHandle<()>,
}

/// One client's place in a conflated feed.
pub struct ConflatedReader {
    subject: Conflated,
    watcher: Arc<Held<Conflated, Watcher>>,
    latest: watch::Receiver<Latest>,
    sequence: u64,
    /// How far it had come at another gateway, until this one has caught up.
    resumed_at: Option<Stamp>,
}

impl Conflated {
    fn check(self) -> Result<(), Refusal> {
        match self {
            Self::Depth { levels, .. } if !DEPTH_LEVELS.contains(&levels) => {
                Err(Refusal::invalid(format_args!("levels must be one of {DEPTH_LEVELS:?}")))
            }
            _ => Ok(()),
        }
    }

    /// The topic whose events may change it.
    fn topic(self) -> Topic {
        match self {
            Self::Margin { account } => Topic::Account { account },
            Self::Depth { market, .. } => Topic::Book { market },
        }
    }

    fn query(self) -> Query {
        match self {
            Self::Margin { account } => Query::Margin { account },
            Self::Depth { market, levels } => Query::Book { market, depth: levels },
        }
    }
}

impl ConflatedReader {
    pub(crate) fn priority(&self) -> Priority {
        priority(matches!(self.subject, Conflated::Margin { .. }), &self.watcher)
    }

    pub(crate) fn into_stream(self) -> impl Stream<Item = Result<(u64, Arc<Step>), Refusal>> {
        try_unfold(self, async |mut this| Ok(Some((this.next().await?, this))))
    }

    /// Waits for a look that is no older than `stamp`. Looks are linearizable, so one that begins from
    /// now on will do, even if a restore has undone that stamp.
    async fn catch_up(&self, stamp: Stamp) {
        let mut looks = self.watcher.looks.subscribe();
        let under_way = *looks.borrow() + 1;
        let is_recent = || matches!(&*self.latest.borrow(), Some(Ok(it)) if it.stamp() >= stamp);
        let caught_up = looks.wait_for(|&ended| ended > under_way || is_recent()).await;
        caught_up.expect("the watcher holds the sender");
    }

    async fn next(&mut self) -> Result<(u64, Arc<Step>), Refusal> {
        if let Some(stamp) = self.resumed_at {
            self.catch_up(stamp).await;
            self.resumed_at = None;
        }
        loop {
            self.latest.changed().await.expect("the watcher holds the sender");
            if let Some(look) = self.latest.borrow_and_update().clone() {
                let sequence = self.sequence;
                self.sequence = sequence.wrapping_add(1);
                return Ok((sequence, look?));
            }
        }
    }
}

impl Upstream {
    /// A numbered snapshot of `subject`, at first and then whenever it has changed.
    pub fn conflated(
        self: &Arc<Self>,
        subject: Conflated,
        resume: Option<Resume>,
    ) -> Result<ConflatedReader, Refusal> {
        subject.check()?;
        let watcher = self.topics.conflated.get(subject, || {
            let events = self.subscribe(subject.topic(), None)?;
            let (latest, looks) = (watch::Sender::new(None), watch::Sender::new(0));
            let looking =
                tokio::spawn(self.clone().watch(subject, events, latest.clone(), looks.clone()));
            Ok::<_, Refusal>(Watcher { latest, looks, _looking: AbortOnDropHandle::new(looking) })
        })?;
        let mut latest = watcher.latest.subscribe();
        latest.mark_changed();
        let (sequence, resumed_at) = (sequence_after(resume), resume.and_then(|it| it.stamp));
        Ok(ConflatedReader { subject, watcher, latest, sequence, resumed_at })
    }

    async fn watch(
        self: Arc<Self>,
        subject: Conflated,
        events: Subscriber,
        latest: watch::Sender<Latest>,
        looks: watch::Sender<u64>,
    ) {
        let (mut events, mut last) = (Some(events), None);
        loop {
            let look = timeout(self.silence_max, self.look(subject)).await;
            let look = look.unwrap_or_else(|_| Err(self.silent()));
            let view = look.as_ref().ok().map(|it| it.value.clone());
            let is_news = view.is_none() || view != last;
            last = view;
            latest.send_if_modified(|latest| {
                *latest = Some(look.map(Step::snapshot));
                is_news
            });
            looks.send_modify(|ended| *ended += 1);
            sleep(GAP_MIN).await;
            // A topic that was refused is let go, so that its other readers can open it afresh.
            events = match events {
                Some(events) => after_events(events).await,
                None => {
                    sleep(GAP_MAX - GAP_MIN).await;
                    self.subscribe(subject.topic(), None).ok()
                }
            };
        }
    }

    async fn look(self: &Arc<Self>, subject: Conflated) -> Result<At<View>, Refusal> {
        self.require_heard()?;
        let _turn = turn(&self.topics.conflated_turns).await?;
        self.query(subject.query(), Consistency::Linearizable).await
    }
}

/// Waits for the account's next events or for the timer. Returns the subscriber unless it is refused.
async fn after_events(mut events: Subscriber) -> Option<Subscriber> {
    let mut next = timeout(GAP_MAX - GAP_MIN, events.next()).await.ok();
    while let Some(item) = next {
        item.ok()?;
        next = events.next().now_or_never();
    }
    Some(events)
}
