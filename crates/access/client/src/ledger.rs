//! One ledger: signing commands for it, and getting calls answered through whatever goes wrong.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use host::Host;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use wire::stream::{Request, Response};
use wire::*;

use crate::backoff::Backoff;
use crate::directory::Directory;
use crate::finder::{Dialer, Finder};
use crate::redial::{Access, Redialer, Wanted};
use crate::roster::identities_of;
use crate::unsent::Unsent;
use crate::{Connection, Endpoint, Error, Options, Result};

/// The venue ages a price from the block that it lands in, so a report must not wait out an outage.
const REPORT_LIFE_MAX: Span = Span::seconds(2);

/// A handle on one ledger. Clones share a connection.
#[derive(Clone)]
pub struct Ledger(Arc<Inner>);

struct Inner {
    name: String,
    pace: Span,
    redialer: Redialer,
    options: Options,
    clock_reading: tokio::sync::Mutex<()>,
    unsent: Arc<Unsent>,
    /// The deployment file's, and then what the gateway listed with the last reading of the clock.
    identities_at_gateway: Mutex<[Key; KEYS]>,
}

fn is_out_of_time(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::DeadlinePassed | Refusal::DeadlineTooFar { .. })
}

/// The encoded request that submits a command, and that command again.
fn encode_submission(mut signed: Box<Signed>) -> (Vec<u8>, Box<Signed>) {
    let request = Request::submit(*signed);
    let encoded = encode(&request);
    *signed = request.into_command().expect("it was made above");
    (encoded, signed)
}

/// Who has a command's signed bytes.
#[derive(Clone, Copy, PartialEq)]
enum Holder {
    /// The caller, who may send them again.
    Caller,
    /// Only the call that sends them.
    ThisCall,
}

/// Why a call ended without an answer.
struct Failure {
    /// `None` if the caller's patience ran out with no word from the ledger.
    refusal: Option<Refusal>,
    /// Whether some copy of the request may have entered the log.
    in_doubt: bool,
}

impl Ledger {
    pub(crate) fn new(
        host: &Host,
        directory: &Arc<Directory>,
        id: LedgerId,
        options: Options,
    ) -> Self {
        let deployment = directory.deployment();
        let info = &deployment.ledgers[id.index()];
        let dialer = Dialer { host: host.clone(), deployment: deployment.id, ledger: id };
        let access = match &options.gateway {
            Some(gateway) => Access::Gateway(gateway.clone()),
            None => Access::Replicas(
                Arc::new(Finder::new(dialer.clone(), directory.clone())),
                Wanted::Leader,
            ),
        };
        let (redialer, pace) = (Redialer::new(dialer, access), deployment.protocol.pace);
        Self::on(
            redialer,
            info.name.clone(),
            pace,
            options,
            Arc::default(),
            identities_of(&info.replicas),
        )
    }

    fn on(
        redialer: Redialer,
        name: String,
        pace: Span,
        options: Options,
        unsent: Arc<Unsent>,
        identities: [Key; KEYS],
    ) -> Self {
        let (clock_reading, identities_at_gateway) = (Default::default(), identities.into());
        Self(Arc::new(Inner {
            name,
            pace,
            redialer,
            options,
            clock_reading,
            unsent,
            identities_at_gateway,
        }))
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
        let redialer = Redialer::new(self.redialer().dialer().clone(), access);
        let Inner { name, pace, options, unsent, .. } = &*self.0;
        Self::on(redialer, name.clone(), *pace, options.clone(), unsent.clone(), self.identities())
    }

    /// The connection to the leader or gateway, however long it takes to have one. It is closed
    /// when the leader changes.
    pub async fn connection(&self) -> Connection {
        self.redialer().connection().await
    }

    /// An estimate of the ledger's clock. The first call waits for a connection. The clock is read
    /// afresh every few minutes, and after a refused deadline.
    pub async fn now(&self) -> Result<Stamp> {
        let clock = self.redialer().clock();
        let now = match clock.now().filter(|_| !clock.is_stale()) {
            Some(now) => now,
            // This is rare and its future is large, so boxing it keeps every command's task small.
            None => Box::pin(timeout(self.0.options.patience, self.read_clock()))
                .await
                .unwrap_or_else(|_| Err(self.unreachable(None)))?,
        };
        if self.uses_gateway() {
            let ahead = now.since(Stamp(self.redialer().dialer().host.clock.wall_micros()));
            if ahead > self.0.options.clock_skew_max {
                clock.doubt();
                return Err(Error::ClockAhead { ledger: self.0.name.clone(), ahead });
            }
        }
        Ok(now)
    }

