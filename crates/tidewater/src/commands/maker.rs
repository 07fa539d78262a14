//! `tidewater maker`: something to trade against on a local cluster. It mints what it needs.

use std::time::Duration;

use client::Trader;
use cluster::{Site, keys};
use wire::*;

use crate::failure::{Failure, Outcome};
use crate::output::Output;
use crate::service::until_stopped;
use crate::target::Target;

const REQUOTE_EVERY: Duration = Duration::from_millis(500);
/// Each side has this many quotes, each [`STEP`] further from the mark and worth [`QUOTE`].
const LEVELS: i128 = 5;
const STEP: Rate = Rate(500);
const QUOTE: Usd = Usd::whole(100_000);
/// A cancel and both sides' quotes, which go in one command so that no book is seen empty.
const PER_MARKET: usize = 1 + 2 * LEVELS as usize;
/// It locks this much of the first asset whenever less than a tenth of that is left.
const COLLATERAL: Amount = Amount::whole(100_000_000);
/// Under the supply cap, its lock and its reserve take two thirds of this. The rest is for traders.
const ROOM: Amount = Amount(3 * COLLATERAL.0);
/// What it gives an empty insurance fund, so that gains can be paid from the start.
const INSURANCE: Amount = Amount::whole(1_000_000);

/// Quote both sides of every market with play money, on a cluster that `up` founded
#[derive(clap::Args)]
#[command(after_help = "`up` runs one unless told not to.\n\nExample:\n  tidewater maker")]
pub struct Maker {
    #[command(flatten)]
    target: Target,
}

struct Desk {
    maker: Trader,
    issuer: Trader,
    operators: Vec<SecretKey>,
    asset: AssetId,
}

impl Maker {
    pub async fn run(self, _: Output) -> Outcome {
        let client = self.target.connect()?;
        let site = Site::open(self.target.deployment.folder())?;
        let asset = site.deployment().assets.first();
        let asset =
            asset.ok_or_else(|| Failure::bad_input("bad_config", "there is no asset to lock"))?;
        let issuer = client.trader(site.issuer(&asset.name)?);
        let path = site.folder().join("keys/maker.key");
        let key = if path.exists() { keys::read(&path)? } else { keys::create(&path)? };
        let operators = site.operators(LedgerId::VENUE)?;
        let desk = Desk { maker: client.trader(key), issuer, operators, asset: asset.id };
        until_stopped(async {
            loop {
                if let Err(error) = desk.requote().await {
                    tracing::warn!(code = error.code(), "{error}");
                }
                tokio::time::sleep(REQUOTE_EVERY).await;
            }
        })
        .await
    }
}

impl Desk {
    async fn requote(&self) -> client::Result<()> {
        self.stay_funded().await?;
        let listings = self.maker.client().direct().venue().listings().await?.value;
        self.maker.client().adopt_names(&(&listings).into());
        let mut instructions = vec![];
        for ListedMarket { market, mark, .. } in listings.markets.iter().filter(|it| it.fresh) {
            let quotes = mark.iter().flat_map(|mark| quotes(market, *mark));
            instructions.push(Instruction::CancelAll { market: Some(market.id) });
            instructions.extend(quotes.map(|order| Instruction::Place { order }));
        }
        for batch in instructions.chunks(INSTRUCTIONS_MAX / PER_MARKET * PER_MARKET) {
            self.maker.trade(batch.to_vec()).await?;
        }
        Ok(())
    }

    async fn stay_funded(&self) -> client::Result<()> {
        let home = self.maker.client().home_of(self.asset).await?;
        let client::At { at, value: holdings } = home.holdings(self.maker.key()).await?;
        let protocol = self.maker.client().deployment().protocol;
        let lasting = |lien: &&Lien| at.height.until(lien.expiry) > 2 * protocol.backing_window();
        let locked: Amount = holdings.liens.iter().filter(lasting).map(|lien| lien.remaining).sum();
        if locked.0 < COLLATERAL.0 / 10 {
            self.make_room().await?;
            if home.supply().await?.value.iter().all(|supply| supply.pool == Amount::ZERO) {
                self.issuer.mint(self.asset, self.maker.key(), INSURANCE).await?;
                self.maker.fund_pool(self.asset, INSURANCE).await?;
            }
            self.issuer.mint(self.asset, self.maker.key(), COLLATERAL).await?;
            self.maker.lock(self.asset, COLLATERAL, LIEN_LIFE_MAX).await?;
        }
        Ok(())
    }

    /// Has the operators raise the asset's supply cap, until it has [`ROOM`].
    async fn make_room(&self) -> client::Result<()> {
        let venue = self.maker.client().venue();
        let AssetRisk { asset, supply_cap, room, .. } =
            venue.risk().await?.value.assets[self.asset.index()];
        if room < ROOM {
            let raise = Operation::SetSupplyCap { asset, cap: supply_cap + ROOM - room };
            venue.submit(venue.sign_operation(&self.operators, raise).await?).await?.outcome?;
        }
        Ok(())
    }
}

fn quotes(market: &Market, mark: Price) -> impl Iterator<Item = NewOrder> {
    let (tick, lot) = (market.tick.wide(), market.lot.wide());
    let lots = (QUOTE.0 * MICRO / mark.wide().max(1) / lot).clamp(1, Size::MAX.wide() / lot);
    let step = (mark.wide() * STEP.wide() / MICRO / tick).max(1);
    let quote = move |side, ticks: i128| {
        let price = Price(((mark.wide() / tick + ticks) * tick).try_into().ok()?);
        Some(NewOrder::new(market.id, side, Size((lots * lot) as i64), OrderKind::Limit { price }))
    };
    (1..=LEVELS)
        .flat_map(move |level| [quote(Side::Buy, -level * step), quote(Side::Sell, level * step)])
        .flatten()
}
