//! What is locked while its price is in doubt counts once, at the reported price if that is lower.
//! An exported state does not say which units those are. So credit is allowed to be as low as if all
//! of the owner's were, and only a seizure is held to the lower price.

use wire::*;

use super::Venue;
use super::account::{Book, Held};
use super::margin::Counting;
use crate::report::{Findings, require};
use crate::wide::{Wide, ZERO, wide};

impl Venue {
    /// Must be called before a lock adds to an account's claims.
    pub(super) fn note_lock_in_doubt(&mut self, account: Key, asset: AssetId) {
        if self.is_v3() && self.doubts.was_seen_to_begin(Priced::Asset { asset }) {
            let claims = self.book(account).claims.iter().filter(|it| it.asset == asset);
            let held = match self.block.restated.is_empty() {
                true => claims.fold(0, |sum: u64, it| sum.saturating_add(it.amount.0)),
                // A statement may only be putting units back.
                false => u64::MAX,
            };
            self.doubts.held_before.entry((asset, account)).or_insert(Amount(held));
        }
    }

    /// No more units fetch the old price than their owner held before the doubt.
    pub(super) fn check_price_seized(&mut self, account: Key, it: &Seizure, out: &mut Findings) {
        let Seizure { id, asset, amount, value, .. } = *it;
        let Some(held) = self.doubts.held_before.get_mut(&(asset, account)) else { return };
        let is_added = amount > *held;
        *held -= amount.min(*held);
        if is_added
            && let Some(Doubt::Suspect { reported }) = self.doubts.of(Priced::Asset { asset })
        {
            require!(
                out,
                wide(value) <= wide(amount).times(reported) + Wide(1),
                NotConserved,
                "seizure {id} is booked at ${value}, for units that were locked after a fall to {reported}"
            );
        }
    }

    /// The lowest price that an account's units may have, if it may have locked some in doubt.
    pub(super) fn fallen_price(&self, book: &Book, asset: AssetId) -> Option<Price> {
        let lowest = self.doubts.lowest_since(Priced::Asset { asset }, book.locked_at)?;
        let price = self.world.scene.price(asset);
        (self.is_v3() && price > Price::ZERO).then_some(lowest.min(price))
    }

    /// The least that remains of `value`, which is at the asset's price.
    pub(super) fn after_fall(&self, book: &Book, asset: AssetId, value: Wide) -> Wide {
        let price = wide(self.world.scene.price(asset));
        self.fallen_price(book, asset).map_or(value, |lowest| value.share(wide(lowest), price))
    }

    /// The most by which an account's credit may be below that of its claims.
    pub(super) fn fallen_credit(&self, book: &Book) -> Wide {
        let fallen = |claim: &Held| {
            let credit = self.world.now().credit(claim, Counting::Credit);
            credit - self.after_fall(book, claim.asset, credit)
        };
        if self.has_any_doubt() { book.claims.iter().map(fallen).sum() } else { ZERO }
    }
}
