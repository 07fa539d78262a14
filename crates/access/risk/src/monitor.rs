//! Answers for many callers at a bounded cost to the replicas, and keeps the last hour's totals.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use client::{At, Client};
use serde::Serialize;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use utoipa::ToSchema;
use wire::*;

use crate::scenario::prices;
use crate::{Cap, VenueCopy};

const SAMPLE_EVERY: Duration = Duration::from_secs(5);
const SAMPLES_KEPT: Span = Span::hours(1);
/// A copy is used for this many times as long as it took to fetch. So however many ask, a
/// follower spends under a tenth of its time on copies.
const REUSE_FACTOR: u32 = 10;
/// A fetch that took longer than its size explains was waiting, as through an outage. That cost no
/// follower anything, and must not keep an old copy in use.
const FETCH_START_MAX: Duration = Duration::from_millis(100);
const FETCH_BYTES_PER_SECOND_MIN: f64 = 40e6;

pub struct Monitor {
    client: Client,
    samples: parking_lot::Mutex<VecDeque<Sample>>,
    fetched: Arc<Mutex<Fetched>>,
}

#[derive(Default)]
struct Fetched {
    copy: Option<Arc<VenueCopy>>,
    /// When a fetch last failed, and why.
    failure: Option<(Instant, String)>,
}

/// The venue's totals at one moment.
#[derive(Clone, Copy, Debug, Serialize, ToSchema)]
pub struct Sample {
    pub stamp: Stamp,
    pub fund_value: Usd,
    pub deficit: Usd,
    pub in_breach: u64,
    /// Since founding.
    pub breaches: u64,
    pub stale_prices: u64,
    pub suspect_prices: u64,
}

impl Monitor {
    /// Starts sampling, for as long as the runtime lasts.
    pub fn start(client: Client) -> Arc<Self> {
        let (samples, fetched) = Default::default();
        let monitor = Arc::new(Self { client, samples, fetched });
        let sampler = monitor.clone();
        tokio::spawn(async move {
            loop {
                // While the venue is silent, the samples have a gap.
                _ = tokio::join!(sampler.sample(), sleep(SAMPLE_EVERY));
            }
        });
        monitor
    }

    /// The last hour, oldest first.
    pub fn samples(&self) -> Vec<Sample> {
        self.samples.lock().iter().copied().collect()
    }

    pub async fn caps(&self) -> client::Result<At<Vec<Cap>>> {
        crate::caps(self.client.venue()).await
    }

    /// The recent copy, or else a new one. It is fetched even if its caller hangs up.
    /// Those who wait for a fetch share its failure.
    pub async fn copy(self: Arc<Self>) -> client::Result<Arc<VenueCopy>> {
        let (asked, mut fetched) = (Instant::now(), self.fetched.clone().lock_owned().await);
        match &*fetched {
            Fetched { copy: Some(copy), .. } => return Ok(copy.clone()),
            Fetched { failure: Some((at, why)), .. } if *at > asked => {
                return Err(Refusal::unavailable(why).into());
            }
            _ => {}
        }
        let fetch = async move {
            let (began, loaded) = (Instant::now(), VenueCopy::fetch(&self.client).await);
            fetched.failure = loaded.as_ref().err().map(|it| (Instant::now(), it.to_string()));
            let copy = fetched.copy.insert(loaded?.into()).clone();
            let transfer =
                Duration::from_secs_f64(copy.state.len() as f64 / FETCH_BYTES_PER_SECOND_MIN);
            let cost = began.elapsed().min(FETCH_START_MAX + transfer);
            tokio::spawn(async move {
                sleep(REUSE_FACTOR * cost).await;
                let expired = self.fetched.lock().await.copy.take();
                spawn_blocking(|| drop(expired));
            });
            Ok(copy)
        };
        tokio::spawn(fetch).await.map_err(Refusal::unavailable)?
    }

    async fn sample(&self) -> client::Result<()> {
        let venue = self.client.venue();
        let (At { at, value: risk }, listings) = tokio::try_join!(venue.risk(), venue.listings())?;
        let doubts = || prices(&listings.value).filter_map(|(.., doubt)| doubt);
        let Risk { fund_value, deficit, in_breach, breaches, .. } = *risk;
        let mut samples = self.samples.lock();
        samples.retain(|it| at.stamp.since(it.stamp) < SAMPLES_KEPT);
        samples.push_back(Sample {
            stamp: at.stamp,
            fund_value,
            deficit,
            in_breach,
            breaches,
            stale_prices: doubts().filter(|it| *it == Doubt::Old).count() as u64,
            suspect_prices: doubts().filter(|it| matches!(it, Doubt::Suspect { .. })).count()
                as u64,
        });
        Ok(())
    }
}
