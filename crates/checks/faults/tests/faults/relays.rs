//! Relays that lag, stop or are capped.

use std::time::Duration;

use futures::{StreamExt, stream};
use relay::Route;
use tidewater_faults::{Conditions, Hindered, Hindrance};
use tokio::time::{Instant, sleep, sleep_until};
use wire::*;

use crate::switched;

const FERROW: LedgerId = LedgerId(2);

/// A proof of exactly 1,250 bytes, which is a hundredth of a megabit.
fn proof() -> Proof {
    let checkpoint = Checkpoint {
        version: Version::V2,
        deployment: DeploymentId([0; 16]),
        source: FERROW,
        destination: LedgerId::VENUE,
        epoch: 0,
        next_keys: None,
        block: 1,
        height: Height(1),
        term: 1,
        stamp: Stamp(1),
        lanes: vec![],
        cursors: vec![],
        echo: None,
        lane_epoch: 0,
        frozen: false,
    };
    let run = Run { lane: 0, start: 0, messages: vec![], boundary: vec![] };
    let mut proof = Proof { certificate: Certificate { checkpoint, attestations: vec![] }, run };
    proof.run.messages.push(Payload(vec![0; 1_250 - 4 - encode(&proof).len()].into()));
    proof
}

/// When proofs from `source` that leave at `departures` arrive, with Ferrow's link to the venue
/// hindered for the first second. All times are milliseconds.
async fn arrivals(by: Hindrance, source: LedgerId, departures: [u64; 3]) -> Vec<u128> {
    let hindered = vec![Hindered { links: vec![(FERROW, LedgerId::VENUE)], by }];
    let ((switch, hooks), began) =
        (switched(Conditions { hindered, ..Default::default() }), Instant::now());
    tokio::spawn(async move {
        sleep(Duration::from_secs(1)).await;
        switch.set(Conditions::default());
    });
    let proofs = stream::iter(departures).then(move |at| async move {
        sleep_until(began + Duration::from_millis(at)).await;
        proof()
    });
    let route = Route { source, destination: LedgerId::VENUE, lane: 0 };
    let passed = hooks.passage()(route, proofs.chain(stream::pending()).boxed());
    passed.take(3).map(|_| began.elapsed().as_millis()).collect().await
}

#[tokio::test(start_paused = true)]
async fn a_lag_delays_each_proof_and_gives_up_all_that_it_holds_when_it_ends() {
    let lag = Hindrance::Lag(Span::millis(600));
    assert_eq!(arrivals(lag, FERROW, [100, 700, 1_200]).await, [700, 1_000, 1_200]);
}

#[tokio::test(start_paused = true)]
async fn a_stop_lets_nothing_through_on_its_own_link() {
    assert_eq!(arrivals(Hindrance::Stop, FERROW, [0, 500, 1_500]).await, [1_000, 1_000, 1_500]);
    assert_eq!(arrivals(Hindrance::Stop, LedgerId(1), [0, 500, 1_500]).await, [0, 500, 1_500]);
}

#[tokio::test(start_paused = true)]
async fn a_cap_spaces_proofs_by_their_size() {
    assert_eq!(arrivals(Hindrance::Throttle(25_000), FERROW, [0, 0, 0]).await, [400, 800, 1_000]);
}
