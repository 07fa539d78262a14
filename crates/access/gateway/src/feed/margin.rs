//! A feed of an account's margin, which prices move without any event of the account's own.
//!
//! Only the venue does the arithmetic, so this asks it: after the account's events, and on a timer.

use std::sync::Arc;
use std::time::Duration;

use client::At;
use futures::FutureExt;
use futures::stream::{Stream, try_unfold};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use wire::stream::{Consistency, Resume};
use wire::{Key, Query, Refusal, Topic, View};

use super::{Step, Subscriber, sequence_after};
use crate::Upstream;

/// The least and the most time between two looks at one margin.
const GAP_MIN: Duration = Duration::from_millis(100);
const GAP_MAX: Duration = Duration::from_secs(1);

struct Watcher {
    account: Key,
    events: Subscriber,
    position: Option<Resume>,
    last: Option<View>,
}

impl Upstream {
    /// A numbered snapshot of the margin, at first and then whenever it has changed.
    pub fn margin(
        self: &Arc<Self>,
        account: Key,
        resume: Option<Resume>,
    ) -> Result<impl Stream<Item = Result<(u64, Arc<Step>), Refusal>> + use<>, Refusal> {
        let events = self.subscribe(Topic::Account { account }, None)?;
        let watcher = Watcher { account, events, position: resume, last: None };
        Ok(try_unfold(watcher, async |mut watcher| Ok(Some((watcher.next().await?, watcher)))))
    }
}

impl Watcher {
    async fn next(&mut self) -> Result<(u64, Arc<Step>), Refusal> {
        if self.last.is_some() {
            self.wait().await;
        }
        loop {
            match self.look().await {
                Ok(margin) if self.last.as_ref() != Some(&margin.value) => {
                    let sequence = sequence_after(self.position);
                    self.position = Some(Resume::after(sequence, margin.at));
                    self.last = Some(margin.value.clone());
                    return Ok((sequence, Step::snapshot(margin)));
                }
                Err(refusal) if !refusal.is_retryable() => return Err(refusal),
                _ => self.wait().await,
            }
        }
    }

    async fn wait(&mut self) {
        sleep(GAP_MIN).await;
        let _ = timeout(GAP_MAX - GAP_MIN, self.events.next()).await;
        while let Some(Ok(_)) = self.events.next().now_or_never() {}
    }

    /// Asks in a task of its own, because a slow reader leaves this stream unpolled.
    fn look(&self) -> impl Future<Output = Result<At<View>, Refusal>> + use<> {
        let (upstream, query) =
            (self.events.upstream.clone(), Query::Margin { account: self.account });
        let asking =
            tokio::spawn(async move { upstream.query(query, Consistency::Linearizable).await });
        AbortOnDropHandle::new(asking).map(|answer| answer.map_err(Refusal::unavailable)?)
    }
}
