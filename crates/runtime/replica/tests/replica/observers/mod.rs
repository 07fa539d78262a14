//! Observers: what they answer, what they keep on disk, and how they recover.

mod disks;
mod losses;
mod recovery;
mod storms;

use std::time::Duration;

use host::simulated::World;
use tidewater_replica::Options;
use tokio::time::{Instant, timeout};
use wire::stream::{Consistency, RECORD_PART_BYTES_MAX, Request, Response};
use wire::{Coverage, Query, Record, Refusal, Span};

use crate::group::{Group, Observer, next};
use crate::notebook::{add, counter, send_urgent};
use crate::{HOME, alice, pass, until};

/// A ledger that takes a snapshot every few dozen commands, and has run 300.
async fn busy_ledger(records_bytes_max: u64) -> Group {
    let options = Options { records_bytes_max, ..crate::frequent_snapshots() };
    let group = Group::start(&World::new(2), HOME, options).await;
    run_often(&group).await;
    group
}

async fn run_often(group: &Group) {
    for _ in 0..300 {
        group.run(&alice(), add(alice().public(), 1)).await;
    }
}

/// Waits until an observer serves exactly these `records`, which begin with the first.
async fn comes_to_serve(group: &Group, index: usize, records: &[Record]) {
    let serves = async || {
        let mut stream = group.observe(index, Request::Records { after: 0 }).await;
        for record in records {
            if stream.next().await?.1 != Response::Record(wire::encode(record).into()) {
                return None;
            }
        }
        Some(())
    };
    until("an observer serves the records", serves).await;
}

async fn coverage(group: &Group, index: usize) -> Option<Coverage> {
    let endpoint = (&fixtures::observer(HOME, index).1).into();
    timeout(Duration::from_secs(1), group.client.coverage_at(&endpoint)).await.ok()?
}

fn holdings() -> Query {
    Query::Holdings { owner: alice().public() }
}

#[tokio::test(start_paused = true)]
async fn records_come_from_observers_while_every_replica_is_down() {
    let mut group = busy_ledger(1 << 20).await;
    let before = group.records().await;
    pass(100).await;
    group.seats.iter_mut().for_each(crate::group::Seat::kill);
    group.observers[0].kill();
    let client = client::Client::new(group.host.clone(), group.seats[0].config.deployment.clone());
    let mut records = client.ledger(HOME).unwrap().records(0);
    for record in before {
        assert_eq!(records.next().await.unwrap(), record);
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_without_the_list_learns_it_from_the_replicas() {
    let group = Group::home().await;
    let client = client::Client::new(group.host.clone(), fixtures::deployment(1));
    let listed = group.seats[0].config.deployment.servers_of(HOME);
    assert_eq!((client.ledger(HOME).unwrap().servers().await, 2), (listed, group.observers.len()));
}

#[tokio::test(start_paused = true)]
async fn losing_every_observer_stops_no_command_and_loses_no_record() {
    let mut group = Group::start(&World::new(2), HOME, crate::frequent_snapshots()).await;
    group.observers.iter_mut().for_each(Observer::power_off);
    run_often(&group).await;
    assert!(group.metric(0, "snapshot_index").await > 100.0);
    group.observers.iter_mut().for_each(Observer::start);
    let records = group.records().await;
    assert_eq!(records.iter().map(|it| it.block.commands.len()).sum::<usize>(), 300);
    for index in 0..2 {
        comes_to_serve(&group, index, &records).await;
    }
    pass(1_000).await;
    assert_eq!(group.metric(0, "observers_following").await, 2.0);
}

#[tokio::test(start_paused = true)]
async fn a_query_waits_for_its_block_but_not_for_long() {
    let group = Group::home().await;
    for server in [group.observer(0).await, group.connect(0).await] {
        let ask = |block| server.call(&Request::QueryAfter { query: holdings(), block });
        let block = group.run(&alice(), add(alice().public(), 0)).await.block + 2;
        let (began, never, soon) = (Instant::now(), ask(u64::MAX), ask(block));
        let Some(Response::View { at, view }) = soon.await else { panic!() };
        assert_eq!((at.number, view), (block, counter(0)));
        assert!(matches!(never.await, Some(Response::Refused(Refusal::Unavailable { .. }))));
        assert_eq!(began.elapsed().as_secs(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn an_observer_refuses_what_only_a_replica_can_vouch_for() {
    let group = Group::home().await;
    let (observer, signed) = (group.observer(0).await, group.sign(&alice(), send_urgent(1)).await);
    let linearizable = Request::Query { query: holdings(), consistency: Consistency::Linearizable };
    for request in [linearizable, Request::Submit(signed), Request::Log { after: None }] {
        let answer = observer.call(&request).await;
        assert!(matches!(answer, Some(Response::Refused(Refusal::Invalid { .. }))), "{answer:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_state_comes_from_an_observer_and_an_export_needs_only_one_replica() {
    let group = Group::home().await;
    let block = group.run(&alice(), add(alice().public(), 1)).await.block;
    group.observer(0).await;
    let [leader, follower, others @ ..] = group.ranks().await;
    let occupy = async |seat| {
        let (connection, from) = (group.connect(seat).await, client::export::RESERVING);
        connection.call(&Request::Export { from }).await.map(|_| connection)
    };
    let mut turns = vec![];
    for seat in others.into_iter().chain([leader]) {
        turns.extend([occupy(seat).await, occupy(seat).await]);
    }
    let began = Instant::now();
    assert!(group.client.export().await.unwrap().at.number > block);
    pass(1_000).await;
    turns.extend([occupy(follower).await, occupy(follower).await]);
    assert!(!group.client.state().await.unwrap().is_empty());
    assert!(began.elapsed().as_secs() < 10 && turns.iter().flatten().all(|it| !it.is_closed()));
}

#[tokio::test(start_paused = true)]
async fn a_reader_of_records_leaves_an_observer_that_lags() {
    let group = Group::home().await;
    let sound = group.observer(0).await;
    group.observers[1].machine.set_job_delay(Span::millis(30).into()..Span::millis(31).into());
    let follow = async |mut records: client::Records| {
        while records.next().await.unwrap().number < 600 {}
        let Some(Response::Status(status)) = sound.call(&Request::Status).await else { panic!() };
        status.executed.number - 600
    };
    let readers = futures::future::join_all((0..12).map(|_| follow(group.client.records(0))));
    let traffic = async {
        loop {
            group.run(&alice(), add(alice().public(), 1)).await;
        }
    };
    let lags = tokio::select! { lags = readers => lags, never = traffic => never };
    assert!(lags.iter().all(|blocks| *blocks < 50), "{lags:?}");
}

#[tokio::test(start_paused = true)]
async fn a_large_record_travels_in_parts() {
    let group = Group::home().await;
    let block = group.run(&alice(), send_urgent(120_000)).await.block;
    let (record, bytes) = group.client.records(block - 1).next_with_bytes().await.unwrap();
    assert_eq!((record.number, record.effects.sent.len()), (block, 120_000));

    let mut stream = group.observe(1, Request::Records { after: block - 1 }).await;
    let part = |n: usize| bytes.slice(n * RECORD_PART_BYTES_MAX..bytes.len().min((n + 1) << 20));
    for expected in
        [Response::RecordPart(part(0)), Response::RecordPart(part(1)), Response::Record(part(2))]
    {
        assert!(next(&mut stream).await == expected);
    }
}
