//! Backups, and the guard on restoring one.
//!
//! A backup is a copy of one replica's snapshot and log, taken while it runs or after it has
//! stopped, and proved by executing it. Restored, it is just an old disk: if the ledger is alive, or
//! any replica holds more, the rejoin rule brings it up to date. It rewinds the ledger only when no
//! replica has anything later, and the guard refuses that if other ledgers have acted on the loss.

use std::fs::{self, File};
use std::io::{self, BufReader};
use std::path::Path;
use std::time::Duration;

use client::Client;
use host::Host;
use ledger::{CheckedBlock, Ledger, Rules, TERMS_SKIPPED_BY_RESTORE};
use link::{Link, Tree};
use tempfile::TempDir;
use wire::{Block, BlockInfo, DeploymentId, LedgerId, LinkView, decode};

use crate::{Error, Result, files};

/// A running replica may retire a file in the middle of a copy, which then looks damaged.
const ATTEMPTS: u32 = 3;
/// How long each peer has to say what it has accepted.
const PEER_WAIT: Duration = Duration::from_secs(5);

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
    let mut copy = Copy::<R>::make(of, data, backup).await;
    for _ in 1..ATTEMPTS {
        if matches!(copy, Err(Error::BadBackup { .. })) {
            copy = Copy::make(of, data, backup).await;
        }
    }
    copy?.publish(backup)
}

/// What a restore did.
pub struct Restored {
    pub last: BlockInfo,
    /// What other ledgers have accepted or delivered that the backup lacks.
    pub rewinds: Vec<String>,
}

/// Copies `backup` to `data`, which must be new or empty. Unless `rewind` is set, every peer must
/// confirm that the backup holds all that has passed over their link.
pub async fn restore<R: Rules>(
    client: &Client,
    ledger: LedgerId,
    backup: &Path,
    data: &Path,
    rewind: bool,
) -> Result<Restored> {
    if fs::read_dir(data).is_ok_and(|mut entries| entries.next().is_some()) {
        return Err(Error::Exists(data.to_owned()));
    }
    let copy = Copy::<R>::make((client.deployment().id, ledger), backup, data).await?;
    let mut rewinds = vec![];
    for link in copy.state.links() {
        let peer = client.ledger(link.peer())?;
        let answer =
            tokio::time::timeout(PEER_WAIT, peer.overview()).await.ok().and_then(Result::ok);
        let links = answer.map(|overview| overview.value.links).unwrap_or_default();
        match links.iter().find(|view| view.peer == ledger) {
            Some(view) => rewinds.extend(losses(link, view, peer.name())),
            None => rewinds.push(format!("{} did not say what it has accepted", peer.name())),
        }
    }
    if !rewind && !rewinds.is_empty() {
        return Err(Error::WouldRewind(rewinds));
    }
    let host = Host::real();
    let skipped = consensus::skip_terms(&host, copy.folder.path(), TERMS_SKIPPED_BY_RESTORE).await;
    drop(host.disk.remove_witness_folder(copy.folder.path()));
    skipped?;
    Ok(Restored { last: copy.publish(data)?, rewinds })
}

/// What `peer`, whose end of the link is `theirs`, knows to have happened that `ours` does not.
fn losses(ours: &Link, theirs: &LinkView, peer: &str) -> Vec<String> {
    let mut losses = vec![];
    for (number, applied) in (0..).zip(&theirs.inbound) {
        let head = Tree::try_from(applied.clone()).map(|tree| tree.head());
        if let (Some(lane), Ok(head)) = (ours.outbox().lane(number), head)
            && lane.contradicts(&head)
        {
            losses.push(format!(
                "{peer} has accepted {} messages on lane {number}, and the backup has sent {}",
                head.size,
                lane.size()
            ));
        }
    }
    for (number, lane) in (0..).zip(&theirs.outbound) {
        let applied = ours.inbox().cursor(number).map_or(0, |cursor| cursor.applied);
        if applied < lane.acknowledged {
            losses.push(format!(
                "{peer} has delivered {} messages on lane {number}, and the backup has applied {applied}",
                lane.acknowledged
            ));
        }
    }
    if theirs.peer_epoch > ours.view(&BlockInfo::default()).own_epoch {
        losses.push(format!("{peer} has retired the link keys that the backup signs with"));
    }
    losses
}

impl<R: Rules> Copy<R> {
    async fn make(of: (DeploymentId, LedgerId), source: &Path, destination: &Path) -> Result<Self> {
        let folder =
            tempfile::Builder::new().prefix(".copy-").tempdir_in(files::parent(destination));
        let folder = folder.map_err(cluster::Error::io("create", destination))?;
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
        let state = Ledger::<R>::load(&mut BufReader::new(contents.state)).ok();
        let state = state.filter(|state| (state.gate().deployment, state.gate().ledger) == of);
        let mut state = state.ok_or_else(|| bad("it is of another ledger or deployment".into()))?;
        for entry in contents.entries {
            let Some(bytes) = entry.block else { continue };
            let block = CheckedBlock::check(decode::<Block>(&bytes)?, state.links());
            state.apply(entry.position.index, entry.position.term, &block);
        }
        Ok(Self { folder, state })
    }

    fn publish(self, path: &Path) -> Result<BlockInfo> {
        fs::rename(self.folder.path(), path)
            .and_then(|()| File::open(files::parent(path))?.sync_all())
            .map_err(cluster::Error::io("write", path))?;
        drop(self.folder.keep());
        Ok(*self.state.last())
    }
}

/// Copies in order of name, which puts the log before the snapshot. So the snapshot is at least as
/// new as the start of the log.
fn copy_files(source: &Path, destination: &Path) -> io::Result<()> {
    let mut entries = fs::read_dir(source)?.collect::<io::Result<Vec<_>>>()?;
    // With that mark, whoever restored the copy would leave too soon when replaced in its turn.
    entries.retain(|entry| entry.file_name() != consensus::RETIRED);
    entries.sort_by_key(fs::DirEntry::file_name);
    for entry in entries.iter().filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_file())) {
        let copy = destination.join(entry.file_name());
        match fs::copy(entry.path(), &copy) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            copied => copied.and_then(|_| File::open(&copy)?.sync_all())?,
        }
    }
    Ok(())
}
