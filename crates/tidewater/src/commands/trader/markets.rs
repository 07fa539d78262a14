//! Commands that read the markets: `markets`, `book` and `trades`.

use wire::{Doubt, Level, ListedAsset, ListedMarket, MarketStatus, Price, Trade};

use super::Labels;
use super::show::{percent, word};
use crate::failure::Outcome;
use crate::output::{Output, or_dash, table};
use crate::target::Target;

/// List the markets and the collateral assets, with their prices and terms
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater markets")]
pub struct Markets {
    #[command(flatten)]
    target: Target,
}

impl Markets {
    pub async fn run(self, output: Output) -> Outcome {
        let client = self.target.connect()?;
        let listings = client.venue().listings().await?.value;
        let price = |price: Option<Price>, doubt: Option<Doubt>| match doubt {
            Some(doubt) => format!("{} ({doubt})", or_dash(price)),
            None => or_dash(price),
        };
        let market = |listed: &ListedMarket| {
            let ListedMarket { market, mark, open_interest, funding_rate, status, doubt, .. } =
                listed;
            [
                market.name.clone(),
                word(status),
                price(*mark, doubt.filter(|_| *status != MarketStatus::Delisted)),
                market.tick.to_string(),
                market.lot.to_string(),
                format!(
                    "{} / {}",
                    percent(market.initial_margin),
                    percent(market.maintenance_margin)
                ),
                format!("{} / {}", percent(market.taker_fee), percent(market.maker_fee)),
                percent(*funding_rate),
                open_interest.to_string(),
            ]
        };
        let asset = |ListedAsset { asset, price: dollars, doubt, .. }: &_| {
            let ledger = or_dash(client.ledger(asset.ledger).ok().map(|it| it.name()));
            [
                asset.name.clone(),
                price(*dollars, *doubt),
                ledger,
                percent(asset.haircut),
                percent(asset.conversion_fee),
            ]
        };
        let markets = table(
            [
                "MARKET",
                "STATUS",
                "MARK",
                "TICK",
                "LOT",
                "INITIAL / MAINT.",
                "TAKER / MAKER",
                "FUNDING, 8H",
                "OPEN INTEREST",
            ],
            listings.markets.iter().map(market),
        );
        let assets = table(
            ["ASSET", "PRICE", "LEDGER", "HAIRCUT", "CONVERSION FEE"],
            listings.assets.iter().map(asset),
        );
        let tier = |tier: &wire::FeeTier| {
            [tier.volume.to_string(), percent(tier.taker_fee), percent(tier.maker_fee)]
        };
        let mut sections = vec![markets, assets];
        if !listings.fee_tiers.is_empty() {
            let headings = ["FEE TIER FROM VOLUME", "TAKER", "MAKER"];
            sections.push(table(headings, listings.fee_tiers.iter().map(tier)));
        }
        output.show(&listings, sections.join("\n\n"))
    }
}

/// Show the best prices in one market
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater book BTC --depth 3")]
pub struct Book {
    /// The market's name
    market: String,
    /// How many prices on each side
    #[arg(long, value_name = "N", default_value_t = 10)]
    depth: u32,
    #[command(flatten)]
    target: Target,
}

impl Book {
    pub async fn run(self, output: Output) -> Outcome {
        let client = self.target.connect()?;
        let market = Labels::market(&client, &self.market).await?;
        let book = client.venue().book(market, self.depth).await?.value;
        let row = |side: &str, Level { price, size }: &Level| {
            [side.into(), price.to_string(), size.to_string()]
        };
        let asks = book.asks.iter().rev().map(|level| row("ask", level));
        let rows = asks.chain(book.bids.iter().map(|level| row("bid", level)));
        output.show(&book, table(["SIDE", "PRICE", "SIZE"], rows))
    }
}

/// Show the latest trades in one market, newest last
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater trades BTC")]
pub struct Trades {
    /// The market's name
    market: String,
    #[command(flatten)]
    target: Target,
}

impl Trades {
    pub async fn run(self, output: Output) -> Outcome {
        let client = self.target.connect()?;
        let market = Labels::market(&client, &self.market).await?;
        let trades = client.venue().trades(market).await?.value;
        let row = |Trade { stamp, side, price, size, kind, .. }: &_| {
            [super::show::time(*stamp), word(side), price.to_string(), size.to_string(), word(kind)]
        };
        output.show(
            &trades,
            table(["TIME", "TAKER", "PRICE", "SIZE", "KIND"], trades.iter().map(row)),
        )
    }
}
