//! Finding breaches. Every account that changes, or that a price could have hurt, is reviewed in
//! the same block, and queued if there is something to do about it.
//!
//! Once an account is in breach, a price brings it back at once only by making it bankrupt.
//! Otherwise it is reviewed in turn after each move, so that a crowd cannot slow a block.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{Event, MarketId, Stamp, Usd};

use super::liquidation::Need;
use crate::Venue;
use crate::account::{Account, AccountId, FUND, WARM_BATCH};
use crate::budget::Budget;
use crate::collections::Sorted;
use crate::margin::Standing;

/// More than rounding can move the slack of one position or holding by, in micro-dollars.
const ROUNDING_ALLOWANCE: i128 = 8;

/// The accounts that the venue has work to do on.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Trouble {
    /// The positions of bankrupt accounts. Nothing fills in their markets until they are closed.
    pub(super) bankrupt: Sorted<(MarketId, AccountId)>,
    pub(super) seizing: Queue,
    pub(super) closing: Queue,
    /// Everyone in breach or with a lapsed claim, and how many are due another review.
    watched: Queue,
    due: u64,
    /// How many accounts are in breach with something left to seize or close.
    pub in_breach: u64,
    rechecked: Stamp,
}

/// A set of accounts that are served in turn, so that none can hold up the others.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Queue {
    waiting: Sorted<AccountId>,
    next: AccountId,
}

impl Queue {
    pub fn add(&mut self, id: AccountId) {
        self.waiting.add(id);
    }

    pub fn pop(&mut self) -> Option<AccountId> {
        let id = self.waiting.first_from(&self.next).or_else(|| self.waiting.first())?;
        self.waiting.remove(&id);
        self.next = AccountId(id.0 + 1);
        Some(id)
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }
}

impl Trouble {
    pub fn list_bankrupt(&mut self, id: AccountId, market: MarketId, listed: bool) {
        match listed {
            true => self.bankrupt.insert((market, id), ()),
            false => self.bankrupt.remove(&(market, id)),
        };
    }
}

impl Venue {
    /// Whether a bankrupt account still has a position in `market`.
    #[inline]
    pub(crate) fn is_busy(&self, market: MarketId) -> bool {
        self.trouble.bankrupt.first_from(&(market, FUND)).is_some_and(|(it, _)| it == market)
    }

    /// Notes that an account has changed. Its debts are counted now, and it is reviewed later.
    pub(crate) fn touch(&mut self, id: AccountId) {
        if id != FUND {
            self.accounts[id].exposure(&self.listings);
            let standing = self.standing(&self.accounts[id]);
            self.count_bad_debt(id, &standing);
            self.touched.push(id);
        }
    }

    /// Rechecks when something has `changed`, and once a `pace` for those who wait for the book.
    pub(crate) fn recheck_if_due(&mut self, changed: bool) -> bool {
        let due = changed || self.since(self.trouble.rechecked) >= self.links.protocol.pace;
        if due {
            self.recheck();
        }
        due
    }

    /// Touches every account that these prices put in breach or leave bankrupt.
    pub(crate) fn recheck(&mut self) {
        self.trouble.rechecked = self.now;
        self.trouble.due = self.trouble.watched.waiting.len() as u64;
        let suspects = self.watch.suspects(self.accounts.len());
        for batch in suspects.chunks(WARM_BATCH) {
            self.accounts.warm(batch);
            batch.iter().for_each(|id| self.recheck_one(*id));
        }
    }

    fn recheck_one(&mut self, id: AccountId) {
        let account = &self.accounts[id];
        if id == FUND || !account.follows_prices() {
            return self.watch.dismiss(id);
        }
        let standing = self.standing(account);
        if account.bankrupt || slack(account, &standing) < Usd::ZERO {
            self.count_bad_debt(id, &standing);
            self.touched.push(id);
        } else {
            self.arm(id, &standing);
        }
    }

    fn arm(&mut self, id: AccountId, standing: &Standing) {
        let (account, exposure) = (&self.accounts[id], &standing.exposure);
        let parts = (account.positions().len() + account.holdings.len()) as i128;
        let rounding = Usd(parts * ROUNDING_ALLOWANCE);
        let gross = exposure.notional + exposure.maintenance + standing.fetch;
        self.watch.arm(id, slack(account, standing) - rounding, gross + rounding);
    }

    /// Touches the next of the accounts that were in trouble when prices last moved.
    pub(crate) fn revisit_watched(&mut self) {
        let mut budget = Budget::REVISITS;
        while self.trouble.due > 0 && budget.step() {
            self.trouble.due -= 1;
            match self.trouble.watched.pop() {
                Some(id) => self.touch(id),
                None => self.trouble.due = 0,
            }
        }
    }

    pub(crate) fn has_trouble(&self) -> bool {
        let Trouble { seizing, closing, due, .. } = &self.trouble;
        *due > 0 || !seizing.is_empty() || !closing.is_empty() || self.next_bankruptcy().is_some()
    }

    pub(crate) fn review_touched(&mut self, context: &mut Context) {
        while !self.touched.is_empty() {
            let mut touched = std::mem::take(&mut self.touched);
            touched.sort_unstable();
            touched.dedup();
            touched.into_iter().for_each(|id| self.review(context, id));
        }
    }

    fn review(&mut self, context: &mut Context, id: AccountId) {
        let standing = self.current_standing(id);
        let account = &mut self.accounts[id];
        let (breached, bankrupt) = (standing.in_breach(), standing.shortfall() > Usd::ZERO);
        if breached && !account.breached {
            self.counts.breaches += 1;
            context.emit(Event::Breach { account: account.key });
        }
        let waiting = breached && account.follows_prices();
        let was_waiting = account.waiting;
        self.trouble.in_breach += u64::from(waiting);
        self.trouble.in_breach -= u64::from(was_waiting);
        if bankrupt != account.bankrupt {
            for position in account.positions() {
                self.trouble.list_bankrupt(id, position.market, bankrupt);
            }
        }
        (account.breached, account.waiting, account.bankrupt) = (breached, waiting, bankrupt);
        if waiting || standing.has_lapsed {
            self.trouble.watched.add(id);
        } else if was_waiting {
            self.trouble.watched.waiting.remove(&id);
        }
        self.arm(id, &standing);
        match self.need(id, &standing) {
            Some(Need::Seize(_)) => self.trouble.seizing.add(id),
            Some(_) => self.trouble.closing.add(id),
            None => {}
        }
    }
}

/// How far an account is from the next line that a price must not carry it over unseen.
fn slack(account: &Account, standing: &Standing) -> Usd {
    match account.breached {
        true => standing.solvency(),
        false => standing.equity() - standing.exposure.maintenance,
    }
}
