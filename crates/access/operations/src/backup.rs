//! Taking a backup, and restoring one.
//!
//! A backup is a copy of one replica's snapshot and log, taken while it runs or after it has
//! stopped, and proved by executing it. A restore marks the copy by skipping terms, so the ledger
//! that starts from it knows that it may have lost blocks, and signs nothing until it is repaired.

use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use host::Host;
use ledger::{CheckedBlock, Ledger, Rules, TERMS_SKIPPED_BY_RESTORE};
use serde::Serialize;
use tempfile::TempDir;
use wire::{BlockInfo, DeploymentId, Key, LedgerId, LogEntry, Query, Role, View};

use crate::{Error, Result, files};

/// A running replica may retire a file in the middle of a copy, which then looks damaged.
const ATTEMPTS: u32 = 3;
/// How long each replica has to say whether it leads.
const STATUS_WAIT: Duration = Duration::from_secs(2);
/// Begins the name of the folder in which a copy is made.
const STAGING: &str = ".copy-";
/// Without this file a folder holds no ledger, so a restore moves it into place last. Its name
/// begins those of its parts.
const SNAPSHOT: &str = "snapshot";

/// A copy of a data folder under a temporary name, and the state that it leads to.
struct Copy<R> {
    folder: TempDir,
    state: Ledger<R>,
}

/// Copies the replica's folder `data` to the new folder `backup`, and returns its last block.
pub async fn take<R: Rules>(
    of: (DeploymentId, LedgerId),
    data: &Path,
    backup: &Path,
) -> Result<BlockInfo> {
    files::require_absent(backup)?;
    let beside = files::parent(backup);
    let mut copy = Copy::<R>::make(of, data, beside).await;
    for _ in 1..ATTEMPTS {
        if matches!(copy, Err(Error::BadBackup { .. })) {
            copy = Copy::make(of, data, beside).await;
        }
    }
    let Copy { folder, state } = copy?;
    fs::rename(folder.path(), backup)
        .and_then(|()| File::open(beside)?.sync_all())
        .map_err(cluster::Error::io("write", backup))?;
    drop(folder.keep());
    Ok(*state.last())
}

/// What a restore puts in force.
#[derive(Serialize)]
pub struct Restored {
    pub last: BlockInfo,
    /// Any of these that was replaced after the backup has its power back.
    pub authorities: Vec<Authority>,
}

/// A key that has power over a ledger.
#[derive(Serialize)]
pub struct Authority {
    pub role: String,
    pub key: Key,
}

/// Copies `backup` into `data`, which must be new or empty. It may be a mount point or a link.
pub async fn restore<R: Rules>(
    ledger: &client::Ledger,
    deployment: DeploymentId,
    backup: &Path,
    data: &Path,
) -> Result<Restored> {
    let (host, is_new) = (Host::real(), !data.exists());
    require_empty(data)?;
    host.disk.folder(data).map_err(cluster::Error::io("create", data))?;
    let restored = async {
        let copy = Copy::<R>::make((deployment, ledger.id()), backup, data).await?;
        require_stopped(ledger).await?;
        let staged = copy.folder.path();
        let skipped = consensus::skip_terms(&host, staged, TERMS_SKIPPED_BY_RESTORE).await;
        drop(host.disk.remove_witness_folder(staged));
        skipped?;
        move_files(staged, data).map_err(cluster::Error::io("write", data))?;
        Ok(Restored { last: *copy.state.last(), authorities: authorities(&copy.state) })
    };
    restored.await.inspect_err(|_| drop(is_new.then(|| fs::remove_dir(data))))
}

/// Allows for what a new file system holds, and for the leftovers of a restore that was killed.
fn require_empty(data: &Path) -> Result<()> {
    let is_ignored =
        |name: &OsStr| name == "lost+found" || name.to_string_lossy().starts_with(STAGING);
    let mut entries = fs::read_dir(data).into_iter().flatten().flatten();
    match entries.all(|entry| is_ignored(&entry.file_name())) {
        true => Ok(()),
        false => Err(Error::NotEmpty(data.to_owned())),
    }
}

/// A restored replica that joined a running ledger would make all of it count as restored.
async fn require_stopped(ledger: &client::Ledger) -> Result<()> {
    let statuses = ledger.statuses(STATUS_WAIT).await;
    match statuses.iter().flatten().any(|status| status.role == Role::Leader) {
        true => Err(Error::StillRunning(ledger.name().to_owned())),
        false => Ok(()),
    }
}

