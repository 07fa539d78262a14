//! Finds a file that mixes several markets' rows, where one market's are wanted.

use csv::StringRecord;

use super::layout::plain;

/// Headings of a column that says whose price a row has.
const HEADINGS: [&str; 12] = [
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
    "productid",
    "contract",
];

pub struct Symbols {
    market: String,
    columns: Vec<Column>,
}

#[derive(Clone, Default)]
struct Column {
    /// Whether its heading says that it has symbols, or a cell of it has named the market.
    has_symbols: bool,
    /// Its first two different words.
    words: Vec<String>,
}

impl Symbols {
    pub fn new(market: &str, first: &StringRecord) -> Self {
        let column = |heading| Column {
            has_symbols: HEADINGS.contains(&plain(heading).as_str()),
            words: vec![],
        };
        Self { market: market.to_owned(), columns: first.iter().map(column).collect() }
    }

    pub fn require_one(&mut self, row: &StringRecord) -> Result<(), String> {
        for (column, cell) in self.columns.iter_mut().zip(row).filter(|it| !it.1.is_empty()) {
            let start = cell.get(..self.market.len()).filter(|_| !cell.contains(' '));
            column.has_symbols |= start.is_some_and(|it| it.eq_ignore_ascii_case(&self.market));
            if column.words.len() < 2
                && !column.words.iter().any(|it| it.eq_ignore_ascii_case(cell))
            {
                column.words.push(cell.to_owned());
            }
            if let (true, [one, other]) = (column.has_symbols, &column.words[..]) {
                return Err(format!(
                    "there are rows for both {one:?} and {other:?}; keep only one market's"
                ));
            }
        }
        Ok(())
    }
}
