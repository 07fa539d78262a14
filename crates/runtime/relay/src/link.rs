//! One link's carriers, which run only while the relay carries it.

use client::{Client, Ledger};
use tokio::task::JoinSet;
use wire::LedgerId;

use crate::carrier::Carrier;
use crate::metrics::{Counts, Metrics};
use crate::{Passage, Route};

/// What is kept of the recent counts each time that they are read.
const DECAY: f64 = 0.8;

pub(crate) struct Link {
    pub ledger: LedgerId,
    lanes: Vec<Lane>,
    passage: Passage,
    carriers: JoinSet<()>,
    /// How many proofs it had brought first, and how many not, when last asked.
    deliveries: [u64; 2],
    /// The same, with older ones counted less.
    recent: [f64; 2],
}

struct Lane {
    route: Route,
    source: Ledger,
    destination: Ledger,
    counts: Counts,
}

impl Link {
    pub fn new(
        client: &Client,
        ledger: LedgerId,
        passage: &Passage,
        metrics: &Metrics,
    ) -> client::Result<Self> {
        let lane = |route: Route| {
            let (source, destination) =
                (client.ledger(route.source)?, client.ledger(route.destination)?);
            let counts = metrics.of(client, route)?;
            Ok(Lane { route, source: source.clone(), destination: destination.clone(), counts })
        };
        let lanes = Route::of_link(ledger).map(lane).collect::<client::Result<_>>()?;
        let (carriers, deliveries, recent) = Default::default();
        Ok(Self { ledger, lanes, passage: passage.clone(), carriers, deliveries, recent })
    }

    pub fn set_carried(&mut self, is_carried: bool) {
        if !is_carried {
            self.carriers = JoinSet::new();
        } else if self.carriers.is_empty() {
            for Lane { route, source, destination, counts } in &self.lanes {
                let (ends, passage) = ([source, destination], self.passage.clone());
                self.carriers.spawn(Carrier::new(ends, *route, passage, counts.clone()).run());
            }
        }
    }

    /// Whether it has brought a proof first since the last call, and a quarter of its recent ones. Among
    /// many equal relays, each is first now and then.
    pub fn is_often_first(&mut self) -> bool {
        let count = |kind: usize| self.lanes.iter().map(|it| it.counts.deliveries()[kind]).sum();
        let (now, before): ([u64; 2], _) = ([0, 1].map(count), self.deliveries);
        self.recent = [0, 1].map(|it| self.recent[it] * DECAY + (now[it] - before[it]) as f64);
        self.deliveries = now;
        now[0] > before[0] && 3.0 * self.recent[0] >= self.recent[1]
    }
}
