//! Reads a price file: a table of prices by time, or bars as exchanges and charting tools save them.
//!
//! The whole file is checked before any price is reported. Nothing is guessed: `1,234` and
//! `01/02/2025` are read only if an option or the rest of the file leaves one meaning.

mod cells;
mod doubts;
mod layout;
mod symbols;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::path::Path;

use clap::ValueEnum;
use serde::Serialize;
use wire::{Price, Span};

use super::Prices;
use crate::failure::{Failure, Outcome};
use cells::{DateOrder, TimeReader};
pub use cells::{DecimalMark, parse_price, read_price};
use doubts::Doubts;
use layout::Layout;
use symbols::Symbols;

const FILE_BYTES_MAX: u64 = 1 << 30;
/// The numbers that spreadsheets give the days from 1970 to 2100.
const SPREADSHEET_DAYS: Range<u64> = 25_569..73_051;

/// How to read a price file.
#[derive(Default, clap::Args)]
pub struct Format {
    /// The market or asset that a file of bars or of one price is for
    #[arg(long, value_name = "NAME", requires = "replay")]
    market: Option<String>,
    /// The column with the price, by heading or counted from 1 [default: `price` or the close]
    #[arg(long, value_name = "COLUMN", requires = "market")]
    column: Option<String>,
    /// How to read a date such as 01/02/2025, if the file does not show it
    #[arg(long, value_name = "ORDER", requires = "replay")]
    dates: Option<DateOrder>,
    /// How to read a number such as 1,234, if the file does not show it
    #[arg(long, value_name = "MARK", requires = "replay")]
    decimal: Option<DecimalMark>,
}

/// A file's prices, in eight bytes a cell.
#[derive(Debug)]
pub struct Table {
    names: Vec<String>,
    /// In microseconds, rising or falling.
    times: Vec<u64>,
    /// Row by row, with zero for an empty cell.
    prices: Vec<Price>,
}

/// The prices at one moment. A missing one is left out.
#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct Row {
    /// How long after the first row.
    pub after: Span,
    pub prices: Prices,
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:<12}", self.after)?;
        self.prices.iter().try_for_each(|(name, price)| write!(f, " {name}={price}"))
    }
}

impl Table {
    /// The markets and assets that it prices, in capitals.
    pub fn names(&self) -> &[String] {
        &self.names
    }

    /// Oldest first.
    pub fn rows(&self) -> impl ExactSizeIterator<Item = Row> {
        let (count, width) = (self.times.len(), self.names.len());
        let (first, last) = (self.times[0], self.times[count - 1]);
        (0..count).map(move |index| {
            let index = if first <= last { index } else { count - 1 - index };
            let cells =
                self.names.iter().cloned().zip(self.prices[index * width..].iter().copied());
            Row {
                after: Span(self.times[index] - first.min(last)),
                prices: cells.filter(|(_, price)| *price > Price::ZERO).collect(),
            }
        })
    }
}

pub fn read(path: &Path, format: &Format) -> Outcome<Table> {
    let mut bytes = vec![];
    let read = File::open(path).and_then(|it| it.take(FILE_BYTES_MAX + 1).read_to_end(&mut bytes));
    let table = match read {
        Ok(size) if size as u64 > FILE_BYTES_MAX => Err("it is larger than 1 GiB".to_owned()),
        Ok(_) => parse(&encoding_rs::UTF_8.decode(&bytes).0, format),
        Err(error) => Err(error.to_string()),
    };
    table.map_err(|why| Failure::bad_input("bad_price_file", format!("{}: {why}", path.display())))
}

