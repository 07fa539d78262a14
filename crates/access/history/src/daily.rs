//! The daily statements of backing, which a gateway keeps in its history's folder, and backups include.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use crate::durable;

pub const FOLDER: &str = "backing";
pub const EXTENSION: &str = "backing";

/// Copies the statements that the history or backup `to` lacks. A statement never changes once it is made.
pub(crate) fn copy_missing(from: &Path, to: &Path) -> io::Result<()> {
    let (originals, copies) = (from.join(FOLDER), to.join(FOLDER));
    if !originals.try_exists()? {
        return Ok(());
    }
    fs::create_dir_all(&copies)?;
    for entry in fs::read_dir(originals)? {
        let entry = entry?;
        let copy = copies.join(entry.file_name());
        if copy.extension().is_some_and(|it| it == EXTENSION) && !copy.try_exists()? {
            let draft = copy.with_extension("copying");
            fs::copy(entry.path(), &draft)?;
            durable::sync_and_evict(&File::open(&draft)?)?;
            if fs::read(&draft)? != fs::read(entry.path())? {
                return Err(durable::misread(&copy));
            }
            fs::rename(draft, copy)?;
        }
    }
    durable::sync(&copies)?;
    durable::sync(to)
}
