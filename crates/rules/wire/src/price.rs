//! How far the venue relies on a price, and prices that are finer than a micro-dollar.

use std::fmt;

use crate::derives::*;
use crate::text::written_as_text;
use crate::*;

/// Something that has a price.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum Priced {
    Market { market: MarketId },
    Asset { asset: AssetId },
}

/// Why nothing fills, is seized or is paid out at a price.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Doubt {
    /// Its reporters have not agreed on it for longer than `price_age_max`.
    Old,
    /// The operators have halted its market.
    Halted,
    /// It is reported at over twice, or under half, a price that was accepted lately.
    Suspect { reported: Price },
    /// It is an asset whose gate holds only this share of what is owed. Its price is neither old nor suspect.
    ReserveShort { backed: Rate },
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Old => write!(f, "too old"),
            Self::Halted => write!(f, "halted"),
            Self::Suspect { reported } => write!(f, "suspect, at {reported}"),
            Self::ReserveShort { backed } => {
                write!(f, "in doubt, since its reserve holds only {backed} of each unit")
            }
        }
    }
}

impl Listings {
    /// Each price that is suspect: its name, what it is of, and what is reported.
    pub fn suspects(&self) -> impl Iterator<Item = (&str, Priced, Price)> {
        let markets = (self.markets.iter())
            .map(|it| (&*it.market.name, Priced::Market { market: it.market.id }, it.doubt));
        let assets = (self.assets.iter())
            .map(|it| (&*it.asset.name, Priced::Asset { asset: it.asset.id }, it.doubt));
        markets.chain(assets).filter_map(|(name, of, doubt)| match doubt? {
            Doubt::Suspect { reported } => Some((name, of, reported)),
            Doubt::Old | Doubt::Halted | Doubt::ReserveShort { .. } => None,
        })
    }
}

/// Dollars for one contract, to 18 decimals. It may be negative.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct FinePrice(pub i128);

impl FinePrice {
    /// Its units in one unit of a [`Price`].
    pub const PER_MICRO: i128 = MICRO * MICRO;
    const DECIMALS: usize = 18;
}

impl From<Price> for FinePrice {
    fn from(price: Price) -> Self {
        Self(price.wide() * Self::PER_MICRO)
    }
}

impl fmt::Display for FinePrice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let digits = format!("{:0>1$}", self.0.unsigned_abs(), Self::DECIMALS + 1);
        let (whole, fraction) = digits.split_at(digits.len() - Self::DECIMALS);
        let text = format!("{}{whole}.{fraction}", if self.0 < 0 { "-" } else { "" });
        f.pad(text.trim_end_matches('0').trim_end_matches('.'))
    }
}

impl std::str::FromStr for FinePrice {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        crate::number::parse_decimal(text, Self::DECIMALS, "a number with at most 18 decimals")
            .map(Self)
    }
}

written_as_text!(FinePrice, r"^-?[0-9]+(\.[0-9]{1,18})?$", "Dollars for one contract.");

/// The price at which a sweep closes a bankrupt account's position in `market`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Anchor {
    pub market: MarketId,
    pub price: FinePrice,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fine_prices_read_back_as_written() {
        for (text, units) in [("0", 0), ("-0.000000000000000001", -1), ("10", 10_i128.pow(19))] {
            assert_eq!(text.parse(), Ok(FinePrice(units)));
            assert_eq!(FinePrice(units).to_string(), text);
        }
        assert_eq!(FinePrice::from(Price(1_500_000)).to_string(), "1.5");
    }
}
