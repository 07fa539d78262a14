//! Finds a file that mixes several markets' rows, where one market's are wanted.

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
const QUANTITY_HEADINGS: [&str; 26] = [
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
];
/// The same as single letters: a bar's prices, its volume and its number of trades.
const QUANTITY_LETTERS: [&str; 6] = ["o", "h", "l", "c", "v", "n"];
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
    last: String,
    /// The latest two different cells.
    change: Option<(String, String)>,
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
        let column = |(place, heading)| {
            let heading = plain(heading);
            let is_harmless = HARMLESS_HEADINGS.contains(&&*heading);
            let is_quantity = QUANTITY_LETTERS.contains(&&*heading)
                || QUANTITY_HEADINGS.iter().any(|part| heading.contains(part));
            // Spreadsheets and data frames number their rows in a first column with no heading.
            let numbers_rows = place == 0 && heading.is_empty();
            let mut stems = ENDINGS.iter().filter_map(|ending| heading.strip_suffix(ending));
            Column {
                has_symbols: stems.any(|it| HEADINGS.contains(&it)),
                is_harmless,
                may_number_markets: !(is_harmless
                    || is_quantity
                    || numbers_rows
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
            column.may_number_markets &= cell.bytes().all(|it| it.is_ascii_digit());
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
        let mut unknown = (1..).zip(&self.columns).filter(|(_, it)| it.may_number_markets);
        match unknown.find_map(|(number, it)| Some((number, it.change.as_ref()?))) {
            Some((number, (one, other))) => Err(format!(
                "column {number} has both {one} and {other}, which may number two markets; keep only \
                 one market's rows. If that column names no market, remove it or call it `note`"
            )),
            None => Ok(()),
        }
    }
}
