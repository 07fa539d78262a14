//! Markets, assets and the venue's parameters.

use crate::derives::*;
use crate::*;

/// The most markets that the venue lists.
pub const MARKETS_MAX: usize = 1_024;
/// The most assets in a deployment.
pub const ASSETS_MAX: usize = 1_024;

/// The most that `price_age_max` may be. An older price is no guide to margin.
const PRICE_AGE_LIMIT: Span = Span::hours(24);
/// The most that `settlement_interval` may be, which is as long as a lien can last.
const SETTLEMENT_LIMIT: Span = LIEN_LIFE_MAX;
/// The most that `order_value_min` may be.
const ORDER_VALUE_LIMIT: Usd = Usd::whole(1_000_000);

/// A perpetual market's terms.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Market {
    pub id: MarketId,
    pub name: String,
    /// Prices are multiples of this. `tick` × `lot` is a whole number of micro-dollars.
    pub tick: Price,
    /// Sizes are multiples of this.
    pub lot: Size,
    pub initial_margin: Rate,
    pub maintenance_margin: Rate,
    /// The most that all longs together may hold.
    pub open_interest_cap: Size,
    /// How far from the mark a fill may be.
    pub band: Rate,
    pub taker_fee: Rate,
    pub maker_fee: Rate,
}

/// What the operators allow in a market.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MarketStatus {
    #[default]
    Open,
    /// A fill must reduce the positions of both sides.
    ReduceOnly,
    /// Its price counts as missing, so nothing fills.
    Halted,
    /// Its positions have closed at a final price, or are about to.
    Delisted,
}

/// A collateral asset's terms.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Asset {
    pub id: AssetId,
    pub name: String,
    /// The one ledger that is trusted for this asset.
    pub ledger: LedgerId,
    /// The key that may mint it.
    pub issuer: Key,
    /// The share of its value that gives no credit.
    pub haircut: Rate,
    /// The share of its value that a seizure keeps for the cost of selling it.
    pub conversion_fee: Rate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MarketPrice {
    pub market: MarketId,
    pub price: Price,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AssetPrice {
    pub asset: AssetId,
    pub price: Price,
}

/// The venue's rules that are not particular to one market.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct VenueTerms {
    /// A price needs reports from a majority of these keys, and is their median.
    pub reporters: Vec<Key>,
    pub price_age_max: Span,
    /// How often funding is paid and debts are settled.
    pub settlement_interval: Span,
    pub order_value_min: Usd,
    /// The share of notional that a release or payout must leave covered.
    pub withdrawal_margin: Rate,
    pub liquidation_fee: Rate,
    /// The share of its value that the fund may put at risk in one market in one interval.
    pub fund_risk_cap: Rate,
}

impl Default for VenueTerms {
    fn default() -> Self {
        Self {
            reporters: vec![],
            price_age_max: Span::seconds(10),
            settlement_interval: Span::hours(1),
            order_value_min: Usd::whole(10),
            withdrawal_margin: Rate(100_000),
            liquidation_fee: Rate(10_000),
            fund_risk_cap: Rate(100_000),
        }
    }
}

impl Market {
    /// A market on the middle tier (10% initial and 5% maintenance margin) with the usual fees.
    pub fn standard(id: MarketId, name: &str) -> Self {
        Self {
            id,
            name: name.to_owned(),
            tick: Price(10_000),
            lot: Size(1_000),
            initial_margin: Rate(100_000),
            maintenance_margin: Rate(50_000),
            open_interest_cap: Size::whole(1_000_000_000),
            band: Rate(50_000),
            taker_fee: Rate(450),
            maker_fee: Rate(150),
        }
    }

    pub fn check(&self) -> Result<(), Refusal> {
        check_name(&self.name)?;
        let rule = |holds, text| Refusal::unless(holds, format_args!("{}: {text}", self.name));
        let (initial, maintenance) = (self.initial_margin, self.maintenance_margin);
        rule(self.id.index() < MARKETS_MAX, "the id must be below 1024")?;
        rule((Price(1)..=Price::MAX).contains(&self.tick), "the tick is out of range")?;
        rule((Size(1)..=Size::MAX).contains(&self.lot), "the lot is out of range")?;
        rule(
            self.tick.wide() * self.lot.wide() % MICRO == 0,
            "tick × lot must be whole micro-dollars",
        )?;
        rule(
            (Size::ZERO..=Size::MAX).contains(&self.open_interest_cap),
            "the cap is out of range",
        )?;
        rule(
            Rate::ZERO < maintenance && maintenance < initial,
            "need 0 < maintenance < initial margin",
        )?;
        rule(initial <= Rate::ONE, "initial margin must be at most 1")?;
        rule(
            [self.band, self.taker_fee, self.maker_fee].iter().all(is_share),
            "the band and fees must be from 0 to below 1",
        )
    }
}

