//! Where a price file's table starts, and which of its columns are read.

use std::borrow::Cow;

use csv::StringRecord;
use wire::Price;

use super::Format;
use super::cells::{DateOrder, DecimalMark, TimeReader, is_missing, read_price};

const SEPARATORS: [u8; 4] = *b",;\t|";
/// Headings in lower case and without punctuation. The first that a file has is used.
const TIME_HEADINGS: [&str; 12] = [
    "time",
    "timestamp",
    "unix",
    "unixtimestamp",
    "opentime",
    "timeopen",
    "starttime",
    "datetime",
    "gmttime",
    "utctime",
    "snappedat",
    "date",
];
const PRICE_HEADINGS: [&str; 6] =
    ["price", "close", "closelast", "closeprice", "closingprice", "last"];
/// A bar with no headings has its time and then four prices, of which the close is the last.
const BAR_PRICES: usize = 4;
/// Unix times have had this many digits since 1973.
const UNIX_DIGITS_MIN: usize = 9;

pub fn reader(text: &str, separator: u8) -> csv::Reader<&[u8]> {
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(separator).has_headers(false).trim(csv::Trim::All).flexible(true);
    builder.from_reader(text.as_bytes())
}

/// The offset and separator of the first line that has a time's heading, or a time and a number.
pub fn find_table(text: &str) -> Option<(usize, u8)> {
    let (mut offset, mut times) = (0, TimeReader::new(DateOrder::MonthFirst));
    let mut other_order = TimeReader::new(DateOrder::DayFirst);
    text.split_inclusive(['\r', '\n']).find_map(|line| {
        let start = offset;
        offset += line.len();
        let starts_table = |separator: &u8| {
            let Some(Ok(cells)) = reader(line, *separator).records().next() else { return false };
            let is_number = |it: &str| it.trim_start_matches('$').starts_with(char::is_numeric);
            let is_time = |it| times.read(it).or_else(|_| other_order.read(it)).is_ok();
            let is_data = cells.iter().skip(1).any(is_number) && cells.get(0).is_some_and(is_time);
            is_data || (cells.len() > 1 && find(&cells, &TIME_HEADINGS).is_some())
        };
        let separators = SEPARATORS.into_iter().filter(|it| line.as_bytes().contains(it));
        Some((start, separators.filter(starts_table).last()?))
    })
}

/// Whether a record is anything but a blank line or a note, such as an export's footer.
pub fn is_row(record: &StringRecord) -> bool {
    let is_note =
        record.len() == 1 && record[0].starts_with(|c: char| c.is_alphabetic() || c == '#');
    !is_note && !record.iter().all(str::is_empty)
}

fn plain(heading: &str) -> String {
    heading.chars().filter(|c| c.is_alphanumeric()).flat_map(char::to_lowercase).collect()
}

fn find(headings: &StringRecord, wanted: &[&str]) -> Option<usize> {
    wanted.iter().find_map(|name| headings.iter().position(|it| plain(it) == *name))
}

pub struct Layout {
    pub has_headings: bool,
    time: usize,
    /// A column of dates, if `time` may hold only the time of day.
    date: Option<usize>,
    /// Whether times may count from zero. Elsewhere a small number is a spreadsheet's day or a row's.
    may_count_from_zero: bool,
    /// Each column of prices, and whose they are.
    pub prices: Vec<(usize, String)>,
    /// Whether the column was taken for a bar's close, which every row must then bear out.
    assumes_bars: bool,
    /// Cells from here on belong to no column.
    width: usize,
}

impl Layout {
    /// From the table's first line.
    pub fn of(first: &StringRecord, format: &Format) -> Result<Self, String> {
        match find(first, &TIME_HEADINGS) {
            Some(time) => Self::with_headings(first, time, format),
            None => Self::without_headings(first, format),
        }
    }

    fn with_headings(
        headings: &StringRecord,
        time: usize,
        format: &Format,
    ) -> Result<Self, String> {
        let may_count_from_zero = plain(&headings[time]) == "time";
        let date = find(headings, &["date"]).filter(|_| may_count_from_zero);
        let named = || headings.iter().enumerate().filter(|(_, name)| !name.is_empty());
        let price = find(headings, &PRICE_HEADINGS);
        let prices: Vec<_> = if price.is_none() && format.market.is_none() {
            let others = named().filter(|(column, _)| *column != time && Some(*column) != date);
            others.map(|(column, name)| (column, name.to_ascii_uppercase())).collect()
        } else {
            let market = market(format)?;
            let column = match &format.column {
                Some(column) => chosen_column(column, headings)?,
                None => price.or_else(|| find(headings, &[&plain(&market)])).ok_or(NO_COLUMN)?,
            };
            vec![(column, market)]
        };
        for column in prices.iter().map(|it| it.0).chain([time]) {
            let name = &headings[column];
            if named().any(|(other, it)| other != column && it.eq_ignore_ascii_case(name)) {
                return Err(format!("two columns are called {name:?}"));
            }
        }
        let width =
            named().map(|it| it.0).chain(prices.iter().map(|it| it.0)).max().unwrap_or(0) + 1;
        let (has_headings, assumes_bars) = (true, false);
        Ok(Self { has_headings, time, date, may_count_from_zero, prices, assumes_bars, width })
    }

