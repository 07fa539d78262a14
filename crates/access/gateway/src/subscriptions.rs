//! One connection's subscriptions, under the ids that its client gave them.

use std::collections::{BTreeSet, HashMap};
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::stream::{AbortHandle, BoxStream, SelectAll, abortable, iter};
use futures::{Stream, StreamExt, TryStreamExt};
use wire::stream::FeedMark;
use wire::{LedgerId, Refusal, Stamp};

use crate::feed::{ConflatedReader, Progress};
use crate::limits::CONNECTION_SUBSCRIPTIONS_MAX;
use crate::pacer::Paced;
use crate::{Permit, Step, Subscriber};

/// A subscription's id, and its next item.
type Next<T> = (u64, Result<T, Refusal>);
type Streams<T> = SelectAll<BoxStream<'static, Next<T>>>;

/// When a stream's items are sent.
pub(crate) enum Priority {
    /// At once, like the answer to a command.
    Prompt,
    /// In turn with the gateway's other readers, between commands.
    Paced,
}

/// Streams that are read only as fast as the client reads, and in turn.
pub struct Subscriptions<T> {
    prompt: Streams<T>,
    paced: Paced<Streams<T>>,
    /// The two alternate, so that on a slow connection neither shuts the other out.
    was_paced: bool,
    handles: HashMap<u64, AbortHandle>,
    /// Of those that are feeds with updates.
    progress: HashMap<u64, Arc<Progress>>,
}

impl<T: Send + 'static> Subscriptions<T> {
    pub fn new(connection: &Permit) -> Self {
        let (prompt, was_paced, handles, progress) = Default::default();
        Self {
            prompt,
            paced: connection.pacer.pace(SelectAll::new()),
            was_paced,
            handles,
            progress,
        }
    }

    /// Adds a stream that ends at its first refusal, in place of any other with this id.
    pub(crate) fn add(
        &mut self,
        id: u64,
        priority: Priority,
        stream: impl Stream<Item = Result<T, Refusal>> + Send + 'static,
    ) -> Result<(), Refusal> {
        self.remove(id);
        Refusal::unless_within(
            "subscriptions",
            self.handles.len() + 1,
            CONNECTION_SUBSCRIPTIONS_MAX,
        )?;
        let (stream, handle) = abortable(stream);
        let streams = match priority {
            Priority::Prompt => &mut self.prompt,
            Priority::Paced => self.paced.stream_mut(),
        };
        streams.push(stream.map(move |item| (id, item)).boxed());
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
        self.add(id, subscriber.priority(), subscriber.into_stream().map_ok(item))?;
        self.progress.insert(id, progress);
        Ok(())
    }

    /// The same for a feed of snapshots alone, which marks say nothing of.
    pub fn add_conflated(
        &mut self,
        id: u64,
        reader: ConflatedReader,
        item: fn((u64, Arc<Step>)) -> T,
    ) -> Result<(), Refusal> {
        self.add(id, reader.priority(), reader.into_stream().map_ok(item))
    }

    /// Gives `item` back in the connection's next turn. It is of no subscription, whatever its id.
    pub fn defer(&mut self, item: T) {
        self.paced.stream_mut().push(iter([(0, Ok(item))]).boxed());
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
        self.prompt.clear();
        self.paced.stream_mut().clear();
        self.handles.clear();
        self.progress.clear();
    }

    /// The next item of any stream. Cancel-safe.
    pub async fn next(&mut self) -> Next<T> {
        let (id, item) = poll_fn(|context| self.poll_either(context)).await;
        if item.is_err() {
            self.remove(id);
        }
        (id, item)
    }

    fn poll_either(&mut self, context: &mut Context) -> Poll<Next<T>> {
        for is_paced in [!self.was_paced, self.was_paced] {
            let polled = match is_paced {
                true => self.paced.poll_item(context).map(Some),
                false => self.prompt.poll_next_unpin(context),
            };
            if let Poll::Ready(Some(next)) = polled {
                self.was_paced = is_paced;
                return Poll::Ready(next);
            }
        }
        Poll::Pending
    }
}
