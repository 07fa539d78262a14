//! One ledger: signing commands for it, and getting calls answered through whatever goes wrong.

mod commands;
mod leaving;
mod line;
mod lists;
mod numbers;
mod outcomes;
mod progress;
mod reports;
mod saved;
mod sessions;
mod signed;
mod signers;
mod signing;
mod time;
mod timeline;

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use host::Host;
use tokio::time::timeout;
use wire::stream::{Request, Response};
use wire::*;

pub use self::commands::Forwarded;
use self::signers::Signers;
use crate::backoff::Backoff;
use crate::clock::Called;
use crate::directory::Directory;
use crate::finder::{Dialer, Finder};
use crate::meanings::Meanings;
use crate::redial::{Access, Redialer, Wanted};
use crate::roster::identities_of;
use crate::shared_read::SharedRead;
use crate::unsent::Unsent;
use crate::{Connection, Endpoint, Error, Options, Result, Signer};

/// A report that has waited longer would replace a newer one, and version 3 would take it for new.
const REPORT_LIFE_MAX: Span = Span::seconds(2);

/// A handle on one ledger. Clones share a connection.
#[derive(Clone)]
pub struct Ledger(Arc<Inner>);

struct Inner {
    name: String,
    pace: Span,
    /// How many ledgers the deployment file lists.
    ledger_count: usize,
    redialer: Redialer,
    options: Options,
    /// The same ledger without the gateway, if there is one.
    direct: Option<Ledger>,
    /// Who must have signed its answers, if they come through a gateway that is not trusted.
    signers: Option<Arc<Signers>>,
    clock: time::Reading,
    timeline: timeline::Reading,
    meanings: Arc<Meanings>,
    names: numbers::Reading,
    last_seen: reports::LastSeen,
    lines: line::Lines,
    /// Waits to see how long a gateway takes to greet.
    leaving: SharedRead,
    /// Turns at asking what became of a command.
    inquiries: tokio::sync::Semaphore,
    lists: lists::Batches,
    sessions: sessions::Sessions,
    unsent: Arc<Unsent>,
}

impl Ledger {
    /// A handle that talks to the replicas.
    pub(crate) fn new(
        host: &Host,
        directory: &Arc<Directory>,
        meanings: &Arc<Meanings>,
        id: LedgerId,
        options: Options,
    ) -> Self {
        let deployment = directory.deployment();
        let info = &deployment.ledgers[id.index()];
        let dialer = Dialer { host: host.clone(), deployment: deployment.id, ledger: id };
        let finder = Arc::new(Finder::new(dialer.clone(), directory.clone()));
        Self(Arc::new(Inner {
            name: info.name.clone(),
            pace: deployment.protocol.pace,
            ledger_count: deployment.ledgers.len(),
            redialer: Redialer::new(dialer, Access::Replicas(finder, Wanted::Leader)),
            options,
            direct: None,
            signers: None,
            meanings: meanings.clone(),
            names: Default::default(),
            clock: Default::default(),
            timeline: Default::default(),
            last_seen: Default::default(),
            lines: Default::default(),
            leaving: Default::default(),
            inquiries: tokio::sync::Semaphore::new(outcomes::INQUIRIES_MAX),
            lists: Default::default(),
            sessions: Default::default(),
            unsent: Arc::default(),
        }))
    }

    /// The same ledger through a gateway.
    pub(crate) fn through(&self, gateway: &Endpoint, deployment: &Deployment) -> Self {
        let signers = (!self.0.options.trusts_gateway).then(|| Signers::new(deployment, self.id()));
        self.sibling(Access::Gateway(gateway.clone()), Some(self.clone()), signers.map(Arc::new))
    }

