//! Adds later ledgers and listings to a deployment file, for the clients that are given it.

use client::Client;
use wire::Deployment;

/// Adds what three of the venue's replicas list and `deployment` does not, and says what that was.
pub async fn add_listings(
    client: &Client,
    deployment: &mut Deployment,
) -> client::Result<Vec<String>> {
    // Names come first, so that no asset is of a ledger that was added in between.
    let (names, ledgers) = (client.confirm_names().await?, client.confirm_added_ledgers().await?);
    let ledgers = deployment.add_ledgers(&ledgers).iter();
    let ledgers = ledgers.map(|it| format!("{} is a new collateral ledger", it.info.name));
    let added = deployment.names().extend_from(names);
    deployment.later.append(&added);
    let markets = added.markets.iter().map(|it| format!("{} is market {}", it.name, it.id));
    let assets = added.assets.iter().map(|it| format!("{} is asset {}", it.name, it.id));
    Ok(ledgers.chain(markets).chain(assets).collect())
}
