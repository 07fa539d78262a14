//! Finding breaches. Every account that changes, or that a price makes bankrupt, is reviewed in the
//! same block, and queued if there is something to do about it.
//!
//! So that a crowd cannot slow a block, the rest take turns after each move: a round of all
//! accounts finds those newly in breach, and those in breach already are revisited.

use std::ops::Range;

use crate::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use wire::v1::Event;
use wire::{MarketId, Stamp, Usd};

use super::liquidation::Need;
use super::queue::Queue;
use super::watch::Line;
use crate::Venue;
use crate::account::{Account, AccountId, FUND};
use crate::budget::Budget;
use crate::collections::Sorted;
use crate::margin::Standing;

/// More than rounding can move the slack of one position or holding by, in micro-dollars.
const ROUNDING_ALLOWANCE: i128 = 8;
/// A block takes a round through this share of the accounts, or this many if that is more...
const ROUND_BLOCKS: u32 = 16;
const ROUND_STRIDE_MIN: u32 = 4_096;
/// ...but stops once it has found this many breaches.
const BREACHES_PER_BLOCK: usize = 512;

/// The accounts that the venue has work to do on.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Trouble {
    /// The positions of bankrupt accounts. Nothing fills in their markets until they are closed.
    pub bankrupt: Sorted<(MarketId, AccountId)>,
    pub seizing: Queue,
    pub closing: Queue,
    /// Everyone in breach or with a lapsed claim, and how many are due another review.
    pub watched: Queue,
    pub due: u64,
    /// How many accounts are in breach with something left to seize or close.
    pub in_breach: u64,
    pub rechecked: Stamp,
    /// Where the round has got to, and how many accounts it has not seen since prices moved.
    pub next: u32,
    pub unseen: u32,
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
    /// Returns whether it did. A round that is running goes on either way.
    pub(crate) fn recheck(&mut self, changed: bool) -> bool {
        let due = changed || self.since(self.trouble.rechecked) >= self.links.protocol.pace;
        if due {
            self.trouble.rechecked = self.now;
            self.trouble.due = self.trouble.watched.len();
            self.find_past(Line::Bankruptcy, 0..self.accounts.len(), usize::MAX);
        }
        if changed {
            self.trouble.unseen = self.accounts.len();
        }
        self.continue_round();
        due
    }

    fn continue_round(&mut self) {
        let (accounts, before) = (self.accounts.len(), self.touched.len());
        let mut stride = accounts.div_ceil(ROUND_BLOCKS).max(ROUND_STRIDE_MIN);
        while let Trouble { next, unseen, .. } = self.trouble
            && let most @ 1.. = BREACHES_PER_BLOCK - (self.touched.len() - before)
            && let count @ 1.. = stride.min(unseen).min(accounts - next)
        {
            let reached = self.find_past(Line::Breach, next..next + count, most);
            stride -= reached - next;
            self.trouble.unseen -= reached - next;
            self.trouble.next = reached % accounts;
        }
    }

    /// Touches up to `most` of the accounts `among` that are past `line`. Returns how far it got.
    fn find_past(&mut self, line: Line, among: Range<u32>, most: usize) -> u32 {
        let (end, mut found) = (among.end, 0);
        for id in self.watch.suspects(line, among) {
            found += usize::from(self.touch_if_past(id, line));
            if found == most {
                return id.0 + 1;
            }
        }
        end
    }

    fn touch_if_past(&mut self, id: AccountId, line: Line) -> bool {
        let account = &self.accounts[id];
        let standing = self.standing(account);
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
        for line in [Line::Breach, Line::Bankruptcy] {
            let slack = slack(id, account, standing, line).map(|slack| slack - rounding);
            self.watch.arm(id, line, slack, gross + rounding);
        }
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

    pub(crate) fn review_touched(&mut self, context: &mut Context) {
        while !self.touched.is_empty() {
            let mut touched = std::mem::take(&mut self.touched);
            touched.sort_unstable();
            touched.dedup();
            touched.iter().for_each(|id| self.review(context, *id));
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
            self.trouble.watched.remove(id);
        }
        self.arm(id, &standing);
        match self.need(id, &standing) {
            Some(Need::Seize(_)) => self.trouble.seizing.add(id),
            Some(_) => self.trouble.closing.add(id),
            None => {}
        }
    }
}

/// How far an account is above `line`, if a price could change that. One that owed more than it has
/// stays below until it is reviewed, because every price changes the fund's loss on it.
fn slack(id: AccountId, account: &Account, standing: &Standing, line: Line) -> Option<Usd> {
    match line {
        _ if id == FUND || !account.follows_prices() => None,
        Line::Bankruptcy if account.bankrupt || account.bad_debt.is_certain() => Some(Usd(-1)),
        Line::Bankruptcy => Some(standing.solvency()),
        Line::Breach if account.breached => None,
        Line::Breach => Some(standing.equity() - standing.exposure.maintenance),
    }
}
