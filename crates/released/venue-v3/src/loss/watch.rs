//! Which accounts a price could have put in breach, or made bankrupt.
//!
//! An odometer adds up each block's largest relative move. An account that was last seen with
//! `slack` above a line, and with `gross` of value that follows prices, cannot have crossed it
//! before the odometer has run `slack / (gross + slack)` further: moves that sum to `t` change its
//! slack by at most `gross × (eᵗ − 1)`.
//!
//! It only saves time. An empty watch suspects everyone and leads to the same blocks, so it is no
//! part of a snapshot, and a clone starts empty. A replica fills it when it has loaded a state.

use std::ops::Range;

use wire::{MarketId, Price, Rate, Usd};

use crate::math::{clamp_unsigned, mul_div_floor};
use crate::state::account::AccountId;
use crate::state::holders::Holders;
use crate::state::listings::Listings;

/// The odometer's reading for a move of 100%, which is more than any account can be sure to stand.
const WHOLE: u64 = 1_000_000_000;
/// A market is charged to its holders alone if it moves this many times as far as most, and...
const OUTLIER_RATIO: u64 = 4;
/// ...at least this far.
const OUTLIER_MIN: u64 = WHOLE / 400;

/// A search passes over this many accounts at once if none of them is due.
const GROUP: usize = 32;

/// What an account must not be carried past unseen.
#[derive(Clone, Copy)]
pub enum Threshold {
    Breach,
    Bankruptcy,
}

#[derive(Default)]
pub struct Watch {
    pub odometer: u64,
    /// One for each line.
    pub alarms: [Alarms; 2],
}

#[derive(Default)]
pub struct Alarms {
    /// For each account, the reading at which it must be looked at again.
    pub each: Vec<u64>,
    /// For each group of accounts, a reading that none of theirs is before.
    pub soonest: Vec<u64>,
}

/// One block's relative moves.
#[derive(Default)]
pub struct Moves {
    pub markets: Vec<(MarketId, u64)>,
    pub assets: u64,
}

impl Clone for Watch {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Moves {
    pub fn market(&mut self, market: MarketId, old: Price, new: Price) {
        self.markets.push((market, relative_ceil(old, new)));
    }

    pub fn asset(&mut self, old: Price, new: Price) {
        self.assets = self.assets.max(relative_ceil(old, new));
    }
}

fn relative_ceil(old: Price, new: Price) -> u64 {
    let moved = u128::from(old.0.abs_diff(new.0)) * u128::from(WHOLE);
    moved.div_ceil(old.0.max(1).into()).min(WHOLE.into()) as u64
}

impl Alarms {
    /// Makes room for so many accounts. New ones are due.
    #[inline]
    fn cover(&mut self, accounts: usize) {
        if accounts > self.each.len() {
            self.soonest.resize(accounts.div_ceil(GROUP), 0);
            self.each.resize(self.soonest.len() * GROUP, 0);
        }
    }

    #[inline]
    fn set(&mut self, id: AccountId, change: impl FnOnce(u64) -> u64) {
        let place = id.0 as usize;
        self.cover(place + 1);
        self.each[place] = change(self.each[place]);
        self.soonest[place / GROUP] = self.soonest[place / GROUP].min(self.each[place]);
    }

    fn due(&mut self, reading: u64, among: Range<u32>) -> Vec<AccountId> {
        let (start, end) = (among.start as usize, among.end as usize);
        self.cover(end);
        let mut due = vec![];
        for group in start / GROUP..end.div_ceil(GROUP) {
            if self.soonest[group] <= reading {
                let alarms = &self.each[group * GROUP..][..GROUP];
                self.soonest[group] = alarms.iter().copied().fold(u64::MAX, u64::min);
                let ids = alarms.iter().zip((group * GROUP) as u32..);
                let ids = ids.filter(|(alarm, id)| **alarm <= reading && among.contains(id));
                due.extend(ids.map(|(_, id)| AccountId(id)));
            }
        }
        due
    }
}

impl Watch {
    pub fn charge(&mut self, moves: &Moves, listings: &mut Listings) {
        let mut steps: Vec<_> = moves.markets.iter().map(|(_, step)| *step).collect();
        steps.resize(listings.markets.len(), 0);
        steps.sort_unstable();
        let median = steps.get(steps.len() / 2).copied().unwrap_or(0);
        let ordinary = steps.iter().rfind(|step| **step <= OUTLIER_MIN.max(OUTLIER_RATIO * median));
        let common = moves.assets.max(ordinary.copied().unwrap_or(0));
        self.odometer += common;
        for (market, step) in moves.markets.iter().filter(|(_, step)| *step > common) {
            self.charge_holders(&mut listings[*market].holders, step - common);
        }
    }

    fn charge_holders(&mut self, holders: &mut Holders, step: u64) {
        for id in holders.all() {
            self.alarms.iter_mut().for_each(|it| it.set(id, |alarm| alarm.saturating_sub(step)));
        }
    }

    /// Allows for every position losing `share` of its notional.
    pub fn charge_all(&mut self, share: Rate) {
        self.odometer += share.0 as u64 * (WHOLE / Rate::ONE.0 as u64);
    }

    /// For an account that has changed since it was armed.
    pub fn suspect(&mut self, id: AccountId) {
        self.alarms.iter_mut().for_each(|it| it.set(id, |_| 0));
    }

    pub fn suspect_holders(&mut self, holders: &mut Holders) {
        self.charge_holders(holders, u64::MAX);
    }

    pub fn suspect_all(&mut self) {
        self.alarms = Default::default();
    }

    /// Those `among` some accounts whose slack above `line` may be used up, in order.
    pub fn suspects(&mut self, line: Threshold, among: Range<u32>) -> Vec<AccountId> {
        self.alarms[line as usize].due(self.odometer, among)
    }

    /// Leaves an account alone until prices could have cost it `slack`, or with `None`, until it
    /// is armed again.
    pub fn arm(&mut self, id: AccountId, line: Threshold, slack: Option<Usd>, gross: Usd) {
        let tolerance = |slack: Usd| match slack > Usd::ZERO {
            true => clamp_unsigned(mul_div_floor(slack.0, WHOLE.into(), (gross + slack).0)),
            false => 0,
        };
        let alarm = slack.map_or(u64::MAX, |slack| self.odometer + tolerance(slack));
        self.alarms[line as usize].set(id, |_| alarm);
    }
}

#[test]
fn exactly_the_accounts_that_are_due_are_found_in_and_across_groups() {
    let mut alarms = Alarms::default();
    (0..100).for_each(|id| alarms.set(AccountId(id), |_| 10));
    let mut due_after = |changes: &[(u32, u64)], reading, among| {
        changes.iter().for_each(|(id, alarm)| alarms.set(AccountId(*id), |_| *alarm));
        Vec::from_iter(alarms.due(reading, among).iter().map(|id| id.0))
    };
    assert_eq!(due_after(&[], 9, 0..102), [100, 101]);
    assert_eq!(due_after(&[(0, 5), (31, 5), (32, 6), (70, 7)], 6, 1..100), [31, 32]);
    assert_eq!(due_after(&[(31, 20)], 6, 0..32), [0]);
    assert_eq!(due_after(&[(0, 20), (32, 20)], 7, 0..71), [70]);
    assert_eq!(due_after(&[], 10, 30..34), [30, 33]);
}
