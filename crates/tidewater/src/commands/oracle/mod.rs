//! `tidewater oracle`: reports prices from standard input, a CSV file or a simulated walk.

mod arrival;
mod input;
mod line;
mod replay;
pub mod set_price;
mod walk;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use client::{At, Client};
use futures::TryFutureExt;
use futures::future::{join_all, try_join_all};
use host::Random;
use serde_json::json;
use tokio::time::{Instant, MissedTickBehavior};
use wire::*;

pub use self::replay::parse_price;
use crate::failure::{Failure, Outcome};
use crate::output::Output;
use crate::service::until_stopped;
use crate::target::{Target, require_once_each, unknown};

/// How often prices are reported, whether or not they have moved.
const REPORT_EVERY: Duration = Duration::from_millis(200);

/// Prices by the name of their market or asset, in capitals.
pub type Prices = BTreeMap<String, Price>;

/// Report prices to the venue, from standard input, a CSV file or a simulated walk
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("source").args(["stdin", "walk", "still", "replay"]).required(true).multiple(true))]
#[command(after_help = "\
A price counts once a majority of the venue's reporters has reported it. Traders are liquidated at
these prices, so the source has no default. A replay reports only what its file and --price give.

Example:
  my-price-feed | tidewater oracle --key reporter.key --stdin --price SALT=1
  tidewater oracle --key tidewater-data/keys/reporter-*.key --price BTC=90000 --still
  tidewater oracle --key tidewater-data/keys/reporter-*.key --replay btc.csv --market BTC --price SALT=1")]
pub struct Oracle {
    /// The secret keys of the reporters to report as
    #[arg(long = "key", value_name = "FILE", required_unless_present = "check", num_args = 1..)]
    keys: Vec<PathBuf>,
    /// Start a market or asset at this price, or with --stdin, hold it there. May be repeated
    #[arg(long = "price", value_name = "NAME=PRICE", value_parser = named_price)]
    prices: Vec<(String, Price)>,
    /// Report each line of standard input once, such as `BTC 90000` or `{"BTC": 90000, "ETH": 3000}`
    #[arg(long, conflicts_with_all = ["walk", "still", "replay", "seed"])]
    stdin: bool,
    /// Make prices up, by a random walk
    #[arg(long, conflicts_with_all = ["still", "replay"])]
    walk: bool,
    /// Make prices up, by holding them where they start. With --replay, those that have no column
    #[arg(long)]
    still: bool,
    /// Repeat the same walk
    #[arg(long, value_name = "N", conflicts_with_all = ["still", "replay"])]
    seed: Option<u64>,
    /// Replay a CSV file of bars, or with a column for each market or asset, then exit
    #[arg(long, value_name = "FILE")]
    replay: Option<PathBuf>,
    #[command(flatten)]
    format: replay::Format,
    /// How many of the file's seconds pass in one
    #[arg(long, value_name = "N", default_value_t = 1, requires = "replay", value_parser = clap::value_parser!(u32).range(1..))]
    speed: u32,
    /// Print the file's rows as they were read, and report nothing
    #[arg(long, requires = "replay")]
    check: bool,
    #[command(flatten)]
    target: Target,
}

fn named_price(text: &str) -> Result<(String, Price), String> {
    let (name, price) = text.split_once('=').ok_or("write it like BTC=90000")?;
    Ok((name.to_ascii_uppercase(), replay::parse_price(price)?))
}

fn listed_price(prices: &Prices, name: &str) -> Outcome<Price> {
    let names = prices.keys().map(String::as_str);
    let price = prices.get(name).copied();
    price.ok_or_else(|| unknown("unknown_market", "market or asset", name, names))
}

/// Reports as several reporters at once.
pub struct Reporters {
    pub client: Client,
    pub keys: Vec<SecretKey>,
    /// Whether any report may have run.
    has_reported: AtomicBool,
}

impl Oracle {
    pub async fn run(self, output: Output) -> Outcome {
        require_once_each(&self.prices)?;
        let source = self.stdin.then(input::Source::start).transpose()?;
        let table = self.replay.as_deref().map(|path| replay::read(path, &self.format));
        let table = table.transpose()?;
        if self.check {
            return table
                .iter()
                .flat_map(|it| it.rows())
                .try_for_each(|row| output.show(&row, &row));
        }
        let keys =
            self.keys.iter().map(|path| cluster::keys::read(path)).collect::<Result<_, _>>()?;
        let reporters = Reporters::new(self.target.connect()?, keys);
        let reported = until_stopped(async {
            let prices: Prices = self.prices.iter().cloned().collect();
            if let Some(source) = source {
                return source.report(&reporters, prices, output).await;
            }
            let replayed = table.iter().flat_map(|it| it.names());
            reporters.require_listed(prices.keys().chain(replayed)).await?;
            match &table {
                Some(table) => self.replay(&reporters, prices, table, output).await,
                None => self.walk(&reporters, prices).await,
            }
        })
        .await;
        // A bad key or line keeps its own status, which does not say that nothing changed.
        let has_reported = reporters.has_reported.into_inner();
        reported.map_err(|it| if it.is_bad_input() { it } else { it.after(has_reported) })
    }