    fn without_headings(first: &StringRecord, format: &Format) -> Result<Self, String> {
        let market = market(format)?;
        let time = usize::from(first[1].contains(':'));
        let filled = first.iter().skip(time + 1).take_while(|cell| !cell.is_empty()).count();
        let column = match (&format.column, filled) {
            (Some(column), _) => chosen_column(column, first)?,
            (None, 1) => time + 1,
            (None, BAR_PRICES..) => time + BAR_PRICES,
            (None, _) => return Err(NO_COLUMN.to_owned()),
        };
        Ok(Self {
            has_headings: false,
            time,
            date: time.checked_sub(1),
            may_count_from_zero: false,
            prices: vec![(column, market)],
            assumes_bars: format.column.is_none() && filled > 1,
            width: first.len(),
        })
    }

    /// Whether a row has a price. It has none if its source marked them all as missing.
    pub fn has_prices(&self, record: &StringRecord) -> Result<bool, String> {
        if record.iter().skip(self.width).any(|cell| !cell.is_empty()) {
            return Err("there are more cells than columns; write numbers like 1250.5".to_owned());
        }
        let cells = self.prices.iter().filter_map(|(column, _)| record.get(*column));
        let mut filled = cells.filter(|cell| !cell.is_empty()).peekable();
        filled.peek().ok_or("there is no price")?;
        Ok(!filled.all(is_missing))
    }

    pub fn time_text<'a>(&self, record: &'a StringRecord) -> Cow<'a, str> {
        let time = record.get(self.time).unwrap_or_default();
        let is_time_of_day =
            time.len() < UNIX_DIGITS_MIN || time.find(':').is_some_and(|it| it <= 2);
        match self.date.and_then(|column| record.get(column)).filter(|_| is_time_of_day) {
            Some(date) => format!("{date} {time}").into(),
            None => time.into(),
        }
    }

    pub fn time(&self, record: &StringRecord, reader: &mut TimeReader) -> Result<u64, String> {
        let text = self.time_text(record);
        let micros = reader.read(&text)?;
        if !self.may_count_from_zero && micros / 1_000_000 < 10_u64.pow(UNIX_DIGITS_MIN as u32 - 1)
        {
            return Err(format!(
                "{text:?} is too early for a time; write it like 2025-10-10 20:30"
            ));
        }
        Ok(micros)
    }

    /// The price in one `cell` of a row, or zero if it has none.
    pub fn price(
        &self,
        record: &StringRecord,
        cell: &str,
        mark: DecimalMark,
    ) -> Result<Price, String> {
        if cell.is_empty() || is_missing(cell) {
            return Ok(Price::ZERO);
        }
        let close = read_price(cell, mark)?;
        if self.assumes_bars {
            let read = |place| read_price(record.get(self.time + place).unwrap_or_default(), mark);
            // The high comes second. Some exchanges put the low first, and others the open.
            let (one, high, other) = (read(1)?, read(2)?, read(3)?);
            let is_bar = one.max(other) <= high && (one.min(other)..=high).contains(&close);
            if !is_bar {
                return Err(format!(
                    "{NO_COLUMN}, since this row is not open, high, low and close"
                ));
            }
        }
        Ok(close)
    }
}

const NO_COLUMN: &str = "say which column has the price with --column";

fn market(format: &Format) -> Result<String, &'static str> {
    let name = format.market.as_deref().ok_or("say whose prices these are with --market NAME")?;
    Ok(name.to_ascii_uppercase())
}

fn chosen_column(column: &str, first: &StringRecord) -> Result<usize, String> {
    let numbered = column.parse::<usize>().ok().filter(|it| (1..=first.len()).contains(it));
    let found = numbered.map(|it| it - 1).or_else(|| find(first, &[&plain(column)]));
    found.ok_or_else(|| format!("there is no column {column:?} among these {}", first.len()))
}
