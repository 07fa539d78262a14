//! Makes files and their names outlast a power cut.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{Advice, fadvise};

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
