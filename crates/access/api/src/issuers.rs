//! Each asset's issuer, as its own ledger has it. The venue keeps only the one that it was listed with.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use gateway::Gateway;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};
use wire::stream::Consistency;
use wire::{AssetId, Key, LedgerId, Listings, Query, View};

/// How often the collateral ledgers are asked, at most.
const ASK_EVERY: Duration = Duration::from_secs(1);
/// How long a ledger that is down may hold up the listings. Its last answer stands meanwhile.
const ANSWER_WAIT: Duration = Duration::from_millis(150);

#[derive(Default)]
pub(crate) struct Issuers(Mutex<Known>);

#[derive(Default)]
struct Known {
    asked: Option<Instant>,
    issuers: BTreeMap<(LedgerId, AssetId), Key>,
}

impl Issuers {
    /// Puts in `listings` the issuers that their ledgers last gave.
    pub async fn correct(&self, gateway: &Gateway, listings: &mut Listings) {
        let mut known = self.0.lock().await;
        if known.asked.is_none_or(|at| at.elapsed() >= ASK_EVERY) {
            let ask = async |home| {
                let asked =
                    gateway.upstream(home).ok()?.query(Query::Supply, Consistency::Committed);
                let View::Supply(supplies) = timeout(ANSWER_WAIT, asked).await.ok()?.ok()?.value
                else {
                    return None;
                };
                Some(supplies.into_iter().map(move |it| ((home, it.asset.id), it.asset.issuer)))
            };
            let answers = join_all(gateway.deployment().peers_of(LedgerId::VENUE).map(ask)).await;
            known.issuers.extend(answers.into_iter().flatten().flatten());
            known.asked = Some(Instant::now());
        }
        for asset in listings.assets.iter_mut().map(|it| &mut it.asset) {
            asset.issuer = *known.issuers.get(&(asset.ledger, asset.id)).unwrap_or(&asset.issuer);
        }
    }
}
