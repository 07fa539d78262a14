//! A mirror that a follower feeds, on a machine of its own.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use host::Host;
use tidewater_consensus::standby::{Fault, Mirror, Purpose, Unshipped};
use tidewater_consensus::{Position, Seat, StateMachine, read_folder};
use tokio::time::{sleep, timeout};

use crate::group::{ALL, Group, fill, holder, ms, short_log};
use crate::list::List;

const COPY: &str = "copy";

async fn open(host: &Host) -> Mirror {
    reopen(host, None).await.unwrap()
}

async fn reopen(host: &Host, synced: Option<Position>) -> Result<Mirror, Fault> {
    Mirror::open(host, Path::new(COPY), "test".into(), synced, Purpose::Backup).await
}

fn list() -> List {
    let list = List::default();
    list.0.lock().cut_every = 5;
    list
}

/// Feeds and runs `mirror` from `seat`, and keeps the last index that it has called `synced`.
async fn follow(
    (group, seat): (&Group, Seat),
    (mirror, mut machine): (&Mirror, impl StateMachine),
    synced: &Arc<AtomicU64>,
) -> Fault {
    let feeding = async {
        let mut shipper = group.consensus(seat).ship(mirror.resume_after()).unwrap();
        loop {
            let executed = group.replica(seat).list.0.lock().position;
            let (shipped, synced) = (shipper.next(executed).await.unwrap(), synced.clone());
            let note =
                move || _ = shipped.reaches_end.then(|| synced.store(executed.index, Relaxed));
            match mirror.receive(&shipped.bytes, &ALL.map(|it| holder(it, 0).1.key), note).await {
                Ok(is_signed) => assert!(is_signed),
                Err(fault) => return fault,
            }
            sleep(ms(3)).await;
        }
    };
    tokio::select! {
        biased;
        fault = feeding => fault,
        fault = mirror.execute(&mut machine) => fault,
    }
}

