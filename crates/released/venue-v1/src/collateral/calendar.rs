//! Every remembered lien, in order of ledger, expiry and serial.
//!
//! It is written far more often than it is searched. So liens that expire together share a short
//! list, which can be fetched ahead, and only the steps that have any are kept in a tree.

use std::ops::{Range, RangeInclusive};

use wire::{Height, LedgerId};

use super::stripes::{Grouped, Stripes};
use crate::collections::Sorted;

/// Liens share a list with those that expire in the same step of this many heights.
const STEP: u64 = 64;
/// Up to this many ledgers never share a list for the same step.
const LEDGERS_APART: u64 = 4;

/// An expiry and a serial.
pub type Date = (Height, u64);

#[derive(Clone, Default)]
pub struct Calendar {
    liens: Stripes<(LedgerId, Date), ()>,
    steps: Sorted<(LedgerId, u64)>,
}

impl Grouped for (LedgerId, Date) {
    fn group(&self) -> u32 {
        (step_of(self.1) * LEDGERS_APART + u64::from(self.0.0)) as u32
    }
}

impl Calendar {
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
