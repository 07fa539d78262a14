//! How a whole deployment is doing. Whatever did not answer is marked as such, never guessed.

use std::time::Duration;

use futures::future::{join_all, join3, try_join};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use wire::*;

use crate::stages::{not_in_file, unreturned};
use crate::{At, Client, Endpoint, Ledger, Result};

/// Every replica and link of a deployment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Survey {
    pub deployment: DeploymentId,
    /// Whether every ledger answered and is open, and every link is fresh, apart from retired ledgers.
    /// Some replicas may still be down.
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

impl Reading {
    /// Whether the ledger is retired and was not read. It may be off for good, or only out of reach.
    pub fn is_left_out(&self) -> bool {
        self.at.is_none() && self.error.is_none()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LedgerSurvey {
    #[serde(flatten)]
    pub reading: Reading,
    /// The replica that says it leads in the latest term.
    pub leader: Option<ReplicaId>,
    /// The version of the rules that it runs.
    pub version: Option<u16>,
    /// What it waits for, if a restore has closed it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub closed: Option<Reopening>,
    pub replicas: Vec<ReplicaSurvey>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReplicaSurvey {
    pub replica: ReplicaId,
    pub address: String,
    pub status: Option<ReplicaStatus>,
    /// The newest version of the rules that its program can run.
    pub supported_version: Option<u16>,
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
    /// How long the oldest of those has waited.
    pub oldest_to_venue_ms: Option<u64>,
    pub oldest_from_venue_ms: Option<u64>,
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
    /// Its collateral backs new risk, but some messages, such as releases, are not getting through.
    Stuck,
    /// The venue's operators have retired the ledger, so its collateral gives no credit.
    Retired,
}

/// A message is stuck once it has waited this many times `stale_after`. On a sound link it is
/// acknowledged within one, and an election on each side adds less than that again.
const STUCK_AFTER_STALE: u64 = 5;

/// Whether a message from this end has waited far longer than any does on a sound link.
pub fn is_stuck(link: &LinkView, protocol: &Protocol) -> bool {
    link.oldest_age().0 > STUCK_AFTER_STALE * protocol.stale_after.0
}

impl LinkState {
    /// From what each end says, if its ledger answered. A retired ledger's troubles count until it
    /// [has left](LinkView::has_left), and its link is not [unsettled](LinkView::is_unsettled).
    pub fn of(
        at_venue: Option<&LinkView>,
        at_home: Option<&LinkView>,
        has_left: bool,
        protocol: &Protocol,
    ) -> Self {
        let any_end =
            |holds: &dyn Fn(&LinkView) -> bool| at_venue.into_iter().chain(at_home).any(holds);
        match at_venue {
            Some(link) if has_left && !link.is_unsettled() => Self::Retired,
            _ if any_end(&|link| link.frozen.is_some()) => Self::Frozen,
            None => Self::Unknown,
            Some(link) if link.restating => Self::Stale,
            Some(link) if !link.retired && !link.bound.is_some_and(|it| it.fresh) => Self::Stale,
            Some(_) if any_end(&|link| is_stuck(link, protocol)) => Self::Stuck,
            Some(link) if link.retired => Self::Retired,
            Some(_) => Self::Fresh,
        }
    }
}

/// Asks every replica and ledger at once, and waits at most `within` for them.
pub async fn survey(client: &Client, within: Duration) -> Survey {
    let asked = join_all(client.ledgers().iter().map(|ledger| survey_ledger(ledger, within))).await;
    let (mut ledgers, views): (Vec<_>, Vec<_>) = asked.into_iter().unzip();
    let link =
        |from: LedgerId, to| views[from.index()].as_deref().and_then(|view| link_to(view, to));
    let any_retired = views[0].iter().flat_map(|it| &it.links).any(|link| link.retired);
    let books = try_join(client.venue().risk(), client.venue().listings());
    let books = match any_retired {
        true => tokio::time::timeout(within, books).await.ok().and_then(Result::ok),
        false => None,
    };
    let unreturned_units = match views[0]
        .iter()
        .flat_map(|it| &it.links)
        .any(|it| it.retired && it.frozen.is_some())
    {
        true => read(client.venue(), within, client.venue().unreturned()).await.1,
        false => None,
    };
    let has_left = |link: &LinkView| {
        unreturned_units.iter().flatten().all(|it| it.ledger != link.peer)
            && books
                .as_ref()
                .is_some_and(|(risk, listings)| link.has_left(&risk.value, &listings.value))
    };
    let mut links = vec![];
    for home in &client.ledgers()[1..] {
        let ends = (link(LedgerId::VENUE, home.id()), link(home.id(), LedgerId::VENUE));
        let mut is_gone = ends.0.is_some_and(has_left);
        if is_gone && ends.1.is_some() {
            let (_, supplies) = read(home, within, home.supply()).await;
            is_gone = unreturned(ends.into(), &supplies.unwrap_or_default()).is_empty();
        }
        links.push(survey_link(home, ends, is_gone, &client.deployment().protocol));
    }
    let is_sound = |link: &LinkSurvey| match link.state {
        LinkState::Fresh => views[link.ledger.index()].is_some(),
        state => state == LinkState::Retired,
    };
    let unreachable = not_in_file(client.deployment(), views[0].as_deref());
    let is_open = |it: &LedgerSurvey| {
        let is_gone = |link: &LinkSurvey| {
            link.ledger == it.reading.ledger && link.state == LinkState::Retired
        };
        it.closed.is_none() || links.iter().any(is_gone)
    };
    let healthy = links.iter().all(is_sound)
        && ledgers.iter().all(is_open)
        && unreachable.iter().all(|it| it.error.is_none());
    let unasked = |reading| LedgerSurvey {
        reading,
        leader: None,
        version: None,
        closed: None,
        replicas: vec![],
    };
    ledgers.extend(unreachable.into_iter().map(unasked));
    Survey { deployment: client.deployment().id, healthy, ledgers, links }
}

/// Waits for `ledger`'s answer to `query`, unless nothing of it comes `within` that time.
pub(crate) async fn read<T>(
    ledger: &Ledger,
    within: Duration,
    query: impl Future<Output = Result<At<T>>>,
) -> (Reading, Option<T>) {
    let name = ledger.name().to_owned();
    let (at, value, error) = match ledger.within(within, query).await {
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
    let overview = read(ledger, within, ledger.overview());
    let ((reading, view), statuses, versions) =
        join3(overview, ledger.current_statuses(within), ledger.survey_versions(within)).await;
    let closed = match view.as_ref().is_some_and(|it| !it.restores.is_empty()) {
        true => read(ledger, within, ledger.reopening()).await.1.flatten(),
        false => None,
    };
    let (endpoints, statuses): (Vec<_>, Vec<_>) = statuses.into_iter().unzip();
    let leaders = statuses.iter().flatten().filter(|status| status.role == Role::Leader);
    let leader = leaders.max_by_key(|status| status.term).map(|status| status.replica);
    let replicas =
        (0..).zip(endpoints).zip(statuses).map(|((seat, Endpoint { address, .. }), status)| {
            let error = status.as_ref().err().map(ToString::to_string);
            let (replica, supported_version) =
                (ReplicaId(seat), versions.supported_by(seat.into()));
            ReplicaSurvey { replica, address, status: status.ok(), supported_version, error }
        });
    (
        LedgerSurvey {
            reading,
            leader,
            version: versions.active,
            closed,
            replicas: replicas.collect(),
        },
        view,
    )
}

fn survey_link(
    home: &Ledger,
    (at_venue, at_home): (Option<&LinkView>, Option<&LinkView>),
    has_left: bool,
    protocol: &Protocol,
) -> LinkSurvey {
    let oldest_ms = |link: &LinkView| link.oldest_age().0 / 1_000;
    LinkSurvey {
        ledger: home.id(),
        name: home.name().to_owned(),
        state: LinkState::of(at_venue, at_home, has_left, protocol),
        lag_ms: at_venue.and_then(|link| link.lag).map(|lag| lag.0 / 1_000),
        bound: at_venue.and_then(|link| link.bound),
        backlog_to_venue: at_home.map(LinkView::backlog),
        backlog_from_venue: at_venue.map(LinkView::backlog),
        oldest_to_venue_ms: at_home.map(oldest_ms),
        oldest_from_venue_ms: at_venue.map(oldest_ms),
    }
}
