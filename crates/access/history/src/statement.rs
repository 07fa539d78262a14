//! A trader's statement as CSV. Its `change` column adds up to the balance at the closing block.
//!
//! Every event names the cash that it left, so each line is checked against the venue's own figure.
//! A difference across a gap in the history gets a `not_recorded` line. Any other is an error.

use std::io;
use std::time::{Duration, UNIX_EPOCH};

use wire::*;

use crate::entry::Subject;
use crate::line::{Describer, Line, Movement};
use crate::progress::Progress;
use crate::reader::Replay;
use crate::row::{Label, Row};
use crate::{Error, History, Names};

/// The account as the venue saw it at the block that ends the statement.
#[derive(Clone, Debug)]
pub struct Closing {
    pub at: BlockInfo,
    pub margin: Margin,
    pub positions: Vec<Position>,
    pub names: Names,
}

/// A statement's text, in pieces of a few hundred lines. Each step blocks, and an error is the last.
pub struct Statement {
    history: History,
    account: Key,
    venue: Progress,
    /// `None` once it has ended.
    replay: Option<Replay>,
    describer: Describer,
    /// The closing block and its stamp, and the account there if the venue gave it.
    end: (u64, Stamp),
    closing: Option<(Margin, Vec<Position>)>,
    /// The lines of the piece that is being made.
    lines: Vec<Line>,
    has_header: bool,
    now: (u64, Stamp),
    total: Usd,
    /// The last block at which `total` was known to be the account's cash.
    checked_at: u64,
}

impl History {
    /// Everything that moved the account's cash up to `closing`, and then its open positions.
    /// Without a `closing`, it ends with the cash at the last block stored.
    pub fn statement(&self, account: Key, closing: Option<Closing>) -> Result<Statement, Error> {
        let venue = self.progress(LedgerId::VENUE);
        let (end, names, closing) = match closing {
            Some(Closing { at, .. }) if !venue.coverage(LedgerId::VENUE).reaches(at) => {
                return Err(Error::Behind { through: venue.through, needed: at.number });
            }
            Some(it) => ((it.at.number, it.at.stamp), it.names, Some((it.margin, it.positions))),
            None => ((venue.through, venue.stamp), self.names()?, None),
        };
        Ok(Statement {
            history: self.clone(),
            account,
            venue,
            replay: Some(self.replay(Subject::Account(account))?),
            describer: Describer::new(names),
            end,
            closing,
            lines: vec![],
            has_header: false,
            now: (0, Stamp(0)),
            total: Usd::ZERO,
            checked_at: 0,
        })
    }
}

impl Iterator for Statement {
    type Item = Result<Vec<u8>, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        let replay = self.replay.take()?;
        Some(self.advance(replay).and_then(|()| Ok(self.take_text()?)))
    }
}

impl Statement {
    fn advance(&mut self, mut replay: Replay) -> Result<(), Error> {
        let Some(rows) = self.history.next_run(&mut replay)? else { return self.close() };
        rows.iter().try_for_each(|row| self.add(row))?;
        self.replay = Some(replay);
        Ok(())
    }

    fn add(&mut self, row: &Row) -> Result<(), Error> {
        let Label { ledger, block, stamp, .. } = row.label;
        let undone = self.venue.is_undone(row);
        if ledger != LedgerId::VENUE || (block > self.end.0 && !undone) {
            return Ok(());
        }
        let Some(Movement { line, change, cash }) = self.describer.describe(decode(&row.body)?)
        else {
            return Ok(());
        };
        self.now = (block, stamp);
        if undone {
            self.write(line.undone(), None);
        } else {
            self.reconcile(cash - change)?;
            self.write(line, Some(change));
        }
        Ok(())
    }

    fn close(&mut self) -> Result<(), Error> {
        self.now = self.end;
        let Some((margin, positions)) = self.closing.take() else {
            self.write(Line::of_kind("cash"), None);
            return Ok(());
        };
        self.reconcile(margin.cash)?;
        self.write(Line::of_kind("cash"), None);
        for position in positions {
            for (kind, change) in
                [("unrealised", position.unrealised), ("unpaid_funding", position.funding)]
            {
                let line = self.describer.in_market(kind, position.market);
                self.write(Line { size: Some(position.size), ..line }, Some(change));
            }
        }
        if self.total != margin.balance {
            return Err(self.unbalanced(margin.balance));
        }
        self.write(Line::of_kind("balance"), None);
        Ok(())
    }

    /// Checks the lines so far against the `cash` that the venue says they came to.
    fn reconcile(&mut self, cash: Usd) -> Result<(), Error> {
        let since = std::mem::replace(&mut self.checked_at, self.now.0);
        let kind = match cash - self.total {
            Usd::ZERO => return Ok(()),
            _ if self.venue.has_gap_between(since, self.now.0) => "not_recorded",
            // A fee is an event of the trader who paid it, and not of the fund.
            _ if self.account == Key::FUND => "fees_received",
            _ => return Err(self.unbalanced(cash)),
        };
        self.write(Line::of_kind(kind), Some(cash - self.total));
        Ok(())
    }

    fn unbalanced(&self, venue: Usd) -> Error {
        Error::Unbalanced { block: self.now.0, lines: self.total, venue }
    }

    fn write(&mut self, line: Line, change: Option<Usd>) {
        self.total += change.unwrap_or_default();
        let (block, stamp) = self.now;
        let time = humantime::format_rfc3339_micros(UNIX_EPOCH + Duration::from_micros(stamp.0));
        self.lines.push(Line { time: time.to_string(), block, change, total: self.total, ..line });
    }

    fn take_text(&mut self) -> io::Result<Vec<u8>> {
        let mut out = csv::WriterBuilder::new().has_headers(!self.has_header).from_writer(vec![]);
        self.has_header |= !self.lines.is_empty();
        std::mem::take(&mut self.lines).iter().try_for_each(|line| out.serialize(line))?;
        out.into_inner().map_err(csv::IntoInnerError::into_error)
    }
}
