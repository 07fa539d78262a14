//! Joins runs that are waiting together, so that a slow path carries one certificate for many.
//!
//! A run leaves as soon as it is asked for, unless it is alone and this relay is a [spare](crate::spare).

use std::collections::VecDeque;

use futures::{Stream, StreamExt, stream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use wire::Proof;

use crate::ProofStream;
use crate::spare::Duplicates;

/// How many joined runs may wait before the source is made to.
const WAITING_MAX: usize = 64;

#[derive(Default)]
struct Waiting {
    runs: VecDeque<Proof>,
    /// The source has no more.
    ended: bool,
}

/// Reads ahead of its consumer. Left in a socket's buffer, each block's run would come out alone.
pub(crate) fn merged(
    proofs: impl Stream<Item = Proof> + Send + 'static,
    duplicates: Duplicates,
) -> ProofStream {
    let (waiting, mut reader) = (watch::Sender::default(), JoinSet::new());
    reader.spawn(read_ahead(proofs.boxed(), waiting.clone()));
    let merged = Merged { waiting, duplicates, left_at: Instant::now(), _reader: reader };
    stream::unfold(merged, async |mut it| Some((it.next().await?, it))).fuse().boxed()
}

struct Merged {
    waiting: watch::Sender<Waiting>,
    duplicates: Duplicates,
    /// When the last run left.
    left_at: Instant,
    _reader: JoinSet<()>,
}

impl Merged {
    async fn next(&mut self) -> Option<Proof> {
        _ = self.waiting.subscribe().wait_for(|it| it.ended || !it.runs.is_empty()).await;
        let due = self.left_at + self.duplicates.gap();
        if due > Instant::now() && self.waiting.borrow().runs.len() == 1 {
            sleep_until(due).await;
        }
        let mut first = None;
        self.waiting.send_modify(|it| first = it.runs.pop_front());
        self.left_at = Instant::now();
        first
    }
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