    fn sibling(
        &self,
        access: Access,
        direct: Option<Ledger>,
        signers: Option<Arc<Signers>>,
    ) -> Self {
        Self(Arc::new(Inner {
            name: self.0.name.clone(),
            pace: self.0.pace,
            ledger_count: self.0.ledger_count,
            redialer: Redialer::new(self.redialer().dialer().clone(), access),
            options: self.0.options.clone(),
            direct,
            signers,
            meanings: self.0.meanings.clone(),
            names: Default::default(),
            clock: Default::default(),
            timeline: Default::default(),
            last_seen: Default::default(),
            lines: Default::default(),
            leaving: Default::default(),
            inquiries: tokio::sync::Semaphore::new(outcomes::INQUIRIES_MAX),
            lists: Default::default(),
            sessions: Default::default(),
            unsent: self.0.unsent.clone(),
        }))
    }

    pub(crate) fn without_gateway(&self) -> &Self {
        self.0.direct.as_ref().unwrap_or(self)
    }

    pub fn host(&self) -> &Host {
        &self.redialer().dialer().host
    }

    pub fn id(&self) -> LedgerId {
        self.redialer().dialer().ledger
    }

    pub fn name(&self) -> &str {
        &self.0.name
    }

    /// The same ledger on a connection of its own, so that neither's traffic waits for the other's.
    pub fn separate(&self) -> Self {
        self.by_access(self.redialer().access().clone())
    }

    /// The same ledger on a connection of its own to a follower that keeps up, which takes queries,
    /// feeds and proofs off the leader. It is not for commands.
    pub fn follower(&self) -> Self {
        self.by_want(Wanted::Follower)
    }

    /// Like a [`follower`](Self::follower), but it answers committed reads even with no leader.
    pub fn survivor(&self) -> Self {
        self.by_want(Wanted::Survivor)
    }

    fn by_want(&self, wanted: Wanted) -> Self {
        self.by_access(match self.redialer().access() {
            Access::Replicas(finder, _) => Access::Replicas(finder.clone(), wanted),
            gateway => gateway.clone(),
        })
    }

    fn by_access(&self, access: Access) -> Self {
        self.sibling(access, self.0.direct.clone(), self.0.signers.clone())
    }

    /// The connection to the leader or gateway, however long it takes to have one. It is closed
    /// when the leader changes.
    pub async fn connection(&self) -> Connection {
        self.redialer().connection().await
    }

    /// Reaches the leader through a follower for a `time`, because the direct path carries only small
    /// calls. Through a gateway it does nothing.
    pub fn miss_leader(&self, time: Duration) {
        if let Access::Replicas(finder, _) = self.redialer().access() {
            finder.miss_leader(time);
        }
    }

    /// Whether its calls go through a gateway. It may then have no way to the replicas.
    pub fn uses_gateway(&self) -> bool {
        self.0.direct.is_some()
    }

    /// A command with a new request id, whose deadline counts from `now` on the ledger's clock.
    /// That id names no [`Timeline`], so make orders and payments with [`sign`](Self::sign).
    pub fn command(&self, signer: Key, action: Action, now: Stamp) -> Command {
        self.note_unsent(self.draft(None, signer, action, now))
    }

    fn note_unsent(&self, command: Command) -> Command {
        self.0.unsent.add(&command);
        command
    }

    fn draft(&self, call: Option<u64>, signer: Key, action: Action, now: Stamp) -> Command {
        let Dialer { deployment, ledger, .. } = self.redialer().dialer();
        let deadline = now.after(self.life_of(&action));
        let random = RequestId(self.host().random.bytes());
        let request = call.map_or(random, |count| random.with_count(count));
        Command { deployment: *deployment, ledger: *ledger, signer, request, deadline, action }
    }

    fn life_of(&self, action: &Action) -> Span {
        match action {
            Action::Report { .. } | Action::TimedReport { .. } => {
                self.0.options.deadline.min(REPORT_LIFE_MAX)
            }
            _ if action.opens_risk() => self.0.options.deadline.min(self.0.options.order_deadline),
            _ => self.0.options.deadline,
        }
    }

