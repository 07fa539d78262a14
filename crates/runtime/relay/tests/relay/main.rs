//! Relays between two real ledgers of five replicas, on a simulated network and clock.

mod counting;
mod ledgers;
mod lossy;
mod narrow;
mod sharing;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::{StreamExt, future, stream};
use tidewater_relay::Passage;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use wire::*;

use crate::counting::Flow;
use crate::ledgers::Ledgers;

const MS: Duration = Duration::from_millis(1);

/// Takes `each` for every proof, and counts the messages that pass.
fn slow(each: Duration, carried: &Arc<AtomicUsize>) -> Passage {
    let carried = carried.clone();
    Arc::new(move |_, proofs| {
        let carried = carried.clone();
        let count = move |proof: &Proof| _ = carried.fetch_add(proof.run.messages.len(), Relaxed);
        proofs
            .then(move |proof| async move {
                sleep(each).await;
                proof
            })
            .inspect(count)
            .boxed()
    })
}

#[tokio::test(start_paused = true)]
async fn a_relay_killed_midway_through_half_a_million_is_succeeded_from_the_cursor() {
    let ledgers = Ledgers::start().await;
    ledgers.send(Flow::ToVenue, 500_000).await;
    let first = ledgers.relay(slow(5 * MS, &Arc::default()));
    ledgers.wait_for(Flow::ToVenue, 200_000).await;
    first.abort();
    sleep(1_000 * MS).await;
    let left = 500_000 - ledgers.received(Flow::ToVenue).await;
    assert!(left > 0);

    let carried = Arc::default();
    ledgers.relay(slow(Duration::ZERO, &carried));
    ledgers.wait_for(Flow::ToVenue, 500_000).await;
    assert_eq!(carried.load(Relaxed) as u64, left + 1, "and the ledger's version, in reply");
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_is_never_first_delivers_seldom_until_the_first_is_gone() {
    let ledgers = Ledgers::start().await;
    let first = ledgers.relay(Arc::new(|_, proofs| proofs));
    let runs = Arc::new(AtomicUsize::new(0));
    let (counted, late) = (runs.clone(), slow(2 * MS, &Arc::default()));
    ledgers.relay(Arc::new(move |route, proofs| {
        let counted = counted.clone();
        let count = move |it: &Proof| _ = counted.fetch_add(it.run.messages.len().min(1), Relaxed);
        late(route, proofs).inspect(count).boxed()
    }));
    sleep(1_000 * MS).await;
    // How many runs the second relay takes for 200 messages that are far enough apart to get a block each.
    let stream = async || {
        runs.store(0, Relaxed);
        let ledgers = &ledgers;
        let send = async |number| {
            sleep(10 * MS * number).await;
            ledgers.send(Flow::ToVenue, 1).await;
        };
        future::join_all((0..200).map(send)).await;
        runs.load(Relaxed)
    };
    stream().await;
    let as_spare = stream().await;
    assert!((95..=102).contains(&as_spare), "{as_spare}");
    first.abort();
    let alone = stream().await;
    assert!((190..=200).contains(&alone), "{alone}");
    ledgers.wait_for(Flow::ToVenue, 600).await;
}

#[tokio::test(start_paused = true)]
async fn seizures_overtake_a_backlog_of_releases() {
    let ledgers = Ledgers::start().await;
    ledgers.send(Flow::Drops, 200_000).await;
    ledgers.relay(slow(20 * MS, &Arc::default()));
    ledgers.wait_for(Flow::Drops, 1).await;
    ledgers.send(Flow::Seizures, 6_000).await;
    ledgers.wait_for(Flow::Seizures, 6_000).await;
    assert!(ledgers.received(Flow::Drops).await < 100_000);
    ledgers.wait_for(Flow::Drops, 200_000).await;
}

#[tokio::test(start_paused = true)]
async fn on_a_thin_path_releases_wait_until_the_seizures_are_through() {
    let ledgers = Ledgers::start().await;
    ledgers.send(Flow::Drops, 100_000).await;
    ledgers.send(Flow::Seizures, 50_000).await;
    ledgers.relay(slow(100 * MS, &Arc::default()));
    ledgers.wait_for(Flow::Seizures, 50_000).await;
    // At most the two runs that left before the path was known to be slow.
    assert!(ledgers.received(Flow::Drops).await <= 2 * RUN_MESSAGES_MAX as u64);
    ledgers.wait_for(Flow::Drops, 100_000).await;
}

#[tokio::test(start_paused = true)]
async fn when_a_stopped_thin_path_opens_no_run_of_releases_gets_ahead_of_the_seizures() {
    let ledgers = Ledgers::start().await;
    let (gate, is_open) = watch::channel(true);
    ledgers.relay(Arc::new(move |_, proofs| {
        let is_open = is_open.clone();
        let pass = move |proof: Proof| {
            let mut is_open = is_open.clone();
            async move {
                sleep(MS / 125 * encode(&proof).len() as u32).await;
                _ = is_open.wait_for(|open| *open).await;
                proof
            }
        };
        proofs.then(pass).boxed()
    }));
    sleep(1_000 * MS).await;
    gate.send_replace(false);
    sleep(2_000 * MS).await;
    ledgers.send(Flow::Drops, 20_000).await;
    ledgers.send(Flow::Seizures, 10_000).await;
    sleep(2_000 * MS).await;
    gate.send_replace(true);
    ledgers.wait_for(Flow::Seizures, 10_000).await;
    assert_eq!(ledgers.received(Flow::Drops).await, 0);
    ledgers.wait_for(Flow::Drops, 20_000).await;
}

#[tokio::test(start_paused = true)]
async fn while_seizures_are_behind_another_link_stays_fresh_on_few_proofs() {
    let ledgers = Ledgers::with_collateral_ledgers(2).await;
    let beats = Arc::new(AtomicUsize::new(0));
    let (counted, thin) = (beats.clone(), slow(100 * MS, &Arc::default()));
    ledgers.relay(Arc::new(move |route, proofs| {
        let counted = counted.clone();
        match route.destination {
            LedgerId(1) => thin(route, proofs),
            LedgerId(2) => proofs.inspect(move |_| _ = counted.fetch_add(1, Relaxed)).boxed(),
            _ => proofs,
        }
    }));
    ledgers.send(Flow::Seizures, 80_000).await;
    ledgers.wait_for(Flow::Seizures, 10_000).await;
    beats.store(0, Relaxed);
    for _ in 0..10 {
        sleep(500 * MS).await;
        assert!(ledgers.is_fresh(1).await);
    }
    assert!(beats.load(Relaxed) <= 12, "{beats:?}, where every pace would be 50");
}

#[tokio::test(start_paused = true)]
async fn seizures_that_are_refused_again_and_again_hold_up_no_release() {
    let ledgers = Ledgers::start().await;
    ledgers.send(Flow::Seizures, 200_000).await;
    ledgers.relay(Arc::new(|route, proofs| {
        let harm = move |mut proof: Proof| {
            if route.source == LedgerId::VENUE && route.lane == URGENT_LANE {
                proof.certificate.attestations.pop();
            }
            proof
        };
        proofs.map(harm).boxed()
    }));
    sleep(2_000 * MS).await;
    let sent = Instant::now();
    for round in 1..=3 {
        ledgers.send(Flow::Drops, 10).await;
        ledgers.wait_for(Flow::Drops, 10 * round).await;
    }
    assert!(sent.elapsed() < 1_000 * MS, "{:?}", sent.elapsed());
    assert_eq!(ledgers.received(Flow::Seizures).await, 0);
}

#[tokio::test(start_paused = true)]
async fn rival_relays_and_dying_replicas_cost_under_a_second_and_no_message() {
    let ledgers = Ledgers::start().await;
    (0..3).for_each(|_| _ = ledgers.relay(Arc::new(|_, proofs| proofs)));
    for (round, ledger) in (1..).zip([0, 1, 1, 0].map(LedgerId)) {
        future::join_all(Flow::ALL.map(|flow| ledgers.send(flow, 3_000))).await;
        ledgers.kill_leader(ledger).await;
        let killed = Instant::now();
        future::join_all(Flow::ALL.map(|flow| ledgers.wait_for(flow, 3_000 * round))).await;
        assert!(killed.elapsed() < 1_000 * MS, "{:?}", killed.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_path_keeps_up_because_waiting_runs_are_merged() {
    let ledgers = Ledgers::start().await;
    ledgers.relay(slow(300 * MS, &Arc::default()));
    for _ in 0..200 {
        ledgers.send(Flow::ToVenue, 3).await;
    }
    let sent = Instant::now();
    ledgers.wait_for(Flow::ToVenue, 600).await;
    assert!(
        sent.elapsed() < 1_000 * MS,
        "{:?}, where 200 proofs would take a minute",
        sent.elapsed()
    );
}

/// How long 800 blocks' proofs take to land, over round trips of 10 ms, once a lag lets them all go.
/// The one at place `lost` never arrives.
async fn after_a_lag(lost: Option<usize>) -> Duration {
    const BLOCKS: u64 = 800;
    let (ledgers, is_over) = (Ledgers::start().await, Arc::new(AtomicBool::new(false)));
    ledgers.relay(Arc::new(move |route, mut proofs| {
        if route.source == LedgerId::VENUE || is_over.load(Relaxed) {
            return proofs;
        }
        let is_over = is_over.clone();
        let held = async move {
            let mut held: Vec<Proof> = vec![];
            while held.last().is_none_or(|last| last.run.end() < BLOCKS) {
                held.extend(proofs.next().await);
            }
            assert!(held.len() as u64 > BLOCKS * 9 / 10, "they were joined before the lag");
            is_over.store(true, Relaxed);
            lost.map(|place| held.remove(place));
            stream::iter(held).chain(proofs)
        };
        stream::once(held).flatten().boxed()
    }));
    sleep(1_000 * MS).await;
    for _ in 1..BLOCKS {
        ledgers.send(Flow::ToVenue, 1).await;
    }
    ledgers.world.set_delay(5 * MS..6 * MS);
    ledgers.send(Flow::ToVenue, 1).await;
    let sent = Instant::now();
    ledgers.wait_for(Flow::ToVenue, BLOCKS).await;
    sent.elapsed()
}

#[tokio::test(start_paused = true)]
async fn short_proofs_that_a_lag_lets_go_together_land_in_a_few_round_trips() {
    let took = after_a_lag(None).await;
    assert!(took < 170 * MS, "{took:?}, where 32 to a trip take 250 ms");
}

#[tokio::test(start_paused = true)]
async fn a_lane_resumes_at_once_when_a_proof_is_lost_from_a_wide_window() {
    let took = after_a_lag(Some(500)).await;
    assert!(took < 500 * MS, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn proofs_that_are_lost_or_damaged_on_the_way_are_fetched_again() {
    let ledgers = Ledgers::start().await;
    let runs = Arc::new(AtomicUsize::new(0));
    ledgers.relay(Arc::new(move |_, proofs| {
        let runs = runs.clone();
        let harm = move |mut proof: Proof| {
            let Some(message) = proof.run.messages.first_mut() else { return Some(proof) };
            match runs.fetch_add(1, Relaxed) % 5 {
                1 => return None,
                3 => message.0 = vec![0].into(),
                _ => {}
            }
            Some(proof)
        };
        proofs.filter_map(move |proof| future::ready(harm(proof))).boxed()
    }));
    for (flow, round) in Flow::ALL.into_iter().flat_map(|flow| (1..=10).map(move |it| (flow, it))) {
        let sent = Instant::now();
        ledgers.send(flow, 10).await;
        ledgers.wait_for(flow, 10 * round).await;
        assert!(sent.elapsed() < 2_000 * MS, "{:?}", sent.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_leaves_a_follower_that_keeps_up_but_gathers_no_signatures() {
    let ledgers = Ledgers::start().await;
    ledgers.relay(Arc::new(|_, proofs| proofs));
    for rank in 1..KEYS {
        ledgers.world.heal();
        sleep(5_000 * MS).await;
        future::join_all([0, 1].map(|id| ledgers.strand_follower(LedgerId(id), rank))).await;
        let sent = Instant::now();
        future::join_all(Flow::ALL.map(|flow| ledgers.send(flow, 1))).await;
        future::join_all(Flow::ALL.map(|flow| ledgers.wait_for(flow, rank as u64))).await;
        assert!(sent.elapsed() < 2_000 * MS, "{:?}", sent.elapsed());
    }
}

/// Two ledgers whose leaders are 30 s old, with 5,000 messages waiting for the venue.
async fn backlog_for_the_venue() -> Ledgers {
    let ledgers = Ledgers::start().await;
    sleep(31_000 * MS).await;
    ledgers.send(Flow::ToVenue, 5_000).await;
    ledgers
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_gets_no_large_packets_from_a_leader_reads_from_a_follower() {
    let ledgers = backlog_for_the_venue().await;
    let (source, began) = (LedgerId(1), Instant::now());
    let term = ledgers.leader(source).await.term;
    ledgers.narrow_relay(source).await;
    ledgers.wait_for(Flow::ToVenue, 5_000).await;
    assert!(began.elapsed() < 3_000 * MS, "{:?}", began.elapsed());
    // Once it is back with the leader.
    sleep(35_000 * MS).await;
    ledgers.send(Flow::ToVenue, 5_000).await;
    ledgers.wait_for(Flow::ToVenue, 10_000).await;
    assert_eq!(ledgers.leader(source).await.term, term);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_gets_no_large_packets_from_the_only_relay_is_replaced() {
    let (ledgers, began) = (backlog_for_the_venue().await, Instant::now());
    ledgers.narrow_relay(LedgerId::VENUE).await;
    ledgers.wait_for(Flow::ToVenue, 5_000).await;
    assert!(began.elapsed() < 15_000 * MS, "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_relay_whose_large_packets_are_lost_deposes_no_leader_that_another_relay_serves() {
    let ledgers = backlog_for_the_venue().await;
    let term = ledgers.leader(LedgerId::VENUE).await.term;
    ledgers.narrow_relay(LedgerId::VENUE).await;
    ledgers.relay(slow(50 * MS, &Arc::default()));
    for round in 2..20 {
        sleep(2_000 * MS).await;
        ledgers.send(Flow::ToVenue, 5_000).await;
        ledgers.wait_for(Flow::ToVenue, 5_000 * round).await;
    }
    assert_eq!(ledgers.leader(LedgerId::VENUE).await.term, term);
}

#[tokio::test(start_paused = true)]
async fn an_idle_link_stays_fresh_and_comes_back_by_itself_after_a_long_cut() {
    let ledgers = Ledgers::start().await;
    ledgers.relay(Arc::new(|_, proofs| proofs));
    for _ in 0..10 {
        sleep(1_000 * MS).await;
        assert!(ledgers.is_fresh(0).await);
    }
    ledgers.cut_off_relays();
    sleep(60_000 * MS).await;
    assert!(!ledgers.is_fresh(0).await);
    ledgers.world.heal();
    sleep(1_000 * MS).await;
    assert!(ledgers.is_fresh(0).await);
}

#[tokio::test(start_paused = true)]
async fn once_a_cut_heals_proofs_do_not_wait_for_the_connections_that_it_caught() {
    let (ledgers, is_cut) = (Ledgers::start().await, watch::Sender::new(false));
    ledgers.lossy_relay(is_cut.subscribe());
    for (round, cut_ms) in (1..).zip([500, 1_500, 3_000, 4_500, 7_000, 20_000]) {
        sleep(3_000 * MS).await;
        is_cut.send_replace(true);
        sleep(cut_ms * MS).await;
        is_cut.send_replace(false);
        let healed = Instant::now();
        future::join_all(Flow::ALL.map(|flow| ledgers.send(flow, 1))).await;
        future::join_all(Flow::ALL.map(|flow| ledgers.wait_for(flow, round))).await;
        assert!(healed.elapsed() < 2_000 * MS, "{:?} after {cut_ms} ms", healed.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn once_a_cut_heals_reads_do_not_wait_for_the_connections_that_it_caught() {
    let (ledgers, is_cut) = (Ledgers::start().await, watch::Sender::new(false));
    let leader = ledgers.lossy_client(is_cut.subscribe()).venue().clone();
    let follower = leader.follower();
    let read = async || future::try_join(leader.overview(), follower.overview()).await.unwrap();
    for cut_ms in [1_700, 3_300, 4_500, 7_000, 7_500, 20_000] {
        read().await;
        is_cut.send_replace(true);
        let (_, healed) = tokio::join!(read(), async {
            sleep(cut_ms * MS).await;
            is_cut.send_replace(false);
            Instant::now()
        });
        assert!(healed.elapsed() < 2_000 * MS, "{:?} after {cut_ms} ms", healed.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn carrying_once_waits_out_an_idle_lanes_beat_at_the_slowest_pace() {
    let ledgers = Ledgers::with_protocol(1, |protocol| {
        (protocol.pace, protocol.stale_after) = (Span::seconds(10), Span::seconds(40));
    })
    .await;
    ledgers.send(Flow::ToVenue, 1).await;
    assert_eq!(tidewater_relay::once(&ledgers.client, LedgerId(1)).await.outcome, Ok(()));
    assert_eq!(ledgers.received(Flow::ToVenue).await, 1);
}

#[tokio::test(start_paused = true)]
async fn carrying_once_counts_what_a_leader_committed_before_it_died() {
    let ledgers = Ledgers::start().await;
    ledgers.send(Flow::ToVenue, 50_000).await;
    let fail_over = async {
        ledgers.wait_for(Flow::ToVenue, 1).await;
        ledgers.kill_leader(LedgerId::VENUE).await;
    };
    let (trip, ()) = tokio::join!(tidewater_relay::once(&ledgers.client, LedgerId(1)), fail_over);
    assert_eq!((trip.outcome, ledgers.received(Flow::ToVenue).await), (Ok(()), 50_000));
    // Each ledger names its version at first, and again in reply.
    assert_eq!(trip.lanes.iter().map(|lane| lane.messages).sum::<u64>(), 50_004);
}

#[tokio::test(start_paused = true)]
async fn carrying_once_says_that_it_delivered_though_it_saw_nothing_committed() {
    let ledgers = Ledgers::start().await;
    ledgers.send(Flow::ToVenue, 50_000).await;
    let is_cut = watch::Sender::new(false);
    let client = ledgers.lossy_client(is_cut.subscribe());
    let cut = async {
        ledgers.wait_for(Flow::ToVenue, 1).await;
        is_cut.send_replace(true);
    };
    let (trip, ()) = tokio::join!(tidewater_relay::once(&client, LedgerId(1)), cut);
    let to_venue = trip.lanes.iter().find(|lane| lane.route.destination == LedgerId::VENUE);
    assert_eq!(to_venue.unwrap().messages, 0, "{trip:?}");
    assert!(trip.outcome.is_err() && trip.has_delivered, "{trip:?}");
}

#[tokio::test(start_paused = true)]
async fn a_client_whose_large_packets_miss_the_leader_goes_through_a_follower() {
    let ledgers = Ledgers::start().await;
    ledgers.client.venue().overview().await.unwrap();
    let host = ledgers.narrow_host(LedgerId::VENUE).await;
    let client = client::Client::new(host, ledgers.client.deployment().clone());
    let term = ledgers.leader(LedgerId::VENUE).await.term;
    let grant =
        wire::Grant { to: wire::SecretKey::from_phrase("maker").public(), amount: wire::Amount(1) };
    let send_large = async || {
        let action = wire::Action::Mint { asset: wire::AssetId(0), grants: vec![grant; 100] };
        let signed = client.venue().sign(&wire::SecretKey::from_phrase("maker"), action).await?;
        client.venue().submit(signed).await
    };
    _ = tokio::time::timeout(16_000 * MS, send_large()).await;
    for _ in 0..3 {
        let receipt = tokio::time::timeout(1_000 * MS, send_large()).await;
        receipt.expect("it stayed on the narrow path").unwrap();
        sleep(20_000 * MS).await;
    }
    assert_eq!(ledgers.leader(LedgerId::VENUE).await.term, term);
}

/// An open bug: `journal/bugs/wrong-mtu-between-a-relay-and-a-leader.md`.
#[tokio::test(start_paused = true)]
#[should_panic = "the proofs took"]
async fn proofs_land_within_two_seconds_although_the_only_relay_loses_large_packets() {
    let (ledgers, began) = (backlog_for_the_venue().await, Instant::now());
    ledgers.narrow_relay(LedgerId::VENUE).await;
    ledgers.wait_for(Flow::ToVenue, 5_000).await;
    assert!(began.elapsed() < 2_000 * MS, "the proofs took {:?}", began.elapsed());
}
