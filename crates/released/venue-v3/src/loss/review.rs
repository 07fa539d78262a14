//! Finding breaches. Every account that changes, or that a price makes bankrupt, is reviewed in the
//! same block, and queued if there is something to do about it.
//!
//! So that a crowd cannot slow a block, the rest take turns after each move: a round of all
//! accounts finds those newly in breach, and those in breach already are revisited.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{Change, Event, Stamp, Usd};

use super::liquidation::Need;
use super::watch::Threshold;
use crate::Venue;
use crate::budget::Budget;
use crate::standing::Standing;
use crate::state::account::{Account, AccountId, FUND};
use crate::state::queue::Queue;
use crate::state::upgrade::same;

/// More than rounding can move the slack of one position or holding by, in micro-dollars.
const ROUNDING_ALLOWANCE: i128 = 8;
/// A round passes over most accounts without reading them, so one step takes it past this many.
const ROUND_STRIDE: u32 = 64;
/// The steps that a round gets in a price's own block, however small the allowance. They are
/// enough for 4,096 accounts of which 512 are in breach.
const ROUND_FIRST_STEPS: u32 = 4_096 / ROUND_STRIDE + 512;

/// The accounts that the venue has work to do on.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Trouble {
    pub seizing: Queue,
    pub closing: Queue,
    /// Everyone in breach or with a lapsed claim, and how many are due another review.
    pub watched: Queue,
    pub due: u64,
    /// How many accounts are in breach with something left to seize or close, and not excused.
    pub in_breach: u64,
    pub rechecked: Stamp,
    /// Where the round has got to, and how many accounts it has not seen since prices moved.
    pub next: u32,
    pub unseen: u32,
    /// Liquidations charge no fee before this.
    pub free_until: Stamp,
}

impl Trouble {
    pub fn upgraded(old: &venue_v1::loss::review::Trouble) -> Self {
        Self {
            seizing: same(&old.seizing),
            closing: same(&old.closing),
            watched: same(&old.watched),
            due: old.due,
            in_breach: old.in_breach,
            ..Self::default()
        }
    }
}

impl Venue {
    /// Notes that an account has changed. Its debts are counted now, and it is reviewed later.
    pub(crate) fn touch(&mut self, id: AccountId) {
        if id != FUND {
            self.accounts[id].exposure(&self.listings);
            let standing = self.last_standing(&self.accounts[id]);
            self.count_bad_debt(id, &standing);
            self.touched.push(id);
        }
    }

    /// Rechecks when something has `changed`, and once a `pace` for those who wait for the book.
    /// Returns whether it did. A pause puts it off, as the end of one counts as a change.
    pub(crate) fn recheck(&mut self, changed: bool) -> bool {
        // A search is charged for all that it finds, so it must find the same with any watch.
        self.touched.iter().for_each(|id| self.watch.suspect(*id));
        let due = changed || self.since(self.trouble.rechecked) >= self.links.protocol.pace;
        if !due || self.pause().is_some() {
            return false;
        }
        self.trouble.rechecked = self.now;
        self.trouble.due = self.trouble.watched.len();
        let (before, round) = (self.touched.len(), &mut Budget::new(ROUND_FIRST_STEPS));
        if !self.sweep.is_searching() {
            self.find_past(Threshold::Bankruptcy, 0..self.accounts.len(), usize::MAX);
        }
        let bankrupt = self.touched.len() - before;
        if changed {
            self.trouble.unseen = self.accounts.len();
            self.continue_round(round);
        }
        self.allowance.take_first(bankrupt + round.spent() as usize);
        true
    }

    /// Looks for breaches among the accounts that have not been seen since prices moved.
    pub(crate) fn continue_round(&mut self, budget: &mut Budget) {
        let accounts = self.accounts.len();
        while let Trouble { next, unseen: unseen @ 1.., .. } = self.trouble
            && !budget.is_spent()
        {
            let count =
                (budget.left().min(16) as u32 * ROUND_STRIDE).min(unseen).min(accounts - next);
            let before = self.touched.len();
            let passed =
                self.find_past(Threshold::Breach, next..next + count, budget.left()) - next;
            budget.spend(passed.div_ceil(ROUND_STRIDE) as usize + self.touched.len() - before);
            self.trouble.unseen -= passed;
            self.trouble.next = (next + passed) % accounts;
        }
    }

    /// Touches up to `most` of the accounts `among` that are past `line`. Returns how far it got.
    pub(super) fn find_past(&mut self, line: Threshold, among: Range<u32>, most: usize) -> u32 {
        let (end, mut found) = (among.end, 0);
        for id in &self.watch.suspects(line, among) {
            found += usize::from(self.touch_if_past(*id, line));
            if found == most {
                return id.0 + 1;
            }
        }
        end
    }

