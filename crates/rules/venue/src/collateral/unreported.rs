//! Units that were locked since their asset's last report.
//!
//! Its feed may have died at that report, and anyone could buy units at the true price until it is old. Nothing
//! tells that from a slow feed, so such units back orders at once. But a seizure cannot be undone, so they pay no
//! debt until a majority has reported again. A doubt ends this, since it has rules of its own, and so does their lien's lapse.

use wire::{Amount, AssetId, Change, Stage, Usd};

use super::seizure::Plan;
use crate::Venue;
use crate::scopes::{AccountMut, AccountRef};
use crate::standing::Standing;
use crate::state::claim_rows::Amendment;
use crate::state::claims::Place;
use crate::state::holding::Holding;

impl AccountMut<'_> {
    pub(super) fn note_unreported_lock(&mut self, asset: AssetId, amount: Amount) {
        let pricing = &self.shared.listings[asset].pricing;
        if !pricing.in_doubt()
            && pricing.heard() < Some(self.shared.now)
            && self.shared.version.has(Change::NewUnitsAwaitAReport)
        {
            let (owner, at) = (self.account.key, self.shared.now);
            self.claims.amend(Amendment::Unreported { asset, owner, at, amount });
        }
    }
}

impl AccountRef<'_> {
    fn unreported_units(&self, holding: &Holding) -> Amount {
        self.claims.rare().unreported.units(holding.asset, &self.account.key).min(holding.live())
    }

    /// What they would fetch.
    fn unreported_fetch(&self) -> Usd {
        let fetch = |it: &Holding| self.asset(it).fetch(self.unreported_units(it));
        self.account.holdings.iter().map(fetch).sum()
    }

    /// The most that `plan` may add from the claim at `place`, if some of its asset is unreported.
    pub(super) fn reported_units_left(&self, plan: &Plan, place: Place) -> Option<Amount> {
        let holding = self.account.holding(place.asset)?;
        let unreported = Some(self.unreported_units(holding)).filter(|it| *it > Amount::ZERO)?;
        let reported = holding.live() + holding.lapsed() - unreported;
        (self.shared.links.stage(place.ledger, place.expiry) != Stage::Lapsed)
            .then(|| reported - plan.units_of(place.asset).min(reported))
    }

    /// Whether its debt is more than its other units would pay.
    pub(super) fn awaits_report_to_pay(&self) -> bool {
        let unreported = self.unreported_fetch();
        unreported > Usd::ZERO && {
            let standing = self.last_standing();
            standing.sure_debt() > (standing.fetch - unreported).max(Usd::ZERO)
        }
    }

    /// Whether the seizure that follows the next report could cure its breach.
    pub(crate) fn awaits_report_to_cure(&self, standing: &Standing) -> bool {
        let payment = standing.sure_debt().min(self.unreported_fetch());
        payment > Usd::ZERO && self.could_cure_by_paying(standing, payment)
    }
}

impl Venue {
    /// Runs `update` on the prices, and lets the units pay whose asset it finds reported or in doubt.
    pub(crate) fn follow_reports(&mut self, update: impl FnOnce(&mut Self)) {
        let noted = self.traders.claims.rare.unreported.assets();
        let before = Vec::from_iter(noted.map(|it| (it, self.shared.listings[it].pricing.heard())));
        update(self);
        for (asset, heard) in before {
            let pricing = &self.shared.listings[asset].pricing;
            let unreported = &mut self.traders.claims.rare.unreported;
            if pricing.in_doubt() {
                unreported.forget(asset);
            } else if let Some(now) = pricing.heard().filter(|it| Some(*it) != heard) {
                unreported.vouch(asset, now);
            }
        }
    }
}
