//! Claims and unconfirmed seizures, ordered by account, asset and expiry.
//!
//! A claim is what was proven locked, less every `Seize` and `Drop` issued. A lien is remembered
//! for as long as it has a claim or an unconfirmed seizure.

use std::ops::{Bound, Range, RangeBounds};
use std::{io, thread};

use borsh::{BorshDeserialize, BorshSerialize};
use table::{Listed, Lookup};
use wire::{Amount, AssetId, Change, Height, LedgerId, LienId, Seizure, SeizureId, Stage, Version};

use super::account::AccountId;
use super::calendar::Calendar;
use super::holding::Tally;
use super::listings::AssetState;
use super::lookup::InRuns;
use super::stripes::{Excerpt, Grouped, LIST_MAX, Stripes};
use super::sums::Sums;

/// Most accounts have no more claims than this.
const CLAIMS_IN_ROW: usize = 3;

/// An account with this many claims surely has them added up by expiry. One with fewer may too.
pub(crate) const SUMMED_FROM: u32 = LIST_MAX as u32 + 1;

/// Everything that is known of a lien, in the order that claims are kept in.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Place {
    pub account: AccountId,
    pub asset: AssetId,
    pub expiry: Height,
    pub ledger: LedgerId,
    pub serial: u64,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Claimed {
    pub amount: Amount,
    /// The stage that its owner was last told.
    pub told: Stage,
}

#[derive(Clone, Default, BorshSerialize)]
pub struct Claims {
    pub claimed: Stripes<Place, Claimed, CLAIMS_IN_ROW>,
    pub seized: Stripes<(Place, SeizureId), Seizure, 1>,
    #[borsh(skip)]
    pub places: Lookup<LienId, Place, InRuns>,
    #[borsh(skip)]
    pub seized_places: Lookup<SeizureId, (Place, SeizureId), InRuns>,
    #[borsh(skip)]
    pub calendar: Calendar,
    #[borsh(skip)]
    pub sums: Sums,
}

/// Some accounts' claims and seizures, as they were at one moment.
pub struct ClaimsExcerpt(
    Excerpt<Place, Claimed, CLAIMS_IN_ROW>,
    Excerpt<(Place, SeizureId), Seizure, 1>,
);

impl Place {
    pub fn lien(&self) -> LienId {
        LienId { ledger: self.ledger, serial: self.serial }
    }

    /// The places of an account's liens in one asset that expire within `expiries`.
    fn span(
        account: AccountId,
        asset: AssetId,
        expiries: impl RangeBounds<Height>,
    ) -> (Place, Place) {
        let place = |expiry, ledger| Place { account, asset, expiry, ledger, serial: 0 };
        let before = |expiry: &Height| place(*expiry, LedgerId::VENUE);
        let after = |expiry: &Height| place(*expiry, LedgerId(u16::MAX));
        let first = match expiries.start_bound() {
            Bound::Included(expiry) => before(expiry),
            Bound::Excluded(expiry) => after(expiry),
            Bound::Unbounded => before(&Height(0)),
        };
        let last = match expiries.end_bound() {
            Bound::Included(expiry) => after(expiry),
            Bound::Excluded(expiry) => before(expiry),
            Bound::Unbounded => after(&Height(u64::MAX)),
        };
        (first, last)
    }
}

impl Grouped for Place {
    const STRIPES: u32 = u32::MAX;

    fn group(&self) -> u32 {
        self.account.0
    }
}

impl Grouped for (Place, SeizureId) {
    /// Few accounts have an unconfirmed seizure at once.
    const STRIPES: u32 = 1 << 15;

    fn group(&self) -> u32 {
        self.0.group()
    }
}

impl Claims {
    /// Decodes the claims of so many accounts.
    pub fn read(reader: &mut impl io::Read, accounts: u32) -> io::Result<Self> {
        let claimed = Stripes::read(reader, accounts)?;
        Ok(Self { claimed, seized: Stripes::read(reader, accounts)?, ..Self::default() })
    }

    pub fn tables(&mut self) -> [Listed<'_>; 5] {
        let Self { claimed, seized, places, seized_places, calendar, .. } = self;
        [
            claimed.as_stored(),
            seized.as_stored(),
            places.listed(),
            seized_places.listed(),
            calendar.listed(),
        ]
    }

