//! How long an append takes to be synced and witnessed on this machine's disk.
//!
//! `cargo bench -p tidewater-store` writes under the system's temporary folder; set `TMPDIR` to
//! measure another disk.

use std::time::{Duration, Instant};

use host::Host;
use tidewater_store::{Entry, Header, LogId, Options, Snapshot, Store};

const SNAPSHOT_MIB: usize = 1_024;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (host, folder) = (Host::real(), tempfile::tempdir()?);
    let (store, _) = Store::open(&host, folder.path(), Options::default()).await?;
    store.vouch(None).await?;
    for (bytes, appends) in [(1 << 10, 5_000), (16 << 10, 5_000), (1 << 20, 500)] {
        let waits = append_while(&store, bytes, |done| done < appends).await;
        report(&format!("{} KiB", bytes >> 10), waits);
    }

    let (snapshotting, last) = (store.clone(), store.last().ok_or("the log is empty")?);
    let snapshot = std::thread::spawn(move || {
        let part = snapshotting.write_part(&vec![7; SNAPSHOT_MIB << 20]);
        part.map(|part| Snapshot::new(Header { last, hash: None, meta: Vec::new() }, vec![part]))
    });
    report(
        "16 KiB beside a 1 GiB snapshot",
        append_while(&store, 16 << 10, |_| !snapshot.is_finished()).await,
    );
    store.install_snapshot(snapshot.join().expect("the snapshot's thread does not panic")?).await?;
    store.close().await?;

    let (began, log_mib) = (Instant::now(), store.bytes_from(0) >> 20);
    Store::open(&host, folder.path(), Options::default()).await?.0.close().await?;
    println!("reopening that snapshot and {log_mib} MiB of log: {:.0?}", began.elapsed());
    Ok(host.disk.remove_witness_folder(folder.path())?)
}

async fn append_while(store: &Store, bytes: usize, more: impl Fn(usize) -> bool) -> Vec<Duration> {
    let payload = bytes::Bytes::from(vec![7; bytes]);
    let mut waits = Vec::new();
    while more(waits.len()) {
        let id = LogId { term: 1, index: store.last().map_or(0, |last| last.index + 1) };
        let (sender, synced) = tokio::sync::oneshot::channel();
        let began = Instant::now();
        store.append(vec![Entry { id, payload: payload.clone() }], |result| {
            drop(sender.send(result))
        });
        synced.await.expect("the store answers").expect("the disk works");
        waits.push(began.elapsed());
    }
    waits
}

fn report(what: &str, mut waits: Vec<Duration>) {
    waits.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    println!("{what}: p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}");
}
