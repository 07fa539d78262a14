//! Snapshots that share parts, and copies of them.

use tidewater_store::{Condition, Doubt, Snapshot, SnapshotCopy, Store};

use crate::rig::*;

const SIZES: [usize; 6] = [0, 1, (1 << 20) - 1, 0, 1 << 20, (3 << 20) + 1];

fn pattern(size: usize) -> Vec<u8> {
    Vec::from_iter((0..size).map(|byte| (byte % 251) as u8))
}

/// A snapshot with a part of each of the [`SIZES`], which is not installed.
fn assorted(store: &Store) -> Snapshot {
    snapshot_of(id(1, 9), SIZES.map(|size| store.write_part(&pattern(size)).unwrap()).into())
}

fn copy(store: &Store, of: &Snapshot, pieces: &[u64]) -> Option<SnapshotCopy> {
    let add =
        |copy: SnapshotCopy, &number| copy.write_piece(&of.read_piece(number).unwrap()).unwrap();
    pieces.iter().try_fold(store.begin_copy(of.manifest()).unwrap(), add)
}

/// Waits for the removals that are under way, which share a thread with installations.
async fn await_removals(store: &Store) {
    store.install_snapshot(snapshot_of(id(0, 0), Vec::new())).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn parts_of_any_size_are_read_back_and_copied() {
    let (here, there) = (machine(1), machine(2));
    let store = found(&here).await;
    store.install_snapshot(assorted(&store)).await.unwrap();
    let original = open(&here).await.0.snapshot().unwrap();
    assert!(read_parts(&original).unwrap() == SIZES.map(pattern));
    assert_eq!((original.manifest().pieces(), original.read_piece(7).unwrap().len()), (7, 0));

    let store = found(&there).await;
    let copied = copy(&store, &original, &[0, 1, 2, 3, 4, 5, 6]).unwrap().finish().unwrap();
    store.install_snapshot(copied).await.unwrap();
    let copied = open(&there).await.0.snapshot().unwrap();
    assert!(
        copied.header() == original.header() && read_parts(&copied).unwrap() == SIZES.map(pattern)
    );
}

#[tokio::test(start_paused = true)]
async fn a_copy_with_a_wrong_piece_is_refused_and_leaves_nothing() {
    let (source, machine) = (found(&machine(1)).await, machine(2));
    let (original, store) = (assorted(&source), found(&machine).await);
    save_snapshot(&store, id(1, 1), b"own").await.unwrap();
    let mut flipped = original.read_piece(0).unwrap().to_vec();
    flipped[4] ^= 1;
    assert!(copy(&store, &original, &[]).unwrap().write_piece(&flipped).unwrap().is_none());
    assert!(copy(&store, &original, &[0, 1, 2, 4]).is_none(), "out of order");
    assert!(copy(&store, &original, &[0, 1, 2, 3, 4, 5, 6, 0]).is_none(), "one too many");
    for pieces in [&[0, 1, 2, 3, 4, 5][..], &[0, 2, 1, 3, 4, 5, 6]] {
        assert!(copy(&store, &original, pieces).unwrap().finish().is_none(), "{pieces:?}");
    }
    await_removals(&store).await;
    assert_eq!((part_names(&machine).len(), snapshot_bytes(&store)), (1, b"own".into()));
}

#[tokio::test(start_paused = true)]
async fn a_part_stays_until_no_snapshot_holds_it() {
    let machine = machine(1);
    let store = found(&machine).await;
    let numbers = async || {
        await_removals(&store).await;
        String::from_iter(part_names(&machine).iter().filter_map(|name| name.chars().last()))
    };
    save_snapshot(&store, id(1, 1), b"a").await.unwrap();
    extend_snapshot(&store, id(1, 2), 1, b"b").await.unwrap();
    let held = store.snapshot().unwrap();
    extend_snapshot(&store, id(1, 3), 1, b"c").await.unwrap();
    assert_eq!(
        (numbers().await, read_parts(&held).unwrap().concat()),
        ("123".into(), b"ab".into())
    );
    drop(held);
    assert_eq!((numbers().await, snapshot_bytes(&store)), ("23".into(), b"bc".into()));
}

#[tokio::test(start_paused = true)]
async fn a_late_or_abandoned_snapshot_changes_nothing() {
    let machine = machine(1);
    let store = found(&machine).await;
    save_snapshot(&store, id(1, 9), b"newer").await.unwrap();
    save_snapshot(&store, id(1, 5), b"older").await.unwrap();
    drop(store.write_part(b"abandoned").unwrap());
    await_removals(&store).await;
    assert_eq!(part_names(&machine), ["snapshot-part-000000000001"]);
    assert_eq!(snapshot_bytes(&open(&machine).await.0), b"newer");
}

#[tokio::test(start_paused = true)]
async fn an_intact_part_of_another_snapshot_is_damage() {
    let (here, there) = (machine(1), machine(2));
    save_snapshot(&found(&here).await, id(1, 9), b"ours").await.unwrap();
    save_snapshot(&found(&there).await, id(1, 9), b"hers").await.unwrap();
    let (mut image, path) = (here.disk_image(), "data/snapshot-part-000000000001".as_ref());
    image.extend(there.disk_image().remove_entry::<std::path::Path>(path));
    here.restore_disk(&image);
    let (_, recovery) = open(&here).await;
    assert_eq!(recovery.condition, Condition::InDoubt(Doubt::Damaged));
    assert_eq!(recovery.damage.unwrap(), "snapshot-part-000000000001 belongs to another snapshot");
}
