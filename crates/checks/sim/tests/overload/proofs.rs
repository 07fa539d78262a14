//! P5 in simulated time: beside floods of orders and cancels, proofs land within two seconds.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout_at};
use wire::*;

use crate::rig::{ASSET, DAY, Rig, millis, simulate};
use crate::{CANCEL_ALL, LOW_BID, batches};

const PROMISED: Duration = Duration::from_secs(2);
/// Liens are locked and released this often, for this many rounds.
const ROUND: Duration = Duration::from_millis(20);
const ROUNDS: u32 = 50;

/// What one ledger committed, with when its record came.
type Committed = Vec<(Instant, Record)>;

/// Floods the venue for longer than the promise while it locks and releases liens, and requires
/// every message of that time to land within the promise. Returns the venue's events.
async fn require_proofs_in_time(rig: &Rig, traders: &[SecretKey]) -> Vec<Event> {
    let until = Instant::now() + ROUND * ROUNDS + PROMISED;
    let liens = (0..ROUNDS).map(async |round| {
        sleep(ROUND * round).await;
        let (owner, amount) = (&traders[0], Amount::whole(10));
        let lock = Action::Lock { asset: ASSET, amount, life: DAY };
        let Ok(Done::Lien { lien }) = rig.home.execute(owner, lock).await else {
            panic!("no lien")
        };
        let release = Action::Release { lien: lien.id, amount: None };
        rig.home.execute(owner, release).await.unwrap();
    });
    let floods = async {
        rig.flood(batches(&traders[1..4], 1_400, CANCEL_ALL)).await;
        rig.flood(batches(&traders[4..], 1_400, LOW_BID)).await;
    };
    let (venue, home, ..) =
        tokio::join!(follow(&rig.venue, until), follow(&rig.home, until), floods, join_all(liens));
    for (source, destination) in [(&home, &venue), (&venue, &home)] {
        let delays = delays(source, destination, until);
        assert!(delays.len() >= ROUNDS as usize, "only {} messages were sent", delays.len());
        let slowest = delays.into_iter().max().unwrap();
        assert!(slowest < PROMISED, "a proof took {slowest:?}");
    }
    venue.into_iter().flat_map(|(_, record)| record.effects.events).collect()
}

async fn follow(ledger: &client::Ledger, until: Instant) -> Committed {
    let mut records = ledger.records(ledger.overview().await.unwrap().at.number);
    let mut committed = vec![];
    while let Ok(record) = timeout_at(until, records.next()).await {
        committed.push((Instant::now(), record.unwrap()));
    }
    committed
}

/// Each message's time from commit to commit, or to the `end` if it did not land.
fn delays(source: &Committed, destination: &Committed, end: Instant) -> Vec<Duration> {
    let mut landings = BTreeMap::new();
    for (at, Record { block, effects, .. }) in destination {
        for run in effects.deliveries.iter().map(|it| &block.proofs[it.proof as usize].run) {
            landings.entry((run.lane, run.end())).or_insert(*at);
        }
    }
    let sent = source.iter().flat_map(|(at, it)| it.effects.sent.iter().map(move |it| (*at, it)));
    let delay = |(left, sent): (Instant, &Sent)| {
        let lane = sent.message.lane();
        let landing = landings.range((lane, sent.position + 1)..=(lane, u64::MAX)).next();
        landing.map_or(end, |(_, at)| *at) - left
    };
    sent.map(delay).collect()
}

#[test]
fn beside_floods_proofs_land_within_two_seconds_and_no_link_goes_stale() {
    simulate(async |rig, traders| {
        let events = require_proofs_in_time(rig, traders).await;
        let is_stale = |it: &&Event| matches!(it, Event::Bound { bound, .. } if !bound.fresh);
        assert_eq!(events.iter().find(is_stale), None);
    });
}

#[test]
fn beside_floods_proofs_behind_a_backlog_land_within_two_seconds() {
    simulate(async |rig, traders| {
        rig.stop_relay();
        rig.lock(&traders[..1], 20_000, 1, DAY).await;
        sleep(millis(100)).await;
        rig.start_relay();
        require_proofs_in_time(rig, traders).await;
    });
}
