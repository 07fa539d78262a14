//! Which terms version 1 accepted. Its logs replay by these, whatever later versions allow.

use crate::listing::{check_name, is_share};
use crate::proof::check_keys;
use crate::*;

pub fn check_market(market: &Market) -> Result<(), Refusal> {
    check_name(&market.name)?;
    let rule = |holds, text| Refusal::unless(holds, format_args!("{}: {text}", market.name));
    let (initial, maintenance) = (market.initial_margin, market.maintenance_margin);
    rule(market.id.index() < MARKETS_MAX, "the id must be below 1024")?;
    rule((Price(1)..=Price::MAX).contains(&market.tick), "the tick is out of range")?;
    rule((Size(1)..=Size::MAX).contains(&market.lot), "the lot is out of range")?;
    rule(
        market.tick.wide() * market.lot.wide() % MICRO == 0,
        "tick × lot must be whole micro-dollars",
    )?;
    rule((Size::ZERO..=Size::MAX).contains(&market.open_interest_cap), "the cap is out of range")?;
    rule(
        Rate::ZERO < maintenance && maintenance < initial,
        "need 0 < maintenance < initial margin",
    )?;
    rule(initial <= Rate::ONE, "initial margin must be at most 1")?;
    rule(
        [market.band, market.taker_fee, market.maker_fee].iter().all(is_share),
        "the band and fees must be from 0 to below 1",
    )
}

pub fn check_asset(asset: &Asset) -> Result<(), Refusal> {
    check_name(&asset.name)?;
    let rule = |holds, text| Refusal::unless(holds, format_args!("{}: {text}", asset.name));
    rule(asset.id.index() < ASSETS_MAX, "the id must be below 1024")?;
    rule(asset.ledger != LedgerId::VENUE, "assets live on collateral ledgers")?;
    rule(!asset.issuer.is_weak(), "the issuer's key is weak")?;
    rule(is_share(&asset.haircut), "the haircut must be from 0 to below 1")?;
    let fee_covered = (Rate::ZERO..=asset.haircut).contains(&asset.conversion_fee);
    rule(fee_covered, "the conversion fee must be from 0 to the haircut")
}

pub fn check_terms(terms: &VenueTerms) -> Result<(), Refusal> {
    Refusal::unless(
        (1..=15).contains(&terms.reporters.len()),
        "the venue needs 1 to 15 reporters",
    )?;
    check_keys(&terms.reporters)?;
    let shares = [terms.withdrawal_margin, terms.liquidation_fee, terms.fund_risk_cap];
    Refusal::unless(shares.iter().all(is_share), "the venue's rates must be from 0 to below 1")?;
    Refusal::unless(terms.order_value_min >= Usd::ZERO, "order_value_min is negative")?;
    let shortest = terms.price_age_max.min(terms.settlement_interval);
    Refusal::unless(shortest >= Span::seconds(1), "the venue's intervals must be at least 1s")
}
