//! What a history can still read once the records have turned over.

use client::{Error, Summary};
use host::simulated::{DiskFault, World};
use tidewater_replica::Options;
use wire::{Event, Refusal};

use crate::group::{Group, Observer, Seat};
use crate::notebook::{add, breach};
use crate::{HOME, alice, pass};

/// A ledger whose records hold about a hundred commands.
pub async fn cramped(summaries_bytes_max: Option<u64>) -> Group {
    let options =
        Options { records_bytes_max: 32 << 10, summaries_bytes_max, ..crate::frequent_snapshots() };
    Group::start(&World::new(2), HOME, options).await
}

pub async fn flood(group: &Group) {
    for _ in 0..400 {
        group.run(&alice(), add(alice().public(), 1)).await;
    }
    pass(50).await;
}

/// The blocks with a breach that a history finds, going on from block `after`.
pub async fn breaches(group: &Group, after: u64) -> Result<Vec<u64>, Error> {
    let last = group.client.overview().await.unwrap().at.number;
    let (mut summaries, mut blocks) = (group.client.summaries(after, None), vec![]);
    while summaries.position() < last {
        let Summary::Record(record, _) = summaries.next().await? else { panic!("a restore") };
        let events = record.effects.events.iter();
        blocks
            .extend(events.filter(|it| matches!(it, Event::Breach { .. })).map(|_| record.number));
    }
    Ok(blocks)
}

#[tokio::test(start_paused = true)]
async fn no_flood_of_orders_and_no_power_cut_costs_a_history_an_event() {
    let (mut group, mut blocks) = (cramped(None).await, vec![]);
    for _ in 0..3 {
        blocks.push(group.run(&alice(), breach()).await.block);
        flood(&group).await;
        group.seats.iter_mut().for_each(Seat::power_off);
        group.observers.iter_mut().for_each(Observer::power_off);
        group.seats.iter_mut().for_each(Seat::start);
        group.observers.iter_mut().for_each(Observer::start);
    }
    let gone = group.client.records(blocks[1]).next().await;
    assert!(matches!(gone, Err(Error::Refused(Refusal::RecordsGone { .. }))));
    assert_eq!(breaches(&group, 0).await.unwrap(), blocks);
    assert_eq!(breaches(&group, blocks[0] + 3).await.unwrap(), blocks[1..]);
    assert!(group.observer_metric(0, "summary_bytes").await < 8_000.0);
}

#[tokio::test(start_paused = true)]
async fn summaries_keep_to_their_own_bound_and_say_where_they_start() {
    let (group, mut blocks) = (cramped(Some(16 << 10)).await, vec![]);
    for _ in 0..600 {
        blocks.push(group.run(&alice(), breach()).await.block);
    }
    pass(50).await;
    let start_after = async |after| match breaches(&group, after).await {
        Err(Error::Refused(Refusal::RecordsGone { oldest })) => oldest,
        other => panic!("nothing after block {after} was dropped: {other:?}"),
    };
    // An idle block may push out one more file meanwhile. Only a start that has moved excuses a refusal.
    let (oldest, found) = loop {
        let oldest = start_after(0).await;
        let found = breaches(&group, oldest).await;
        if start_after(oldest - 1).await == oldest {
            break (oldest, found.unwrap());
        }
    };
    blocks.retain(|block| *block > oldest);
    assert_eq!(found, blocks);
    assert!((200..400).contains(&blocks.len()), "{}", blocks.len());
    assert!(group.observer_metric(0, "summary_bytes").await < 20_000.0);
}

#[tokio::test(start_paused = true)]
async fn a_history_catches_up_while_the_summaries_fit_and_is_then_told_of_its_gap() {
    let (group, mut blocks) = (cramped(Some(16 << 10)).await, vec![]);
    for (count, fits) in [(200, true), (600, false)] {
        while blocks.len() < count {
            blocks.push(group.run(&alice(), breach()).await.block);
        }
        pass(50).await;
        let whole = group.client.records(0).next().await;
        assert!(matches!(whole, Err(Error::Refused(Refusal::RecordsGone { .. }))));
        match breaches(&group, 0).await {
            Ok(found) if fits => assert_eq!(found, blocks),
            Err(Error::Refused(Refusal::RecordsGone { oldest })) if !fits => {
                assert!(oldest >= blocks[0]);
            }
            other => panic!("after {count} breaches: {other:?}"),
        }
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the history has a gap: Refused(RecordsGone")]
async fn a_history_catches_up_whole_however_long_it_was_away() {
    let (group, mut blocks) = (cramped(Some(16 << 10)).await, vec![]);
    while blocks.len() < 600 {
        blocks.push(group.run(&alice(), breach()).await.block);
    }
    pass(50).await;
    assert_eq!(breaches(&group, 0).await.expect("the history has a gap"), blocks);
}

#[tokio::test(start_paused = true)]
async fn a_restart_from_a_snapshot_that_is_older_than_every_record_leaves_no_gap() {
    let options = Options {
        records_bytes_max: 32 << 10,
        snapshot_period: wire::Span::seconds(20),
        ..Options::default()
    };
    let mut group = Group::start(&World::new(2), HOME, options).await;
    let block = group.run(&alice(), breach()).await.block;
    pass(21_000).await;
    flood(&group).await;
    group.seats.iter_mut().for_each(Seat::kill);
    group.observers.iter_mut().for_each(Observer::kill);
    group.seats.iter_mut().for_each(Seat::start);
    group.observers.iter_mut().for_each(Observer::start);
    flood(&group).await;
    assert_eq!(breaches(&group, 0).await.unwrap(), [block]);
}

#[tokio::test(start_paused = true)]
async fn records_outstay_their_bound_while_their_summaries_cannot_be_written() {
    let mut group = cramped(None).await;
    let volumes = [0, 1].map(|index| group.world.machine(&format!("volume {index}")));
    for (observer, volume) in group.observers.iter_mut().zip(&volumes) {
        observer.kill();
        observer.start_on(crate::disks::mount(observer.machine.start(), "summaries", volume));
    }
    let block = group.run(&alice(), breach()).await.block;
    volumes.iter().for_each(|volume| volume.fail_disk_after(0, DiskFault::Full));
    flood(&group).await;
    assert!(group.observer_metric(0, "record_failures_total").await > 0.0);
    volumes.iter().for_each(|volume| volume.mend_disk());
    pass(2_000).await;
    let gone = group.client.records(0).next().await;
    assert!(matches!(gone, Err(Error::Refused(Refusal::RecordsGone { .. }))));
    assert_eq!(breaches(&group, 0).await.unwrap(), [block]);
}
