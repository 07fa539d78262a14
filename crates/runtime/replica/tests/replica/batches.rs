//! Which followers a busy leader sends the log in batches. Times are simulated.

use std::time::Duration;

use client::Connection;
use tokio::task::JoinSet;
use wire::stream::{Request, Response};
use wire::*;

use crate::group::Group;
use crate::notebook::send_urgent;
use crate::{alice, pass, proofs};

/// A ledger within one site, which sends 500 messages a second. Two followers are slower than the rest.
async fn busy_home() -> (Group, JoinSet<()>) {
    let home = Group::home().await;
    home.world.set_delay(Duration::from_millis(1)..Duration::from_millis(1));
    home.seats.iter().for_each(|it| it.machine.set_job_delay(Duration::ZERO..Duration::ZERO));
    let ([_, _, _, slow @ ..], delay) = (home.ranks().await, Duration::from_millis(1));
    slow.into_iter().for_each(|seat| home.seats[seat].machine.set_job_delay(delay..delay));
    let client = home.client.separate();
    let load = JoinSet::from_iter([async move {
        loop {
            let client = client.clone();
            tokio::spawn(async move { client.execute(&alice(), send_urgent(1)).await });
            pass(2).await;
        }
    }]);
    pass(1_000).await;
    (home, load)
}

async fn executed(replica: &Connection) -> Stamp {
    let Some(Response::Status(status)) = replica.call(&Request::Status).await else { panic!() };
    status.executed.stamp
}

/// The followers whose execution falls 15 ms behind the leader's.
async fn batched(home: &Group) -> Vec<usize> {
    let (leader, mut batched) = (home.connect(home.leader().await).await, vec![]);
    for seat in 0..KEYS {
        let replica = home.connect(seat).await;
        for _ in 0..40 {
            let (newest, own) = tokio::join!(executed(&leader), executed(&replica));
            if newest.since(own) >= Span::millis(15) {
                batched.push(seat);
                break;
            }
        }
    }
    batched
}

#[tokio::test(start_paused = true)]
async fn followers_get_batches_though_observers_read_them_but_not_while_a_relay_or_a_standby_does()
{
    let (home, _load) = busy_home().await;
    assert_eq!(batched(&home).await.len(), 2);
    let [_, followers @ ..] = home.ranks().await;
    for request in [proofs(), Request::Log { after: Some((0, 0)) }] {
        let mut readers = JoinSet::new();
        for seat in followers {
            let mut stream = home.subscribe(seat, request.clone()).await;
            readers.spawn(async move { while stream.next().await.is_some() {} });
        }
        pass(30).await;
        assert_eq!(batched(&home).await, [0; 0]);
        readers.shutdown().await;
        pass(1_000).await;
        assert_eq!(batched(&home).await.len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_follower_gets_no_batches_while_it_signs_for_a_quick_one_that_has_no_key() {
    let (mut home, _load) = busy_home().await;
    let [_, keyless, ..] = home.ranks().await;
    home.seats[keyless].kill();
    home.seats[keyless].ring.0.lock().unwrap().clear();
    home.seats[keyless].start();
    home.serving(keyless).await;
    pass(1_000).await;
    assert_eq!(batched(&home).await.len(), 1);
}
