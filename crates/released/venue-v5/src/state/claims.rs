//! Claims and unconfirmed seizures, ordered by account, asset and expiry.
//!
//! A claim is what was proven locked, less every `Seize` and `Drop` issued. A lien is remembered
//! for as long as it has a claim or an unconfirmed seizure.

use std::ops::{Bound, Deref, DerefMut, RangeBounds};
use std::{io, thread};

use borsh::{BorshDeserialize, BorshSerialize};
use table::{Listed, Lookup};
use wire::{Amount, AssetId, Height, LedgerId, LienId, Seizure, SeizureId, Stage};

use super::account::AccountId;
use super::calendar::Calendar;
use super::claim_rows::{
    Amendment, CLAIMS_IN_ROW, ClaimRows, ClaimedRow, IndexChange, Rare, SeizedRow,
};
#[cfg(test)]
use super::holding::Tally;
use super::lookup::InRuns;
use super::stripes::{Excerpt, Grouped, LIST_MAX, Stripes};
use super::sums::Sums;
use super::totals::AssetTotals;

/// An account with this many claims surely has them added up by expiry. One with fewer may too.
pub const SUMMED_FROM: u32 = LIST_MAX as u32 + 1;

/// Everything that is known of a lien, in the order that claims are kept in.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Place {
    pub account: AccountId,
    pub asset: AssetId,
    pub expiry: Height,
    pub ledger: LedgerId,
    pub serial: u64,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Claimed {
    pub amount: Amount,
    /// The stage that its owner was last told.
    pub told: Stage,
}

#[derive(Clone, Default, BorshSerialize)]
pub struct Claims {
    pub claimed: Stripes<Place, Claimed, CLAIMS_IN_ROW>,
    pub seized: Stripes<(Place, SeizureId), Seizure, 0>,
    pub rare: Rare,
    #[borsh(skip)]
    pub places: Lookup<LienId, Place, InRuns>,
    #[borsh(skip)]
    pub seized_places: Lookup<SeizureId, (Place, SeizureId), InRuns>,
    #[borsh(skip)]
    pub calendar: Calendar,
}

/// Some accounts' claims and seizures, as they were at one moment.
pub struct ClaimsExcerpt(
    Excerpt<Place, Claimed, CLAIMS_IN_ROW>,
    Excerpt<(Place, SeizureId), Seizure, 0>,
);

impl Place {
    pub fn lien(&self) -> LienId {
        LienId { ledger: self.ledger, serial: self.serial }
    }

    /// The places of an account's liens in one asset that expire within `expiries`.
    pub fn span(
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
    const STRIPES: u32 = u32::MAX;

    fn group(&self) -> u32 {
        self.0.group()
    }
}

impl Claims {
    /// Decodes the claims of so many accounts.
    pub fn read(reader: &mut impl io::Read, accounts: u32) -> io::Result<Self> {
        let claimed = Stripes::read(reader, accounts)?;
        let seized = Stripes::read(reader, accounts)?;
        Ok(Self { claimed, seized, rare: Rare::deserialize_reader(reader)?, ..Self::default() })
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
        self.rare.sums = Sums::default();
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

    /// Gives each of so many accounts its rows.
    pub fn cover(&mut self, accounts: u32) {
        self.claimed.cover(accounts);
        self.seized.cover(accounts);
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

    pub fn warm_seizure(&self, id: SeizureId) {
        self.seized_places.warm(&id);
    }

    pub fn warm_lien(&self, lien: LienId) {
        self.places.warm(&lien);
    }

    pub fn place(&self, lien: LienId) -> Option<Place> {
        self.places.get(&lien, |place| place.lien())
    }

    /// The lien of an unconfirmed seizure.
    pub fn seized_place(&self, ledger: LedgerId, id: SeizureId) -> Option<Place> {
        let (place, _) = self.seized_places.get(&id, |(_, id)| id)?;
        (place.ledger == ledger).then_some(place)
    }

    /// Makes converted `claims` and `seizures`, both sorted, the only ones within one account's `span`.
    /// A lien that is remembered elsewhere has moved here since, so it is removed there.
    pub fn replace(
        &mut self,
        span: (Place, Place),
        claims: &[(Place, Claimed)],
        seizures: &[(Place, Seizure)],
    ) {
        self.cover(span.0.account.0 + 1);
        for (place, seizure) in Vec::from_iter(self.seizures_between(span)) {
            self.remove_seizures(place, &[seizure]);
        }
        let mut held = Vec::from_iter(self.claimed.range(span.0..=span.1)).into_iter().peekable();
        for &(place, claimed) in claims {
            while let Some((gone, _)) = held.next_if(|it| it.0 < place) {
                self.remove(gone);
            }
            if held.next_if(|it| it.0 == place).is_none_or(|it| it.1 != claimed) {
                self.remove_elsewhere(place);
                self.set(place, claimed);
            }
        }
        held.for_each(|(gone, _)| self.remove(gone));
        for &(place, seizure) in seizures {
            self.remove_elsewhere(place);
            self.remember(place);
            self.add_seizures(place, &[seizure]);
        }
        self.calendar.catch_up();
    }

    fn remove_elsewhere(&mut self, place: Place) {
        if let Some(other) = self.place(place.lien()).filter(|it| *it != place) {
            self.remove(other);
        }
    }

    fn remove(&mut self, place: Place) {
        let seizures = Vec::from_iter(self.seizures_on(place));
        self.remove_seizures(place, &seizures);
        self.set(place, Claimed { amount: Amount::ZERO, told: Stage::Lapsed });
    }
}

impl ClaimRows for Claims {
    fn claimed(&self, id: AccountId) -> Option<&ClaimedRow> {
        self.claimed.of(id.0)
    }

    fn seized(&self, id: AccountId) -> Option<&SeizedRow> {
        self.seized.of(id.0)
    }

    fn rare(&self) -> &Rare {
        &self.rare
    }

    fn claimed_mut(&mut self, id: AccountId) -> &mut ClaimedRow {
        self.claimed.of_mut(id.0)
    }

    fn seized_mut(&mut self, id: AccountId) -> &mut SeizedRow {
        self.seized.of_mut(id.0)
    }

    fn amend(&mut self, amendment: Amendment) {
        self.rare.amend(amendment);
    }

    fn index(&mut self, change: IndexChange) {
        match change {
            IndexChange::Remember(place) if self.place(place.lien()).is_some() => {}
            IndexChange::Remember(place) => {
                self.places.insert(&place.lien(), place);
                self.calendar.note(place.ledger, (place.expiry, place.serial), true);
            }
            IndexChange::Forget(place) => {
                self.places.remove(&place.lien(), place);
                self.calendar.note(place.ledger, (place.expiry, place.serial), false);
            }
            IndexChange::Seized(place, id) => self.seized_places.insert(&id, (place, id)),
            IndexChange::Settled(place, id) => self.seized_places.remove(&id, (place, id)),
        }
    }
}

impl Deref for Claims {
    type Target = dyn ClaimRows;

    fn deref(&self) -> &Self::Target {
        self
    }
}

impl DerefMut for Claims {
    fn deref_mut(&mut self) -> &mut Self::Target {
        self
    }
}

impl AssetTotals {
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
                assert!(claims.tally(account, asset, expiries).0 == expected);
            }
            covered.push(claims.rare.sums.covers(AccountId(1)));
            claims = Claims::read(&mut &wire::encode(&claims)[..], u32::MAX).unwrap();
            claims.reindex().unwrap();
        }
        assert_eq!(covered, [false, true, true, false]);
    }
}
