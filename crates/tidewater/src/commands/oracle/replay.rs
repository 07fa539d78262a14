//! Reads a price file: a `time` column, and a column of dollars for each market or asset.
//!
//! The whole file is checked before any price is reported. What would have to be guessed at, such
//! as `1,234` or `01/02/2025`, is refused with its line.

use std::fmt;
use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use serde::Serialize;
use wire::{Price, Span};

use super::Prices;
use crate::failure::{Failure, Outcome};

const FILE_BYTES_MAX: u64 = 256 << 20;
const SEPARATORS: [char; 4] = [',', ';', '\t', '|'];
/// Unix seconds stay below this until the year 5138, and milliseconds have been above it since 1973.
const SECONDS_MAX: u64 = 100_000_000_000;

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

/// With `market`, only the column called `price` is read, and it is that market's.
pub fn read(path: &Path, market: Option<&str>) -> Outcome<Vec<Row>> {
    let mut text = String::new();
    let read =
        File::open(path).and_then(|it| it.take(FILE_BYTES_MAX + 1).read_to_string(&mut text));
    let rows = match read {
        Ok(bytes) if bytes as u64 > FILE_BYTES_MAX => Err("it is larger than 256 MiB".to_owned()),
        Ok(_) => parse(&text, market),
        Err(error) => Err(error.to_string()),
    };
    rows.map_err(|why| Failure::bad_input("bad_price_file", format!("{}: {why}", path.display())))
}

fn parse(text: &str, market: Option<&str>) -> Result<Vec<Row>, String> {
    let lines = text.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace('\r', "\n");
    let is_time = |cell: &str| cell.trim_matches([' ', '"']).eq_ignore_ascii_case("time");
    let heading = lines.lines().enumerate().find_map(|(index, line)| {
        let heads = |it: &char| line.contains(*it) && line.split(*it).any(is_time);
        Some((index as u64 + 1, SEPARATORS.into_iter().find(heads)?))
    });
    let (heading_line, separator) =
        heading.ok_or("no line has a `time` heading beside a price's, as in `time,BTC`")?;
    let table = lines.splitn(heading_line as usize, '\n').last().unwrap_or_default();
    let mut reader = csv::ReaderBuilder::new()
        .delimiter(separator as u8)
        .trim(csv::Trim::All)
        .flexible(true)
        .from_reader(table.as_bytes());
    let headings = reader.headers().map_err(|error| error.to_string())?;
    let columns =
        Columns::of(headings, market).map_err(|why| format!("line {heading_line}: {why}"))?;
    let (mut rows, mut first, mut last) = (vec![], None, None);
    for record in reader.records() {
        let record = record.map_err(|error| error.to_string())?;
        if record.iter().all(str::is_empty) {
            continue;
        }
        // A record's position is before the blank lines that the reader skipped to reach it.
        let position = record.position().expect("a record that was read has a position");
        let blanks =
            table[position.byte() as usize..].bytes().take_while(|it| *it == b'\n').count();
        let line = heading_line - 1 + position.line() + blanks as u64;
        let mut cells = columns.prices.iter().filter_map(|(column, _)| record.get(*column));
        if let Some(cell) = cells.find(|cell| separator != ',' && may_be_thousands(cell)) {
            let advice = "drop it, or add a last 0";
            return Err(format!("line {line}: the point in {cell:?} may mark thousands; {advice}"));
        }
        let (time, prices) = columns.read(&record).map_err(|why| format!("line {line}: {why}"))?;
        if last.replace(time).is_some_and(|last| time <= last) {
            return Err(format!(
                "line {line}: times must rise; put the oldest row first, and each time once"
            ));
        }
        rows.push(Row { after: (time - *first.get_or_insert(time)).into(), prices });
    }
    if rows.is_empty() { Err("there are no rows under the headings".to_owned()) } else { Ok(rows) }
}

struct Columns {
    time: usize,
    prices: Vec<(usize, String)>,
    /// Cells from here on have no heading.
    count: usize,
}

impl Columns {
    fn of(headings: &csv::StringRecord, market: Option<&str>) -> Result<Self, String> {
        let names: Vec<_> = headings.iter().map(str::to_ascii_uppercase).collect();
        let named = || names.iter().enumerate().filter(|(_, name)| !name.is_empty());
        if let Some((_, name)) = named().find(|(index, name)| names[..*index].contains(name)) {
            return Err(format!("two columns are called {name:?}"));
        }
        let place = |name| names.iter().position(|it| it == name);
        let time = place("TIME").ok_or("there is no `time` column")?;
        let prices = match (place("PRICE"), market) {
            (Some(column), Some(market)) => vec![(column, market.to_ascii_uppercase())],
            (Some(_), None) => return Err("say whose `price` this is with --market".to_owned()),
            (None, Some(_)) => return Err("--market needs a column called `price`".to_owned()),
            (None, None) => {
                named().filter(|it| it.0 != time).map(|(at, name)| (at, name.clone())).collect()
            }
        };
        Ok(Self { time, prices, count: named().next_back().map_or(0, |it| it.0 + 1) })
    }

