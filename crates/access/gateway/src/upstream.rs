//! A gateway's few connections to one ledger, and each client's fair use of them.
//!
//! Only commands whose signatures are good go upstream, so no client can make the leader suspect
//! the connection that it shares with others.

use std::sync::{Arc, Weak};
use std::time::Duration;

use admission::shedding::Shedding;
use admission::turns::{Caller, Turn, Turns};
use bytes::Bytes;
use client::{At, Forwarded, Ledger};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use wire::stream::{Consistency, Evidence, Request, Response};
use wire::*;

use crate::evidence::Prover;
use crate::feed::Topics;
use crate::limits::*;
use crate::metrics::{Metrics, of_ledger};
use crate::proofs::Lanes;
use crate::quota::Quota;
use crate::sharing::{Batched, Serial, to_its_end};
use crate::signed_reads::SignedReads;

/// How often the follower is asked for its status, which tells the ledger's clock.
const PULSE: Duration = Duration::from_millis(200);

/// One ledger, as a gateway reaches it.
pub struct Upstream {
    pub(crate) leader: Ledger,
    pub(crate) follower: Ledger,
    /// For committed reads, which then neither wait behind linearizable ones nor need a leader.
    survivor: Ledger,
    prover: Prover,
    listed_orders: Turns,
    pub(crate) topics: Topics,
    pub(crate) lanes: Lanes,
    pub(crate) metrics: Arc<Metrics>,
    /// How long orders may wait for their signature checks here.
    pub(crate) shedding: Arc<Mutex<Shedding>>,
    quota: Quota,
    queries: Arc<Semaphore>,
    /// By encoded request.
    long_lists: Batched<Vec<u8>, Result<Arc<At<View>>, Refusal>>,
    pub(crate) signed_reads: SignedReads,
    copies: Serial<Vec<u8>>,
    record_connections: Turns,
    pulse: watch::Receiver<Option<Pulse>>,
    started: Instant,
    /// How long the ledger may go unheard before clients are sent elsewhere.
    pub(crate) silence_max: Duration,
    pub(crate) feed_silence_max: Duration,
    _listening: AbortOnDropHandle<()>,
}

/// What the follower last said, and when its newest block was first heard of.
#[derive(Clone)]
struct Pulse {
    status: ReplicaStatus,
    since: Instant,
}

impl Upstream {
    pub(crate) fn new(
        leader: &Ledger,
        follower: &Ledger,
        protocol: &Protocol,
        metrics: Arc<Metrics>,
        this: Weak<Self>,
    ) -> Self {
        let (pulses, pulse) = watch::channel(None);
        let executed = of_ledger(&metrics.executed, leader.name());
        Self {
            leader: leader.clone(),
            follower: follower.clone(),
            survivor: follower.survivor(),
            prover: Prover::new(follower),
            listed_orders: Turns::new(LISTED_ORDERS_MAX),
            topics: Topics::new(follower, this),
            lanes: Lanes::default(),
            shedding: Arc::default(),
            quota: Quota::new(),
            queries: Arc::new(Semaphore::new(QUERIES_MAX)),
            long_lists: Batched::new(),
            signed_reads: SignedReads::new(),
            copies: Serial::new(),
            record_connections: Turns::new(RECORD_CONNECTIONS_MAX),
            _listening: AbortOnDropHandle::new(tokio::spawn(listen(
                follower.clone(),
                pulses,
                executed,
            ))),
            pulse,
            started: Instant::now(),
            silence_max: Duration::from(protocol.stale_after) + SILENCE_GRACE,
            feed_silence_max: crate::feed::silence_max(protocol),
            metrics,
        }
    }

    /// A new connection's part of the room for commands.
    pub fn quota(&self) -> Quota {
        self.quota.sibling()
    }

    /// Has the leader run a command that took `bytes` to send. `Unavailable` leaves the outcome
    /// open, and any other refusal means that this copy never entered the log. With an `encoding`,
    /// the leader signs the receipt.
    pub async fn submit(
        &self,
        command: Verified,
        bytes: usize,
        encoding: Option<Encoding>,
        quota: &Quota,
    ) -> Result<Forwarded, Refusal> {
        let _room = quota.take(CommandKind::of(&command.command().action), bytes)?;
        let start = Instant::now();
        let receipt = self.leader.forward_command_as(command.into_signed(), encoding).await;
        self.metrics.commands.observe(start.elapsed().as_secs_f64());
        receipt
    }

    /// Asks a follower, in turn with all other callers. Poll it to its end or drop it: while it is
    /// set aside, it keeps its place. Once it is sent, its turn lasts until the follower has answered.
    pub async fn query(
        self: &Arc<Self>,
        query: Query,
        consistency: Consistency,
    ) -> Result<At<View>, Refusal> {
        self.query_as(query, consistency, Arc::unwrap_or_clone).await
    }

