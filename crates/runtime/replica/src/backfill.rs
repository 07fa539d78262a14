//! Fetches from its peers the held log that this replica lacks, while no observer has those blocks' records.

use std::sync::Arc;
use std::time::Duration;

use consensus::{Position, Seat};
use tokio::sync::mpsc::{Receiver, Sender, channel};
use tokio::time::{sleep, timeout};
use wire::KEYS;

use crate::node::Node;
use crate::peers::Note;

/// The pause while it lacks nothing that a peer has. Observers that run have reported by the end of the first.
const LOOKING_GAP: Duration = Duration::from_secs(1);
/// A replica of 0.5.0 never answers.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(5);

/// Takes the peers' notes. One that does not fit is dropped, and its sender asks again.
pub struct Entrance {
    pub questions: Sender<(Seat, Position)>,
    pub answers: Sender<Vec<u8>>,
}

pub fn start(node: Arc<Node>) -> (Entrance, impl Future<Output = ()>) {
    let ((questions, asked), (answers, answered)) = (channel(KEYS), channel(KEYS));
    let run = async move { _ = tokio::join!(biased; answer(&node, asked), fetch(&node, answered)) };
    (Entrance { questions, answers }, run)
}

async fn answer(node: &Node, mut questions: Receiver<(Seat, Position)>) {
    while let Some((seat, last)) = questions.recv().await {
        let entries = match node.require_sound() {
            Ok(()) => node.consensus.entries_through(last).await,
            Err(_) => None,
        };
        let note = Note::Held(entries.unwrap_or_default().into());
        node.consensus.send_large(seat, wire::encode(&note).into());
    }
}

/// It stays with one peer for as long as that has more.
async fn fetch(node: &Node, mut answers: Receiver<Vec<u8>>) {
    loop {
        sleep(LOOKING_GAP).await;
        for seat in (1..KEYS as Seat).map(|it| (node.config.replica.0 + it) % KEYS as Seat) {
            while let Some(last) =
                node.consensus.lacking().await.filter(|_| node.require_sound().is_ok())
            {
                // Those are late answers to earlier questions.
                while answers.try_recv().is_ok() {}
                Note::AskHeld(last).send(node, seat);
                let Ok(Some(entries)) = timeout(ANSWER_TIME_MAX, answers.recv()).await else {
                    break;
                };
                if !node.consensus.hold_earlier(&entries).await {
                    break;
                }
            }
        }
    }
}
