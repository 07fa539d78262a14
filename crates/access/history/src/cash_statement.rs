//! The venue's statement. Its `change` column adds up to the balance at the closing block.
//!
//! Every event names the cash that it left, so each line is checked against the venue's own figure.
//! A difference across a gap in the history gets a `not_recorded` line, at the end of the gap. Any
//! other is an error. So a range reads on to the first figure after its end.
//!
//! A range values the open positions at both ends. The opening values are then reversed, as accruals
//! are, so that `total` is the cash on every line in between.

use std::collections::BTreeSet;
use std::io;

use wire::*;

use crate::entry::cash_after;
use crate::fees::Accrued;
use crate::line::{Describer, Line, Movement};
use crate::progress::{At, Gap, Progress};
use crate::row::{Label, Row};
use crate::statement::{Book, Sheet, time};
use crate::store::Store;
use crate::valuation::{Valuation, ValuedPosition};
use crate::{Error, Filter, History, Kind, Names, Period, Statement, marks};

/// The account as the venue saw it at the block that ends the statement.
#[derive(Clone, Debug)]
pub struct Closing {
    pub at: BlockInfo,
    pub margin: Margin,
    pub positions: Vec<Position>,
    pub names: Names,
}

#[derive(Clone)]
struct Cash {
    history: History,
    account: Key,
    venue: Progress,
    /// Its `from` is cleared once the opening line is written.
    period: Period,
    is_complete: bool,
    describer: Describer,
    /// The closing block, and the account there if the venue gave it.
    end: At,
    closing: Option<(Margin, Vec<Position>)>,
    /// The positions where the period starts and where it ends, unless the history cannot tell.
    at_from: Option<Valuation>,
    at_to: Option<Valuation>,
    sheet: Sheet<Line>,
    /// Undone lines of the period that wait for its opening line.
    held: Vec<(At, Line)>,
    total: Usd,
    /// The last block at which `total` was known to be the account's cash.
    checked: At,
    /// The fees that the fund has received since then, as far as `total` has them.
    fees: Usd,
}

impl History {
    /// Everything that moved the account's cash up to `closing`, and then its open positions.
    /// Without a `closing`, it ends with the cash at the last block stored. A `period` that has
    /// ended by then ends it with the cash and the positions at that time.
    pub fn statement(
        &self,
        account: Key,
        period: Period,
        closing: Option<Closing>,
    ) -> Result<Statement, Error> {
        let history = &self.pinned();
        let venue = match account {
            // Its fees are not entries.
            Key::FUND => history.readable(LedgerId::VENUE),
            _ => history.readable_entries(LedgerId::VENUE),
        };
        let end = venue.end(LedgerId::VENUE, closing.as_ref().map(|it| it.at))?;
        let (names, closing) = match closing {
            Some(it) => (it.names, Some((it.margin, it.positions))),
            None => (self.names()?, None),
        };
        let positions = closing.as_ref().map(|(_, positions)| positions.as_slice());
        let value_at = |time| Valuation::begin(history, account, &venue, time, (end, positions));
        let at_from = period.from.map_or(Ok(None), value_at)?;
        let at_to = period.to.filter(|to| *to <= end.1).map_or(Ok(None), value_at)?;
        let mut book = Cash {
            history: history.clone(),
            account,
            venue,
            period,
            is_complete: false,
            describer: Describer::new(names),
            end,
            closing,
            at_from,
            at_to,
            sheet: Sheet::default(),
            held: vec![],
            total: Usd::ZERO,
            checked: At::default(),
            fees: Usd::ZERO,
        };
        let after = book.skip_to_period(history)?;
        Statement::new(history, account, after, book)
    }
}

