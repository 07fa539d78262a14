//! The units ever seized from each owner and ever paid to each, which both ends of a link count.
//! A repair compares them to find whose seizures and payouts one end has forgotten.

use std::io;
use std::ops::Bound;

use borsh::{BorshDeserialize, BorshSerialize};
use table::{Follower, Listed, Map, RowHint};
use wire::{Amount, AssetId, Key, PAGE_MAX, Totals, View};

use crate::Reading;

/// The counts wrap around, since the same units can be seized and paid any number of times.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct TotalsByOwner {
    /// What has been seized, and what has been paid.
    counts: Map<(Key, AssetId), (Amount, Amount)>,
}

impl TotalsByOwner {
    pub fn listed(&mut self) -> Listed<'_> {
        self.counts.listed()
    }

    pub fn reindex(&mut self) -> io::Result<()> {
        self.counts.reindex()
    }

    pub fn mark_all_dirty(&mut self) {
        self.counts.table().mark_all_dirty();
    }

    /// For a shell, which is only encoded.
    pub fn drop_index(&mut self) {
        self.counts.drop_index();
    }

    pub fn add_seized(&mut self, owner: Key, asset: AssetId, amount: Amount) {
        self.add_seized_near(owner, asset, amount, &mut RowHint::default());
    }

    /// The same, and quicker for a caller that keeps a `hint` for each owner and asset.
    pub fn add_seized_near(
        &mut self,
        owner: Key,
        asset: AssetId,
        amount: Amount,
        hint: &mut RowHint,
    ) {
        let (seized, _) = self.counts.get_or_default_near((owner, asset), hint);
        seized.0 = seized.0.wrapping_add(amount.0);
    }

    /// Starts fetching the totals of some owners.
    pub fn warm(&self, keys: impl Iterator<Item = (Key, AssetId)> + Clone) {
        self.counts.warm(keys);
    }

    pub fn add_paid(&mut self, owner: Key, asset: AssetId, amount: Amount) {
        let (_, paid) = self.counts.get_or_default((owner, asset));
        paid.0 = paid.0.wrapping_add(amount.0);
    }

    /// Takes `other`'s totals in place of its own, and keeps its table.
    pub fn assign(&mut self, other: &Self) {
        while let Some(key) = self.counts.first_key() {
            self.counts.remove(&key);
        }
        other.iter().for_each(|totals| self.set(totals));
    }

    pub fn set(&mut self, Totals { owner, asset, seized, paid }: Totals) {
        self.counts.insert((owner, asset), (seized, paid));
    }

    /// The rows written since `follower` last asked. Only [`assign`](Self::assign) empties or reuses one.
    pub fn written(&mut self, follower: &Follower) -> Vec<u32> {
        follower.written(self.counts.table())
    }

    pub fn in_row(&mut self, row: u32) -> Option<Totals> {
        let ((owner, asset), (seized, paid)) = self.counts.table()[row]?;
        Some(Totals { owner, asset, seized, paid })
    }

    pub fn get(&self, owner: Key, asset: AssetId) -> Totals {
        let (seized, paid) = self.counts.get(&(owner, asset)).copied().unwrap_or_default();
        Totals { owner, asset, seized, paid }
    }

    /// In order of owner and asset.
    pub fn iter(&self) -> impl Iterator<Item = Totals> {
        self.after(None)
    }

    /// At most [`PAGE_MAX`] of those that follow `last`.
    pub fn page(&self, last: Option<Totals>) -> Vec<Totals> {
        self.after(last.map(|it| (it.owner, it.asset))).take(PAGE_MAX).collect()
    }

    /// Reads the same page, of the totals that are a `part` of `state`.
    pub fn read_page<S: 'static>(
        state: &mut S,
        part: impl Fn(&mut S) -> &mut Self + Send + 'static,
        last: Option<Totals>,
    ) -> Reading<S> {
        let start = last.map_or(Bound::Unbounded, |it| Bound::Excluded((it.owner, it.asset)));
        let mut rows = part(state).counts.index().clone().into_rows(start).take(PAGE_MAX);
        let totals = |((owner, asset), (seized, paid))| Totals { owner, asset, seized, paid };
        Reading::rows(
            state,
            move |state| part(state).counts.table(),
            move |_| rows.next(),
            move |entries| View::Totals(entries.into_iter().flatten().map(totals).collect()),
        )
    }

    /// These totals and `other`'s, wherever they differ, in order of owner and asset.
    pub fn differences(&self, other: &Self) -> Vec<(Totals, Totals)> {
        let keys = self.counts.keys().chain(other.counts.keys());
        let mut keys: Vec<_> =
            keys.filter(|&key| self.counts.get(key) != other.counts.get(key)).collect();
        keys.sort();
        keys.dedup();
        let pair = |&(owner, asset)| (self.get(owner, asset), other.get(owner, asset));
        keys.into_iter().map(pair).collect()
    }

    fn after(&self, last: Option<(Key, AssetId)>) -> impl Iterator<Item = Totals> {
        let rest = (last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let totals = |(&(owner, asset), &(seized, paid))| Totals { owner, asset, seized, paid };
        self.counts.range(rest).map(totals)
    }
}

/// How many millionths the count `to` is ahead of the count `from`, which may be negative.
pub fn count_between(from: Amount, to: Amount) -> i128 {
    i128::from(to.0.wrapping_sub(from.0) as i64)
}
