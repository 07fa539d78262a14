//! What waits for a relay.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use wire::stream::{LinkRelays, Request, Response};
use wire::*;

use crate::survey::{link_to, read};
use crate::{Client, Error, Ledger, Result};

/// One lane of one link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Route {
    pub source: LedgerId,
    pub destination: LedgerId,
    pub lane: u8,
}

/// A lane as its two ends see it. What depends on a silent ledger is left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LaneSurvey {
    #[serde(flatten)]
    pub route: Route,
    /// What the destination has committed.
    pub cursor: Option<Cursor>,
    /// How many messages the source has sent past that.
    pub waiting: Option<u64>,
    /// How long the oldest that the source has not seen applied has waited, or 0 if none waits.
    pub oldest_ms: Option<u64>,
}

impl Route {
    /// The lanes between the venue and a collateral ledger, that toward the venue first.
    pub fn of_link(home: LedgerId) -> impl Iterator<Item = Route> {
        let ways = [(home, LedgerId::VENUE), (LedgerId::VENUE, home)];
        ways.into_iter().flat_map(|(source, destination)| {
            (0..lanes_from(source) as u8).map(move |lane| Route { source, destination, lane })
        })
    }

    /// The lane's cursor, from its destination's overview.
    pub fn cursor_in(self, destination: &LedgerView) -> Option<Cursor> {
        let link = link_to(destination, self.source)?;
        let applied = link.inbound.get(usize::from(self.lane))?.size;
        Some(Cursor { epoch: link.peer_epoch, applied })
    }
}

impl Ledger {
    /// Where a lane to this ledger stands, counting what is proposed.
    pub async fn cursor(&self, source: LedgerId, lane: u8) -> Result<Cursor> {
        match self.ask(&Request::Cursor { source, lane }).await? {
            Response::Cursor(cursor) => Ok(cursor),
            _ => Err(Error::Protocol { expected: "a cursor" }),
        }
    }

    /// How well each of this ledger's links is served, by its leader's word.
    pub async fn link_relays(&self) -> Result<Vec<LinkRelays>> {
        match self.ask(&Request::LinkRelays).await? {
            Response::LinkRelays(links) => Ok(links),
            _ => Err(Error::Protocol { expected: "a report of the links" }),
        }
    }

    /// Gives this ledger's leader a proof.
    pub async fn deliver(&self, proof: Proof) -> Result<Delivered> {
        match self.ask(&Request::Deliver(proof)).await? {
            Response::Delivered(delivered) => Ok(delivered),
            _ => Err(Error::Protocol { expected: "a cursor" }),
        }
    }
}

/// Asks both ends of every route at once, and waits at most `within` for them.
pub async fn survey_lanes(client: &Client, routes: &[Route], within: Duration) -> Vec<LaneSurvey> {
    let ends: BTreeSet<_> = routes.iter().flat_map(|it| [it.source, it.destination]).collect();
    let ask = async |id| {
        let ledger = client.ledger(id).ok()?;
        Some((id, read(ledger, within, ledger.overview()).await.1?))
    };
    let views: BTreeMap<_, _> =
        join_all(ends.into_iter().map(ask)).await.into_iter().flatten().collect();
    let survey = |&route: &Route| {
        let link = views.get(&route.source).and_then(|view| link_to(view, route.destination));
        let outbound = link.and_then(|link| link.outbound.get(usize::from(route.lane)));
        let cursor = views.get(&route.destination).and_then(|view| route.cursor_in(view));
        let waiting = outbound.zip(cursor).map(|(it, at)| it.sent.saturating_sub(at.applied));
        let oldest = outbound.map(|it| it.oldest_age.filter(|_| waiting != Some(0)));
        let oldest_ms = oldest.map(|age| age.map_or(0, |age| age.0 / 1_000));
        LaneSurvey { route, cursor, waiting, oldest_ms }
    };
    routes.iter().map(survey).collect()
}
