//! Readies the venue for a scenario: its markets, their prices, its supply caps and the insurance fund.

use std::time::Duration;

use client::Client;
use cluster::Site;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};
use wire::*;

use crate::caller::Caller;
use crate::cue::Board;
use crate::scenario::Scenario;
use crate::units::{amount_for, plain};
use crate::{Error, Result};

/// The insurance fund starts with this share of all collateral.
const FUND_SHARE: f64 = 0.02;
const PRICED_WITHIN: Duration = Duration::from_secs(30);

/// Refuses a cluster that does not answer, or on which the scenario would mean something else.
pub async fn check_fit(scenario: &Scenario, site: &Site, client: &Client) -> Result<()> {
    let deployment = site.deployment();
    let (has, needs) = (deployment.ledgers.len() - 1, scenario.population.ledger_share.len());
    if has < needs {
        return Err(Error::Misfit(format!(
            "it has {has} collateral ledgers, and {needs} are needed"
        )));
    }
    let (has, needs) = (deployment.protocol.seizure_window, scenario.protocol.seizure_window);
    if has != needs {
        let advice = "set protocol.seizure_window to match";
        return Err(Error::Misfit(format!("its seizure window is {has}, not {needs}; {advice}")));
    }
    let listings = client.venue().listings().await?.value;
    for ledger in scenario.population.collateral_ledgers() {
        let held = listings.assets.iter().find(|listed| listed.asset.ledger == ledger);
        let name = &deployment.ledgers[ledger.index()].name;
        site.issuer(
            &held.ok_or_else(|| Error::Misfit(format!("{name} holds no asset")))?.asset.name,
        )?;
    }
    Ok(())
}

/// Lists the markets that the venue lacks, and a new one for each breach. Returns the latter.
pub async fn list_markets(
    scenario: &Scenario,
    site: &Site,
    client: &Client,
    caller: &Caller,
) -> Result<Vec<MarketId>> {
    let venue = client.venue();
    let listed = venue.listings().await?.value.markets.len();
    let ordinary = listed.max(scenario.population.markets);
    let ids = (listed..ordinary + scenario.breaches().len()).map(|id| MarketId(id as u16));
    let operators = if ids.len() > 0 { site.operators(LedgerId::VENUE)? } else { vec![] };
    let list = async |id: MarketId| {
        let name = format!("{}{}", if id.index() < ordinary { "PERP" } else { "BREACH" }, id.0 + 1);
        let operation = Operation::SetMarket { market: Market::standard(id, &name) };
        operate(client, caller, &operators, operation).await
    };
    for id in ids.clone() {
        list(id).await?;
    }
    Ok(ids.filter(|id| id.index() >= ordinary).collect())
}

/// Has the operators raise the supply caps, so that the venue admits all that the drill mints.
pub async fn raise_caps(
    scenario: &Scenario,
    site: &Site,
    client: &Client,
    caller: &Caller,
    board: &Board,
) -> Result<()> {
    // Holders' reserves take half of a cap.
    let (operators, cap) = (site.operators(LedgerId::VENUE)?, Amount::MAX + Amount::MAX);
    for ledger in scenario.population.collateral_ledgers() {
        let asset = board.asset(ledger).0.id;
        operate(client, caller, &operators, Operation::SetSupplyCap { asset, cap }).await?;
    }
    Ok(())
}

async fn operate(
    client: &Client,
    caller: &Caller,
    operators: &[SecretKey],
    operation: Operation,
) -> client::Result<Done> {
    let venue = client.venue();
    Ok(caller.submit(venue, venue.sign_operation(operators, operation).await?).await?.outcome?)
}

/// The listings, once everything that the scenario uses has a fresh price.
pub async fn priced_board(
    scenario: &Scenario,
    client: &Client,
    breach_markets: Vec<MarketId>,
) -> Result<Board> {
    let deadline = Instant::now() + PRICED_WITHIN;
    let used =
        |id: MarketId| id.index() < scenario.population.markets || breach_markets.contains(&id);
    loop {
        let listings = client.venue().listings().await?.value;
        let markets = listings.markets.iter().filter(|it| used(it.market.id) && !it.fresh);
        let assets = listings.assets.iter().filter(|it| !it.fresh).map(|it| &it.asset.name);
        let Some(unpriced) = markets.map(|it| &it.market.name).chain(assets).next() else {
            return Ok(Board { listings, breach_markets });
        };
        if Instant::now() > deadline {
            let advice = "stop the cluster's oracle, and the drill will report every price";
            return Err(Error::Misfit(format!("{unpriced} has no price; {advice}")));
        }
        sleep(Duration::from_millis(50)).await;
    }
}

/// Has each issuer give its ledger's share of the insurance fund.
pub async fn fill_fund(
    scenario: &Scenario,
    site: &Site,
    client: &Client,
    caller: &Caller,
    board: &Board,
    collateral: f64,
) -> Result<()> {
    let people = &scenario.population;
    let total: f64 = people.ledger_share.iter().sum();
    let give = async |(ledger, share): (LedgerId, &f64)| {
        let (home, (asset, price)) = (client.ledger(ledger)?, board.asset(ledger));
        let (issuer, asset) = (site.issuer(&asset.name)?, asset.id);
        let amount = amount_for(FUND_SHARE * collateral * share / total, plain(price.wide()));
        let grants = vec![Grant { to: issuer.public(), amount }];
        caller.insist(home, &issuer, Action::Mint { asset, grants }).await?;
        caller.insist(home, &issuer, Action::FundPool { asset, amount }).await?;
        crate::sender::proven(home).await
    };
    let shares =
        people.collateral_ledgers().zip(&people.ledger_share).filter(|(_, share)| **share > 0.0);
    try_join_all(shares.map(give)).await.map(drop)
}
