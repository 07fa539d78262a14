//! What markets and assets are called, so that a statement can be written while the venue is down.

use std::collections::BTreeMap;

use wire::{Asset, AssetId, Deployment, Event, LedgerId, Listings, MarketId, Operation};

/// The names of markets and assets. One that is not known goes by its number.
#[derive(Clone, Debug, Default)]
pub struct Names {
    markets: BTreeMap<MarketId, String>,
    assets: BTreeMap<AssetId, Asset>,
}

impl Names {
    pub(crate) fn at_founding(deployment: &Deployment) -> Self {
        Self {
            markets: deployment.markets.iter().map(|it| (it.id, it.name.clone())).collect(),
            assets: deployment.assets.iter().map(|it| (it.id, it.clone())).collect(),
        }
    }

    /// Takes in the name that `event` gives, and says whether it gave one.
    pub(crate) fn learn(&mut self, event: &Event) -> bool {
        let Event::Operated { operation } = event else { return false };
        match &**operation {
            Operation::SetMarket { market } => {
                _ = self.markets.insert(market.id, market.name.clone())
            }
            Operation::SetAsset { asset } => _ = self.assets.insert(asset.id, asset.clone()),
            _ => return false,
        };
        true
    }

    pub fn markets(&self) -> impl Iterator<Item = (MarketId, &str)> {
        self.markets.iter().map(|(id, name)| (*id, name.as_str()))
    }

    pub(crate) fn market(&self, id: MarketId) -> String {
        self.markets.get(&id).cloned().unwrap_or_else(|| id.to_string())
    }

    pub(crate) fn asset(&self, id: AssetId) -> String {
        self.assets.get(&id).map_or_else(|| id.to_string(), |it| it.name.clone())
    }

    pub(crate) fn assets_of(&self, home: LedgerId) -> impl Iterator<Item = AssetId> {
        self.assets.values().filter(move |it| it.ledger == home).map(|it| it.id)
    }
}

impl From<Listings> for Names {
    fn from(Listings { markets, assets, .. }: Listings) -> Self {
        Self {
            markets: markets.into_iter().map(|it| (it.market.id, it.market.name)).collect(),
            assets: assets.into_iter().map(|it| (it.asset.id, it.asset)).collect(),
        }
    }
}
