//! Which followers a busy leader sends the log in batches. Times are simulated.

use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::Instant;
use wire::stream::{Request, Response};
use wire::*;

use crate::group::{Group, next};
use crate::notebook::send_urgent;
use crate::{VENUE, alice, pass, proofs};

/// A ledger within one site, which sends 500 messages a second.
async fn busy_home() -> (Group, JoinSet<()>) {
    let home = Group::home().await;
    home.world.set_delay(Duration::from_millis(1)..Duration::from_millis(1));
    home.seats.iter().for_each(|it| it.machine.set_job_delay(Duration::ZERO..Duration::ZERO));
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

/// The followers whose execution stands still for over 12 ms at a time.
async fn batched(home: &Group) -> Vec<usize> {
    let mut batched = vec![];
    for seat in 0..KEYS {
        let (replica, mut last) = (home.connect(seat).await, (0, Instant::now()));
        for _ in 0..40 {
            let Some(Response::Status(status)) = replica.call(&Request::Status).await else {
                panic!()
            };
            if status.executed.number != last.0 {
                last = (status.executed.number, Instant::now());
            } else if last.1.elapsed() > Duration::from_millis(12) {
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
async fn certificates_do_not_wait_for_batches_when_a_prompt_follower_cannot_sign() {
    let (mut home, _load) = busy_home().await;
    let [leader, keyless, ..] = home.ranks().await;
    home.seats[keyless].kill();
    home.seats[keyless].ring.0.lock().unwrap().clear();
    home.seats[keyless].start();
    home.serving(keyless).await;
    // Only it and one other commit in the usual time.
    let [_, _, _, slow @ ..] = home.ranks().await;
    let delay = Duration::from_millis(1);
    slow.into_iter().for_each(|seat| home.seats[seat].machine.set_job_delay(delay..delay));
    pass(1_000).await;
    let request =
        Request::Proofs { destination: VENUE, lane: URGENT_LANE, from: Cursor::default() };
    let mut stream = home.subscribe(leader, request).await;
    for _ in 0..20 {
        next(&mut stream).await;
    }
    let began = Instant::now();
    for _ in 0..100 {
        let waiting = Instant::now();
        next(&mut stream).await;
        assert!(waiting.elapsed() < Duration::from_millis(12), "after {:?}", began.elapsed());
    }
}
