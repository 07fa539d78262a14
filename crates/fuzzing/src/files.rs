//! What is read from a disk.

use std::io::{Read, Write};
use std::path::Path;

use collateral::Collateral;
use host::simulated::{DiskImage, Machine, World};
use ledger::Ledger;
use store::{Entry, LogId, Options, Store};
use venue::Versioned;
use wire::Deployment;

use crate::ledgers::saved;
use crate::pair::{DEPLOYMENT, Pair};

/// The contents of a snapshot.
pub(crate) fn state(bytes: &[u8]) {
    drop(Ledger::<Versioned>::load(&mut &bytes[..]));
    drop(Ledger::<Collateral>::load(&mut &bytes[..]));
}

pub(crate) fn state_examples() -> Vec<Vec<u8>> {
    let pair = Pair::trading();
    vec![saved(&pair.venue.ledger), saved(&pair.home.ledger)]
}

const SEGMENT_BYTES: usize = 512;
/// An input is these files, each but the last of [`SEGMENT_BYTES`].
const FILES: [&str; 3] = ["data/log-000000000001", "data/log-000000000002", "data/snapshot"];

async fn open(machine: &Machine) -> store::Result<(Store, store::Recovery)> {
    let bytes = SEGMENT_BYTES as u64;
    let options = Options { segment_bytes_min: bytes, segment_bytes_max: bytes, cache_bytes: 0 };
    Store::open(&machine.start(), Path::new("data"), options).await
}

fn on_a_machine<T>(work: impl AsyncFnOnce(Machine) -> store::Result<T>) -> store::Result<T> {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build()?;
    runtime.block_on(work(World::stepped(1).machine("replica")))
}

/// Any data folder opens, can be read in full, and is undamaged the second time.
pub(crate) fn store(bytes: &[u8]) {
    let files = FILES.iter().zip(bytes.chunks(SEGMENT_BYTES));
    let image = DiskImage::from_iter(files.map(|(path, bytes)| (path.into(), bytes.to_vec())));
    let outcome = on_a_machine(async |machine| {
        machine.restore_disk(&image);
        let (store, _) = open(&machine).await?;
        let entries = store.read(0..u64::MAX, u64::MAX).await?;
        if let Some(snapshot) = store.snapshot() {
            snapshot.reader().read_to_end(&mut Vec::new())?;
        }
        let (store, recovery) = open(&machine).await?;
        assert_eq!((recovery.damage, store.read(0..u64::MAX, u64::MAX).await?), (None, entries));
        Ok(())
    });
    assert!(matches!(outcome, Ok(()) | Err(store::Error::UnknownVersion { .. })), "{outcome:?}");
}

pub(crate) fn store_examples() -> Vec<Vec<u8>> {
    let image = on_a_machine(async |machine| {
        let id = |index| LogId { term: 1, index };
        let entries =
            |from| (from..from + 3).map(|index| Entry { id: id(index), payload: "block".into() });
        let (store, _) = open(&machine).await?;
        store.append(entries(0).collect(), drop);
        store.save_vote(b"vote".to_vec()).await?;
        let mut snapshot = store.begin_snapshot(id(1), b"meta".to_vec())?;
        snapshot.write_all(b"state")?;
        store.install_snapshot(snapshot.finish()?).await?;
        let (store, _) = open(&machine).await?;
        drop((store.purge(id(0)), store.truncate(2)));
        store.append(entries(2).collect(), drop);
        store.close().await?;
        Ok(machine.disk_image())
    });
    let image = image.expect("the simulated disk works");
    vec![FILES.iter().flat_map(|path| image[Path::new(path)].clone()).collect()]
}

/// A deployment file that is accepted can be written out again, and founded.
pub(crate) fn deployment(bytes: &[u8]) {
    let Ok(deployment) = Deployment::from_toml(&String::from_utf8_lossy(bytes)) else { return };
    assert_eq!(Deployment::from_toml(&deployment.to_toml()).as_ref(), Ok(&deployment));
    Ledger::<Versioned>::found(&deployment, wire::LedgerId::VENUE).expect("it was accepted");
}

pub(crate) fn deployment_examples() -> Vec<Vec<u8>> {
    vec![DEPLOYMENT.to_toml().into_bytes()]
}

pub(crate) fn scenario(bytes: &[u8]) {
    drop(drill::scenario::Source::new(String::from_utf8_lossy(bytes)).read());
}

pub(crate) fn scenario_examples() -> Vec<Vec<u8>> {
    let drills = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../drills"));
    let mut paths =
        Vec::from_iter(drills.expect("it is in the repository").flatten().map(|it| it.path()));
    paths.sort();
    paths.iter().flat_map(std::fs::read).collect()
}
