//! One connection's subscriptions, under the ids that its client gave them.

use std::collections::HashMap;

use futures::StreamExt;
use futures::stream::{AbortHandle, BoxStream, SelectAll, abortable};
use wire::Refusal;

use crate::limits::CONNECTION_SUBSCRIPTIONS_MAX;

/// Streams that are read only as fast as the client reads, and in turn.
pub struct Subscriptions<T> {
    streams: SelectAll<BoxStream<'static, (u64, Result<T, Refusal>)>>,
    handles: HashMap<u64, AbortHandle>,
}

impl<T> Default for Subscriptions<T> {
    fn default() -> Self {
        Self { streams: SelectAll::new(), handles: HashMap::new() }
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

    pub fn remove(&mut self, id: u64) {
        if let Some(handle) = self.handles.remove(&id) {
            handle.abort();
        }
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
