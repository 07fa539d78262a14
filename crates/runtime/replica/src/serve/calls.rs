//! The calls that one connection has outstanding. Dropping this ends them.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::{AbortHandle, JoinSet};
use wire::Refusal;

use super::Reply;
use crate::limits::{QUESTIONS_MAX, STREAMS_MAX};

/// A question counts once more for each this many bytes.
const QUESTION_BYTES: usize = 1 << 10;

pub fn weight(bytes: usize) -> u32 {
    1 + (bytes / QUESTION_BYTES) as u32
}

pub struct Calls {
    questions: Arc<Semaphore>,
    tasks: JoinSet<()>,
    /// By their calls' ids.
    streams: BTreeMap<u64, AbortHandle>,
}

impl Default for Calls {
    fn default() -> Self {
        let questions = Arc::new(Semaphore::new(QUESTIONS_MAX));
        Self { questions, tasks: JoinSet::new(), streams: BTreeMap::new() }
    }
}

impl Calls {
    /// Waits until the connection may have one more question outstanding.
    pub async fn question(&self, bytes: usize) -> OwnedSemaphorePermit {
        self.questions.clone().acquire_many_owned(weight(bytes)).await.expect("it is never closed")
    }

    pub fn spawn(&mut self, call: impl Future<Output = ()> + Send + 'static) -> AbortHandle {
        while self.tasks.try_join_next().is_some() {}
        self.tasks.spawn(call)
    }

    /// Runs a stream until it is refused, unsubscribed, or loses its connection.
    pub fn stream(
        &mut self,
        reply: &Reply,
        stream: impl Future<Output = Refusal> + Send + 'static,
    ) {
        self.streams.retain(|_, stream| !stream.is_finished());
        if self.streams.contains_key(&reply.call) {
            return reply.refuse(Refusal::invalid("a subscription already has this call's id"));
        }
        match StreamPermit::take(reply.clone()) {
            Ok(permit) => {
                let handle = self.spawn(async move { permit.reply().refuse(stream.await) });
                self.streams.insert(reply.call, handle);
            }
            Err(refusal) => reply.refuse(refusal),
        }
    }

    /// Tells whether that call had a stream.
    pub fn end_stream(&mut self, call: u64) -> bool {
        self.streams.remove(&call).inspect(AbortHandle::abort).is_some()
    }
}

/// One stream's place within the limit, until it is dropped.
struct StreamPermit(Reply);

impl StreamPermit {
    fn take(reply: Reply) -> Result<Self, Refusal> {
        if !reply.connection.streams.take(1) {
            return Err(Refusal::PastLimit { what: "streams".into(), limit: STREAMS_MAX as u64 });
        }
        Ok(Self(reply))
    }

    fn reply(&self) -> &Reply {
        &self.0
    }
}

impl Drop for StreamPermit {
    fn drop(&mut self) {
        self.0.connection.streams.give_back(1);
    }
}
