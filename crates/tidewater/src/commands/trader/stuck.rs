//! Tells a trader whose proof no relay is carrying how to carry it.

use std::collections::BTreeSet;

use client::{Client, LaneSurvey, Route, Whereabouts};
use wire::LedgerId;

use super::READ_WAIT;

pub async fn survey(client: &Client) -> Vec<LaneSurvey> {
    let homes = client.deployment().peers_of(LedgerId::VENUE);
    client::survey_lanes(client, &Vec::from_iter(homes.flat_map(Route::of_link)), READ_WAIT).await
}

/// A paragraph for each of the trader's links on which a message has waited past `stale_after`.
pub fn advice(client: &Client, all: &Whereabouts, lanes: &[LaneSurvey]) -> String {
    let deployment = client.deployment();
    let is_late = |lane: &&LaneSurvey| {
        lane.waiting > Some(0) && lane.oldest_ms > Some(deployment.protocol.stale_after.0 / 1_000)
    };
    let has_lien_on = |home: &LedgerId| all.liens.iter().any(|lien| lien.id.ledger == *home);
    let homes = lanes.iter().filter(is_late).map(|it| it.route.source.max(it.route.destination));
    let homes = homes.filter(|home| has_lien_on(home) || !all.payouts.is_empty());
    let advise = |home: LedgerId| {
        let name = &deployment.ledgers[home.index()].name;
        format!(
            "\n\nProofs are waiting on the link with {name}. \
             To carry them yourself, run `tidewater relay --once --ledger {name}`."
        )
    };
    BTreeSet::from_iter(homes).into_iter().map(advise).collect()
}
