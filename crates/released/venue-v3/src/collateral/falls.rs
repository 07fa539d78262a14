//! Collateral that is locked while its price is in doubt, and so may have fallen.
//!
//! The old price stays in force for what an account held already. Whatever it adds has no price to go
//! by: anyone could buy more at the true one, and the reported one may be a mistake. So those units
//! put off a liquidation, but back no new risk, and pay only what no other collateral could. Once a
//! fall has been reported, solvency too has them at the reported price.

use wire::{Amount, Change, Key, Usd};

use crate::Venue;
use crate::loss::watch::Moves;
use crate::math::worth_floor;
use crate::state::claims::Place;
use crate::state::listings::AssetState;

impl AssetState {
    /// Whether the reporters say less than the price in force.
    pub fn has_fallen(&self) -> bool {
        self.pricing.reported_low() < self.pricing.price
    }

    /// How many of an owner's `units` keep the old price.
    #[inline]
    pub fn held_before_fall(&self, owner: &Key, units: Amount) -> Amount {
        self.supply.before_fall.get(owner).map_or(units, |held| units.min(*held))
    }

    /// The part of an owner's `live` claims that it added after a fall, and the credit that this
    /// lacks at the reported price.
    pub fn added_after_fall(&self, owner: &Key, live: Amount) -> (Amount, Usd) {
        let added = live - self.held_before_fall(owner, live);
        let credit = worth_floor(added, self.pricing.reported_low(), self.haircut());
        (added, self.credit(added) - credit)
    }

    /// The units from before a fall are seized first.
    pub fn count_seizure_after_fall(&mut self, owner: &Key, amount: Amount) {
        if let Some(held) = self.supply.before_fall.get(owner).copied() {
            self.supply.before_fall.insert(*owner, held - held.min(amount));
        }
    }
}

impl Venue {
    /// Must be called before new units are added at `place`. A repair has `moved` more there.
    pub(super) fn note_lock_after_fall(&mut self, place: Place, moved: Amount) {
        let (account, asset) = (&self.accounts[place.account], &mut self.listings[place.asset]);
        if asset.pricing.in_doubt() && self.version.has(Change::LocksAfterFall) {
            let holding = account.holdings.iter().find(|it| it.asset == place.asset);
            let held = holding.map_or(Amount::ZERO, |it| it.live() + it.lapsed());
            asset.supply.before_fall.entry(account.key).or_insert(held + moved);
        }
    }

    /// Runs `update` on the prices, and keeps the search for breaches in step with each fall.
    pub(crate) fn follow_falls(&mut self, update: impl FnOnce(&mut Self)) {
        let fallen = self.listings.assets.iter().filter(|it| !it.supply.before_fall.is_empty());
        let before = Vec::from_iter(fallen.map(|it| (it.terms.id, it.pricing.reported_low())));
        update(self);
        for (id, old) in before {
            let (new, mut moves) = (self.listings[id].pricing.reported_low(), Moves::default());
            if new < old {
                moves.asset(old, new);
                self.watch.charge(&moves, &mut self.listings);
                self.listings.epoch += 1;
            }
        }
    }
}
