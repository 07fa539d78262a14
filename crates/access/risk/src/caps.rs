//! Exposure against each of the venue's caps.

use client::{At, Ledger};
use serde::Serialize;
use utoipa::ToSchema;
use wire::*;

use crate::ratio;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct Cap {
    pub kind: CapKind,
    /// The market or asset, or none for the fund's cap on all markets.
    pub name: Option<String>,
    /// In the unit that `kind` gives.
    pub used: Usd,
    pub cap: Usd,
    /// `used` ÷ `cap`, and 1 for a cap of nothing.
    pub share: Rate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CapKind {
    /// The units of an asset that the venue counts, with its holders' reserves.
    Supply,
    /// The units that have left a pool, of what may leave in an hour.
    Outflow,
    /// The contracts that a market's longs hold.
    OpenInterest,
    /// The dollars of positions that the insurance fund has taken over in this settlement interval.
    FundRisk,
}

/// Every cap, fullest first.
pub async fn caps(venue: &Ledger) -> client::Result<At<Vec<Cap>>> {
    let (At { at, value: risk }, listings) = tokio::try_join!(venue.risk(), venue.listings())?;
    let (listings, mut caps) = (listings.value, vec![]);
    let mut add = |kind, name: Option<&String>, used: i128, cap: i128| {
        let share = ratio(used, cap).unwrap_or(Rate::ONE);
        caps.push(Cap { kind, name: name.cloned(), used: Usd(used), cap: Usd(cap), share });
    };
    for (asset, listed) in risk.assets.iter().zip(&listings.assets) {
        let (name, cap) = (Some(&listed.asset.name), asset.supply_cap.wide());
        // A cap that was lowered can be less than what is held.
        let held = asset.claimed.wide() + asset.pool.wide() + asset.seizures_in_flight.wide();
        add(CapKind::Supply, name, held.max(cap - asset.room.wide()), cap);
        let limit = asset.outflow_limit.wide();
        add(CapKind::Outflow, name, (limit - asset.outflow_available.wide()).max(0), limit);
    }
    let of_fund = |share: Rate| risk.fund_value.0.max(0) * share.wide() / MICRO;
    for listed in listings.markets.iter().filter(|it| it.status != MarketStatus::Delisted) {
        let (name, cap) = (Some(&listed.market.name), listed.market.open_interest_cap);
        add(CapKind::OpenInterest, name, listed.open_interest.wide(), cap.wide());
        add(CapKind::FundRisk, name, listed.fund_risk.0, of_fund(listings.terms.fund_risk_cap));
    }
    let in_all = listings.markets.iter().map(|it| it.fund_risk.0).sum();
    add(CapKind::FundRisk, None, in_all, of_fund(listings.fund_total_cap));
    caps.sort_by_key(|it| std::cmp::Reverse(it.share));
    Ok(At { at, value: caps })
}
