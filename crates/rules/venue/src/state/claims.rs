//! Claims and unconfirmed seizures, ordered by account, asset and expiry.
//!
//! A claim is what was proven locked, less every `Seize` and `Drop` issued. A lien is remembered
//! for as long as it has a claim or an unconfirmed seizure.

use std::ops::{Bound, RangeBounds};
use std::{io, thread};

use borsh::{BorshDeserialize, BorshSerialize};
use table::{Listed, Lookup};
use wire::{Amount, AssetId, Height, LedgerId, LienId, Seizure, SeizureId, Stage};

use super::account::AccountId;
use super::calendar::Calendar;
use super::listings::AssetState;
use super::lookup::InRuns;
use super::stripes::{Excerpt, Grouped, Stripes};

/// Everything that is known of a lien, in the order that claims are kept in.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Place {
    pub account: AccountId,
    pub asset: AssetId,
    pub expiry: Height,
    pub ledger: LedgerId,
    pub serial: u64,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Claimed {
    pub amount: Amount,
    /// The stage that its owner was last told.
    pub told: Stage,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Claims {
    claimed: Stripes<Place, Claimed>,
    seized: Stripes<(Place, SeizureId), Seizure>,
    #[borsh(skip)]
    places: Lookup<LienId, Place, InRuns>,
    #[borsh(skip)]
    seized_places: Lookup<SeizureId, (Place, SeizureId), InRuns>,
    #[borsh(skip)]
    pub calendar: Calendar,
}

/// Some accounts' claims and seizures, as they were at one moment.
pub(crate) struct ClaimsExcerpt(Excerpt<Place, Claimed>, Excerpt<(Place, SeizureId), Seizure>);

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
    fn group(&self) -> u32 {
        self.account.0
    }
}

impl Grouped for (Place, SeizureId) {
    fn group(&self) -> u32 {
        self.0.group()
    }
}

impl Claims {
    pub fn tables(&mut self) -> [Listed<'_>; 5] {
        let Self { claimed, seized, places, seized_places, calendar } = self;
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
        thread::scope(|scope| {
            let dates = places.iter().map(|it| (it.ledger, (it.expiry, it.serial)));
            scope.spawn(|| self.calendar = Calendar::of(dates.collect()));
            self.places = Lookup::of(places.iter().copied(), |place| place.lien())?;
            self.seized_places = Lookup::of(self.seized.iter().map(|(key, _)| key), |(_, id)| id)?;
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

    pub fn warm(&self, accounts: &[AccountId]) {
        self.claimed.warm(accounts.iter().map(|account| account.0));
        self.seized.warm(accounts.iter().map(|account| account.0));
    }

    pub fn warm_expiries(&self, expiries: &[(LedgerId, Height)]) {
        self.calendar.warm(expiries);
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
        if claimed.amount == Amount::ZERO {
            self.claimed.remove(&place);
            self.forget_if_spent(place);
        } else if self.claimed.insert(place, claimed).is_none() {
            self.remember(place);
        }
    }

    /// The lien at `place` must be remembered.
    pub fn add_seizure(&mut self, place: Place, seizure: Seizure) {
        self.seized.insert((place, seizure.id), seizure);
        self.seized_places.insert(&seizure.id, (place, seizure.id));
    }

    pub fn take_seizure(&mut self, place: Place, id: SeizureId) -> Seizure {
        let seizure = self.seized.remove(&(place, id)).expect("the seizure is at this place");
        self.seized_places.remove(&id, (place, id));
        self.forget_if_spent(place);
        seizure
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
