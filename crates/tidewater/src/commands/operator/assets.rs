//! An asset as its own ledger's operators see it. They choose its issuer, and can replace it while
//! the venue is down.

use client::{Client, Ledger};
use wire::{Asset, Key, Refusal};

use super::catalog::Catalog;
use crate::failure::Outcome;
use crate::target::unknown;

/// The asset `name` as the collateral ledger `home` has it.
pub async fn held(home: &Ledger, name: &str) -> Outcome<Asset> {
    let assets = Vec::from_iter(home.supply().await?.value.into_iter().map(|it| it.asset));
    let asset = assets.iter().find(|asset| asset.name.eq_ignore_ascii_case(name)).cloned();
    asset.ok_or_else(|| unknown("unknown_asset", "asset", name, assets.iter().map(|it| &*it.name)))
}

/// The asset `name` that the venue has listed for `home`, to be minted by `issuer`.
pub async fn new(client: &Client, home: &Ledger, name: &str, issuer: Key) -> Outcome<Asset> {
    let listed = Catalog::from(client.venue().listings().await?.value).asset(name)?.clone();
    let is_new = home.supply().await?.value.iter().all(|it| it.asset.id != listed.id);
    Refusal::unless(listed.ledger == home.id(), format_args!("{name} lives on another ledger"))
        .and(Refusal::unless(is_new, format_args!("{} has {name} already", home.name())))
        .map_err(operations::Error::Invalid)?;
    Ok(Asset { issuer, ..listed })
}
