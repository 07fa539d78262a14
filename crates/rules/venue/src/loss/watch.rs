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
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use wire::{MarketId, Price, Rate, Usd};

use super::headroom::Headroom;
use crate::state::account::AccountId;
use crate::state::books::Books;
use crate::state::holders::Holders;

/// The odometer's reading for a move of 100%, which is more than any account can be sure to stand.
const WHOLE: u64 = 1_000_000_000;
/// A market is charged to its holders alone if it moves this many times as far as most, and...
const OUTLIER_RATIO: u64 = 4;
/// ...at least this far.
const OUTLIER_MIN: u64 = WHOLE / 400;

/// A search passes over this many accounts at once if none of them is due.
pub(super) const GROUP: usize = 32;

/// What an account must not be carried past unseen.
#[derive(Clone, Copy)]
pub(crate) enum Threshold {
    Breach,
    Bankruptcy,
}

#[derive(Default)]
pub(crate) struct Watch {
    odometer: u64,
    /// One for each line.
    alarms: [Alarms; 2],
}

/// Shards arm their own accounts side by side. No two may search the same group at once.
#[derive(Default)]
struct Alarms {
    /// For each account, the reading at which it must be looked at again.
    each: Vec<AtomicU64>,
    /// For each group of accounts, a reading that none of theirs is before.
    soonest: Vec<AtomicU64>,
}

/// One block's relative moves.
#[derive(Default)]
pub(crate) struct Moves {
    markets: Vec<(MarketId, u64)>,
    assets: u64,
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

/// `slack / (gross + slack)`. Both are cut to 34 bits, so that one division of 64 gives it.
/// Each must be under 2⁶³.
#[inline(always)]
fn narrow_tolerance_floor(slack: u64, gross: u64) -> u64 {
    let whole = gross + slack;
    let shift = (whole | 1 << 33).ilog2() - 33;
    (slack >> shift).wrapping_mul(WHOLE) / (whole >> shift).wrapping_add(1)
}

fn tolerance_floor(slack: Usd, gross: Usd) -> u64 {
    if slack <= Usd::ZERO {
        return 0;
    }
    let shift = (gross + slack).0.ilog2().saturating_sub(61);
    narrow_tolerance_floor((slack.0 >> shift) as u64, (gross.0 >> shift) as u64 + 1)
}

fn relative_ceil(old: Price, new: Price) -> u64 {
    let moved = u128::from(old.0.abs_diff(new.0)) * u128::from(WHOLE);
    moved.div_ceil(old.0.max(1).into()).min(WHOLE.into()) as u64
}

impl Alarms {
    /// An account that it has no room for is due, and stays so.
    #[inline]
    fn set(&self, id: AccountId, alarm: u64) {
        let Some(own) = self.each.get(id.0 as usize) else { return };
        let soonest = &self.soonest[id.0 as usize / GROUP];
        own.store(alarm, Relaxed);
        if alarm < soonest.load(Relaxed) {
            soonest.fetch_min(alarm, Relaxed);
        }
    }

    fn advance(&self, id: AccountId, step: u64) {
        if let Some(own) = self.each.get(id.0 as usize) {
            self.set(id, own.load(Relaxed).saturating_sub(step));
        }
    }

    /// Takes groups off the start of `among`, until `due` has as many as are `wanted`.
    fn list_due(
        &self,
        reading: u64,
        among: &mut Range<u32>,
        wanted: usize,
        due: &mut Vec<AccountId>,
    ) {
        while due.len() < wanted && among.start < among.end {
            let group = among.start as usize / GROUP;
            let first = (group * GROUP) as u32;
            if self.soonest[group].load(Relaxed) <= reading {
                // In a crash no branch could predict which are due, so they are gathered as bits.
                let alarms = self.each[group * GROUP..][..GROUP].iter().map(|it| it.load(Relaxed));
                let add = |bits: u64, alarm| {
                    bits.wrapping_add(bits).wrapping_add((alarm <= reading).into())
                };
                let mut bits = alarms.clone().rev().fold(0, add);
                if bits == 0 {
                    self.soonest[group].store(alarms.fold(u64::MAX, u64::min), Relaxed);
                }
                while bits != 0 {
                    let id = first + bits.trailing_zeros();
                    if among.contains(&id) {
                        due.push(AccountId(id));
                    }
                    bits &= bits - 1;
                }
            }
            among.start = first + GROUP as u32;
        }
    }
}

impl Watch {
    /// Makes room for so many accounts. New ones are due.
    #[inline]
    pub fn cover(&mut self, accounts: u32) {
        let groups = (accounts as usize).div_ceil(GROUP);
        for alarms in self.alarms.iter_mut().filter(|it| it.soonest.len() < groups) {
            alarms.soonest.resize_with(groups, Default::default);
            alarms.each.resize_with(groups * GROUP, Default::default);
        }
    }