impl Asset {
    /// A stablecoin: a 2% haircut, and free to convert.
    pub fn stable(id: AssetId, name: &str, ledger: LedgerId, issuer: Key) -> Self {
        let (haircut, conversion_fee) = (Rate(20_000), Rate::ZERO);
        Self { id, name: name.to_owned(), ledger, issuer, haircut, conversion_fee }
    }

    /// A major volatile asset: a 20% haircut, and 2.5% to convert.
    pub fn volatile(id: AssetId, name: &str, ledger: LedgerId, issuer: Key) -> Self {
        let (haircut, conversion_fee) = (Rate(200_000), Rate(25_000));
        Self { haircut, conversion_fee, ..Self::stable(id, name, ledger, issuer) }
    }

    pub fn check(&self) -> Result<(), Refusal> {
        check_name(&self.name)?;
        let rule = |holds, text| Refusal::unless(holds, format_args!("{}: {text}", self.name));
        rule(self.id.index() < ASSETS_MAX, "the id must be below 1024")?;
        rule(self.ledger != LedgerId::VENUE, "assets live on collateral ledgers")?;
        rule(!self.issuer.is_weak(), "the issuer's key is weak")?;
        rule((Rate::ZERO..=Rate::ONE).contains(&self.haircut), "the haircut must be from 0 to 1")?;
        rule(self.conversion_fee < Rate::ONE, "the conversion fee must be below 1")?;
        let fee_covered = (Rate::ZERO..=self.haircut).contains(&self.conversion_fee);
        rule(fee_covered, "the conversion fee must be from 0 to the haircut")
    }
}

impl VenueTerms {
    /// Checks new terms under the rules of `version`.
    pub fn check_for(&self, version: Version) -> Result<(), Refusal> {
        self.check()?;
        if !version.has(Change::TermsHaveUpperBounds) {
            return Ok(());
        }
        let within = |holds, name, limit: &dyn std::fmt::Display| {
            Refusal::unless(holds, format_args!("{name} must be at most {limit}"))
        };
        within(self.price_age_max <= PRICE_AGE_LIMIT, "price_age_max", &PRICE_AGE_LIMIT)?;
        let interval = self.settlement_interval;
        within(interval <= SETTLEMENT_LIMIT, "settlement_interval", &SETTLEMENT_LIMIT)?;
        within(self.order_value_min <= ORDER_VALUE_LIMIT, "order_value_min", &ORDER_VALUE_LIMIT)
    }

    /// What every version requires. Terms that an earlier one accepted stay in force.
    pub fn check(&self) -> Result<(), Refusal> {
        Refusal::unless(
            (1..=15).contains(&self.reporters.len()),
            "the venue needs 1 to 15 reporters",
        )?;
        check_keys(&self.reporters)?;
        let shares = [self.withdrawal_margin, self.liquidation_fee, self.fund_risk_cap];
        Refusal::unless(
            shares.iter().all(is_share),
            "the venue's rates must be from 0 to below 1",
        )?;
        Refusal::unless(self.order_value_min >= Usd::ZERO, "order_value_min is negative")?;
        let shortest = self.price_age_max.min(self.settlement_interval);
        Refusal::unless(shortest >= Span::seconds(1), "the venue's intervals must be at least 1s")
    }
}

/// Checks the share of its value that the fund may put at risk in all markets together.
pub fn check_fund_cap(total: Rate) -> Result<(), Refusal> {
    Refusal::unless((Rate::ZERO..=Rate::ONE).contains(&total), "the cap must be from 0 to 1")
}

pub(crate) fn is_share(rate: &Rate) -> bool {
    (Rate::ZERO..Rate::ONE).contains(rate)
}

/// Names appear in paths, logs and exports, so they are kept plain.
pub(crate) fn check_name(name: &str) -> Result<(), Refusal> {
    let plain = name.chars().all(|c| c.is_ascii_alphanumeric() || c == '-' || c == '_');
    Refusal::unless(
        plain && name.len() <= 32 && name.starts_with(|c: char| c.is_ascii_alphabetic()),
        format_args!("the name {name:?} must be a letter and up to 31 letters, digits, - or _"),
    )
}