    fn read(&self, record: &csv::StringRecord) -> Result<(Duration, Prices), String> {
        if record.iter().skip(self.count).any(|cell| !cell.is_empty()) {
            return Err("there are more cells than headings; write numbers like 1250.5".to_owned());
        }
        let cell = |column| record.get(column).unwrap_or_default();
        let filled = self.prices.iter().filter(|(column, _)| !cell(*column).is_empty());
        let prices = filled.map(|(column, name)| match parse_price(cell(*column)) {
            Ok(price) => Ok((name.clone(), price)),
            Err(why) => Err(format!("{why}, in the column for {name:?}")),
        });
        let (time, prices) =
            (parse_time(cell(self.time))?, prices.collect::<Result<Prices, String>>()?);
        if prices.is_empty() { Err("there is no price".to_owned()) } else { Ok((time, prices)) }
    }
}

/// Whether a cell looks like `116.955`. Where files are not split by commas, that is often 116955.
fn may_be_thousands(cell: &str) -> bool {
    cell.split_once('.')
        .is_some_and(|(whole, rest)| whole.len() <= 3 && !whole.starts_with('0') && rest.len() == 3)
}

pub fn parse_price(text: &str) -> Result<Price, String> {
    match text.parse::<Price>().map_err(|error| error.to_string())? {
        price if price > Price::ZERO && price <= Price::MAX => Ok(price),
        price => Err(format!("the price {price} is not above 0 and at most {}", Price::MAX)),
    }
}

fn parse_time(text: &str) -> Result<Duration, String> {
    let plain = text.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.');
    let seconds = humantime::parse_duration(&format!("{text}s")).ok().filter(|_| plain);
    let date = || match text.parse::<jiff::Timestamp>() {
        Ok(with_offset) => with_offset.as_duration().try_into().ok(),
        Err(_) => humantime::parse_rfc3339_weak(text).ok()?.duration_since(UNIX_EPOCH).ok(),
    };
    seconds.filter(|it| it.as_secs() < SECONDS_MAX).or_else(date).ok_or_else(|| {
        let text: String = text.chars().take(80).collect();
        format!("{text:?} is not a time in Unix seconds, or like 2025-10-10T20:30:00Z")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str) -> Result<String, String> {
        let rows = parse(text, text.to_lowercase().contains("price").then_some("btc"))?;
        Ok(rows
            .iter()
            .map(|row| format!("{} {:?}", row.after, row.prices))
            .collect::<Vec<_>>()
            .join(", "))
    }

    #[test]
    fn files_as_people_save_them_read_like_the_clean_one() {
        for text in [
            "time,price\n1760128200,116955\n1760128260,116896.5\n",
            "\u{feff}time,price\r\n1760128200,116955\r\n\r\n,\r\n1760128260,116896.5",
            "Bitstamp, October\n\n\"Price\";\"Time\";volume\r116955;1760128200.0;3\r116896.50; 1760128260 ;4\r",
            "time,BTC\n2025-10-11T02:00:00+05:30,116955\n2025-10-10T16:31:00-0400,116896.5\n",
            "time\tBTC\t\n2025-10-10 20:30:00\t116955\t\n2025-10-10T20:31:00Z\t116896.5\t\n",
        ] {
            assert_eq!(
                read(text).unwrap(),
                r#"0s {"BTC": 116955}, 1m {"BTC": 116896.5}"#,
                "{text:?}"
            );
        }
    }

    #[test]
    fn no_mutated_file_causes_a_panic() {
        let examples = [
            "time,BTC,ETH\n1760054400,121000.5,4300\n1760054460000,,4299.25\n",
            "\u{feff}note\r\n\"Time\";BTC\r\n2025-10-10T00:00:00Z;121000,5\r\n2025-10-10 00:01:00;9\r\n",
        ];
        let (examples, random) = (examples.map(Vec::from), host::Random::from_seed(1));
        let is_read =
            || parse(&String::from_utf8_lossy(&fuzzing::mutate(&examples, &random)), None).is_ok();
        let read = (0..20_000).filter(|_| is_read()).count();
        assert!((100..19_000).contains(&read), "{read} were read, so one outcome went untested");
    }

    #[test]
    fn what_would_be_a_guess_is_refused_with_its_line() {
        for (text, why) in [
            ("time,price\n1,2\n\n2,116,955\n", "line 4: there are more cells than headings"),
            ("title\ntime;price\n1;116,5\n", "line 3: \"116,5\" is not a plain decimal"),
            ("time,price\n01/02/2025,1\n", "line 2: \"01/02/2025\" is not a time"),
            ("time,price\n1760128200000,1\n", "line 2: \"1760128200000\" is not a time"),
            ("time;price\n1;116.955\n", "line 2: the point in \"116.955\" may mark thousands"),
            ("time,price\n2,1\n1,1\n", "line 3: times must rise"),
            ("time,price\n1,0\n", "line 2: the price 0 is not above 0"),
            ("time,price\n1,\n", "line 2: there is no price"),
            ("time,BTC,btc\n1,1,2\n", "line 1: two columns are called \"BTC\""),
            ("time,price\n", "there are no rows"),
            ("1,2\n", "no line has a `time` heading"),
        ] {
            let error = read(text).unwrap_err();
            assert!(error.starts_with(why), "{text:?} gave {error:?}");
        }
    }
}
