//! Reading and changing one account's claims and seizures, whether all rows are at hand or a shard's.
//!
//! The indexes of liens and seizures can be changed from here and never read. So a rule cannot tell
//! that a shard's changes to them wait for the end of its phase.

use std::ops::{Range, RangeBounds};

use wire::{Amount, AssetId, Height, HeldSeizure, Key, Seizure, SeizureId};

use super::account::AccountId;
use super::before_fall::BeforeFalls;
use super::claims::{Claimed, Place};
use super::holding::Tally;
use super::provisional::Provisional;
use super::stripes::Stripe;
use super::sums::Sums;
use super::unreported::Unreported;

/// Most accounts have no more claims than this.
pub(super) const CLAIMS_IN_ROW: usize = 3;

pub(crate) type ClaimedRow = Stripe<Place, Claimed, CLAIMS_IN_ROW>;
/// Few accounts have an unconfirmed seizure at once, so it keeps none in the row.
pub(crate) type SeizedRow = Stripe<(Place, SeizureId), Seizure, 0>;

/// Where some accounts' claims are kept. An account that has never had any may have no row.
pub(crate) trait ClaimRows: Sync {
    fn claimed(&self, id: AccountId) -> Option<&ClaimedRow>;
    fn seized(&self, id: AccountId) -> Option<&SeizedRow>;
    fn rare(&self) -> &Rare;
    fn claimed_mut(&mut self, id: AccountId) -> &mut ClaimedRow;
    fn seized_mut(&mut self, id: AccountId) -> &mut SeizedRow;
    fn amend(&mut self, amendment: Amendment);
    fn index(&mut self, change: IndexChange);
}

/// What so few accounts have that it is kept in trees, and not in rows. It is cheap to clone.
#[derive(Clone, Default, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub(crate) struct Rare {
    pub before_falls: BeforeFalls,
    #[borsh(skip)]
    pub(super) sums: Sums,
    #[borsh(skip)]
    pub provisional: Provisional,
    /// [`stored`](crate::stored) saves it.
    #[borsh(skip)]
    pub unreported: Unreported,
}

/// A change to one account's part of [`Rare`].
#[derive(Clone, Copy)]
pub(crate) enum Amendment {
    Sum { place: Place, added: Tally, removed: Tally },
    LockAfterFall { asset: AssetId, owner: Key, units: Amount, may_lower: bool },
    SeizureAfterFall { asset: AssetId, owner: Key, amount: Amount },
    Unreported { asset: AssetId, owner: Key, at: wire::Stamp, amount: Amount },
    AwaitPrice(HeldSeizure),
    StopAwaitingPrice(SeizureId),
}

#[derive(Clone, Copy)]
pub(crate) enum IndexChange {
    Remember(Place),
    Forget(Place),
    Seized(Place, SeizureId),
    Settled(Place, SeizureId),
}

impl Rare {
    pub(super) fn amend(&mut self, amendment: Amendment) {
        match amendment {
            Amendment::Sum { place, added, removed } => self.sums.change(place, added, removed),
            Amendment::LockAfterFall { asset, owner, units, may_lower } => {
                self.before_falls.note_lock(asset, owner, units, may_lower);
            }
            Amendment::SeizureAfterFall { asset, owner, amount } => {
                self.before_falls.note_seizure(asset, owner, amount);
            }
            Amendment::Unreported { asset, owner, at, amount } => {
                self.unreported.add(asset, owner, at, amount)
            }
            Amendment::AwaitPrice(seizure) => self.provisional.insert(seizure),
            Amendment::StopAwaitingPrice(id) => self.provisional.remove(id),
        }
    }
}

