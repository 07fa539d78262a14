//! Reads one line of prices from standard input.

use std::collections::BTreeMap;
use std::io::{BufRead, Read};

use serde::Deserialize;
use serde::de::IgnoredAny;
use wire::{Price, Stamp};

use super::replay::{DecimalMark, read_price};

const LINE_BYTES_MAX: u64 = 1 << 20;
/// The JSON5 parser recurses for each bracket, with no limit of its own.
const BRACKETS_MAX: usize = 128;

#[derive(Default)]
pub struct Line {
    /// Each name and price, or why it cannot be read. A bad one does not affect the others.
    pub prices: Vec<Result<(String, Price), String>>,
    /// When the source observed them, if it says.
    pub time: Option<Stamp>,
}

/// A value in a line of JSON.
#[derive(Deserialize)]
#[serde(untagged)]
enum JsonValue {
    Text(String),
    Number(f64),
    Other(IgnoredAny),
}

impl JsonValue {
    fn text(self) -> Option<String> {
        match self {
            Self::Text(text) => Some(text),
            // This spells out an exponent.
            Self::Number(number) => Some(number.to_string()),
            Self::Other(_) => None,
        }
    }
}

pub fn read_line(input: &mut impl BufRead) -> Option<Line> {
    let mut bytes = vec![];
    input.take(LINE_BYTES_MAX).read_until(b'\n', &mut bytes).ok().filter(|length| *length > 0)?;
    let line = if bytes.ends_with(b"\n") {
        str::from_utf8(&bytes).map_or_else(|_| Err("it is not UTF-8".into()), parse)
    } else {
        // A source that was cut off in the middle of 90000 has not said 900.
        let is_long = input.skip_until(b'\n').ok()? > 0;
        Err(if is_long { "it is over 1 MiB" } else { "it has no line end" }.into())
    };
    Some(line.unwrap_or_else(|cause| Line { prices: vec![Err(cause)], time: None }))
}

/// Reads `BTC 90000`, `BTC=90000` or `BTC,90000`, which a time may follow, or a JSON object.
fn parse(line: &str) -> Result<Line, String> {
    let line = line.trim_start_matches('\u{feff}').trim();
    if line.starts_with('{') {
        return parse_object(line);
    }
    let words = line.split([' ', '\t', '=', ',']).filter(|word| !word.is_empty());
    let advice = "write a name, a price and perhaps a time, like BTC 90000 2027-01-05T18:30:00Z";
    match &Vec::from_iter(words)[..] {
        [] => Ok(Line::default()),
        [_] => Err(advice.into()),
        [name, price] => Ok(Line { prices: vec![priced(name, price)], time: None }),
        [name, price, time @ ..] => {
            let time = read_time(&time.join(" ")).ok_or(advice)?;
            Ok(Line { prices: vec![priced(name, price)], time: Some(time) })
        }
    }
}

fn parse_object(text: &str) -> Result<Line, String> {
    if text.matches(['{', '[']).count() > BRACKETS_MAX {
        return Err("it is not one flat object of names and prices".into());
    }
    // JSON5 also has the `NaN` that Python writes for a missing number.
    let object: BTreeMap<String, JsonValue> = json5::from_str(text).map_err(|it| it.to_string())?;
    let mut line = Line::default();
    for (name, value) in object {
        let text = value.text();
        let price = text
            .as_ref()
            .map_or_else(|| Err(format!("{name:?} has no number")), |it| priced(&name, it));
        // A market may be called TIME too.
        match name.eq_ignore_ascii_case("time").then(|| read_time(&text?)) {
            Some(Some(time)) => line.time = Some(time),
            Some(None) if price.is_err() => return Err(format!("{name:?} is not a time")),
            _ => line.prices.push(price),
        }
    }
    Ok(line)
}

fn priced(name: &str, price: &str) -> Result<(String, Price), String> {
    match read_price(price, DecimalMark::Point) {
        Ok(price) => Ok((name.to_ascii_uppercase(), price)),
        Err(cause) => Err(format!("for {name:?}, {cause}")),
    }
}

/// Reads ISO 8601, or a Unix time in whichever unit puts it between the years 2001 and 2286.
fn read_time(text: &str) -> Option<Stamp> {
    let Ok(number) = text.parse::<f64>() else { return text.parse().ok() };
    let mut micros = [1e6, 1e3, 1.0, 1e-3].into_iter().map(|unit| number * unit);
    micros.find(|it| (1e15..1e16).contains(it)).map(|it| Stamp(it.round() as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str) -> Vec<String> {
        let show = |line: Line| {
            let items = line.prices.into_iter().map(|item| match item {
                Ok((name, price)) => format!("{name}={price}"),
                Err(_) => "skipped".to_owned(),
            });
            Vec::from_iter(items).join(" ")
        };
        let mut input = text.as_bytes();
        std::iter::from_fn(|| read_line(&mut input)).map(show).collect()
    }

    #[test]
    fn each_line_is_read_or_skipped_by_itself() {
        let (long, deep) = ("9".repeat(1 << 20), "[".repeat(1 << 19));
        let text = format!(
            "\u{feff}btc 90000.5\r\n\nETH=2999.99999999\n{{\"SOL\": \"200\", \"PEPE\": 1.2e-05}}\n\
             BTC,90,000\nBTC 0\n{{\"BTC\": {deep}\nBTC {long}\nSALT\t1\nBTC 900"
        );
        let good = ["BTC=90000.5", "", "ETH=3000", "PEPE=0.000012 SOL=200"];
        assert_eq!(read(&text), [&good[..], &["skipped"; 4], &["SALT=1", "skipped"]].concat());
    }

    #[test]
    fn a_bad_price_leaves_the_others_in_its_line() {
        for bad in ["null", "NaN", "-Infinity", "0", "-1", "\"\"", "\"n/a\"", "1e300", "[1]", "{}"]
        {
            let line = format!("{{\"BTC\": 90000, \"ETH\": {bad}, \"SOL\": 200}}\n");
            assert_eq!(read(&line), ["BTC=90000 skipped SOL=200"], "{bad}");
        }
    }

    #[test]
    fn a_time_is_read_in_any_unit_and_a_line_with_a_bad_one_is_skipped() {
        let time_in = |line: String| read_line(&mut line.as_bytes()).unwrap().time;
        let expected = Some(Stamp(1_799_173_800_500_000));
        for time in [
            "2027-01-05T18:30:00.5Z",
            "2027-01-05 20:30:00.500+02:00",
            "1799173800.5",
            "1799173800500",
            "1799173800500000",
            "1799173800500000000",
        ] {
            assert_eq!(time_in(format!("BTC,90000,{time}\n")), expected, "{time}");
            assert_eq!(time_in(format!("{{\"BTC\": 1, \"time\": \"{time}\"}}\n")), expected);
        }
        assert_eq!(time_in("{\"BTC\": 1, \"time\": 1799173800.5}\n".into()), expected);
        let lines = "BTC 1 soon\n{\"BTC\": 1, \"time\": null}\n{\"BTC\": 1, \"TIME\": 25}\n";
        assert_eq!(read(lines), ["skipped", "skipped", "BTC=1 TIME=25"]);
    }
}