impl Book for Cash {
    fn prepare(&mut self) -> Result<bool, Error> {
        for valuation in [&mut self.at_from, &mut self.at_to].into_iter().flatten() {
            if valuation.step()? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn add(&mut self, row: &Row) -> Result<(), Error> {
        let Label { ledger, block, stamp, .. } = row.label;
        let undone = self.venue.is_undone(row);
        if self.is_complete || ledger != LedgerId::VENUE || (block > self.end.0 && !undone) {
            return Ok(());
        }
        let Some(Movement { line, change, cash }) = self.describer.describe(decode(&row.body)?)
        else {
            return Ok(());
        };
        let at = (block, stamp);
        if !undone {
            let fees = |it: Accrued| it.at_first_event.unwrap_or(it.at_end);
            self.reconcile(at, cash - change, fees)?;
            self.write(at, line, Some(change));
        } else if self.period.contains(stamp) {
            match self.period.from {
                Some(_) => self.held.push((at, line.undone())),
                None => self.write(at, line.undone(), None),
            }
        }
        Ok(())
    }

    fn is_complete(&self) -> bool {
        self.is_complete
    }

    fn take_text(&mut self) -> io::Result<Vec<u8>> {
        self.sheet.take_text()
    }

    fn duplicate(&self) -> Box<dyn Book> {
        Box::new(self.clone())
    }

    fn close(&mut self) -> Result<(), Error> {
        if self.is_complete {
            return Ok(());
        }
        let end = self.end;
        let Some((margin, positions)) = self.closing.take() else {
            return self.close_unchecked();
        };
        self.reconcile(end, margin.cash, |it| it.at_end)?;
        self.open(end.1);
        self.write(end, Line::of_kind("cash"), None);
        let marks = self.history.read(|database| marks::before(database, (end.0 + 1, end.1)))?;
        let valued = positions.iter().map(|it| ValuedPosition {
            market: it.market,
            size: it.size,
            mark: marks.get(&it.market).copied(),
            unrealised: Some(it.unrealised),
            funding: Some(it.funding),
        });
        self.write_balance(end, "", Some(valued.collect()));
        if self.total != margin.balance && !self.is_complete {
            return Err(self.unbalanced(end, margin.balance));
        }
        Ok(())
    }
}

impl Cash {
    /// Takes the cash from the last entry that moved it before the period, and returns its id.
    fn skip_to_period(&mut self, history: &History) -> Result<u64, Error> {
        let Some(from) = self.period.from else { return Ok(0) };
        let Some(start) = history.last_movement(self.account, None, from, self.end.0)? else {
            return Ok(0);
        };
        self.total = cash_after(&start.event).unwrap_or_default();
        self.checked = (start.block, start.stamp);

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

    /// Checks the lines so far against the `cash` that the venue says they came to in block `at`.
    /// `fees` picks those that the fund had received by then.
    fn reconcile(&mut self, at: At, cash: Usd, fees: fn(Accrued) -> Usd) -> Result<(), Error> {
        if let Some(gap) = self.gap_before(at) {
            let missing =
                cash - self.total - self.new_fees(|it| Accrued::in_block(it, at).map(fees))?;
            // Movements that cancel leave nothing missing, and the cash between them unknown.
            let mut bounds = [self.period.from, self.period.to].into_iter().flatten();
            if missing != Usd::ZERO || bounds.any(|it| gap.holds(it)) {
                self.cross(gap)?;
            }
            if missing != Usd::ZERO {
                self.write(gap.next, Line::of_kind("not_recorded"), Some(missing));
            }
        }
        self.pass_to(at.1)?;
        match cash - self.total {
            _ if self.is_complete => {}
            Usd::ZERO => {}
            fees if self.account == Key::FUND => self.write_fees(at, fees),
            _ => return Err(self.unbalanced(at, cash)),
        }
        (self.checked, self.fees) = (at, Usd::ZERO);
        Ok(())
    }

    /// Ends with the cash at the last block stored, since the venue has not given it.
    fn close_unchecked(&mut self) -> Result<(), Error> {
        let end = self.end;
        if let Some(gap) = self.gap_before(end) {
            self.cross(gap)?;
            return if self.is_complete { Ok(()) } else { Err(gap.not_recorded()) };
        }
        self.pass_to(end.1)?;
        let fees = self.new_fees(|it| Ok(Accrued::in_block(it, end)?.at_end))?;
        self.write_fees(end, fees);
        self.open(end.1);
        self.write(end, Line::of_kind("cash"), None);
        Ok(())
    }

    /// The gaps between the last check and block `at`.
    fn gap_before(&self, at: At) -> Option<Gap> {
        // If the fund has an entry in a gap's last block, the fees that followed it there are unknown.
        let checked = self.checked.0.saturating_sub((self.account == Key::FUND).into());
        let gap = self.venue.gaps_between(checked, at.0)?;
        Some(Gap { start: gap.start.max(self.checked.1), next: gap.next.min(at), ..gap })
    }

    /// Passes a gap in which the cash may have moved. A range that starts within it opens where the gap
    /// starts, which is the last time that the cash is known for. One cannot end within it.
    fn cross(&mut self, gap: Gap) -> Result<(), Error> {
        self.pass_to(gap.start)?;
        if self.is_complete {
            return Ok(());
        }
        if self.period.has_ended_by(gap.next.1) {
            return Err(gap.not_recorded());
        }
        if !self.period.starts_after(gap.next.1) {
            match self.receive_fees_before(gap.start) {
                // Only an opening needs them. Otherwise they are among the fees after the gap.
                Err(Error::Absent(_)) if self.period.from.is_none() => {}
                received => received?,
            }
            self.open(gap.start);
        }
        Ok(())
    }

    /// Opens the range and ends it, as far as that is due by `stamp`.
    fn pass_to(&mut self, stamp: Stamp) -> Result<(), Error> {
        if let Some(from) = self.period.from.filter(|from| *from <= stamp) {
            self.receive_fees_before(from)?;
            self.open(from);
        }
        if let Some(to) = self.period.to.filter(|to| *to <= stamp && !self.is_complete) {
            self.receive_fees_before(to)?;
            let (at, positions) = ((self.checked.0, to), self.at_to.take().map(Valuation::finish));
            self.write(at, Line::of_kind("cash"), None);
            if positions.as_ref().is_none_or(|it| !it.is_empty()) {
                self.write_balance(at, "", positions);
            }
            self.is_complete = true;
        }
        Ok(())
    }

    /// Writes what came before the period as one line, unless that has been done.
    fn open(&mut self, stamp: Stamp) {
        if self.period.from.take().is_some() {
            let (at, cash) = ((self.checked.0, stamp), std::mem::take(&mut self.total));
            self.write(at, Line::of_kind("opening"), Some(cash));
            let positions = self.at_from.take().map(Valuation::finish);
            let has_positions = positions.as_ref().map(|it| !it.is_empty());
            if has_positions != Some(false) {
                self.write_balance(at, "opening_", positions);
            }
            if has_positions == Some(true) {
                self.write(at, Line::of_kind("opening_reversal"), Some(cash - self.total));
            }
            std::mem::take(&mut self.held)
                .into_iter()
                .for_each(|(at, line)| self.write(at, line, None));
        }
    }

    /// Adds each position's value to the cash, and writes the balance or says that it is unknown.
    /// Each line's kind starts with `prefix`.
    fn write_balance(&mut self, at: At, prefix: &str, positions: Option<Vec<ValuedPosition>>) {
        let mut is_known = positions.is_some();
        for it in positions.into_iter().flatten() {
            for (kind, price, change) in
                [("unrealised", it.mark, it.unrealised), ("unpaid_funding", None, it.funding)]
            {
                let line = self.describer.in_market(&format!("{prefix}{kind}"), it.market);
                self.write(at, Line { size: Some(it.size), price, ..line }, change);
                is_known &= change.is_some();
            }
        }
        let kind = if is_known { "balance" } else { "balance_unknown" };
        self.write(at, Line::of_kind(&format!("{prefix}{kind}")), None);
    }

    /// The part of the fees since the fund's last event that `total` lacks. Others receive none.
    fn new_fees(&self, read: impl FnOnce(&Store) -> Result<Usd, Error>) -> Result<Usd, Error> {
        match self.account {
            Key::FUND => Ok(self.history.read(read)? - self.fees),
            _ => Ok(Usd::ZERO),
        }
    }

    fn receive_fees_before(&mut self, time: Stamp) -> Result<(), Error> {
        // The cash at the last check took in all fees before it.
        if time > self.checked.1 {
            let mut at = self.checked;
            let fees = self.new_fees(|database| {
                let accrued = Accrued::before(database, time)?;
                at = accrued.at;
                Ok(accrued.at_end)
            })?;
            self.write_fees(at, fees);
        }
        Ok(())
    }

    fn write_fees(&mut self, at: At, fees: Usd) {
        if fees != Usd::ZERO {
            self.fees += fees;
            self.write(at, Line::of_kind("fees_received"), Some(fees));
        }
    }

    fn unbalanced(&self, (block, _): At, venue: Usd) -> Error {
        Error::Unbalanced { block, lines: self.total, venue }
    }

    fn write(&mut self, (block, stamp): At, line: Line, change: Option<Usd>) {
        self.total += change.unwrap_or_default();
        if self.period.from.is_none() && !self.is_complete {
            let time = time(stamp);
            self.sheet.lines.push(Line { time, block, change, total: self.total, ..line });
        }
    }
}
