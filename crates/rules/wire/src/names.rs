//! The names of markets and assets, which clients turn into the ids that they sign.

use crate::derives::*;
use crate::*;

/// Markets and assets in the order of their ids, without their terms.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Names {
    #[serde(rename = "market", skip_serializing_if = "Vec::is_empty")]
    pub markets: Vec<MarketName>,
    #[serde(rename = "asset", skip_serializing_if = "Vec::is_empty")]
    pub assets: Vec<AssetName>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MarketName {
    pub id: MarketId,
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AssetName {
    pub id: AssetId,
    pub name: String,
    pub ledger: LedgerId,
}

impl From<&Market> for MarketName {
    fn from(market: &Market) -> Self {
        Self { id: market.id, name: market.name.clone() }
    }
}

impl From<&Asset> for AssetName {
    fn from(asset: &Asset) -> Self {
        Self { id: asset.id, name: asset.name.clone(), ledger: asset.ledger }
    }
}

impl From<&Listings> for Names {
    fn from(listings: &Listings) -> Self {
        Self {
            markets: listings.markets.iter().map(|it| (&it.market).into()).collect(),
            assets: listings.assets.iter().map(|it| (&it.asset).into()).collect(),
        }
    }
}

impl Names {
    pub fn is_empty(&self) -> bool {
        self.markets.is_empty() && self.assets.is_empty()
    }

    /// Adds the listings of `newer` that come after these, and returns them.
    pub fn extend_from(&mut self, newer: Names) -> Names {
        let added = Names {
            markets: newer.markets.into_iter().skip(self.markets.len()).collect(),
            assets: newer.assets.into_iter().skip(self.assets.len()).collect(),
        };
        self.append(&added);
        added
    }

    pub fn append(&mut self, more: &Names) {
        self.markets.extend_from_slice(&more.markets);
        self.assets.extend_from_slice(&more.assets);
    }
}

impl Deployment {
    /// Puts the ledger's name in a refusal about a link. The rules know only its number.
    pub fn name_links(&self, text: String) -> String {
        const LINK: &str = "the link to";
        if !text.contains(LINK) {
            return text;
        }
        self.ledgers.iter().enumerate().fold(text, |text, (id, ledger)| {
            text.replace(&format!("{LINK} ledger {id} "), &format!("{LINK} {} ", ledger.name))
        })
    }
}
