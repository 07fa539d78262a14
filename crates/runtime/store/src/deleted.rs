//! Writes back the files that another program has deleted under a running store.
//!
//! An open file takes reads and writes after it has lost its name, but the next start would not find it.

use std::io::ErrorKind;

use host::{File, Folder};

use crate::Result;
use crate::segment::Segment;
use crate::shared::Shared;

/// Any other error, such as too many open files, says nothing about the name.
pub(crate) fn is_deleted(folder: &dyn Folder, name: &str) -> bool {
    folder.open(name).is_err_and(|error| error.kind() == ErrorKind::NotFound)
}

/// Whether any file of the log or the snapshot has been deleted. Blocks.
pub(crate) fn is_any_deleted(shared: &Shared) -> bool {
    let (folder, segments) = (&*shared.folder, shared.segments.lock().clone());
    segments.into_iter().any(|number| is_deleted(folder, &Segment::name(number)))
        || shared.snapshot().is_some_and(|it| it.has_deleted_files(folder))
}

/// Durably makes `name` a copy of `file`. Blocks.
pub(crate) fn write_back(folder: &dyn Folder, name: &str, file: &dyn File) -> Result<()> {
    let mut bytes = vec![0; file.size()? as usize];
    file.read_at(0, &mut bytes)?;
    Ok(folder.replace(name, &bytes)?)
}

/// Removes a file that is no longer needed, unless it is gone already.
pub(crate) fn remove(folder: &dyn Folder, name: &str) -> std::io::Result<()> {
    match folder.remove(name) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}
