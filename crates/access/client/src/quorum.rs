//! Answers that three replicas agree on, for what one replica's word must not decide.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;
use wire::stream::{Consistency, Request, Response};
use wire::{QUORUM, Query, View};

use crate::backoff::Backoff;
use crate::{Endpoint, Error, Ledger, Result};

/// After this long a round is given up, so that a silent replica cannot hold back the next.
const ROUND_TIME_MAX: Duration = Duration::from_secs(2);

impl Ledger {
    /// Asks every replica, until the `part` of three of their answers is the same. Through a gateway it
    /// is one signed read, since three replicas vouch for its signer.
    pub async fn agreed<T: PartialEq>(
        &self,
        query: Query,
        part: impl Fn(View) -> Option<T>,
    ) -> Result<T> {
        if self.uses_gateway() {
            let read = self.query(query, Consistency::Linearizable).await?;
            return part(read.value)
                .ok_or(Error::Protocol { expected: "the view that was asked for" });
        }
        let request = Request::Query { query, consistency: Consistency::Linearizable };
        let part = |response| match response {
            Response::View { view, .. } => part(view),
            _ => None,
        };
        self.agreed_on(&request, part).await
    }

    /// The same for any request. It needs a [`direct`](crate::Client::direct) client.
    pub(crate) async fn agreed_on<T: PartialEq>(
        &self,
        request: &Request,
        part: impl Fn(Response) -> Option<T>,
    ) -> Result<T> {
        let rounds = async {
            let mut backoff = Backoff::default();
            loop {
                match timeout(ROUND_TIME_MAX, self.ask_all(request, &part)).await {
                    Ok(Some(agreed)) => return agreed,
                    _ => self.pause(&mut backoff).await,
                }
            }
        };
        // Looking for the leader also finds the replicas that have moved.
        let search = async {
            self.connection().await;
            std::future::pending().await
        };
        let agreed = async {
            tokio::select! { biased; agreed = rounds => agreed, never = search => never }
        };
        let cause = || Some("no three of its replicas gave the same answer".to_owned());
        timeout(self.patience(), agreed).await.map_err(|_| self.unreachable(cause()))
    }

    async fn ask_all<T: PartialEq>(
        &self,
        request: &Request,
        part: impl Fn(Response) -> Option<T>,
    ) -> Option<T> {
        let ask =
            async |at: Endpoint| self.redialer().dialer().open(&at).await.ok()?.call(request).await;
        let mut asked: FuturesUnordered<_> = self.endpoints().into_iter().map(ask).collect();
        let mut answers = vec![];
        while let Some(response) = asked.next().await {
            let Some(answer) = response.and_then(&part) else { continue };
            if answers.iter().filter(|it| **it == answer).count() + 1 >= QUORUM {
                return Some(answer);
            }
            answers.push(answer);
        }
        None
    }
}