    fn touch_if_past(&mut self, id: AccountId, line: Threshold) -> bool {
        let account = &self.accounts[id];
        let standing = self.last_standing(account);
        let slack = slack(id, account, &standing, line);
        let past = slack.is_some_and(|slack| slack < Usd::ZERO);
        if past {
            self.count_bad_debt(id, &standing);
            self.touched.push(id);
        } else {
            self.arm(id, &standing);
        }
        past
    }

    fn arm(&mut self, id: AccountId, standing: &Standing) {
        let (account, exposure) = (&self.accounts[id], &standing.exposure);
        let parts = (account.positions().len() + account.holdings.len()) as i128;
        let rounding = Usd(parts * ROUNDING_ALLOWANCE);
        let gross = exposure.notional + exposure.maintenance + standing.fetch;
        for line in [Threshold::Breach, Threshold::Bankruptcy] {
            // The first report of a fall may take all of that, however small the fall.
            let slack = slack(id, account, standing, line)
                .map(|it| it - rounding - standing.added_solvency());
            self.watch.arm(id, line, slack, gross + rounding);
        }
    }

    /// Touches the next of the accounts that were in trouble when prices last moved.
    pub(crate) fn revisit_watched(&mut self, budget: &mut Budget) {
        while self.trouble.due > 0 && budget.step() {
            self.trouble.due -= 1;
            match self.trouble.watched.pop() {
                Some(id) => self.touch(id),
                None => self.trouble.due = 0,
            }
        }
    }

    pub(crate) fn has_trouble(&self) -> bool {
        let Trouble { seizing, closing, due, unseen, .. } = &self.trouble;
        *due > 0
            || *unseen > 0
            || !seizing.is_empty()
            || !closing.is_empty()
            || self.sweep.has_queue()
    }

    pub(crate) fn review_touched(&mut self, context: &mut Context) {
        while !self.touched.is_empty() {
            self.touched.sort_unstable();
            self.touched.dedup();
            // A review may touch more accounts, which wait for the next pass.
            let count = self.touched.len();
            for place in 0..count {
                self.review(context, self.touched[place]);
            }
            self.touched.drain(..count);
        }
    }

    fn review(&mut self, context: &mut Context, id: AccountId) {
        let standing = self.current_standing(id);
        self.enforce_deposits(context, id, &standing);
        let account = &self.accounts[id];
        let (breached, bankrupt) = (standing.in_breach(), standing.shortfall() > Usd::ZERO);
        if breached && !account.breached {
            self.counts.breaches += 1;
            let figures = Some(self.figures(account, &standing, None));
            context.emit(Event::Breach { account: account.key, figures });
        }
        if bankrupt || account.bankrupt {
            self.queue_for_sweep(id, standing.solvency());
        }
        let account = &mut self.accounts[id];
        let in_trouble = breached && account.follows_prices();
        let is_excused = standing.excused_equity() >= standing.exposure.maintenance;
        let waiting = in_trouble && !(is_excused && self.version.has(Change::ExcusedDoNotWait));
        let was_waiting = account.waiting;
        self.trouble.in_breach += u64::from(waiting);
        self.trouble.in_breach -= u64::from(was_waiting);
        (account.breached, account.waiting, account.bankrupt) = (breached, waiting, bankrupt);
        if account.is_empty() {
            self.accounts.emptied.push(id);
        }
        if self.review_lapses(id, &standing) || in_trouble || standing.has_lapsed {
            self.trouble.watched.add(id);
        } else if was_waiting {
            self.trouble.watched.remove(id);
        }
        self.arm(id, &standing);
        match self.need(id, &standing) {
            Some(Need::Seize) => self.trouble.seizing.add(id),
            Some(_) => self.trouble.closing.add(id),
            None => {}
        }
    }
}

/// How far an account is above `line`, if a price could change that. One that owed more than it has
/// stays below until it is reviewed, because every price changes the fund's loss on it.
fn slack(id: AccountId, account: &Account, standing: &Standing, line: Threshold) -> Option<Usd> {
    match line {
        _ if id == FUND || !account.follows_prices() => None,
        Threshold::Bankruptcy if account.bankrupt || account.bad_debt.is_certain() => Some(Usd(-1)),
        // No price can hurt an account that has no positions and owes nothing.
        _ if account.positions().is_empty() && standing.balance >= standing.overdue => None,
        Threshold::Bankruptcy => Some(standing.solvency()),
        Threshold::Breach if account.breached => None,
        Threshold::Breach => Some(standing.equity() - standing.exposure.maintenance),
    }
}

#[test]
fn the_first_block_after_a_load_need_not_value_every_account() {
    use ledger::Rules;
    let mut venue = Venue::found(&fixtures::deployment(1), wire::LedgerId::VENUE);
    (1..=100).for_each(|byte| _ = venue.accounts.open(wire::Key([byte; 32])));
    let suspects = |venue: &mut Venue| venue.watch.suspects(Threshold::Bankruptcy, 1..101).len();
    assert_eq!(suspects(&mut venue), 100);
    venue.prepare();
    assert_eq!(suspects(&mut venue), 0);
}
