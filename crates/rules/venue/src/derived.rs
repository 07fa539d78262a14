//! The state that follows from other state: which prices are in doubt, and what rests on those doubts.
//!
//! One function brings it up to date, as a block begins and after an operators' change. Debug builds check
//! it after every command, so a search finds a stale state without waiting for a rule to trip over it.

use ledger::Context;
use wire::{Change, MarketStatus};

use crate::Venue;
use crate::state::pricing::Pricing;

impl Venue {
    /// Runs `change` on prices or terms, and works out all that follows from them.
    pub(crate) fn rederive(
        &mut self,
        context: &mut Context,
        change: impl FnOnce(&mut Self, &mut Context),
    ) {
        self.follow_falls(|venue| {
            venue.follow_reports(|venue| {
                change(venue, context);
                venue.assess_prices(context);
            })
        });
    }

    /// The same after an operators' change. Version 6 left the rest to the next block.
    pub(crate) fn rederive_after_operation(&mut self, context: &mut Context) {
        match self.shared.version.has(Change::OperationsEndFalls) {
            true => self.rederive(context, |_, _| {}),
            false => self.assess_prices(context),
        }
    }

    #[inline]
    pub(crate) fn debug_assert_derived(&self) {
        if cfg!(debug_assertions) {
            self.assert_derived();
        }
    }

    fn assert_derived(&self) {
        let Self { shared, traders, books, treasury, .. } = self;
        let (markets, assets) = (&shared.listings.markets, &shared.listings.assets);
        assert_eq!([books.markets.len(), treasury.assets.len()], [markets.len(), assets.len()]);
        let assert_doubt = |name: &str, pricing: &Pricing, status| {
            let due =
                pricing.due_doubt(shared.now, shared.terms.price_age_max, status, shared.pause);
            assert_eq!(pricing.doubt(), due, "the doubt about {name} is out of date");
        };
        markets.iter().for_each(|it| assert_doubt(&it.terms.name, &it.pricing, it.status));
        for (asset, totals) in treasury.listed(shared) {
            let name = &asset.terms.name;
            assert_doubt(name, &asset.pricing, MarketStatus::Open);
            assert_eq!(asset.pricing.backed, shared.reserves.backed(&asset.terms));
            assert!(
                asset.may_have_fallen()
                    || !traders.claims.rare.before_falls.any_in(asset.terms.id)
                    || shared.version < Change::OperationsEndFalls.since(),
                "units of {name} count as added, although its doubt has ended"
            );
            let mut unreported = traders.claims.rare.unreported.assets();
            assert!(!asset.pricing.in_doubt() || unreported.all(|it| it != asset.terms.id));
            assert!(totals.covers_held(), "more {name} is held than is in its pool or on the way");
        }
    }
}