    async fn read_clock(&self) -> Result<Stamp> {
        let clock = self.redialer().clock();
        if clock.is_stale() {
            let _one_at_a_time = self.0.clock_reading.lock().await;
            if clock.is_stale() {
                let overview = self.overview().await?;
                clock.set(overview.at.stamp);
                *self.0.identities_at_gateway.lock() = identities_of(&overview.value.replicas);
            }
        }
        if clock.now().is_none() {
            self.connection().await;
        }
        clock.now().ok_or_else(|| self.unreachable(None))
    }

    pub(crate) fn uses_gateway(&self) -> bool {
        self.0.options.gateway.is_some()
    }

    /// A command with a new request id, whose deadline counts from `now` on the ledger's clock.
    pub fn command(&self, signer: Key, action: Action, now: Stamp) -> Command {
        let Dialer { host, deployment, ledger } = self.redialer().dialer();
        let (request, deadline) =
            (RequestId(host.random.bytes()), now.after(self.life_of(&action)));
        let command =
            Command { deployment: *deployment, ledger: *ledger, signer, request, deadline, action };
        self.0.unsent.add(&command);
        command
    }

    fn life_of(&self, action: &Action) -> Span {
        match action {
            Action::Report { .. } => self.0.options.deadline.min(REPORT_LIFE_MAX),
            _ => self.0.options.deadline,
        }
    }

    /// Signs `action` as a new command. Its deadline counts from this call, even if the ledger's
    /// clock cannot be read until an outage is over.
    pub async fn sign(&self, key: &SecretKey, action: Action) -> Result<Signed> {
        self.sign_as_of(Instant::now(), key, action).await
    }

    async fn sign_as_of(&self, called: Instant, key: &SecretKey, action: Action) -> Result<Signed> {
        let now = self.now().await?;
        let called_at = Stamp(now.0.saturating_sub(Span::from(called.elapsed()).0));
        let signed = self.command(key.public(), action, called_at).sign(key);
        Ok(signed.authenticate(key, &self.identities()))
    }

    /// The identities of the replicas, by the latest news. A wrong one only spoils its MAC.
    pub fn identities(&self) -> [Key; KEYS] {
        match self.redialer().access() {
            Access::Replicas(finder, _) => identities_of(&finder.roster().borrow().holders),
            Access::Gateway(_) => *self.0.identities_at_gateway.lock(),
        }
    }

    /// Sends a command until the ledger gives its final word, which may be a refusal.
    ///
    /// An error other than [`Error::Unknown`] means that no copy has run, or is on its way.
    pub fn submit(&self, signed: Signed) -> impl Future<Output = Result<Receipt>> {
        self.settle(signed.into(), Holder::Caller)
    }

    /// The command is boxed because an `async fn` keeps room for every copy of its arguments.
    async fn settle(&self, signed: Box<Signed>, holder: Holder) -> Result<Receipt> {
        self.0.unsent.begin(&signed.command);
        let (request, signed) = encode_submission(signed);
        let answer = self.call(request).await;
        if let Ok(Response::Receipt(Receipt { outcome: Err(refusal), .. }))
        | Err(Failure { refusal: Some(refusal), .. }) = &answer
            && (is_out_of_time(refusal) || *refusal == Refusal::OutcomeForgotten)
        {
            self.redialer().clock().doubt();
        }
        let left_nothing = matches!(&answer, Err(Failure { refusal, in_doubt: false })
            if *refusal != Some(Refusal::OutcomeForgotten));
        let is_alone = self.0.unsent.end(&signed.command, left_nothing && holder == Holder::Caller);
        let is_definite = |refusal: &Option<Refusal>| match refusal {
            // These same bytes come within range as time passes.
            Some(Refusal::DeadlineTooFar { .. }) => holder == Holder::ThisCall,
            Some(refusal) if !refusal.is_retryable() => true,
            _ => is_alone,
        };
        let cause = match answer {
            Ok(Response::Receipt(Receipt { outcome: Err(Refusal::OutcomeForgotten), .. }))
            | Err(Failure { refusal: Some(Refusal::OutcomeForgotten), .. }) => {
                Refusal::OutcomeForgotten.to_string()
            }
            Ok(Response::Receipt(receipt)) => return Ok(receipt),
            Ok(_) => Error::Protocol { expected: "a receipt" }.to_string(),
            Err(Failure { refusal, in_doubt: false }) if is_definite(&refusal) => {
                return Err(self.error(refusal));
            }
            Err(Failure { refusal, .. }) => self.error(refusal).to_string(),
        };
        Err(Error::Unknown { signed, cause })
    }

