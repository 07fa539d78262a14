//! Tells a backup from another folder at the same path, such as the bare mount point of its disk.
//!
//! A backup has a random id. For each path that it is backed up to, a history notes the id that it
//! first found there. The notes go with it into its backups, and come back with a restore.
//!
//! An empty path may be a bare mount point. So a backup that begins there is relied on only once an
//! operator has confirmed it, unless the history's notes go back to its creation and lack that path.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use sha2::{Digest, Sha256};

use super::{Folder, SegmentState, create_if_missing};
use crate::segments::{FOLDER, Segment};
use crate::{Error, durable};

/// The file that makes a folder a backup.
pub(crate) const BACKUP_ID: &str = "backup.id";
/// Repeats the id among a backup's segments, which may be on a disk of their own.
const SEGMENTS_ID: &str = ".backup.id";
/// Says that a history has had no backup but those that it has notes of. Only its creation shows that.
const BACKUPS_NOTED: &str = "backups.noted";
/// In a backup, says that it may only stand in for one whose disk was away.
const UNCONFIRMED: &str = "backup.unconfirmed";
const NOTE_OF_PATH: &str = "backup-at-";
const NOTE_OF_DROP: &str = ".in-";

impl Folder {
    /// Fails if what is at `path` may not be the backup that this history has been relying on.
    pub fn require_same_backup(&self, path: &Path) -> Result<(), Error> {
        self.require_no_other_backup(path)?;
        match path.join(UNCONFIRMED).try_exists()? {
            true => Err(Error::UnconfirmedBackup(path.to_owned())),
            false => Ok(()),
        }
    }

    /// Marks what is at `path` as unconfirmed, if this history may have had another backup there.
    /// A backup that is `found` there speaks for itself, unless segments were dropped behind its back,
    /// or it has no id and none of its segments, whose own disk may be away.
    pub(super) fn doubt_backup(&self, path: &Path, found: Option<&Self>) -> io::Result<()> {
        let is_noted = self.path.join(BACKUPS_NOTED).try_exists()?
            || self.path.join(note_of(path)?).try_exists()?;
        let is_current = |backup: &Self| {
            self.catalog.iter().all(|it| backup.has(it) || self.state(it) != SegmentState::Dropped)
        };
        let is_bare = |backup: &Self| {
            backup.backup_id.is_none()
                && !backup.catalog.is_empty()
                && backup.catalog.iter().all(|it| backup.state(it) == SegmentState::Missing)
        };
        match is_noted || found.is_some_and(|it| is_current(it) && !is_bare(it)) {
            true => Ok(()),
            false => durable::replace(path, UNCONFIRMED, ""),
        }
    }

    /// Gives `target`, which is about to get this folder's live file, its notes too, and syncs its names.
    pub(super) fn copy_notes(&self, target: &Path) -> io::Result<()> {
        for name in names_with(NOTE_OF_PATH, &self.path)? {
            copy_id(&self.path.join(&name), target, &name)?;
        }
        let copies = target.join(FOLDER);
        for name in names_with(NOTE_OF_DROP, &self.path.join(FOLDER))? {
            create_if_missing(&copies.join(name))?;
        }
        durable::sync(&copies)?;
        let own = note_of(target)?;
        if !self.path.join(&own).try_exists()? {
            copy_id(&target.join(BACKUP_ID), target, &own)?;
        }
        copy_id(&self.path.join(BACKUPS_NOTED), target, BACKUPS_NOTED)?;
        durable::sync(target)
    }

    /// Whether this history has a note of the very backup that is at `path`.
    pub(super) fn knows_backup(&self, path: &Path) -> io::Result<bool> {
        let noted = read_id(&self.path.join(note_of(path)?))?;
        Ok(noted.is_some() && noted == read_id(&path.join(BACKUP_ID))?)
    }

    /// Fails if this history has been backed up at `path`, and that backup is not there now, or if the
    /// one that is there lacks its own folder of segments.
    pub(super) fn require_no_other_backup(&self, path: &Path) -> Result<(), Error> {
        let noted = read_id(&self.path.join(note_of(path)?))?;
        let found = read_id(&path.join(BACKUP_ID))?;
        match has_matching_ids(path)? && (noted.is_none() || noted == found) {
            true => Ok(()),
            false => Err(Error::OtherBackup(path.to_owned())),
        }
    }

