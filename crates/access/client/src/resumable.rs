//! Subscriptions that outlive their connections.

use std::time::Duration;

use tokio::time::timeout;
use wire::Refusal;
use wire::stream::{Request, Response};

use crate::backoff::Backoff;
use crate::driver::Mark;
use crate::{Connection, Ledger, Overflow, Subscription};

const DOUBLINGS_MAX: u32 = 3;

/// A subscription that reconnects and resumes by itself, for as long as it is read.
pub(crate) struct Resumable {
    ledger: Ledger,
    overflow: Overflow,
    pub subscription: Option<Subscription>,
    backoff: Backoff,
    /// How long the server may be silent, if it is never meant to be.
    quiet_max: Option<Duration>,
    /// Servers left in a row for their silence. Each doubles the wait, for the sake of a slow path.
    silences: u32,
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
            let Some(subscription) = &mut self.subscription else {
                let connection = self.ledger.connection().await;
                let requests = resume(std::mem::take(&mut self.read_through));
                self.subscription = subscribe_all(&connection, requests, self.overflow);
                if self.subscription.is_none() {
                    std::future::pending::<()>().await;
                }
                continue;
            };
            let response = match self.quiet_max.map(|it| it * (1 << self.silences)) {
                Some(quiet) => {
                    timeout(quiet, subscription.next()).await.unwrap_or_else(|silence| {
                        subscription.connection().close();
                        self.silences = DOUBLINGS_MAX.min(self.silences + 1);
                        Some((0, Response::Refused(Refusal::unavailable(silence))))
                    })
                }
                None => subscription.next().await,
            };
            match response {
                Some((_, Response::Refused(refusal)))
                    if self.ledger.redialer().reroute(subscription.connection(), &refusal)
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
