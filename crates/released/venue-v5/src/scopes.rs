//! What a rule may read and change. Each is a method of the narrowest scope that has all it needs.
//!
//! | Scope | Reads, beside [`Shared`] | Changes |
//! | --- | --- | --- |
//! | [`AccountRef`] | One account, and claims | Nothing |
//! | [`AccountMut`] | | One account with its orders, claims, queues and totals |
//! | [`Shard`](crate::shards::Shard) | | Some accounts, each as an [`AccountMut`] |
//! | [`Traders`] | | Any account |
//! | [`Custody`] | | Any account, and the [`Treasury`] |
//! | [`Exchange`] | The [`Treasury`] | Any account, and the [`Books`] |
//! | [`Matcher`](crate::trading::matcher::Matcher) | Every account, and the [`Treasury`] | One book |
//! | [`Venue`] | | Anything |
//!
//! The first two cannot reach another account or a book. A rule of theirs that needs the treasury
//! takes it as an argument. All their others do the same in whatever order the accounts are taken.

use crate::Venue;
use crate::budget::Allowance;
use crate::notes::Queued;
use crate::parts::{AccountTotals, Shared, Traders, Treasury};
use crate::state::account::{Account, AccountId};
use crate::state::books::Books;
use crate::state::claim_rows::ClaimRows;
use crate::state::holding::Holding;
use crate::state::listings::AssetState;
use crate::state::permits::LinkStatus;
use crate::trading::scratch::Scratch;

/// One account, to be judged.
#[derive(Clone, Copy)]
pub struct AccountRef<'a> {
    pub shared: &'a Shared,
    pub id: AccountId,
    pub account: &'a Account,
    pub claims: &'a dyn ClaimRows,
}

/// One account, to be changed. Making it marks the account's row as written.
pub struct AccountMut<'a> {
    pub shared: &'a Shared,
    pub id: AccountId,
    pub account: &'a mut Account,
    pub claims: &'a mut dyn ClaimRows,
    /// In a shard they are as its phase found them. They change only by [`note`](Self::note).
    pub queues: Queued<'a>,
    pub totals: &'a mut AccountTotals,
}

/// For moving collateral and cash in and out. It has no book.
pub struct Custody<'a> {
    pub shared: &'a Shared,
    pub traders: &'a mut Traders,
    pub treasury: &'a mut Treasury,
    pub allowance: &'a mut Allowance,
}

/// For placing orders and closing positions. It moves no collateral.
pub struct Exchange<'a> {
    pub shared: &'a Shared,
    pub traders: &'a mut Traders,
    pub books: &'a mut Books,
    pub treasury: &'a Treasury,
    pub allowance: &'a mut Allowance,
    pub scratch: &'a mut Scratch,
}

impl Venue {
    #[inline]
    pub fn custody(&mut self) -> Custody<'_> {
        let Self { shared, traders, treasury, allowance, .. } = self;
        Custody { shared, traders, treasury, allowance }
    }

    #[inline]
    pub fn exchange(&mut self) -> Exchange<'_> {
        let Self { shared, traders, books, treasury, allowance, scratch, .. } = self;
        Exchange { shared, traders, books, treasury, allowance, scratch }
    }
}

impl Traders {
    #[inline]
    pub fn account<'a>(&'a self, shared: &'a Shared, id: AccountId) -> AccountRef<'a> {
        AccountRef { shared, id, account: &self.accounts[id], claims: &self.claims }
    }

    #[inline]
    pub fn account_mut<'a>(&'a mut self, shared: &'a Shared, id: AccountId) -> AccountMut<'a> {
        let Self { accounts, claims, queues, totals, .. } = self;
        let queues = Queued::Now(queues);
        AccountMut { shared, id, account: &mut accounts[id], claims, queues, totals }
    }
}

/// Lets each of the wider scopes narrow itself to one account.
macro_rules! narrows_to_an_account {
    ($($scope:ty),*) => {$(
        impl $scope {
            #[inline]
            #[allow(dead_code, reason = "not every scope reads an account")]
            pub fn account(&self, id: AccountId) -> AccountRef<'_> {
                self.traders.account(&self.shared, id)
            }

            #[inline]
            pub fn account_mut(&mut self, id: AccountId) -> AccountMut<'_> {
                self.traders.account_mut(&self.shared, id)
            }
        }
    )*};
}
narrows_to_an_account!(Venue, Custody<'_>, Exchange<'_>);

impl<'a> AccountRef<'a> {
    #[inline]
    pub fn asset(&self, holding: &Holding) -> &'a AssetState {
        &self.shared.listings[holding.asset]
    }

    #[inline]
    pub fn link(&self, holding: &Holding) -> &'a LinkStatus {
        &self.shared.links[self.asset(holding).terms.ledger]
    }
}

impl AccountMut<'_> {
    #[inline]
    pub fn read(&self) -> AccountRef<'_> {
        AccountRef { shared: self.shared, id: self.id, account: self.account, claims: self.claims }
    }

    #[inline]
    pub fn reborrow(&mut self) -> AccountMut<'_> {
        let Self { shared, id, account, claims, queues, totals } = self;
        let queues = queues.reborrow();
        AccountMut { shared, id: *id, account, claims: *claims, queues, totals }
    }
}
