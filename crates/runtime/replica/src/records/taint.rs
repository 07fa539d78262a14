//! The note that the records may be of blocks that were given up, or of a state that was wrong.
//!
//! It is written before the snapshot that they belong to is set aside, and removed once they are
//! gone. It is in the data folder, so that it can be written while `records/` fails.

use std::io;

use host::Folder;

const NOTE: &str = "records-disowned";

/// Whether the folder still holds such records.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Taint {
    None,
    /// The note has yet to be looked for. Until then, no record is served or dropped.
    IfNoted,
    Certain,
}

pub fn note(data: &dyn Folder) -> io::Result<()> {
    data.replace(NOTE, b"")
}

pub fn is_noted(data: &dyn Folder) -> io::Result<bool> {
    Ok(data.list()?.iter().any(|name| name == NOTE))
}

pub fn clear(data: &dyn Folder) -> io::Result<()> {
    data.remove(NOTE)?;
    data.sync()
}
