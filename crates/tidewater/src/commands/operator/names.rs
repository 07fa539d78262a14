//! Adds later listings to a deployment file, for the clients that are given it.

use client::Client;
use wire::Deployment;

/// Adds what three of the venue's replicas list and `deployment` does not, and says what that was.
pub async fn add_listings(
    client: &Client,
    deployment: &mut Deployment,
) -> client::Result<Vec<String>> {
    let added = deployment.names().extend_from(client.confirm_names().await?);
    deployment.later.append(&added);
    let markets = added.markets.iter().map(|it| format!("{} is market {}", it.name, it.id));
    let assets = added.assets.iter().map(|it| format!("{} is asset {}", it.name, it.id));
    Ok(markets.chain(assets).collect())
}
