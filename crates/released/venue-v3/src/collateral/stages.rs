//! Ageing claims as the bound on their ledger's height moves, forwards or back.
//!
//! An account is restaged whenever it is judged, so no decision rests on an old stage. A pass
//! finds the accounts that nobody is asking about, and tells their owners.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{Amount, Change, ClaimChange, Height, LedgerId, LienId, Usd};

use crate::Venue;
use crate::budget::Budget;
use crate::change::Changing;
use crate::state::account::AccountId;
use crate::state::calendar::Date;
use crate::state::claims::{Place, SUMMED_FROM};
use crate::state::holding::Holding;
use crate::state::listings::AssetState;
use crate::state::upgrade::same;

/// A point in one ledger's liens, ordered by expiry and serial. Those before it have been aged.
pub type Cursor = Date;

/// What each ledger's liens are searched for, most urgent first.
const LINES: usize = 5;
const EXPIRED: usize = 2;
/// Adding up an account's claims at this many expiries takes about as long as one fill.
const SUMMED_PER_STEP: usize = 64;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Ageing {
    pub cursors: Vec<[Cursor; LINES]>,
    /// How far back each cursor must go before it goes on. Accounts may have been restaged for a
    /// bound that fell, so their liens must be passed again even if it has risen since.
    pub floors: Vec<[Cursor; LINES]>,
    pub behind: bool,
}

impl Ageing {
    pub fn new(collateral_ledgers: usize) -> Self {
        let cursors = vec![Default::default(); collateral_ledgers];
        Self { floors: cursors.clone(), cursors, behind: false }
    }

    pub fn grow(&mut self, collateral_ledgers: usize) {
        self.cursors.resize(collateral_ledgers, Default::default());
        self.floors.resize(collateral_ledgers, Default::default());
    }

    pub fn upgraded(old: &venue_v1::collateral::stages::Sweeps) -> Self {
        let (cursors, behind): (Vec<_>, _) = same(old);
        Self { floors: cursors.clone(), cursors, behind }
    }

    pub fn is_behind(&self) -> bool {
        self.behind
    }

    /// Makes sure that a new claim will be written off, even if it has expired already.
    pub(super) fn admit(&mut self, place: &Place) {
        let cursor = &mut self.cursors[place.ledger.index() - 1][EXPIRED];
        *cursor = (*cursor).min((place.expiry, place.serial));
    }
}

impl Venue {
    /// Brings an account's tallies up to this block's bounds, and returns how many expiries that
    /// added up, if it has many claims or unconfirmed seizures.
    #[inline]
    pub(crate) fn restage(&mut self, id: AccountId) -> usize {
        match self.accounts[id].holdings.iter().all(|holding| self.is_staged(holding)) {
            true => 0,
            false => self.restage_account(id),
        }
    }

    #[cold]
    fn restage_account(&mut self, id: AccountId) -> usize {
        let mut holdings = std::mem::take(&mut self.accounts[id].holdings);
        let (moved, summed) = self.restage_holdings(id, &mut holdings);
        self.accounts[id].holdings = holdings;
        if moved {
            self.touch(id);
        }
        if self.is_surely_summed(id) { summed } else { 0 }
    }

    /// With fewer claims and seizures, replicas may differ in what restaging reads.
    fn is_surely_summed(&self, id: AccountId) -> bool {
        let account = &self.accounts[id];
        let mut seizures =
            account.holdings.iter().flat_map(|it| self.claims.seizures_of(id, it.asset, ..));
        account.claims >= SUMMED_FROM
            || self.version.has(Change::BoundedWork)
                && seizures.nth(SUMMED_FROM as usize - 1).is_some()
    }

    #[inline]
    fn upper_for(&self, holding: &Holding) -> Option<Height> {
        self.links.bound(self.listings[holding.asset].terms.ledger).upper
    }

    #[inline]
    pub(crate) fn is_staged(&self, holding: &Holding) -> bool {
        holding.is_staged_for(self.upper_for(holding), &self.links)
    }