/// A group that has a signed snapshot, one of its followers, and its blocks.
async fn busy_group(seed: u64) -> (Group, Seat, Vec<String>) {
    let group = Group::tuned(seed, short_log()).await;
    let ([_, follower, ..], mut blocks) = (group.cast().await, group.blocks(0));
    fill(&group, &mut blocks, 8).await;
    (group, follower, blocks)
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_at_any_moment_leaves_a_whole_backup_with_all_that_was_called_synced() {
    let group = Group::new(1).await;
    let ([leader, follower, ..], site) = (group.cast().await, group.world.machine("standby"));
    let synced = Arc::default();
    let load = async {
        for number in 0.. {
            group.propose(leader, &format!("{number}{}", " ".repeat(300)));
            sleep(ms(4)).await;
        }
    };
    let cuts = async {
        sleep(ms(200)).await;
        let (mut checked, lives) = (vec![], [300].into_iter().chain(1..80));
        for life in lives {
            let mirror = reopen(&site.start(), checked.last().copied()).await.unwrap();
            let following = follow((&group, follower), (&mirror, list()), &synced);
            timeout(ms(life), following).await.expect_err("nothing is wrong");
            checked.extend(mirror.checked());
            site.power_off();
            drop(mirror);

            // It is read on another machine, so that the next start finds it as the cut left it.
            let reader = group.world.machine("reader");
            reader.restore_disk(&site.disk_image());
            let found = read_folder(&reader.start(), Path::new(COPY)).await.unwrap().unwrap();
            assert_eq!(found.damage, None);
            let (state, end) = (found.state.position, found.entries.last().map(|it| it.position));
            assert!(end.unwrap_or(state).index >= synced.load(Relaxed), "after {life} ms");
            assert!(found.state.hash.is_some() && list().checker()(found.state));
        }
        checked.dedup();
        assert!(checked.is_sorted() && checked.len() > 40, "{checked:?}");
    };
    tokio::select! {
        biased;
        () = cuts => {}
        () = load => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_state_that_differs_from_the_replicas_never_becomes_the_snapshot() {
    let (group, follower, mut blocks) = busy_group(2).await;
    let (mirror, state) = (open(&group.world.machine("standby").start()).await, list());
    let spoil = async {
        group.until("it is seeded", |_| mirror.checked().is_some()).await;
        state.0.lock().blocks[0].push('?');
        let seeded = mirror.checked();
        fill(&group, &mut blocks, 12).await;
        seeded
    };
    let synced = Arc::default();
    let following =
        timeout(ms(60_000), follow((&group, follower), (&mirror, state.clone()), &synced));
    let (fault, seeded) = tokio::join!(following, spoil);
    assert!(matches!(fault, Ok(Fault::Diverged(_))), "{fault:?}");
    assert_eq!(mirror.checked(), seeded);
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_is_away_holds_back_no_purge_and_is_told_that_its_place_is_gone() {
    let (group, follower, mut blocks) = busy_group(3).await;
    let executed = || group.replica(follower).list.0.lock().position;
    let mut shipper = group.consensus(follower).ship(Some(executed())).unwrap();
    assert!(shipper.next(executed()).await.unwrap().reaches_end);
    fill(&group, &mut blocks, 60).await;
    assert_eq!(shipper.next(executed()).await.err(), Some(Unshipped::Gone));
}

#[tokio::test(start_paused = true)]
async fn a_backlog_begins_with_a_short_shipment() {
    let group = Group::new(5).await;
    let [leader, follower, ..] = group.cast().await;
    let executed = || group.replica(follower).list.0.lock().position;
    group.propose(leader, "first");
    sleep(ms(200)).await;
    let mut shipper = group.consensus(follower).ship(Some(executed())).unwrap();
    for _ in 0..20 {
        group.propose(leader, &" ".repeat(10_000));
    }
    sleep(ms(200)).await;
    let first = shipper.next(executed()).await.unwrap();
    assert!((10_000..20_000).contains(&first.bytes.len()) && !first.reaches_end);
    assert!(shipper.next(executed()).await.unwrap().reaches_end);
}

#[tokio::test(start_paused = true)]
async fn a_seed_needs_the_signatures_of_two_known_holders() {
    let (group, follower, _) = busy_group(4).await;
    let mirror = open(&group.world.machine("standby").start()).await;
    let executed = group.replica(follower).list.0.lock().position;
    let seed = group.consensus(follower).ship(None).unwrap().next(executed).await.unwrap().bytes;
    let one_founder = ALL.map(|seat| holder(seat, u64::from(seat != follower)).1.key);
    let refused = mirror.receive(&seed, &one_founder, || ()).await;
    assert!(matches!(refused, Err(Fault::Refused(_))), "{refused:?}");
    assert!(mirror.last().is_none() && !mirror.has_partial_seed());
    mirror.receive(&seed, &ALL.map(|seat| holder(seat, 0).1.key), || ()).await.unwrap();
    assert!(mirror.has_partial_seed() || mirror.last().is_some());
}

/// A mirror with all that `seat` has.
async fn caught_up(group: &Group, seat: Seat, host: &Host) -> Mirror {
    let mirror = open(host).await;
    let synced = Arc::default();
    timeout(ms(1_000), follow((group, seat), (&mirror, list()), &synced)).await.unwrap_err();
    mirror
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_cannot_be_read_or_ends_too_soon_is_left_as_it_is() {
    let (group, follower, _) = busy_group(6).await;
    let site = group.world.machine("standby");
    let mirror = caught_up(&group, follower, &site.start()).await;
    mirror.close().await;
    let (last, image) = (mirror.last().unwrap(), site.disk_image());
    let refuses = async |synced| {
        let opened = reopen(&site.start(), Some(synced)).await;
        matches!(opened, Err(Fault::Damaged(_))) && site.disk_image() == image
    };
    assert!(refuses(Position { index: last.index + 1, ..last }).await);
    for file in image.keys().filter(|it| !it.to_str().unwrap().contains("blank")) {
        site.make_unreadable(file);
        assert!(refuses(last).await, "{file:?}");
        site.restore_disk(&image);
    }
    assert_eq!(reopen(&site.start(), Some(last)).await.unwrap().last(), Some(last));
}

#[tokio::test(start_paused = true)]
async fn a_copy_is_not_continued_from_a_log_that_has_another_block_at_its_last_position() {
    let mut twins = vec![];
    for block in ["kept", "other"] {
        let (group, follower, _) = busy_group(7).await;
        group.propose(group.cast().await[0], block);
        sleep(ms(200)).await;
        twins.push((group, follower));
    }
    let [(first, seat), (second, other_seat)] = &twins[..] else { unreachable!() };
    let mirror = caught_up(first, *seat, &first.world.machine("standby").start()).await;
    assert_eq!(mirror.last(), Some(second.replica(*other_seat).list.0.lock().position));
    let synced = Arc::default();
    let fault = timeout(ms(1_000), follow((second, *other_seat), (&mirror, list()), &synced)).await;
    assert!(matches!(fault, Ok(Fault::Stuck(_))), "{fault:?}");
}
