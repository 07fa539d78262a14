//! A machine with a store on it, and shorthand for the stories.

use std::io::{Read, Write};
use std::ops::Range;

use host::simulated::{Machine, World};
use tidewater_store::{Entry, LogId, Options, Recovery, Result, Standing, Store};

pub const SOUND: Standing = Standing::Sound { floor: None };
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

pub async fn save_snapshot(store: &Store, last: LogId, bytes: &[u8]) -> Result<()> {
    let mut writer = store.begin_snapshot(last, b"meta".to_vec())?;
    writer.write_all(bytes)?;
    store.install_snapshot(writer.finish()?).await.map(drop)
}

pub fn snapshot_bytes(store: &Store) -> Vec<u8> {
    let mut bytes = Vec::new();
    store.snapshot().unwrap().reader().read_to_end(&mut bytes).unwrap();
    bytes
}

pub fn file_names(machine: &Machine) -> Vec<String> {
    let name = |path: std::path::PathBuf| path.file_name().unwrap().to_str().unwrap().to_owned();
    machine.disk_image().into_keys().map(name).collect()
}
