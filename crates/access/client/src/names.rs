//! The ids that a client signs for names. They come from the deployment file or from replicas, and
//! never on the word of a gateway that is not trusted.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use wire::{AddedLedger, AssetId, AssetName, LedgerId, Names, Query, Refusal, View};

use crate::{Client, Ledger, Result};

/// How long to wait for a ledger when another can answer in its place.
const ANSWER_WAIT: Duration = Duration::from_secs(3);

/// What a client has learnt, starting from its deployment file.
pub(crate) struct Known {
    pub listed: Names,
    /// Assets that only their own ledger has named, because the venue was down.
    pub held: Vec<AssetName>,
}

impl Client {
    /// The names in the deployment file, and those that have been confirmed since.
    pub fn names(&self) -> Names {
        self.known.lock().listed.clone()
    }

    /// The same, once the venue's replicas have [confirmed](Ledger::agreed) what it lists now.
    ///
    /// From then on the client takes a number to mean what it does in these.
    pub async fn confirm_names(&self) -> Result<Names> {
        let names = self.learn_names().await?;
        self.adopt_names(&names);
        Ok(names)
    }

    /// Takes a number to mean what it does in `names`, for a program that has just looked up all of
    /// its numbers there. Otherwise one that a restore has given to something else is refused.
    pub fn adopt_names(&self, names: &Names) {
        self.venue().meanings().adopt(names);
    }

    async fn learn_names(&self) -> Result<Names> {
        let names = |view| match view {
            View::Listings(listings) => Some(Names::from(&listings)),
            _ => None,
        };
        let confirmed = self.venue().agreed(Query::Listings, names).await?;
        self.known.lock().listed.update_from(confirmed);
        Ok(self.names())
    }

    /// The ledgers that have joined since the founding, as the venue's replicas confirm.
    pub async fn confirm_added_ledgers(&self) -> Result<Vec<AddedLedger>> {
        let added = |view| match view {
            View::Ledger(overview) => Some(overview.added),
            _ => None,
        };
        self.venue().agreed(Query::Ledger, added).await
    }

    /// The asset that is `wanted`, for a command on its own ledger. While the venue is down, the
    /// collateral ledgers are asked what they hold.
    pub async fn find_asset(
        &self,
        wanted: impl Fn(&AssetName) -> bool,
    ) -> Result<Option<AssetName>> {
        let found = self.search_asset(wanted).await?;
        let names = Names { markets: vec![], assets: Vec::from_iter(found.clone()) };
        self.adopt_names(&names);
        Ok(found)
    }

    async fn search_asset(&self, wanted: impl Fn(&AssetName) -> bool) -> Result<Option<AssetName>> {
        let search = || {
            let known = self.known.lock();
            known.listed.assets.iter().chain(&known.held).find(|it| wanted(it)).cloned()
        };
        if let Some(asset) = search() {
            if !self.is_renumbered(&asset).await {
                return Ok(Some(asset));
            }
            self.known.lock().held.retain(|it| *it != asset);
        }
        if let Ok(Ok(_)) = timeout(ANSWER_WAIT, self.learn_names()).await {
            return Ok(search());
        }
        let held = join_all(self.ledgers()[1..].iter().map(assets_of)).await;
        let mut candidates = held.into_iter().flatten().filter(&wanted);
        // Only the venue can say which of two ledgers has the right to a name.
        let (Some(asset), None) = (candidates.next(), candidates.next()) else {
            return Err(self.venue().unreachable(None));
        };
        self.known.lock().held.push(asset.clone());
        Ok(Some(asset))
    }

    /// Whether its ledger now has another name for its id, or another id for its name, as it may
    /// after a restore. The founding assets keep theirs.
    async fn is_renumbered(&self, asset: &AssetName) -> bool {
        let is_later = asset.id.index() >= self.deployment().assets.len();
        let Some(home) = self.ledger(asset.ledger).ok().filter(|_| is_later) else { return false };
        let Ok(Ok(supply)) = timeout(ANSWER_WAIT, home.supply()).await else { return false };
        supply.value.iter().any(|it| (it.asset.id == asset.id) != (it.asset.name == asset.name))
    }

    /// The ledger that holds `asset`.
    pub async fn home_of(&self, asset: AssetId) -> Result<&Ledger> {
        self.ledger(self.home_id(asset).await?)
    }

    async fn home_id(&self, asset: AssetId) -> Result<LedgerId> {
        if let Some(founding) = self.deployment().assets.get(asset.index()) {
            return Ok(founding.ledger);
        }
        let found = self.search_asset(|it| it.id == asset).await?;
        Ok(found.ok_or(Refusal::UnknownAsset { asset })?.ledger)
    }
}

/// What the replicas of a collateral ledger say that it holds, or nothing if they do not answer.
async fn assets_of(home: &Ledger) -> Vec<AssetName> {
    let names = |view| match view {
        View::Supply(supplies) => {
            let own = supplies.iter().map(|it| &it.asset).filter(|it| it.ledger == home.id());
            Some(own.map(AssetName::from).collect())
        }
        _ => None,
    };
    let agreed = timeout(ANSWER_WAIT, home.agreed(Query::Supply, names)).await;
    agreed.ok().and_then(Result::ok).unwrap_or_default()
}
