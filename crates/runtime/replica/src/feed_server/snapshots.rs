//! Reads the snapshots that start a feed server's feeds.
//!
//! They are linearizable, as a replica's are. One read at a follower gives the ledger's last block for
//! all that wait, and an observer answers each at that block or later. A follower stands in while no
//! observer keeps up.

use std::sync::Arc;
use std::time::Duration;

use client::{At, Connection, Ledger};
use feeds::Question;
use futures::future::BoxFuture;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use wire::stream::{Request, Response};
use wire::{BlockInfo, Query, Refusal, View};

use crate::connection::Reply;
use crate::serve::feeds::{Backend, Entrance};

/// How long an observer has to answer, and a follower to say where the ledger is.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(2);
/// An observer is turned to only if it reaches the ledger's last block within this long.
const PROBE_TIME_MAX: Duration = Duration::from_millis(500);
const PROBE_GAP: Duration = Duration::from_secs(1);
/// Queries in flight. A follower gets one visit's worth, so that its blocks never wait for more.
const OBSERVER_QUERIES_MAX: usize = 1_024;
const FOLLOWER_QUERIES_MAX: usize = 256;

type Asked = (Question, Reply, OwnedSemaphorePermit, Entrance);

pub struct Snapshots {
    follower: Ledger,
    observer: watch::Sender<Option<Connection>>,
    observer_turns: Semaphore,
    follower_turns: Semaphore,
    from_followers: Counter,
    asked: UnboundedSender<Asked>,
}

impl Snapshots {
    /// It counts those that a follower had to answer in `from_followers`.
    pub fn start(ledger: &Ledger, from_followers: Counter, tasks: &mut JoinSet<()>) -> Arc<Self> {
        let (asked, questions) = mpsc::unbounded_channel();
        let snapshots = Arc::new(Self {
            follower: ledger.follower(),
            observer: watch::Sender::new(None),
            observer_turns: Semaphore::new(OBSERVER_QUERIES_MAX),
            follower_turns: Semaphore::new(FOLLOWER_QUERIES_MAX),
            from_followers,
            asked,
        });
        tasks.spawn(snapshots.clone().keep_an_observer());
        tasks.spawn(snapshots.clone().answer_all(questions));
        snapshots
    }

    async fn keep_an_observer(self: Arc<Self>) {
        let mut turn = self.follower.host().random.u64() as u8;
        loop {
            let observers = self.follower.observers().await;
            for _ in &observers {
                turn = turn.wrapping_add(1);
                let probing = async {
                    let observer = &observers[usize::from(turn) % observers.len()];
                    let connection = self.follower.connect(observer).await.ok()?;
                    let block = last_block(&self.follower).await.ok()?;
                    let read = read_after(&connection, Query::Ledger, block);
                    timeout(PROBE_TIME_MAX, read).await.ok()?.map(|_| connection.clone())
                };
                if let Some(connection) = probing.await {
                    self.observer.send_replace(Some(connection.clone()));
                    connection.closed().await;
                    self.observer.send_replace(None);
                }
            }
            sleep(PROBE_GAP).await;
        }
    }

    async fn answer_all(self: Arc<Self>, mut questions: UnboundedReceiver<Asked>) {
        let (mut batch, mut reads) = (vec![], JoinSet::new());
        while questions.recv_many(&mut batch, usize::MAX).await > 0 {
            let last = last_block(&self.follower).await;
            while reads.try_join_next().is_some() {}
            for (question, reply, turn, hub) in std::mem::take(&mut batch) {
                let (this, last) = (self.clone(), last.clone());
                reads.spawn(async move {
                    let read = async { this.read(&question, &reply, last?).await }.await;
                    hub.answer(question.answer(read));
                    drop(turn);
                });
            }
        }
    }

    async fn read(
        &self,
        question: &Question,
        reply: &Reply,
        last: BlockInfo,
    ) -> Result<(BlockInfo, View), Refusal> {
        let require_wanted = || match reply.connection.outbox.is_open() {
            true => Ok(()),
            false => Err(Refusal::unavailable("the connection has ended")),
        };
        let turn = self.observer_turns.acquire().await;
        require_wanted()?;
        let observer = self.observer.borrow().clone();
        if let Some(observer) = observer {
            let read = read_after(&observer, question.query.clone(), last);
            match timeout(ANSWER_TIME_MAX, read).await {
                Ok(Some(read)) => return read,
                _ => observer.close(),
            }
        }
        // Those that still wait for an observer's turn may find another observer.
        let _turns = (turn, self.follower_turns.acquire().await);
        require_wanted()?;
        self.from_followers.inc();
        let read = self.follower.query(question.query.clone(), question.consistency).await;
        read.map(|At { at, value }| (at, value)).map_err(client::Error::into_refusal)
    }
}

async fn last_block(follower: &Ledger) -> Result<BlockInfo, Refusal> {
    let overview = timeout(ANSWER_TIME_MAX, follower.overview()).await;
    let overview = overview.map_err(|_| Refusal::unavailable("no follower answers"))?;
    Ok(overview.map_err(Refusal::unavailable)?.at)
}

/// An observer's view or the ledger's refusal, unless the observer cannot say.
async fn read_after(
    observer: &Connection,
    query: Query,
    last: BlockInfo,
) -> Option<Result<(BlockInfo, View), Refusal>> {
    match observer.call(&Request::QueryAfter { query, block: last.number }).await? {
        // One that has yet to follow a restore has higher numbers, and never a later stamp.
        Response::View { at, view } if at.stamp >= last.stamp => Some(Ok((at, view))),
        Response::Refused(refusal) if !refusal.is_retryable() => Some(Err(refusal)),
        _ => None,
    }
}

impl Backend for Snapshots {
    fn require_sound(&self) -> Result<(), Refusal> {
        Ok(())
    }

    fn last_block(&self) -> BoxFuture<'static, Result<u64, Refusal>> {
        let follower = self.follower.clone();
        Box::pin(async move { Ok(last_block(&follower).await?.number) })
    }

    fn ask(&self, question: Question, reply: Reply, turn: OwnedSemaphorePermit, hub: Entrance) {
        _ = self.asked.send((question, reply, turn, hub));
    }
}
