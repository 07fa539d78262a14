//! The certified records of balances and liens, read from the rows that a cut has encoded.

use std::io;

use certified::{AssetSupply, Draft, Source};
use wire::{Amount, AssetId, Key, Lien, Supply};

pub(crate) const SOURCES: &[Source] =
    &[Source { table: 0, read: read_balance }, Source { table: 2, read: read_lien }];

fn read_balance(_: u32, row: &[u8], draft: &mut Draft) -> io::Result<()> {
    let entry: Option<((Key, AssetId), Amount)> = borsh::from_slice(row)?;
    entry.into_iter().for_each(|((owner, asset), free)| draft.balance(owner, asset, free));
    Ok(())
}

fn read_lien(_: u32, row: &[u8], draft: &mut Draft) -> io::Result<()> {
    let entry: Option<(u64, Lien)> = borsh::from_slice(row)?;
    entry.into_iter().for_each(|(_, lien)| draft.lien(&lien));
    Ok(())
}

pub(crate) fn supply(&Supply { ref asset, free, locked, pool, .. }: &Supply) -> AssetSupply {
    AssetSupply { asset: asset.id, free, locked, pool }
}
