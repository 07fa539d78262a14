//! Old and empty disks for killed replicas.

use std::path::{Path, PathBuf};
use std::{fs, io};

use cluster::{Process, Site};

/// Where a copy of a replica's folder is kept under `label`.
pub fn copy_path(site: &Site, replica: Process, label: &str) -> PathBuf {
    site.data(replica).with_extension(label)
}

/// Copies a folder as a backup would, while it may be in use. A file that goes meanwhile is left out.
pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let (entry, gone) = (entry?, |error: &io::Error| error.kind() == io::ErrorKind::NotFound);
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        match if from.is_dir() { copy(&from, &to) } else { fs::copy(&from, &to).map(drop) } {
            Err(error) if !gone(&error) => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

/// Puts `with`, or nothing, in place of the folder of a replica that is not running.
pub fn replace(folder: &Path, with: Option<&Path>) -> io::Result<()> {
    fs::remove_dir_all(folder)?;
    match with {
        Some(old) => fs::rename(old, folder),
        None => fs::create_dir(folder),
    }
}