    async fn walk(&self, reporters: &Reporters, mut prices: Prices) -> Outcome {
        let random = self.seed.map_or_else(Random::from_system, Random::from_seed);
        let mut ticks = tokio::time::interval(REPORT_EVERY);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            reporters.report_all(&mut prices).await?;
            ticks.tick().await;
            if self.walk {
                let listings = reporters.listings().await?;
                // The venue's prices are these, unless `set-price` has moved one.
                if reporters.are_a_majority() {
                    prices = walk::latest_prices(&listings);
                }
                walk::step(&mut prices, &listings, &random);
            }
        }
    }

    /// Reports every row, at its time or as soon after as the venue allows.
    async fn replay(
        &self,
        reporters: &Reporters,
        mut prices: Prices,
        table: &replay::Table,
        output: Output,
    ) -> Outcome {
        let began = Instant::now();
        let mut rows = table.rows().peekable();
        let (count, mut replayed) = (rows.len(), vec![]);
        while let Some(row) = rows.next() {
            let until = Duration::from(rows.peek().unwrap_or(&row).after) / self.speed;
            // A price that the file has given, and now leaves out, must be allowed to grow old.
            prices.retain(|name, _| !replayed.contains(name));
            replayed = row.prices.keys().cloned().collect();
            prices.extend(row.prices);
            loop {
                let listings = reporters.listings().await?;
                if self.still {
                    walk::make_up(&mut prices, &listings, table.names());
                }
                reporters.report(&listings, &prices).await?;
                let left = until.saturating_sub(began.elapsed());
                tokio::time::sleep(left.min(REPORT_EVERY)).await;
                if left <= REPORT_EVERY {
                    break;
                }
            }
        }
        output.show(&json!({ "rows": count }), format!("Replayed {count} rows."))
    }
}

impl Reporters {
    pub fn new(client: Client, keys: Vec<SecretKey>) -> Self {
        Self { client, keys, has_reported: AtomicBool::new(false) }
    }

    /// Reports every listed price, first making one up for each that `prices` lacks.
    pub async fn report_all(&self, prices: &mut Prices) -> Outcome {
        let listings = self.listings().await?;
        walk::make_up(prices, &listings, &[]);
        self.report(&listings, prices).await
    }

    /// Reports `prices` and no others. It waits out an outage, and fails only if the venue will not
    /// take these reporters' word.
    async fn report(&self, listings: &Listings, prices: &Prices) -> Outcome {
        let mut listings = Cow::Borrowed(listings);
        while let Err(error) = self.sign(&listings, prices).and_then(|it| self.submit(it)).await {
            self.wait_out(error).await?;
            // A restore may have lost a market.
            listings = Cow::Owned(self.listings().await?);
        }
        Ok(())
    }

    /// A report from each reporter, or none if there is no price, since the venue refuses an empty one.
    async fn sign(&self, listings: &Listings, prices: &Prices) -> client::Result<Vec<Signed>> {
        let price = |name: &str| prices.get(&name.to_ascii_uppercase()).copied();
        let market = |it: &ListedMarket| {
            Some(MarketPrice { market: it.market.id, price: price(&it.market.name)? })
        };
        let asset = |it: &ListedAsset| {
            Some(AssetPrice { asset: it.asset.id, price: price(&it.asset.name)? })
        };
        let markets = Vec::from_iter(listings.markets.iter().filter_map(market));
        let assets = Vec::from_iter(listings.assets.iter().filter_map(asset));
        if markets.is_empty() && assets.is_empty() {
            return Ok(vec![]);
        }
        let (report, venue) = (Action::Report { markets, assets }, self.client.venue());
        try_join_all(self.keys.iter().map(|key| venue.sign(key, report.clone()))).await
    }

    async fn submit(&self, reports: Vec<Signed>) -> client::Result<()> {
        let submit = async |report| Ok(self.client.venue().submit(report).await?.outcome?);
        let results: Vec<client::Result<Done>> = join_all(reports.into_iter().map(submit)).await;
        let may_have_run = results.iter().any(|it| !matches!(it, Err(client::Error::Refused(_))));
        self.has_reported.fetch_or(may_have_run, Ordering::Relaxed);
        for done in results {
            if let Done::PartlyReported { skipped } = done? {
                tracing::warn!(?skipped, "the venue skipped some prices");
            }
        }
        Ok(())
    }

    async fn require_listed(&self, names: impl IntoIterator<Item = &String>) -> Outcome {
        let listed = walk::opening_prices(&self.listings().await?);
        names.into_iter().try_for_each(|name| listed_price(&listed, name).map(drop))
    }

    fn are_a_majority(&self) -> bool {
        2 * self.keys.len() > self.client.deployment().venue.reporters.len()
    }

    async fn listings(&self) -> Outcome<Listings> {
        loop {
            match self.client.venue().listings().await {
                Ok(At { value: listings, .. }) => {
                    self.client.adopt_names(&(&listings).into());
                    return Ok(listings);
                }
                Err(error) => self.wait_out(error).await?,
            }
        }
    }

    /// Pauses after an error that may pass, and fails after any other.
    async fn wait_out(&self, error: client::Error) -> Outcome {
        match error {
            client::Error::Refused(refusal) if is_final(&refusal) => Err(match refusal {
                Refusal::NotAllowed => Failure::bad_input(
                    "not_allowed",
                    "a key given with --key is not one of the venue's reporters",
                ),
                _ => refusal.into(),
            }),
            _ => {
                tracing::warn!(code = error.code(), "{error}");
                tokio::time::sleep(REPORT_EVERY).await;
                Ok(())
            }
        }
    }
}

/// A venue that was restored may be back at an earlier version, which the next report follows.
fn is_final(refusal: &Refusal) -> bool {
    !refusal.is_retryable() && !matches!(refusal, Refusal::NotActivated { .. })
}
