//! Fetches the updates that resumed readers have missed, and puts them in their topic's log.
//!
//! A topic has one replay at a time, which serves every reader from its starting place on. So a crowd
//! that resumes together costs a follower a few short subscriptions, and not one for each reader.

use std::sync::Arc;
use std::time::Duration;

use client::FeedItem;
use tokio::sync::oneshot;
use tokio::time::timeout;
use wire::Topic;
use wire::stream::Resume;

use super::{Channel, Step};
use crate::Upstream;
use crate::limits::UPDATE_BYTES_KEPT;
use crate::metrics::Counted;
use crate::sharing::Held;

/// Only a mark shows that a quiet topic's replay is over. The wait for one doubles between these.
const MARK_WAIT_MIN: Duration = Duration::from_millis(5);
const MARK_WAIT_MAX: Duration = Duration::from_millis(500);

/// A reader's place, and how to tell it that the log has covered that.
pub(super) type Behind = (Resume, oneshot::Sender<()>);

type Shared = Arc<Held<Topic, Channel>>;

impl Upstream {
    /// The answer comes once the topic's log covers `place`. It is an error if no replay can be had.
    pub(super) fn catch_up(
        self: &Arc<Self>,
        shared: &Shared,
        place: Resume,
    ) -> oneshot::Receiver<()> {
        let (done, answer) = oneshot::channel();
        let mut behind = shared.behind.lock();
        if behind.is_empty() {
            tokio::spawn(self.clone().replay_for_all(shared.clone()));
        }
        behind.push((place, done));
        answer
    }

    async fn replay_for_all(self: Arc<Self>, shared: Shared) {
        let mut failed: Option<Resume> = None;
        loop {
            let from = {
                let (mut behind, log) = (shared.behind.lock(), shared.log.borrow());
                let is_hopeless = |place: &Resume| {
                    failed.is_some_and(|it| place.block <= it.block && place.stamp <= it.stamp)
                };
                for (_, done) in behind.extract_if(.., |(place, _)| log.covers(*place)) {
                    _ = done.send(());
                }
                behind.retain(|(place, done)| !(done.is_closed() || is_hopeless(place)));
                behind.sort_by_key(|(place, _)| (place.block, place.stamp));
                // Once a place has proved too old, each try settles half of those that are left.
                let next = if failed.is_some() { behind.len() / 2 } else { 0 };
                let Some((from, _)) = behind.get(next) else { return };
                *from
            };
            if timeout(self.silence_max, self.replay(&shared, from)).await != Ok(true) {
                failed = Some(from);
            }
        }
    }

    /// Whether the log could be extended back to `from`.
    async fn replay(&self, shared: &Shared, from: Resume) -> bool {
        let Ok(_room) = self.topics.room.try_acquire() else { return false };
        let _counted = Counted::new(&self.metrics.topics);
        let mut feed = self.topics.source.resume_feed(shared.topic, Some(from));
        let (mut updates, mut bytes, mut wait) = (vec![], 0, MARK_WAIT_MIN);
        while bytes <= UPDATE_BYTES_KEPT {
            match timeout(wait, feed.next()).await {
                Ok(Ok(FeedItem::Update { at, events, .. })) => {
                    let update = Step::update(at, events);
                    bytes += update.bytes();
                    updates.push(update);
                }
                Ok(_) => break,
                Err(_) => {
                    feed.check_progress();
                    feed.ask_for_mark();
                    wait = MARK_WAIT_MAX.min(2 * wait);
                }
            }
            // Until its place has moved, the follower may yet answer with a snapshot.
            if let Some(reached) = feed.position().filter(|it| it.block > from.block)
                && shared.log.send_if_modified(|log| log.extend_back(from, &updates, reached))
            {
                return true;
            }
        }
        false
    }
}
