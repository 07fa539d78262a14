//! A standby's folder: numbered copies, and a link to the one that is complete.
//!
//! Replacing the link is the one step that changes copies, so a crash leaves the old one or the new.

use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;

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
    top: Arc<dyn host::Folder>,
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
                lock => Ok(Files { disk, path: own, _lock: lock?, top: folder }),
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
            let Some(number) = files.current()? else { return Ok(None) };
            let noted = files.copy(number)?.read(LAST_BLOCK).ok().flatten().unwrap_or_default();
            Ok(Some((number, serde_json::from_slice(&noted).ok())))
        };
        self.files.run(read).await
    }

    /// Notes a block that the copy has on disk, so that a restore can tell that it is whole.
    pub async fn note(&self, number: u64, block: BlockInfo) -> io::Result<()> {
        let bytes = serde_json::to_vec(&block)?;
        self.files.run(move |files| files.copy(number)?.replace(LAST_BLOCK, &bytes)).await
    }

    /// Keeps a copy from being swept.
    pub async fn retain(&self, number: u64) -> io::Result<()> {
        self.files.run(move |files| files.retain(number)).await
    }

    /// Undoes [`retain`](Self::retain).
    pub async fn release(&self, number: u64) -> io::Result<()> {
        let release = move |files: &mut Files| match files.holds(number, RETAINED)? {
            true => files.copy(number)?.remove(RETAINED),
            false => Ok(()),
        };
        self.files.run(release).await
    }

    pub async fn count_retained(&self) -> io::Result<usize> {
        let count = |files: &mut Files| {
            let is_retained = |number: &u64| files.holds(*number, RETAINED).unwrap_or(false);
            Ok(files.copies()?.into_iter().filter(is_retained).count())
        };
        self.files.run(count).await
    }

    pub async fn make_current(&self, number: u64) -> io::Result<()> {
        let link = move |files: &mut Files| {
            if files.current()? == Some(number) {
                return Ok(());
            }
            let top = &files.top;
            drop(top.remove(NEXT_LINK));
            top.link(NEXT_LINK, &name_of(number))?;
            top.sync()?;
            top.rename(NEXT_LINK, CURRENT)?;
            top.sync()
        };
        self.files.run(link).await
    }

    /// Deletes the copies that were replaced or never finished, and returns a number for the next.
    pub async fn sweep(&self) -> io::Result<u64> {
        self.files.run(|files| files.sweep()).await
    }
}

impl Files {
    fn copies(&self) -> io::Result<Vec<u64>> {
        Ok(self.top.subfolders()?.iter().filter_map(|name| number_in(name)).collect())
    }

    /// Creates its folder if there is none.
    fn copy(&self, number: u64) -> io::Result<Arc<dyn host::Folder>> {
        self.disk.folder(&self.path.join(name_of(number)))
    }

    fn holds(&self, number: u64, name: &str) -> io::Result<bool> {
        let exists = self.copies()?.contains(&number);
        Ok(exists && self.copy(number)?.list()?.iter().any(|it| it == name))
    }

    fn linked(&self) -> io::Result<Option<u64>> {
        match self.top.read_link(CURRENT) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            target => Ok(number_in(&target?)),
        }
    }

    /// A copy that an operator has deleted is as good as none.
    fn current(&self) -> io::Result<Option<u64>> {
        let copies = self.copies()?;
        Ok(self.linked()?.filter(|number| copies.contains(number)))
    }

    fn retain(&self, number: u64) -> io::Result<()> {
        match self.copies()?.contains(&number) {
            true => self.copy(number)?.replace(RETAINED, b""),
            false => Ok(()),
        }
    }

    /// Without the link, a copy with a noted block may be the only good one, so it is retained.
    fn sweep(&self) -> io::Result<u64> {
        let (current, mut highest) = (self.current()?, self.linked()?.unwrap_or(0));
        for number in self.copies()? {
            if current.is_none() && self.holds(number, LAST_BLOCK)? {
                self.retain(number)?;
            }
            if current == Some(number) || self.holds(number, RETAINED)? {
                highest = highest.max(number);
            } else {
                drop(self.disk.remove_witness_folder(&self.path.join(name_of(number))));
                self.top.remove_subfolder(&name_of(number))?;
            }
        }
        Ok(highest + 1)
    }
}

fn name_of(number: u64) -> String {
    format!("{COPY_PREFIX}{number}")
}

fn number_in(path: &str) -> Option<u64> {
    let name = path.trim_end_matches('/').rsplit('/').next()?;
    name.strip_prefix(COPY_PREFIX)?.parse().ok()
}