    /// The same in the form that `copy` gives it. Callers who share a long list copy it one at a time,
    /// or they would take every thread of the gateway.
    pub async fn query_as<T>(
        self: &Arc<Self>,
        query: Query,
        consistency: Consistency,
        copy: impl FnOnce(Arc<At<View>>) -> T,
    ) -> Result<T, Refusal> {
        let key = is_long_list(&query).then(|| encode(&query));
        let answer = self.query_shared(query, consistency).await?;
        self.copy_in_turn(key, || copy(answer)).await
    }

    /// Waits for others who copy the long list with this `key`, if it is one.
    pub(crate) async fn copy_in_turn<T>(
        &self,
        key: Option<Vec<u8>>,
        copy: impl FnOnce() -> T,
    ) -> Result<T, Refusal> {
        let Some(key) = key else { return Ok(copy()) };
        timeout(PATIENCE, self.copies.run(key, copy)).await.map_err(|_| Refusal::Overloaded)
    }

    /// The same without a copy. However many ask for one long list, the follower builds it once at
    /// a time, and other queries pass between. So it does what clients ask before they sign.
    pub async fn query_shared(
        self: &Arc<Self>,
        query: Query,
        consistency: Consistency,
    ) -> Result<Arc<At<View>>, Refusal> {
        if !is_shared(&query) {
            return self.clone().ask(query, consistency).await;
        }
        let key = encode(&(&query, consistency));
        let answer = self.long_lists.get(key, self.clone().ask(query, consistency));
        timeout(PATIENCE, answer).await.map_err(|_| self.silent())?
    }

    async fn ask(
        self: Arc<Self>,
        query: Query,
        consistency: Consistency,
    ) -> Result<Arc<At<View>>, Refusal> {
        match self.read(consistency, Request::Query { query, consistency }).await? {
            Response::View { at, view } => Ok(Arc::new(At { at, value: view })),
            other => Err(refusal_in(other)),
        }
    }

