//! A hostile relay. Unlike an honest one it sends whatever it likes, and no refusal slows it down.

use std::time::Duration;

use client::{Client, Ledger};
use futures::StreamExt;
use futures::stream::{self, FuturesUnordered};
use host::Host;
use relay::{ProofStream, Route};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use wire::stream::{Request, Response};
use wire::{ProofFault, Refusal};

use crate::Hostility;
use crate::mischief::mischief;

const IN_FLIGHT_MAX: usize = 64;
/// Once it has lost the receiver's place for this long, it looks it up again.
const LOST_MAX: Duration = Duration::from_secs(1);
const RESTART_PAUSE: Duration = Duration::from_millis(50);

/// Misbehaves on every lane of `config` until it is dropped. Like [`relay::run`], it uses only
/// `host`, and fails only if it is given an unknown ledger.
pub async fn run_hostile(
    host: Host,
    config: relay::Config,
    hostility: Hostility,
) -> client::Result<()> {
    let options = client::Options { gateway: config.gateway.clone(), ..Default::default() };
    let client = Client::with_options(host.clone(), config.deployment.clone(), options);
    let mut lanes = JoinSet::new();
    for route in config.routes() {
        let source = client.ledger(route.source)?.follower();
        let destination = client.ledger(route.destination)?.separate();
        let (random, passage) = (host.random.clone(), config.passage.clone());
        lanes.spawn(async move {
            loop {
                if let Some(proofs) = from_cursor(route, &source, &destination).await {
                    let proofs = passage(route, mischief(hostility, route, random.clone(), proofs));
                    push(&destination, proofs).await;
                }
                sleep(RESTART_PAUSE).await;
            }
        });
    }
    lanes.join_all().await;
    Ok(())
}

async fn from_cursor(route: Route, source: &Ledger, destination: &Ledger) -> Option<ProofStream> {
    let cursor = destination.cursor(route.source, route.lane).await.ok()?;
    let proofs = source.proofs(route.destination, route.lane, cursor);
    Some(stream::unfold(proofs, async |mut it| Some((it.next().await.ok()?, it))).boxed())
}

/// Delivers until the connection ends, or the receiver is found to be elsewhere.
async fn push(destination: &Ledger, mut proofs: ProofStream) {
    let (connection, began) = (destination.connection().await, Instant::now());
    let mut in_flight = FuturesUnordered::new();
    loop {
        tokio::select! {
            proof = proofs.next(), if in_flight.len() < IN_FLIGHT_MAX => match proof {
                Some(proof) => in_flight.push(connection.call(&Request::Deliver(proof))),
                None => return,
            },
            Some(answer) = in_flight.next() => match answer {
                None | Some(Response::Refused(Refusal::NotLeader { .. })) => return connection.close(),
                Some(Response::Refused(Refusal::BadProof { fault: ProofFault::Gap }))
                    if began.elapsed() > LOST_MAX => return,
                _ => {}
            },
        }
    }
}
