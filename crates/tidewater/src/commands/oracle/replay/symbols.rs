//! Finds a file that mixes several markets' rows, where one market's are wanted.

use csv::StringRecord;
use wire::Price;

use super::cells::is_missing;
use super::layout::plain;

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

pub struct Symbols {
    market: String,
    columns: Vec<Column>,
    last_price: Price,
}

#[derive(Clone, Default)]
struct Column {
    /// Whether its heading says that it has symbols, a cell of it has named the market, or the price
    /// has leapt as its word changed.
    has_symbols: bool,
    last: String,
    /// The latest two different cells.
    change: Option<(String, String)>,
}

impl Symbols {
    pub fn new(market: &str, first: &StringRecord) -> Self {
        let column = |heading| {
            let heading = plain(heading);
            let mut stems = ENDINGS.iter().filter_map(|ending| heading.strip_suffix(ending));
            Column { has_symbols: stems.any(|it| HEADINGS.contains(&it)), ..Column::default() }
        };
        let columns = first.iter().map(column).collect();
        Self { market: market.to_ascii_uppercase(), columns, last_price: Price::ZERO }
    }

    /// Takes each row with its price, which is zero if it is missing.
    pub fn require_one(&mut self, row: &StringRecord, price: Price) -> Result<(), String> {
        let (low, high) = (price.min(self.last_price), price.max(self.last_price));
        let has_leapt = low > Price::ZERO && high.0 - low.0 > low.0 / 2;
        if price > Price::ZERO {
            self.last_price = price;
        }
        let is_word = |it: &str| it.starts_with(char::is_alphabetic) && !it.contains(' ');
        let is_value = |it: &(_, &str)| !it.1.is_empty() && !is_missing(it.1);
        for (column, cell) in self.columns.iter_mut().zip(row).filter(is_value) {
            let start = cell.get(..self.market.len()).unwrap_or_default();
            let names_market =
                start.eq_ignore_ascii_case(&self.market) || cell.contains(&self.market);
            column.has_symbols |= names_market && !cell.contains(' ');
            if !column.last.eq_ignore_ascii_case(cell) {
                let last = std::mem::replace(&mut column.last, cell.to_owned());
                column.has_symbols |= has_leapt && is_word(&last) && is_word(cell);
                column.change = (!last.is_empty()).then(|| (last, cell.to_owned()));
            }
            if let (true, Some((one, other))) = (column.has_symbols, &column.change) {
                return Err(format!(
                    "there are rows for both {one:?} and {other:?}; keep only one market's, or \
                     remove that column if it names none"
                ));
            }
        }
        Ok(())
    }
}
