//! Joins runs that are waiting together, so that a slow path carries one certificate for many.
//!
//! Nothing is held back here to be joined: a run that is alone leaves as soon as it is asked for.

use std::collections::VecDeque;

use futures::{Stream, StreamExt, stream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use wire::Proof;

use crate::ProofStream;

/// How many joined runs may wait before the source is made to.
const WAITING_MAX: usize = 64;

#[derive(Default)]
struct Waiting {
    runs: VecDeque<Proof>,
    /// The source has no more.
    ended: bool,
}

/// Reads ahead of its consumer. Left in a socket's buffer, each block's run would come out alone.
pub(crate) fn merged(proofs: impl Stream<Item = Proof> + Send + 'static) -> ProofStream {
    let (waiting, mut reader) = (watch::Sender::default(), JoinSet::new());
    reader.spawn(read_ahead(proofs.boxed(), waiting.clone()));
    let next = async |(waiting, reader): (watch::Sender<Waiting>, JoinSet<()>)| {
        _ = waiting.subscribe().wait_for(|it| it.ended || !it.runs.is_empty()).await;
        let mut first = None;
        waiting.send_modify(|it| first = it.runs.pop_front());
        Some((first?, (waiting, reader)))
    };
    stream::unfold((waiting, reader), next).fuse().boxed()
}

async fn read_ahead(mut proofs: ProofStream, waiting: watch::Sender<Waiting>) {
    let mut room = waiting.subscribe();
    while let Some(next) = proofs.next().await {
        waiting.send_modify(|Waiting { runs, .. }| {
            match runs.back_mut().filter(|last| last.is_continued_by(&next)) {
                Some(last) => last.join(next),
                None => runs.push_back(next),
            }
        });
        _ = room.wait_for(|it| it.runs.len() < WAITING_MAX).await;
    }
    waiting.send_modify(|it| it.ended = true);
}
