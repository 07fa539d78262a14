//! What is supposed to happen.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use wire::*;

use crate::{ACCOUNTS_MAX, ACCOUNTS_USUAL};

/// Lapsed accounts pile up behind a dark ledger, so at full size six hours take minutes to run.
const DURATION_MAX: Span = Span::hours(2);
const OPERATIONS_MAX: usize = 16;

/// Everything begins at once. Traders do nothing, and the prices that are not named stand still.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    /// The move in every market that `prices` does not name, such as `-12%`.
    #[schema(value_type = Option<String>)]
    pub markets: Option<Move>,
    /// Moves by the name of a market or an asset, such as `-30%`, or `90000` for a new price.
    #[schema(value_type = BTreeMap<String, String>)]
    pub prices: BTreeMap<String, Move>,
    /// How long prices take to get there, in a straight line. They jump unless this is given.
    pub over: Span,
    /// For how long no proofs pass to or from a collateral ledger, by its name. Its liens go on ageing.
    pub dark: BTreeMap<String, Span>,
    /// Whether every open order is cancelled first, so that liquidations find empty books.
    pub cancel_orders: bool,
    /// What the venue's operators do first.
    pub operations: Vec<Operation>,
    /// The most accounts to list. 20 unless given.
    pub limit: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub enum Move {
    /// A rise or fall, in percent.
    By(Rate),
    To(Price),
}

/// Where one price starts and ends.
#[derive(Clone, Copy)]
pub(crate) struct Path {
    pub of: Priced,
    from: Price,
    to: Price,
}

impl Default for Scenario {
    fn default() -> Self {
        let (prices, dark, operations) = Default::default();
        let (markets, over, cancel_orders, limit) = (None, Span(0), false, ACCOUNTS_USUAL);
        Self { markets, prices, over, dark, cancel_orders, operations, limit }
    }
}

impl Scenario {
    /// The checks that need no state.
    pub fn check(&self) -> Result<(), Refusal> {
        Refusal::unless_within("accounts in a list", self.limit, ACCOUNTS_MAX)?;
        Refusal::unless_within("operations", self.operations.len(), OPERATIONS_MAX)?;
        let is_one_price = matches!(self.markets, Some(Move::To(_)));
        Refusal::unless(!is_one_price, "give the move in all markets in percent, such as -12%")?;
        let cause = format_args!("a scenario can last at most {DURATION_MAX}");
        Refusal::unless(self.duration() <= DURATION_MAX, cause)
    }

    /// Until the last price has moved and the last ledger is back.
    pub(crate) fn duration(&self) -> Span {
        self.dark.values().copied().fold(self.over, Span::max)
    }

    /// The prices that the reporters send. One that is too old stays so, unless it is moved.
    pub(crate) fn paths(&self, listings: &Listings) -> Result<Vec<Path>, Refusal> {
        let names = || prices(listings).map(|(name, ..)| name);
        for name in self.prices.keys() {
            if !names().any(|it| it.eq_ignore_ascii_case(name)) {
                return Err(unknown("market or asset", name, names()));
            }
        }
        let path = |(name, of, price, doubt): (&str, _, _, _)| {
            let named = self.prices.iter().find(|(it, _)| it.eq_ignore_ascii_case(name));
            let general = self.markets.filter(|_| matches!(of, Priced::Market { .. }));
            let from =
                if let Some(Doubt::Suspect { reported }) = doubt { Some(reported) } else { price };
            let to = match named.map(|(_, it)| *it).or(general) {
                None => from.filter(|_| doubt != Some(Doubt::Old))?,
                Some(Move::To(price)) => price,
                Some(Move::By(percent)) => {
                    between(from?, Price::ZERO, -percent.wide(), 100 * MICRO)
                }
            };
            Some(Path { of, from: from.unwrap_or(to), to })
        };
        Ok(prices(listings).filter_map(path).collect())
    }

    /// For how long each ledger of `deployment` is dark, by its id.
    pub(crate) fn darkness(&self, deployment: &Deployment) -> Result<Vec<Option<Span>>, Refusal> {
        let mut spans = vec![None; deployment.ledgers.len()];
        for (name, span) in &self.dark {
            let homes = deployment.ledgers[1..].iter().map(|it| it.name.as_str());
            let id = deployment.ledger_named(name).filter(|id| *id != LedgerId::VENUE);
            spans[id.ok_or_else(|| unknown("collateral ledger", name, homes))?.index()] =
                Some(*span);
        }
        Ok(spans)
    }
}

impl Path {
    /// The price after `passed` of a move that takes `over`.
    pub fn at(self, passed: Span, over: Span) -> Price {
        if passed >= over {
            self.to
        } else {
            between(self.from, self.to, passed.0.into(), over.0.into())
        }
    }
}

/// `part` ÷ `whole` of the way from one price to another, within the range that can be reported.
fn between(from: Price, to: Price, part: i128, whole: i128) -> Price {
    let price = from.wide() + (to.wide() - from.wide()).saturating_mul(part) / whole;
    Price(price.clamp(1, Price::MAX.wide()) as u64)
}

/// Each market and then each asset, with its name, its price and any doubt about that.
pub(crate) fn prices(
    listings: &Listings,
) -> impl Iterator<Item = (&str, Priced, Option<Price>, Option<Doubt>)> {
    let markets = listings.markets.iter().map(|ListedMarket { market, mark, doubt, .. }| {
        (market.name.as_str(), Priced::Market { market: market.id }, *mark, *doubt)
    });
    markets.chain(listings.assets.iter().map(|ListedAsset { asset, price, doubt, .. }| {
        (asset.name.as_str(), Priced::Asset { asset: asset.id }, *price, *doubt)
    }))
}

fn unknown<'a>(kind: &str, name: &str, known: impl Iterator<Item = &'a str>) -> Refusal {
    let known = Vec::from_iter(known).join(", ");
    Refusal::invalid(format_args!("there is no {kind} \"{name:.40}\"; choose from {known}"))
}

impl FromStr for Move {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let found = match text.strip_suffix('%') {
            Some(percent) => percent.trim_start_matches('+').parse().ok().map(Self::By),
            None => text.parse().ok().map(Self::To),
        };
        let is_sound = |it: &Self| match *it {
            Self::By(percent) => percent > Rate::whole(-100),
            Self::To(price) => (Price(1)..=Price::MAX).contains(&price),
        };
        let expected = "a change above -100%, such as -12%, nor a price, such as 90000";
        found.filter(is_sound).ok_or_else(|| format!("\"{text:.40}\" is neither {expected}"))
    }
}

impl fmt::Display for Move {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::By(percent) => write!(f, "{percent}%"),
            Self::To(price) => price.fmt(f),
        }
    }
}

impl From<Move> for String {
    fn from(value: Move) -> Self {
        value.to_string()
    }
}

impl TryFrom<String> for Move {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}
