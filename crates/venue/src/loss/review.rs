//! Finding breaches. Every account that changes, or that a price could have hurt, is reviewed in
//! the same block, and queued if there is something to do about it.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{Event, MarketId, Stamp, Usd};

use super::liquidation::Need;
use crate::Venue;
use crate::account::{AccountId, FUND};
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

    /// Touches every account that is in trouble at these prices, or was at the last.
    pub(crate) fn recheck(&mut self) {
        self.trouble.rechecked = self.now;
        for id in self.watch.suspects(self.accounts.len()) {
            let account = &self.accounts[id];
            if id == FUND || !account.follows_prices() {
                self.watch.dismiss(id);
                continue;
            }
            let standing = self.standing(account);
            if account.breached || standing.in_breach() || standing.has_lapsed {
                self.count_bad_debt(id, &standing);
                self.touched.push(id);
            } else {
                self.arm(id, &standing);
            }
        }
    }

    fn arm(&mut self, id: AccountId, standing: &Standing) {
        let (account, exposure) = (&self.accounts[id], &standing.exposure);
        let parts = (account.positions().len() + account.holdings.len()) as i128;
        let rounding = Usd(parts * ROUNDING_ALLOWANCE);
        let slack = match standing.has_lapsed {
            true => Usd::ZERO,
            false => standing.equity() - exposure.maintenance - rounding,
        };
        self.watch.arm(
            id,
            slack,
            exposure.notional + exposure.maintenance + standing.credit + rounding,
        );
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
        self.arm(id, &standing);
        let account = &mut self.accounts[id];
        let (breached, bankrupt) = (standing.in_breach(), standing.solvency() < Usd::ZERO);
        if breached && !account.breached {
            self.counts.breaches += 1;
            context.emit(Event::Breach { account: account.key });
        }
        let waiting = breached && account.follows_prices();
        self.trouble.in_breach += u64::from(waiting);
        self.trouble.in_breach -= u64::from(account.waiting);
        if bankrupt != account.bankrupt {
            for position in account.positions() {
                self.trouble.list_bankrupt(id, position.market, bankrupt);
            }
        }
        (account.breached, account.waiting, account.bankrupt) = (breached, waiting, bankrupt);
        match self.need(id, &standing) {
            Some(Need::Seize(_)) => self.trouble.seizing.add(id),
            Some(_) => self.trouble.closing.add(id),
            None => {}
        }
    }
}
