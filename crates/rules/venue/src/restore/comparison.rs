//! Comparing a finished statement with the venue's books. Nothing here changes them.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{Peer, count_between};
use wire::{
    Amount, AssetId, AssetPrice, Difference, Height, Key, LedgerId, LienId, Price, Rate, Seizure,
    Subject, Usd, Version,
};

use super::statement::Stated;
use crate::collateral::supply::CAP_MAX;
use crate::math::worth_floor;
use crate::parts::Shared;
use crate::scopes::Custody;
use crate::state::claims::Place;
use crate::state::listings::AssetState;

/// What applying a statement would do.
pub(super) struct Comparison {
    /// Whether nothing was lost, so that all that was in flight can simply be sent again.
    pub agreed: bool,
    pub in_flight: Vec<Seizure>,
    /// Whether the venue has a price for all that differs.
    pub is_valued: bool,
    pub cuts: Vec<Cut>,
    /// The claims whose liens have ended, which are left to be written off as usual.
    pub expired: Vec<(Place, Amount)>,
    /// For each lien that holds more than its claim, how much of that the venue was counting for its
    /// owner already. Those units need no room under the cap.
    pub moved: BTreeMap<u64, Amount>,
    /// The claims that those units leave, and how many leave each.
    pub vacated: Vec<(Place, Amount)>,
    /// The units of reversed seizures that turn up in a lien or a pool.
    pub recovered: BTreeMap<AssetId, Amount>,
    /// The undelivered payouts if the statement agrees, and otherwise only the returns of held units.
    pub resent: Vec<(Key, AssetId, Amount)>,
    /// Each pool once those are sent, and what more it holds that must wait for a higher cap.
    pub pools: Vec<(AssetId, Amount, Amount)>,
    pub differences: Vec<Difference>,
}

/// What a claim loses, in amount and in life.
#[derive(Clone, Copy)]
pub(super) struct Cut {
    pub place: Place,
    pub amount: Amount,
    pub expiry: Height,
}

