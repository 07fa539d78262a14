//! Ordinary use.

use host::Host;
use host::simulated::DiskFault;
use tidewater_store::{Options, Store};

use crate::rig::*;

#[tokio::test]
async fn a_real_folder_is_locked_and_comes_back_as_it_was_left() {
    let (host, folder) = (Host::real(), tempfile::tempdir().unwrap());
    let open = || Store::open(&host, folder.path(), TINY);
    let (store, _) = open().await.unwrap();
    assert_eq!(open().await.err().unwrap().code(), "data_folder_in_use");
    store.vouch(None).await.unwrap();
    store.save_vote(b"term 2".to_vec()).await.unwrap();
    append_each(&store, entries(1, 0..40)).await;
    save_snapshot(&store, id(1, 20), b"state").await.unwrap();
    store.purge(id(1, 19)).await.unwrap();
    store.truncate(30).await.unwrap();
    append(&store, entries(2, 30..33)).await.unwrap();
    store.close().await.unwrap();
    assert_eq!(store.flush().await.unwrap_err().code(), "store_closed");

    let (store, recovery) = open().await.unwrap();
    host.disk.remove_witness_folder(folder.path()).unwrap();
    assert_eq!((recovery.condition, recovery.damage, recovery.torn_write), (SOUND, None, false));
    assert_eq!(store.vote().unwrap(), b"term 2");
    assert_eq!((store.purged(), store.last()), (Some(id(1, 19)), Some(id(2, 32))));
    assert_eq!(read_all(&store).await, [entries(1, 20..30), entries(2, 30..33)].concat());
    assert_eq!(snapshot_bytes(&store), b"state");
    store.close().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn entries_can_be_read_and_replaced_before_they_are_synced() {
    let store = found(&machine(1)).await;
    store.append(entries(1, 0..10), drop);
    assert_eq!(read_all(&store).await, entries(1, 0..10));
    drop(store.truncate(5));
    store.append(entries(22, 5..20), drop);
    store.flush().await.unwrap();
    assert_eq!(read_all(&store).await, [entries(1, 0..5), entries(22, 5..20)].concat());
    assert_eq!((store.id_at(5), store.id_at(20)), (Some(id(22, 5)), None));
}

#[tokio::test(start_paused = true)]
async fn changes_that_wait_together_share_one_sync() {
    let machine = machine(1);
    let (store, _) =
        Store::open(&machine.start(), "data".as_ref(), Options::default()).await.unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    machine.fail_disk_after(2, DiskFault::Kill);
    entries(1, 0..100).into_iter().for_each(|entry| store.append(vec![entry], Result::unwrap));
    store.save_vote(vec![1]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_read_stops_at_its_byte_limit_but_returns_at_least_one_entry() {
    let store = found(&machine(1)).await;
    append(&store, entries(1, 0..5)).await.unwrap();
    assert_eq!((store.bytes_from(0), store.bytes_from(3)), (15 * 19, 9 * 19));
    assert_eq!(store.read(1..5, 5 * 19).await.unwrap(), entries(1, 1..3));
    assert_eq!(store.read(1..5, 0).await.unwrap(), entries(1, 1..2));
    assert_eq!(store.read(5..9, 1000).await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn compaction_keeps_the_disk_bounded() {
    let machine = machine(1);
    let store = found(&machine).await;
    for round in 0..100 {
        append_each(&store, entries(1, round * 20..round * 20 + 20)).await;
        save_snapshot(&store, id(1, round * 20 + 15), b"state").await.unwrap();
        store.purge(id(1, round * 20 + 15)).await.unwrap();
        let bytes: usize = machine.disk_image().values().map(Vec::len).sum();
        assert!(bytes < 12_000, "{bytes} bytes after round {round}");
    }
    let (store, recovery) = open(&machine).await;
    assert_eq!((recovery.condition, recovery.torn_write), (SOUND, false));
    assert_eq!(read_all(&store).await, entries(1, 1996..2000));
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_past_the_end_restarts_the_log_there() {
    let machine = machine(1);
    let store = found(&machine).await;
    append(&store, entries(1, 0..3)).await.unwrap();
    save_snapshot(&store, id(4, 90), b"from the leader").await.unwrap();
    store.purge(id(4, 90)).await.unwrap();
    assert_eq!(store.last(), Some(id(4, 90)));
    append(&store, entries(4, 91..93)).await.unwrap();
    assert_eq!(read_all(&open(&machine).await.0).await, entries(4, 91..93));
}

#[tokio::test(start_paused = true)]
async fn a_gap_is_refused() {
    let store = found(&machine(1)).await;
    append(&store, entries(1, 0..3)).await.unwrap();
    assert_eq!(append(&store, entries(1, 4..5)).await.unwrap_err().code(), "log_gap");
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_or_a_failed_sync_stops_acknowledgements_for_good() {
    for (fault, code) in [(DiskFault::Full, "disk_full"), (DiskFault::SyncFails, "disk_failed")] {
        let machine = machine(1);
        let store = found(&machine).await;
        append(&store, entries(1, 0..3)).await.unwrap();
        machine.fail_disk_after(0, fault);
        assert_eq!(append(&store, entries(1, 3..4)).await.unwrap_err().code(), code);
        machine.mend_disk();
        assert_eq!(store.save_vote(vec![2]).await.unwrap_err().code(), code);
        assert_eq!(store.failed().await.code(), code);

        let (store, recovery) = open(&machine).await;
        assert_eq!(recovery.condition, SOUND);
        let held = read_all(&store).await;
        assert_eq!(held[..3], entries(1, 0..3));
        machine.power_off();
        assert_eq!(read_all(&open(&machine).await.0).await, held, "what it showed was not synced");
    }
}

#[tokio::test]
async fn the_next_segment_is_filled_in_step_with_the_log() {
    const MIB: u64 = 1 << 20;
    let machine = machine(1);
    let options =
        Options { segment_bytes_min: 3 * MIB, segment_bytes_max: 3 * MIB, cache_bytes: 0 };
    let (store, _) = Store::open(&machine.start(), "data".as_ref(), options).await.unwrap();
    let mut seen = vec![];
    for index in 0..4 {
        let payload = vec![7; 640 << 10].into();
        append(&store, vec![tidewater_store::Entry { id: id(1, index), payload }]).await.unwrap();
        // This queues behind the filling.
        save_snapshot(&store, id(1, index), b"state").await.unwrap();
        let mut files = machine.disk_image().into_iter();
        let next = files.find(|(path, _)| path.to_str().unwrap().ends_with('2')).unwrap();
        seen.push((next.0.ends_with("blank-2"), next.1.len() >> 10));
    }
    assert_eq!(seen, [(true, 1_024), (true, 1_792), (true, 2_816), (false, 3_072)]);
}
