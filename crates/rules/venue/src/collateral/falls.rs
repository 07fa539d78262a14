//! Collateral that is locked while its price is in doubt, and so may have fallen.
//!
//! The old price stays in force for what an account held already. Whatever it adds has no price to go
//! by: anyone could buy more at the true one, and the reported one may be a mistake. So those added
//! units put off a liquidation, but back no new risk, and pay only what no other collateral could.
//! They count toward solvency only at a price that the reporters are giving now, so that no debt can
//! come to rest on a price which nobody reports.
//!
//! A lock while a pause keeps a lower price out of force is treated alike until the pause ends. It counts
//! toward solvency at the lower price, and as added if a doubt comes first.

use wire::{Amount, AssetId, Price, Priced, Usd};

use crate::Venue;
use crate::loss::watch::Moves;
use crate::math::worth_floor;
use crate::parts::Shared;
use crate::scopes::{AccountMut, AccountRef};
use crate::state::claim_rows::Amendment;
use crate::state::claims::Place;
use crate::state::holding::Holding;
use crate::state::listings::AssetState;
use crate::state::pricing::Pricing;

impl AssetState {
    /// Whether the reporters say less than the price in force.
    pub fn has_fallen(&self) -> bool {
        self.pricing.reported_low() < self.pricing.price
    }

    /// Whether its price is in doubt, or a pause keeps a lower one out of force.
    pub fn may_have_fallen(&self) -> bool {
        self.pricing.in_doubt() || self.pricing.accepted_low() < self.pricing.price
    }
}

impl Shared {
    /// The lowest and the highest price that a last seizure allows for.
    pub(crate) fn expected_range(&self, pricing: &Pricing) -> [Price; 2] {
        match pricing.is_missing() {
            true => pricing.expected_range(self.now, &self.terms),
            false => [pricing.reported_low(), pricing.reported()],
        }
    }

    pub(crate) fn expected_low(&self, pricing: &Pricing) -> Price {
        self.expected_range(pricing)[0]
    }

    pub(super) fn expects_a_fall(&self, asset: &AssetState) -> bool {
        self.expected_low(&asset.pricing) < asset.pricing.price
    }

    /// The price that added units have toward solvency. There is none unless it is being reported.
    pub(crate) fn price_of_added_units(&self, asset: &AssetState) -> Option<Price> {
        let pricing = &asset.pricing;
        (pricing.was_heard_within(self.terms.price_age_max, self.now))
            .then(|| pricing.reported_low().min(pricing.accepted_low()))
    }
}

impl AccountRef<'_> {
    /// What it held of `asset` before a lock at a price that may have fallen, if there was one.
    #[inline]
    pub(crate) fn before_fall(&self, asset: &AssetState) -> Option<Amount> {
        self.claims.rare().before_falls.units(asset.terms.id, &self.account.key)
    }

    /// How many of its `units` keep the old price.
    #[inline]
    pub(crate) fn held_before_fall(&self, asset: &AssetState, units: Amount) -> Amount {
        if asset.pricing.in_doubt() { self.vouched_for(asset, units) } else { units }
    }

    /// How many of its `units` were locked at a price that the reporters have stood behind.
    #[inline]
    pub(crate) fn vouched_for(&self, asset: &AssetState, units: Amount) -> Amount {
        self.before_fall(asset).map_or(units, |before| units.min(before))
    }

    /// The units of a holding that count as added, or will if a doubt begins before the pause ends.
    #[inline]
    pub(crate) fn added_units(&self, holding: &Holding) -> Amount {
        let claimed = holding.live() + holding.lapsed();
        claimed - self.vouched_for(self.asset(holding), claimed)
    }

    /// The most of an account's debt that its added units of `asset` may pay.
    ///
    /// Together, added units pay only what no others could. Beyond what they are worth at their last
    /// reported price, those of one asset pay nothing that those of another could. Units with a
    /// current report go first. Otherwise worthless units could pay a debt, and set sound ones free.
    pub(super) fn left_for_added_units(&self, asset: AssetId) -> Usd {
        if !self.shared.listings[asset].pricing.in_doubt() {
            return self.last_standing().left_for_units_locked_in_pause();
        }
        let is_reported = |asset: &AssetState| self.shared.price_of_added_units(asset).is_some();
        let [mut own, mut others, mut ahead] = [Usd::ZERO; 3];
        for holding in self.account.holdings.iter() {
            let listed = self.asset(holding);
            if !listed.pricing.in_doubt() || !is_reported(listed) && !listed.has_fallen() {
                continue;
            }
            let price =
                self.shared.price_of_added_units(listed).unwrap_or(listed.pricing.reported_low());
            let added = self.added_units(holding);
            let fetch = worth_floor(added, price, listed.terms.conversion_fee);
            *(if holding.asset == asset { &mut own } else { &mut others }) += fetch;
            if is_reported(listed) && !is_reported(&self.shared.listings[asset]) {
                ahead += fetch;
            }
        }
        let left = self.last_standing().left_for_added_units();
        own.min(left - ahead).max(left - others)
    }

    /// Whether an account has added units that lack a price only because the venue was interrupted.
    pub(crate) fn awaits_price_of_added_units(&self) -> bool {
        let is_awaited = |holding: &Holding| {
            let asset = self.asset(holding);
            self.shared.awaited_prices.contains(Priced::Asset { asset: holding.asset })
                && self.shared.price_of_added_units(asset).is_none()
                && self.added_units(holding) > Amount::ZERO
        };
        self.shared.awaited_prices.any() && self.account.holdings.iter().any(is_awaited)
    }
}

impl AccountMut<'_> {
    /// Must be called before new units are added at `place`. A repair has `moved` more there.
    pub(super) fn note_lock_after_fall(&mut self, place: Place, moved: Amount) {
        if self.shared.listings[place.asset].may_have_fallen() {
            let held = self
                .account
                .holding(place.asset)
                .map_or(Amount::ZERO, |it| it.live() + it.lapsed());
            let (asset, owner, units) = (place.asset, self.account.key, held + moved);
            // Otherwise an account could release its units, add risk, and have them back at the whole price.
            let may_lower = self.shared.listings[asset].pricing.backed.is_some();
            self.claims.amend(Amendment::LockAfterFall { asset, owner, units, may_lower });
        }
    }
}

impl Venue {
    /// Runs `update` on the prices, and keeps the search for breaches in step with each fall.
    pub(crate) fn follow_falls(&mut self, update: impl FnOnce(&mut Self)) {
        let (assets, noted) =
            (&self.shared.listings.assets, &self.traders.claims.rare.before_falls);
        let noted = assets.iter().filter(|it| noted.any_in(it.terms.id));
        let before = Vec::from_iter(noted.map(|it| (it.terms.id, it.pricing.reported_low())));
        update(self);
        for (id, old) in before {
            let asset = &self.shared.listings[id];
            if !asset.may_have_fallen() {
                self.traders.claims.rare.before_falls.forget(id);
            }
            let (new, mut moves) = (asset.pricing.reported_low(), Moves::default());
            if new < old {
                moves.asset(old, new);
                self.traders.queues.watch.charge(&moves, &mut self.books);
                self.shared.listings.epoch += 1;
            }
        }
    }
}
