//! Telling a current disk from an old one.

use host::simulated::DiskImage;
use tidewater_store::{Condition, Doubt, Floor, Store};

use crate::rig::*;

const NO_WITNESS: Condition = Condition::InDoubt(Doubt::NoWitness);
const OLD_DISK: Condition = Condition::InDoubt(Doubt::OldDisk);

#[tokio::test(start_paused = true)]
async fn a_store_stays_in_doubt_until_it_is_vouched_for_and_then_keeps_its_floor() {
    let machine = machine(1);
    let (store, recovery) = open(&machine).await;
    assert_eq!(recovery.condition, NO_WITNESS);
    store.save_vote(vec![7]).await.unwrap();

    let (store, recovery) = open(&machine).await;
    assert_eq!(recovery.condition, NO_WITNESS);
    store.vouch(Some(Floor { term: 7, log_id: Some(id(6, 40)) })).await.unwrap();
    let floor = Some(Floor { term: 7, log_id: Some(id(6, 30)) });
    store.vouch(floor).await.unwrap();
    for _restart in 0..2 {
        assert_eq!(open(&machine).await.1.condition, Condition::Sound { floor });
    }
}

#[tokio::test(start_paused = true)]
async fn a_reboot_keeps_the_log_but_not_the_witness() {
    let machine = machine(1);
    append(&found(&machine).await, entries(1, 0..3)).await.unwrap();
    machine.power_off();
    let (store, recovery) = open(&machine).await;
    assert_eq!((recovery.condition, read_all(&store).await), (NO_WITNESS, entries(1, 0..3)));
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_lacks_only_an_entry_a_vote_a_snapshot_or_a_start_is_old() {
    for missing in 0..4 {
        let machine = machine(1);
        let store = found(&machine).await;
        let backup = machine.disk_image();
        match missing {
            0 => append(&store, entries(1, 0..1)).await.unwrap(),
            1 => store.save_vote(vec![1]).await.unwrap(),
            2 => save_snapshot(&store, id(1, 5), b"state").await.unwrap(),
            _ => drop(open(&machine).await),
        }
        machine.restore_disk(&backup);
        assert_eq!(open(&machine).await.1.condition, OLD_DISK, "case {missing}");
    }
}

#[tokio::test(start_paused = true)]
async fn doubt_is_not_undone_by_putting_the_right_disk_back() {
    let machine = machine(1);
    found(&machine).await;
    let current = machine.disk_image();
    machine.restore_disk(&DiskImage::new());
    assert_eq!(open(&machine).await.1.condition, OLD_DISK);
    machine.restore_disk(&current);
    assert_eq!(open(&machine).await.1.condition, NO_WITNESS);
}

#[tokio::test(start_paused = true)]
async fn an_earlier_disk_with_more_writes_and_even_the_same_ones_is_old() {
    let machine = machine(1);
    append_each(&found(&machine).await, entries(1, 0..3)).await;
    let earlier = machine.disk_image();
    machine.restore_disk(&DiskImage::new());
    append_each(&found(&machine).await, entries(1, 0..2)).await;
    machine.restore_disk(&earlier);
    assert_eq!(open(&machine).await.1.condition, OLD_DISK);
}

#[tokio::test(start_paused = true)]
async fn a_copy_is_still_old_after_starts_on_an_empty_disk_and_on_that_copy() {
    let machine = machine(1);
    let store = found(&machine).await;
    let old = machine.disk_image();
    append(&store, entries(1, 0..1)).await.unwrap();
    for disk in [&DiskImage::new(), &old, &old] {
        machine.restore_disk(disk);
        assert_eq!(open(&machine).await.1.condition, OLD_DISK);
    }
    found(&machine).await;
    assert_eq!(open(&machine).await.1.condition, SOUND);
}

#[tokio::test(start_paused = true)]
async fn a_disk_in_doubt_is_not_old_once_it_has_freed_the_segment_with_the_witnessed_write() {
    let machine = machine(1);
    found(&machine).await.close_and_doubt().await.unwrap();
    for _start in 0..3 {
        let (store, recovery) = open(&machine).await;
        assert_eq!(recovery.condition, NO_WITNESS);
        store.close().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn idle_starts_add_only_a_few_segments_and_each_is_still_told_from_any_other() {
    let machine = machine(1);
    append(&found(&machine).await, entries(1, 0..3)).await.unwrap();
    let start = async || {
        let (host, owner) = (machine.start(), Some(b"owner".to_vec()));
        let (store, recovery) =
            Store::open_for(&host, "data".as_ref(), owner, Default::default()).await.unwrap();
        assert_eq!(read_all(&store).await, entries(1, 0..3));
        store.vouch(None).await.unwrap();
        recovery.condition
    };
    start().await;
    for _ in 0..50 {
        assert_eq!(start().await, SOUND);
    }
    assert!(file_names(&machine).len() <= 7, "{:?}", file_names(&machine));

    let before = machine.disk_image();
    start().await;
    let first_twin = machine.disk_image();
    for disk in [before, first_twin] {
        machine.restore_disk(&disk);
        assert_eq!(start().await, OLD_DISK);
    }
}
