//! What both kinds of statement share: one account's entries, oldest first, turned into CSV.

use std::io;

use serde::Serialize;
use wire::{Key, Stamp};

use crate::entry::Subject;
use crate::filter::Run;
use crate::reader::Replay;
use crate::row::Row;
use crate::{Error, History};

/// A statement's text, in pieces of a few hundred lines. Each step blocks, and an error is the last.
pub struct Statement {
    history: History,
    /// `None` once it has ended.
    replay: Option<Replay>,
    book: Box<dyn Book>,
}

/// Keeps a statement's running totals, and writes its lines.
pub(crate) trait Book: Send {
    /// Does one short step of the work that comes before any line. Returns `false` if none was left.
    fn prepare(&mut self) -> Result<bool, Error> {
        Ok(false)
    }

    fn add(&mut self, row: &Row) -> Result<(), Error>;

    /// Whether it may need any entry of `run`.
    fn wants(&self, _run: &Run) -> bool {
        true
    }

    /// Whether it needs no later entry.
    fn is_complete(&self) -> bool;

    fn close(&mut self) -> Result<(), Error>;

    fn take_text(&mut self) -> io::Result<Vec<u8>>;

    fn duplicate(&self) -> Box<dyn Book>;
}

/// The lines of the piece that is being made.
#[derive(Clone, Default)]
pub(crate) struct Sheet<Line> {
    pub lines: Vec<Line>,
    has_header: bool,
}

impl Statement {
    /// Starts with the entry that follows the one numbered `after`, or 0.
    pub(crate) fn new(
        history: &History,
        account: Key,
        after: u64,
        book: impl Book + 'static,
    ) -> Result<Self, Error> {
        let replay = Some(history.replay(Subject::Account(account), after)?);
        Ok(Self { history: history.clone(), replay, book: Box::new(book) })
    }

    fn advance(&mut self, mut replay: Replay) -> Result<(), Error> {
        if self.book.prepare()? {
            self.replay = Some(replay);
            return Ok(());
        }
        let Some(rows) = self.history.next_run(&mut replay, |run| self.book.wants(run))? else {
            return self.book.close();
        };
        rows.iter().try_for_each(|row| self.book.add(row))?;
        if self.book.is_complete() {
            return self.book.close();
        }
        self.replay = Some(replay);
        Ok(())
    }
}

/// The copy has the same text from there on, whatever is stored meanwhile.
impl Clone for Statement {
    fn clone(&self) -> Self {
        Self {
            history: self.history.clone(),
            replay: self.replay.clone(),
            book: self.book.duplicate(),
        }
    }
}

impl Iterator for Statement {
    type Item = Result<Vec<u8>, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        let replay = self.replay.take()?;
        Some(self.advance(replay).and_then(|()| Ok(self.book.take_text()?)))
    }
}

impl<Line: Default + Serialize> Sheet<Line> {
    /// The first text starts with the header, even if there is no line.
    pub fn take_text(&mut self) -> io::Result<Vec<u8>> {
        let mut text = vec![];
        if !std::mem::replace(&mut self.has_header, true) {
            csv::Writer::from_writer(&mut text).serialize(Line::default())?;
            text.truncate(text.iter().take_while(|byte| **byte != b'\n').count() + 1);
        }
        let mut out = csv::WriterBuilder::new().has_headers(false).from_writer(text);
        self.lines.drain(..).try_for_each(|line| out.serialize(line))?;
        out.into_inner().map_err(csv::IntoInnerError::into_error)
    }
}

pub(crate) fn time(stamp: Stamp) -> String {
    stamp.to_string()
}
