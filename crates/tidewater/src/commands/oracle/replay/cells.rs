//! Times and prices as exchanges, charting tools and spreadsheets write them.

use jiff::civil::DateTime;
use jiff::tz::Offset;
use wire::Price;

/// Unix seconds stay below this until the year 5138, and milliseconds have been above it since 1973.
const SECONDS_MAX: u128 = 100_000_000_000;
/// Rounding to six decimals may move a price by one part in this many.
const ROUNDING_PARTS: u64 = 1_000;

const DATES: [&str; 9] = [
    "%Y-%m-%d",
    "%Y/%m/%d",
    "%Y.%m.%d",
    "%b %d, %Y",
    "%B %d, %Y",
    "%d %b %Y",
    "%d %B %Y",
    "%d-%b-%Y",
    "%d-%b-%y",
];
const TIMES_OF_DAY: [&str; 5] = ["", " %H:%M", " %H:%M:%S%.f", " %I:%M %p", " %I:%M:%S %p"];

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
#[expect(clippy::enum_variant_names, reason = "they are the option's values")]
pub enum DateOrder {
    MonthFirst,
    DayFirst,
    YearFirst,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum DecimalMark {
    Point,
    Comma,
}

pub struct TimeReader {
    /// For `strptime`, with the last that fitted first.
    patterns: Vec<String>,
}

impl TimeReader {
    pub fn new(order: DateOrder) -> Self {
        let ending_in_year = |start: &str| {
            let with = |year| ["/", ".", "-"].map(|separator| start.replace('/', separator) + year);
            [with("%Y"), with("%y")].concat()
        };
        let ordered = match order {
            DateOrder::MonthFirst => ending_in_year("%m/%d/"),
            DateOrder::DayFirst => ending_in_year("%d/%m/"),
            DateOrder::YearFirst => vec!["%y-%m-%d".to_owned()],
        };
        let dates = DATES.into_iter().map(str::to_owned).chain(ordered);
        Self { patterns: dates.flat_map(|it| TIMES_OF_DAY.map(|time| it.clone() + time)).collect() }
    }

    /// Microseconds since 1970. A time with no offset is in UTC.
    pub fn read(&mut self, cell: &str) -> Result<u64, String> {
        let text = cell.strip_suffix(" UTC").unwrap_or(cell);
        let micros = if text.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.') {
            compact_date(text).or_else(|| unix_time(text)).or_else(|| self.local(text))
        } else if let Some((local, offset)) = text.split_once(" GMT") {
            let ahead = if offset.is_empty() { Some(0) } else { offset_micros(offset) };
            self.local(local).zip(ahead).and_then(|(it, ahead)| it.checked_add_signed(-ahead))
        } else if text.ends_with(']') && with_offset(text).is_none() {
            return Err("this time names a zone but gives no offset; write it like \
                        2025-10-10T16:30:00-04:00"
                .to_owned());
        } else {
            with_offset(text).or_else(|| self.local(text))
        };
        micros.ok_or_else(|| {
            let cell: String = cell.chars().take(80).collect();
            format!("{cell:?} is not a Unix time, or a date like 2025-10-10 20:30")
        })
    }

    fn local(&mut self, text: &str) -> Option<u64> {
        if let Some(micros) = text.parse().ok().and_then(in_utc) {
            return Some(micros);
        }
        let read = |pattern: &String| in_utc(DateTime::strptime(pattern, text).ok()?);
        let (place, micros) =
            self.patterns.iter().enumerate().find_map(|(place, it)| Some((place, read(it)?)))?;
        self.patterns[..=place].rotate_right(1);
        Some(micros)
    }
}

fn in_utc(time: DateTime) -> Option<u64> {
    Offset::UTC.to_timestamp(time).ok()?.as_microsecond().try_into().ok()
}

fn with_offset(text: &str) -> Option<u64> {
    text.parse::<jiff::Timestamp>().ok()?.as_microsecond().try_into().ok()
}

