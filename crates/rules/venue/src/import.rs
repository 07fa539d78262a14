//! Builds a venue from encoded rows, while the state that they come from goes on changing.
//!
//! Loading a snapshot indexes everything at the end. An import keeps the indexes up to date row by row, so
//! that little is left to do while orders wait. Rows come in any order and any number of times, and the result
//! depends only on what each held last. It must equal a load of the same state, so whatever `reindex` builds
//! must be built here too.
//!
//! The bytes are in this venue's own encoding, and come from a conversion. Any others are a bug, and panic.

use borsh::BorshDeserialize;
use ledger::TotalsByOwner;
use wire::Size;

use crate::Venue;
use crate::state::account::{Account, AccountId, Accounts};
use crate::state::claims::Claims;
use crate::state::depth::{Depth, Maker};
use crate::state::holders::Holders;

/// The accounts so far, with each market's holders and resting orders.
#[derive(Default)]
pub struct AccountImport {
    accounts: Accounts,
    holders: Vec<Holders>,
    depths: Vec<Depth>,
}

/// The claims and unconfirmed seizures so far.
#[derive(Default)]
pub struct ClaimImport(Claims);

impl AccountImport {
    /// Puts an encoded account, or a blank, in its `row`.
    pub fn replace(&mut self, row: u32, account: &[u8]) {
        let id = AccountId(row);
        let replaced = self.accounts.replace(id, decode(account));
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

impl ClaimImport {
    /// Replaces a range of one account's claims and seizures. `piece` encodes the range's first and last
    /// places, a list of its claims, and a list of its seizures, each with its place.
    pub fn replace(&mut self, piece: &[u8]) {
        let (span, claims, seizures): (_, Vec<_>, Vec<_>) = decode(piece);
        self.0.replace(span, &claims, &seizures);
    }
}

impl Venue {
    /// Puts the tables into a `shell`, which encodes a venue whose tables are empty. There are `totals` for
    /// each link.
    pub fn imported(
        shell: &[u8],
        AccountImport { accounts, holders, depths }: AccountImport,
        ClaimImport(mut claims): ClaimImport,
        totals: Vec<TotalsByOwner>,
    ) -> Self {
        let mut venue: Self = decode(shell);
        let Self { traders, books, treasury, .. } = &mut venue;
        claims.rare.before_falls = std::mem::take(&mut traders.claims.rare.before_falls);
        claims.rare.provisional = treasury.index_provisional();
        (traders.accounts, traders.claims) = (accounts, claims);
        traders.count_reserved_legs();
        books.markets.iter_mut().zip(depths).for_each(|(book, it)| book.depth.adopt_levels(it));
        books.markets.iter_mut().zip(holders).for_each(|(book, it)| book.holders = it);
        treasury.repairs.all_totals().zip(totals).for_each(|(empty, it)| *empty = it);
        // Cuts know a table by its place in the list, and these have moved.
        treasury.repairs.all_totals().for_each(TotalsByOwner::mark_all_dirty);
        venue
    }
}

fn decode<T: BorshDeserialize>(bytes: &[u8]) -> T {
    borsh::from_slice(bytes).unwrap_or_else(|error| {
        panic!("the conversion's fields do not match {}: {error}", std::any::type_name::<T>())
    })
}
