//! Subscriptions that outlive their connections.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use wire::stream::{Request, Response};
use wire::{Event, Refusal};

use crate::backoff::Backoff;
use crate::driver::Mark;
use crate::{Connection, Heading, Ledger, Overflow, Subscription};

const DOUBLINGS_MAX: u32 = 3;
/// A server that greets and then falls silent this many times in a row may be unable to send here.
const SILENCES_BEFORE_DETOUR: u32 = 2;
/// How long a follower stands in for it.
const DETOUR_TIME: Duration = Duration::from_secs(30);
/// How long a server whose snapshot was too old has to catch up, before it is asked again.
pub(crate) const CATCH_UP_TIME: Duration = Duration::from_millis(250);

/// A subscription that reconnects and resumes by itself, for as long as it is read.
pub(crate) struct Resumable {
    pub ledger: Ledger,
    overflow: Overflow,
    pub subscription: Option<Subscription>,
    backoff: Backoff,
    /// How long the server may be silent, if it is never meant to be.
    quiet_max: Option<Duration>,
    /// Servers left in a row for their silence. Each doubles the wait, for the sake of a slow path.
    silences: u32,
    /// The follower that stands in for a silent server, and since when.
    detour: Option<(Ledger, Instant)>,
    /// The mark up to which the last subscription left nothing of any feed unread.
    read_through: Mark,
}

impl Resumable {
    pub fn new(ledger: Ledger, overflow: Overflow) -> Self {
        Self {
            ledger,
            overflow,
            subscription: None,
            backoff: Backoff::default(),
            quiet_max: None,
            silences: 0,
            detour: None,
            read_through: Mark::default(),
        }
    }

    /// Connects afresh whenever the server says nothing for `quiet_max`. The connection must be its own.
    pub fn impatient(self, quiet_max: Duration) -> Self {
        Self { quiet_max: Some(quiet_max), ..self }
    }

    /// The next response and its tag, after sending the tagged requests that `resume` gives
    /// wherever that is needed. It is told the mark up to which every feed has been read. The only
    /// refusals that this returns are final. Cancel-safe.
    pub async fn next<R>(&mut self, mut resume: impl FnMut(Mark) -> R) -> (u64, Response)
    where
        R: IntoIterator<Item = (u64, Request)>,
    {
        loop {
            if self.detour.take_if(|(_, since)| since.elapsed() >= DETOUR_TIME).is_some() {
                self.restart();
            }
            let quiet_max = self.quiet_max.map(|it| it * (1 << self.silences));
            let ledger = self.detour.as_ref().map_or(&self.ledger, |(follower, _)| follower);
            let Some(subscription) = &mut self.subscription else {
                let connection = match quiet_max.filter(|_| self.detour.is_some()) {
                    Some(quiet) => timeout(quiet, ledger.connection()).await.ok(),
                    None => tokio::select! {
                        biased;
                        connection = ledger.connection() => Some(connection),
                        () = ledger.redialer().lacks_ledger_for(ledger.patience()) => {
                            let first = resume(self.read_through).into_iter().next();
                            if let Some((tag, Request::Subscribe { .. } | Request::Resume { .. })) = first {
                                let refusal = Refusal::UnknownLedger { ledger: ledger.id() };
                                return (tag, Response::Refused(refusal));
                            }
                            Some(ledger.connection().await)
                        }
                    },
                };
                let Some(connection) = connection else {
                    self.leave_silent_server();
                    continue;
                };
                let requests = resume(std::mem::take(&mut self.read_through));
                self.subscription = subscribe_all(&connection, requests, self.overflow);
                if self.subscription.is_none() {
                    std::future::pending::<()>().await;
                }
                continue;
            };
            let response = match quiet_max {
                Some(quiet) => timeout(quiet, subscription.next()).await.ok(),
                None => Some(subscription.next().await),
            };
            let Some(response) = response else {
                subscription.connection().close();
                let silence = Refusal::unavailable("it fell silent");
                ledger.redialer().reroute(subscription.connection(), &silence);
                self.leave_silent_server();
                self.ledger.pause(&mut self.backoff).await;
                continue;
            };
            match response {
                Some((_, Response::Refused(refusal)))
                    if ledger.redialer().reroute(subscription.connection(), &refusal)
                        || refusal == Refusal::Overloaded =>
                {
                    self.restart();
                    self.ledger.pause(&mut self.backoff).await;
                }
                Some(response) => {
                    (self.backoff, self.silences) = Default::default();
                    return response;
                }
                None => self.restart(),
            }
        }
    }

    /// What [`next`](Self::next) would give, if it is an update and has already come.
    pub fn ready_update(&mut self) -> Option<(u64, Heading, Vec<Event>)> {
        self.subscription.as_mut()?.ready_update()
    }

    /// Sends one more request, which `resume` must give from now on.
    pub fn add(&mut self, tag: u64, request: &Request) {
        match &mut self.subscription {
            Some(subscription) => subscription.add(tag, request),
            None => self.read_through.cover(request),
        }
    }

    /// Goes back and forth between the usual server and a follower, once silences repeat.
    fn leave_silent_server(&mut self) {
        self.restart();
        self.silences = DOUBLINGS_MAX.min(self.silences + 1);
        let is_due = self.detour.is_none() && self.silences >= SILENCES_BEFORE_DETOUR;
        self.detour = is_due.then(|| (self.ledger.follower(), Instant::now()));
    }

    /// [Restarts](Self::restart), and gives a server that is behind some time.
    pub async fn restart_later(&mut self) {
        self.restart();
        Box::pin(sleep(CATCH_UP_TIME)).await;
    }

    /// Drops whatever is on its way, so that the next read subscribes again.
    pub fn restart(&mut self) {
        if let Some(ended) = self.subscription.take() {
            self.read_through = ended.read_through();
        }
    }
}

fn subscribe_all(
    connection: &Connection,
    requests: impl IntoIterator<Item = (u64, Request)>,
    overflow: Overflow,
) -> Option<Subscription> {
    let mut requests = requests.into_iter();
    let (tag, first) = requests.next()?;
    let mut subscription = connection.subscribe(tag, &first, overflow);
    requests.for_each(|(tag, request)| subscription.add(tag, &request));
    Some(subscription)
}
