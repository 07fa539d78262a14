//! Carries proofs between ledgers.
//!
//! A relay holds no keys and no state, and knows nothing of what messages mean. It needs only the
//! public deployment file, and any number may run at once. Each lane has its own connections to
//! both ledgers, so a seizure never waits behind a queue of releases.

mod carrier;
mod freeze;
mod merge;
mod metrics;
mod once;
mod precedence;
mod recent;
mod spare;
mod window;

use std::sync::Arc;

use client::{Client, Endpoint};
use futures::stream::BoxStream;
use host::Host;
use tokio::task::JoinSet;
use wire::{Deployment, LedgerId, Proof};

pub use client::Route;
pub use metrics::Metrics;
pub use once::{Carried, Trip, once};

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
    let mut carriers = JoinSet::new();
    let precedence = precedence::Precedence::new(&config.deployment.protocol);
    let onward = config.passage.clone();
    let passage: Passage =
        Arc::new(move |route, proofs| onward(route, precedence.over(route, proofs)));
    for route in config.routes() {
        let (random, counts) = (host.random.clone(), config.metrics.of(&client, route)?);
        let carrier = carrier::Carrier::new(&client, route, passage.clone(), random, counts)?;
        carriers.spawn(carrier.run());
    }
    carriers.join_all().await;
    Ok(())
}
