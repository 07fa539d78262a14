//! The temporary folder in which a backup or a restore makes its copy.
//!
//! A command that is killed cannot remove its own. So each is locked while in use, and the next
//! command that works in the same place removes those that are not.

use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use tempfile::TempDir;

const PREFIX: &str = ".copy-";
/// The copy is one level down, since the store takes its own lock on that folder.
const COPY: &str = "unfinished";

pub(crate) struct Staging {
    copy: PathBuf,
    _folder: TempDir,
    _lock: File,
}

impl Staging {
    pub fn create_in(parent: &Path) -> io::Result<Self> {
        let entries = fs::read_dir(parent).into_iter().flatten().flatten();
        for entry in entries.filter(|entry| is_staging(&entry.file_name())) {
            // It may be in use, or another user's.
            drop(remove_abandoned(&entry.path()));
        }
        let folder = tempfile::Builder::new().prefix(PREFIX).tempdir_in(parent)?;
        let (lock, copy) = (File::open(folder.path())?, folder.path().join(COPY));
        lock.lock()?;
        DirBuilder::new().mode(0o700).create(&copy)?;
        Ok(Self { copy, _folder: folder, _lock: lock })
    }

    /// Whatever is still there when this is dropped is removed.
    pub fn path(&self) -> &Path {
        &self.copy
    }
}

pub(crate) fn is_staging(name: &OsStr) -> bool {
    name.to_string_lossy().starts_with(PREFIX)
}

/// On a shared disk, another machine's lock may not show. So the copy first loses its name, and its
/// command then fails, instead of keeping a copy that is partly removed.
fn remove_abandoned(folder: &Path) -> io::Result<()> {
    let (lock, abandoned) = (File::open(folder)?, folder.join("abandoned"));
    lock.try_lock()?;
    if !abandoned.exists() {
        fs::rename(folder.join(COPY), abandoned)?;
    }
    fs::remove_dir_all(folder)
}

#[test]
fn only_the_copies_of_commands_that_were_killed_are_removed() {
    let parent = tempfile::tempdir().unwrap();
    let running = Staging::create_in(parent.path()).unwrap();
    let Staging { copy, _folder: folder, _lock: lock } = Staging::create_in(parent.path()).unwrap();
    fs::write(copy.join("snapshot"), "half").unwrap();
    let (killed, foreign) = (folder.keep(), parent.path().join(".copy-of-notes"));
    lock.unlock().unwrap();
    fs::create_dir(&foreign).unwrap();

    drop(Staging::create_in(parent.path()).unwrap());
    assert_eq!([running.path(), &foreign, &killed].map(Path::exists), [true, true, false]);
    assert_eq!(fs::read_dir(parent.path()).unwrap().count(), 2);
}
