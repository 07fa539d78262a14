//! Reads a price file: a table of prices by time, or bars as exchanges and charting tools save them.
//!
//! The whole file is checked before any price is reported. Nothing is guessed: `1,234` and
//! `01/02/2025` are read only if an option or the rest of the file leaves one meaning.

mod cells;
mod layout;
#[cfg(test)]
mod tests;

use std::fmt;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use serde::Serialize;
use wire::{Price, Span};

use super::Prices;
use crate::failure::{Failure, Outcome};
use cells::{DateOrder, TimeReader};
pub use cells::{DecimalMark, parse_price, read_price};
use layout::Layout;

const FILE_BYTES_MAX: u64 = 1 << 30;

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

/// The prices at one moment. An empty cell leaves its price as it was.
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
        Ok(_) => parse(&String::from_utf8_lossy(&bytes), format),
        Err(error) => Err(error.to_string()),
    };
    table.map_err(|why| Failure::bad_input("bad_price_file", format!("{}: {why}", path.display())))
}

fn parse(text: &str, format: &Format) -> Result<Table, String> {
    let text = text.trim_start_matches('\u{feff}');
    let (start, separator) = layout::find_table(text).ok_or(
        "no line has a `time` or `date` heading, as in `time,BTC`, or starts with a time and a \
         price; the file must be CSV in UTF-8",
    )?;
    let offset_of = |record: &csv::StringRecord| {
        start + record.position().map_or(0, |position| position.byte() as usize)
    };
    let at = |(offset, why): Fault| format!("line {}: {why}", line_at(text, offset));
    let mut reader = layout::reader(&text[start..], separator);
    let mut records = reader.records().map_while(Result::ok).filter(layout::is_row).peekable();
    let first = records.peek().ok_or("there are no rows")?;
    let layout = Layout::of(first, format).map_err(|why| at((start, why)))?;
    records.next_if(|_| layout.has_headings);

    let orders = [DateOrder::MonthFirst, DateOrder::DayFirst];
    let orders = orders.into_iter().filter(|it| format.dates.is_none_or(|given| given == *it));
    let mut times = Readings::new(orders.map(TimeReader::new));
    let marks = [DecimalMark::Point, DecimalMark::Comma];
    let marks = marks.into_iter().filter(|it| format.decimal.is_none_or(|given| given == *it));
    let mut prices = Readings::new(marks);
    for record in records {
        let offset = offset_of(&record);
        if !layout.has_prices(&record).map_err(|why| at((offset, why)))? {
            continue;
        }
        let time = |reader: &mut TimeReader, before: &[u64]| {
            require_in_order(before, layout.time(&record, reader)?)
        };
        times.push(offset, &layout.time_text(&record), time).map_err(at)?;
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
            prices.push(offset, cell, price).map_err(at)?;
        }
    }
    let times = times.finish("--dates day-first or --dates month-first").map_err(at)?;
    let prices = prices.finish("--decimal point or --decimal comma").map_err(at)?;
    if times.is_empty() {
        return Err("there are no rows under the headings".to_owned());
    }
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
    each: Vec<(Convention, Vec<T>)>,
    /// The first cell that two conventions read differently.
    ambiguous: Option<(usize, String)>,
}

impl<Convention, T: PartialEq> Readings<Convention, T> {
    fn new(conventions: impl Iterator<Item = Convention>) -> Self {
        Self { each: conventions.map(|it| (it, vec![])).collect(), ambiguous: None }
    }

    /// Drops the conventions that cannot `read` this cell, and fails if none is left.
    fn push(
        &mut self,
        offset: usize,
        cell: &str,
        read: impl Fn(&mut Convention, &[T]) -> Result<T, String>,
    ) -> Result<(), Fault> {
        let mut fault = None;
        self.each.retain_mut(|(convention, values)| {
            let value = read(convention, values);
            value.map(|it| values.push(it)).map_err(|why| fault.get_or_insert(why)).is_ok()
        });
        match &self.each[..] {
            [] => return Err((offset, fault.unwrap_or_default())),
            [(_, one), (_, other)] if one.last() != other.last() => {
                self.ambiguous.get_or_insert_with(|| (offset, cell.to_owned()));
            }
            _ => {}
        }
        Ok(())
    }

    fn finish(mut self, options: &str) -> Result<Vec<T>, Fault> {
        match self.ambiguous.filter(|_| self.each.len() > 1) {
            Some((offset, cell)) => {
                Err((offset, format!("{cell:?} can be read in two ways; choose with {options}")))
            }
            None => Ok(self.each.swap_remove(0).1),
        }
    }
}
