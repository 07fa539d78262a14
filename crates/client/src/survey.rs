//! How a whole deployment is doing. Whatever did not answer is marked as such, never guessed.

use std::time::Duration;

use futures::future::{join, join_all};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use wire::*;

use crate::{At, Client, Endpoint, Ledger, Result};

/// Every replica and link of a deployment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Survey {
    pub deployment: DeploymentId,
    /// Whether every ledger answered and every link is fresh. Some replicas may still be down.
    pub healthy: bool,
    pub ledgers: Vec<LedgerSurvey>,
    pub links: Vec<LinkSurvey>,
}

/// The block at which a ledger answered a linearizable read, or why it did not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Reading {
    pub ledger: LedgerId,
    pub name: String,
    pub at: Option<BlockInfo>,
    pub error: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LedgerSurvey {
    #[serde(flatten)]
    pub reading: Reading,
    /// The replica that says it leads in the latest term.
    pub leader: Option<ReplicaId>,
    pub replicas: Vec<ReplicaSurvey>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReplicaSurvey {
    pub replica: ReplicaId,
    pub address: String,
    pub status: Option<ReplicaStatus>,
    pub error: Option<String>,
}

/// Both directions between the venue and one collateral ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LinkSurvey {
    pub ledger: LedgerId,
    pub name: String,
    pub state: LinkState,
    /// The age of the newest round trip.
    pub lag_ms: Option<u64>,
    pub bound: Option<Bound>,
    /// Messages that their sender has not yet seen applied.
    pub backlog_to_venue: Option<u64>,
    pub backlog_from_venue: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LinkState {
    Fresh,
    /// Its collateral backs no new risk until proofs get through again.
    Stale,
    /// One side accepts nothing from the other until the operators repair the link.
    Frozen,
    /// The venue did not answer.
    Unknown,
}

/// Asks every replica and ledger at once, and waits at most `within` for them.
pub async fn survey(client: &Client, within: Duration) -> Survey {
    let asked = join_all(client.ledgers().iter().map(|ledger| survey_ledger(ledger, within))).await;
    let (ledgers, views): (Vec<_>, Vec<_>) = asked.into_iter().unzip();
    let link =
        |from: LedgerId, to| views[from.index()].as_deref().and_then(|view| link_to(view, to));
    let links: Vec<_> = (client.ledgers().iter().skip(1))
        .map(|home| {
            survey_link(home, link(LedgerId::VENUE, home.id()), link(home.id(), LedgerId::VENUE))
        })
        .collect();
    let healthy = views.iter().all(Option::is_some)
        && links.iter().all(|link| link.state == LinkState::Fresh);
    Survey { deployment: client.deployment().id, healthy, ledgers, links }
}

/// Waits at most `within` for `ledger`'s answer to `query`.
pub(crate) async fn read<T>(
    ledger: &Ledger,
    within: Duration,
    query: impl Future<Output = Result<At<T>>>,
) -> (Reading, Option<T>) {
    let name = ledger.name().to_owned();
    let (at, value, error) = match tokio::time::timeout(within, query).await {
        Ok(Ok(At { at, value })) => (Some(at), Some(value), None),
        Ok(Err(error)) => (None, None, Some(error.to_string())),
        Err(_) => (None, None, Some(format!("{name} did not answer within {within:?}"))),
    };
    (Reading { ledger: ledger.id(), name, at, error }, value)
}

pub(crate) fn link_to(view: &LedgerView, peer: LedgerId) -> Option<&LinkView> {
    view.links.iter().find(|link| link.peer == peer)
}

async fn survey_ledger(
    ledger: &Ledger,
    within: Duration,
) -> (LedgerSurvey, Option<Box<LedgerView>>) {
    let ((reading, view), statuses) =
        join(read(ledger, within, ledger.overview()), ledger.current_statuses(within)).await;
    let (endpoints, statuses): (Vec<_>, Vec<_>) = statuses.into_iter().unzip();
    let leaders = statuses.iter().flatten().filter(|status| status.role == Role::Leader);
    let leader = leaders.max_by_key(|status| status.term).map(|status| status.replica);
    let replicas =
        (0..).zip(endpoints).zip(statuses).map(|((seat, Endpoint { address, .. }), status)| {
            let error = status.as_ref().err().map(ToString::to_string);
            ReplicaSurvey { replica: ReplicaId(seat), address, status: status.ok(), error }
        });
    (LedgerSurvey { reading, leader, replicas: replicas.collect() }, view)
}

fn survey_link(
    home: &Ledger,
    at_venue: Option<&LinkView>,
    at_home: Option<&LinkView>,
) -> LinkSurvey {
    let bound = at_venue.and_then(|link| link.bound);
    let state = match at_venue {
        _ if at_venue.iter().chain(&at_home).any(|link| link.frozen.is_some()) => LinkState::Frozen,
        Some(_) if bound.is_some_and(|bound| bound.fresh) => LinkState::Fresh,
        Some(_) => LinkState::Stale,
        None => LinkState::Unknown,
    };
    let backlog = |link: &LinkView| {
        link.outbound.iter().map(|lane| lane.sent.saturating_sub(lane.acknowledged)).sum()
    };
    LinkSurvey {
        ledger: home.id(),
        name: home.name().to_owned(),
        state,
        lag_ms: at_venue.and_then(|link| link.lag).map(|lag| lag.0 / 1_000),
        bound,
        backlog_to_venue: at_home.map(backlog),
        backlog_from_venue: at_venue.map(backlog),
    }
}
