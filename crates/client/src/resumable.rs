//! Subscriptions that outlive their connections.

use wire::Refusal;
use wire::stream::{Request, Response};

use crate::backoff::Backoff;
use crate::{Connection, Ledger, Overflow, Subscription};

/// A subscription that reconnects and resumes by itself, for as long as it is read.
pub(crate) struct Resumable {
    ledger: Ledger,
    overflow: Overflow,
    pub subscription: Option<Subscription>,
    backoff: Backoff,
}

impl Resumable {
    pub fn new(ledger: Ledger, overflow: Overflow) -> Self {
        Self { ledger, overflow, subscription: None, backoff: Backoff::default() }
    }

    /// The next response and its tag, after sending the tagged requests that `resume` gives
    /// wherever that is needed. The only refusals that it returns are final. Cancel-safe.
    pub async fn next<R>(&mut self, resume: impl Fn() -> R) -> (u64, Response)
    where
        R: IntoIterator<Item = (u64, Request)>,
    {
        loop {
            let Some(subscription) = &mut self.subscription else {
                let connection = self.ledger.connection().await;
                self.subscription = subscribe_all(&connection, resume(), self.overflow);
                if self.subscription.is_none() {
                    std::future::pending::<()>().await;
                }
                continue;
            };
            match subscription.next().await {
                Some((_, Response::Refused(refusal)))
                    if self.ledger.line().reroute(subscription.connection(), &refusal)
                        || refusal == Refusal::Overloaded =>
                {
                    self.restart();
                    self.ledger.pause(&mut self.backoff).await;
                }
                Some(response) => {
                    self.backoff = Backoff::default();
                    return response;
                }
                None => self.restart(),
            }
        }
    }

    /// Drops whatever is on its way, so that the next read subscribes again.
    pub fn restart(&mut self) {
        self.subscription = None;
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
