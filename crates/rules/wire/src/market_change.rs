//! Many listings, changes of terms and halts in one proposal.

use crate::derives::*;
use crate::*;

/// The most changes in one proposal, which three operators must each read.
pub const MARKET_CHANGES_MAX: usize = 256;

/// One part of an [`Operation::SetMarkets`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum MarketChange {
    Terms { market: Market },
    Status { market: MarketId, status: MarketStatus },
}

impl MarketChange {
    /// The operation that does the same alone. A block's events record it as that.
    pub fn operation(&self) -> Operation {
        match self.clone() {
            Self::Terms { market } => Operation::SetMarket { market },
            Self::Status { market, status } => Operation::SetMarketStatus { market, status },
        }
    }
}

/// Refuses a list that is empty or past its limit.
pub fn check_market_changes(changes: &[MarketChange]) -> Result<(), Refusal> {
    Refusal::unless(!changes.is_empty(), "the list of changes is empty")?;
    Refusal::unless_within("changes to markets", changes.len(), MARKET_CHANGES_MAX)
}
