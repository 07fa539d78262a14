//! The venue's markets and assets with their present terms, by name.

use wire::{Asset, Listings, Market};

use crate::failure::Outcome;
use crate::target::unknown;

pub struct Catalog {
    pub markets: Vec<Market>,
    pub assets: Vec<Asset>,
}

impl From<Listings> for Catalog {
    fn from(listings: Listings) -> Self {
        Self {
            markets: listings.markets.into_iter().map(|it| it.market).collect(),
            assets: listings.assets.into_iter().map(|it| it.asset).collect(),
        }
    }
}

impl Catalog {
    pub fn market(&self, name: &str) -> Outcome<&Market> {
        let names = self.markets.iter().map(|it| it.name.as_str());
        let found = self.markets.iter().find(|it| it.name.eq_ignore_ascii_case(name));
        found.ok_or_else(|| unknown("unknown_market", "market", name, names))
    }

    pub fn asset(&self, name: &str) -> Outcome<&Asset> {
        let names = self.assets.iter().map(|it| it.name.as_str());
        let found = self.assets.iter().find(|it| it.name.eq_ignore_ascii_case(name));
        found.ok_or_else(|| unknown("unknown_asset", "asset", name, names))
    }
}