impl dyn ClaimRows + '_ {
    /// Starts fetching the rows of some accounts, and then the lists that those point to.
    pub fn warm(&self, accounts: &[AccountId]) {
        for stage in 0..2 {
            accounts.iter().for_each(|id| self.warm_stage(stage, *id));
        }
    }

    /// One of those two stages, for one account.
    #[inline]
    pub fn warm_stage(&self, stage: usize, id: AccountId) {
        let (claimed, seized) = (self.claimed(id).into_iter(), self.seized(id).into_iter());
        if stage == 0 {
            claimed.for_each(table::prefetch);
            seized.for_each(table::prefetch);
        } else {
            claimed.for_each(Stripe::warm);
            seized.for_each(Stripe::warm);
        }
    }

    pub fn get(&self, place: &Place) -> Option<Claimed> {
        self.claimed(place.account)?.get(place)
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
    ) -> impl DoubleEndedIterator<Item = (Place, Amount)> {
        let (first, last) = Place::span(account, asset, expiries);
        Stripe::range(self.claimed(account), first..=last)
            .map(|(place, claimed)| (place, claimed.amount))
    }

    /// The claim that follows the one at `place` in its account and asset, if that expires `by` a height.
    pub fn after(&self, place: Place, by: Height) -> Option<(Place, Amount)> {
        let (_, last) = Place::span(place.account, place.asset, ..=by);
        let mut claims = Stripe::range(self.claimed(place.account), place..=last);
        claims.find(|it| it.0 > place).map(|(place, claimed)| (place, claimed.amount))
    }

    /// The claim that precedes the one at `place` in its account and asset, if that expires `from` a height.
    pub fn before(&self, place: Place, from: Height) -> Option<(Place, Amount)> {
        let (first, _) = Place::span(place.account, place.asset, from..);
        let mut claims = Stripe::range(self.claimed(place.account), first..=place);
        claims.rfind(|it| it.0 < place).map(|(place, claimed)| (place, claimed.amount))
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

    pub(super) fn seizures_between(
        &self,
        (first, last): (Place, Place),
    ) -> impl Iterator<Item = (Place, Seizure)> {
        let range = (first, SeizureId(0))..=(last, SeizureId(u64::MAX));
        Stripe::range(self.seized(first.account), range)
            .map(|((place, _), seizure)| (place, seizure))
    }

    /// All of an account's claims and seizures in one asset that expire within `expiries`, and how
    /// many entries were read for that.
    pub fn tally(&self, id: AccountId, asset: AssetId, expiries: Range<Height>) -> (Tally, usize) {
        let (mut sum, mut count) = (Tally::default(), 0);
        let add = |tally| {
            sum += tally;
            count += 1;
        };
        if self.rare().sums.covers(id) {
            self.rare().sums.add_up((id, asset), expiries, add);
        } else {
            self.tallies_between(Place::span(id, asset, expiries)).map(|it| it.1).for_each(add);
        }
        (sum, count)
    }

    pub(super) fn tallies_between(
        &self,
        span: (Place, Place),
    ) -> impl Iterator<Item = (Place, Tally)> {
        let claims = Stripe::range(self.claimed(span.0.account), span.0..=span.1);
        let seizures = self.seizures_between(span).map(|(place, it)| (place, Tally::seizure(&it)));
        claims.map(|(place, it)| (place, Tally::claim(it.amount))).chain(seizures)
    }

    /// Keeps the sums in step with a change that has been made at `place`.
    fn resum(&mut self, place: Place, added: Tally, removed: Tally) {
        match self.rare().sums.covers(place.account) {
            true => self.amend(Amendment::Sum { place, added, removed }),
            false => self.sum_if_large(place.account),
        }
    }

    pub(super) fn sum_if_large(&mut self, id: AccountId) {
        let is_large = self.claimed(id).is_some_and(Stripe::is_large)
            || self.seized(id).is_some_and(Stripe::is_large);
        if is_large && !self.rare().sums.covers(id) {
            let [first, last] = [0, u16::MAX].map(|asset| Place::span(id, AssetId(asset), ..));
            for (place, tally) in Vec::from_iter(self.tallies_between((first.0, last.1))) {
                self.amend(Amendment::Sum { place, added: tally, removed: Tally::default() });
            }
        }
    }

    pub fn remember(&mut self, place: Place) {
        self.index(IndexChange::Remember(place));
    }

    /// Makes the claim at `place` `claimed`, which is none if it has no amount.
    pub fn set(&mut self, place: Place, claimed: Claimed) {
        let old = match claimed.amount {
            Amount::ZERO => self.claimed_mut(place.account).remove(&place),
            _ => self.claimed_mut(place.account).insert(place, claimed),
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
        self.seized(place.account)?.get(&(place, id))
    }

    /// The lien at `place` must be remembered.
    pub fn add_seizures(&mut self, place: Place, seizures: &[Seizure]) {
        for seizure in seizures {
            self.seized_mut(place.account).insert((place, seizure.id), *seizure);
            self.index(IndexChange::Seized(place, seizure.id));
        }
        self.resum(place, Tally::seizures(seizures), Tally::default());
    }

    pub fn remove_seizures(&mut self, place: Place, seizures: &[Seizure]) {
        for Seizure { id, .. } in seizures {
            self.seized_mut(place.account)
                .remove(&(place, *id))
                .expect("the seizure is at this place");
            self.index(IndexChange::Settled(place, *id));
        }
        self.resum(place, Tally::default(), Tally::seizures(seizures));
        self.forget_if_spent(place);
    }

    fn forget_if_spent(&mut self, place: Place) {
        if self.get(&place).is_none() && self.seizures_on(place).next().is_none() {
            self.index(IndexChange::Forget(place));
        }
    }
}