    /// Sends a `request` for a read of this `consistency`, in its turn.
    pub(crate) fn read(
        self: Arc<Self>,
        consistency: Consistency,
        request: Request,
    ) -> BoxFuture<'static, Result<Response, Refusal>> {
        Box::pin(async move {
            let start = Instant::now();
            let turn = turn(&self.queries).await?;
            to_its_end(async move {
                let replica = match consistency {
                    Consistency::Linearizable => &self.follower,
                    Consistency::Committed => &self.survivor,
                };
                let response = replica.forward(&request).await;
                drop(turn);
                self.metrics.queries.observe(start.elapsed().as_secs_f64());
                Ok(response)
            })
            .await
        })
    }

    /// Part of the certified state, unchecked. Callers who wait together for the same share one answer.
    pub async fn evidence(
        self: Arc<Self>,
        asked: Evidence,
        caller: Caller,
    ) -> Result<Bytes, Refusal> {
        self.prover.fetch(asked, &caller).await
    }

    /// What became of a command, signed by one of `replicas` if any of them still serves.
    pub async fn signed_outcome(
        self: Arc<Self>,
        command: CommandId,
        replicas: Vec<Key>,
    ) -> Result<SignedOutcome, Refusal> {
        Refusal::unless_within("replicas", replicas.len(), KEYS)?;
        let turn = turn(&self.queries).await?;
        to_its_end(async move {
            let signed = self.follower.signed_outcome(command, &replicas).await;
            drop(turn);
            signed.map_err(client::Error::into_refusal)
        })
        .await
    }

    /// Asks a follower which `orders` can never run, together with other callers'.
    pub async fn signed_lists(
        self: Arc<Self>,
        orders: Vec<CommandId>,
        replicas: Vec<Key>,
        caller: Caller,
    ) -> Result<Vec<SignedRevocations>, Refusal> {
        if self.leader.id() != LedgerId::VENUE {
            return Err(Refusal::WrongLedger);
        }
        Refusal::unless_within("orders", orders.len(), REVOCATIONS_MAX)?;
        Refusal::unless_within("replicas", replicas.len(), KEYS)?;
        to_its_end(async move {
            let count = orders.len().max(1) as u16;
            let turns = self.listed_orders.take_many(&caller, count, LIST_WAIT_MAX).await;
            let _turns = turns.ok_or(Refusal::Overloaded)?;
            let lists = self.follower.signed_lists(&orders, &replicas).await;
            lists.map_err(client::Error::into_refusal)
        })
        .await
    }

    /// A linearizable read that is not waited for long.
    pub(crate) async fn overview(self: &Arc<Self>) -> Result<At<Box<LedgerView>>, Refusal> {
        let read = timeout(SURVEY_TIME, self.query(Query::Ledger, Consistency::Linearizable)).await;
        match read.map_err(|_| self.silent())?? {
            At { at, value: View::Ledger(value) } => Ok(At { at, value }),
            _ => Err(misfit()),
        }
    }

    /// Fails if no new block has been heard of for longer than a change of leader takes.
    pub fn require_heard(&self) -> Result<(), Refusal> {
        let since = self.pulse.borrow().as_ref().map_or(self.started, |pulse| pulse.since);
        if since.elapsed() < self.silence_max { Ok(()) } else { Err(self.silent()) }
    }

    /// An estimate of the ledger's clock, for choosing deadlines.
    pub async fn now(&self) -> Result<Stamp, Refusal> {
        let Pulse { status, since } =
            timeout(SURVEY_TIME, self.pulse()).await.map_err(|_| self.silent())?;
        Ok(status.executed.stamp.after(since.elapsed().into()))
    }

    /// Whether `stamp` is over a minute ahead of both the wall clock and the ledger's, which may run
    /// ahead of that, or stand still while it has no leader.
    pub async fn is_far_ahead(&self, stamp: Stamp) -> Result<bool, Refusal> {
        let is_far_after = |now: Stamp| stamp > now.after(Span::seconds(60));
        let wall_time = Stamp(self.leader.host().clock.wall_micros());
        Ok(is_far_after(wall_time) && is_far_after(self.now().await?))
    }

    /// What the follower last said of itself. Waits until it has said something.
    pub(crate) async fn status(&self) -> ReplicaStatus {
        self.pulse().await.status
    }

    /// The same, unless the ledger is silent.
    pub(crate) fn recent_status(&self) -> Result<ReplicaStatus, Refusal> {
        self.require_heard()?;
        let status = self.pulse.borrow().as_ref().map(|pulse| pulse.status.clone());
        status.ok_or_else(|| self.silent())
    }

    /// The follower's newest block, if it has been heard from.
    pub(crate) fn newest(&self) -> Option<BlockInfo> {
        self.pulse.borrow().as_ref().map(|pulse| pulse.status.executed)
    }

    /// Leave to open a connection to this ledger for one reader of records.
    pub(crate) async fn record_connection(&self, caller: &Caller) -> Result<Turn, Refusal> {
        let turn = self.record_connections.take_on_lease(caller, PATIENCE, RECORDS_LEASE);
        turn.await.ok_or(Refusal::Overloaded)
    }

    /// The refusal that sends a client to another gateway.
    pub fn silent(&self) -> Refusal {
        Refusal::unavailable(format_args!("this gateway cannot hear {}", self.leader.name()))
    }

    async fn pulse(&self) -> Pulse {
        let mut pulse = self.pulse.clone();
        let heard = pulse.wait_for(Option::is_some).await.ok().and_then(|pulse| pulse.clone());
        heard.expect("the listener lives as long as this")
    }
}

async fn listen(follower: Ledger, pulses: watch::Sender<Option<Pulse>>, executed: Gauge) {
    loop {
        // Until a replica has executed a block of its leader's, its last stamp may be days old.
        if let Response::Status(status) = follower.forward(&Request::Status).await
            && status.leader.is_some()
            && status.executed.term == status.term
        {
            executed.set(status.executed.number as i64);
            pulses.send_modify(|pulse| {
                let stalled = pulse.take().filter(|last| last.status.executed == status.executed);
                let since = stalled.map_or_else(Instant::now, |last| last.since);
                *pulse = Some(Pulse { status, since });
            });
        }
        sleep(PULSE).await;
    }
}

/// Waits for one of `turns`, for as long as a call may.
pub(crate) async fn turn(turns: &Arc<Semaphore>) -> Result<OwnedSemaphorePermit, Refusal> {
    timeout(PATIENCE, turns.clone().acquire_owned())
        .await
        .ok()
        .and_then(Result::ok)
        .ok_or(Refusal::Overloaded)
}

/// The refusal that `response` is, or one for not being what was asked for.
pub(crate) fn refusal_in(response: Response) -> Refusal {
    match response {
        Response::Refused(refusal) => refusal,
        _ => misfit(),
    }
}

fn misfit() -> Refusal {
    Refusal::unavailable("a replica's answer did not fit the question")
}

/// Whether callers who wait together share one answer.
pub(crate) fn is_shared(query: &Query) -> bool {
    is_long_list(query) || matches!(query, Query::Listings | Query::Supply | Query::Margin { .. })
}

pub(crate) fn is_long_list(query: &Query) -> bool {
    use Query::{Account, Book, Claims, Holdings, Liens};
    matches!(query, Account { .. } | Holdings { .. } | Book { .. } | Claims { .. } | Liens { .. })
}
