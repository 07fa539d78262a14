//! Tells a backup from another folder at the same path, such as the bare mount point of its disk.
//!
//! A backup has a random id. For each path that it is backed up to, a history notes the id that it
//! first found there. A history from 0.3.0 has no notes, so an empty path proves nothing to it.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use sha2::{Digest, Sha256};

use super::Folder;
use crate::segments::{FOLDER, Segment};
use crate::writer::LIVE_FILE;
use crate::{Error, durable};

/// The file that makes a folder a backup.
pub(crate) const BACKUP_ID: &str = "backup.id";
/// In a history's folder, says that its gateway has no backup but those that it has notes of.
pub(super) const BACKUPS_NOTED: &str = "backups.noted";
/// In a backup, says that it may only stand in for one whose disk was away.
const NEW: &str = "backup.new";
/// The same once a gateway has met it. Until then, a drop by hand confirms it.
const UNCONFIRMED: &str = "backup.unconfirmed";

impl Folder {
    /// Fails if what is at `path` may not be the backup that this history has been relying on.
    pub fn require_same_backup(&self, path: &Path) -> Result<(), Error> {
        self.require_no_other_backup(path)?;
        match path.join(UNCONFIRMED).try_exists()? {
            true => Err(Error::UnconfirmedBackup(path.to_owned())),
            false => Ok(()),
        }
    }

    /// Marks the backup that is about to begin at `path`, if this history may have had one there.
    pub(super) fn doubt_new_backup(&self, path: &Path) -> io::Result<()> {
        for sign in
            [self.path.join(BACKUPS_NOTED), self.path.join(note_of(path)?), path.join(LIVE_FILE)]
        {
            if sign.try_exists()? {
                return Ok(());
            }
        }
        durable::replace(path, NEW, "")
    }

    /// Whether this history has a note of the very backup that is at `path`.
    pub(super) fn knows_backup(&self, path: &Path) -> io::Result<bool> {
        let noted = read_id(&self.path.join(note_of(path)?))?;
        Ok(noted.is_some() && noted == read_id(&path.join(BACKUP_ID))?)
    }

    /// Fails if this history has been backed up at `path`, and that backup is not there now.
    pub(super) fn require_no_other_backup(&self, path: &Path) -> Result<(), Error> {
        match read_id(&self.path.join(note_of(path)?))? {
            noted @ Some(_) if noted != read_id(&path.join(BACKUP_ID))? => {
                Err(Error::OtherBackup(path.to_owned()))
            }
            _ => Ok(()),
        }
    }

    /// From now on, this history expects the backup that is at `path` now.
    pub fn accept_backup(&self, path: &Path) -> Result<(), Error> {
        let Some(id) = read_id(&path.join(BACKUP_ID))? else { return Ok(()) };
        durable::replace(&self.path, &note_of(path)?, &id)?;
        [NEW, UNCONFIRMED].iter().try_for_each(|it| durable::remove_if_there(&path.join(it)))?;
        Ok(durable::sync(path)?)
    }

    /// The same, unless it expects one already. A history on a disk that is full or read-only needs
    /// its backup all the more, so there this waits for the next one.
    pub(super) fn accept_first_backup(&self, path: &Path) -> Result<(), Error> {
        if !self.path.join(note_of(path)?).try_exists()? && !path.join(UNCONFIRMED).try_exists()? {
            _ = self.accept_backup(path);
        }
        Ok(())
    }

    /// An empty file beside a tombstone, which says that the segment was dropped against `backup`.
    pub(super) fn note_of_drop(&self, segment: &Segment, backup: &Self) -> Option<PathBuf> {
        let id = hex::encode(&Sha256::digest(backup.backup_id.as_ref()?)[..8]);
        Some(self.path.join(FOLDER).join(format!("{}.in-{id}", segment.name())))
    }

    /// Marks `target` as a backup of this history, unless it is one.
    pub(super) fn mark_backup(&self, target: &Path) -> io::Result<()> {
        if read_id(&target.join(BACKUP_ID))?.is_some_and(|id| self.fits(&id)) {
            return Ok(());
        }
        let id = format!("{}-{:016x}\n", hex::encode(&self.deployment), rand::random::<u64>());
        durable::replace(target, BACKUP_ID, &id)
    }

    /// A backup's id repeats the deployment's, which alone has no checksum in the live file.
    pub(super) fn fits(&self, backup_id: &str) -> bool {
        backup_id.split('-').next() == Some(&hex::encode(&self.deployment))
    }
}

pub(super) fn is_marked_new(backup: &Path) -> io::Result<bool> {
    backup.join(NEW).try_exists()
}

pub(super) fn mark_unconfirmed(backup: &Path) -> io::Result<()> {
    fs::rename(backup.join(NEW), backup.join(UNCONFIRMED))?;
    durable::sync(backup)
}

pub(crate) fn mark_backups_noted(history: &Path) -> io::Result<()> {
    match history.join(BACKUPS_NOTED).try_exists()? {
        true => Ok(()),
        false => durable::replace(history, BACKUPS_NOTED, ""),
    }
}

pub(super) fn read_id(file: &Path) -> io::Result<Option<String>> {
    match fs::read(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        bytes => Ok(Some(String::from_utf8_lossy(&bytes?).into_owned())),
    }
}

/// The name of a history's note about `path`. Links are not followed: with a disk away, they lead nowhere.
fn note_of(path: &Path) -> io::Result<String> {
    let path = PathBuf::from_iter(std::path::absolute(path)?.components());
    Ok(format!("backup-at-{}.id", hex::encode(&Sha256::digest(path.as_os_str().as_bytes())[..8])))
}