    pub fn reindex(&mut self) -> io::Result<()> {
        let seized = self.seized.iter().map(|((place, _), _)| place);
        let mut places = Vec::from_iter(seized.filter(|place| self.get(place).is_none()));
        places.dedup();
        places.extend(self.claimed.iter().map(|(place, _)| place));
        self.sums = Sums::default();
        places.iter().for_each(|place| self.sum_if_large(place.account));
        thread::scope(|scope| {
            let dates = places.iter().map(|it| (it.ledger, (it.expiry, it.serial)));
            scope.spawn(|| self.calendar = Calendar::of(dates.collect()));
            let seized =
                scope.spawn(|| Lookup::of(self.seized.iter().map(|it| it.0), |(_, id)| id));
            self.places = Lookup::of(places.iter().copied(), |place| place.lien())?;
            self.seized_places = seized.join().expect("indexing never panics")?;
            Ok(())
        })
    }

    pub fn excerpt(&self, accounts: &[AccountId]) -> ClaimsExcerpt {
        let groups = accounts.iter().map(|account| account.0);
        ClaimsExcerpt(self.claimed.excerpt(groups.clone()), self.seized.excerpt(groups))
    }

    /// Lets a shell list the claims and seizures of the excerpt's accounts.
    pub fn adopt(&mut self, ClaimsExcerpt(claimed, seized): ClaimsExcerpt) {
        self.claimed.adopt(claimed);
        self.seized.adopt(seized);
    }

    pub fn place(&self, lien: LienId) -> Option<Place> {
        self.places.get(&lien, |place| place.lien())
    }

    pub fn get(&self, place: &Place) -> Option<Claimed> {
        self.claimed.get(place)
    }

    pub fn amount(&self, place: &Place) -> Amount {
        self.get(place).map_or(Amount::ZERO, |claimed| claimed.amount)
    }

    /// An account's claims in one asset that expire within `expiries`, earliest first.
    pub fn of(
        &self,
        account: AccountId,
        asset: AssetId,
        expiries: impl RangeBounds<Height>,
    ) -> impl Iterator<Item = (Place, Amount)> {
        let (first, last) = Place::span(account, asset, expiries);
        self.claimed.range(first..=last).map(|(place, claimed)| (place, claimed.amount))
    }

    pub fn seizures_of(
        &self,
        account: AccountId,
        asset: AssetId,
        expiries: impl RangeBounds<Height>,
    ) -> impl Iterator<Item = (Place, Seizure)> {
        self.seizures_between(Place::span(account, asset, expiries))
    }

    pub fn seizures_on(&self, place: Place) -> impl Iterator<Item = Seizure> {
        self.seizures_between((place, place)).map(|(_, seizure)| seizure)
    }

    fn seizures_between(
        &self,
        (first, last): (Place, Place),
    ) -> impl Iterator<Item = (Place, Seizure)> {
        let range = (first, SeizureId(0))..=(last, SeizureId(u64::MAX));
        self.seized.range(range).map(|((place, _), seizure)| (place, seizure))
    }

    /// All of an account's claims and seizures in one asset that expire within `expiries`, and how
    /// many entries were read for that.
    pub fn tally(
        &self,
        id: AccountId,
        asset: AssetId,
        expiries: Range<Height>,
        version: Version,
    ) -> (Tally, usize) {
        let (mut sum, mut count) = (Tally::default(), 0);
        let add = |tally| {
            sum += tally;
            count += 1;
        };
        if self.sums.covers(id) {
            self.sums.add_up((id, asset), expiries, version.has(Change::RestagingBySpans), add);
        } else {
            self.tallies_between(Place::span(id, asset, expiries)).map(|it| it.1).for_each(add);
        }
        (sum, count)
    }

    fn tallies_between(&self, span: (Place, Place)) -> impl Iterator<Item = (Place, Tally)> {
        let claims = self.claimed.range(span.0..=span.1);
        let seizures = self.seizures_between(span).map(|(place, it)| (place, Tally::seizure(&it)));
        claims.map(|(place, it)| (place, Tally::claim(it.amount))).chain(seizures)
    }

    /// Keeps the sums in step with a change that has been made at `place`.
    fn resum(&mut self, place: Place, added: Tally, removed: Tally) {
        match self.sums.covers(place.account) {
            true => self.sums.change(place, added, removed),
            false => self.sum_if_large(place.account),
        }
    }

    fn sum_if_large(&mut self, id: AccountId) {
        if (self.claimed.is_large(id.0) || self.seized.is_large(id.0)) && !self.sums.covers(id) {
            let [first, last] = [0, u16::MAX].map(|asset| Place::span(id, AssetId(asset), ..));
            for (place, tally) in Vec::from_iter(self.tallies_between((first.0, last.1))) {
                self.sums.change(place, tally, Tally::default());
            }
        }
    }

    /// The lien of an unconfirmed seizure.
    pub fn seized_place(&self, ledger: LedgerId, id: SeizureId) -> Option<Place> {
        let (place, _) = self.seized_places.get(&id, |(_, id)| id)?;
        (place.ledger == ledger).then_some(place)
    }

