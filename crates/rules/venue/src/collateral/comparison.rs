//! Comparing a finished statement with the venue's books. Nothing here changes them.

use std::collections::BTreeMap;

use ledger::count_between;
use wire::{Amount, AssetId, Difference, Height, Key, LedgerId, LienId, Seizure, Subject, Usd};

use super::statement::Stated;
use crate::Venue;
use crate::state::claims::Place;
use crate::state::listings::AssetState;

/// What applying a statement would do.
pub(super) struct Comparison {
    /// Whether nothing was lost, so that all that was in flight can simply be sent again.
    pub agreed: bool,
    pub in_flight: Vec<Seizure>,
    /// What comes off claims. One whose lien now expires earlier comes off whole, to be made anew.
    pub cuts: Vec<(Place, Amount)>,
    /// The undelivered payouts, if the statement agrees.
    pub resent: Vec<(Key, AssetId, Amount)>,
    /// Each pool once those are sent, and what more it holds that must wait for a higher cap.
    pub pools: Vec<(AssetId, Amount, Amount)>,
    pub differences: Vec<Difference>,
}

impl Venue {
    pub(super) fn compare(&self, ledger: LedgerId, stated: &Stated, height: Height) -> Comparison {
        let mut comparison = Comparison {
            agreed: true,
            in_flight: vec![],
            cuts: vec![],
            resent: vec![],
            pools: vec![],
            differences: vec![],
        };
        self.compare_claims(ledger, stated, height, &mut comparison);
        let of_totals = self.compare_totals(ledger, stated);
        let mut owed: BTreeMap<AssetId, i128> = BTreeMap::new();
        for (difference, units) in &of_totals {
            *owed.entry(difference.asset).or_default() += units;
            comparison.agreed &= difference.subject == Subject::Paid && *units > 0;
        }
        let assets = self.listings.assets.iter().filter(|it| it.terms.ledger == ledger);
        let pools = Vec::from_iter(assets.map(|asset| {
            let pool = stated.pools.get(&asset.terms.id).copied().unwrap_or_default();
            (asset, pool, owed.get(&asset.terms.id).copied().unwrap_or_default())
        }));
        comparison.agreed &=
            pools.iter().all(|(asset, pool, owed)| pool.wide() >= asset.pool.wide() + owed);

        for (difference, units) in of_totals {
            match comparison.agreed {
                true => {
                    comparison.resent.push((difference.account, difference.asset, clamp(units)))
                }
                false => comparison.differences.push(difference),
            }
        }
        pools.into_iter().for_each(|(asset, pool, owed)| comparison.add_pool(asset, pool, owed));
        comparison
    }

    /// Claims on liens that have expired are left to be written off as usual.
    fn compare_claims(
        &self,
        ledger: LedgerId,
        stated: &Stated,
        height: Height,
        comparison: &mut Comparison,
    ) {
        let all = (Height(0), 0)..(Height(u64::MAX), u64::MAX);
        for (_, serial) in self.claims.calendar.between(ledger, all) {
            let id = LienId { ledger, serial };
            let place = self.claims.place(id).expect("every lien with an expiry has a place");
            let (account, asset) = (self.accounts[place.account].key, place.asset);
            comparison.in_flight.extend(self.claims.seizures_on(place));
            let lien = stated.liens.get(&serial);
            let lien = lien.filter(|it| (it.owner, it.asset) == (account, asset));
            // A stated lien is live, even if this venue has forgotten the extension that kept it so.
            if place.expiry <= height && lien.is_none() {
                continue;
            }
            let remaining = lien.map_or(Amount::ZERO, |it| it.remaining);
            let lasts = lien.is_some_and(|it| it.expiry >= place.expiry);
            let booked = self.claims.amount(&place);
            let in_flight: Amount = self.claims.seizures_on(place).map(|it| it.amount).sum();
            comparison.agreed &= lasts && booked + in_flight <= remaining;

            let kept = if lasts { booked.min(remaining) } else { Amount::ZERO };
            comparison.cuts.extend((kept < booked).then_some((place, booked - kept)));
            let (subject, cash) = (Subject::Claim { lien: id }, Usd::ZERO);
            let lost = Difference { account, asset, subject, booked, stated: remaining, cash };
            comparison.differences.extend((remaining < booked).then_some(lost));
        }
    }

    /// Each total that differs, with the units that its owner is owed for that.
    fn compare_totals(&self, ledger: LedgerId, stated: &Stated) -> Vec<(Difference, i128)> {
        let own = &self.repairs.find(ledger).expect("a linked ledger").totals;
        let mut differences = vec![];
        for (own, theirs) in own.differences(&stated.totals) {
            let listed = self.listings.asset(own.asset).ok().filter(|it| it.terms.ledger == ledger);
            let Some(listed) = listed else { continue };
            for (subject, booked, stated, units) in [
                (
                    Subject::Seized,
                    own.seized,
                    theirs.seized,
                    count_between(own.seized, theirs.seized),
                ),
                (Subject::Paid, own.paid, theirs.paid, count_between(theirs.paid, own.paid)),
            ] {
                let (account, asset, cash) = (own.owner, own.asset, value_of(listed, units));
                let difference = Difference { account, asset, subject, booked, stated, cash };
                differences.extend((units != 0).then_some((difference, units)));
            }
        }
        differences
    }
}

impl Comparison {
    /// Compares a pool, of which `owed` units are the owners' by the differences in their totals.
    fn add_pool(&mut self, asset: &AssetState, pool: Amount, owed: i128) {
        let id = asset.terms.id;
        let booked = asset.pool.wide() + owed;
        // Deposits that wait for a higher cap go on waiting, and are the first to be missed.
        let uncapped =
            pool.wide().min(booked).max(pool.wide() - asset.supply.deposits_waiting.wide());
        let cut: Amount = self.cuts.iter().filter(|it| it.0.asset == id).map(|it| it.1).sum();
        let (resent, freed) = match self.agreed {
            true => (clamp(owed), Amount::ZERO),
            false => (Amount::ZERO, cut + asset.in_flight),
        };
        let most = asset.pool.wide() + asset.room().wide() + freed.wide() + resent.wide();
        let counted = clamp(uncapped.min(most));
        self.pools.push((id, counted - resent, pool - counted));
        self.differences.extend((counted.wide() != booked).then(|| Difference {
            account: Key::FUND,
            asset: id,
            subject: Subject::Pool,
            booked: clamp(booked),
            stated: counted,
            cash: value_of(asset, counted.wide() - booked),
        }));
    }
}

/// What `units`, which may be negative, are worth at the last price.
fn value_of(asset: &AssetState, units: i128) -> Usd {
    Usd(asset.worth(clamp(units.abs())).0 * units.signum())
}

fn clamp(units: i128) -> Amount {
    Amount(crate::math::clamp_unsigned(units))
}
