//! Ageing claims as the bound on their ledger's height moves, forwards or back.
//!
//! An account is restaged whenever it is judged, so no decision rests on an old stage. A pass
//! finds the accounts that nobody is asking about, and tells their owners.

use borsh::{BorshDeserialize, BorshSerialize};
use either::Either::{Left, Right};
use ledger::Context;
use wire::{Amount, ClaimChange, Height, LedgerId, LienId, Usd};

use super::bookkeeping::Journal;
use crate::budget::Budget;
use crate::parts::Traders;
use crate::scopes::{AccountMut, AccountRef, Custody};
use crate::shards::Shard;
use crate::state::WARM_BATCH;
use crate::state::account::AccountId;
use crate::state::calendar::Date;
use crate::state::claims::{Place, SUMMED_FROM};
use crate::state::holding::Holding;
use crate::state::links::Staging;
use crate::state::listings::AssetState;
use crate::state::totals::AssetTotals;

/// A point in one ledger's liens, ordered by expiry and serial. Those before it have been aged.
type Cursor = Date;

/// What each ledger's liens are searched for, most urgent first.
const LINES: usize = 5;
const ENDED: usize = 2;
/// Adding up an account's claims at this many expiries takes about as long as one fill.
const SUMMED_PER_STEP: usize = 64;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Ageing {
    cursors: Vec<[Cursor; LINES]>,
    /// How far back each cursor must go before it goes on. Accounts may have been restaged for a
    /// bound that fell, so their liens must be passed again even if it has risen since.
    floors: Vec<[Cursor; LINES]>,
    behind: bool,
}

impl Ageing {
    pub fn grow(&mut self, collateral_ledgers: usize) {
        self.cursors.resize(collateral_ledgers, Default::default());
        self.floors.resize(collateral_ledgers, Default::default());
    }

    pub fn is_behind(&self) -> bool {
        self.behind
    }
}

impl AccountMut<'_> {
    /// Makes sure that a new claim will be written off, even if its lien has ended already.
    pub(super) fn have_aged(&mut self, place: Place) {
        let (ledger, date) = (place.ledger.index() - 1, (place.expiry, place.serial));
        if date < self.queues.ageing.cursors[ledger][ENDED] {
            self.note(move |queues, _| {
                let cursor = &mut queues.ageing.cursors[ledger][ENDED];
                *cursor = (*cursor).min(date);
            });
        }
    }

    /// Brings an account's tallies up to this block's bounds, and returns how many expiries that
    /// added up, if it has many claims or unconfirmed seizures.
    #[inline]
    pub(crate) fn restage(&mut self) -> usize {
        match self.read().are_staged(&self.account.holdings) {
            true => 0,
            false => self.restage_account(),
        }
    }

    #[cold]
    fn restage_account(&mut self) -> usize {
        let mut holdings = std::mem::take(&mut self.account.holdings);
        let (moved, summed) = self.read().restage_holdings(&mut holdings);
        self.account.holdings = holdings;
        if moved {
            self.touch();
        }
        if self.read().is_surely_summed() { summed } else { 0 }
    }
}

impl AccountRef<'_> {
    /// With fewer claims and seizures, replicas may differ in what restaging reads.
    fn is_surely_summed(&self) -> bool {
        let mut seizures = self
            .account
            .holdings
            .iter()
            .flat_map(|it| self.claims.seizures_of(self.id, it.asset, ..));
        self.account.claims >= SUMMED_FROM || seizures.nth(SUMMED_FROM as usize - 1).is_some()
    }

    #[inline]
    fn staging_for(&self, holding: &Holding) -> Staging {
        self.shared.links.staging(self.asset(holding).terms.ledger)
    }

    #[inline]
    fn is_staged(&self, holding: &Holding) -> bool {
        holding.is_staged_for(self.staging_for(holding), &self.shared.links)
    }

    #[inline]
    pub(crate) fn are_staged(&self, holdings: &[Holding]) -> bool {
        holdings.iter().all(|holding| self.is_staged(holding))
    }

    /// Returns whether anything changed its stage, and how many entries it added up.
    pub(crate) fn restage_holdings(&self, holdings: &mut [Holding]) -> (bool, usize) {
        let (mut moved, mut summed) = (false, 0);
        for holding in holdings.iter_mut().filter(|holding| !self.is_staged(holding)) {
            let before = (holding.is_pending(), holding.tallies());
            summed += self.restage_holding(holding);
            moved |= before != (holding.is_pending(), holding.tallies());
        }
        (moved, summed)
    }

    fn restage_holding(&self, holding: &mut Holding) -> usize {
        let (asset, staging, links) =
            (holding.asset, self.staging_for(holding), &self.shared.links);
        let (old, new) = (links.thresholds(holding.staging()), links.thresholds(staging));
        let (mut tallies, mut summed) = (holding.tallies(), 0);
        let rising = (0..3).filter(|&line| new[line] > old[line]);
        for line in rising.chain((0..3).rev().filter(|&line| new[line] <= old[line])) {
            let forwards = new[line] > old[line];
            let crossed = old[line].min(new[line])..old[line].max(new[line]);
            let (sum, read) = self.claims.tally(self.id, asset, crossed);
            summed += read;
            let (from, to) = if forwards { (line, line + 1) } else { (line + 1, line) };
            tallies[from] -= sum;
            tallies[to] += sum;
        }
        holding.set_tallies(tallies);
        if let Some(seal) = holding.seal_mut() {
            seal.restage(old, new, links.ending_below(staging));
        }
        holding.set_staging(staging);
        let claim = self.claims.of(self.id, asset, ..).next().map(|(place, _)| place.expiry);
        let seizure =
            self.claims.seizures_of(self.id, asset, ..).next().map(|(place, _)| place.expiry);
        holding.soonest = claim.into_iter().chain(seizure).min().unwrap_or_default();
        summed
    }
}