/// Such as `+0200` or `-04:00`.
fn offset_micros(text: &str) -> Option<i64> {
    let read = |pattern| jiff::fmt::strtime::parse(pattern, text).ok()?.offset();
    Some(i64::from(["%z", "%:z"].into_iter().find_map(read)?.seconds()) * 1_000_000)
}

/// Such as `20251010` or `202510102030`. As Unix times, these would be before 1977 or after 2600.
fn compact_date(text: &str) -> Option<u64> {
    if !matches!(text.len(), 8 | 12 | 14) || !(text.starts_with("19") || text.starts_with("20")) {
        return None;
    }
    let (date, time) = text.split_at(8);
    in_utc(format!("{date}T{time:0<6}").parse().ok()?)
}

/// Such as `2025101020`, which is also a Unix time in 2034.
pub fn may_be_compact_hour(text: &str) -> bool {
    text.len() == 10
        && text.bytes().all(|it| it.is_ascii_digit())
        && compact_date(&format!("{text}00")).is_some()
}

/// In seconds, milliseconds, microseconds or nanoseconds, which its size tells apart.
fn unix_time(text: &str) -> Option<u64> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let (whole, fraction): (u64, u64) =
        (whole.parse().ok()?, format!("{fraction:0<6.6}").parse().ok()?);
    let millionths = u128::from(whole) * 1_000_000 + u128::from(fraction);
    let mut units = [1, 1_000, 1_000_000, 1_000_000_000].into_iter();
    let per_second = units.find(|per_second| u128::from(whole) / per_second < SECONDS_MAX)?;
    (millionths / per_second).try_into().ok()
}

/// Whether a cell is its source's word for a price that it lacks.
pub fn is_missing(cell: &str) -> bool {
    ["null", "nan", "n/a"].iter().any(|word| cell.eq_ignore_ascii_case(word))
}

/// A price that may have a dollar sign, grouped thousands, and more than six decimals.
pub fn read_price(cell: &str, mark: DecimalMark) -> Result<Price, String> {
    let (decimal, thousands) = if mark == DecimalMark::Point { ('.', ',') } else { (',', '.') };
    let text = cell.trim_matches(['$', ' ', '\u{a0}']);
    let (whole, fraction) = text.split_once(decimal).unwrap_or((text, "0"));
    let groups: Vec<_> = whole.split([thousands, ' ', '\u{a0}', '\u{202f}', '\'']).collect();
    let is_grouped = (1..=3).contains(&groups[0].len())
        && !groups[0].starts_with('0')
        && groups[1..].iter().all(|group| group.len() == 3);
    let digits = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
    if !(groups.len() == 1 || is_grouped)
        || !groups.iter().all(|it| digits(it))
        || !digits(fraction)
    {
        let cell: String = cell.chars().take(80).collect();
        return Err(format!("{cell:?} is not a price such as 1250{decimal}5"));
    }
    let (kept, rest) = fraction.split_at(fraction.len().min(6));
    let Price(micros) =
        format!("{}.{kept}", groups.concat()).parse().map_err(|it| format!("{it}"))?;
    let thousandths: u64 = format!("{rest:0<3.3}").parse().expect("these are three digits");
    if thousandths.min(1_000 - thousandths) * ROUNDING_PARTS > micros.saturating_mul(1_000) {
        return Err(format!(
            "{cell:?} is too small to round to six decimals; quote it per thousand"
        ));
    }
    in_range(Price(micros.saturating_add((thousandths >= 500).into())))
}

/// A price in plain decimals, as an option takes it.
pub fn parse_price(text: &str) -> Result<Price, String> {
    in_range(text.parse::<Price>().map_err(|error| error.to_string())?)
}

fn in_range(price: Price) -> Result<Price, String> {
    match price > Price::ZERO && price <= Price::MAX {
        true => Ok(price),
        false => Err(format!("the price {price} is not above 0 and at most {}", Price::MAX)),
    }
}
