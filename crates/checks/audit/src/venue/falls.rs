//! What is locked while its price is in doubt counts once, at the reported price if that is lower.
//! The audit does not follow which units those are, so any of the owner's in that asset may be.

use wire::*;

use super::Venue;
use super::account::{Book, Held};
use super::margin::Counting;
use crate::wide::{Wide, ZERO, wide};

impl Venue {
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
