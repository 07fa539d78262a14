//! A process that holds client connections and does not vote.
//!
//! It forwards commands to each ledger's leader on one connection, and serves queries, feeds and
//! proofs from followers, asking once for what many clients want. It holds no key that a ledger
//! trusts and nothing that cannot be read again, so any number may run and any may be lost.
//!
//! This crate serves the binary stream. The `api` crate serves JSON from the same [`Gateway`].

mod accept;
pub mod archive;
mod backlog;
mod checks;
mod daily;
mod drain;
mod evidence;
mod feed;
mod findings;
pub mod limits;
mod metrics;
mod pacer;
mod places;
mod pool;
mod proofs;
mod quota;
mod sharing;
mod signed_reads;
mod statements;
pub mod stream;
mod submissions;
mod subscriptions;
mod turns;
mod unsent;
mod upstream;

use std::sync::Arc;

use client::{Client, LaneSurvey, Route, Survey, Whereabouts};
use host::{Host, Throttle};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;
use wire::{Deployment, Key, LedgerId, Refusal};

pub use accept::Permit;
pub use admission::turns::Turn;
pub use archive::{HistoryState, HistoryStatus};
pub use daily::DailyStatements;
pub use feed::{Conflated, Step, Subscriber};
pub use metrics::Metrics;
pub use proofs::{Courier, ProofReader};
pub use quota::Quota;
pub use statements::Statement;
pub use submissions::{CommandAnswer, Submissions};
pub use subscriptions::Subscriptions;
pub use turns::Turns;
pub use upstream::Upstream;

use crate::limits::*;
use crate::pacer::Pacer;
use crate::places::Places;
use crate::sharing::{Batched, Recent};
use crate::statements::Statements;
use crate::unsent::Unsent;

/// What all of a gateway's connections share. Cheap to clone.
#[derive(Clone)]
pub struct Gateway(Arc<Inner>);

struct Inner {
    host: Host,
    followers: Client,
    upstreams: Vec<Arc<Upstream>>,
    surveys: Recent<(), Arc<Survey>>,
    lanes: Recent<(), Arc<[LaneSurvey]>>,
    findings: Recent<(), Arc<Vec<doctor::Finding>>>,
    places: Arc<Places>,
    pacer: Pacer,
    draining: CancellationToken,
    /// Every connection's is a sibling of this one.
    throttle: Throttle,
    unsent: Unsent,
    unfinished: Unsent,
    /// Turns to ask every ledger about one trader. They are no one ledger's, which may be down.
    whereabouts_turns: Arc<Semaphore>,
    whereabouts: Batched<Key, Result<Arc<Whereabouts>, Refusal>>,
    statements: Statements,
    history: Mutex<Option<Vec<HistoryStatus>>>,
    metrics: Arc<Metrics>,
}

impl Gateway {
    /// Starts following every ledger of `deployment`. None has to be up yet. Its process may have
    /// `files_max` open files.
    pub fn new(host: Host, deployment: Deployment, files_max: u64) -> Self {
        let connections_max = connections_within(files_max, deployment.ledgers.len());
        let options = client::Options {
            patience: PATIENCE,
            resend_when_overloaded: false,
            ..Default::default()
        };
        let leaders = Client::with_options(host.clone(), deployment, options);
        let (followers, metrics) = (leaders.followers(), Arc::new(Metrics::default()));
        let protocol = &leaders.deployment().protocol;
        let upstreams = (leaders.ledgers().iter().zip(followers.ledgers()))
            .map(|(leader, follower)| {
                Arc::new_cyclic(|it| {
                    Upstream::new(leader, follower, protocol, metrics.clone(), it.clone())
                })
            })
            .collect();
        let (surveys, places) = (Recent::new(SURVEY_KEPT), Places::new(connections_max));
        let (unsent, unfinished, history) = Default::default();
        Self(Arc::new(Inner {
            throttle: Throttle::new(CREDIT),
            host,
            followers,
            upstreams,
            surveys,
            lanes: Recent::new(SURVEY_KEPT),
            findings: Recent::new(SURVEY_KEPT),
            places,
            pacer: Pacer::start(),
            draining: CancellationToken::new(),
            unsent,
            unfinished,
            whereabouts_turns: Arc::new(Semaphore::new(QUERIES_MAX)),
            whereabouts: Batched::new(),
            statements: Statements::new(leaders.followers()),
            history,
            metrics,
        }))
    }

    pub fn deployment(&self) -> &Deployment {
        self.0.followers.deployment()
    }

    /// The client that it reads through, which keeps off the leaders.
    pub fn followers(&self) -> &Client {
        &self.0.followers
    }

    pub fn upstream(&self, ledger: LedgerId) -> Result<&Arc<Upstream>, Refusal> {
        self.0.upstreams.get(ledger.index()).ok_or(Refusal::UnknownLedger { ledger })
    }