impl Custody<'_> {
    pub(super) fn compare(&self, peer: &Peer, stated: &Stated, height: Height) -> Comparison {
        let ledger = peer.ledger;
        let mut comparison = Comparison {
            agreed: true,
            in_flight: vec![],
            is_valued: true,
            cuts: vec![],
            expired: vec![],
            moved: BTreeMap::new(),
            vacated: vec![],
            recovered: BTreeMap::new(),
            resent: vec![],
            pools: vec![],
            differences: vec![],
        };
        self.compare_claims(ledger, stated, height, &mut comparison);
        let of_totals = self.compare_totals(ledger, stated);
        let mut owed: BTreeMap<AssetId, i128> = BTreeMap::new();
        for (difference, units) in &of_totals {
            *owed.entry(difference.asset).or_default() += units;
            let is_listed = self.asset_of(ledger, difference.asset).is_some();
            comparison.agreed &= difference.subject == Subject::Paid
                && *units > 0
                && is_listed
                && !self.is_stranded(peer, difference.account);
        }
        let assets = self.shared.listings.assets.iter().filter(|it| it.terms.ledger == ledger);
        let pools = Vec::from_iter(assets.map(|asset| {
            let pool = stated.pools.get(&asset.terms.id).copied().unwrap_or_default();
            (asset, pool, owed.get(&asset.terms.id).copied().unwrap_or_default())
        }));
        comparison.agreed &= pools.iter().all(|(asset, pool, owed)| {
            pool.wide() >= self.treasury[asset.terms.id].pool.wide() + owed
        });

        self.plan_moves(ledger, stated, &of_totals, &mut comparison);
        let returns = self.undelivered_returns(peer, stated, &of_totals);
        for (difference, units) in of_totals {
            let Difference { account, asset, subject, .. } = difference;
            match comparison.agreed
                || subject == Subject::Paid && returns.contains(&(account, asset))
            {
                true => comparison.resent.push((account, asset, clamp(units))),
                false => comparison.differences.push(difference),
            }
        }
        for (asset, pool, owed) in pools {
            self.compare_pool(asset, stated, (pool, owed), &mut comparison);
        }
        let is_valued = |it: &Difference| {
            matches!(it.subject, Subject::Claim { .. })
                || self
                    .asset_of(ledger, it.asset)
                    .is_some_and(|asset| self.shared.repair_price(asset).is_some())
        };
        comparison.is_valued = comparison.differences.iter().all(is_valued);
        comparison
    }

    /// Whether units paid to `account` could not leave the ledger, so that it must get cash instead.
    fn is_stranded(&self, peer: &Peer, account: Key) -> bool {
        account.is_sub_account() && peer.version < Version::V4
    }

    /// The owners who lack no more than the held units that were sent back to them, as far as the pool
    /// has those. The venue never bought those units, so it must not pay cash for them.
    fn undelivered_returns(
        &self,
        peer: &Peer,
        stated: &Stated,
        of_totals: &[(Difference, i128)],
    ) -> BTreeSet<(Key, AssetId)> {
        let returned = &self.treasury.repairs.find(peer.ledger).expect("a linked ledger").returned;
        let (mut pools, mut owners) = (stated.pools.clone(), BTreeSet::new());
        for of_owner in of_totals
            .chunk_by(|(one, _), (next, _)| (one.account, one.asset) == (next.account, next.asset))
        {
            let &[.., (Difference { account, asset, subject: Subject::Paid, .. }, units)] =
                of_owner
            else {
                continue;
            };
            let pool = pools.entry(asset).or_default();
            let most = returned.get(&(account, asset)).map_or(Amount::ZERO, |it| *it.min(pool));
            // If the ledger has forgotten the seizure too, the units are still in their lien.
            if of_owner.iter().all(|(_, units)| *units > 0)
                && units <= most.wide()
                && !self.is_stranded(peer, account)
            {
                *pool -= clamp(units);
                owners.insert((account, asset));
            }
        }
        owners
    }

    /// A claim with its seizures in flight.
    pub(super) fn counted_on(&self, place: Place) -> Amount {
        self.traders.claims.amount(&place)
            + self.traders.claims.seizures_on(place).map(|it| it.amount).sum()
    }

    fn asset_of(&self, ledger: LedgerId, asset: AssetId) -> Option<&AssetState> {
        self.shared.listings.asset(asset).ok().filter(|it| it.terms.ledger == ledger)
    }

    fn compare_claims(
        &self,
        ledger: LedgerId,
        stated: &Stated,
        height: Height,
        comparison: &mut Comparison,
    ) {
        let all = (Height(0), 0)..(Height(u64::MAX), u64::MAX);
        for (_, serial) in self.traders.claims.calendar.between(ledger, all) {
            let id = LienId { ledger, serial };
            let place =
                self.traders.claims.place(id).expect("every lien with an expiry has a place");
            let (account, asset) = (self.traders.accounts[place.account].key, place.asset);
            comparison.in_flight.extend(self.traders.claims.seizures_on(place));
            let lien = stated.liens.get(&serial);
            let lien = lien.filter(|it| (it.owner, it.asset) == (account, asset));
            // A stated lien is live, even if this venue has forgotten the extension that kept it so.
            if place.expiry <= self.shared.links.ended_by(ledger, height) && lien.is_none() {
                comparison.expired.push((place, self.traders.claims.amount(&place)));
                continue;
            }
            let remaining = lien.map_or(Amount::ZERO, |it| it.remaining);
            let lasts = lien.is_some_and(|it| it.expiry >= place.expiry);
            let booked = self.traders.claims.amount(&place);
            let unheard = stated.unheard.get(&serial).copied().unwrap_or_default();
            let (counted, heard) = (self.counted_on(place), remaining - remaining.min(unheard));
            comparison.agreed &= lasts && counted <= heard;

            let kept = if lien.is_some() { booked.min(remaining) } else { Amount::ZERO };
            let expiry = match lien {
                Some(lien) if kept > Amount::ZERO => lien.expiry.min(place.expiry),
                _ => place.expiry,
            };
            if kept < booked || expiry < place.expiry {
                comparison.cuts.push(Cut { place, amount: booked - kept, expiry });
            }
            let (subject, cash) = (Subject::Claim { lien: id }, Usd::ZERO);
            let lost = Difference { account, asset, subject, booked, stated: remaining, cash };
            let is_shorter = !lasts && booked > Amount::ZERO;
            if remaining < booked || is_shorter {
                comparison.differences.push(lost);
            } else if counted > heard {
                // A seizure in flight that has run is missing from the lien, and shows in the totals.
                let totals = &self.treasury.repairs.find(ledger).expect("a linked ledger").totals;
                let [own, theirs] =
                    [totals, &stated.totals].map(|it| it.get(account, asset).seized);
                if booked > heard || own == theirs {
                    comparison.differences.push(Difference {
                        booked: counted,
                        stated: heard,
                        ..lost
                    });
                }
            }
        }
    }

    /// Follows each owner's units from where the venue counted them to where the statement has them:
    /// from claims that it cuts or that have expired, and from seizures that never ran, to liens.
    fn plan_moves(
        &self,
        ledger: LedgerId,
        stated: &Stated,
        of_totals: &[(Difference, i128)],
        comparison: &mut Comparison,
    ) {
        let owner_at = |place: Place| (self.traders.accounts[place.account].key, place.asset);
        let (mut reversed, mut freed) = (BTreeMap::new(), BTreeMap::new());
        for seizure in comparison.in_flight.iter().filter(|_| !comparison.agreed) {
            let place = self.traders.claims.place(seizure.lien).expect("a seized lien has a place");
            *reversed.entry(owner_at(place)).or_insert(0) += seizure.amount.wide();
        }
        freed.clone_from(&reversed);
        let cuts = comparison.cuts.iter().map(|it| (it.place, it.amount));
        let ended = Vec::from_iter(cuts.chain(comparison.expired.iter().copied()));
        let mut from_claims = BTreeMap::new();
        for &(place, amount) in &ended {
            *freed.entry(owner_at(place)).or_default() += amount.wide();
            *from_claims.entry(owner_at(place)).or_insert(0) += amount.wide();
        }
        // A ledger can have forgotten only seizures that ran, and they must not overflow a sum.
        let mut headroom =
            Vec::from_iter(self.treasury.assets.iter().map(|it| CAP_MAX.wide() - it.held()));
        for (it, units) in of_totals.iter().filter(|(it, _)| it.subject == Subject::Seized) {
            let Some(headroom) = headroom.get_mut(it.asset.index()) else { continue };
            let forgotten = (-units).min(it.booked.wide()).min((*headroom).max(0));
            *headroom -= forgotten.max(0);
            *freed.entry((it.account, it.asset)).or_default() += forgotten;
        }
        // The units of seizures move first, so what stays behind is the claims'.
        from_claims.iter_mut().for_each(|(owner, units)| *units = freed[owner].min(*units));
        for (id, lien) in self.in_order_of_admission(ledger, stated) {
            let owner = (lien.owner, lien.asset);
            let place = self.traders.claims.place(id);
            let Some(left) = freed.get_mut(&owner) else { continue };
            let claimed = place.map_or(Amount::ZERO, |place| match comparison.agreed {
                true => self.counted_on(place),
                false => self.traders.claims.amount(&place),
            });
            let moved = clamp((lien.remaining.wide() - claimed.wide()).min(*left));
            let is_theirs = place.is_none_or(|place| owner_at(place) == owner);
            if moved > Amount::ZERO && is_theirs && self.asset_of(ledger, lien.asset).is_some() {
                *left -= moved.wide();
                comparison.moved.insert(id.serial, moved);
            }
        }
        from_claims.iter_mut().for_each(|(owner, units)| *units -= freed[owner]);
        for (place, amount) in ended {
            let left = from_claims.entry(owner_at(place)).or_default();
            let vacated = amount.min(clamp(*left));
            *left -= vacated.wide();
            comparison.vacated.push((place, vacated));
        }
        for (owner @ (_, asset), units) in reversed {
            *comparison.recovered.entry(asset).or_default() += clamp(units - freed[&owner].max(0));
        }
    }

    /// Each total that differs, with the units that its owner is owed for that.
    fn compare_totals(&self, ledger: LedgerId, stated: &Stated) -> Vec<(Difference, i128)> {
        let own = &self.treasury.repairs.find(ledger).expect("a linked ledger").totals;
        let mut differences = vec![];
        for (own, theirs) in own.differences(&stated.totals) {
            let listed = self.asset_of(ledger, own.asset);
            let (seized, unpaid) =
                (count_between(own.seized, theirs.seized), count_between(theirs.paid, own.paid));
            let unseized = clamp(-seized - unpaid.max(0));
            let fee = listed.map_or(Usd::ZERO, |it| self.shared.fee_to_refund(it, unseized));
            for (subject, booked, stated, units, refund) in [
                (Subject::Seized, own.seized, theirs.seized, seized, fee),
                (Subject::Paid, own.paid, theirs.paid, unpaid, Usd::ZERO),
            ] {
                let (account, asset) = (own.owner, own.asset);
                let cash = listed.map_or(Usd::ZERO, |it| self.shared.value_of(it, units) + refund);
                let difference = Difference { account, asset, subject, booked, stated, cash };
                differences.extend((units != 0).then_some((difference, units)));
            }
        }
        differences
    }

    /// Compares a pool, of which `owed` units are the owners' by the differences in their totals.
    fn compare_pool(
        &self,
        asset: &AssetState,
        stated: &Stated,
        (pool, owed): (Amount, i128),
        comparison: &mut Comparison,
    ) {
        let (id, totals) = (asset.terms.id, &self.treasury[asset.terms.id]);
        let booked = totals.pool.wide() + owed;
        // Deposits that wait for a higher cap go on waiting, and are the first to be missed.
        let uncapped =
            pool.wide().min(booked).max(pool.wide() - totals.supply.deposits_waiting.wide());
        let cuts = comparison.cuts.iter().filter(|it| it.place.asset == id);
        let cut: Amount = cuts.map(|it| it.amount).sum();
        let is_of_asset = |serial: &u64| stated.liens.get(serial).is_some_and(|it| it.asset == id);
        let moved = comparison.moved.iter().filter(|(serial, _)| is_of_asset(serial));
        let moved: i128 = moved.map(|(_, amount)| amount.wide()).sum();
        let expired = comparison.expired.iter().filter(|it| it.0.asset == id);
        let moved = (moved - expired.map(|it| it.1.wide()).sum::<i128>()).max(0);
        let resent: Amount = comparison.resent.iter().filter(|it| it.1 == id).map(|it| it.2).sum();
        let freed = if comparison.agreed { Amount::ZERO } else { cut + totals.in_flight };
        let most = totals.pool.wide() + totals.room().wide() + freed.wide() + resent.wide();
        let most = most - moved;
        // Cash stands against the booked units, so they need no room. They must not overflow a sum.
        let kept = booked.min(totals.pool.wide() + CAP_MAX.wide() - totals.held() - moved);
        let counted = clamp(uncapped.min(most.max(kept))).max(resent);
        comparison.pools.push((id, counted - resent, pool - counted));
        // The owners may have been paid more than the venue knew of, and no figure can be negative.
        let lift = (-booked).max(0);
        comparison.differences.extend((counted.wide() != booked).then(|| Difference {
            account: Key::FUND,
            asset: id,
            subject: Subject::Pool,
            booked: clamp(booked),
            stated: clamp(counted.wide() + lift),
            cash: self.shared.value_of(asset, counted.wide() - booked),
        }));
    }
}