    /// From now on, this history expects the backup that is at `path` now.
    pub fn accept_backup(&self, path: &Path) -> Result<(), Error> {
        let Some(id) = read_id(&path.join(BACKUP_ID))? else { return Ok(()) };
        durable::replace(&self.path, &note_of(path)?, &id)?;
        copy_id(&path.join(BACKUP_ID), &path.join(FOLDER), SEGMENTS_ID)?;
        copy_id(&path.join(BACKUP_ID), path, &note_of(path)?)?;
        durable::remove_if_there(&path.join(UNCONFIRMED))?;
        Ok(durable::sync(path)?)
    }

    /// The same, unless it expects one already. A history on a disk that is full or read-only needs
    /// its backup all the more, so there this waits for the next one.
    pub(super) fn accept_first_backup(&self, path: &Path) -> Result<(), Error> {
        if !self.path.join(note_of(path)?).try_exists()? && self.require_same_backup(path).is_ok() {
            _ = self.accept_backup(path);
        }
        Ok(())
    }

    /// An empty file beside a tombstone, which says that the segment was dropped against `backup`.
    pub(super) fn note_of_drop(&self, segment: &Segment, backup: &Self) -> Option<PathBuf> {
        let id = hex::encode(&Sha256::digest(backup.backup_id.as_ref()?)[..8]);
        Some(self.path.join(FOLDER).join(format!("{}{NOTE_OF_DROP}{id}", segment.name())))
    }

    /// Marks `target` as a backup of this history, unless it is one.
    pub(super) fn mark_backup(&self, target: &Path) -> io::Result<()> {
        if read_id(&target.join(BACKUP_ID))?.is_some_and(|id| self.fits(&id)) {
            return Ok(());
        }
        let id = format!("{}-{:016x}\n", hex::encode(&self.deployment), rand::random::<u64>());
        durable::replace(&target.join(FOLDER), SEGMENTS_ID, &id)?;
        durable::replace(target, BACKUP_ID, &id)
    }

    /// Where the live file and the backup's id disagree, the notes show which of them is sound.
    pub(super) fn fits_a_note(&self) -> io::Result<bool> {
        let notes = names_with(NOTE_OF_PATH, &self.path)?.map(|it| read_id(&self.path.join(it)));
        Ok(notes.collect::<io::Result<Vec<_>>>()?.iter().flatten().any(|id| self.fits(id)))
    }

    pub(super) fn require_sound_id(&self) -> Result<(), Error> {
        match self.backup_id.as_ref().is_none_or(|id| self.fits(id)) {
            true => Ok(()),
            false => Err(Error::BackupIdDamaged(self.path.join(BACKUP_ID))),
        }
    }

    /// Fails if this is a backup, and its segments do not repeat its id.
    pub(super) fn require_matching_ids(&self) -> Result<(), Error> {
        match has_matching_ids(&self.path)? {
            true => Ok(()),
            false => Err(Error::BackupIdsDiffer(self.path.clone())),
        }
    }

    /// A backup's id repeats the deployment's, which alone has no checksum in the live file.
    pub(super) fn fits(&self, backup_id: &str) -> bool {
        backup_id.split('-').next() == Some(&hex::encode(&self.deployment))
    }
}

/// Call this only for a history that has just been created.
pub(crate) fn mark_backups_noted(history: &Path) -> io::Result<()> {
    durable::replace(history, BACKUPS_NOTED, "")
}

fn has_matching_ids(backup: &Path) -> io::Result<bool> {
    let id = read_id(&backup.join(BACKUP_ID))?;
    Ok(id.is_none() || id == read_id(&backup.join(FOLDER).join(SEGMENTS_ID))?)
}

fn names_with(part: &str, folder: &Path) -> io::Result<impl Iterator<Item = String>> {
    Ok(durable::names_in(folder)?.into_iter().filter(move |it| it.contains(part)))
}

/// Makes the file `name` in `folder` the same as `original`, or removes it if there is no original.
fn copy_id(original: &Path, folder: &Path, name: &str) -> io::Result<()> {
    match read_id(original)? {
        id if id == read_id(&folder.join(name))? => Ok(()),
        Some(id) => durable::replace(folder, name, &id),
        None => fs::remove_file(folder.join(name)),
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
    Ok(format!(
        "{NOTE_OF_PATH}{}.id",
        hex::encode(&Sha256::digest(path.as_os_str().as_bytes())[..8])
    ))
}
