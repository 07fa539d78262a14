//! What an owner may choose about its account at the venue, from version 4.

use crate::derives::*;
use crate::*;

/// The highest level of a margin call, as a multiple of maintenance margin.
pub const MARGIN_CALL_LEVEL_MAX: Rate = Rate::whole(100);
/// How soon a margin call is made again, if the account is still under its level or falls under it again.
pub const MARGIN_CALL_INTERVAL: Span = Span::seconds(60);

/// One choice. `None` restores the default.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum Preference {
    /// New risk, releases and payouts need this `rate` of initial margin in `market`, which is one over
    /// the leverage. Breaches and lapses keep the market's own rates.
    InitialMargin { market: MarketId, rate: Option<Rate> },
    /// The account gets a margin call when its equity is under `level` times its maintenance margin.
    MarginCall { level: Option<Rate> },
    /// Debts are seized from `asset` before any other claim that still backs new risk.
    SeizeFirst { asset: Option<AssetId> },
}

/// All of an account's choices. They end when it holds and owes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Preferences {
    /// In order of market.
    pub initial_margins: Vec<ChosenMargin>,
    pub margin_call: Option<Rate>,
    pub seize_first: Option<AssetId>,
}

/// The initial margin that an account has chosen for a market. The market's own applies if it is higher.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct ChosenMargin {
    pub market: MarketId,
    pub rate: Rate,
}

impl Preference {
    /// The choice that restores the default in its place.
    pub fn reset(self) -> Self {
        match self {
            Self::InitialMargin { market, .. } => Self::InitialMargin { market, rate: None },
            Self::MarginCall { .. } => Self::MarginCall { level: None },
            Self::SeizeFirst { .. } => Self::SeizeFirst { asset: None },
        }
    }

    /// Whether an agent may choose it for the owner.
    pub fn is_for_agents(&self) -> bool {
        matches!(self, Self::InitialMargin { .. })
    }
}

impl Preferences {
    pub const NONE: Self = Self { initial_margins: vec![], margin_call: None, seize_first: None };

    pub fn initial_margin(&self, market: MarketId) -> Option<Rate> {
        self.place_of(market).ok().map(|place| self.initial_margins[place].rate)
    }

    pub fn set(&mut self, preference: Preference) {
        match preference {
            Preference::MarginCall { level } => self.margin_call = level,
            Preference::SeizeFirst { asset } => self.seize_first = asset,
            Preference::InitialMargin { market, rate } => {
                let old = self.place_of(market).map_or_else(|at| at..at, |at| at..at + 1);
                self.initial_margins.splice(old, rate.map(|rate| ChosenMargin { market, rate }));
            }
        }
    }

    /// Those that are not the default.
    pub fn choices(&self) -> impl Iterator<Item = Preference> {
        let margins = self.initial_margins.iter();
        (margins.map(|it| Preference::InitialMargin { market: it.market, rate: Some(it.rate) }))
            .chain(self.margin_call.map(|it| Preference::MarginCall { level: Some(it) }))
            .chain(self.seize_first.map(|it| Preference::SeizeFirst { asset: Some(it) }))
    }

    fn place_of(&self, market: MarketId) -> Result<usize, usize> {
        self.initial_margins.binary_search_by_key(&market, |it| it.market)
    }
}
