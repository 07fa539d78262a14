//! Stamps and heights, as the log and reads show them.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use host::{Clock, Host};
use tidewater_replica::Error;
use wire::stream::{Consistency, Request, Response};
use wire::{Downtime, KEYS, Protocol, Query, Record, Role, Span, Stamp};

use crate::group::{Group, Seat};
use crate::held::Held;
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
async fn heights_keep_their_pace_after_a_slow_commit_in_one_term() {
    let (group, logs) = crate::snapshots::ledger_holding("log").await;
    pass(500).await;
    logs.iter().for_each(|log| log.release());
    pass(1_000).await;
    let records = group.records().await;
    assert_paced(&records);
    let longest = records.windows(2).max_by_key(|it| it[1].block.stamp.since(it[0].block.stamp));
    let [before, after] = longest.unwrap() else { unreachable!() };
    assert!(after.block.stamp.since(before.block.stamp) > Span::millis(300));
    assert_eq!(before.term, after.term);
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

    fn boot_id(&self) -> std::io::Result<String> {
        self.0.boot_id()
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

#[tokio::test(start_paused = true)]
async fn a_block_that_was_in_flight_during_a_sleep_does_not_pass_for_a_new_one() {
    let (mut group, slept) = (Group::home().await, Arc::new(AtomicU64::new(0)));
    let restart = |seat: &mut Seat| {
        seat.kill();
        let host = seat.machine.start();
        let host = Host { clock: Arc::new(Sleeper(host.clock, slept.clone())), ..host };
        Held::start_on(seat, host, "log")
    };
    let logs = Vec::from_iter(group.seats.iter_mut().map(restart));
    stamps_read(&group).await;
    // One block waits for the disks during the sleep, and the next one for 300 ms after it.
    logs.iter().for_each(Held::hold);
    pass(200).await;
    slept.store(Span::hours(1).0, Relaxed);
    let woke = Stamp(group.host.clock.wall_micros()).after(Span::seconds(3_590));
    logs.iter().for_each(Held::step);
    let release = async {
        pass(300).await;
        logs.iter().for_each(Held::release);
    };
    let (stamps, ()) = tokio::join!(stamps_read(&group), release);
    assert!(stamps.iter().all(|stamp| *stamp >= woke), "{stamps:?} before {woke:?}");
}

/// How far the ledger's clock is ahead of the true time, to the nearest second.
async fn seconds_ahead(group: &Group) -> u64 {
    let stamp = group.client.overview().await.unwrap().at.stamp;
    let ahead = (stamp.0 + 500_000).checked_sub(group.host.clock.wall_micros());
    ahead.expect("the ledger's clock is not behind") / 1_000_000
}

#[tokio::test(start_paused = true)]
async fn clocks_that_once_ran_ahead_hide_no_later_outage() {
    let mut group = Group::home().await;
    group.seats.iter().for_each(|seat| seat.machine.set_wall_error(3_600_000_000));
    let leader = group.leader().await;
    group.seats[leader].kill();
    group.leader().await;
    pass(500).await;
    group.seats.iter().for_each(|seat| seat.machine.set_wall_error(0));
    pass(500).await;
    for _outage in 0..3 {
        group.seats.iter_mut().for_each(Seat::power_off);
        pass(40_000).await;
        group.seats.iter_mut().for_each(Seat::start);
        assert_eq!(seconds_ahead(&group).await, 3_600);
    }
}

#[tokio::test(start_paused = true)]
async fn clocks_that_were_behind_for_a_while_leave_no_trace() {
    let mut group = Group::home().await;
    for error in [-3_600_000_000, 0] {
        group.seats.iter().for_each(|seat| seat.machine.set_wall_error(error));
        pass(500).await;
        group.seats.iter_mut().for_each(Seat::kill);
        pass(40_000).await;
        group.seats.iter_mut().for_each(Seat::start);
        assert_eq!(seconds_ahead(&group).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_pause_that_only_the_wall_clocks_show_is_counted_within_the_term() {
    let group = Group::home().await;
    let term = group.serving(0).await.term;
    group.seats.iter().for_each(|seat| seat.machine.set_wall_error(600_000_000));
    pass(500).await;
    assert_eq!((seconds_ahead(&group).await, group.serving(0).await.term), (600, term));
}

#[tokio::test(start_paused = true)]
async fn a_replica_whose_file_has_another_pace_stops_whatever_its_disk_holds() {
    let mut group = Group::home().await;
    let seat = &mut group.seats[2];
    Arc::make_mut(&mut seat.config.deployment).protocol.pace = Span::millis(10);
    for disk in [seat.machine.disk_image(), Default::default()] {
        seat.kill();
        seat.machine.restore_disk(&disk);
        seat.start();
        let (task, _stop) = seat.running.take().unwrap();
        let ended = tokio::time::timeout(Duration::from_secs(10), task).await;
        let Ok(Ok(Err(Error::Stopped { reason }))) = ended else { panic!("{ended:?}") };
        let why = "pace is 10ms in the deployment file, but the ledger was founded with 100ms";
        assert!(reason.contains(why), "{reason}");
    }
}

/// Takes all five down for 40 s, while their wall clocks are set back by as much. Some machines reboot,
/// and are off for the first `off_seconds`. Gives how many whole seconds the ledger's clock has missed.
async fn seconds_missed(reboots: usize, off_seconds: u64) -> u64 {
    let mut group = Group::home().await;
    pass(1_000).await;
    group.seats.iter_mut().for_each(Seat::kill);
    pass(1_000 * off_seconds).await;
    // A simulated machine boots as soon as it has lost power.
    group.seats[..reboots].iter_mut().for_each(Seat::power_off);
    pass(1_000 * (40 - off_seconds)).await;
    group.seats.iter().for_each(|seat| seat.machine.set_wall_error(-40_000_000));
    group.seats.iter_mut().for_each(Seat::start);
    let stamp = group.client.overview().await.unwrap().at.stamp;
    stamp.0.abs_diff(group.host.clock.wall_micros()) / 1_000_000
}

#[tokio::test(start_paused = true)]
async fn an_outage_is_counted_although_the_wall_clocks_go_back_during_it() {
    for reboots in 0..=2 {
        assert_eq!(seconds_missed(reboots, 40).await, 0, "after {reboots} reboots");
    }
}

#[tokio::test(start_paused = true)]
async fn an_outage_is_counted_although_all_five_reboot_and_their_wall_clocks_go_back() {
    assert!(seconds_missed(KEYS, 0).await <= 1, "the outage was not counted");
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_has_lost_its_reading_waits_for_two_peers_that_have_theirs() {
    let mut group = Group::home().await;
    pass(1_000).await;
    group.seats.iter_mut().for_each(Seat::kill);
    pass(40_000).await;
    for (number, seat) in group.seats.iter_mut().enumerate() {
        seat.machine.set_wall_error(-40_000_000);
        if number < 2 {
            seat.machine.flip_bit("data/clock".as_ref(), 0);
        }
    }
    // Seat 0 stands first, after a silence.
    group.seats[..3].iter_mut().for_each(Seat::start);
    pass(500).await;
    group.seats[3].start();
    assert_eq!(seconds_ahead(&group).await, 0);
}

/// What the first block says after the first `reboots` machines were off for 40 s.
async fn downtime_after(reboots: usize, seconds_back: i64) -> Downtime {
    let mut group = Group::home().await;
    pass(1_000).await;
    let term = group.serving(0).await.term;
    group.seats.iter_mut().for_each(Seat::kill);
    pass(40_000).await;
    group.seats[..reboots].iter_mut().for_each(Seat::power_off);
    group.seats.iter().for_each(|seat| seat.machine.set_wall_error(-1_000_000 * seconds_back));
    // A replica that runs alone notes its count again, under the new boot's id.
    for seat in &mut group.seats {
        seat.start();
        pass(30_000).await;
        seat.kill();
    }
    group.seats.iter_mut().for_each(Seat::start);
    let later = group.records().await.into_iter().filter(|it| it.term > term);
    let downtimes = Vec::from_iter(later.map(|it| it.block.downtime));
    assert!(downtimes[1..].iter().all(|it| *it == Downtime::Measured));
    downtimes[0]
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_says_whether_it_could_measure_the_outage() {
    assert_eq!(downtime_after(3, 3_600).await, Downtime::Measured);
    assert_eq!(downtime_after(4, 0).await, Downtime::Estimated);
    assert_eq!(downtime_after(KEYS, 0).await, Downtime::Estimated);
    assert_eq!(downtime_after(KEYS, 60).await, Downtime::Unknown);
}

#[tokio::test(start_paused = true)]
async fn a_reboot_too_quick_for_the_wall_clocks_to_show_is_still_an_outage() {
    let (mut group, _home) = crate::links::pair().await;
    pass(1_000).await;
    let term = group.serving(0).await.term;
    group.seats.iter_mut().for_each(Seat::power_off);
    group.seats.iter_mut().for_each(Seat::start);
    let records = group.records().await;
    let first = records.iter().position(|it| it.term > term).unwrap();
    let [before, after] = [first - 1, first].map(|index| &records[index].block);
    assert_eq!(after.downtime, Downtime::Estimated);
    assert!(after.stamp.since(before.stamp) > Protocol::default().stale_after);
}

#[tokio::test(start_paused = true)]
async fn an_unmeasured_outage_stays_so_if_the_first_block_after_it_is_lost() {
    let mut group = Group::home().await;
    pass(1_000).await;
    let term = group.serving(0).await.term;
    group.seats.iter_mut().for_each(Seat::power_off);
    let start = |seat: &mut Seat| Held::start_on(seat, seat.machine.start(), "log");
    let logs = Vec::from_iter(group.seats.iter_mut().map(start));
    // The new leader waits a second for this one's clock, so its first block is the next write.
    until("all five have rejoined", async || {
        let statuses = join_all((0..KEYS).map(|seat| group.status(seat))).await;
        statuses
            .iter()
            .all(|it| it.as_ref().is_some_and(|it| it.role != Role::InDoubt))
            .then_some(())
    })
    .await;
    group.seats[KEYS - 1].kill();
    pass(700).await;
    logs.iter().for_each(Held::hold);
    pass(1_500).await;
    assert!(logs.iter().any(Held::has_work));
    group.seats.iter_mut().for_each(Seat::kill);
    group.seats.iter_mut().for_each(Seat::start);
    let first = group.records().await.into_iter().find(|it| it.term > term).unwrap();
    assert_eq!(first.block.downtime, Downtime::Estimated);
}

#[tokio::test(start_paused = true)]
async fn the_time_before_a_restore_never_counts_as_measured() {
    let mut group = Group::home().await;
    pass(1_000).await;
    let term = group.serving(0).await.term;
    group.seats.iter_mut().for_each(Seat::kill);
    for seat in &mut group.seats {
        seat.start_restored().await;
    }
    let first = group.records().await.into_iter().find(|it| it.term > term).unwrap();
    assert_eq!(first.block.downtime, Downtime::Estimated);
}

#[tokio::test(start_paused = true)]
async fn folders_that_move_to_machines_with_a_long_uptime_do_not_move_the_ledgers_clock() {
    let mut group = Group::home().await;
    pass(100_000).await;
    group.seats.iter_mut().for_each(Seat::kill);
    let folders = Vec::from_iter(group.seats.iter().map(|seat| seat.machine.disk_image()));
    // Each seat's folder, with the reading of the next seat's machine.
    for (seat, next) in group.seats.iter_mut().zip(folders.iter().cycle().skip(1)) {
        let mut folder = seat.machine.disk_image();
        let file = folder.keys().find(|path| path.ends_with("clock")).unwrap().clone();
        folder.insert(file.clone(), next[&file].clone());
        seat.machine.restore_disk(&folder);
        seat.start();
    }
    assert_eq!(seconds_ahead(&group).await, 0);
}

/// A boot time that is a day ahead of the machine's, under the same boot id.
struct Shifted(Arc<dyn Clock>);

impl Clock for Shifted {
    fn wall_micros(&self) -> u64 {
        self.0.wall_micros()
    }

    fn boot_micros(&self) -> u64 {
        self.0.boot_micros() + Span::hours(24).0
    }

    fn boot_id(&self) -> std::io::Result<String> {
        self.0.boot_id()
    }
}

#[tokio::test(start_paused = true)]
async fn one_boot_time_that_leaps_at_a_restart_does_not_move_the_ledgers_clock() {
    for hears_a_leader in [true, false] {
        let mut group = Group::home().await;
        pass(1_000).await;
        let [leader, next, ..] = group.ranks().await;
        let (shifted, restarted) =
            if hears_a_leader { (next, next..next + 1) } else { (0, 0..KEYS) };
        group.seats[restarted.clone()].iter_mut().for_each(Seat::kill);
        for number in restarted {
            let mut host = group.seats[number].machine.start();
            if number == shifted {
                host.clock = Arc::new(Shifted(host.clock));
            }
            group.seats[number].start_on(host);
        }
        pass(1_000).await;
        if hears_a_leader {
            group.seats[leader].kill();
        }
        assert_eq!((group.leader().await, seconds_ahead(&group).await), (shifted, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn clocks_that_are_set_right_during_a_stop_do_not_put_the_ledger_ahead() {
    let (venue, home) = crate::links::pair().await;
    // Only at the venue do other clocks time a reboot.
    for (mut group, stop) in [(home, Seat::kill as fn(&mut Seat)), (venue, Seat::power_off)] {
        pass(1_000).await;
        group.seats.iter().for_each(|seat| seat.machine.set_wall_error(-3_600_000_000));
        pass(2_000).await;
        group.seats.iter_mut().for_each(stop);
        group.seats.iter().for_each(|seat| seat.machine.set_wall_error(0));
        pass(40_000).await;
        group.seats.iter_mut().for_each(Seat::start);
        assert_eq!(seconds_ahead(&group).await, 0);
    }
}
