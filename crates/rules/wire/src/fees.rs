//! Fee tiers, and the trading volume that earns them.

use crate::derives::*;
use crate::*;

/// The most tiers. Every fill looks through them.
pub const FEE_TIERS_MAX: usize = 16;
/// Volume is counted in periods this long, which start at multiples of it since 1970.
pub const VOLUME_PERIOD: Span = Span::hours(14 * 24);

/// Lower fees for accounts that have traded `volume`. A market's own fee applies if it is lower.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FeeTier {
    pub volume: Usd,
    pub taker_fee: Rate,
    /// Negative for a rebate, which is never more than the fee that the fill's taker pays.
    pub maker_fee: Rate,
}

/// The value that an account's orders have traded. The larger of the two decides its tier.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Volume {
    pub this_period: Usd,
    pub last_period: Usd,
}

/// Checks a whole schedule, which may be empty.
pub fn check_fee_tiers(tiers: &[FeeTier]) -> Result<(), Refusal> {
    Refusal::unless_within("fee tiers", tiers.len(), FEE_TIERS_MAX)?;
    let is_sound = |tier: &FeeTier| {
        tier.volume >= Usd::ZERO
            && is_share(&tier.taker_fee)
            && is_share(&Rate(tier.maker_fee.0.saturating_abs()))
    };
    Refusal::unless(
        tiers.iter().all(is_sound),
        "a tier needs a volume of 0 or more, a taker fee from 0 to below 1, and a maker fee between -1 and 1",
    )?;
    let improves = |low: &FeeTier, high: &FeeTier| {
        low.volume < high.volume
            && low.taker_fee >= high.taker_fee
            && low.maker_fee >= high.maker_fee
    };
    Refusal::unless(
        tiers.is_sorted_by(improves),
        "each tier needs more volume than the one before, and fees that are no higher",
    )
}

impl std::fmt::Display for FeeTier {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}:{}:{}", self.volume, self.taker_fee, self.maker_fee)
    }
}

/// Written `VOLUME:TAKER_FEE:MAKER_FEE`.
impl std::str::FromStr for FeeTier {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let [volume, taker, maker] = text.split(':').collect::<Vec<_>>()[..] else {
            return Err(ParseError::new(text, "a tier such as 5000000:0.0004:-0.00001"));
        };
        Ok(Self { volume: volume.parse()?, taker_fee: taker.parse()?, maker_fee: maker.parse()? })
    }
}
