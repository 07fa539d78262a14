//! Answers queries, and makes the snapshots that start feeds.
//!
//! They run on a frozen copy of the state, on a thread of their own, so no query holds up a block.
//! Connections take turns. A linearizable read first waits until this replica has executed all that
//! was committed when it arrived, and the reads that arrive together share that wait.

use std::sync::Arc;

use tokio::sync::OwnedSemaphorePermit;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::task::JoinSet;
use wire::stream::{Consistency, Response};
use wire::{Query, Refusal, Topic};

use super::Reply;
use super::feeds::{self, FeedNews};
use super::subscribers::Subscriber;
use crate::execute::{Copier, StateCopy};
use crate::fair::{Fifo, Line, Turns};
use crate::metrics::Stage;
use crate::node::Node;
use crate::records::Archive;

/// Newcomers get their turn, on a newer copy, after this many reads or microseconds.
const BATCH_READS_MAX: usize = 256;
const BATCH_TIME_MAX: u64 = 2_000;

/// By connection.
type Waiting = Turns<u64, Fifo<Read>>;

struct Read {
    reply: Reply,
    query: Query,
    /// The topic and the snapshot's sequence number, if this starts a feed.
    feed: Option<(Topic, u64)>,
    _turn: OwnedSemaphorePermit,
}

/// The way in. Its queues are bounded by the questions that each connection may have outstanding.
#[derive(Clone)]
pub struct Reads {
    linearizable: UnboundedSender<Read>,
    committed: UnboundedSender<Read>,
}

impl Reads {
    pub fn query(&self, reply: Reply, query: Query, how: Consistency, turn: OwnedSemaphorePermit) {
        let queue = match how {
            Consistency::Linearizable => &self.linearizable,
            Consistency::Committed => &self.committed,
        };
        _ = queue.send(Read { reply, query, feed: None, _turn: turn });
    }

    /// Sends a feed's snapshot, and then reports to the feeds' task.
    pub fn snapshot(
        &self,
        reply: Reply,
        query: Query,
        feed: (Topic, u64),
        turn: OwnedSemaphorePermit,
    ) {
        _ = self.linearizable.send(Read { reply, query, feed: Some(feed), _turn: turn });
    }
}

/// Starts the tasks behind queries and feeds.
pub fn start_reads(
    node: &Arc<Node>,
    copier: Copier,
    archive: Arc<Archive>,
    (to_feeds, for_feeds): (UnboundedSender<FeedNews>, UnboundedReceiver<FeedNews>),
    tasks: &mut JoinSet<()>,
) -> Reads {
    let (linearizable, for_barrier) = mpsc::unbounded_channel();
    let (committed, for_desk) = mpsc::unbounded_channel();
    let reads = Reads { linearizable, committed: committed.clone() };
    tasks.spawn(pass_barriers(node.clone(), for_barrier, committed, to_feeds.clone()));
    tasks.spawn(answer_in_turn(node.clone(), copier, for_desk, to_feeds));
    tasks.spawn(feeds::run(node.clone(), reads.clone(), archive, for_feeds));
    reads
}

async fn pass_barriers(
    node: Arc<Node>,
    mut reads: UnboundedReceiver<Read>,
    desk: UnboundedSender<Read>,
    feeds: UnboundedSender<FeedNews>,
) {
    let mut batch = vec![];
    while reads.recv_many(&mut batch, usize::MAX).await > 0 {
        let passed = node.barrier().await;
        for read in std::mem::take(&mut batch) {
            match &passed {
                Ok(()) => _ = desk.send(read),
                Err(refusal) => read.refuse(refusal.clone(), &feeds),
            }
        }
    }
}

async fn answer_in_turn(
    node: Arc<Node>,
    copier: Copier,
    mut reads: UnboundedReceiver<Read>,
    feeds: UnboundedSender<FeedNews>,
) {
    let worker = node.host.worker("query", (node.clone(), feeds));
    let (mut waiting, mut arrived) = (Waiting::default(), vec![]);
    loop {
        if (waiting.weight() == 0 || !reads.is_empty())
            && reads.recv_many(&mut arrived, usize::MAX).await == 0
        {
            return;
        }
        for read in arrived.drain(..) {
            waiting.push((read.reply.connection.id, ()), read, 1);
        }
        let copy = copier().await;
        waiting = worker.run(|(node, feeds)| answer(node, copy, waiting, feeds)).await;
    }
}

/// Answers one batch, and returns the reads that still wait.
fn answer(
    node: &Node,
    copy: Option<Box<dyn StateCopy>>,
    mut waiting: Waiting,
    feeds: &UnboundedSender<FeedNews>,
) -> Waiting {
    let began = node.now();
    let loaded = copy.ok_or_else(|| Refusal::unavailable("this replica has no state yet"));
    let (copy, mut started) = (node.require_sound().and(loaded), vec![]);
    for (read, _) in std::iter::from_fn(|| waiting.pop()).take(BATCH_READS_MAX) {
        let copy = copy.as_deref().map_err(Refusal::clone);
        match (copy.and_then(|it| Ok((it.block(), it.answer(&read.query)?))), read.feed) {
            (Err(refusal), _) => read.refuse(refusal, feeds),
            (Ok((at, view)), None) => read.reply.send(Response::View { at, view }),
            (Ok((at, view)), Some((topic, sequence))) => {
                read.reply.send(Response::Snapshot { sequence, at, view });
                started.push((topic, Subscriber { reply: read.reply, sequence, seen: at.number }));
            }
        }
        if node.now() - began >= BATCH_TIME_MAX {
            break;
        }
    }
    if !started.is_empty() {
        _ = feeds.send(FeedNews::Started(started));
    }
    node.metrics.time(Stage::Query, began, node.now());
    waiting
}

impl Read {
    fn refuse(self, refusal: Refusal, feeds: &UnboundedSender<FeedNews>) {
        match self.feed {
            Some(_) => _ = feeds.send(FeedNews::Refused(self.reply, refusal)),
            None => self.reply.refuse(refusal),
        }
    }
}
