//! Where a price file's table starts, and which of its columns are read.

use std::borrow::Cow;

use clap::ValueEnum;
use csv::StringRecord;
use wire::Price;

use super::Format;
use super::cells::{DateOrder, DecimalMark, TimeReader, is_missing, read_price};

const SEPARATORS: [u8; 4] = *b",;\t|";
/// Headings in lower case and without punctuation. The first that a file has is used.
const TIME_HEADINGS: [&str; 13] = [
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
    "localtime",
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

/// The offset and separator of the table's first line. That is the first with a time's heading. If a
/// row comes before any, it is that row, or the headings above it.
pub fn find_table(text: &str) -> Option<(usize, u8)> {
    let mut readers =
        Vec::from_iter(DateOrder::value_variants().iter().map(|it| TimeReader::new(*it)));
    let mut is_timed =
        |cells: &StringRecord| readers.iter_mut().any(|it| it.read(&cells[0]).is_ok());
    let mut offset = 0;
    let mut lines = text.split_inclusive(['\r', '\n']);
    let (start, separator, first) = lines.find_map(|line| {
        let start = offset;
        offset += line.len();
        let starts_table = |separator| {
            let cells = split(line, separator)?;
            let is_data = cells.iter().skip(1).any(is_number) && is_timed(&cells);
            (is_data || find(&cells, &TIME_HEADINGS).is_some()).then_some((start, separator, cells))
        };
        SEPARATORS.into_iter().filter_map(starts_table).last()
    })?;
    if find(&first, &TIME_HEADINGS).is_some() {
        return Some((start, separator));
    }
    let mut offset = start;
    let mut above = text[..start].split_inclusive(['\r', '\n']).rev().filter_map(|line| {
        offset -= line.len();
        Some((offset, split(line, separator).filter(is_row)?))
    });
    // Rows with no price, or a line of units, may come between.
    let headings = above.find(|(_, cells)| {
        let is_as_wide = cells.len() >= filled_width(&first) && filled_width(cells) > 1;
        !is_timed(cells) && (is_as_wide || find(cells, &PRICE_HEADINGS).is_some())
    });
    Some((headings.map_or(start, |it| it.0), separator))
}

/// Completes a row of headings that names only the time, from the rows just above it. pandas saves
/// columns with several levels that way, such as a row of fields and a row of tickers.
pub fn with_headings_above(first: StringRecord, above: &str, separator: u8) -> StringRecord {
    if filled_width(&first) != 1 {
        return first;
    }
    let lines = above.rsplit(['\r', '\n']).filter(|line| !line.is_empty());
    let level = |line| split(line, separator).filter(|cells| cells.len() == first.len());
    let mut levels = Vec::from_iter(lines.map_while(level));
    levels.reverse();
    let tells_columns_apart = |it: &StringRecord| it.iter().skip(2).any(|name| name != &it[1]);
    match levels.iter().any(tells_columns_apart) {
        true => levels.retain(tells_columns_apart),
        false => levels.truncate(1),
    }
    let heading = |column| Vec::from_iter(levels.iter().map(|it| &it[column])).join(" ");
    [first[0].to_owned()].into_iter().chain((1..first.len()).map(heading)).collect()
}

/// A line's cells, if it has several.
fn split(line: &str, separator: u8) -> Option<StringRecord> {
    let cells = || reader(line, separator).records().next()?.ok();
    line.as_bytes().contains(&separator).then(cells)?.filter(|cells| cells.len() > 1)
}

fn filled_width(cells: &StringRecord) -> usize {
    cells.len() - cells.iter().rev().take_while(|cell| cell.is_empty()).count()
}

fn is_number(cell: &str) -> bool {
    cell.trim_start_matches('$').starts_with(char::is_numeric)
}

/// Refuses a record in which a stray quotation mark has made one cell of the rows that follow.
pub fn require_no_rows_inside(record: &StringRecord, separator: u8) -> Result<(), String> {
    let is_like_row =
        |line: &str| line.as_bytes().contains(&separator) && line.contains(char::is_numeric);
    match record.iter().flat_map(|cell| cell.split(['\r', '\n']).skip(1)).any(is_like_row) {
        true => Err("a quotation mark opens here and takes in later rows; remove it".to_owned()),
        false => Ok(()),
    }
}

/// Whether a record is anything but a blank line or a note, such as an export's footer.
pub fn is_row(record: &StringRecord) -> bool {
    let is_note =
        record.len() == 1 && record[0].starts_with(|c: char| c.is_alphabetic() || c == '#');
    !is_note && !record.iter().all(str::is_empty)
}

/// Whether a row repeats the `headings`, as where one file has been joined to another.
pub fn repeats(record: &StringRecord, headings: &StringRecord) -> bool {
    record.iter().map(|cell| cell.trim_start_matches('\u{feff}')).eq(headings)
}

/// In capitals it may be a market's name.
fn is_note(heading: &str) -> bool {
    plain(heading) == "note" && heading != "NOTE"
}

pub fn plain(heading: &str) -> String {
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
    /// A shorter row has lost a cell, and those after it may have moved to the wrong columns.
    width_min: usize,
}

impl Layout {
    /// From the table's first two lines.
    pub fn of(
        first: &StringRecord,
        second: Option<&StringRecord>,
        format: &Format,
    ) -> Result<Self, String> {
        if let Some(time) = find(first, &TIME_HEADINGS) {
            let date = find(first, &["date"]).filter(|_| plain(&first[time]) == "time");
            return Self::with_headings(first, time, date, format);
        }
        match second.filter(|_| !first.iter().skip(1).any(is_number)) {
            Some(row) => {
                let time = unnamed_time(row);
                Self::with_headings(first, time, time.checked_sub(1), format)
            }
            None => Self::without_headings(first, format),
        }
    }

    fn with_headings(
        headings: &StringRecord,
        time: usize,
        date: Option<usize>,
        format: &Format,
    ) -> Result<Self, String> {
        let may_count_from_zero = plain(&headings[time]) == "time";
        let named = || headings.iter().enumerate().filter(|(_, name)| !name.is_empty());
        let price = find(headings, &PRICE_HEADINGS);
        let prices: Vec<_> = if price.is_none() && format.market.is_none() {
            let others = named().filter(|(column, _)| *column != time && Some(*column) != date);
            let others = others.filter(|(_, name)| !is_note(name));
            others.map(|(column, name)| (column, name.to_ascii_uppercase())).collect()
        } else {
            let market = market(format)?;
            let column = match &format.column {
                Some(column) => chosen_column(column, headings)?,
                None => (price.or_else(|| find(headings, &[&plain(&market), "c"])))
                    .or_else(|| only_column(headings, time))
                    .ok_or(NO_COLUMN)?,
            };
            vec![(column, market)]
        };
        for column in prices.iter().map(|it| it.0).chain([time]) {
            let name = &headings[column];
            // Markets' names ignore case, but `t` and `T` are a bar's start and its end.
            let is_same =
                |it: &str| it == name || (column != time && it.eq_ignore_ascii_case(name));
            if named().any(|(other, it)| other != column && is_same(it)) {
                return Err(format!("two columns are called {name:?}"));
            }
        }
        let width =
            named().map(|it| it.0).chain(prices.iter().map(|it| it.0)).max().unwrap_or(0) + 1;
        let width_min = width - usize::from(plain(&headings[width - 1]) == "note");
        Ok(Self {
            has_headings: true,
            time,
            date,
            may_count_from_zero,
            prices,
            assumes_bars: false,
            width,
            width_min,
        })
    }

    fn without_headings(first: &StringRecord, format: &Format) -> Result<Self, String> {
        let market = market(format)?;
        let time = unnamed_time(first);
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
            width_min: filled_width(first),
        })
    }

    /// Whether a column's place says what it holds. In bars with no headings that is so for them all,
    /// since volumes and counts follow the prices.
    pub fn explains(&self, column: usize) -> bool {
        let is_bar = !self.has_headings && self.width > self.time + BAR_PRICES;
        let is_read = self.prices.iter().any(|it| it.0 == column);
        is_bar || is_read || column == self.time || Some(column) == self.date
    }

    pub fn require_fit(&self, record: &StringRecord) -> Result<(), String> {
        if record.iter().skip(self.width).any(|cell| !cell.is_empty()) {
            return Err("there are more cells than columns; write numbers like 1250.5".to_owned());
        }
        if self.prices.iter().all(|(column, _)| *column >= record.len()) {
            return Err("this row ends before its price".to_owned());
        }
        if record.len() < self.width_min {
            let (cells, columns) = (record.len(), self.width_min);
            return Err(format!(
                "this row has {cells} cells for {columns} columns; give a missing value an empty cell"
            ));
        }
        Ok(())
    }

    /// A row may leave out its note, so a comma in the price before that gives it no cell too many.
    pub fn require_no_split_price(
        &self,
        record: &StringRecord,
        separator: u8,
    ) -> Result<(), String> {
        let note = self.width_min;
        let follows_price = separator == b',' && self.prices.iter().any(|it| it.0 + 1 == note);
        let Some(rest) = record.get(note).filter(|_| follows_price) else { return Ok(()) };
        let start = &record[note - 1];
        let is_rest = is_number(rest) && rest.bytes().all(|it| it.is_ascii_digit() || it == b'.');
        match is_rest && is_number(start) && !start.contains('.') {
            true => Err(format!(
                "{start},{rest} may be one price, or a price and a note; write numbers like 1250.5"
            )),
            false => Ok(()),
        }
    }

    /// A row's four prices, if it was taken for a bar.
    pub fn bar<'a>(&self, record: &'a StringRecord) -> Option<[&'a str; BAR_PRICES]> {
        let cell = |place| record.get(self.time + 1 + place).unwrap_or_default();
        self.assumes_bars.then(|| std::array::from_fn(cell))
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

/// With no heading to name it, the time comes first, or second if a date does.
fn unnamed_time(row: &StringRecord) -> usize {
    usize::from(row.get(1).is_some_and(|cell| cell.contains(':')))
}

/// The one column after the time, under headings that are all unknown, such as `Datum;Kurs`. One in
/// capitals may be another market's.
fn only_column(headings: &StringRecord, time: usize) -> Option<usize> {
    let is_only = filled_width(headings) == time + 2 && find(headings, &TIME_HEADINGS).is_none();
    (is_only && headings[time + 1].contains(char::is_lowercase)).then_some(time + 1)
}

pub const NO_COLUMN: &str = "say which column has the price with --column";

fn market(format: &Format) -> Result<String, &'static str> {
    let name = format.market.as_deref().ok_or("say whose prices these are with --market NAME")?;
    Ok(name.to_ascii_uppercase())
}

fn chosen_column(column: &str, first: &StringRecord) -> Result<usize, String> {
    let numbered = column.parse::<usize>().ok().filter(|it| (1..=first.len()).contains(it));
    let found = numbered.map(|it| it - 1).or_else(|| find(first, &[&plain(column)]));
    found.ok_or_else(|| format!("there is no column {column:?} among these {}", first.len()))
}
