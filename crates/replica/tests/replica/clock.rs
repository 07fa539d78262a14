//! Stamps and heights, as the log and reads show them.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use host::{Clock, Host};
use wire::stream::{Consistency, Request, Response};
use wire::{KEYS, Query, Record, Span, Stamp};

use crate::group::{Group, Seat};
use crate::{pass, until};

const PACE: Span = Span::millis(100);

fn assert_paced(records: &[Record]) {
    assert!(records.is_sorted_by_key(|record| record.block.stamp));
    let raises = records.windows(2).filter(|pair| pair[0].block.height != pair[1].block.height);
    let raises: Vec<_> = raises.map(|pair| &pair[1].block).collect();
    for pair in raises.windows(2) {
        assert_eq!(pair[1].height, pair[0].height.plus(1));
        assert!(pair[1].stamp.since(pair[0].stamp) >= PACE, "{pair:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_ledger_cuts_one_block_a_pace() {
    let group = Group::home().await;
    let before = group.records().await.len();
    pass(10_000).await;
    let records = group.records().await;
    assert_paced(&records);
    assert!((97..=101).contains(&(records.len() - before)), "{}", records.len() - before);
}

#[tokio::test(start_paused = true)]
async fn heights_resume_at_their_pace_after_a_stall() {
    let group = Group::home().await;
    pass(1_000).await;
    (0..5).for_each(|seat| group.isolate(seat));
    pass(30_000).await;
    group.world.heal();
    pass(3_000).await;
    let records = group.records().await;
    assert_paced(&records);
    assert!((20..45).contains(&records.last().unwrap().block.height.0));
}

#[tokio::test(start_paused = true)]
async fn two_wrong_wall_clocks_do_not_move_the_ledgers_clock() {
    let mut group = Group::home().await;
    for _ in 0..4 {
        let [leader, first, second, ..] = group.ranks().await;
        group.seats.iter().for_each(|seat| seat.machine.set_wall_error(0));
        for seat in [first, second] {
            group.seats[seat].machine.set_wall_error(3_600_000_000);
        }
        group.seats[leader].kill();
        group.leader().await;
        pass(500).await;
        group.seats[leader].start();
        group.serving(leader).await;
    }
    let records = group.records().await;
    assert_paced(&records);
    let error = records.last().unwrap().block.stamp.0.abs_diff(group.host.clock.wall_micros());
    assert!(Span(error) < Span::millis(500), "{error}");
}

/// The stamp that each replica names in the first linearizable read that it answers.
async fn stamps_read(group: &Group) -> Vec<Stamp> {
    let request = Request::Query { query: Query::Ledger, consistency: Consistency::Linearizable };
    let read = async |seat| match group.connect(seat).await.call(&request).await? {
        Response::View { at, .. } => Some(at.stamp),
        _ => None,
    };
    join_all((0..KEYS).map(|seat| until("a replica answers", async move || read(seat).await))).await
}

/// Clocks that jump when their machine wakes, as timers do not.
struct Sleeper(Arc<dyn Clock>, Arc<AtomicU64>);

impl Clock for Sleeper {
    fn wall_micros(&self) -> u64 {
        self.0.wall_micros() + self.1.load(Relaxed)
    }

    fn boot_micros(&self) -> u64 {
        self.0.boot_micros() + self.1.load(Relaxed)
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_never_passes_off_the_time_before_a_stop_or_a_sleep_as_now() {
    let (mut group, slept) = (Group::home().await, Arc::new(AtomicU64::new(0)));
    group.seats.iter_mut().for_each(Seat::kill);
    pass(3_600_000).await;
    let started = Stamp(group.host.clock.wall_micros());
    for seat in &mut group.seats {
        let host = seat.machine.start();
        seat.start_on(Host { clock: Arc::new(Sleeper(host.clock, slept.clone())), ..host });
    }
    let stamps = stamps_read(&group).await;
    assert!(stamps.iter().all(|stamp| *stamp >= started), "{stamps:?} before {started:?}");

    slept.store(Span::hours(1).0, Relaxed);
    let (woke, stamps) = (started.after(Span::hours(1)), stamps_read(&group).await);
    assert!(stamps.iter().all(|stamp| *stamp >= woke), "{stamps:?} before {woke:?}");
}
