//! Serves a ledger's feeds, so that its replicas' work does not grow with the subscribers.
//!
//! It reads every block's events from two replicas, and publishes whichever copy comes first. A replica
//! that lags is replaced, and no subscriber notices. It stores nothing, and signs only its greeting.

mod hubs;
mod metrics;
mod session;
mod snapshots;

use std::net::IpAddr;
use std::sync::Arc;

use client::{Client, EventStreams};
use feeds::{Activity, Merger, Verdict};
use host::Host;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;
use wire::stream::BlockEvents;
use wire::{Deployment, LedgerId, Refusal, SecretKey, ServerInfo};

use self::hubs::{OTHER_THREADS, Others, Place};
use self::metrics::Metrics;
use self::snapshots::Snapshots;
use crate::serve::feeds::Feeds;
use crate::serve::{Listening, listen};
use crate::{Error, Options, monitor, standby};

#[derive(Clone)]
pub struct Config {
    pub deployment: Arc<Deployment>,
    pub ledger: LedgerId,
    /// The secret of one of the feed servers that the deployment lists for this ledger.
    pub identity: SecretKey,
    /// Listen on this interface, whatever the listed addresses name.
    pub bind: Option<IpAddr>,
    pub connections_max: usize,
}

impl Config {
    fn own(&self) -> Result<(usize, ServerInfo), Refusal> {
        let (identity, name) = (self.identity.public(), &self.deployment.ledger(self.ledger)?.name);
        let mut listed =
            self.deployment.servers_of(self.ledger).feed_servers.into_iter().enumerate();
        listed.find(|(_, it)| it.identity == identity).ok_or_else(|| {
            Refusal::invalid(format_args!(
                "the list of servers beside the deployment file has no feed server of {name} with \
                 the identity {identity}"
            ))
        })
    }
}

/// Runs a feed server until it is dropped, which is safe at any time, or cannot go on.
pub async fn run(host: Host, config: Config) -> Error {
    let mut tasks = JoinSet::new();
    if let Err(error) = start(host, config, &mut tasks).await {
        return error;
    }
    let ended = tasks.join_next().await;
    Error::Stopped { reason: format!("a task has ended: {ended:?}") }
}

async fn start(host: Host, config: Config, tasks: &mut JoinSet<()>) -> Result<(), Error> {
    let (number, own) = config.own()?;
    let Config { deployment, ledger, identity, bind, connections_max } = config;
    let client = Client::new(host.clone(), deployment.clone());
    let options = Options { bind, connections_max, ..Options::default() };
    let config = standby::config_for_execution(deployment, ledger, identity, Default::default());
    let (config, ledger) = (crate::Config { options, ..config }, &client.ledgers()[ledger.index()]);

    let serving = host.threads.runtime("feeds");
    let (net, address) = (host.net.clone(), config.binding(&own.client_address));
    let clients = serving.spawn(async move { net.listen(&address).await });
    let clients = clients.await.map_err(std::io::Error::from)??;
    let monitors = host.net.listen(&config.binding(&own.metrics_address)).await?;

    let metrics = Arc::new(Metrics::new());
    let snapshots = Snapshots::start(ledger, metrics.follower_snapshots.clone(), tasks);
    let (protocol, gauge) = (config.deployment.protocol, metrics.serving.feeds.clone());
    let (mut places, activity) = (vec![], Arc::<Activity>::default());
    let mut new_hub = |runtime: &tokio::runtime::Handle| {
        let mut feeds = Feeds::new(snapshots.clone(), ledger.clone(), protocol, gauge.clone());
        feeds.hub.consult(activity.clone());
        places.push(Arc::new(Place { feeds: feeds.entrance(), runtime: runtime.clone() }));
        feeds
    };
    let (feeds, mut others) = (new_hub(&serving), Others::default());
    for name in OTHER_THREADS.into_iter().take(host.threads.parallelism() - 1) {
        let runtime = host.threads.runtime(name);
        others.start(new_hub(&runtime), &runtime, tasks);
    }
    let listening = Listening::new(&host, &config, &own.client_address, metrics.serving.clone());
    let origin = config.origin();
    let session = move |accepted| {
        let place = hubs::choose(&places);
        let session = session::run(accepted, origin, number, place.feeds.clone());
        let session = AbortOnDropHandle::new(place.runtime.spawn(session));
        async move {
            _ = session.await;
            drop(place);
        }
    };
    tasks.spawn_on(listen(clients, listening, session), &serving);

    let (ledger, counted) = (ledger.clone(), metrics.clone());
    let serve = async move {
        let streams = ledger.event_streams(config.identity).expect("it uses no gateway");
        let merger = Merger::default();
        FeedServer { feeds, others, activity, streams, merger, metrics: counted }.serve().await
    };
    tasks.spawn_on(serve, &serving);
    let scrape = move || std::future::ready(metrics.render());
    tasks.spawn(monitor::server::serve(monitors, Default::default(), scrape));
    Ok(())
}

struct FeedServer {
    feeds: Feeds,
    others: Others,
    activity: Arc<Activity>,
    streams: EventStreams,
    merger: Merger,
    metrics: Arc<Metrics>,
}

impl FeedServer {
    async fn serve(mut self) {
        let window = self.feeds.hub.window();
        loop {
            let after = window.borrow().newest().map(|it| it.at.number);
            tokio::select! {
                biased;
                (seat, block) = self.streams.next(after) => {
                    let verdict = self.merger.judge(&window.borrow(), &block);
                    self.take(seat, block, verdict);
                }
                () = self.feeds.take_turn() => {}
            }
            self.metrics.observe(&window.borrow(), &self.streams);
        }
    }

    fn take(&mut self, seat: usize, block: BlockEvents, verdict: Verdict) {
        match verdict {
            Verdict::Publish => {
                self.metrics.first_copies[seat].inc();
                self.activity.note(&block);
                self.others.tell(Ok(&block));
                self.feeds.publish(block);
            }
            Verdict::Known => {}
            Verdict::Stray => self.streams.reject(seat),
            Verdict::Conflict => {
                let replicas = Vec::from_iter(self.streams.sources());
                tracing::error!(block = block.at.number, ?replicas, "two replicas' events differ");
                self.metrics.conflicts.inc();
                let refusal = Refusal::unavailable("two replicas' events differ");
                self.others.tell(Err(&refusal));
                self.feeds.hub.clear(&refusal);
                self.streams.reject_all();
            }
        }
    }
}
