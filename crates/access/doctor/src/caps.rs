//! How much of each supply cap winners would bear, if its asset collapsed.
//!
//! It is a choice of the operators and no fault, so it is not a finding.

use std::fmt;

use serde::Serialize;
use wire::*;

use super::Facts;

/// A supply cap that is worth more than the insurance fund.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct UncoveredCap {
    pub asset: String,
    /// The cap's units at their present price.
    pub cap_value: Usd,
    /// What is left of that after the whole fund.
    pub winners_bear: Usd,
}

impl fmt::Display for UncoveredCap {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { asset, cap_value, winners_bear } = self;
        write!(
            f,
            "a collapse of {asset} can cost its supply cap, now worth ${cap_value}, and winners would \
             bear ${winners_bear} of that"
        )
    }
}

impl Facts {
    pub fn uncovered_caps(&self) -> Vec<UncoveredCap> {
        let Some((risk, listings)) = self.risk.as_ref().zip(self.listings.as_ref()) else {
            return vec![];
        };
        let uncovered = |(limits, listed): (&AssetRisk, &ListedAsset)| {
            let price = listed.price.filter(|_| !self.has_left(listed.asset.ledger))?;
            let cap_value = Usd(limits.supply_cap.wide().saturating_mul(price.wide()) / MICRO);
            let winners_bear = cap_value - risk.fund_value.max(Usd::ZERO);
            let asset = listed.asset.name.clone();
            (winners_bear > Usd::ZERO).then_some(UncoveredCap { asset, cap_value, winners_bear })
        };
        risk.assets.iter().zip(&listings.assets).filter_map(uncovered).collect()
    }
}
