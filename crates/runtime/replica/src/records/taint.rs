//! The note that all the records are of another history.
//!
//! It is written before they are set aside, and removed once they are gone. It is in the data folder, so
//! that it can be written while `records/` fails.

use std::io;

use host::Folder;

const NOTE: &str = "records-disowned";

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
