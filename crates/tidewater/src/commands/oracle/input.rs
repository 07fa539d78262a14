//! Reports prices as they arrive on standard input.
//!
//! Each price is reported once. So if its source stops, it grows old and the venue stops using it.
//! One that has waited, for the venue or for this process, is never reported.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::os::fd::AsFd;

use serde_json::json;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};
use wire::{Listings, Price, Stamp};

use super::arrival::{Arrivals, Moment};
use super::line::{Line, read_line};
use super::{Prices, REPORT_EVERY, Reporters, listed_price, walk};
use crate::failure::{Failure, Outcome};
use crate::output::Output;

/// Past this many unreported names, further ones are skipped. No venue lists nearly as many.
const NAMES_WAITING_MAX: usize = 1 << 16;
const TOO_OLD: &str = "it has waited too long";

/// What has been read since the last report.
#[derive(Default)]
struct Input {
    /// The latest price for each name.
    prices: BTreeMap<String, Quote>,
    /// The latest time of observation for each name, while an earlier one could still be taken.
    observed: BTreeMap<String, Stamp>,
    lines: u64,
    skipped: u64,
    ended: Option<Moment>,
}

struct Quote {
    price: Price,
    line: u64,
    written: Moment,
}

/// Standard input, which a thread reads whatever the venue does, so that the source is never held up.
pub struct Source(watch::Sender<Input>);

impl Source {
    pub fn start() -> io::Result<Self> {
        let stdin = File::from(io::stdin().as_fd().try_clone_to_owned()?);
        let mut pipe = BufReader::new(Arrivals::new(stdin)?);
        let input = watch::Sender::new(Input::default());
        let source = Self(input.clone());
        std::thread::spawn(move || {
            while pipe.fill_buf().is_ok() {
                // A line is as old as its first byte.
                let written = pipe.get_ref().written();
                let Some(line) = read_line(&mut pipe) else { break };
                input.send_modify(|it| it.add(line, written));
            }
            input.send_modify(|it| it.ended = Some(Moment::now()));
        });
        Ok(source)
    }

    /// Reports until the input ends. `fixed` prices are in every report.
    pub async fn report(self, reporters: &Reporters, fixed: Prices, output: Output) -> Outcome {
        if self.unless_too_late(reporters.require_listed(fixed.keys())).await?.is_some() {
            self.report_until_end(reporters, fixed).await?;
        } else if self.0.borrow().skipped == 0 {
            return Err(Failure::new("unreachable", "the input ended before the venue answered"));
        }
        let input = self.0.borrow();
        match (input.lines, input.skipped) {
            (lines, 0) => output.show(&json!({ "lines": lines }), format!("Read {lines} lines.")),
            (_, skipped) => {
                let message = format!("{skipped} lines or prices were skipped");
                Err(Failure::bad_input("invalid", message))
            }
        }
    }

    async fn report_until_end(&self, reporters: &Reporters, fixed: Prices) -> Outcome {
        // Prices age while this waits, so a slow pace is not waited out.
        let every = REPORT_EVERY.min(reporters.client.deployment().protocol.pace.into());
        let mut is_last = false;
        while !is_last {
            let next = Instant::now() + every;
            let Some(listings) = self.unless_too_late(reporters.listings()).await? else { break };
            sleep_until(next).await;
            let (taken, mut quotes) = (Moment::now(), BTreeMap::new());
            self.0.send_modify(|it| (is_last, quotes) = (it.ended.is_some(), it.take(&listings)));
            let mut prices = fixed.clone();
            prices.extend(quotes.iter().map(|(name, it)| (name.clone(), it.price)));
            let skip_all = |cause: &str| {
                self.0
                    .send_modify(|input| quotes.values().for_each(|it| input.skip(it.line, cause)))
            };
            // Once a report is signed, its deadline bounds any further wait.
            let sent = match reporters.sign(&listings, &prices).await {
                Ok(_) if taken.is_old() => {
                    skip_all(TOO_OLD);
                    continue;
                }
                Ok(reports) => reporters.submit(reports).await,
                Err(error) => Err(error),
            };
            match sent {
                Ok(()) => {}
                Err(error @ client::Error::Unknown { .. }) if is_last => return Err(error.into()),
                Err(error) => {
                    skip_all("the venue did not confirm it");
                    reporters.wait_out(error).await?;
                }
            }
        }
        Ok(())
    }

