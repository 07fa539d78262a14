//! The note that a folder has lost synced writes, and the files that were set aside for that.
//!
//! A repair leaves a folder that looks whole. The note outlives it, and restarts too, until the
//! replica has fetched what it lost. Nothing that was set aside is deleted in the meantime.

use std::io;

use host::Folder;

pub(crate) const NOTE: &str = "lost-data";
const SET_ASIDE_PREFIX: &str = "damaged-";

/// The files that were set aside, if the folder has the note.
pub(crate) fn read(folder: &dyn Folder) -> io::Result<Option<Vec<String>>> {
    let names = folder.list()?;
    Ok(names.iter().any(|name| name == NOTE).then(|| set_aside_among(names).collect()))
}

/// Writes the note, and frees the files of any earlier loss that has been made good.
pub(crate) fn note(folder: &dyn Folder) -> io::Result<()> {
    if read(folder)?.is_none() {
        set_aside_among(folder.list()?).try_for_each(|name| folder.remove(&name))?;
        folder.replace(NOTE, b"")?;
    }
    Ok(())
}

pub(crate) fn clear(folder: &dyn Folder) -> io::Result<()> {
    folder.remove(NOTE)?;
    folder.sync()
}

pub(crate) fn set_aside(folder: &dyn Folder, name: &str) -> io::Result<()> {
    folder.rename(name, &unused_name(folder, name)?)
}

/// For a file whose intact part stays in use.
pub(crate) fn set_copy_aside(folder: &dyn Folder, name: &str) -> io::Result<()> {
    let bytes = folder.read(name)?.ok_or(io::ErrorKind::NotFound)?;
    folder.replace(&unused_name(folder, name)?, &bytes)
}

fn set_aside_among(names: Vec<String>) -> impl Iterator<Item = String> {
    names.into_iter().filter(|name| name.starts_with(SET_ASIDE_PREFIX))
}

fn unused_name(folder: &dyn Folder, name: &str) -> io::Result<String> {
    let (taken, first) = (folder.list()?, format!("{SET_ASIDE_PREFIX}{name}"));
    let numbered = (2..).map(|number| format!("{first}.{number}"));
    let mut names = std::iter::once(first.clone()).chain(numbered);
    Ok(names.find(|name| !taken.contains(name)).expect("only so many names are taken"))
}
