//! Commands that list what has happened: `orders`, `fills`, `candles` and `funding`.

use std::collections::BTreeSet;

use api::Remote;
use history::{Candle, Coverage, Entry, FundingRate, OrderReport, OrderStatus};
use serde::de::DeserializeOwned;
use wire::*;

use super::history::read_list;
use super::show::{order_cells, percent, time, word};
use super::{Labels, Owner};
use crate::api_address::ApiAddress;
use crate::failure::Outcome;
use crate::output::{Output, or_dash, table};
use crate::target::Target;

/// Which part of a list to read, and from where.
#[derive(clap::Args)]
struct Selection {
    /// From this time on, in UTC: 2027-01-05 or 2027-01-05T18:30:00Z
    #[arg(long, value_name = "TIME")]
    from: Option<Stamp>,
    /// Before this time
    #[arg(long, value_name = "TIME")]
    to: Option<Stamp>,
    /// Show at most this many, newest first
    #[arg(long, value_name = "N", default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
    #[command(flatten)]
    address: ApiAddress,
    #[command(flatten)]
    target: Target,
}

/// Whose list, and in which market.
#[derive(clap::Args)]
struct Whose {
    /// Only in this market
    #[arg(long, value_name = "NAME")]
    market: Option<String>,
    /// Whose [default: your own]
    #[arg(long, value_name = "KEY")]
    account: Option<Key>,
    #[command(flatten)]
    key: Owner,
}

/// Show what became of one order, or list open and finished ones
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidewater orders 17
  tidewater orders --market BTC --from 2027-01-05 --traded")]
pub struct Orders {
    /// The order's number or client id
    #[arg(conflicts_with_all = ["open", "traded", "market", "from", "to"])]
    order: Option<OrderRef>,
    /// Only open orders. They are left out if a time is given
    #[arg(long, conflicts_with_all = ["traded", "from", "to"])]
    open: bool,
    /// Only finished orders that had a fill
    #[arg(long)]
    traded: bool,
    #[command(flatten)]
    whose: Whose,
    #[command(flatten)]
    selection: Selection,
}

/// List fills, with their trade, order and fee
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater fills --market BTC --from 2027-01-05")]
pub struct Fills {
    #[command(flatten)]
    whose: Whose,
    #[command(flatten)]
    selection: Selection,
}

/// List a market's open, high, low, close and volume
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater candles BTC --interval 15m")]
pub struct Candles {
    /// The market's name
    market: String,
    /// Minutes that divide an hour, or hours that divide a day
    #[arg(long, value_name = "DURATION", default_value = "1m")]
    interval: Span,
    /// Show the mark, and not trades
    #[arg(long)]
    mark: bool,
    #[command(flatten)]
    selection: Selection,
}

/// List the funding that a market has charged
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater funding BTC")]
pub struct Funding {
    /// The market's name
    market: String,
    #[command(flatten)]
    selection: Selection,
}

impl Selection {
    fn remote(&self) -> Outcome<Remote> {
        self.address.connect(&self.target.deployment)
    }

    /// Reads the `wanted` items of `route`, with the `query` that is its own.
    fn read<T: DeserializeOwned>(
        &self,
        route: &str,
        query: &[String],
        wanted: fn(&T) -> bool,
    ) -> Outcome<(Vec<T>, Vec<Coverage>)> {
        let times = [("from", self.from), ("to", self.to)].into_iter();
        let times = times.filter_map(|(name, time)| Some(format!("{name}={}", time?.0)));
        let query: Vec<_> = times.chain(query.iter().cloned()).collect();
        read_list(&self.remote()?, route, &query, self.limit as usize, wanted)
    }

    async fn market_route(&self, name: &str, list: &str) -> Outcome<String> {
        Ok(format!("/v1/markets/{}/{list}", Labels::market(&self.target.connect()?, name).await?))
    }
}

impl Whose {
    /// The account's route, the query that selects the market, and the markets' names.
    async fn resolve(&self, target: &Target) -> Outcome<(String, Vec<String>, Labels)> {
        let (account, client) =
            (self.key.account_or_own(self.account, &target.deployment)?, target.connect()?);
        let query = match &self.market {
            Some(name) => vec![format!("market={}", Labels::market(&client, name).await?)],
            None => vec![],
        };
        Ok((format!("/v1/accounts/{account}"), query, Labels::read(&client).await))
    }
}

impl Orders {
    pub async fn run(self, output: Output) -> Outcome {
        let Self { order, open, traded, whose, selection } = self;
        let (route, mut query, labels) = whose.resolve(&selection.target).await?;
        if let Some(order) = order {
            let report = selection.remote()?.json(&format!("{route}/orders/{order}"))?;
            return output.show(&report, order_table(&[report], &labels));
        }
        let mut reports: Vec<OrderReport> = vec![];
        if !traded && selection.from.or(selection.to).is_none() {
            reports = selection.read(&format!("{route}/orders/open"), &query, |_| true)?.0;
        }
        if !open {
            query.push(format!("traded={traded}"));
            let (finished, coverage) =
                selection.read(&format!("{route}/orders/finished"), &query, |_| true)?;
            if !traded && coverage.iter().any(|it| !it.summarised.is_empty()) {
                eprintln!(
                    "warning: orders that were placed while this gateway was down are missing if \
                     they never traded"
                );
            }
            reports = join(reports, finished);
        }
        reports.truncate(selection.limit as usize);
        output.show(&reports, order_table(&reports, &labels))
    }
}

