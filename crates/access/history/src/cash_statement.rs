//! The venue's statement. Its `change` column adds up to the balance at the closing block.
//!
//! Every event names the cash that it left, so each line is checked against the venue's own figure.
//! A difference across a gap in the history gets a `not_recorded` line. Any other is an error.

use std::collections::BTreeSet;
use std::io;

use wire::*;

use crate::line::{Describer, Line, Movement};
use crate::progress::Progress;
use crate::row::{Label, Row};
use crate::statement::{Book, Sheet, time};
use crate::{Entry, Error, Filter, History, Kind, Names, Period, Statement};

/// The account as the venue saw it at the block that ends the statement.
#[derive(Clone, Debug)]
pub struct Closing {
    pub at: BlockInfo,
    pub margin: Margin,
    pub positions: Vec<Position>,
    pub names: Names,
}

struct Cash {
    account: Key,
    venue: Progress,
    /// Its `from` is cleared once the opening line is written.
    period: Period,
    is_complete: bool,
    describer: Describer,
    /// The closing block and its stamp, and the account there if the venue gave it.
    end: (u64, Stamp),
    closing: Option<(Margin, Vec<Position>)>,
    sheet: Sheet<Line>,
    now: (u64, Stamp),
    total: Usd,
    /// The last block at which `total` was known to be the account's cash.
    checked_at: u64,
}

impl History {
    /// Everything that moved the account's cash up to `closing`, and then its open positions.
    /// Without a `closing`, it ends with the cash at the last block stored. A `period` that has
    /// ended by then ends it with the cash at that time.
    pub fn statement(
        &self,
        account: Key,
        period: Period,
        closing: Option<Closing>,
    ) -> Result<Statement, Error> {
        let venue = self.progress(LedgerId::VENUE);
        let end = venue.end(LedgerId::VENUE, closing.as_ref().map(|it| it.at))?;
        let (names, closing) = match closing {
            Some(it) => (it.names, Some((it.margin, it.positions))),
            None => (self.names()?, None),
        };
        let mut book = Cash {
            account,
            venue,
            period,
            is_complete: false,
            describer: Describer::new(names),
            end,
            closing,
            sheet: Sheet::default(),
            now: (0, Stamp(0)),
            total: Usd::ZERO,
            checked_at: 0,
        };
        let after = book.skip_to_period(self)?;
        Statement::new(self, account, after, book)
    }
}

impl Book for Cash {
    fn add(&mut self, row: &Row) -> Result<(), Error> {
        let Label { ledger, block, stamp, .. } = row.label;
        let undone = self.venue.is_undone(row);
        if ledger != LedgerId::VENUE || (block > self.end.0 && !undone) {
            return Ok(());
        }
        self.is_complete |= self.period.has_ended_by(stamp);
        if self.is_complete {
            return Ok(());
        }
        let Some(Movement { line, change, cash }) = self.describer.describe(decode(&row.body)?)
        else {
            return Ok(());
        };
        if !self.period.starts_after(stamp) {
            self.open();
        }
        let before = std::mem::replace(&mut self.now, (block, stamp));
        if undone {
            self.write(line.undone(), None);
            self.now = before;
        } else {
            self.reconcile(cash - change)?;
            self.write(line, Some(change));
        }
        Ok(())
    }

    fn is_complete(&self) -> bool {
        self.is_complete
    }

    fn take_text(&mut self) -> io::Result<Vec<u8>> {
        self.sheet.take_text()
    }

    fn close(&mut self) -> Result<(), Error> {
        self.open();
        if let Some(to) = self.period.to.filter(|to| *to <= self.end.1) {
            (self.end, self.closing) = ((self.now.0, to), None);
        }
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
}

impl Cash {
    /// Takes the cash from the last entry that moved it before the period, and returns its id.
    fn skip_to_period(&mut self, history: &History) -> Result<u64, Error> {
        let Some(from) = self.period.from else { return Ok(0) };
        let earlier = Filter { period: Period { from: None, to: Some(from) }, ..Filter::default() };
        let cash_after = |entry: &Entry| match entry.event {
            Event::Fill { fill: Fill { cash, .. }, .. } | Event::Cash { cash, .. } => Some(cash),
            _ => None,
        };
        let is_start = |entry: &Entry| entry.block <= self.end.0 && cash_after(entry).is_some();
        let Some(start) = history.newest(self.account, earlier, is_start)? else { return Ok(0) };
        self.total = cash_after(&start).unwrap_or_default();
        (self.now, self.checked_at) = ((start.block, start.stamp), start.block);

        // A seizure that is reversed within the period still needs its price.
        let mut late = BTreeSet::new();
        history.newest(self.account, Filter::of_kind(Kind::Seizure), |entry| {
            match entry.event {
                Event::SeizureSettled { seizure, executed: false, .. } if entry.id > start.id => {
                    late.insert(seizure.id);
                }
                Event::Seizure { seizure, .. } if late.remove(&seizure.id) => {
                    self.describer.describe(entry.event.clone());
                }
                _ => {}
            }
            entry.id <= start.id && late.is_empty()
        })?;
        Ok(start.id)
    }

    /// Writes what came before the period as one line.
    fn open(&mut self) {
        if let Some(from) = self.period.from.take() {
            let brought_forward = std::mem::take(&mut self.total);
            self.now.1 = from.min(self.end.1);
            self.write(Line::of_kind("opening"), Some(brought_forward));
        }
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
        if self.period.from.is_none() {
            let (block, time) = (self.now.0, time(self.now.1));
            self.sheet.lines.push(Line { time, block, change, total: self.total, ..line });
        }
    }
}