    pub fn charge(&mut self, moves: &Moves, books: &mut Books) {
        let mut steps: Vec<_> = moves.markets.iter().map(|(_, step)| *step).collect();
        steps.resize(books.markets.len(), 0);
        steps.sort_unstable();
        let median = steps.get(steps.len() / 2).copied().unwrap_or(0);
        let ordinary = steps.iter().rfind(|step| **step <= OUTLIER_MIN.max(OUTLIER_RATIO * median));
        let common = moves.assets.max(ordinary.copied().unwrap_or(0));
        self.odometer += common;
        for (market, step) in moves.markets.iter().filter(|(_, step)| *step > common) {
            self.charge_holders(&mut books[*market].holders, step - common);
        }
    }

    fn charge_holders(&mut self, holders: &mut Holders, step: u64) {
        for id in holders.all() {
            self.alarms.iter_mut().for_each(|it| it.advance(id, step));
        }
    }

    /// Allows for every position losing `share` of its notional.
    pub fn charge_all(&mut self, share: Rate) {
        self.odometer += share.0 as u64 * (WHOLE / Rate::ONE.0 as u64);
    }

    /// For an account that has changed since it was armed.
    pub fn suspect(&mut self, id: AccountId) {
        self.alarms.iter_mut().for_each(|it| it.set(id, 0));
    }

    pub fn suspect_holders(&mut self, holders: &mut Holders) {
        self.charge_holders(holders, u64::MAX);
    }

    pub fn suspect_all(&mut self) {
        self.alarms = Default::default();
    }

    /// Makes `suspects` the first of the accounts `among` whose slack above `line` may be used up, and
    /// leaves `among` the rest. It may list a few more than are `wanted`. It must [cover](Self::cover) them.
    pub fn next_suspects(
        &self,
        line: Threshold,
        among: &mut Range<u32>,
        wanted: usize,
        suspects: &mut Vec<AccountId>,
    ) {
        suspects.clear();
        self.alarms[line as usize].list_due(self.odometer, among, wanted, suspects);
    }

    /// Starts fetching what [`arm`](Self::arm) will write.
    #[inline]
    pub fn warm(&self, id: AccountId) {
        for alarms in self.alarms.iter().filter(|it| (id.0 as usize) < it.each.len()) {
            table::prefetch(&alarms.each[id.0 as usize]);
            table::prefetch(&alarms.soonest[id.0 as usize / GROUP]);
        }
    }

    /// Leaves an account alone until prices could have used up its `headroom`.
    #[inline]
    pub(super) fn arm_sound(
        &self,
        id: AccountId,
        Headroom { breach, bankruptcy, gross }: Headroom,
    ) {
        for (line, slack) in [(Threshold::Breach, breach), (Threshold::Bankruptcy, bankruptcy)] {
            self.alarms[line as usize]
                .set(id, self.odometer + narrow_tolerance_floor(slack, gross));
        }
    }

    /// Leaves an account alone until prices could have cost it `slack`, or with `None`, until it
    /// is armed again.
    pub fn arm(&self, id: AccountId, line: Threshold, slack: Option<Usd>, gross: Usd) {
        let alarm = slack.map_or(u64::MAX, |slack| self.odometer + tolerance_floor(slack, gross));
        self.alarms[line as usize].set(id, alarm);
    }
}

#[test]
fn exactly_the_accounts_that_are_due_are_found_in_and_across_groups() {
    let mut watch = Watch::default();
    watch.cover(102);
    let alarms = &watch.alarms[0];
    (0..100).for_each(|id| alarms.set(AccountId(id), 10));
    let due_after = |changes: &[(u32, u64)], reading, mut among| {
        changes.iter().for_each(|(id, alarm)| alarms.set(AccountId(*id), *alarm));
        let mut due = vec![];
        (1..=102).for_each(|wanted| alarms.list_due(reading, &mut among, wanted, &mut due));
        Vec::from_iter(due.iter().map(|id| id.0))
    };
    assert_eq!(due_after(&[], 9, 0..102), [100, 101]);
    assert_eq!(due_after(&[(0, 5), (31, 5), (32, 6), (70, 7)], 6, 1..100), [31, 32]);
    assert_eq!(due_after(&[(31, 20)], 6, 0..32), [0]);
    assert_eq!(due_after(&[(0, 20), (32, 20)], 7, 0..71), [70]);
    assert_eq!(due_after(&[], 10, 30..34), [30, 33]);
}

#[test]
fn a_tolerance_is_never_too_large_and_nearly_exact() {
    for (slack, gross) in [(1, 0), (5_000_000, 95_000_000), (1 << 34, 1), (3 << 80, 1 << 90)] {
        let exact = crate::math::mul_div_floor(slack, WHOLE.into(), gross + slack) as u64;
        let found = tolerance_floor(Usd(slack), Usd(gross));
        assert!(found <= exact && (slack == 1 || exact - found < 2), "{found} for {exact}");
    }
}
