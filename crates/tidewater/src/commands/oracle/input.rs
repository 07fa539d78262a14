//! Reports prices as they arrive on standard input.
//!
//! Each price is reported once. So if its source stops, it grows old and the venue stops using it.

use std::collections::BTreeMap;
use std::io::{self, BufRead, Read};
use std::time::Duration;

use serde_json::{Value, json};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use wire::{Listings, Price};

use super::replay::{DecimalMark, read_price};
use super::{Prices, Reporters, listed_price, wait_out, walk};
use crate::failure::{Failure, Outcome};
use crate::output::Output;

const LINE_BYTES_MAX: u64 = 1 << 20;
/// The venue ages a price from its report, so one that has waited longer than this is left out.
const WAIT_MAX: Duration = Duration::from_secs(2);
/// Past this many unread lines, the source is made to wait.
const LINES_WAITING_MAX: usize = 1_024;

/// A line's prices, or why it has none.
type Line = Result<Prices, String>;

/// What has been read since the last report.
#[derive(Default)]
struct Input {
    /// The latest price for each name, with its line's number and time.
    prices: BTreeMap<String, (Price, u64, Instant)>,
    lines: u64,
    skipped: u64,
    has_ended: bool,
}

/// Reports until the input ends. `fixed` prices are in every report.
pub async fn report(reporters: &Reporters, fixed: Prices, output: Output) -> Outcome {
    let (sender, mut lines) = mpsc::channel(LINES_WAITING_MAX);
    std::thread::spawn(move || {
        let mut input = io::stdin().lock();
        std::iter::from_fn(|| read_line(&mut input)).try_for_each(|it| sender.blocking_send(it))
    });
    let (mut input, pace) = (Input::default(), reporters.client.deployment().protocol.pace);
    let mut is_last = false;
    while !is_last {
        let next = Instant::now() + pace.into();
        let listings = input.during(&mut lines, reporters.listings()).await?;
        input.during(&mut lines, sleep_until(next)).await;
        is_last = input.has_ended;
        let prices = fixed.clone().into_iter().chain(input.take(&listings)).collect();
        if let Err(error) = input.during(&mut lines, reporters.try_report(&listings, &prices)).await
        {
            if is_last {
                return Err(error.into());
            }
            wait_out(error).await?;
        }
    }
    match (input.lines, input.skipped) {
        (lines, 0) => output.show(&json!({ "lines": lines }), format!("Read {lines} lines.")),
        (_, skipped) => {
            Err(Failure::bad_input("invalid", format!("{skipped} lines or prices were skipped")))
        }
    }
}

impl Input {
    /// Keeps reading while `work` runs, so that no line waits in the pipe and is then taken for new.
    async fn during<T>(
        &mut self,
        lines: &mut mpsc::Receiver<Line>,
        work: impl Future<Output = T>,
    ) -> T {
        tokio::pin!(work);
        loop {
            tokio::select! {
                done = &mut work => return done,
                line = lines.recv(), if !self.has_ended => self.add(line),
            }
        }
    }

    fn add(&mut self, line: Option<Line>) {
        let Some(line) = line else { return self.has_ended = true };
        self.lines += 1;
        let (number, now) = (self.lines, Instant::now());
        match line {
            Ok(prices) => {
                self.prices.extend(prices.into_iter().map(|(name, it)| (name, (it, number, now))))
            }
            Err(cause) => self.skip(number, cause),
        }
    }

    fn take(&mut self, listings: &Listings) -> Prices {
        let (listed, mut prices) = (walk::opening_prices(listings), Prices::new());
        for (name, (price, line, read)) in std::mem::take(&mut self.prices) {
            match listed_price(&listed, &name) {
                Err(unknown) => self.skip(line, unknown.message),
                Ok(_) if read.elapsed() > WAIT_MAX => {
                    self.skip(line, "the venue kept it waiting too long")
                }
                Ok(_) => _ = prices.insert(name, price),
            }
        }
        prices
    }

    fn skip(&mut self, line: u64, cause: impl std::fmt::Display) {
        self.skipped += 1;
        tracing::warn!("line {line} is skipped: {cause}");
    }
}

fn read_line(input: &mut impl BufRead) -> Option<Line> {
    let mut bytes = vec![];
    input.take(LINE_BYTES_MAX).read_until(b'\n', &mut bytes).ok().filter(|length| *length > 0)?;
    if !bytes.ends_with(b"\n") {
        // A source that was cut off in the middle of 90000 has not said 900.
        let is_long = input.skip_until(b'\n').ok()? > 0;
        return Some(Err(if is_long { "it is over 1 MiB" } else { "it has no line end" }.into()));
    }
    Some(str::from_utf8(&bytes).map_err(|_| "it is not UTF-8".into()).and_then(parse))
}

/// Reads `BTC 90000`, `BTC=90000` or `BTC,90000`, or a JSON object of names and prices.
fn parse(line: &str) -> Line {
    let line = line.trim_start_matches('\u{feff}').trim();
    let priced = |name: &str, price: &str| {
        Ok((name.to_ascii_uppercase(), read_price(price, DecimalMark::Point)?))
    };
    if line.starts_with('{') {
        let object: BTreeMap<String, Value> =
            serde_json::from_str(line).map_err(|it| it.to_string())?;
        let text = |value: &Value| match (value.as_str(), value.as_f64()) {
            (Some(text), _) => text.to_owned(),
            // This spells out an exponent.
            (_, Some(number)) => number.to_string(),
            _ => value.to_string(),
        };
        return object.iter().map(|(name, price)| priced(name, &text(price))).collect();
    }
    let words = line.split([' ', '\t', '=', ',']).filter(|word| !word.is_empty());
    match Vec::from_iter(words)[..] {
        [] => Ok(Prices::new()),
        [name, price] => priced(name, price).map(|it| [it].into()),
        _ => Err("write a name and a price, like BTC 90000".into()),
    }
}

#[test]
fn each_line_is_read_or_skipped_by_itself() {
    let long = "9".repeat(1 << 20);
    let text = format!(
        "\u{feff}btc 90000.5\r\n\nETH=2999.99999999\n{{\"SOL\": \"200\", \"PEPE\": 1.2e-05}}\n\
         BTC,90,000\nBTC 0\n{{\"BTC\": null}}\nBTC {long}\nSALT\t1\nBTC 900"
    );
    let mut input = text.as_bytes();
    let show = |line: Line| line.map_or("skipped".to_owned(), |prices| format!("{prices:?}"));
    let lines = Vec::from_iter(std::iter::from_fn(|| read_line(&mut input)).map(show));
    let read =
        [r#"{"BTC": 90000.5}"#, "{}", r#"{"ETH": 3000}"#, r#"{"PEPE": 0.000012, "SOL": 200}"#];
    assert_eq!(lines, [&read[..], &["skipped"; 4], &[r#"{"SALT": 1}"#, "skipped"]].concat());
}
