//! One link's carriers, which run only while the relay carries it.

use client::{Client, Ledger};
use tokio::task::JoinSet;
use wire::LedgerId;

use crate::carrier::Carrier;
use crate::metrics::{Counts, Metrics};
use crate::{Passage, Route};

pub(crate) struct Link {
    pub ledger: LedgerId,
    lanes: Vec<Lane>,
    passage: Passage,
    carriers: JoinSet<()>,
    /// How many proofs it had brought first, when last asked.
    news: u64,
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
        Ok(Self { ledger, lanes, passage: passage.clone(), carriers: JoinSet::new(), news: 0 })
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

    /// Whether it has brought a proof first since the last call.
    pub fn has_brought_news(&mut self) -> bool {
        let news = self.lanes.iter().map(|lane| lane.counts.news()).sum();
        std::mem::replace(&mut self.news, news) < news
    }
}
