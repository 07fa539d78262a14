//! A feed of an account's margin, which prices move without any event of the account's own.
//!
//! Only the venue does the arithmetic, so one task for each account asks it: after the account's
//! events, and on a timer.

use std::sync::Arc;
use std::time::Duration;

use client::At;
use futures::FutureExt;
use futures::stream::{Stream, try_unfold};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use wire::stream::{Consistency, Resume};
use wire::{Key, Query, Refusal, Topic, View};

use super::{Step, Subscriber, sequence_after};
use crate::Upstream;
use crate::upstream::turn;

/// The least and the most time between two looks at one margin.
const GAP_MIN: Duration = Duration::from_millis(100);
const GAP_MAX: Duration = Duration::from_secs(1);

/// The last look, once there has been one. Readers are woken only when it differs.
type Latest = Option<Result<Arc<Step>, Refusal>>;

/// What all the readers of one account's margin share.
pub(super) struct Watcher {
    latest: watch::Sender<Latest>,
    _looking: AbortOnDropHandle<()>,
}

impl Upstream {
    /// A numbered snapshot of the margin, at first and then whenever it has changed.
    pub fn margin(
        self: &Arc<Self>,
        account: Key,
        resume: Option<Resume>,
    ) -> Result<impl Stream<Item = Result<(u64, Arc<Step>), Refusal>> + use<>, Refusal> {
        let watcher = self.topics.margins.get(account, || {
            let events = self.subscribe(Topic::Account { account }, None)?;
            let latest = watch::Sender::new(None);
            let looking = tokio::spawn(self.clone().watch(account, events, latest.clone()));
            Ok::<_, Refusal>(Watcher { latest, _looking: AbortOnDropHandle::new(looking) })
        })?;
        let mut latest = watcher.latest.subscribe();
        latest.mark_changed();
        let start = (watcher, latest, sequence_after(resume));
        Ok(try_unfold(start, async |(watcher, mut latest, sequence)| {
            let step = loop {
                latest.changed().await.expect("the watcher holds the sender");
                if let Some(look) = latest.borrow_and_update().clone() {
                    break look?;
                }
            };
            Ok(Some(((sequence, step), (watcher, latest, sequence.wrapping_add(1)))))
        }))
    }

    async fn watch(
        self: Arc<Self>,
        account: Key,
        events: Subscriber,
        latest: watch::Sender<Latest>,
    ) {
        let (mut events, mut last) = (Some(events), None);
        loop {
            let look = timeout(self.silence_max, self.look(account)).await;
            let look = look.unwrap_or_else(|_| Err(self.silent()));
            let view = look.as_ref().ok().map(|it| it.value.clone());
            let is_news = view.is_none() || view != last;
            last = view;
            latest.send_if_modified(|latest| {
                *latest = Some(look.map(Step::snapshot));
                is_news
            });
            sleep(GAP_MIN).await;
            // A topic that was refused is let go, so that its other readers can open it afresh.
            events = match events {
                Some(events) => after_events(events).await,
                None => {
                    sleep(GAP_MAX - GAP_MIN).await;
                    self.subscribe(Topic::Account { account }, None).ok()
                }
            };
        }
    }

    async fn look(self: &Arc<Self>, account: Key) -> Result<At<View>, Refusal> {
        self.require_heard()?;
        let _turn = turn(&self.topics.margin_turns).await?;
        self.query(Query::Margin { account }, Consistency::Linearizable).await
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
