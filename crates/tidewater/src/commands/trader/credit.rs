//! What collateral counts for at the venue.

use wire::{Claim, ListedAsset, MICRO, Price, Rate, Stage, Usd};

/// The credit that a whole unit gives, in micro-dollars, if it gives any.
pub fn credit_each(ListedAsset { asset, price, .. }: &ListedAsset) -> Option<i128> {
    let price = price.filter(|it| *it <= Price::MAX && asset.haircut >= Rate::ZERO)?;
    Some(price.wide() * (MICRO - asset.haircut.wide()) / MICRO).filter(|it| *it > 0)
}

/// The credit that the venue does not show after its own power cut, but counts against liquidation.
pub fn withheld_credit(claims: impl Iterator<Item = Claim>, assets: &[ListedAsset]) -> Usd {
    let credit = |it: Claim| {
        let listed = assets.iter().find(|listed| listed.asset.id == it.asset)?;
        Some(Usd(it.amount.wide() * credit_each(listed)? / MICRO))
    };
    claims
        .filter(|it| it.stage == Stage::Expiring && it.credit == Usd::ZERO)
        .filter_map(credit)
        .sum()
}