    /// A new connection's way to send commands to `ledger`.
    pub fn submissions(&self, ledger: LedgerId) -> Result<Submissions, Refusal> {
        Ok(Submissions::new(self.0.host.clone(), self.upstream(ledger)?.clone()))
    }

    pub fn venue(&self) -> &Arc<Upstream> {
        &self.0.upstreams[LedgerId::VENUE.index()]
    }

    /// Every replica and link. The replicas are asked at a bounded rate, however many ask here.
    pub async fn survey(&self) -> Arc<Survey> {
        let client = self.0.followers.clone();
        self.0
            .surveys
            .get((), async move { Arc::new(client::survey(&client, SURVEY_TIME).await) })
            .await
    }

    /// What waits on every lane. The ledgers are asked at a bounded rate too.
    pub async fn lanes(&self) -> Arc<[LaneSurvey]> {
        let client = self.0.followers.clone();
        let homes = client.deployment().peers_of(LedgerId::VENUE);
        let routes: Vec<_> = homes.flat_map(Route::of_link).collect();
        let survey =
            async move { client::survey_lanes(&client, &routes, SURVEY_TIME).await.into() };
        self.0.lanes.get((), survey).await
    }

    /// Succeeds if it is not draining, and the venue answers a linearizable read. Collateral ledgers
    /// do not count: one that stalls does so for every gateway, and trading goes on without it.
    pub async fn ready(&self) -> Result<(), Refusal> {
        match self.0.draining.run_until_cancelled(self.venue().overview()).await {
            Some(read) => read.map(drop),
            None => Err(Refusal::unavailable("this gateway is stopping")),
        }
    }

    /// Whether it has lately heard from every ledger, but for any that are retired.
    pub async fn hears_all(&self) -> bool {
        let is_heard = |upstream: &Arc<Upstream>| upstream.require_heard().is_ok();
        self.0.upstreams.iter().all(is_heard)
            || is_heard(self.venue())
                && self.needed().await.is_ok_and(|it| it.into_iter().all(is_heard))
    }

    /// Whether the venue names a ledger that was added after this gateway's deployment file was written,
    /// or does not say.
    pub async fn may_lack_a_ledger(&self) -> bool {
        let Some(venue) = self.committed_overview().await else { return true };
        venue.links.iter().any(|link| self.upstream(link.peer).is_err())
    }

    /// Whether the venue says that it has retired `ledger`.
    pub async fn has_retired(&self, ledger: LedgerId) -> bool {
        self.committed_overview().await.is_some_and(|venue| venue.has_retired(ledger))
    }

    /// The venue's overview, if a replica gives it in time. This needs no leader.
    async fn committed_overview(&self) -> Option<Box<wire::LedgerView>> {
        let venue = self.venue().query(wire::Query::Ledger, wire::stream::Consistency::Committed);
        let answer = tokio::time::timeout(SURVEY_TIME, venue).await.ok()?.ok()?;
        if let wire::View::Ledger(venue) = answer.value { Some(venue) } else { None }
    }

    /// Fails if it hears no ledger at all, which most likely means that it is cut off itself.
    pub fn require_any_heard(&self) -> Result<(), Refusal> {
        let is_any_heard = self.0.upstreams.iter().any(|it| it.require_heard().is_ok());
        if is_any_heard { Ok(()) } else { Err(self.venue().silent()) }
    }

    /// The ledgers that the venue has not retired.
    async fn needed(&self) -> Result<Vec<&Arc<Upstream>>, Refusal> {
        let venue = self.venue().overview().await?.value;
        Ok(self.0.upstreams.iter().filter(|it| !venue.has_retired(it.leader.id())).collect())
    }

    /// One trader's collateral, on every ledger that answers. It fails if none does. Callers who wait
    /// together share the next answer.
    pub async fn whereabouts(&self, account: Key) -> Result<Arc<Whereabouts>, Refusal> {
        let gateway = self.clone();
        let ask = async move {
            let _turn = upstream::turn(&gateway.0.whereabouts_turns).await?;
            let found = client::whereabouts(&gateway.0.followers, account, SURVEY_TIME).await;
            let is_any_heard = found.ledgers.iter().any(|it| it.at.is_some());
            if is_any_heard { Ok(Arc::new(found)) } else { Err(gateway.venue().silent()) }
        };
        self.0.whereabouts.get(account, ask).await
    }

    /// How its history of each ledger is doing, if it keeps one.
    pub fn history_status(&self) -> Option<Vec<HistoryStatus>> {
        self.0.history.lock().clone()
    }

    pub fn metrics(&self) -> &Metrics {
        self.0.metrics.connections.set(self.0.places.taken() as i64);
        &self.0.metrics
    }
}
