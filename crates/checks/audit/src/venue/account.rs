//! What one account holds.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use super::claim_set::ClaimSet;
use super::seals::Losses;
use super::sums::KeptSums;
use crate::wide::{Wide, ZERO, wide};

/// An exported state does not give the expiry of a lien that has a seizure and no claim.
pub const UNKNOWN_EXPIRY: Height = Height(u64::MAX);

pub static EMPTY: Book = Book {
    cash: ZERO,
    holdings: vec![],
    sums: None,
    claims: ClaimSet::EMPTY,
    seizures: vec![],
    changed_in: 0,
    locked_at: Stamp(0),
    losses: Losses { since_block: 0, total: ZERO },
};

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Book {
    pub cash: Wide,
    /// By market. Only the methods in `sums` may change them.
    pub holdings: Vec<Holding>,
    #[borsh(skip)]
    pub sums: KeptSums,
    pub claims: ClaimSet,
    /// Unconfirmed seizures, each with its lien's proven expiry.
    pub seizures: Vec<(Seizure, Height)>,
    /// The last block that changed its money.
    pub changed_in: u64,
    /// When a lock last added to its claims, if the audit saw that.
    #[borsh(skip)]
    pub locked_at: Stamp,
    #[borsh(skip)]
    pub losses: Losses,
}

/// A position and the resting orders in its market.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Holding {
    pub market: MarketId,
    pub size: Size,
    pub bids: Size,
    pub asks: Size,
    pub cost: Wide,
    /// Funding accrued to the account is this, less its size times the market's index.
    pub funding_basis: Wide,
}

/// A claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Held {
    pub lien: LienId,
    pub asset: AssetId,
    pub amount: Amount,
    pub expiry: Height,
}

impl Holding {
    /// The larger of the positions left by all bids filling, and by all asks.
    pub fn exposure(&self) -> Wide {
        let size = wide(self.size);
        (size + wide(self.bids)).abs().max((size - wide(self.asks)).abs())
    }

    pub fn is_empty(&self) -> bool {
        self.exposure() == ZERO && self.cost == ZERO && self.funding_basis == ZERO
    }
}

impl From<&Claim> for Held {
    fn from(&Claim { lien, asset, amount, expiry, .. }: &Claim) -> Self {
        Self { lien, asset, amount, expiry }
    }
}

impl Book {
    pub fn is_empty(&self) -> bool {
        self.cash == ZERO
            && self.holdings.is_empty()
            && self.claims.is_empty()
            && self.seizures.is_empty()
    }

    pub fn holding(&self, market: MarketId) -> Holding {
        let place = self.holdings.binary_search_by_key(&market, |it| it.market);
        place.map_or(Holding { market, ..Holding::default() }, |place| self.holdings[place])
    }

    pub fn positions(&self) -> impl Iterator<Item = &Holding> {
        self.holdings.iter().filter(|holding| holding.size != Size::ZERO)
    }

    /// Every price that its positions, claims and seizures depend on.
    pub fn prices(&self) -> impl Iterator<Item = Priced> {
        let seized = self.seizures.iter().map(|(seizure, _)| seizure.asset);
        let assets = self.claims.iter().map(|claim| claim.asset).chain(seized);
        let markets = self.positions().map(|it| Priced::Market { market: it.market });
        markets.chain(assets.map(|asset| Priced::Asset { asset }))
    }

    /// Whether it has a seizure of which the audit cannot tell if it may be late.
    pub fn is_uncertain(&self) -> bool {
        self.seizures.iter().any(|(_, expiry)| *expiry == UNKNOWN_EXPIRY)
    }

    pub fn is_short_of(&self, priced: Priced) -> bool {
        self.positions()
            .any(|it| priced == Priced::Market { market: it.market } && it.size < Size::ZERO)
    }

    pub fn has_positions(&self) -> bool {
        self.positions().next().is_some()
    }

    pub fn claim(&self, lien: LienId) -> Option<Held> {
        self.claims.get(lien)
    }

    /// All that it claims of an asset.
    pub fn units(&self, asset: AssetId) -> Amount {
        let claims = self.claims.iter().filter(|it| it.asset == asset);
        Amount(claims.fold(0, |sum: u64, it| sum.saturating_add(it.amount.0)))
    }

    /// How many micro-dollars the venue's rounding, term by term, may differ from the model's.
    pub fn rounding(&self) -> Wide {
        Wide(2 * (1 + self.holdings.len() + self.claims.len() + self.seizures.len()) as i128)
    }
}