    /// Returns whether anything changed its stage, and how many entries it added up.
    pub(crate) fn restage_holdings(
        &self,
        id: AccountId,
        holdings: &mut [Holding],
    ) -> (bool, usize) {
        let (mut moved, mut summed) = (false, 0);
        for holding in holdings.iter_mut().filter(|holding| !self.is_staged(holding)) {
            let before = (holding.is_pending(), holding.tallies());
            summed += self.restage_holding(id, holding);
            moved |= before != (holding.is_pending(), holding.tallies());
        }
        (moved, summed)
    }

    fn restage_holding(&self, id: AccountId, holding: &mut Holding) -> usize {
        let (asset, upper) = (holding.asset, self.upper_for(holding));
        let (old, new) = (self.links.thresholds(holding.staged_at), self.links.thresholds(upper));
        let (mut tallies, mut summed) = (holding.tallies(), 0);
        let rising = (0..3).filter(|&line| new[line] > old[line]);
        for line in rising.chain((0..3).rev().filter(|&line| new[line] <= old[line])) {
            let forwards = new[line] > old[line];
            let crossed = old[line].min(new[line])..old[line].max(new[line]);
            let (sum, read) = self.claims.tally(id, asset, crossed, self.version);
            summed += read;
            let (from, to) = if forwards { (line, line + 1) } else { (line + 1, line) };
            tallies[from] -= sum;
            tallies[to] += sum;
        }
        holding.set_tallies(tallies);
        holding.staged_at = upper;
        let claim = self.claims.of(id, asset, ..).next().map(|(place, _)| place.expiry);
        let seizure = self.claims.seizures_of(id, asset, ..).next().map(|(place, _)| place.expiry);
        holding.soonest = claim.into_iter().chain(seizure).min().unwrap_or_default();
        summed
    }

    pub(crate) fn age_claims(&mut self, context: &mut Context, budget: &mut Budget) {
        self.ageing.behind = false;
        for line in 0..LINES {
            for ledger in self.links.ledgers() {
                let target = (self.ageing_targets(ledger)[line], 0);
                let index = ledger.index() - 1;
                let mut cursor = self.ageing.cursors[index][line];
                let mut floor = self.ageing.floors[index][line].min(cursor).min(target);
                self.age_toward(context, ledger, &mut cursor, floor, budget);
                if cursor == floor {
                    self.age_toward(context, ledger, &mut cursor, target, budget);
                    floor = cursor;
                }
                (self.ageing.cursors[index][line], self.ageing.floors[index][line]) =
                    (cursor, floor);
                self.ageing.behind |= (cursor, floor) != (target, target);
            }
        }
    }

    /// At least what the claims would fetch that are proven expired, and not written off yet.
    pub(crate) fn awaiting_write_off(&self) -> Usd {
        let expired = |asset: &AssetState| {
            asset.fetch(asset.expiries.by(self.links.bound(asset.terms.ledger).proven))
        };
        if self.ageing.behind { self.listings.assets.iter().map(expired).sum() } else { Usd::ZERO }
    }

    /// The expiries below which liens are lapsed, overdue, expired, expiring, and not pending.
    fn ageing_targets(&self, ledger: LedgerId) -> [Height; LINES] {
        let bound = self.links.bound(ledger);
        let [expiring, lapsed, overdue] = self.links.thresholds(bound.upper);
        let known = Height(if bound.upper.is_some() { u64::MAX } else { 0 });
        [lapsed, overdue, bound.proven.plus(1), expiring, known]
    }

    fn age_toward(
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
            self.age_claim(context, LienId { ledger, serial }, budget);
        }
    }

    fn age_claim(&mut self, context: &mut Context, lien: LienId, budget: &mut Budget) {
        let place = self.claims.place(lien).expect("every lien with an expiry has a place");
        budget.spend(self.restage(place.account) / SUMMED_PER_STEP);
        let Some(claimed) = self.claims.get(&place) else { return };
        if place.expiry <= self.links.bound(lien.ledger).proven {
            self.count_write_off(place.account, place.asset, claimed.amount);
            self.change(place.account, |venue, owner| {
                venue.cut_claim(context, owner, place, claimed.amount, ClaimChange::WrittenOff);
            });
        } else if claimed.told != self.links.stage(lien.ledger, place.expiry) {
            let owner = Changing::neutral(place.account);
            self.cut_claim(context, &owner, place, Amount::ZERO, ClaimChange::Stage);
        }
    }
}
