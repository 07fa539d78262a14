//! What is read from a disk.

use std::path::Path;

use collateral::Collateral;
use host::simulated::{DiskImage, Machine, World};
use ledger::Ledger;
use store::{Entry, LogId, Options, Store};
use vault::Vault;
use venues::Versioned;
use wire::Deployment;

use crate::ledgers::saved;
use crate::pair::{DEPLOYMENT, Pair};

/// The contents of a snapshot.
pub(crate) fn state(bytes: &[u8]) {
    drop(Ledger::<Versioned>::load(&mut &bytes[..]));
    drop(Ledger::<Collateral>::load(&mut &bytes[..]));
}

pub(crate) fn state_examples() -> Vec<Vec<u8>> {
    let pair = Pair::waiting();
    vec![saved(&pair.venue.ledger), saved(&pair.home.ledger)]
}

const SEGMENT_BYTES: usize = 512;
/// An input is the snapshot's list of parts, of this size, and then the other files.
const LIST_BYTES: usize = 101;
/// Each but the last is of [`SEGMENT_BYTES`].
const FILES: [&str; 3] =
    ["data/log-000000000001", "data/log-000000000002", "data/snapshot-part-000000000001"];
const LIST: &str = "data/snapshot";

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
    let (list, bytes) = bytes.split_at(LIST_BYTES.min(bytes.len()));
    let files = FILES.iter().zip(bytes.chunks(SEGMENT_BYTES)).chain([(&LIST, list)]);
    let image = DiskImage::from_iter(files.map(|(path, bytes)| (path.into(), bytes.to_vec())));
    let outcome = on_a_machine(async |machine| {
        machine.restore_disk(&image);
        let (store, _) = open(&machine).await?;
        let entries = store.read(0..u64::MAX, u64::MAX).await?;
        if let Some(snapshot) = store.snapshot() {
            snapshot.parts().iter().try_for_each(|part| part.read().map(drop))?;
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
        let header = store::Header { last: id(1), hash: Some([7; 32]), meta: b"meta".to_vec() };
        let parts = vec![store.write_part(b"state")?];
        store.install_snapshot(store::Snapshot::new(header, parts)).await?;
        let (store, _) = open(&machine).await?;
        drop((store.purge(id(0)), store.truncate(2)));
        store.append(entries(2).collect(), drop);
        store.close().await?;
        Ok(machine.disk_image())
    });
    let image = image.expect("the simulated disk works");
    assert_eq!(image[Path::new(LIST)].len(), LIST_BYTES);
    vec![
        [&LIST].into_iter().chain(&FILES).flat_map(|path| image[Path::new(path)].clone()).collect(),
    ]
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

pub(crate) fn vault(bytes: &[u8]) {
    let Ok(file) = Vault::from_toml(&String::from_utf8_lossy(bytes)) else { return };
    assert_eq!(Vault::from_toml(&file.to_toml()).ok().as_ref(), Some(&file));
    let most = wire::Amount(u64::MAX);
    assert!(file.tokens.iter().all(|it| it.amount_floor(it.raw(most)) == most));
}

pub(crate) fn vault_examples() -> Vec<Vec<u8>> {
    let text = include_str!("vault.toml");
    Vault::from_toml(text).expect("the example is sound");
    vec![text.into()]
}

pub(crate) fn scenario(bytes: &[u8]) {
    drop(drill::scenario::Source::new(String::from_utf8_lossy(bytes)).read());
}

pub(crate) fn scenario_examples() -> Vec<Vec<u8>> {
    let drills = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../drills"));
    let mut paths =
        Vec::from_iter(drills.expect("it is in the repository").flatten().map(|it| it.path()));
    paths.sort();
    paths.iter().flat_map(std::fs::read).collect()
}