impl Custody<'_> {
    pub(crate) fn age_claims(&mut self, context: &mut Context, budget: &mut Budget) {
        self.traders.queues.ageing.behind = false;
        for line in 0..LINES {
            for ledger in self.shared.links.ledgers() {
                let target = (self.ageing_targets(ledger)[line], 0);
                let index = ledger.index() - 1;
                let mut cursor = self.traders.queues.ageing.cursors[index][line];
                let mut floor =
                    self.traders.queues.ageing.floors[index][line].min(cursor).min(target);
                self.age_toward(context, ledger, &mut cursor, floor, budget);
                if cursor == floor {
                    self.age_toward(context, ledger, &mut cursor, target, budget);
                    floor = cursor;
                }
                (
                    self.traders.queues.ageing.cursors[index][line],
                    self.traders.queues.ageing.floors[index][line],
                ) = (cursor, floor);
                self.traders.queues.ageing.behind |= (cursor, floor) != (target, target);
            }
        }
    }

    /// At least what the claims would fetch whose liens are proven to have ended, and not written off yet.
    pub(crate) fn awaiting_write_off(&self) -> Usd {
        let expired = |(asset, totals): (&AssetState, &AssetTotals)| {
            let (links, ledger) = (&self.shared.links, asset.terms.ledger);
            asset.fetch(totals.expiries.by(links.ended_by(ledger, links.bound(ledger).proven)))
        };
        if self.traders.queues.ageing.behind {
            self.treasury.listed(self.shared).map(expired).sum()
        } else {
            Usd::ZERO
        }
    }

    /// The expiries below which liens are lapsed, overdue, ended, expiring, and not pending.
    fn ageing_targets(&self, ledger: LedgerId) -> [Height; LINES] {
        let links = &self.shared.links;
        let [expiring, lapsed, overdue] = links.thresholds(links.staging(ledger));
        let known = Height(if links.bound(ledger).upper.is_some() { u64::MAX } else { 0 });
        [lapsed, overdue, links.first_unended(ledger), expiring, known]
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
            let mut places = self.next_to_age(ledger, cursor, target, budget);
            if places.is_empty() {
                return;
            }
            places.sort_by_key(|(id, _)| *id);
            let aged = self.traders.in_shards(
                context,
                self.shared,
                &mut places,
                |shard, context, places| {
                    let (mut journal, mut steps) = (Journal::default(), 0);
                    shard.each_account(places, Shard::warm_with_claims, |owner, own| {
                        steps += owner.restage() / SUMMED_PER_STEP;
                        own.iter()
                            .for_each(|(_, place)| owner.age_claim(context, &mut journal, *place));
                    });
                    (journal, steps)
                },
            );
            let (journals, steps): (_, Vec<_>) = aged.into_iter().unzip();
            self.post(journals);
            budget.spend(steps.into_iter().sum());
        }
    }

    /// Moves `cursor` past a batch of liens, for a step each. It ends at an account that is dear to restage.
    fn next_to_age(
        &mut self,
        ledger: LedgerId,
        cursor: &mut Cursor,
        target: Cursor,
        budget: &mut Budget,
    ) -> Vec<(AccountId, Place)> {
        self.traders.claims.calendar.catch_up();
        let (Traders { accounts, claims, .. }, forwards) = (&*self.traders, *cursor < target);
        let between = claims.calendar.between(ledger, target.min(*cursor)..target.max(*cursor));
        let mut dates = if forwards { Left(between) } else { Right(between.rev()) }.peekable();
        let mut places = vec![];
        while dates.peek().is_some() && !budget.is_spent() {
            let batch = Vec::from_iter(dates.by_ref().take(budget.left().min(WARM_BATCH)));
            let liens = batch.into_iter().map(|(_, serial)| LienId { ledger, serial });
            liens.clone().for_each(|lien| claims.warm_lien(lien));
            let place_of =
                |lien| claims.place(lien).expect("every lien with an expiry has a place");
            let batch = Vec::from_iter(liens.map(place_of));
            batch.iter().for_each(|place| accounts.warm_row(place.account));
            for place @ Place { account, expiry, serial, .. } in batch {
                budget.spend(1);
                places.push((account, place));
                *cursor = match serial.checked_add(1) {
                    _ if !forwards => (expiry, serial),
                    Some(serial) => (expiry, serial),
                    None => (expiry.plus(1), 0),
                };
                let owner = self.account(account);
                if !owner.are_staged(&owner.account.holdings) && owner.is_surely_summed() {
                    return places;
                }
            }
        }
        if dates.peek().is_none() {
            *cursor = target;
        }
        places
    }
}

impl AccountMut<'_> {
    /// The account must be staged.
    fn age_claim(&mut self, context: &mut Context, journal: &mut Journal, place: Place) {
        let Some(claimed) = self.claims.get(&place) else { return };
        if place.expiry < self.shared.links.first_unended(place.ledger) {
            self.count_write_off(journal, place.asset, claimed.amount);
            self.change(|owner| {
                owner.cut_claim(context, journal, place, claimed.amount, ClaimChange::WrittenOff);
            });
        } else if claimed.told != self.shared.links.stage(place.ledger, place.expiry) {
            self.neutral().cut_claim(context, journal, place, Amount::ZERO, ClaimChange::Stage);
        }
    }
}
