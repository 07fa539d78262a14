//! Copying a whole ledger a little at a time, while blocks go on.

use table::{Capture, Rows};

use crate::cut::STEP_ROWS;
use crate::{Ledger, Rules};

pub struct Copying<R> {
    shell: Ledger<R>,
    capture: Capture,
    rows: Vec<Rows>,
}

impl<R: Rules> Copying<R> {
    /// Begins a copy of the state after the last block.
    pub fn of(ledger: &mut Ledger<R>) -> Self {
        let shell = table::shell(ledger, Ledger::tables);
        Self { shell, capture: Capture::everything(ledger.tables()), rows: vec![] }
    }

    /// Copies a few more rows of the ledger that it was begun on.
    pub fn step(&mut self, ledger: &mut Ledger<R>) {
        self.rows.push(self.capture.step(ledger.tables(), STEP_ROWS));
    }

    pub fn is_finished(&self) -> bool {
        self.capture.is_finished()
    }

    /// Puts the copy together, which is slow, and is for another thread.
    pub fn assemble(self) -> Ledger<R> {
        let mut ledger = self.without_indexes();
        ledger.backlog = Default::default();
        ledger.reindex().expect("a live state is sound");
        ledger
    }

    /// The copy as [`Ledger::save`] writes it. This too is for another thread.
    pub fn encode(self) -> Vec<u8> {
        let mut bytes = vec![];
        self.without_indexes().save(&mut bytes).expect("writing to memory cannot fail");
        bytes
    }

    fn without_indexes(self) -> Ledger<R> {
        assert!(self.is_finished());
        let mut ledger = self.shell;
        self.rows.into_iter().for_each(|rows| rows.put_in(ledger.tables()));
        ledger
    }
}