    pub fn remember(&mut self, place: Place) {
        if self.place(place.lien()).is_none() {
            self.places.insert(&place.lien(), place);
            self.calendar.add(place.ledger, (place.expiry, place.serial));
        }
    }

    /// Makes the claim at `place` `claimed`, which is none if it has no amount.
    pub fn set(&mut self, place: Place, claimed: Claimed) {
        let old = match claimed.amount {
            Amount::ZERO => self.claimed.remove(&place),
            _ => self.claimed.insert(place, claimed),
        };
        let removed = Tally::claim(old.map_or(Amount::ZERO, |it| it.amount));
        self.resum(place, Tally::claim(claimed.amount), removed);
        if claimed.amount == Amount::ZERO {
            self.forget_if_spent(place);
        } else if old.is_none() {
            self.remember(place);
        }
    }

    pub fn seizure(&self, place: Place, id: SeizureId) -> Option<Seizure> {
        self.seized.get(&(place, id))
    }

    /// The lien at `place` must be remembered.
    pub fn add_seizures(&mut self, place: Place, seizures: &[Seizure]) {
        for seizure in seizures {
            self.seized.insert((place, seizure.id), *seizure);
            self.seized_places.insert(&seizure.id, (place, seizure.id));
        }
        self.resum(place, Tally::seizures(seizures), Tally::default());
    }

    pub fn remove_seizures(&mut self, place: Place, seizures: &[Seizure]) {
        for Seizure { id, .. } in seizures {
            self.seized.remove(&(place, *id)).expect("the seizure is at this place");
            self.seized_places.remove(id, (place, *id));
        }
        self.resum(place, Tally::default(), Tally::seizures(seizures));
        self.forget_if_spent(place);
    }

    fn forget_if_spent(&mut self, place: Place) {
        if self.get(&place).is_none() && self.seizures_on(place).next().is_none() {
            self.places.remove(&place.lien(), place);
            self.calendar.remove(place.ledger, (place.expiry, place.serial));
        }
    }
}

impl AssetState {
    /// Keeps the asset's totals in step with a claim that goes from `old` to `new`.
    pub fn recount(&mut self, expiry: Height, old: Option<Claimed>, new: Claimed) {
        let credited = |it: Claimed| match it.told {
            Stage::Backing | Stage::Expiring => it.amount,
            Stage::Pending | Stage::Lapsed => Amount::ZERO,
        };
        let before = old.map_or(Amount::ZERO, |old| old.amount);
        self.claimed = self.claimed - before + new.amount;
        self.credited = self.credited - old.map_or(Amount::ZERO, credited) + credited(new);
        self.expiries.recount(expiry, before, new.amount);
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use wire::{SeizureReason, Usd};

    use super::*;

    #[test]
    fn sums_by_expiry_agree_with_the_claims_as_accounts_grow_shrink_and_are_loaded() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut claims, mut covered) = (Claims::default(), vec![]);
        for share_kept in [0.05, 0.9, 0.5, 0.0] {
            for number in 0..3_000 {
                let serial = random.random_range(0..200_u64);
                let (account, asset) = (AccountId(serial as u32 % 2), AssetId(serial as u16 % 3));
                let (expiry, ledger) = (Height((serial % 90).pow(4)), LedgerId(1));
                let place = Place { account, asset, expiry, ledger, serial };
                if let seizures @ [_, ..] = &Vec::from_iter(claims.seizures_on(place))[..] {
                    claims.remove_seizures(place, seizures);
                }
                let amount = Amount(if random.random_bool(share_kept) { 1 + number } else { 0 });
                claims.set(place, Claimed { amount, told: Stage::Backing });
                if amount > Amount::ZERO && number % 2 == 0 {
                    let (id, lien) = (SeizureId(serial), place.lien());
                    let (value, reason) = (Usd(3), SeizureReason::Breach);
                    let seizure = Seizure { id, lien, asset, amount, value, reason };
                    claims.add_seizures(place, &[seizure]);
                }
                let [one, other] = [(); 2]
                    .map(|()| random.random_range(0..90_u64).pow(4) + random.random_range(0..2));
                let expiries = Height(one.min(other))..Height(one.max(other));
                let mut expected = Tally::default();
                let span = Place::span(account, asset, expiries.clone());
                claims.tallies_between(span).for_each(|(_, tally)| expected += tally);
                for version in [Version::V2, Version::V3] {
                    assert!(claims.tally(account, asset, expiries.clone(), version).0 == expected);
                }
            }
            covered.push(claims.sums.covers(AccountId(1)));
            claims = Claims::read(&mut &wire::encode(&claims)[..], u32::MAX).unwrap();
            claims.reindex().unwrap();
        }
        assert_eq!(covered, [false, true, true, false]);
    }
}