    /// Waits for the venue, until the input has ended and even its last prices are too old.
    async fn unless_too_late<T>(
        &self,
        ask: impl Future<Output = Outcome<T>>,
    ) -> Outcome<Option<T>> {
        let too_late = async {
            while !self.0.borrow().ended.is_some_and(Moment::is_old) {
                sleep(REPORT_EVERY).await;
            }
        };
        tokio::select! {
            answer = ask => return answer.map(Some),
            () = too_late => {}
        }
        self.0.send_modify(|input| {
            std::mem::take(&mut input.prices).values().for_each(|it| input.skip(it.line, TOO_OLD))
        });
        Ok(None)
    }
}

impl Input {
    fn add(&mut self, line: Line, written: Moment) {
        self.lines += 1;
        let written = match line.time.map(Moment::at).transpose() {
            Ok(observed) => observed.map_or(written, |it| it.min(written)),
            Err(cause) => return self.skip(self.lines, cause),
        };
        for item in line.prices {
            match item {
                Ok(_) if self.prices.len() >= NAMES_WAITING_MAX => {
                    self.skip(self.lines, "too many names are waiting")
                }
                Ok((name, _))
                    if line.time.is_some_and(|it| self.observed.get(&name) > Some(&it)) => {}
                Ok((name, price)) => {
                    self.observed.extend(line.time.map(|time| (name.clone(), time)));
                    self.prices.insert(name, Quote { price, line: self.lines, written });
                }
                Err(cause) => self.skip(self.lines, cause),
            }
        }
    }

    fn take(&mut self, listings: &Listings) -> BTreeMap<String, Quote> {
        self.observed.retain(|_, time| Moment::at(*time).is_ok());
        let (listed, mut quotes) = (walk::opening_prices(listings), BTreeMap::new());
        for (name, quote) in std::mem::take(&mut self.prices) {
            match listed_price(&listed, &name) {
                Err(unknown) => self.skip(quote.line, unknown.message),
                Ok(_) if quote.written.is_old() => self.skip(quote.line, TOO_OLD),
                Ok(_) => _ = quotes.insert(name, quote),
            }
        }
        quotes
    }

    fn skip(&mut self, line: u64, cause: impl std::fmt::Display) {
        self.skipped += 1;
        tracing::warn!("a price in line {line} is skipped: {cause}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_price_replaces_none_that_was_observed_later() {
        let (mut input, clock) = (Input::default(), host::Host::real().clock);
        let add = |input: &mut Input, text: &str, time: u64| {
            let line = read_line(&mut format!("{text} {time}\n").as_bytes());
            input.add(line.unwrap(), Moment::now());
        };
        let time = clock.wall_micros() + 1_900_000;
        add(&mut input, "BTC 1", time);
        add(&mut input, "BTC 2", time - 1_000);
        assert_eq!(std::mem::take(&mut input.prices)["BTC"].price, Price::whole(1));
        add(&mut input, "BTC 3", time - 1_000);
        add(&mut input, "ETH 4", time - 1_000);
        assert_eq!(Vec::from_iter(input.prices.keys()), ["ETH"]);
    }

    #[test]
    fn a_line_whose_time_is_not_now_is_skipped() {
        let (mut input, now) = (Input::default(), host::Host::real().clock.wall_micros());
        for (price, time) in [(1, now + 1_000_000), (2, now - 3_000_000), (3, now + 3_600_000_000)]
        {
            let line = read_line(&mut format!("BTC {price} {time}\n").as_bytes());
            input.add(line.unwrap(), Moment::now());
        }
        assert_eq!((input.prices["BTC"].price, input.skipped), (Price::whole(1), 2));
    }
}
