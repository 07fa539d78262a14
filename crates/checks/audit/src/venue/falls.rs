//! What is locked while a lower price is suspect counts, and is seized, at that price. The audit
//! does not follow which units those are, so any of the owner's in that asset may be.

use wire::*;

use super::Venue;
use super::account::{Book, Held};
use super::margin::Counting;
use crate::wide::{Wide, ZERO, wide};

impl Venue {
    /// The lowest price that an account's units may have, if that is not the asset's.
    pub(super) fn fallen_price(&self, book: &Book, asset: AssetId) -> Option<Price> {
        let lowest = self.doubts.lowest_since(Priced::Asset { asset }, book.locked_at)?;
        (self.is_v3() && lowest < self.world.scene.price(asset)).then_some(lowest)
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
