//! Checks of the venue's prices, listings and insurance fund.

use wire::*;

use super::{Facts, Finding};

/// How many names a finding lists before it counts the rest.
const NAMES_MAX: usize = 8;

pub(super) fn check(facts: &Facts) -> Vec<Finding> {
    let mut findings = vec![];
    if let Some(listings) = &facts.listings {
        findings.extend(prices(listings));
        findings.extend(assets(facts, listings));
    }
    findings.extend(facts.risk.as_deref().and_then(fund));
    findings
}

fn prices(listings: &Listings) -> Option<Finding> {
    let markets = listings.markets.iter().filter(|it| !it.fresh).map(|it| it.market.name.as_str());
    let assets = listings.assets.iter().filter(|it| !it.fresh).map(|it| it.asset.name.as_str());
    let stale: Vec<_> = markets.chain(assets).collect();
    let named = stale.chunks(NAMES_MAX).next()?.join(", ");
    let rest = stale.len().saturating_sub(NAMES_MAX);
    let rest = if rest > 0 { format!(" and {rest} more") } else { String::new() };
    let reporters = listings.terms.reporters.len();
    Some(Finding::error(
        "prices_stale",
        format!("there is no current price for {named}{rest}, so fills and liquidations wait"),
        format!(
            "start the price feeds of at least {} of the {reporters} reporters",
            reporters / 2 + 1
        ),
    ))
}

/// An asset takes one operator command at the venue and one on its own ledger.
fn assets(facts: &Facts, listings: &Listings) -> Vec<Finding> {
    let mut findings = vec![];
    for (id, home) in facts.deployment.ledger_ids().zip(&facts.ledgers) {
        let Some(held) = &home.assets else { continue };
        let listed: Vec<_> =
            listings.assets.iter().map(|it| &it.asset).filter(|it| it.ledger == id).collect();
        let unheld = listed.iter().filter(|asset| held.iter().all(|it| it.id != asset.id));
        let unlisted = held.iter().filter(|asset| listed.iter().all(|it| it.id != asset.id));
        let venue = &facts.ledgers[0].name;
        let gaps =
            unheld.map(|it| (&it.name, &home.name)).chain(unlisted.map(|it| (&it.name, venue)));
        findings.extend(gaps.map(|(asset, ledger)| {
            Finding::warning(
                "asset_half_listed",
                format!("{ledger} does not know the asset {asset}, so it cannot be used as collateral"),
                format!("have the operators of {ledger} propose `list-asset {asset}`, as docs/runbook.md says"),
            )
        }));
    }
    findings
}

fn fund(risk: &Risk) -> Option<Finding> {
    let Risk { deficit, fund_value, .. } = *risk;
    if fund_value < Usd::ZERO {
        let problem = format!("the insurance fund is worth ${fund_value}, so payouts are cut");
        Some(Finding::error("fund_negative", problem, "add to it with `tidewater fund-pool`"))
    } else if deficit > Usd::ZERO {
        Some(Finding::warning(
            "deficit",
            format!("${deficit} of gains rest on stale links, so payouts are cut"),
            "make those links fresh, or cover the gap with `tidewater fund-pool` on a fresh one",
        ))
    } else {
        None
    }
}
