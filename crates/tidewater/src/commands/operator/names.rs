//! Adds later ledgers and listings to a deployment file, for the clients that are given it.

use client::Client;
use wire::{Deployment, Names, Refusal};

use super::changes::require;
use crate::failure::Outcome;

/// Brings `deployment` into line with what three of the venue's replicas list, and says what changed.
pub async fn add_listings(
    client: &Client,
    deployment: &mut Deployment,
) -> client::Result<Vec<String>> {
    // Names come first, so that no asset is of a ledger that was added in between.
    let (names, ledgers) = (client.confirm_names().await?, client.confirm_added_ledgers().await?);
    if let Some((kept, _)) = deployment.conflict_with(&ledgers) {
        deployment.ledgers.truncate(deployment.founders() + kept);
        deployment.added_links.truncate(kept);
    }
    let ledgers = deployment.add_ledgers(&ledgers).iter();
    let mut changes =
        Vec::from_iter(ledgers.map(|it| format!("{} is a new collateral ledger", it.info.name)));
    let later = Names {
        markets: names.markets.into_iter().skip(deployment.markets.len()).collect(),
        assets: names.assets.into_iter().skip(deployment.assets.len()).collect(),
    };
    let old = std::mem::replace(&mut deployment.later, later);
    let markets = deployment.later.markets.iter().filter(|it| !old.markets.contains(it));
    changes.extend(markets.map(|it| format!("{} is market {}", it.name, it.id)));
    let assets = deployment.later.assets.iter().filter(|it| !old.assets.contains(it));
    changes.extend(assets.map(|it| format!("{} is asset {}", it.name, it.id)));
    Ok(changes)
}

/// Refuses a new listing whose number the deployment file gives to another, as after a restore.
/// `venue` is what the venue would list with it.
pub fn require_old_order(client: &Client, venue: &Names) -> Outcome {
    let Some(conflict) = client.deployment().names().conflict_with(venue) else { return Ok(()) };
    let cause = format!(
        "with this listing {conflict}, which traders' deployment files say it is; list what a restore \
         has lost first, in its old order"
    );
    require(Err(Refusal::invalid(cause)))
}
