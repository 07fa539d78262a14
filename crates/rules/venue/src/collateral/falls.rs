//! Collateral that is locked while its price is in doubt, and so may have fallen.
//!
//! The old price stays in force for what an account held already. Anyone could buy more at the true
//! price, so whatever it adds counts only once, and at the reported price if that is lower.

use wire::{Amount, Change, Key, Price, Usd};

use crate::Venue;
use crate::loss::watch::Moves;
use crate::math::worth_floor;
use crate::state::claims::Place;
use crate::state::listings::AssetState;

impl AssetState {
    /// How many of an owner's units keep the old price, if it has added any during the doubt.
    pub fn held_before_fall(&self, owner: &Key) -> Option<Amount> {
        self.supply.before_fall.get(owner).copied()
    }

    /// The part of an owner's `live` claims that it added after a fall, and the credit that this
    /// lacks at the reported price.
    pub fn added_after_fall(&self, owner: &Key, live: Amount) -> (Amount, Usd) {
        let added = self.held_before_fall(owner).map_or(Amount::ZERO, |it| live - it.min(live));
        let credit = worth_floor(added, self.pricing.reported_low(), self.haircut());
        (added, self.credit(added) - credit)
    }

    /// The price at which an owner's next units are seized, after `planned` more, and the most
    /// that have it. Those from before a fall go first.
    pub fn seizure_price(&self, owner: &Key, planned: impl FnOnce() -> Amount) -> (Price, Amount) {
        match self.held_before_fall(owner).map(|held| held - held.min(planned())) {
            None => (self.pricing.price, Amount(u64::MAX)),
            Some(Amount::ZERO) => (self.pricing.reported_low(), Amount(u64::MAX)),
            Some(left) => (self.pricing.price, left),
        }
    }

    /// How many of an owner's `claimed` units may be turned into margin. Those that it added with no
    /// word of a fall backed nothing, and have only a price that may be far too high.
    pub fn convertible(&self, owner: &Key, claimed: Amount) -> Amount {
        let is_unheard = self.pricing.reported_low() == self.pricing.price;
        self.held_before_fall(owner).filter(|_| is_unheard).map_or(claimed, |it| it.min(claimed))
    }

    pub fn count_seizure_after_fall(&mut self, owner: &Key, amount: Amount) {
        if let Some(held) = self.held_before_fall(owner) {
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
