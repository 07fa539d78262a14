//! Converts a venue while it trades, as a live migration copies memory: first every row, and then
//! in each round those that were written during the last. Only the final round holds up blocks.

use std::collections::VecDeque;
use std::thread;

use ledger::{Conversion, Progress};

use super::rows::{AccountRows, ClaimRows, Part, TotalRows};
use super::{Versioned, conversion};
use crate::Venue;

/// How many rows of each part one step converts, which takes about a tenth of a millisecond.
const STEP_ROWS: usize = 32;

/// The conversion of a venue of version 3.
#[derive(Default)]
pub(super) struct Rounds {
    accounts: Queue<AccountRows>,
    claims: Queue<ClaimRows>,
    totals: Vec<Queue<TotalRows>>,
}

/// A part, and its rows that are left in this round.
struct Queue<P: Part> {
    part: P,
    rows: VecDeque<P::Row>,
}

impl<P: Part> Default for Queue<P> {
    fn default() -> Self {
        Self { part: P::default(), rows: VecDeque::new() }
    }
}

impl<P: Part> Queue<P> {
    fn begin_round(&mut self, old: &mut P::Old<'_>) {
        self.rows = self.part.written(old).into();
    }

    fn convert(&mut self, old: &mut P::Old<'_>, mut rows_max: usize) {
        while rows_max > 0
            && let Some(row) = self.rows.pop_front()
        {
            rows_max = rows_max.saturating_sub(self.part.weight(old, &row));
            if let Some(rest) = self.part.convert(old, row) {
                self.rows.push_front(rest);
            }
        }
    }

    fn finish(&mut self, old: &mut P::Old<'_>) {
        self.convert(old, usize::MAX);
        self.begin_round(old);
        self.convert(old, usize::MAX);
    }
}

impl Rounds {
    fn rows_left(&self) -> usize {
        let totals: usize = self.totals.iter().map(|it| it.rows.len()).sum();
        self.accounts.rows.len() + self.claims.rows.len() + totals
    }

    /// Converts all that is left, with a thread for each part.
    pub fn into_venue(self, old: &mut venue_v3::Venue) -> Venue {
        let Self { mut accounts, mut claims, mut totals } = self;
        totals.resize_with(old.repairs.0.len(), Queue::default);
        thread::scope(|scope| {
            scope.spawn(|| claims.finish(&mut old.claims));
            let links = totals.iter_mut().zip(&mut old.repairs.0);
            scope.spawn(|| links.for_each(|(totals, old)| totals.finish(old)));
            accounts.finish(&mut (&mut old.accounts, &mut old.orders));
        });
        let tables = conversion::Tables {
            accounts: accounts.part.accounts,
            holders: accounts.part.holders,
            depths: accounts.part.depths,
            claims: claims.part.claims,
            totals: totals.into_iter().map(|it| it.part.totals).collect(),
        };
        conversion::venue(old, tables)
    }
}

impl Conversion<Versioned> for Rounds {
    fn step(&mut self, rules: &mut Versioned) -> Progress {
        let old = version_3(rules);
        self.totals.resize_with(old.repairs.0.len(), Queue::default);
        let is_round_over = self.rows_left() == 0;
        let links = self.totals.iter_mut().zip(&mut old.repairs.0);
        if is_round_over {
            self.accounts.begin_round(&mut (&mut old.accounts, &mut old.orders));
            self.claims.begin_round(&mut old.claims);
            links.for_each(|(totals, old)| totals.begin_round(old));
            return Progress::NewRound { rows: self.rows_left() };
        }
        self.accounts.convert(&mut (&mut old.accounts, &mut old.orders), STEP_ROWS);
        self.claims.convert(&mut old.claims, STEP_ROWS);
        links.for_each(|(totals, old)| totals.convert(old, STEP_ROWS));
        Progress::InRound
    }

    fn finish(self: Box<Self>, rules: &mut Versioned) -> Versioned {
        Versioned::V4(Box::new(self.into_venue(version_3(rules))))
    }
}

fn version_3(rules: &mut Versioned) -> &mut venue_v3::Venue {
    let Versioned::V3(old) = rules else { panic!("a conversion outlived its state") };
    old
}
