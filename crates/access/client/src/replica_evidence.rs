//! A gateway's side of showing its clients which replicas are in service.

use std::time::Duration;

use futures::StreamExt;
use futures::future::join;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout, timeout_at};
use wire::stream::{Consistency, Request, Response};
use wire::*;

use crate::backoff::Backoff;
use crate::redial::Access;
use crate::{Connection, Ledger, Result};

/// After this long a round is given up, so that a silent replica cannot hold back the next.
const ROUND_TIME_MAX: Duration = Duration::from_secs(2);
/// How long the last two have once three have answered. Those three may disagree during a replacement.
const STRAGGLER_WAIT: Duration = Duration::from_millis(50);

impl Ledger {
    /// At least three replicas' answers to `question`, unchecked. It needs a direct client.
    pub async fn replica_evidence(&self, question: Question) -> Result<ReplicaEvidence> {
        let Access::Replicas(finder, _) = self.redialer().access() else {
            return Err(Refusal::invalid("a gateway cannot ask through another").into());
        };
        let request = Request::Read(question);
        let rounds = async {
            let mut backoff = Backoff::default();
            loop {
                let connections = (0..KEYS).filter_map(|seat| finder.connection(seat));
                let evidence = gather(Vec::from_iter(connections), &request).await;
                if evidence.answers.len() >= QUORUM {
                    return evidence;
                }
                finder.survey();
                self.pause(&mut backoff).await;
            }
        };
        let cause =
            "fewer than three of its replicas sign reads; they may be down, or need upgrading";
        timeout(self.patience(), rounds).await.map_err(|_| self.unreachable(Some(cause.into())))
    }
}

async fn gather(connections: Vec<Connection>, read: &Request) -> ReplicaEvidence {
    let mandates = Request::Query { query: Query::Mandates, consistency: Consistency::Committed };
    let ask = |it: &Connection| join(it.call(read), it.call(&mandates));
    let mut asked: FuturesUnordered<_> = connections.iter().map(ask).collect();
    let mut evidence = ReplicaEvidence { answers: vec![], mandates: vec![] };
    let mut until = Instant::now() + ROUND_TIME_MAX;
    while let Ok(Some((answer, mandates))) = timeout_at(until, asked.next()).await {
        if let Some(Response::View { view: View::Mandates(mut listed), .. }) = mandates {
            listed.retain(changes_holders);
            if listed.len() > evidence.mandates.len() {
                evidence.mandates = listed;
            }
        }
        if let Some(Response::SignedAnswer(answer)) = answer {
            evidence.answers.push(answer);
            if evidence.answers.len() == QUORUM {
                until = Instant::now() + STRAGGLER_WAIT;
            }
        }
    }
    evidence
}

fn changes_holders(mandate: &Signed) -> bool {
    matches!(
        mandate.command.action.operation(),
        Some(Operation::ReplaceReplica { .. } | Operation::SetOperators { .. })
    )
}