    /// Signs `action` as a new command. Its deadline counts from this call, even if the ledger's
    /// clock cannot be read until an outage is over. A report is signed in the form that the venue takes.
    pub async fn sign(&self, key: &dyn Signer, action: Action) -> Result<Signed> {
        let called = Called::now(self.host());
        let command = self.draft_as_of(called, None, key.public(), action).await?;
        self.sign_in_time(called, command, key).await
    }

    async fn draft_as_of(
        &self,
        called: Called,
        call: Option<u64>,
        signer: Key,
        action: Action,
    ) -> Result<Command> {
        if let Action::Report { .. } = action {
            return Box::pin(self.report_as_of(called, signer, action)).await;
        }
        self.now().await?;
        // In this order, a restore that gives the numbers other meanings cannot slip between.
        let timeline = self.timeline_for(&action).await?;
        self.check_numbers(&action).await?;
        Ok(self.draft_naming(timeline, call, signer, action, self.stamp_at(called).await?))
    }

    /// What [`draft_as_of`](Self::draft_as_of) would wait for, if it is all at hand `now`: the timeline
    /// to name, and the ledger's clock when the user `called`.
    fn kept_for(
        &self,
        action: &Action,
        called: Called,
        now: Called,
    ) -> Option<(Option<Timeline>, Stamp)> {
        let clock = self.kept_clock(now).filter(|_| !matches!(action, Action::Report { .. }))?;
        let timeline = self.kept_timeline(action, now).filter(|_| self.are_numbers_kept(action))?;
        Some((timeline, Stamp(clock.0.saturating_sub(called.until(now).0))))
    }

    fn draft_naming(
        &self,
        timeline: Option<Timeline>,
        call: Option<u64>,
        signer: Key,
        action: Action,
        now: Stamp,
    ) -> Command {
        let mut command = self.draft(call, signer, action, now);
        if let Some(timeline) = timeline {
            command.request = command.request.naming(timeline, &command.action);
        }
        self.note_unsent(command)
    }

    async fn stamp_at(&self, called: Called) -> Result<Stamp> {
        let now = self.now().await?;
        Ok(Stamp(now.0.saturating_sub(called.age(self.host()).0)))
    }

    /// The identities of the replicas, by the deployment file and their own latest news.
    pub fn identities(&self) -> [Key; KEYS] {
        match self.redialer().access() {
            Access::Replicas(finder, _) => identities_of(&finder.roster().borrow().holders),
            Access::Gateway(_) => {
                self.0.direct.as_ref().expect("it was made from one").identities()
            }
        }
    }

    /// Gets an answer to a request that is safe to repeat. For a command, any error but
    /// [`Error::Unknown`] means what it does from [`submit`](Self::submit). Any other answer is not
    /// checked, so read with [`query`](Self::query).
    pub async fn ask(&self, request: &Request) -> Result<Response> {
        if let Request::Submit(signed) = request {
            return Box::pin(self.submit(signed.clone())).await.map(Response::Receipt);
        }
        let mut refusal = None;
        let trying = self.keep_trying(request, &mut refusal);
        let answer = self.within(self.0.options.patience, trying).await.ok().flatten();
        answer.ok_or_else(|| self.error(refusal))
    }

    /// Passes on someone else's request, and gives the response that is true for them: whenever a
    /// command may have run, any refusal becomes `Unavailable`, which tells them to resend.
    pub async fn forward(&self, request: &Request) -> Response {
        match request {
            Request::Submit(signed) => Box::pin(self.forward_command(signed.clone()))
                .await
                .map_or_else(Response::Refused, Response::Receipt),
            _ => self.ask(request).await.unwrap_or_else(|it| Response::Refused(it.into_refusal())),
        }
    }

    /// Where the replicas are by the latest news, in order; or the gateway alone.
    pub fn endpoints(&self) -> Vec<Endpoint> {
        match self.redialer().access() {
            Access::Replicas(finder, _) => finder.endpoints(),
            Access::Gateway(gateway) => vec![gateway.clone()],
        }
    }

