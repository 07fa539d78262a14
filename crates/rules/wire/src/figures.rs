//! The figures behind a breach or a seizure, from which its owner can redo the arithmetic.

use crate::derives::*;
use crate::*;

/// The most positions that [`Figures`] list. With the next limit, they take at most 1,300 bytes.
pub const FIGURES_MARKETS_MAX: usize = 32;
/// The most assets that they list, besides the one that is being seized.
pub const FIGURES_ASSETS_MAX: usize = 8;

/// How an account stood just before a breach or a seizure. Version 1 of the rules recorded none.
///
/// The totals cover the whole account, even where a list is cut short.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Figures {
    /// Credit + balance, less unconfirmed seizures on liens that may have expired.
    pub equity: Usd,
    /// The maintenance margin that its positions needed.
    pub requirement: Usd,
    /// What it owed: its balance, if that was negative.
    pub debt: Usd,
    pub credit: Usd,
    pub cash: Usd,
    /// What its positions cost. Shorts count as negative.
    pub cost: Usd,
    /// Their value at the marks, less `cost`.
    pub unrealised: Usd,
    /// Funding that had accrued to it and was not yet in its cash.
    pub funding: Usd,
    pub markets: Vec<MarketFigures>,
    pub assets: Vec<AssetFigures>,
}

/// One position, at its mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct MarketFigures {
    pub market: MarketId,
    pub price: Price,
    pub size: Size,
    pub maintenance_margin: Rate,
}

/// An account's collateral in one asset, at its price.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct AssetFigures {
    pub asset: AssetId,
    pub price: Price,
    /// The claims that gave credit.
    pub claimed: Amount,
    pub haircut: Rate,
    pub conversion_fee: Rate,
}

impl Figures {
    pub fn balance(&self) -> Usd {
        self.cash + self.unrealised + self.funding
    }

    pub fn asset(&self, asset: AssetId) -> Option<&AssetFigures> {
        self.assets.iter().find(|it| it.asset == asset)
    }
}
