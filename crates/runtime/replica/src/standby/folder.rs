//! A standby's folder: numbered copies, and a link to the one that is complete.
//!
//! Replacing the link is the one step that changes copies, so a crash leaves the old one or the new.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, os};

use consensus::standby::{CURRENT, LAST_BLOCK};
use consensus::{FileKind, StartError};
use host::{Disk, FolderLock, Host, Worker};
use wire::BlockInfo;

const COPY_PREFIX: &str = "copy-";
const NEXT_LINK: &str = "current.draft";
/// Marks a copy that may hold blocks which the ledger lacks, so that it is not swept.
const RETAINED: &str = "before-restore";

/// Its changes reach the disk in the order made, whether or not they are awaited.
pub struct Folder {
    path: PathBuf,
    files: Worker<Files>,
}

struct Files {
    disk: Arc<dyn Disk>,
    path: PathBuf,
    _lock: FolderLock,
}

impl Folder {
    /// Refuses a folder that is in use, and a replica's or a backup's.
    pub async fn lock(host: &Host, path: PathBuf) -> Result<Self, StartError> {
        let (disk, own) = (host.disk.clone(), path.clone());
        let files = host.compute(move || {
            let folder = disk.folder(&own)?;
            if folder.list()?.iter().any(|name| FileKind::of(name).is_some()) {
                return Err(StartError::NotStandbyFolder(own));
            }
            match folder.lock() {
                Err(held) if held.kind() == ErrorKind::WouldBlock => Err(StartError::in_use(own)),
                lock => Ok(Files { disk, path: own, _lock: lock? }),
            }
        });
        Ok(Self { path, files: host.worker("standby", files.await?) })
    }

    pub fn copy(&self, number: u64) -> PathBuf {
        self.path.join(name_of(number))
    }

    /// The complete copy, if there is one, and the last block that it has noted.
    pub async fn current(&self) -> io::Result<Option<(u64, Option<BlockInfo>)>> {
        let read = |files: &mut Files| {
            let noted = fs::read(files.path.join(CURRENT).join(LAST_BLOCK)).unwrap_or_default();
            Ok(files.current()?.map(|number| (number, serde_json::from_slice(&noted).ok())))
        };
        self.files.run(read).await
    }

    /// Notes a block that the copy has on disk, so that a restore can tell that it is whole.
    pub async fn note(&self, number: u64, block: BlockInfo) -> io::Result<()> {
        let (copy, bytes) = (self.copy(number), serde_json::to_vec(&block)?);
        self.files.run(move |files| files.disk.folder(&copy)?.replace(LAST_BLOCK, &bytes)).await
    }

    /// Keeps a copy from being swept.
    pub async fn retain(&self, number: u64) -> io::Result<()> {
        let copy = self.copy(number);
        self.files.run(move |files| files.retain(&copy)).await
    }

    /// Undoes [`retain`](Self::retain).
    pub async fn release(&self, number: u64) -> io::Result<()> {
        let mark = self.copy(number).join(RETAINED);
        self.files
            .run(move |_| if mark.try_exists()? { fs::remove_file(mark) } else { Ok(()) })
            .await
    }

    pub async fn count_retained(&self) -> io::Result<usize> {
        let is_retained = |copy: &fs::DirEntry| {
            copy.file_name() != CURRENT && copy.path().join(RETAINED).exists()
        };
        self.files
            .run(move |files| Ok(fs::read_dir(&files.path)?.flatten().filter(is_retained).count()))
            .await
    }

    pub async fn make_current(&self, number: u64) -> io::Result<()> {
        let link = move |files: &mut Files| {
            if files.current()? == Some(number) {
                return Ok(());
            }
            let folder = files.disk.folder(&files.path)?;
            drop(folder.remove(NEXT_LINK));
            os::unix::fs::symlink(name_of(number), files.path.join(NEXT_LINK))?;
            folder.sync()?;
            folder.rename(NEXT_LINK, CURRENT)?;
            folder.sync()
        };
        self.files.run(link).await
    }

    /// Deletes the copies that were replaced or never finished, and returns a number for the next.
    pub async fn sweep(&self) -> io::Result<u64> {
        self.files.run(|files| files.sweep()).await
    }
}

impl Files {
    /// A copy that an operator has deleted is as good as none.
    fn current(&self) -> io::Result<Option<u64>> {
        match fs::read_link(self.path.join(CURRENT)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            target => match number_in(&target?) {
                Some(number) if self.path.join(name_of(number)).try_exists()? => Ok(Some(number)),
                _ => Ok(None),
            },
        }
    }

    fn retain(&self, copy: &Path) -> io::Result<()> {
        if copy.try_exists()? { self.disk.folder(copy)?.replace(RETAINED, b"") } else { Ok(()) }
    }

    /// Without the link, a copy with a noted block may be the only good one, so it is retained.
    fn sweep(&self) -> io::Result<u64> {
        let current = self.current()?;
        let linked = fs::read_link(self.path.join(CURRENT)).ok().and_then(|it| number_in(&it));
        let mut highest = linked.unwrap_or(0);
        for entry in fs::read_dir(&self.path)? {
            let path = entry?.path();
            let Some(number) = number_in(&path) else { continue };
            if current.is_none() && path.join(LAST_BLOCK).try_exists()? {
                self.retain(&path)?;
            }
            if current == Some(number) || path.join(RETAINED).try_exists()? {
                highest = highest.max(number);
            } else {
                drop(self.disk.remove_witness_folder(&path));
                fs::remove_dir_all(path)?;
            }
        }
        Ok(highest + 1)
    }
}

fn name_of(number: u64) -> String {
    format!("{COPY_PREFIX}{number}")
}

fn number_in(path: &Path) -> Option<u64> {
    path.file_name()?.to_str()?.strip_prefix(COPY_PREFIX)?.parse().ok()
}
