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

    /// How `venue` numbers something otherwise than these do. A venue that was restored gives out the
    /// numbers that it has forgotten again.
    pub fn conflict_with(&self, venue: &Names) -> Option<String> {
        conflict("market", &self.market_labels(), &venue.market_labels())
            .or_else(|| conflict("asset", &self.asset_labels(), &venue.asset_labels()))
    }

    /// Takes the markets and the assets of `venue`, unless it has only forgotten the last of these.
    pub fn update_from(&mut self, venue: Names) {
        let is_behind = |own: &[Label], theirs: &[Label]| {
            theirs.len() < own.len() && conflict("", own, theirs).is_none()
        };
        if !is_behind(&self.market_labels(), &venue.market_labels()) {
            self.markets.clone_from(&venue.markets);
        }
        if !is_behind(&self.asset_labels(), &venue.asset_labels()) {
            self.assets = venue.assets;
        }
    }

    /// Adds the listings of `newer` that come after these.
    pub fn extend_from(&mut self, newer: Names) {
        self.markets.extend(newer.markets.into_iter().skip(self.markets.len()));
        self.assets.extend(newer.assets.into_iter().skip(self.assets.len()));
    }

    fn market_labels(&self) -> Vec<Label<'_>> {
        self.markets.iter().map(|it| (it.name.as_str(), LedgerId::VENUE)).collect()
    }

    fn asset_labels(&self) -> Vec<Label<'_>> {
        self.assets.iter().map(|it| (it.name.as_str(), it.ledger)).collect()
    }

    pub fn append(&mut self, more: &Names) {
        self.markets.extend_from_slice(&more.markets);
        self.assets.extend_from_slice(&more.assets);
    }
}

/// A listing's name and ledger.
type Label<'a> = (&'a str, LedgerId);

/// The first number that names two things.
fn conflict(kind: &str, own: &[Label], theirs: &[Label]) -> Option<String> {
    let describe = |id: usize, own: &Label, theirs: &Label| match own.0 == theirs.0 {
        true => format!("{kind} {id}, {}, is on ledger {} and not {}", own.0, theirs.1, own.1),
        false => format!("{kind} {id} is {} and not {}", theirs.0, own.0),
    };
    let mut pairs = own.iter().zip(theirs).enumerate();
    let differing = pairs.find(|(_, (own, theirs))| own != theirs);
    differing.map(|(id, (own, theirs))| describe(id, own, theirs))
}

impl Deployment {
    /// How the venue's `added` ledgers are numbered otherwise than here, and how many come before that.
    pub fn conflict_with(&self, added: &[AddedLedger]) -> Option<(usize, String)> {
        let mut pairs = self.ledgers[self.founders()..].iter().zip(added).enumerate();
        let (place, (own, theirs)) =
            pairs.find(|(_, (own, theirs))| own.name != theirs.info.name)?;
        let id = self.founders() + place;
        Some((place, format!("ledger {id} is {} and not {}", theirs.info.name, own.name)))
    }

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
