//! Converting the rules' state to a later version's layout a little at a time, while blocks go on.
//!
//! It only saves time. Rules that are not prepared convert themselves in the first block of the
//! version, with the same result, so replicas need not agree on whether or when they prepare.

use wire::Version;

use crate::{Ledger, Rules};

/// A round of this many rows takes some tens of milliseconds, so it may as well be the last.
const LAST_ROUND_ROWS: usize = 20_000;

/// The rules' side of a conversion. It works in rounds, each over the rows written during the last.
pub trait Conversion<R>: Send {
    /// Does a little more, on the state that it was begun on.
    fn step(&mut self, rules: &mut R) -> Progress;

    /// Does all that is left, and returns the converted state.
    fn finish(self: Box<Self>, rules: &mut R) -> R;
}

/// What a step of a [`Conversion`] did.
pub enum Progress {
    InRound,
    NewRound { rows: usize },
}

/// A conversion that is under way. It is no part of the state, and may be dropped at any time.
pub struct Converting<R> {
    conversion: Box<dyn Conversion<R>>,
    round_rows: usize,
    is_ready: bool,
}

impl<R: Rules> Converting<R> {
    /// Returns `None` if there is nothing to prepare for version `to`.
    pub fn of(ledger: &Ledger<R>, to: Version) -> Option<Self> {
        let conversion = ledger.rules.begin_conversion(to)?;
        Some(Self { conversion, round_rows: usize::MAX, is_ready: false })
    }

    /// Converts a few more rows of the ledger that it was begun on. Returns false once it has caught
    /// up with the last block.
    pub fn step(&mut self, ledger: &mut Ledger<R>) -> bool {
        if let Progress::NewRound { rows } = self.conversion.step(&mut ledger.rules) {
            self.is_ready |= rows <= LAST_ROUND_ROWS || rows >= self.round_rows;
            self.round_rows = rows;
        }
        self.round_rows > 0
    }

    /// Whether waiting longer would gain little, because rounds have become short or stopped shrinking.
    pub fn is_ready(&self) -> bool {
        self.is_ready
    }

    /// Converts the ledger, whose next block must have the new version. Returns the old state,
    /// which is slow to drop.
    pub fn finish(self, ledger: &mut Ledger<R>) -> R {
        let converted = self.conversion.finish(&mut ledger.rules);
        std::mem::replace(&mut ledger.rules, converted)
    }
}
