//! Finds a file that mixes several markets' rows, where one market's are wanted.

use std::cmp::Ordering;

use clap::ValueEnum;
use csv::StringRecord;

use super::cells::{DateOrder, TimeReader, is_missing};
use super::layout::{Layout, plain};

/// Headings of a column that says whose price a row has. Each may have one of the `ENDINGS`.
const HEADINGS: [&str; 14] = [
    "symbol",
    "sym",
    "ticker",
    "pair",
    "market",
    "instrument",
    "asset",
    "coin",
    "currency",
    "product",
    "contract",
    "security",
    "name",
    "code",
];
const ENDINGS: [&str; 6] = ["", "id", "name", "code", "symbol", "pair"];

/// Headings of a column whose words change within one market. Any other column's may name markets.
const HARMLESS_HEADINGS: [&str; 9] = [
    "side",
    "direction",
    "tickdirection",
    "tradeid",
    "trdmatchid",
    "weekday",
    "note",
    "notes",
    "comment",
];
/// Parts of the headings of quantities. Whole numbers under any other heading may number markets.
const QUANTITY_HEADINGS: [&str; 30] = [
    "open",
    "high",
    "low",
    "close",
    "last",
    "price",
    "bid",
    "ask",
    "vwap",
    "vol",
    "size",
    "qty",
    "quantity",
    "amount",
    "notional",
    "value",
    "turnover",
    "cap",
    "supply",
    "count",
    "trades",
    "transactions",
    "spread",
    "time",
    "date",
    "unix",
    "confirm",
    "split",
    "dividend",
    "interest",
];
/// The same as single letters: a bar's prices, its volume, its number of trades and its end.
const QUANTITY_LETTERS: [&str; 7] = ["o", "h", "l", "c", "v", "n", "t"];
/// Words that name no market, under any heading.
const HARMLESS_WORDS: [&str; 8] = ["buy", "sell", "bid", "ask", "true", "false", "yes", "no"];

pub struct Symbols {
    market: String,
    columns: Vec<Column>,
}

#[derive(Clone, Default)]
struct Column {
    /// Whether its heading says that it has symbols, a cell of it has named the market, or one name
    /// has followed another in it.
    has_symbols: bool,
    is_harmless: bool,
    /// Whether nothing says what it is, and all its cells have been whole numbers.
    may_number_markets: bool,
    steps: Steps,
    last: String,
    /// The latest two different cells.
    change: Option<(String, String)>,
}

/// How a column's whole numbers move from row to row.
#[derive(Clone, Default)]
struct Steps {
    last: Option<u128>,
    rises: u64,
    falls: u64,
    repeats: u64,
    longest: u128,
}

impl Steps {
    fn add(&mut self, number: u128) {
        let Some(last) = self.last.replace(number) else { return };
        self.longest = self.longest.max(last.abs_diff(number));
        match number.cmp(&last) {
            Ordering::Greater => self.rises += 1,
            Ordering::Less => self.falls += 1,
            Ordering::Equal => self.repeats += 1,
        }
    }

    /// Whether they count rows or trades. A market's number would come again. A lone step must be of one.
    fn is_counter(&self) -> bool {
        let never_returns = self.repeats == 0 && self.rises.min(self.falls) == 0;
        never_returns && (self.rises + self.falls > 1 || self.longest == 1)
    }
}

/// Whether a cell could be a market's name, such as `Ether`, `1INCH` or `^GSPC`, but not `1.2K` or a date.
fn is_name(cell: &str) -> bool {
    let cell = cell.trim_start_matches(|c: char| c.is_ascii_punctuation());
    let letters =
        cell.trim_start_matches(char::is_numeric).chars().take_while(|c| c.is_alphabetic());
    let is_time = |order: &DateOrder| TimeReader::new(*order).read(cell).is_ok();
    (cell.starts_with(char::is_alphabetic) || letters.count() >= 3)
        && !HARMLESS_WORDS.iter().any(|word| cell.eq_ignore_ascii_case(word))
        && !DateOrder::value_variants().iter().any(is_time)
}

impl Symbols {
    pub fn new(market: &str, first: &StringRecord, layout: &Layout) -> Self {
        // Then the file is a table, in which the other markets have columns too.
        let has_own_column =
            layout.prices.iter().any(|(place, _)| plain(&first[*place]) == plain(market));
        let column = |(place, heading)| {
            let heading = plain(heading);
            let is_harmless = HARMLESS_HEADINGS.contains(&&*heading);
            let is_id = heading.ends_with("id") && !heading.ends_with("bid");
            let is_quantity = QUANTITY_LETTERS.contains(&&*heading)
                || QUANTITY_HEADINGS.iter().any(|part| heading.contains(part)) && !is_id;
            let mut stems = ENDINGS.iter().filter_map(|ending| heading.strip_suffix(ending));
            Column {
                has_symbols: stems.any(|it| HEADINGS.contains(&it)),
                is_harmless,
                may_number_markets: !(is_harmless
                    || is_quantity
                    || has_own_column
                    || layout.explains(place)),
                ..Column::default()
            }
        };
        let columns = first.iter().enumerate().map(column).collect();
        Self { market: market.to_ascii_uppercase(), columns }
    }

    pub fn require_one(&mut self, row: &StringRecord) -> Result<(), String> {
        let is_value = |it: &(_, &str)| !it.1.is_empty() && !is_missing(it.1);
        for (column, cell) in self.columns.iter_mut().zip(row).filter(is_value) {
            let start = cell.get(..self.market.len()).unwrap_or_default();
            let names_market =
                start.eq_ignore_ascii_case(&self.market) || cell.contains(&self.market);
            column.has_symbols |= names_market && !cell.contains(' ');
            match cell.parse() {
                Ok(number) => column.steps.add(number),
                Err(_) => column.may_number_markets = false,
            }
            if !column.last.eq_ignore_ascii_case(cell) {
                let last = std::mem::replace(&mut column.last, cell.to_owned());
                column.has_symbols |= !column.is_harmless && is_name(cell) && is_name(&last);
                column.change = (!last.is_empty()).then(|| (last, cell.to_owned()));
            }
            if let (true, Some((one, other))) = (column.has_symbols, &column.change) {
                return Err(format!(
                    "there are rows for both {one:?} and {other:?}; keep only one market's. If that \
                     column names no market, remove it or call it `note`"
                ));
            }
        }
        Ok(())
    }

    /// Call this after the last row, since any cell may show that a column holds no ids.
    pub fn require_none_numbered(&self) -> Result<(), String> {
        let mut unknown = (1..)
            .zip(&self.columns)
            .filter(|(_, it)| it.may_number_markets && !it.steps.is_counter());
        match unknown.find_map(|(number, it)| Some((number, it.change.as_ref()?))) {
            Some((number, (one, other))) => Err(format!(
                "column {number} has both {one} and {other}, which may number two markets; keep only \
                 one market's rows. If that column names no market, remove it or call it `note`"
            )),
            None => Ok(()),
        }
    }
}
