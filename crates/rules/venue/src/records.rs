//! The certified records of accounts, claims and seizures, read from the rows that a cut has encoded.
//!
//! This is all that ties their public format to the venue's layout. It runs on the thread that records
//! cuts, so it may read only encoded rows and a shell.

use std::io;

use borsh::BorshDeserialize;
use certified::{AssetCount, Draft, MarketMark, Owner, Source, VenueTotals, records};
use table::Short;
use wire::{Key, SeizureId, Usd};

use crate::Venue;
use crate::state::account::FUND;
use crate::state::claims::{Claimed, Place};
use crate::state::listings::{AssetState, MarketState};
use crate::state::totals::AssetTotals;

pub(crate) const SOURCES: &[Source] = &[
    Source { table: 0, read: read_account },
    Source { table: 1, read: read_claims },
    Source { table: 2, read: read_seizures },
];

/// An account's row begins with its key, its cash and its positions. The rest is not decoded.
/// A short integer is written as a record's number is, so a position's are only copied.
fn read_account(place: u32, row: &[u8], draft: &mut Draft) -> io::Result<()> {
    let mut row = Short(row);
    let (key, cash, positions): (Key, Usd, u32) = row.decode()?;
    if key == Key::FUND && place != FUND.0 {
        return Ok(());
    }
    draft.account(key, cash);
    for _ in 0..positions {
        let (market, _rank) = (row.decode()?, row.integers(1)?);
        draft.written_position(market, row.integers(3)?);
    }
    Ok(())
}

fn read_claims(_: u32, row: &[u8], draft: &mut Draft) -> io::Result<()> {
    for_each_in(row, |(place, Claimed { amount, .. }): (Place, _)| {
        let Place { account, asset, expiry, .. } = place;
        let claim = records::Claim { lien: place.lien(), asset, amount, expiry };
        draft.claim(Owner::OfRow(account.0), claim);
    })
}

fn read_seizures(_: u32, row: &[u8], draft: &mut Draft) -> io::Result<()> {
    for_each_in(row, |((place, _), seizure): ((Place, SeizureId), _)| {
        draft.seizure(Owner::OfRow(place.account.0), seizure, place.expiry);
    })
}

/// Decodes the list that `bytes` begin with, and allocates nothing.
fn for_each_in<T: BorshDeserialize>(
    mut bytes: impl io::Read,
    mut take: impl FnMut(T),
) -> io::Result<()> {
    let count = u32::deserialize_reader(&mut bytes)?;
    (0..count).try_for_each(|_| T::deserialize_reader(&mut bytes).map(&mut take))
}

impl Venue {
    pub(crate) fn certified_totals(&self) -> VenueTotals {
        let mark = |market: &MarketState| MarketMark {
            mark: market.mark(),
            funding_index: market.funding.index,
            maintenance_margin: market.terms.maintenance_margin,
        };
        let count = |(asset, totals): (&AssetState, &AssetTotals)| AssetCount {
            name: asset.terms.name.clone(),
            ledger: asset.terms.ledger,
            price: asset.pricing.price,
            in_doubt: asset.pricing.in_doubt(),
            haircut: asset.terms.haircut,
            conversion_fee: asset.terms.conversion_fee,
            claimed: totals.claimed,
            credited: totals.credited,
            credit: self.shared.shown_credit(asset, totals.credited),
            pool: totals.pool,
            in_flight: totals.in_flight,
            held: totals.pool + totals.in_flight
                - self.treasury.counted_units(&self.shared, asset.terms.id),
        };
        VenueTotals {
            markets: self.shared.listings.markets.iter().map(mark).collect(),
            assets: self.treasury.listed(&self.shared).map(count).collect(),
            fund_value: self.treasury.fund.reckoning.value,
            is_ageing: self.traders.queues.ageing.is_behind(),
        }
    }
}