    /// What each of the [`endpoints`](Self::endpoints) says of itself, asked once.
    pub async fn statuses(&self, within: Duration) -> Vec<Result<ReplicaStatus>> {
        let unreachable = |cause| Error::Unreachable { ledger: self.0.name.clone(), cause };
        let ask = async |endpoint: &Endpoint| {
            let opened = self.redialer().dialer().open(endpoint).await;
            let connection = opened.map_err(|error| unreachable(error.to_string()))?;
            match connection.call(&Request::Status).await {
                Some(Response::Status(status)) => Ok(status),
                Some(Response::Refused(refusal)) => Err(refusal.into()),
                Some(_) => Err(Error::Protocol { expected: "its status" }),
                None => Err(unreachable(format!("{} hung up", endpoint.address))),
            }
        };
        let endpoints = self.endpoints();
        let answers = join_all(endpoints.iter().map(|it| timeout(within, ask(it)))).await;
        let silent = |it: &Endpoint| Err(unreachable(format!("{} is silent", it.address)));
        answers
            .into_iter()
            .zip(&endpoints)
            .map(|(answer, it)| answer.unwrap_or(silent(it)))
            .collect()
    }

    pub(crate) fn ledger_count(&self) -> usize {
        self.0.ledger_count
    }

    pub(crate) fn meanings(&self) -> &Meanings {
        &self.0.meanings
    }

    pub(crate) fn pace(&self) -> Duration {
        self.0.pace.into()
    }

    pub(crate) fn patience(&self) -> Duration {
        self.0.options.patience
    }

    /// Such waits are rare and their futures are large, so boxing them keeps every command's task small.
    fn within_patience<T>(
        &self,
        wait: impl Future<Output = Result<T>>,
    ) -> Pin<Box<impl Future<Output = Result<T>>>> {
        let waiting = timeout(self.patience(), wait);
        Box::pin(waiting.map(|it| it.unwrap_or_else(|_| Err(self.unreachable(None)))))
    }

    pub(crate) fn redialer(&self) -> &Redialer {
        &self.0.redialer
    }

    pub(crate) async fn pause(&self, backoff: &mut Backoff) {
        backoff.pause(&self.redialer().dialer().host.random).await
    }

    /// Repeats `request` until it is answered or refused for good, and keeps the `last` refusal.
    async fn keep_trying(&self, request: &Request, last: &mut Option<Refusal>) -> Option<Response> {
        let may_leave =
            self.uses_gateway() && matches!(request, Request::Query { .. } | Request::Read(_));
        let request = Bytes::from(encode(request));
        let mut backoff = Backoff::default();
        loop {
            let connection = self.connection().await;
            let answer = match may_leave {
                true => Box::pin(leaving::read_or_leave(&connection, request.clone())).await,
                false => connection.call_encoded(request.clone()).await.ok().map(|it| *it),
            };
            let refusal = match answer {
                Some(Response::Refused(refusal)) => last.insert(refusal),
                Some(response) => return Some(response),
                None => continue,
            };
            let waits_out =
                self.0.options.resend_when_overloaded && *refusal == Refusal::Overloaded;
            if !self.redialer().reroute(&connection, refusal) && !waits_out {
                return None;
            }
            if !connection.is_closed() {
                Box::pin(self.pause(&mut backoff)).await;
            }
        }
    }

    fn error(&self, refusal: Option<Refusal>) -> Error {
        match refusal {
            None | Some(Refusal::NotLeader { .. }) => self.unreachable(None),
            Some(Refusal::Unavailable { cause }) => self.unreachable(Some(cause)),
            // This program's own encoder made the request.
            Some(Refusal::Malformed { cause }) => {
                let name = &self.0.name;
                let cause = format!("{cause}; {name} or the gateway may need upgrading first");
                Refusal::Malformed { cause }.into()
            }
            Some(refusal) => refusal.into(),
        }
    }

    pub(crate) fn unreachable(&self, cause: Option<String>) -> Error {
        let cause = cause.unwrap_or_else(|| self.redialer().trouble());
        Error::Unreachable { ledger: self.0.name.clone(), cause }
    }
}
