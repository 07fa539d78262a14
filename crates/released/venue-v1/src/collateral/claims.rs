//! Claims and unconfirmed seizures, ordered by account, asset and expiry.
//!
//! A claim is what was proven locked, less every `Seize` and `Drop` issued. A lien is remembered
//! for as long as it has a claim or an unconfirmed seizure.

use std::ops::{Bound, RangeBounds};

use crate::Context;
use crate::Message;
use borsh::{BorshDeserialize, BorshSerialize};
use wire::v1::Event;
use wire::{
    Amount, AssetId, ClaimChange, Height, LedgerId, LienId, Seizure, SeizureId, Stage, Usd,
};

use super::calendar::Calendar;
use super::holding::{Holding, Tally, retally};
use super::stripes::{Grouped, Stripes};
use crate::Venue;
use crate::account::AccountId;
use crate::listings::AssetState;
use crate::lookup::Lookup;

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

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = index_liens)]
pub struct Claims {
    pub claimed: Stripes<Place, Claimed>,
    pub seized: Stripes<(Place, SeizureId), Seizure>,
    #[borsh(skip)]
    pub places: Lookup<LienId, Place>,
    #[borsh(skip)]
    pub seized_places: Lookup<SeizureId, Place>,
    #[borsh(skip)]
    pub calendar: Calendar,
}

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
    fn index_liens(&mut self) {
        let (claimed, seized) = (self.claimed.clone(), self.seized.clone());
        claimed.iter().for_each(|(place, _)| self.remember(place));
        for ((place, id), _) in seized.iter() {
            self.remember(place);
            self.seized_places.insert_new(id, place);
        }
    }

    pub fn place(&self, lien: LienId) -> Option<Place> {
        self.places.get(&lien)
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
        self.seized_places.get(&id).filter(|place| place.ledger == ledger)
    }

    pub(super) fn remember(&mut self, place: Place) {
        if self.places.insert_new(place.lien(), place) {
            self.calendar.add(place.ledger, (place.expiry, place.serial));
        }
    }

    fn forget_if_spent(&mut self, place: Place) {
        if self.get(&place).is_none() && self.seizures_on(place).next().is_none() {
            self.places.remove(&place.lien());
            self.calendar.remove(place.ledger, (place.expiry, place.serial));
        }
    }
}

impl AssetState {
    /// Keeps the asset's totals in step with a claim that goes from `old` to `new`.
    fn recount(&mut self, expiry: Height, old: Option<Claimed>, new: Claimed) {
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

impl Venue {
    /// Puts `added` in, and takes `removed` out of, the tally that `place` belongs to.
    pub(super) fn retally(
        &self,
        holdings: &mut Vec<Holding>,
        place: Place,
        added: Tally,
        removed: Tally,
    ) {
        let upper = self.links.bound(place.ledger).upper;
        retally(holdings, (place.asset, place.expiry), (upper, &self.links), added, removed);
    }

    fn retally_account(&mut self, place: Place, added: Tally, removed: Tally) {
        self.restage(place.account);
        let mut holdings = std::mem::take(&mut self.accounts[place.account].holdings);
        self.retally(&mut holdings, place, added, removed);
        self.accounts[place.account].holdings = holdings;
    }

    /// Makes the claim at `place` `amount`. The caller announces it and touches the account.
    pub(super) fn set_claim(&mut self, place: Place, amount: Amount) {
        self.replace_claim(place, self.claims.get(&place), amount);
    }

    /// Like [`set_claim`](Self::set_claim), for a caller that knows what is there `before`.
    pub(super) fn replace_claim(&mut self, place: Place, before: Option<Claimed>, amount: Amount) {
        let removed = Tally::claim(before.map_or(Amount::ZERO, |it| it.amount));
        self.retally_account(place, Tally::claim(amount), removed);
        let claimed = Claimed { amount, told: self.links.stage(place.ledger, place.expiry) };
        self.listings[place.asset].recount(place.expiry, before, claimed);
        let count = &mut self.accounts[place.account].claims;
        *count = *count + u32::from(amount > Amount::ZERO) - u32::from(before.is_some());
        if amount == Amount::ZERO {
            self.claims.claimed.remove(&place);
            self.claims.forget_if_spent(place);
        } else if self.claims.claimed.insert(place, claimed).is_none() {
            self.claims.remember(place);
        }
    }

    /// The lien at `place` must be remembered.
    pub(super) fn add_seizure(&mut self, place: Place, seizure: Seizure) {
        self.retally_account(place, Tally::seizure(&seizure), Tally::default());
        self.listings[place.asset].in_flight += seizure.amount;
        self.claims.seized.insert((place, seizure.id), seizure);
        self.claims.seized_places.insert_new(seizure.id, place);
    }

    /// Forgets a seizure, if `ledger` has yet to confirm it.
    pub(super) fn take_seizure(
        &mut self,
        ledger: LedgerId,
        id: SeizureId,
    ) -> Option<(Place, Seizure)> {
        let place = self.claims.seized_place(ledger, id)?;
        self.claims.seized_places.remove(&id);
        // Restaging moves its amount between tallies only while it is listed.
        self.restage(place.account);
        let seizure = self.claims.seized.remove(&(place, id)).expect("it had a place");
        self.retally_account(place, Tally::default(), Tally::seizure(&seizure));
        self.listings[place.asset].in_flight -= seizure.amount;
        self.claims.forget_if_spent(place);
        Some((place, seizure))
    }

    /// Takes `amount` off a claim, and tells its owner why.
    pub(crate) fn cut_claim(
        &mut self,
        context: &mut Context,
        place: Place,
        amount: Amount,
        change: ClaimChange,
    ) {
        let left = self.claims.amount(&place) - amount;
        self.set_claim(place, left);
        let claim = self.claim_view(place, left);
        context.emit(Event::Claim {
            account: self.accounts[place.account].key,
            claim,
            change,
            amount,
        });
        if matches!(change, ClaimChange::Released | ClaimChange::Lapsed) {
            context.send(place.ledger, Message::Drop { lien: place.lien(), amount });
        }
    }

    pub(crate) fn claim_view(&self, place: Place, amount: Amount) -> wire::Claim {
        let Place { asset, expiry, .. } = place;
        let stage = self.links.stage(place.ledger, expiry);
        let credit = match (stage, self.listings.asset(asset)) {
            (Stage::Backing | Stage::Expiring, Ok(listed)) => listed.credit(amount),
            _ => Usd::ZERO,
        };
        wire::Claim { lien: place.lien(), asset, amount, expiry, stage, credit }
    }
}
