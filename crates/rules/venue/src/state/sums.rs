//! The claims and unconfirmed seizures of accounts that have many, added up by expiry.
//!
//! Restaging adds up all that crossed a threshold. With these sums it reads one entry for each
//! height that was crossed, and not one for each claim. They are rebuilt on loading.

use std::ops::Range;

use wire::{AssetId, Height};

use super::account::AccountId;
use super::claims::Place;
use super::collections::Sorted;
use super::holding::Tally;

#[derive(Clone, Default)]
pub(super) struct Sums {
    /// Those that have any sums. It is far smaller, and every change to a claim asks it.
    accounts: Sorted<AccountId>,
    by_expiry: Sorted<(AccountId, AssetId, Height), Tally>,
}

impl Sums {
    #[inline]
    pub fn covers(&self, account: AccountId) -> bool {
        self.accounts.contains_key(&account)
    }

    /// An account that is not covered yet must then have all else that it holds added.
    pub fn change(&mut self, place: Place, added: Tally, removed: Tally) {
        let Place { account, asset, expiry, .. } = place;
        let Some(sum) = self.by_expiry.get_mut(&(account, asset, expiry)) else {
            return self.add(place, added);
        };
        *sum += added;
        *sum -= removed;
        if *sum != Tally::default() {
            return;
        }
        self.by_expiry.remove(&(account, asset, expiry));
        let next = self.by_expiry.get_next(&(account, AssetId(0), Height(0)));
        if next.is_none_or(|((owner, ..), _)| *owner != account) {
            self.accounts.remove(&account);
        }
    }

    fn add(&mut self, Place { account, asset, expiry, .. }: Place, sum: Tally) {
        if sum != Tally::default() {
            self.by_expiry.insert((account, asset, expiry), sum);
            if !self.covers(account) {
                self.accounts.add(account);
            }
        }
    }

    pub fn of(
        &self,
        account: AccountId,
        asset: AssetId,
        Range { start, end }: Range<Height>,
    ) -> impl Iterator<Item = Tally> {
        self.by_expiry.range((account, asset, start)..(account, asset, end)).map(|(_, sum)| *sum)
    }
}
