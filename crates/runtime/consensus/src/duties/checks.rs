//! The calls by which replicas find out how well each other works. Each notes its own result.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use store::Store;
use tokio::time::{Instant, timeout};

use crate::disk::folder;
use crate::leadership::{Event, Survey};
use crate::net::Traffic;
use crate::net::health::Health;
use crate::net::protocol::{Request, Response};
use crate::node::Node;
use crate::{BLOCK_BYTES_MAX, SEATS, Seat};

/// It fills two whole packets of Ethernet.
const PROBE: &[u8] = &[0; 4 << 10];

pub(crate) fn own_health(node: &Node, store: &Store) -> Health {
    let status = node.role.status().clone();
    let sits_out = node.leadership.lock().sits_out(Instant::now());
    let round_trip_micros = node.leadership.lock().round_trip_micros();
    Health {
        term: status.term,
        is_sound: status.is_sound(),
        last: folder::last(store),
        applied_term: node.role.applied_term(),
        is_appending: node.signs.is_appending(),
        awaits_floor: node.signs.awaits_floor(),
        sits_out,
        vitals: node.signs.vitals(),
        round_trip_micros,
        stalled_micros: Some(node.host.meter.usage().stalled_micros),
    }
}

/// The health of those of `seats` that answer within a silence.
pub(crate) async fn ask_all(node: &Node, seats: impl Iterator<Item = Seat>) -> Vec<(Seat, Health)> {
    let asked = seats.map(|seat| async move {
        let call = node.peers.call(seat, Traffic::Control, Request::TimedHealth);
        match timeout(node.config.tuning.silence, call).await {
            Ok(Ok(Response::TimedHealth(health, timings))) => Some((seat, health.with(*timings))),
            _ => None,
        }
    });
    join_all(asked).await.into_iter().flatten().collect()
}

pub(super) async fn survey(node: &Node, asks_reach: bool) {
    let answers = ask_all(node, node.peers.seats()).await;
    let silent =
        &Vec::from_iter(node.peers.seats().filter(|it| answers.iter().all(|a| a.0 != *it)));
    let mut better_placed = vec![];
    if asks_reach && !silent.is_empty() {
        let asked = answers.iter().map(|&(seat, _)| async move {
            let call = node.peers.call(seat, Traffic::Control, Request::Reach);
            let answer = timeout(2 * node.config.tuning.silence, call).await;
            matches!(answer, Ok(Ok(Response::Reach(peers))) if peers.iter().any(|it| silent.contains(it)))
                .then_some(seat)
        });
        better_placed.extend(join_all(asked).await.into_iter().flatten());
    }
    node.note(Event::Surveyed(Survey { answers, better_placed }));
}

/// It uses the connection where a lost probe holds up least.
pub(super) async fn probe(node: &Node, seat: Seat) {
    let answer = node.peers.call(seat, Traffic::Snapshot, Request::Probe(PROBE.into())).await;
    node.note(Event::Probed { seat, passed: matches!(answer, Ok(Response::Piece(_))) });
}

/// A peer that does not answer counts as taking a whole silence.
pub(super) async fn ping_all(node: &Node) {
    let (silence, began) = (node.config.tuning.silence, Instant::now());
    let pings = node.peers.seats().map(|seat| async move {
        let call = node.peers.call(seat, Traffic::Control, Request::Ping(Bytes::new()));
        let has_answered = matches!(timeout(silence, call).await, Ok(Ok(Response::Done)));
        let took = if has_answered { began.elapsed().min(silence) } else { silence };
        node.note(Event::Pinged { seat, took });
    });
    join_all(pings).await;
}

pub(super) async fn trial(node: &Node, seat: Seat, bytes: u32, within: Duration) {
    let request = Request::Trial { bytes, within_micros: within.as_micros() as u32 };
    if let Ok(Response::Done) = node.peers.call(seat, Traffic::Control, request).await {
        node.note(Event::PassedTrial(seat));
    }
}

/// Sends every peer that many bytes, as a leader would, and tells whether a majority had them in time.
pub(crate) async fn pass_trial(node: &Node, bytes: u32, within: Duration) -> bool {
    let load = Request::Ping(vec![0; BLOCK_BYTES_MAX.min(bytes as usize)].into());
    let calls = node.peers.seats().map(|it| node.peers.call(it, Traffic::Snapshot, load.clone()));
    let done =
        FuturesUnordered::from_iter(calls).filter(|it| ready(matches!(it, Ok(Response::Done))));
    timeout(within, done.take(SEATS / 2).count()).await == Ok(SEATS / 2)
}
