//! A machine with a store on it, and shorthand for the stories.

use std::ops::Range;

use host::simulated::{Machine, World};
use tidewater_store::{
    Condition, Entry, Header, LogId, Options, Part, Recovery, Result, Snapshot, Store,
};

pub const SOUND: Condition = Condition::Sound { floor: None };
/// Small enough that a few entries fill a segment, and most reads go to the disk.
pub const TINY: Options =
    Options { segment_bytes_min: 512, segment_bytes_max: 1024, cache_bytes: 200 };

pub fn machine(seed: u64) -> Machine {
    World::stepped(seed).machine("replica")
}

pub async fn try_open(machine: &Machine) -> Result<(Store, Recovery)> {
    Store::open(&machine.start(), "data".as_ref(), TINY).await
}

pub async fn open(machine: &Machine) -> (Store, Recovery) {
    try_open(machine).await.unwrap()
}

/// A new store that has a witness.
pub async fn found(machine: &Machine) -> Store {
    let (store, _) = open(machine).await;
    store.vouch(None).await.unwrap();
    store
}

pub fn id(term: u64, index: u64) -> LogId {
    LogId { term, index }
}

pub fn entries(term: u64, indexes: Range<u64>) -> Vec<Entry> {
    let entry = |index| {
        let payload = format!("entry {index} of term {term}; ").repeat(1 + index as usize % 7);
        Entry { id: id(term, index), payload: payload.into() }
    };
    indexes.map(entry).collect()
}

pub async fn append(store: &Store, entries: Vec<Entry>) -> Result<()> {
    let (sender, synced) = tokio::sync::oneshot::channel();
    store.append(entries, |result| drop(sender.send(result)));
    synced.await.unwrap()
}

/// Appends with one write for each entry.
pub async fn append_each(store: &Store, entries: Vec<Entry>) {
    for entry in entries {
        append(store, vec![entry]).await.unwrap();
    }
}

pub async fn read_all(store: &Store) -> Vec<Entry> {
    store.read(0..u64::MAX, u64::MAX).await.unwrap()
}

pub fn snapshot_of(last: LogId, parts: Vec<Part>) -> Snapshot {
    Snapshot::new(Header { last, hash: Some([7; 32]), meta: b"meta".to_vec() }, parts)
}

/// Installs a snapshot of one part.
pub async fn save_snapshot(store: &Store, last: LogId, bytes: &[u8]) -> Result<()> {
    extend_snapshot(store, last, 0, bytes).await
}

/// Installs a snapshot of `bytes`, after the last `kept` parts of the current one.
pub async fn extend_snapshot(store: &Store, last: LogId, kept: usize, bytes: &[u8]) -> Result<()> {
    let mut parts = store.snapshot().map_or(Vec::new(), |snapshot| snapshot.parts().to_vec());
    parts.drain(..parts.len() - kept);
    parts.push(store.write_part(bytes)?);
    store.install_snapshot(snapshot_of(last, parts)).await
}

pub fn read_parts(snapshot: &Snapshot) -> Result<Vec<Vec<u8>>> {
    snapshot.parts().iter().map(Part::read).collect()
}

pub fn snapshot_bytes(store: &Store) -> Vec<u8> {
    read_parts(&store.snapshot().unwrap()).unwrap().concat()
}

pub fn part_names(machine: &Machine) -> Vec<String> {
    file_names(machine).into_iter().filter(|name| name.starts_with("snapshot-part-")).collect()
}

pub fn file_names(machine: &Machine) -> Vec<String> {
    let name = |path: std::path::PathBuf| path.file_name().unwrap().to_str().unwrap().to_owned();
    machine.disk_image().into_keys().map(name).collect()
}