    /// Signs and submits `action`. If the ledger's clock turns out to have jumped, so that the
    /// command was out of time and never ran, signs it once more. It never does so on a gateway's
    /// word, since both commands could then run.
    pub async fn execute(&self, key: &SecretKey, action: Action) -> Result<Done> {
        let began = Instant::now();
        let run = async |action| {
            let signed = self.sign_as_of(began, key, action).await?;
            Ok(self.settle(signed.into(), Holder::ThisCall).await?.outcome?)
        };
        match run(action.clone()).await {
            Err(Error::Refused(refusal))
                if is_out_of_time(&refusal)
                    && !self.uses_gateway()
                    && Span::from(began.elapsed()) < self.life_of(&action) =>
            {
                run(action).await
            }
            result => result,
        }
    }

    /// Gets an answer to a request that is safe to repeat.
    pub async fn ask(&self, request: &Request) -> Result<Response> {
        self.call(encode(request)).await.map_err(|failure| self.error(failure.refusal))
    }

    /// Passes on someone else's request, and gives the response that is true for them: whenever a
    /// command may have run, any refusal becomes `Unavailable`, which tells them to resend.
    pub async fn forward(&self, request: &Request) -> Response {
        self.call(encode(request)).await.unwrap_or_else(|Failure { refusal, in_doubt }| {
            Response::Refused(match self.error(refusal) {
                Error::Refused(refusal) if !in_doubt => refusal,
                error => Refusal::unavailable(error),
            })
        })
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

    pub(crate) fn pace(&self) -> Duration {
        self.0.pace.into()
    }

    pub(crate) fn patience(&self) -> Duration {
        self.0.options.patience
    }

    pub(crate) fn redialer(&self) -> &Redialer {
        &self.0.redialer
    }

    pub(crate) async fn pause(&self, backoff: &mut Backoff) {
        backoff.pause(&self.redialer().dialer().host.random).await
    }

    async fn call(&self, request: Vec<u8>) -> Result<Response, Failure> {
        let mut failure = Failure { refusal: None, in_doubt: false };
        let patience = self.0.options.patience;
        let answer = timeout(patience, self.keep_trying(request.into(), &mut failure)).await;
        answer.ok().flatten().ok_or(failure)
    }

    /// Repeats `request` until it is answered or refused for good. `failure` is true at each await.
    async fn keep_trying(&self, request: Bytes, failure: &mut Failure) -> Option<Response> {
        let mut backoff = Backoff::default();
        loop {
            let connection = self.connection().await;
            let doubted_before = std::mem::replace(&mut failure.in_doubt, true);
            let refusal = match connection.call_encoded(request.clone()).await {
                Some(Response::Refused(refusal)) => failure.refusal.insert(refusal),
                Some(response) => return Some(response),
                None => continue,
            };
            // A leader that is deposed with a command in its log refuses it in these same words.
            if !self.redialer().reroute(&connection, refusal) {
                failure.in_doubt = doubted_before;
                let resend = self.0.options.resend_when_overloaded || doubted_before;
                if !(resend && *refusal == Refusal::Overloaded) {
                    return None;
                }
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
            Some(refusal) => refusal.into(),
        }
    }

    pub(crate) fn unreachable(&self, cause: Option<String>) -> Error {
        let cause = cause.unwrap_or_else(|| self.redialer().trouble());
        Error::Unreachable { ledger: self.0.name.clone(), cause }
    }
}