/// An order that ended between the reading of the two lists is in both.
fn join(mut open: Vec<OrderReport>, finished: Vec<OrderReport>) -> Vec<OrderReport> {
    let ended = BTreeSet::from_iter(finished.iter().map(|order| order.id));
    open.retain(|order| !ended.contains(&order.id));
    [open, finished].concat()
}

fn order_table(reports: &[OrderReport], labels: &Labels) -> String {
    let row = |report: &OrderReport| {
        let OrderReport { id, order, status, change, filled, notional, fee, updated, .. } = *report;
        let [id, market, side, size, price, terms] =
            order_cells(&OpenOrder { id, order }, false, labels);
        let cause =
            change.filter(|it| status == OrderStatus::Cancelled && *it != OrderChange::Cancelled);
        let notes = cause.iter().map(word).chain(report.partial.then(|| "partly recorded".into()));
        let status = notes.fold(word(&status), |text, note| format!("{text}, {note}"));
        let [filled, notional, fee] = [filled.to_string(), notional.to_string(), fee.to_string()];
        [id, time(updated), status, market, side, size, price, filled, notional, fee, terms]
    };
    let headings = [
        "ORDER", "UPDATED", "STATUS", "MARKET", "SIDE", "SIZE", "PRICE", "FILLED", "VALUE", "FEE",
        "TERMS",
    ];
    table(headings, reports.iter().map(row))
}

impl Fills {
    pub async fn run(self, output: Output) -> Outcome {
        let (route, query, labels) = self.whose.resolve(&self.selection.target).await?;
        let (entries, _) =
            self.selection.read(&format!("{route}/fills"), &query, |it: &Entry| !it.undone)?;
        let row = |entry: &Entry| {
            let Event::Fill { fill, .. } = entry.event else { return None };
            Some([
                time(entry.stamp),
                or_dash(fill.trade),
                labels.market_name(fill.market),
                fill.size.to_string(),
                fill.price.to_string(),
                fill.fee.to_string(),
                match (fill.kind, fill.maker) {
                    (_, true) if fill.order.is_some() => "maker".to_owned(),
                    (FillKind::Order, _) => "taker".to_owned(),
                    (kind, _) => word(&kind),
                },
                or_dash(fill.order),
                or_dash(fill.client_id),
            ])
        };
        let headings =
            ["TIME", "TRADE", "MARKET", "SIZE", "PRICE", "FEE", "AS", "ORDER", "CLIENT ID"];
        output.show(&entries, table(headings, entries.iter().filter_map(row)))
    }
}

impl Candles {
    pub async fn run(self, output: Output) -> Outcome {
        let route = self.selection.market_route(&self.market, "candles").await?;
        let mut query = vec![format!("interval={}us", self.interval.0)];
        query.extend(self.mark.then(|| "mark=true".to_owned()));
        let (candles, _) = self.selection.read(&route, &query, |_| true)?;
        let row = |it: &Candle| {
            let [open, high, low, close] =
                [it.open, it.high, it.low, it.close].map(|it| it.to_string());
            [time(it.start), open, high, low, close, it.volume.to_string(), it.trades.to_string()]
        };
        let headings = ["START", "OPEN", "HIGH", "LOW", "CLOSE", "VOLUME", "TRADES"];
        output.show(&candles, table(headings, candles.iter().map(row)))
    }
}

impl Funding {
    pub async fn run(self, output: Output) -> Outcome {
        let route = self.selection.market_route(&self.market, "funding").await?;
        let (rates, _) = self.selection.read(&route, &[], |it: &FundingRate| !it.undone)?;
        let row = |it: &FundingRate| [time(it.stamp), percent(it.rate), or_dash(it.per_contract)];
        let headings = ["TIME", "RATE, 8H", "PAID BY A LONG CONTRACT"];
        output.show(&rates, table(headings, rates.iter().map(row)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_order_that_ended_between_the_two_lists_is_shown_once_as_finished() {
        let order =
            NewOrder::new(MarketId(0), Side::Buy, Size(1), OrderKind::Limit { price: Price(1) });
        let report = |id, status| {
            let open = OpenOrder { id: OrderId(id), order };
            let mut report = OrderReport::confirmed(None, open, BlockInfo::default());
            report.status = status;
            report
        };
        let (open, filled) = (report(2, OrderStatus::Open), report(1, OrderStatus::Filled));
        assert_eq!(join(vec![open, report(1, OrderStatus::Open)], vec![filled]), [open, filled]);
    }
}
