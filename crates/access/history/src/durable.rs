//! Makes files and their names outlast a power cut.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{Advice, fadvise};
use rustix::io::Errno;

/// Sees each file or folder that is about to be synced, so that a test can model a power cut.
#[cfg(feature = "faults")]
pub static BEFORE_SYNC: std::sync::OnceLock<fn(&File)> = std::sync::OnceLock::new();

/// Syncs a file's bytes, or the names in a folder.
pub(crate) fn sync(path: &Path) -> io::Result<()> {
    sync_file(&File::open(path)?)
}

/// Every sync but SQLite's own goes through here.
pub(crate) fn sync_file(file: &File) -> io::Result<()> {
    #[cfg(feature = "faults")]
    BEFORE_SYNC.get().inspect(|observe| observe(file));
    file.sync_all()
}

/// Syncs a folder and those above it on the same disk, since whoever made them may not have.
pub(crate) fn sync_with_parents(folder: &Path) -> io::Result<()> {
    let disk = folder.metadata()?.dev();
    sync(folder)?;
    for parent in folder.canonicalize()?.ancestors().skip(1) {
        match File::open(parent) {
            Ok(parent) if parent.metadata()?.dev() != disk => break,
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
            parent => sync_file(&parent?)?,
        }
    }
    Ok(())
}

pub(crate) fn create_folder(folder: &Path) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    sync_with_parents(folder)
}

/// Replaces a small file in one step.
pub(crate) fn replace(folder: &Path, name: &str, text: &str) -> io::Result<()> {
    let draft = folder.join(format!(".{name}.copying"));
    let mut file = File::create(&draft)?;
    file.write_all(text.as_bytes()).and_then(|()| sync_file(&file))?;
    fs::rename(draft, folder.join(name))?;
    sync(folder)
}

/// The names in a folder, if there is one. It leaves out drafts, whose names start with a dot.
pub(crate) fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    let files = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => vec![],
        files => files?.collect::<io::Result<_>>()?,
    };
    let names = files.into_iter().filter_map(|it| it.file_name().into_string().ok());
    Ok(names.filter(|it| !it.starts_with('.')).collect())
}

pub(crate) fn remove_if_there(path: &Path) -> io::Result<()> {
    if path.try_exists()? { fs::remove_file(path) } else { Ok(()) }
}

/// Asks the kernel to forget a file's clean pages, so that the next read shows what the disk has.
pub(crate) fn evict(file: &File) -> io::Result<()> {
    Ok(fadvise(file, 0, None, Advice::DontNeed)?)
}

pub(crate) fn sync_and_evict(file: &File) -> io::Result<()> {
    sync_file(file).and_then(|()| evict(file))
}

pub(crate) fn misread(copy: &Path) -> io::Error {
    io::Error::other(format!("{} did not read back as it was written", copy.display()))
}

/// Whether a read failed because of what is stored: a bad sector, a failed checksum of the file
/// system's own, or a folder in the file's place. Too many open files or no permission is no damage.
pub(crate) fn is_damage(error: &io::Error) -> bool {
    let damage =
        [Errno::IO, Errno::BADMSG, Errno::UCLEAN, Errno::NODATA, Errno::ILSEQ, Errno::ISDIR];
    Errno::from_io_error(error).is_some_and(|it| damage.contains(&it))
}

/// Takes damage for a failed check, and passes any other error on.
pub(crate) fn false_if_damaged(check: io::Result<bool>) -> io::Result<bool> {
    check.or_else(|error| if is_damage(&error) { Ok(false) } else { Err(error) })
}

#[test]
fn only_errors_of_the_stored_data_are_damage() {
    assert_eq!(false_if_damaged(Err(Errno::IO.into())).ok(), Some(false));
    for passing in [Errno::MFILE, Errno::NFILE, Errno::ACCESS, Errno::NOMEM, Errno::STALE] {
        assert!(false_if_damaged(Err(passing.into())).is_err(), "{passing}");
    }
}
