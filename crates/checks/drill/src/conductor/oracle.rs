//! The drill's price feed: still while loading, then the scenario's moves with a little wandering.

use std::sync::Arc;
use std::time::Duration;

use client::{Client, FeedItem, Ledger};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;
use wire::*;

use crate::Result;
use crate::caller::Caller;
use crate::measure::Watch;
use crate::scenario::{Breach, Scenario};
use crate::sender::Metronome;
use crate::units::plain;

/// How often prices are repeated before and after the measured time.
const REPEAT_EVERY: Duration = Duration::from_millis(500);
/// A feed that is heard from within this long belongs to somebody else.
const OVERHEARD_WITHIN: Duration = Duration::from_secs(3);
/// The largest step of a price, of a price that must hold, and how much of its distance from the
/// planned path a price keeps at each step. So it stays within 20 steps of that path.
const STEP: f64 = 0.000_2;
const STEP_STEADY: f64 = 0.000_01;
const PULL: f64 = 0.95;

pub struct Oracle {
    start: watch::Sender<Option<Instant>>,
    _reporting: AbortOnDropHandle<()>,
}

/// Who reports, and to whom.
pub struct Cast {
    pub venue: Ledger,
    pub reporters: Vec<SecretKey>,
    pub caller: Caller,
    pub watch: Arc<Mutex<Watch>>,
}

struct Prices {
    scenario: Scenario,
    cast: Cast,
    markets: Vec<Walk>,
    assets: Vec<(LedgerId, Walk)>,
    breaches: Vec<(MarketId, Breach)>,
    random: SmallRng,
}

struct Walk {
    first: f64,
    step: f64,
    strayed: f64,
}

/// Whether the venue's prices are moving without the drill.
pub async fn is_reported(client: &Client) -> Result<bool> {
    let mut prices = client.venue().feed(Topic::Prices);
    prices.next().await?;
    Ok(matches!(timeout(OVERHEARD_WITHIN, prices.next()).await, Ok(Ok(FeedItem::Update { .. }))))
}

impl Oracle {
    /// Reports every listed price, starting from its last mark if it has one.
    pub async fn start(
        scenario: &Scenario,
        breach_markets: &[MarketId],
        cast: Cast,
    ) -> Result<Self> {
        let Listings { markets, assets, .. } = cast.venue.listings().await?.value;
        let walk = |known: Option<Price>, fresh: f64, steady: bool| Walk {
            first: known.map_or(fresh, |price| plain(price.wide())),
            step: if steady { STEP_STEADY } else { STEP },
            strayed: 0.0,
        };
        let market = |listed: &ListedMarket| {
            let fresh = 100.0 + f64::from(listed.market.id.0 % 20) * 95.0;
            walk(listed.mark, fresh, breach_markets.contains(&listed.market.id))
        };
        let asset = |listed: &ListedAsset| {
            let stable = listed.asset.conversion_fee == Rate::ZERO;
            let fresh = if stable { 1.0 } else { 2_000.0 / f64::from(listed.asset.id.0.max(1)) };
            (listed.asset.ledger, walk(listed.price, fresh, stable))
        };
        let feed = Prices {
            markets: markets.iter().map(market).collect(),
            assets: assets.iter().map(asset).collect(),
            breaches: breach_markets.iter().copied().zip(scenario.breaches()).collect(),
            random: SmallRng::seed_from_u64(scenario.seed),
            scenario: scenario.clone(),
            cast,
        };
        let (start, started) = watch::channel(None);
        Ok(Self { start, _reporting: AbortOnDropHandle::new(tokio::spawn(feed.run(started))) })
    }

    pub fn begin(&self, start: Instant) {
        self.start.send_replace(Some(start));
    }
}

impl Prices {
    async fn run(mut self, started: watch::Receiver<Option<Instant>>) {
        let start = loop {
            self.report(None);
            let next = Instant::now() + REPEAT_EVERY;
            sleep(REPEAT_EVERY / 2).await;
            if let Some(start) = started.borrow().filter(|start| *start <= next) {
                break start;
            }
        };
        let mut last = None;
        for due in self.updates() {
            sleep_until(start + due).await;
            self.wander();
            last = Some(due);
            self.report(last);
        }
        sleep_until(start + self.scenario.duration).await;
        loop {
            self.report(last);
            sleep(REPEAT_EVERY).await;
        }
    }

    /// When prices are updated: at the scenario's rate, and at both ends of each breach.
    fn updates(&self) -> Vec<Duration> {
        let mut updates = vec![];
        for it in self.scenario.stretches().iter().filter(|it| it.traffic.price_updates_per_s > 0.0)
        {
            let mut beats = Metronome::new(it.from, it.until, it.traffic.price_updates_per_s, 0.0);
            updates.extend(std::iter::from_fn(|| beats.take(it.until)));
            let ends = self.breaches.iter().flat_map(|(_, breach)| [breach.at, breach.until]);
            updates.extend(ends.filter(|end| (it.from..=it.until).contains(end)));
        }
        updates.sort();
        updates.dedup_by(|later, earlier| *later - *earlier < Duration::from_micros(10));
        updates
    }

    fn wander(&mut self) {
        for walk in self.markets.iter_mut().chain(self.assets.iter_mut().map(|(_, walk)| walk)) {
            walk.strayed = PULL * walk.strayed + walk.step * self.random.random_range(-1.0..1.0);
        }
    }

    /// Sends every reporter's prices for `time`, or for before the start, without waiting.
    fn report(&self, time: Option<Duration>) {
        let action = self.prices(time);
        for reporter in self.cast.reporters.clone() {
            let (Cast { venue, caller, watch, .. }, action) = (&self.cast, action.clone());
            let (venue, caller, watch) = (venue.clone(), caller.clone(), watch.clone());
            tokio::spawn(async move {
                let receipt = caller.submit(&venue, venue.sign(&reporter, action).await?).await?;
                time.inspect(|due| watch.lock().causes.reported(receipt.block, *due));
                Ok::<_, client::Error>(())
            });
        }
    }

    fn prices(&self, time: Option<Duration>) -> Action {
        let price = |walk: &Walk, factor: &dyn Fn(Duration) -> f64| {
            let price = walk.first * (1.0 + walk.strayed) * time.map_or(1.0, factor);
            Price((price * MICRO as f64).round() as u64).clamp(Price(1), Price::MAX)
        };
        let markets = (0..).map(MarketId).zip(&self.markets).map(|(market, walk)| {
            let price = match self.breaches.iter().find(|(id, _)| *id == market) {
                Some((_, breach)) => price(walk, &|time| breach.factor(time)),
                None => price(walk, &|time| self.scenario.market_factor(market.index(), time)),
            };
            MarketPrice { market, price }
        });
        let assets =
            (0..).map(AssetId).zip(&self.assets).map(|(asset, (ledger, walk))| AssetPrice {
                asset,
                price: price(walk, &|time| self.scenario.asset_factor(*ledger, time)),
            });
        Action::Report { markets: markets.collect(), assets: assets.collect() }
    }
}
