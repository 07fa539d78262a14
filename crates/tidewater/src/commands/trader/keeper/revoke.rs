//! `tidewater keeper revoke`. A needless revocation does no harm, so every known asset gets one.

use std::collections::BTreeSet;

use client::{Error, Ledger, Trader};
use futures::future::join_all;
use serde_json::json;
use tokio::time::timeout;
use wire::{AssetId, LedgerId, LienFilter, Refusal};

use crate::commands::trader::account::require_answers;
use crate::commands::trader::{READ_WAIT, Signer, names};
use crate::failure::{Failure, Outcome};
use crate::output::Output;

/// As the owner: stop your keeper at once
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater keeper revoke")]
pub struct Revoke {
    /// For this asset [default: for all]
    asset: Option<String>,
    #[command(flatten)]
    signer: Signer,
}

impl Revoke {
    pub async fn run(self, output: Output) -> Outcome {
        let owner = self.signer.trader()?;
        let results = match &self.asset {
            Some(name) => {
                let asset = names::held_asset(owner.client(), name).await?;
                Vec::from_iter(revoke(&owner, asset.ledger, asset.id).await)
            }
            None => revoke_all(&owner).await,
        };
        let revoked = Vec::from_iter(results.iter().flatten().copied());
        let mut failures = Vec::from_iter(results.into_iter().filter_map(Result::err));
        if revoked.is_empty() {
            Failure::require_none(failures)?;
            let cause = format!("{} has no keeper to revoke; use the owner's key", owner.key());
            return Err(Refusal::invalid(cause).into());
        }
        let text = format!("Revoked the keeper for {} of your assets.", revoked.len());
        failures.extend(output.show(&json!({ "revoked": revoked }), text).err());
        Failure::require_none(failures).map_err(|it| it.after(true))
    }
}

/// `None` if the asset had no keeper.
async fn revoke(owner: &Trader, home: LedgerId, asset: AssetId) -> Option<Outcome<AssetId>> {
    match owner.revoke_keeper(home, asset).await {
        Ok(()) => Some(Ok(asset)),
        Err(Error::Refused(Refusal::Invalid { .. } | Refusal::UnknownAsset { .. })) => None,
        Err(error) => Some(Err(error.into())),
    }
}

async fn revoke_all(owner: &Trader) -> Vec<Outcome<AssetId>> {
    let homes = owner.client().ledgers()[1..].iter().map(|home| revoke_on(owner, home));
    let (homes, mut reached) = tokio::join!(join_all(homes), require_every_ledger(owner));
    let mut results = vec![];
    for home in homes {
        match home {
            Ok(revocations) => results.extend(revocations),
            Err(silence) => reached = reached.and(Err(silence)),
        }
    }
    results.extend(reached.err().map(Err));
    results
}

/// Sends nothing to a silent ledger, so that the owner is not left in doubt.
async fn revoke_on(owner: &Trader, home: &Ledger) -> Outcome<Vec<Outcome<AssetId>>> {
    let silent = |_| Failure::new("unreachable", format!("{} does not answer", home.name()));
    let read = owner.holdings_part(home.id(), LienFilter::NONE);
    let listed = timeout(READ_WAIT, read).await.map_err(silent)??.keepers;
    let known = owner.client().names().assets.into_iter().filter(|it| it.ledger == home.id());
    let assets = BTreeSet::from_iter(known.map(|it| it.id).chain(listed.iter().map(|it| it.asset)));
    let results = join_all(assets.into_iter().map(|asset| revoke(owner, home.id(), asset))).await;
    Ok(results.into_iter().flatten().collect())
}

/// Also fails for a ledger that is retired, or that the deployment file lacks.
async fn require_every_ledger(owner: &Trader) -> Outcome {
    let mut all = client::whereabouts(owner.client(), owner.key(), READ_WAIT).await;
    // No silence shows that a ledger is off for good, and an approval outlasts a restart.
    for home in all.ledgers.iter_mut().filter(|it| it.is_left_out()) {
        home.error = Some(format!(
            "{} is retired and was not reached, so any keeper there stays approved; if it is \
             switched off for good, name each asset to revoke",
            home.name
        ));
    }
    require_answers(&all.ledgers[1..])
}
