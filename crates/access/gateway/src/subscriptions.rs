//! One connection's subscriptions, under the ids that its client gave them.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use futures::stream::{AbortHandle, BoxStream, SelectAll, abortable};
use futures::{StreamExt, TryStreamExt};
use wire::stream::FeedMark;
use wire::{LedgerId, Refusal, Stamp};

use crate::feed::Progress;
use crate::limits::CONNECTION_SUBSCRIPTIONS_MAX;
use crate::{Step, Subscriber};

/// Streams that are read only as fast as the client reads, and in turn.
pub struct Subscriptions<T> {
    streams: SelectAll<BoxStream<'static, (u64, Result<T, Refusal>)>>,
    handles: HashMap<u64, AbortHandle>,
    /// Of those that are feeds with updates.
    progress: HashMap<u64, Arc<Progress>>,
}

impl<T> Default for Subscriptions<T> {
    fn default() -> Self {
        Self { streams: SelectAll::new(), handles: HashMap::new(), progress: HashMap::new() }
    }
}

impl<T: 'static> Subscriptions<T> {
    /// Adds a stream that ends at its first refusal, in place of any other with this id.
    pub fn add(
        &mut self,
        id: u64,
        stream: BoxStream<'static, Result<T, Refusal>>,
    ) -> Result<(), Refusal> {
        self.remove(id);
        Refusal::unless_within(
            "subscriptions",
            self.handles.len() + 1,
            CONNECTION_SUBSCRIPTIONS_MAX,
        )?;
        let (stream, handle) = abortable(stream);
        self.streams.push(stream.map(move |item| (id, item)).boxed());
        self.handles.insert(id, handle);
        Ok(())
    }

    /// The same for a feed, each of whose numbered steps becomes an `item`.
    pub fn add_feed(
        &mut self,
        id: u64,
        subscriber: Subscriber,
        item: fn((u64, Arc<Step>)) -> T,
    ) -> Result<(), Refusal> {
        let progress = subscriber.progress();
        self.add(id, subscriber.into_stream().map_ok(item).boxed())?;
        self.progress.insert(id, progress);
        Ok(())
    }

    /// The ledgers that it has feeds with updates of.
    pub fn ledgers(&self) -> BTreeSet<LedgerId> {
        self.progress.values().map(|progress| progress.ledger).collect()
    }

    /// How far all of one ledger's feeds have come, or block 0 if some have yet to start. It has the
    /// earliest of their stamps, since some may not have heard of a restore.
    pub fn mark(&self, ledger: LedgerId) -> FeedMark {
        let places = self.progress.values().filter(|it| it.ledger == ledger).map(|progress| {
            let place = progress.resumable_from();
            place.map_or((0, Stamp(0)), |it| (it.block, it.stamp.unwrap_or_default()))
        });
        let least = places.reduce(|least, it| (least.0.min(it.0), least.1.min(it.1)));
        let (sent_through, newest) = least.unwrap_or_default();
        FeedMark { sent_through, newest, replayable_after: sent_through }
    }

    pub fn remove(&mut self, id: u64) {
        self.progress.remove(&id);
        if let Some(handle) = self.handles.remove(&id) {
            handle.abort();
        }
    }

    /// Ends them all.
    pub fn clear(&mut self) {
        self.streams.clear();
        self.handles.clear();
        self.progress.clear();
    }

    /// The next item of any stream, or `None` while there are none. Cancel-safe.
    pub async fn next(&mut self) -> Option<(u64, Result<T, Refusal>)> {
        let (id, item) = self.streams.next().await?;
        if item.is_err() {
            self.remove(id);
        }
        Some((id, item))
    }
}
