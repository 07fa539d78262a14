//! Faults that have befallen other systems' relays, on real ledgers. Backlogs of half a million are
//! in the relay's own tests.

use std::sync::Arc;

use cluster::{Process, keys};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use host::Host;
use relay::{ProofStream, Route};
use tokio::task::JoinSet;
use wire::*;

use crate::harness::*;

/// Runs a relay in this process that carries only the routes that are `open`, until dropped.
pub fn partial_relay(rig: &Rig, open: fn(Route) -> bool) -> JoinSet<client::Result<()>> {
    let mut config = relay::Config::new(rig.site().deployment().clone());
    config.passage = Arc::new(move |route, proofs| -> ProofStream {
        if open(route) { proofs } else { stream::pending().boxed() }
    });
    JoinSet::from_iter([relay::run(Host::real(), config)])
}

pub async fn rotate_keys(rig: &Rig, ledger: LedgerId, epoch: u32) {
    let keys = KeySet(std::array::from_fn(|seat| {
        let folder = rig.site().replica_keys(ledger, ReplicaId(seat as u8)).0;
        keys::create(&folder.join(format!("link-{epoch}.key"))).unwrap().public()
    }));
    rig.operate(ledger, Operation::RotateKeys { keys }).await.unwrap();
}

pub async fn lock_ones(trader: &client::Trader, count: usize) {
    try_join_all((0..count).map(|_| trader.lock(SALT, Amount::whole(1), DAY))).await.unwrap();
}

/// A trader with 1,000 locked for `life`, no position, and a debt of 204.41.
pub async fn debtor(rig: &Rig, name: &str, life: Span) -> (client::Trader, LienId) {
    let (maker, _) = rig.margined(&format!("{name}'s maker"), 100_000).await;
    let trader = rig.funded(name, 1_000).await;
    let lien = trader.lock(SALT, Amount::whole(1_000), life).await.unwrap().id;
    becomes(Amount::whole(1_000), || claimed(&trader)).await;
    rig.report_is_read().await;
    trade(&trader, &maker, limit(Side::Buy, 50, 100)).await;
    trade(&trader, &maker, limit(Side::Sell, 50, 96)).await;
    (trader, lien)
}

pub const DEBT: Amount = Amount(204_410_000);

#[tokio::test]
async fn overlapping_runs_apply_each_message_once() {
    let rig = Rig::start().await;
    rig.cluster.kill(RELAY);
    let alice = rig.funded("alice", 150).await;
    let cursor = |locks| Cursor { epoch: 0, applied: VERSION_MESSAGES + locks };
    let mut runs = vec![];
    for (locks, applied) in [(100, 0), (50, 49)] {
        lock_ones(&alice, locks).await;
        let newest = async || {
            let from = cursor(applied);
            rig.ledger(SALTMARSH).proofs(VENUE, URGENT_LANE, from).next().await.unwrap()
        };
        becomes(cursor(100 + 50 * runs.len() as u64).applied, async || newest().await.run.end())
            .await;
        runs.push(newest().await);
    }
    for (run, applied, is_news) in
        [(0, 100, true), (1, 150, true), (0, 150, false), (1, 150, false)]
    {
        let answer = rig.client.venue().deliver(runs[run].clone()).await;
        assert_eq!(answer, Ok(Delivered { cursor: cursor(applied), is_news }));
        becomes(Amount::whole(applied), || claimed(&alice)).await;
    }
    rig.finish().await;
}

#[tokio::test]
async fn a_release_that_overtakes_a_seizure_never_frees_what_is_owed() {
    let rig = Rig::steady(lasting_links).await;
    let (trader, lien) = debtor(&rig, "debtor", DAY).await;
    rig.cluster.kill(RELAY);
    let _all_but_seizures =
        partial_relay(&rig, |route| route.source != VENUE || route.lane != URGENT_LANE);
    let released = trader.release(lien, None).await.unwrap();
    assert_eq!(released, Amount::whole(1_000) - DEBT);
    becomes(released, || free(&trader)).await;
    let Lien { remaining, seized, .. } = trader.holdings(SALTMARSH).await.unwrap().liens[0];
    assert_eq!((remaining, seized), (DEBT, Amount::ZERO));

    rig.cluster.start(RELAY).unwrap();
    becomes(DEBT, async || rig.ledger(SALTMARSH).supply().await.unwrap().value[0].pool).await;
    assert_eq!(free(&trader).await, released);
    rig.finish().await;
}

