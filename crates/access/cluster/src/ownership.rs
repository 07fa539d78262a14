//! Leaves a service's folder usable after root has run a command in it.

use std::collections::BTreeSet;
use std::ffi::CStr;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use rustix::fs::{
    AtFlags, Dir, FileType, Gid, Mode, OFlags, Stat, Uid, chownat, fstat, open, openat, statat,
};
use rustix::io::Errno;

use crate::{Error, Result};

const FOLDER: OFlags = OFlags::RDONLY.union(OFlags::DIRECTORY).union(OFlags::CLOEXEC);

/// The files that root owned in another user's folder, before a command ran there.
pub struct RootsFiles {
    folder: PathBuf,
    before: BTreeSet<Version>,
}

/// A file's inode, and when that last changed.
type Version = (u64, i64, u64);

fn version(file: &Stat) -> Version {
    (file.st_ino, file.st_ctime, file.st_ctime_nsec)
}

impl RootsFiles {
    /// `None` unless this is root, and `folder` is another user's.
    pub fn note(folder: &Path) -> Option<Self> {
        let opened = open(folder, FOLDER, Mode::empty()).ok()?;
        (rustix::process::geteuid().is_root() && fstat(&opened).ok()?.st_uid != 0).then_some(())?;
        let mut before = BTreeSet::new();
        // A folder that cannot be listed fails the command itself.
        _ = visit_roots(&opened, &mut |_, _, file| {
            before.insert(version(file));
            Ok(())
        });
        Some(Self { folder: folder.to_owned(), before })
    }

    /// Gives the folder's owner every file that root has made or changed there since.
    pub fn hand_over_new(self) -> Result<()> {
        let hand_over = || {
            let opened = open(&self.folder, FOLDER, Mode::empty())?;
            let owner = fstat(&opened)?;
            let (user, group) = (Uid::from_raw(owner.st_uid), Gid::from_raw(owner.st_gid));
            visit_roots(&opened, &mut |parent, name, file| match self
                .before
                .contains(&version(file))
            {
                true => Ok(()),
                false => chownat(parent, name, Some(user), Some(group), AtFlags::SYMLINK_NOFOLLOW),
            })
        };
        hand_over()
            .map_err(|it| Error::io("set the owner of the files in", &self.folder)(it.into()))
    }
}

/// Visits whatever root owns under `folder`. It follows no link, since the folder's owner can make one.
fn visit_roots(
    folder: &OwnedFd,
    visit: &mut dyn FnMut(&OwnedFd, &CStr, &Stat) -> rustix::io::Result<()>,
) -> rustix::io::Result<()> {
    for entry in Dir::read_from(folder)? {
        let entry = entry?;
        let name = entry.file_name();
        let mut visit_entry = || {
            let file = statat(folder, name, AtFlags::SYMLINK_NOFOLLOW)?;
            if FileType::from_raw_mode(file.st_mode).is_dir() {
                visit_roots(
                    &openat(folder, name, FOLDER | OFlags::NOFOLLOW, Mode::empty())?,
                    visit,
                )?;
            }
            if file.st_uid == 0 { visit(folder, name, &file) } else { Ok(()) }
        };
        if name != c"." && name != c".." {
            // The service may be running, and deleting files.
            visit_entry()
                .or_else(|error| if error == Errno::NOENT { Ok(()) } else { Err(error) })?;
        }
    }
    Ok(())
}

#[test]
fn roots_new_files_go_to_the_folders_owner_and_no_others_do() {
    use std::os::unix::fs::{MetadataExt, chown, symlink};

    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: only root can give files away");
    }
    let [folder, elsewhere] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [folder, elsewhere] = [folder.path(), elsewhere.path()];
    assert!(RootsFiles::note(folder).is_none());
    chown(folder, Some(61_234), Some(61_235)).unwrap();
    std::fs::write(folder.join("old"), "").unwrap();

    let noted = RootsFiles::note(folder).unwrap();
    std::fs::create_dir(folder.join("segments")).unwrap();
    std::fs::write(folder.join("segments/new"), "").unwrap();
    std::fs::write(elsewhere.join("secret"), "").unwrap();
    symlink(elsewhere, folder.join("link")).unwrap();
    noted.hand_over_new().unwrap();
    let owners = ["segments", "segments/new", "old", "link", "link/secret"].map(|name| {
        let file = folder.join(name).metadata().unwrap();
        (file.uid(), file.gid())
    });
    assert_eq!(owners, [(61_234, 61_235), (61_234, 61_235), (0, 0), (0, 0), (0, 0)]);
}
