//! Ageing claims as the bound on their ledger's height moves, forwards or back.
//!
//! An account is restaged whenever it is judged, so no decision rests on an old stage. A sweep
//! finds the accounts that nobody is asking about, and tells their owners.

use crate::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Amount, ClaimChange, Height, LedgerId, LienId, Usd};

use super::calendar::Date;
use super::claims::Place;
use super::holding::{Holding, Tally};
use crate::Venue;
use crate::account::AccountId;
use crate::budget::Budget;
use crate::listings::AssetState;

/// A point in one ledger's liens, ordered by expiry and serial. Those before it have been swept.
type Cursor = Date;

/// What a ledger is swept for, most urgent first.
const LINES: usize = 5;
const EXPIRED: usize = 2;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Sweeps {
    pub cursors: Vec<[Cursor; LINES]>,
    pub behind: bool,
}

impl Sweeps {
    pub fn new(collateral_ledgers: usize) -> Self {
        Self { cursors: vec![Default::default(); collateral_ledgers], behind: false }
    }

    /// Makes sure that a new claim will be written off, even if it has expired already.
    pub(super) fn admit(&mut self, place: &Place) {
        let cursor = &mut self.cursors[place.ledger.index() - 1][EXPIRED];
        *cursor = (*cursor).min((place.expiry, place.serial));
    }
}

impl Venue {
    /// Brings an account's tallies up to this block's bounds.
    #[inline]
    pub(crate) fn restage(&mut self, id: AccountId) {
        if self.accounts[id].holdings.iter().all(|holding| self.is_staged(holding)) {
            return;
        }
        let mut holdings = std::mem::take(&mut self.accounts[id].holdings);
        let moved = self.restage_holdings(id, &mut holdings);
        self.accounts[id].holdings = holdings;
        if moved {
            self.touch(id);
        }
    }

    fn upper_for(&self, holding: &Holding) -> Option<Height> {
        self.links.bound(self.listings[holding.asset].terms.ledger).upper
    }

    fn is_staged(&self, holding: &Holding) -> bool {
        holding.is_staged_for(self.upper_for(holding), &self.links)
    }

    /// Returns whether anything changed its stage.
    pub(crate) fn restage_holdings(&self, id: AccountId, holdings: &mut [Holding]) -> bool {
        let mut moved = false;
        for holding in holdings.iter_mut().filter(|holding| !self.is_staged(holding)) {
            let before = (holding.is_pending(), holding.tallies);
            self.restage_holding(id, holding);
            moved |= before != (holding.is_pending(), holding.tallies);
        }
        moved
    }

    fn restage_holding(&self, id: AccountId, holding: &mut Holding) {
        let (asset, upper) = (holding.asset, self.upper_for(holding));
        let (old, new) = (self.links.thresholds(holding.staged_at), self.links.thresholds(upper));
        let forwards = upper > holding.staged_at;
        for line in if forwards { [0, 1, 2] } else { [2, 1, 0] } {
            let crossed = old[line].min(new[line])..old[line].max(new[line]);
            let mut sum =
                Tally::claim(self.claims.of(id, asset, crossed.clone()).map(|it| it.1).sum());
            self.claims.seizures_of(id, asset, crossed).for_each(|it| sum += Tally::seizure(&it.1));
            let (from, to) = if forwards { (line, line + 1) } else { (line + 1, line) };
            holding.tallies[from] -= sum;
            holding.tallies[to] += sum;
        }
        holding.staged_at = upper;
        let claim = self.claims.of(id, asset, ..).next().map(|(place, _)| place.expiry);
        let seizure = self.claims.seizures_of(id, asset, ..).next().map(|(place, _)| place.expiry);
        holding.soonest = claim.into_iter().chain(seizure).min().unwrap_or_default();
    }

    pub(crate) fn sweep_stages(&mut self, context: &mut Context) {
        let mut budget = Budget::STAGES;
        self.sweeps.behind = false;
        for line in 0..LINES {
            for ledger in self.links.ledgers() {
                let target = (self.sweep_targets(ledger)[line], 0);
                let mut cursor = self.sweeps.cursors[ledger.index() - 1][line];
                self.sweep(context, ledger, &mut cursor, target, &mut budget);
                self.sweeps.cursors[ledger.index() - 1][line] = cursor;
                self.sweeps.behind |= cursor != target;
            }
        }
    }

    /// At least what the claims would fetch that are proven expired, and not written off yet.
    pub(super) fn expired_unswept(&self) -> Usd {
        let expired = |asset: &AssetState| {
            asset.fetch(asset.expiries.by(self.links.bound(asset.terms.ledger).proven))
        };
        if self.sweeps.behind { self.listings.assets.iter().map(expired).sum() } else { Usd::ZERO }
    }

    /// The expiries below which liens are lapsed, overdue, expired, expiring, and not pending.
    fn sweep_targets(&self, ledger: LedgerId) -> [Height; LINES] {
        let bound = self.links.bound(ledger);
        let [expiring, lapsed, overdue] = self.links.thresholds(bound.upper);
        let known = Height(if bound.upper.is_some() { u64::MAX } else { 0 });
        [lapsed, overdue, bound.proven.plus(1), expiring, known]
    }

    fn sweep(
        &mut self,
        context: &mut Context,
        ledger: LedgerId,
        cursor: &mut Cursor,
        target: Cursor,
        budget: &mut Budget,
    ) {
        while *cursor != target {
            let forwards = *cursor < target;
            let next = match forwards {
                true => self.claims.calendar.between(ledger, *cursor..target).next(),
                false => self.claims.calendar.between(ledger, target..*cursor).next_back(),
            };
            let Some((expiry, serial)) = next else {
                *cursor = target;
                return;
            };
            if !budget.step() {
                return;
            }
            *cursor = match serial.checked_add(1) {
                _ if !forwards => (expiry, serial),
                Some(serial) => (expiry, serial),
                None => (expiry.plus(1), 0),
            };
            self.age_claim(context, LienId { ledger, serial });
        }
    }

    fn age_claim(&mut self, context: &mut Context, lien: LienId) {
        let place = self.claims.place(lien).expect("every lien with an expiry has a place");
        self.restage(place.account);
        let Some(claimed) = self.claims.get(&place) else { return };
        if place.expiry <= self.links.bound(lien.ledger).proven {
            self.cut_claim(context, place, claimed.amount, ClaimChange::WrittenOff);
            self.touch(place.account);
        } else if claimed.told != self.links.stage(lien.ledger, place.expiry) {
            self.cut_claim(context, place, Amount::ZERO, ClaimChange::Stage);
        }
    }
}
