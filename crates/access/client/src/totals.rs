//! An owner's collateral, added up for each asset.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use wire::{Amount, AssetId, Usd};

use crate::Whereabouts;

/// A sum is `None` if the ledger that knows it did not answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AssetTotals {
    pub asset: AssetId,
    pub liens: u64,
    pub free: Option<Amount>,
    pub locked: Option<Amount>,
    pub claimed: Option<Amount>,
    pub credit: Option<Usd>,
}

impl Whereabouts {
    pub(crate) fn add_up(&self) -> Vec<AssetTotals> {
        let at_venue = self.margin.is_some();
        let empty = |asset, at_home: bool| AssetTotals {
            asset,
            liens: 0,
            free: at_home.then_some(Amount::ZERO),
            locked: at_home.then_some(Amount::ZERO),
            claimed: at_venue.then_some(Amount::ZERO),
            credit: at_venue.then_some(Usd::ZERO),
        };
        let free =
            |it: &wire::Balance| AssetTotals { free: Some(it.free), ..empty(it.asset, true) };
        let mut totals: BTreeMap<_, _> = self.free.iter().map(|it| (it.asset, free(it))).collect();
        for it in &self.liens {
            let at_home =
                self.ledgers.iter().any(|of| of.ledger == it.id.ledger && of.at.is_some());
            let sum = totals.entry(it.asset).or_insert_with(|| empty(it.asset, at_home));
            sum.liens += 1;
            if let Some(lien) = it.lien {
                sum.locked =
                    sum.locked.map(|locked| Amount(locked.0.saturating_add(lien.remaining.0)));
            }
            if let Some(claim) = it.claim {
                sum.claimed =
                    sum.claimed.map(|claimed| Amount(claimed.0.saturating_add(claim.amount.0)));
                sum.credit = sum.credit.map(|credit| Usd(credit.0.saturating_add(claim.credit.0)));
            }
        }
        totals.into_values().collect()
    }
}