fn parse(text: &str, format: &Format) -> Result<Table, String> {
    let text = text.trim_start_matches('\u{feff}');
    let (start, separator) = layout::find_table(text).ok_or(
        "no line has a `time` or `date` heading, as in `time,BTC`, or starts with a time and a \
         price; the file must be CSV in UTF-8, or in UTF-16 with a byte-order mark",
    )?;
    let offset_of = |record: &csv::StringRecord| {
        start + record.position().map_or(0, |position| position.byte() as usize)
    };
    let at = |(offset, why): Fault| format!("line {}: {why}", line_at(text, offset));
    let mut reader = layout::reader(&text[start..], separator);
    let mut records = reader.records().map_while(Result::ok);
    let mut next_row = || {
        for record in records.by_ref() {
            layout::require_no_rows_inside(&record, separator)
                .map_err(|why| at((offset_of(&record), why)))?;
            if layout::is_row(&record) {
                return Ok(Some(record));
            }
        }
        Ok::<_, String>(None)
    };
    let (first, second) = (next_row()?.ok_or("there are no rows")?, next_row()?);
    let first = layout::with_headings_above(first, &text[..start], separator);
    let layout = Layout::of(&first, second.as_ref(), format).map_err(|why| at((start, why)))?;
    let mut symbols = format.market.as_ref().map(|market| Symbols::new(market, &first, &layout));
    let headings = layout.has_headings.then(|| first.clone());
    let read = (!layout.has_headings).then_some(first).into_iter().chain(second).map(Ok);
    let records = read.chain(std::iter::from_fn(|| next_row().transpose()));

    let orders = DateOrder::value_variants().iter().copied();
    let orders = orders.filter(|it| format.dates.is_none_or(|given| given == *it));
    let mut times = Readings::new(orders.map(TimeReader::new));
    let marks = [DecimalMark::Point, DecimalMark::Comma];
    let marks = marks.into_iter().filter(|it| format.decimal.is_none_or(|given| given == *it));
    let mut prices = Readings::new(marks);
    let mut doubts = Doubts::default();
    for record in records {
        let record = record?;
        if headings.as_ref().is_some_and(|it| layout::repeats(&record, it)) {
            continue;
        }
        let offset = offset_of(&record);
        layout.require_fit(&record).map_err(|why| at((offset, why)))?;
        layout.require_no_split_price(&record, separator).map_err(|why| at((offset, why)))?;
        doubts.note(&layout, &record);
        let time = |reader: &mut TimeReader, before: &[u64]| {
            require_in_order(before, layout.time(&record, reader)?)
        };
        let timed = times.push(offset, &layout.time_text(&record), time).map_err(at);
        for (column, name) in &layout.prices {
            let cell = record.get(*column).unwrap_or_default();
            // Among commas, a number whose only mark is a point has one meaning.
            let is_plain = separator == b',' && !cell.contains(',');
            let price = |mark: &mut DecimalMark, _: &[Price]| match *mark {
                DecimalMark::Comma
                    if is_plain && cell.contains('.') && format.decimal.is_none() =>
                {
                    Err(format!("{cell:?} has a decimal point, and other rows a decimal comma"))
                }
                mark => (layout.price(&record, cell, mark))
                    .map_err(|why| format!("{why}, in the column for {name:?}")),
            };
            // A time that cannot be read is the likelier cause.
            prices
                .push(offset, cell, price)
                .map_err(|fault| timed.clone().err().unwrap_or(at(fault)))?;
        }
        // Two markets' rows may also repeat a time.
        if let Some(symbols) = &mut symbols {
            symbols.require_one(&record).map_err(|why| at((offset, why)))?;
        }
        timed?;
    }
    symbols.iter().try_for_each(Symbols::require_none_numbered)?;
    let times = times.finish("--dates day-first, month-first or year-first").map_err(at)?;
    let prices = prices.finish("--decimal point or --decimal comma").map_err(at)?;
    let earliest = times.iter().min().ok_or("there are no rows under the headings")?;
    if SPREADSHEET_DAYS.contains(&(earliest / 1_000_000)) {
        return Err("its times may be seconds or a spreadsheet's days; count seconds from 0, or \
                    write dates like 2025-10-10 20:30"
            .to_owned());
    }
    if prices.iter().all(|price| *price == Price::ZERO) {
        return Err("every price is missing".to_owned());
    }
    doubts.require_none(text, &prices, layout.prices.len())?;
    Ok(Table { names: layout.prices.into_iter().map(|it| it.1).collect(), times, prices })
}

fn require_in_order(before: &[u64], time: u64) -> Result<u64, String> {
    match *before {
        [.., last] if last == time => Err("this time is repeated; give each time once".to_owned()),
        [.., earlier, last] if (earlier < last) != (last < time) => {
            Err("this row is out of order; sort the rows by time".to_owned())
        }
        _ => Ok(time),
    }
}

/// The number of the first line that is not blank, from byte `offset` on.
fn line_at(text: &str, offset: usize) -> usize {
    let before = &text[..text.len() - text[offset..].trim_start_matches(['\r', '\n']).len()];
    1 + before.matches(['\r', '\n']).count() - before.matches("\r\n").count()
}

/// A row's offset in the file, and what is wrong with it.
type Fault = (usize, String);

/// Cells read under each convention that fits all of them so far.
struct Readings<Convention, T> {
    each: Vec<Reading<Convention, T>>,
    /// For each pair of conventions, the first cell that they read differently.
    ambiguous: BTreeMap<(usize, usize), (usize, String)>,
}

struct Reading<Convention, T> {
    number: usize,
    convention: Convention,
    values: Vec<T>,
}

impl<Convention, T: PartialEq> Readings<Convention, T> {
    fn new(conventions: impl Iterator<Item = Convention>) -> Self {
        let reading = |(number, convention)| Reading { number, convention, values: vec![] };
        Self { each: conventions.enumerate().map(reading).collect(), ambiguous: BTreeMap::new() }
    }

    /// Drops the conventions that cannot `read` this cell, and fails if none is left.
    fn push(
        &mut self,
        offset: usize,
        cell: &str,
        read: impl Fn(&mut Convention, &[T]) -> Result<T, String>,
    ) -> Result<(), Fault> {
        let mut fault = None;
        self.each.retain_mut(|Reading { convention, values, .. }| {
            let value = read(convention, values);
            value.map(|it| values.push(it)).map_err(|why| fault.get_or_insert(why)).is_ok()
        });
        if self.each.is_empty() {
            return Err((offset, fault.unwrap_or_default()));
        }
        for (place, one) in self.each.iter().enumerate() {
            for other in
                self.each[..place].iter().filter(|it| it.values.last() != one.values.last())
            {
                let first = self.ambiguous.entry((one.number, other.number));
                first.or_insert_with(|| (offset, cell.to_owned()));
            }
        }
        Ok(())
    }

    fn finish(mut self, options: &str) -> Result<Vec<T>, Fault> {
        let fits = |number| self.each.iter().any(|it| it.number == number);
        let open =
            self.ambiguous.into_iter().filter(|((one, other), _)| fits(*one) && fits(*other));
        match open.map(|it| it.1).min() {
            Some((offset, cell)) => {
                Err((offset, format!("{cell:?} can be read in two ways; choose with {options}")))
            }
            None => Ok(self.each.swap_remove(0).values),
        }
    }
}
