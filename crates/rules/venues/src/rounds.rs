//! Converts a venue while it trades, as a live migration copies memory: first every row, and then
//! in each round those that were written during the last. Only the final round holds up blocks.

use std::collections::VecDeque;

use ledger::{Conversion, Progress};

use crate::Versioned;

/// How many rows of each part one step converts, which takes about a tenth of a millisecond.
const STEP_ROWS: usize = 32;
/// An account with more claims than this is converted in pieces, so that no step takes long.
pub(crate) const PIECE_CLAIMS: usize = 64;

/// The conversion from one layout to the next.
pub(crate) trait Plan: Default + Send + 'static {
    /// Its parts, each with the tables of `old` that it reads.
    fn tasks<'a>(&'a mut self, old: &'a mut Versioned) -> Vec<Box<dyn Task + 'a>>;

    /// Converts the rest of `old`, once every row is done. Orders wait for this.
    fn assemble(self, old: &mut Versioned) -> Versioned;
}

/// The part of the new state that follows from some old tables.
///
/// It is told which old rows were written, and stores what they now hold wherever the new layout keeps it,
/// indexes included. Rows come at different moments and any number of times, so the result must depend
/// only on what each held last.
pub(crate) trait Part: Default + Send {
    type Old<'a>: Send;
    /// Names a small piece of the old state.
    type Row: Send;

    /// The rows written since the last call. The first call gives them all.
    fn written(&mut self, old: &mut Self::Old<'_>) -> Vec<Self::Row>;

    /// How many ordinary rows take as long to convert as `row`.
    fn weight(&self, _: &Self::Old<'_>, _row: &Self::Row) -> usize {
        1
    }

    /// Converts `row` as it is now, and returns the rest of it if it is too large for one step.
    fn convert(&mut self, old: &mut Self::Old<'_>, row: Self::Row) -> Option<Self::Row>;
}

/// A part, and its rows that are left in this round.
pub(crate) struct Queue<P: Part> {
    pub part: P,
    rows: VecDeque<P::Row>,
}

impl<P: Part> Default for Queue<P> {
    fn default() -> Self {
        Self { part: P::default(), rows: VecDeque::new() }
    }
}

impl<P: Part> Queue<P> {
    pub fn reading<'a>(&'a mut self, old: P::Old<'a>) -> Box<dyn Task + 'a> {
        Box::new((self, old))
    }
}

/// A [`Queue`] with its old tables at hand.
pub(crate) trait Task: Send {
    fn rows_left(&self) -> usize;
    fn begin_round(&mut self);
    fn convert(&mut self, rows_max: usize);
}

impl<'a, P: Part> Task for (&'a mut Queue<P>, P::Old<'a>) {
    fn rows_left(&self) -> usize {
        self.0.rows.len()
    }

    fn begin_round(&mut self) {
        let (queue, old) = self;
        queue.rows = queue.part.written(old).into();
    }

    fn convert(&mut self, mut rows_max: usize) {
        let (Queue { part, rows }, old) = self;
        while rows_max > 0
            && let Some(row) = rows.pop_front()
        {
            rows_max = rows_max.saturating_sub(part.weight(old, &row));
            if let Some(rest) = part.convert(old, row) {
                rows.push_front(rest);
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct Rounds<P>(P);

impl<P: Plan> Rounds<P> {
    /// Converts all that is left, with a thread for each part.
    pub fn complete(mut self, old: &mut Versioned) -> Versioned {
        table::in_parallel(self.0.tasks(old), |mut task| {
            task.convert(usize::MAX);
            task.begin_round();
            task.convert(usize::MAX);
        });
        self.0.assemble(old)
    }
}

impl<P: Plan> Conversion<Versioned> for Rounds<P> {
    fn step(&mut self, old: &mut Versioned) -> Progress {
        let mut tasks = self.0.tasks(old);
        if tasks.iter().all(|task| task.rows_left() == 0) {
            tasks.iter_mut().for_each(|task| task.begin_round());
            return Progress::NewRound { rows: tasks.iter().map(|task| task.rows_left()).sum() };
        }
        tasks.iter_mut().for_each(|task| task.convert(STEP_ROWS));
        Progress::InRound
    }

    fn finish(self: Box<Self>, old: &mut Versioned) -> Versioned {
        self.complete(old)
    }
}
