//! Joins runs that are waiting together, so that a slow path carries one certificate for many.
//!
//! Nothing is ever held back to be joined: a run that is alone leaves at once.

use std::collections::VecDeque;

use futures::{Stream, StreamExt, stream};
use tokio::sync::mpsc;
use wire::Proof;

use crate::ProofStream;

/// How many joined runs may wait before the source is made to.
const WAITING_MAX: usize = 64;

/// Reads ahead of its consumer. Left in a socket's buffer, each block's run would come out alone.
pub(crate) fn merged(proofs: impl Stream<Item = Proof> + Send + 'static) -> ProofStream {
    let (sender, mut joined) = mpsc::channel(1);
    tokio::spawn(read_ahead(proofs.boxed(), sender));
    stream::poll_fn(move |context| joined.poll_recv(context)).boxed()
}

async fn read_ahead(mut proofs: ProofStream, joined: mpsc::Sender<Proof>) {
    let (mut waiting, mut ended) = (VecDeque::new(), false);
    while !(ended && waiting.is_empty()) {
        tokio::select! {
            biased;
            () = joined.closed() => return,
            proof = proofs.next(), if !ended && waiting.len() < WAITING_MAX => match proof {
                Some(proof) => enqueue(&mut waiting, proof),
                None => ended = true,
            },
            Ok(room) = joined.reserve(), if !waiting.is_empty() => {
                room.send(waiting.pop_front().expect("one is waiting"));
            }
        }
    }
}

/// Adds `next` to runs that are waiting to be sent, joined to the last of them if it can be.
fn enqueue(waiting: &mut VecDeque<Proof>, next: Proof) {
    match waiting.back_mut().filter(|last| last.is_continued_by(&next)) {
        Some(last) => last.join(next),
        None => waiting.push_back(next),
    }
}
