//! Which accounts a price could have put in breach, or made bankrupt.
//!
//! An odometer adds up each block's largest relative move. An account that was last seen with
//! `slack` above a line, and with `gross` of value that follows prices, cannot have crossed it
//! before the odometer has run `slack / (gross + slack)` further: moves that sum to `t` change its
//! slack by at most `gross × (eᵗ − 1)`.
//!
//! It only saves time. An empty watch suspects everyone and leads to the same blocks, so it is no
//! part of a snapshot, and a clone starts empty.

use std::ops::Range;

use wire::{MarketId, Price, Rate, Usd};

use super::holders::Holders;
use crate::account::AccountId;
use crate::listings::Listings;
use crate::math::{clamp_unsigned, mul_div_floor};

/// The odometer's reading for a move of 100%, which is more than any account can be sure to stand.
const WHOLE: u64 = 1_000_000_000;
/// A market is charged to its holders alone if it moves this many times as far as most, and...
const OUTLIER_RATIO: u64 = 4;
/// ...at least this far.
const OUTLIER_MIN: u64 = WHOLE / 400;

/// What an account must not be carried past unseen.
#[derive(Clone, Copy)]
pub enum Line {
    Breach,
    Bankruptcy,
}

#[derive(Default)]
pub struct Watch {
    odometer: u64,
    /// For each line and account, the reading at which it must be looked at again.
    alarms: [Vec<u64>; 2],
}

/// One block's relative moves.
#[derive(Default)]
pub struct Moves {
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

fn relative_ceil(old: Price, new: Price) -> u64 {
    let moved = u128::from(old.0.abs_diff(new.0)) * u128::from(WHOLE);
    moved.div_ceil(old.0.max(1).into()).min(WHOLE.into()) as u64
}

impl Watch {
    pub fn charge(&mut self, moves: &Moves, listings: &Listings) {
        let mut steps: Vec<_> = moves.markets.iter().map(|(_, step)| *step).collect();
        steps.resize(listings.markets.len(), 0);
        steps.sort_unstable();
        let median = steps.get(steps.len() / 2).copied().unwrap_or(0);
        let ordinary = steps.iter().rfind(|step| **step <= OUTLIER_MIN.max(OUTLIER_RATIO * median));
        let common = moves.assets.max(ordinary.copied().unwrap_or(0));
        self.odometer += common;
        for (market, step) in moves.markets.iter().filter(|(_, step)| *step > common) {
            self.charge_holders(&listings[*market].holders, step - common);
        }
    }

    fn charge_holders(&mut self, holders: &Holders, step: u64) {
        for id in holders.all() {
            for alarm in self.alarms.iter_mut().filter_map(|it| it.get_mut(id.0 as usize)) {
                *alarm = alarm.saturating_sub(step);
            }
        }
    }

    /// Allows for every position losing `share` of its notional.
    pub fn charge_all(&mut self, share: Rate) {
        self.odometer += share.0 as u64 * (WHOLE / Rate::ONE.0 as u64);
    }

    pub fn suspect_holders(&mut self, holders: &Holders) {
        self.charge_holders(holders, u64::MAX);
    }

    pub fn suspect_all(&mut self) {
        self.alarms = Default::default();
    }

    /// Those `among` some accounts whose slack above `line` may be used up, in order.
    pub fn suspects(&mut self, line: Line, among: Range<u32>) -> Vec<AccountId> {
        let (alarms, end) = (&mut self.alarms[line as usize], among.end as usize);
        alarms.resize(alarms.len().max(end), 0);
        let alarms = alarms[among.start as usize..end].iter().zip(among);
        alarms.filter(|(alarm, _)| **alarm <= self.odometer).map(|(_, id)| AccountId(id)).collect()
    }

    /// Leaves an account alone until prices could have cost it `slack`, or with `None`, until it
    /// is armed again.
    pub fn arm(&mut self, id: AccountId, line: Line, slack: Option<Usd>, gross: Usd) {
        let tolerance = |slack: Usd| match slack > Usd::ZERO {
            true => clamp_unsigned(mul_div_floor(slack.0, WHOLE.into(), (gross + slack).0)),
            false => 0,
        };
        let (alarms, place) = (&mut self.alarms[line as usize], id.0 as usize);
        alarms.resize(alarms.len().max(place + 1), 0);
        alarms[place] = slack.map_or(u64::MAX, |slack| self.odometer + tolerance(slack));
    }
}
