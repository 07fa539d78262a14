//! Floods that cost followers far more than their leader, as signature checks do.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use wire::stream::Request;
use wire::*;

use crate::rig::{Rig, each, keys, millis, quiet_trader, simulate};
use crate::watch::wait_for;
use crate::{CANCEL_ALL, trade};

/// Fifty times the leader's.
const SLOW_STEP: Duration = Duration::from_micros(500);

/// The stamp that each of the venue's replicas has reached, earliest first.
async fn executed(rig: &Rig) -> Vec<Stamp> {
    let statuses = rig.venue.statuses(millis(1_000)).await.into_iter();
    let mut stamps = Vec::from_iter(statuses.map(|it| it.unwrap().executed.stamp));
    stamps.sort();
    stamps
}

#[test]
fn a_flood_from_keys_with_no_funds_does_not_outrun_slow_followers() {
    simulate(async |rig, _| {
        rig.followers().for_each(|machine| machine.set_step_time(SLOW_STEP));
        let (connection, strangers) = (rig.connect().await, keys("stranger", 50));
        for round in 0..8 {
            rig.flood(each(&strangers, 3_000, trade(1, CANCEL_ALL))).await;
            sleep(millis(500)).await;
            let stamps = executed(rig).await;
            let lag = stamps[KEYS - 1].since(stamps[KEYS - QUORUM]);
            // The first burst is proposed before the followers have shown their speed.
            let bound = Span::millis(if round < 4 { 1_500 } else { 500 });
            assert!(lag < bound, "the quorum is {lag:?} behind");
            let waited = wait_for(rig, &connection, &quiet_trader(), trade(1, CANCEL_ALL)).await;
            assert!(waited < millis(500), "a quiet trader's cancel waited {waited:?}");
        }
    });
}

#[test]
fn two_such_followers_do_not_slow_a_flood() {
    simulate(async |rig, traders| {
        let mut times = vec![];
        for slow in [0, 2] {
            rig.followers().take(slow).for_each(|machine| machine.set_step_time(SLOW_STEP));
            let commands = rig.sign(each(traders, 4_000, trade(1, CANCEL_ALL))).await;
            let (connection, began) = (rig.connect().await, Instant::now());
            join_all(commands.into_iter().map(|it| connection.call(&Request::Submit(it)))).await;
            times.push(began.elapsed());
            sleep(millis(500)).await;
        }
        assert!(times[1] <= times[0] * 11 / 10, "{times:?}");
    });
}

/// An open bug: `journal/bugs/consensus/two-slow-followers-leave-no-spare-signer.md`.
#[test]
#[should_panic = "the spare signer is"]
fn a_lasting_flood_leaves_one_of_two_such_followers_fit_to_sign() {
    simulate(async |rig, traders| {
        rig.followers().take(2).for_each(|machine| machine.set_step_time(SLOW_STEP));
        for _ in 0..8 {
            rig.flood(each(traders, 80, trade(INSTRUCTIONS_MAX, CANCEL_ALL))).await;
            sleep(millis(500)).await;
        }
        let stamps = executed(rig).await;
        let lag = stamps[KEYS - 1].since(stamps[1]);
        assert!(lag < Span::seconds(2), "the spare signer is {lag:?} behind");
    });
}