impl Shared {
    /// The last accepted price, unless it is suspect or only a backup's.
    pub(crate) fn repair_price(&self, asset: &AssetState) -> Option<Price> {
        let pricing = &asset.pricing;
        let is_sure =
            !pricing.is_suspect() && !self.unreported_since_restore.contains(&asset.terms.id);
        pricing.known_price().and(is_sure.then_some(pricing.accepted()))
    }

    pub(crate) fn repair_prices(&self) -> Vec<AssetPrice> {
        let priced = |it: &AssetState| {
            Some(AssetPrice { asset: it.terms.id, price: self.repair_price(it)? })
        };
        self.listings.assets.iter().filter_map(priced).collect()
    }

    /// The conversion fee on units whose seizure their ledger has forgotten. Their owner owes that debt
    /// again, and the next seizure charges the fee anew.
    fn fee_to_refund(&self, asset: &AssetState, units: Amount) -> Usd {
        let worth = |fee| worth_floor(units, asset.pricing.accepted(), fee);
        match units > Amount::ZERO {
            true => worth(Rate::ZERO) - worth(asset.terms.conversion_fee),
            false => Usd::ZERO,
        }
    }

    /// What `units`, which may be negative, are worth.
    fn value_of(&self, asset: &AssetState, units: i128) -> Usd {
        let price = asset.pricing.accepted();
        Usd(worth_floor(clamp(units.abs()), price, Rate::ZERO).0 * units.signum())
    }
}

fn clamp(units: i128) -> Amount {
    Amount(crate::math::clamp_unsigned(units))
}
