//! Every remembered lien, in order of ledger, expiry and serial.
//!
//! It is written far more often than it is searched. So liens that expire together share a short
//! list, which can be fetched ahead, and only the steps that have any are kept in a tree.

use std::ops::{Range, RangeInclusive};

use wire::{Height, LedgerId};

use super::collections::Sorted;
use super::stripes::{Grouped, Stripes};

/// Liens share a list with those that expire in the same step of this many heights.
const STEP: u64 = 64;
/// Up to this many ledgers never share a list for the same step.
const LEDGERS_APART: u64 = 4;

/// An expiry and a serial.
pub type Date = (Height, u64);

#[derive(Clone, Default)]
pub struct Calendar {
    pub liens: Stripes<(LedgerId, Date), (), 0>,
    pub steps: Sorted<(LedgerId, u64)>,
}

impl Grouped for (LedgerId, Date) {
    const STRIPES: u32 = 1 << 16;

    fn group(&self) -> u32 {
        (step_of(self.1) * LEDGERS_APART + u64::from(self.0.0)) as u32
    }
}

impl Calendar {
    pub fn of(mut liens: Vec<(LedgerId, Date)>) -> Self {
        let mut calendar = Self::default();
        liens.sort_unstable();
        liens.into_iter().for_each(|(ledger, date)| calendar.add(ledger, date));
        calendar
    }

    pub fn listed(&mut self) -> table::Listed<'_> {
        self.liens.as_index()
    }

    pub fn add(&mut self, ledger: LedgerId, date: Date) {
        if self.is_empty_around(ledger, date) {
            self.steps.add((ledger, step_of(date)));
        }
        self.liens.insert((ledger, date), ());
    }

    pub fn remove(&mut self, ledger: LedgerId, date: Date) {
        self.liens.remove(&(ledger, date));
        if self.is_empty_around(ledger, date) {
            self.steps.remove(&(ledger, step_of(date)));
        }
    }

    pub fn between(
        &self,
        ledger: LedgerId,
        dates: Range<Date>,
    ) -> impl DoubleEndedIterator<Item = Date> {
        let steps = (ledger, step_of(dates.start))..=(ledger, step_of(dates.end));
        let liens = self.steps.range(steps).flat_map(move |((_, step), ())| {
            let (first, last) = dates_in(*step).into_inner();
            self.within(ledger, first.max(dates.start)..=last.min(dates.end))
        });
        liens.filter(move |date| *date != dates.end)
    }

    fn is_empty_around(&self, ledger: LedgerId, date: Date) -> bool {
        let (dates, first) =
            (dates_in(step_of(date)), self.liens.first_near((ledger, date).group()));
        !first.is_some_and(|it| it.0 == ledger && dates.contains(&it.1))
            && self.within(ledger, dates).next().is_none()
    }

    /// `dates` must be in one step.
    fn within(
        &self,
        ledger: LedgerId,
        dates: RangeInclusive<Date>,
    ) -> impl DoubleEndedIterator<Item = Date> {
        let keys = (ledger, *dates.start())..=(ledger, *dates.end());
        self.liens.range(keys).map(|((_, date), ())| date)
    }
}

fn step_of((expiry, _): Date) -> u64 {
    expiry.0 / STEP
}

fn dates_in(step: u64) -> RangeInclusive<Date> {
    (Height(step * STEP), 0)..=(Height(step * STEP + (STEP - 1)), u64::MAX)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn it_acts_as_one_ordered_set_across_steps_ledgers_and_shared_lists() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut calendar, mut set) = (Calendar::default(), BTreeSet::new());
        for share_added in [0.1, 0.9, 0.0] {
            for _ in 0..4_000 {
                let [date, other] = [(); 2].map(|()| {
                    // The two middle eras share their lists with the first.
                    let era = [0, STEP << 14, STEP << 40, u64::MAX - 2 * STEP];
                    let height = era[random.random_range(0..4)] + 16 * random.random_range(0..=8);
                    let height = height.saturating_sub(random.random_range(0..2));
                    (Height(height), [0, 1, u64::MAX][random.random_range(0..3)])
                });
                let ledger = LedgerId([1, 5][random.random_range(0..2)]);
                if random.random_bool(share_added) {
                    calendar.add(ledger, date);
                    set.insert((ledger, date));
                } else {
                    calendar.remove(ledger, date);
                    set.remove(&(ledger, date));
                }
                let (from, to) = (date.min(other), date.max(other));
                let expected = set.range((ledger, from)..(ledger, to)).map(|(_, date)| *date);
                assert!(calendar.between(ledger, from..to).eq(expected.clone()));
                assert!(calendar.between(ledger, from..to).rev().eq(expected.rev()));
            }
        }
        assert!(set.is_empty() && calendar.steps.is_empty());
    }
}
