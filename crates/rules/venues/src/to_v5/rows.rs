//! Converts the large tables of version 3, a row at a time.

use std::sync::Arc;

use ledger::TotalsByOwner;
use table::Follower;
use venue_v3::collateral::statement::LinkBooks;
use venue_v3::state as v3;
use venue_v5::state::account::{Account, AccountId, Accounts};
use venue_v5::state::claims::Claims;
use venue_v5::state::depth::{Depth, Maker};
use venue_v5::state::holders::Holders;
use wire::{AssetId, Difference, Height, SeizureId, Size, Statement};

use super::state::{account, claimed, place};
use crate::rounds::{PIECE_CLAIMS, Part};

#[derive(Default)]
pub(super) struct AccountRows {
    follower: Follower,
    order_follower: Follower,
    pub accounts: Accounts,
    /// By market.
    pub holders: Vec<Holders>,
    pub depths: Vec<Depth>,
}

impl Part for AccountRows {
    type Old<'a> = (&'a mut v3::account::Accounts, &'a mut v3::orders::Orders);
    type Row = u32;

    fn written(&mut self, (accounts, orders): &mut Self::Old<'_>) -> Vec<u32> {
        let mut rows = self.follower.written(&mut accounts.list);
        // Setting an order aside is the only change to it that leaves its account unwritten.
        let written = self.order_follower.written(&mut orders.cells);
        rows.extend(written.into_iter().filter_map(|row| match &orders.cells[row] {
            v3::orders::Cell::Taken(order) => Some(order.account.0),
            v3::orders::Cell::Vacant { .. } => None,
        }));
        rows.sort_unstable();
        rows.dedup();
        rows
    }

    fn weight(&self, (accounts, _): &Self::Old<'_>, row: &u32) -> usize {
        1 + accounts.list[*row].open_orders as usize / 8
    }

    fn convert(&mut self, (accounts, orders): &mut Self::Old<'_>, row: u32) -> Option<u32> {
        let id = AccountId(row);
        let replaced = self.accounts.replace(id, account(&accounts.list[row], orders));
        let account = &self.accounts[id];
        let closed =
            replaced.positions().nets().filter(|it| account.net(it.market).size == Size::ZERO);
        for market in account.positions().nets().chain(closed).map(|it| it.market) {
            if self.holders.len() <= market.index() {
                self.holders.resize_with(market.index() + 1, Holders::default);
            }
            let (before, after) = (replaced.position(market), account.position(market));
            self.holders[market.index()].replace(id, &before, &after);
        }
        for (market, maker) in makers_only_in(id, &replaced, account) {
            self.depths[market].shrink(&maker, maker.order.size);
        }
        for (market, maker) in makers_only_in(id, account, &replaced) {
            self.depths.resize_with(self.depths.len().max(market + 1), Depth::default);
            self.depths[market].add(&maker);
        }
        let slots = |it: &v3::stake::Quote| orders.walk(v3::orders::List::Account, it.orders);
        let slots = accounts.list[row].quotes.iter().flat_map(slots);
        for slot in slots.filter(|it| orders.is_set_aside(*it)) {
            let order = account.orders().get(orders[slot].id).expect("it has been converted");
            let maker = Maker::of(id, order).expect("only a resting order is set aside");
            self.depths[order.terms.market.index()].set_aside(&maker, |it| it.id == order.id);
        }
        None
    }
}

/// The resting orders of `one` that `other` does not have as they are, with the places of their markets.
fn makers_only_in(
    id: AccountId,
    one: &Account,
    other: &Account,
) -> impl Iterator<Item = (usize, Maker)> {
    one.orders().iter().filter_map(move |order| {
        let (maker, same) = (Maker::of(id, order)?, other.orders().get(order.id));
        (same.and_then(|it| Maker::of(id, it)) != Some(maker))
            .then_some((order.terms.market.index(), maker))
    })
}

#[derive(Default)]
pub(super) struct ClaimRows {
    claimed: Follower,
    seized: Follower,
    /// Above every account that had a seizure at first. Any later seizure needs a row of claims.
    seized_from: Option<u32>,
    pub claims: Claims,
}

impl Part for ClaimRows {
    type Old<'a> = &'a mut v3::claims::Claims;
    /// An account's claims and seizures from this place on.
    type Row = v3::claims::Place;

    fn written(&mut self, old: &mut Self::Old<'_>) -> Vec<Self::Row> {
        const STRIPES: u32 = <(v3::claims::Place, SeizureId) as v3::stripes::Grouped>::STRIPES;
        let mut accounts = self.claimed.written(&mut old.claimed.0);
        // Several accounts share a row of seizures.
        let seized_from =
            || old.seized.iter().map(|((at, _), _)| at.account.0 + 1).fold(0, u32::max);
        let end = old.claimed.0.len().max(*self.seized_from.get_or_insert_with(seized_from));
        let sharing = |row| (row..end).step_by(STRIPES as usize);
        accounts.extend(self.seized.written(&mut old.seized.0).into_iter().flat_map(sharing));
        accounts.sort();
        accounts.dedup();
        let (asset, expiry, ledger, serial) = Default::default();
        let first = |account| v3::claims::Place { account, asset, expiry, ledger, serial };
        accounts.into_iter().map(v3::account::AccountId).map(first).collect()
    }

    fn convert(&mut self, old: &mut Self::Old<'_>, first: Self::Row) -> Option<Self::Row> {
        let end = v3::claims::Place { asset: AssetId(u16::MAX), expiry: Height(u64::MAX), ..first };
        let piece_end = old.claimed.range(first..=end).nth(PIECE_CLAIMS).map(|it| it.0);
        let last = piece_end.unwrap_or(end);
        let claims = old.claimed.range(first..=last).map(|(at, it)| (place(at), claimed(it)));
        let seizures = old.seized.range((first, SeizureId(0))..=(last, SeizureId(u64::MAX)));
        let seizures = Vec::from_iter(seizures.map(|((at, _), it)| (place(at), it)));
        self.claims.replace((place(first), place(last)), &Vec::from_iter(claims), &seizures);
        piece_end
    }
}

/// One link's totals.
#[derive(Default)]
pub(super) struct TotalRows {
    follower: Follower,
    statement: Option<Arc<(Statement, Vec<Difference>)>>,
    pub totals: TotalsByOwner,
}

impl Part for TotalRows {
    type Old<'a> = &'a mut LinkBooks;
    type Row = u32;

    fn written(&mut self, old: &mut Self::Old<'_>) -> Vec<u32> {
        // A statement replaces all of the totals, and nothing else removes any.
        if self.statement.as_ref().map(Arc::as_ptr) != old.last.as_ref().map(Arc::as_ptr) {
            *self = Self { statement: old.last.clone(), ..Self::default() };
        }
        old.totals.written(&self.follower)
    }

    fn convert(&mut self, old: &mut Self::Old<'_>, row: u32) -> Option<u32> {
        if let Some(totals) = old.totals.in_row(row) {
            self.totals.set(totals);
        }
        None
    }
}