fn authorities<R: Rules>(state: &Ledger<R>) -> Vec<Authority> {
    let mut keys = Vec::from_iter(state.gate().operators.0.map(|key| ("operator".to_owned(), key)));
    if let Ok(View::Supply(supplies)) = state.query(&Query::Supply) {
        let assets = supplies.into_iter().map(|supply| supply.asset);
        keys.extend(assets.map(|asset| (format!("issuer of {}", asset.name), asset.issuer)));
    }
    if let Ok(View::Listings(listings)) = state.query(&Query::Listings) {
        keys.extend(listings.terms.reporters.iter().map(|key| ("price reporter".to_owned(), *key)));
    }
    let seats = state.replicas().iter().enumerate();
    keys.extend(seats.map(|(seat, replica)| (format!("replica {seat}"), replica.identity)));
    keys.into_iter().map(|(role, key)| Authority { role, key }).collect()
}

impl<R: Rules> Copy<R> {
    /// Copies `source` into a new folder in `parent`.
    async fn make(of: (DeploymentId, LedgerId), source: &Path, parent: &Path) -> Result<Self> {
        let private = Permissions::from_mode(0o700);
        let folder =
            tempfile::Builder::new().prefix(STAGING).permissions(private).tempdir_in(parent);
        let folder = folder.map_err(cluster::Error::io("write in", parent))?;
        copy_files(source, folder.path()).map_err(cluster::Error::io("copy", source))?;

        let host = Host::real();
        let contents = consensus::read_folder(&host, folder.path()).await;
        drop(host.disk.remove_witness_folder(folder.path()));
        let bad = |cause: String| Error::BadBackup { path: source.to_owned(), cause };
        let contents =
            contents?.ok_or_else(|| bad("it holds no ledger, or a damaged one".into()))?;
        if let Some(damage) = contents.damage {
            return Err(bad(format!("{damage}; use another replica's copy")));
        }
        let loaded = Ledger::<R>::load_parts(contents.state.cuts);
        let is_ours = |state: &Ledger<R>| (state.gate().deployment, state.gate().ledger) == of;
        let other = "it is of another ledger or deployment";
        let mut state = match loaded {
            Ok((state, _)) if is_ours(&state) => state,
            Ok(_) => return Err(bad(other.into())),
            Err(error) => return Err(bad(format!("{other}, or its state is wrong: {error}"))),
        };
        for entry in contents.entries {
            let Some(bytes) = entry.block else { continue };
            let block = CheckedBlock::check(LogEntry::read(bytes)?.1, state.links());
            state.apply(entry.position.index, entry.position.term, &block);
        }
        Ok(Self { folder, state })
    }
}

fn move_files(source: &Path, destination: &Path) -> io::Result<()> {
    let mut entries = fs::read_dir(source)?.collect::<io::Result<Vec<_>>>()?;
    entries.sort_by_key(|entry| entry.file_name() == SNAPSHOT);
    entries.iter().try_for_each(|entry| {
        fs::rename(entry.path(), destination.join(entry.file_name()))?;
        File::open(destination)?.sync_all()
    })
}

/// Copies the log before the snapshot, so the snapshot is at least as new as the log says.
fn copy_files(source: &Path, destination: &Path) -> io::Result<()> {
    // With that mark, whoever restored the copy would leave too soon when replaced in its turn.
    copy_some(source, destination, |name| {
        !name.starts_with(SNAPSHOT) && name != consensus::RETIRED
    })?;
    copy_some(source, destination, |name| name.starts_with(SNAPSHOT))
}

/// Opens the files before it copies any, since a running replica removes one every few seconds.
fn copy_some(source: &Path, destination: &Path, wanted: impl Fn(&str) -> bool) -> io::Result<()> {
    let mut entries = fs::read_dir(source)?.collect::<io::Result<Vec<_>>>()?;
    entries.retain(|entry| wanted(&entry.file_name().to_string_lossy()));
    entries.sort_by_key(fs::DirEntry::file_name);
    let mut files = Vec::new();
    for entry in entries.iter().filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_file())) {
        match File::open(entry.path()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            opened => files.push((entry.file_name(), opened?)),
        }
    }
    for (name, mut file) in files {
        let mut copy = File::create(destination.join(name))?;
        copy.set_permissions(file.metadata()?.permissions())?;
        io::copy(&mut file, &mut copy)?;
        copy.sync_all()?;
    }
    Ok(())
}