#[tokio::test]
async fn a_late_seizure_in_a_run_is_answered_and_the_next_one_runs() {
    let rig = Rig::with(|plan| plan.protocol.seizure_window = Span::seconds(2)).await;
    let ((in_time, _), (maker, _)) =
        (rig.margined("in time", 1_000).await, rig.margined("maker", 100_000).await);
    trade(&in_time, &maker, limit(Side::Buy, 50, 100)).await;
    let (late, _) = debtor(&rig, "late", Span::seconds(12)).await;
    rig.cluster.kill(RELAY);
    becomes(Amount::whole(1_000), || free(&late)).await;
    assert_eq!(late.account().await.unwrap().seizures.len(), 1, "issued at the lapse");
    rig.move_price(Price::whole(84)).await;
    becomes(1, async || in_time.account().await.unwrap().seizures.len()).await;

    rig.cluster.start(RELAY).unwrap();
    let pool = async || rig.ledger(SALTMARSH).supply().await.unwrap().value[0].pool;
    becomes(Amount(802_250_000), pool).await;
    becomes(0, async || late.account().await.unwrap().seizures.len()).await;
    assert_eq!(free(&late).await, Amount::whole(1_000));
    let lien = in_time.holdings(SALTMARSH).await.unwrap().liens[0];
    assert_eq!((lien.seized, lien.remaining), (Amount(802_250_000), Amount(197_750_000)));
    assert_eq!(rig.finish().await.late_seizures, 1);
}

#[tokio::test]
async fn delivery_resumes_unaided_after_either_ledger_stalls() {
    let rig = Rig::start().await;
    let (alice, lien) = rig.margined("alice", 1_000).await;
    let followers = rig.leader_first(VENUE).await.split_off(1);
    followers.iter().for_each(|replica| rig.cluster.pause(*replica));
    let topped_up = rig.funded("alice", 500).await.top_up(lien, Amount::whole(500), None).await;
    let height = async || rig.ledger(SALTMARSH).overview().await.unwrap().at.height;
    let past_stale = height().await.plus(30);
    becomes(true, async || height().await > past_stale).await;
    followers.iter().for_each(|replica| rig.cluster.resume(*replica));
    becomes(topped_up.unwrap().locked, || claimed(&alice)).await;

    let followers = rig.leader_first(SALTMARSH).await.split_off(1);
    followers.iter().for_each(|replica| rig.cluster.pause(*replica));
    rig.link_becomes_fresh(false).await;
    alice.release(lien, Some(Amount::whole(200))).await.unwrap();
    followers.iter().for_each(|replica| rig.cluster.resume(*replica));
    becomes(Amount::whole(200), || free(&alice)).await;
    persist(|| alice.place(limit(Side::Buy, 1, 99))).await.unwrap();
    rig.finish().await;
}

#[tokio::test]
async fn a_backlog_lands_after_two_rotations_that_no_relay_saw() {
    let rig = Rig::start().await;
    rig.cluster.kill(RELAY);
    let alice = rig.funded("alice", 200).await;
    for epoch in 1..=2 {
        lock_ones(&alice, 100).await;
        for ledger in [SALTMARSH, VENUE] {
            rotate_keys(&rig, ledger, epoch).await;
        }
    }
    (0..2).for_each(|index| rig.cluster.start(Process::Relay(index)).unwrap());
    becomes(Amount::whole(200), || claimed(&alice)).await;
    rig.link_becomes_fresh(true).await;
    let link = rig.link().await;
    assert_eq!((link.own_epoch, link.peer_epoch), (2, 2));
    let lien = alice.holdings(SALTMARSH).await.unwrap().liens[0].id;
    persist(|| alice.release(lien, None)).await.unwrap();
    becomes(Amount::whole(1), || free(&alice)).await;
    rig.finish().await;
}

#[tokio::test]
async fn a_relay_serves_only_the_links_that_it_was_given() {
    let rig = Rig::with(|plan| plan.collateral_ledgers = 2).await;
    rig.cluster.kill(RELAY);
    let _own = rig.shell.command("relay --ledger ferrow").spawn().unwrap();
    let states = async || {
        let status: serde_json::Value =
            serde_json::from_slice(&rig.shell.run("status --json").await.stdout).unwrap();
        [0, 1].map(|link| status["links"][link]["state"].as_str().unwrap().to_owned())
    };
    becomes(["stale", "fresh"].map(String::from), states).await;
    rig.shell.fails("status", 1, "unhealthy").await;
    rig.finish().await;
}
