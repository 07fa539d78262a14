//! Carries proofs between ledgers.
//!
//! A relay holds no keys and no state, and knows nothing of what messages mean. It needs only the
//! public deployment file, and any number may run at once. Each lane has its own connections to
//! both ledgers, so a seizure never waits behind a queue of releases. With many links, it carries
//! those that need it.

mod carrier;
mod choice;
mod freeze;
mod link;
mod merge;
mod metrics;
mod once;
mod precedence;
mod recent;
mod spare;
mod window;

use std::sync::Arc;
use std::time::Duration;

use client::{Client, Endpoint};
use futures::stream::BoxStream;
use host::Host;
use tokio::time::{sleep, timeout};
use wire::{Deployment, LedgerId, Proof};

use crate::choice::Choice;
use crate::link::Link;

pub use client::Route;
pub use metrics::Metrics;
pub use once::{Carried, Trip, once};

/// A relay with no more links than this always carries them, and so needs no word from the venue.
const FEW_LINKS: usize = 3;
/// How many times a relay asks for the venue's report in the time that a link takes to go stale.
const REPORTS_BEFORE_STALE: u32 = 10;

/// The proofs of one route, in order.
pub type ProofStream = BoxStream<'static, Proof>;

/// What proofs pass through on their way to being delivered. Drills and the simulator use it to
/// delay, lose or alter them. It is called again whenever a route restarts from its receiver's
/// cursor, and runs that wait while it takes none are merged into longer ones.
pub type Passage = Arc<dyn Fn(Route, ProofStream) -> ProofStream + Send + Sync>;

#[derive(Clone)]
pub struct Config {
    pub deployment: Arc<Deployment>,
    /// Reach the ledgers through this gateway rather than at their replicas.
    pub gateway: Option<Endpoint>,
    /// The collateral ledgers whose links to serve, in both directions.
    pub ledgers: Vec<LedgerId>,
    pub passage: Passage,
    pub metrics: Metrics,
}

impl Config {
    /// An honest relay for every link.
    pub fn new(deployment: impl Into<Arc<Deployment>>) -> Self {
        let deployment = deployment.into();
        let ledgers = deployment.peers_of(LedgerId::VENUE).collect();
        let (passage, metrics): (Passage, _) = (Arc::new(|_, proofs| proofs), Metrics::default());
        Self { deployment, gateway: None, ledgers, passage, metrics }
    }

    /// Every lane that this relay serves.
    pub fn routes(&self) -> impl Iterator<Item = Route> {
        self.ledgers.iter().copied().flat_map(Route::of_link)
    }
}

/// Relays until it is dropped. It fails only at the start, if it is given an unknown ledger.
pub async fn run(host: Host, config: Config) -> client::Result<()> {
    let options = client::Options { gateway: config.gateway.clone(), ..Default::default() };
    let client = Client::with_options(host.clone(), config.deployment.clone(), options);
    let precedence = precedence::Precedence::new(&config.deployment.protocol);
    let onward = config.passage.clone();
    let passage: Passage =
        Arc::new(move |route, proofs| onward(route, precedence.over(route, proofs)));
    let mut links = vec![];
    for ledger in &config.ledgers {
        links.push(Link::new(&client, *ledger, &passage, &config.metrics)?);
    }
    let protocol = &config.deployment.protocol;
    let mut choice = Choice::new(&config.ledgers, protocol, host.random.clone());
    let gap = Duration::from(protocol.stale_after) / REPORTS_BEFORE_STALE;
    if links.len() <= FEW_LINKS {
        links.iter_mut().for_each(|link| link.set_carried(true));
        std::future::pending::<()>().await;
    }
    loop {
        let report = timeout(gap * REPORTS_BEFORE_STALE, client.venue().link_relays()).await;
        for link in &mut links {
            if link.is_often_first() {
                choice.note_news(link.ledger);
            }
        }
        match report {
            Ok(Ok(report)) => choice.revise(&report),
            Ok(Err(error)) => tracing::warn!(code = error.code(), "{error}"),
            Err(_) => client.venue().connection().await.close(),
        }
        links.iter_mut().for_each(|link| link.set_carried(choice.carries(link.ledger)));
        sleep(gap / 2 + gap * host.random.range(0..100) as u32 / 100).await;
    }
}
