//! An asset as its own ledger's operators see it. They choose its issuer, and can replace it while
//! the venue is down.

use client::{Client, Ledger};
use futures::future::try_join_all;
use operations::repair::End;
use wire::{Asset, Key, LedgerId, Refusal, Supply};

use super::catalog::Catalog;
use super::changes::require;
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
    let is_home = listed.ledger == home.id();
    require(Refusal::unless(is_home, format_args!("{name} lives on another ledger")))?;
    require(Refusal::unless(is_new, format_args!("{} has {name} already", home.name())))?;
    Ok(Asset { issuer, ..listed })
}

/// Fails if `ledger` would record a change from `old` to `new` that only another ledger can make.
pub async fn require_obeyed(client: &Client, ledger: &Ledger, old: &Asset, new: &Asset) -> Outcome {
    let Asset { name, issuer, .. } = new;
    if ledger.id() != LedgerId::VENUE {
        let venue = client.venue().name();
        let cause = format_args!(
            "only the issuer of {name} is set here; propose its other terms on {venue}"
        );
        return require(Refusal::unless(*new == Asset { issuer: *issuer, ..old.clone() }, cause));
    }
    if *issuer == old.issuer {
        return Ok(());
    }
    let home = client.ledger(new.ledger)?;
    let cause =
        format_args!("only {} can replace the issuer of {name}; propose it there", home.name());
    require(Refusal::unless(held(home, name).await?.issuer == *issuer, cause))
}

/// Fails if the venue could not use a new `asset`, or would take another for it. Proofs name assets
/// by number, and a venue that was restored gives out the numbers that it has forgotten again.
pub async fn require_listable(client: &Client, asset: &Asset) -> Outcome {
    let Asset { id, name, .. } = asset;
    let [venue, home] = End::both(client.venue(), client.ledger(asset.ledger)?).await?;
    let home_name = home.ledger.name();
    require(Refusal::unless(!venue.link.retired, format_args!("{home_name} is retired")))?;
    let would_replay = venue.link.frozen.is_none() && venue.link.bound.is_none_or(|it| !it.fresh);
    let may_hold_it = |it: &&Ledger| {
        it.id() == asset.ledger
            || !venue.view.restores.is_empty() && !venue.view.has_retired(it.id())
    };
    let homes = Vec::from_iter(client.ledgers()[1..].iter().filter(may_hold_it));
    let supplies = try_join_all(homes.iter().map(|it| it.supply())).await?;
    let held = homes
        .iter()
        .zip(&supplies)
        .flat_map(|(it, all)| all.value.iter().map(move |supply| (it, supply)));
    for (holder, Supply { asset: held, .. }) in held {
        let (is_same, held_name, held_id, holder_name) =
            (held.id == *id, &held.name, held.id, holder.name());
        let is_it = holder.id() == asset.ledger && held_name.eq_ignore_ascii_case(name);
        let misnumbered = format_args!(
            "{name} would be asset {id}, but {holder_name} holds {held_name} as asset {held_id}; list \
             assets in their old order"
        );
        require(Refusal::unless(is_same == is_it, misnumbered))?;
        let open = format_args!("old proofs of {name} could count again; suspend the link first");
        require(Refusal::unless(!(is_same && would_replay), open))?;
    }
    Ok(())
}
