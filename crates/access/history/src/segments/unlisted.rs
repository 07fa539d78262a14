//! Keeps the segments that the catalog lacks out of the folder, where other tools would count them.
//!
//! A live file that is put back from a backup seals its blocks again, into other files. The first
//! ones are not deleted, since they may have blocks that no replica has any more.

use std::collections::HashSet;
use std::path::Path;
use std::{fs, io};

use super::Segment;
use crate::durable;

const UNLISTED: &str = "unlisted";

/// Moves aside the files that `catalog` lacks, and brings back those that it has.
pub(crate) fn set_aside<'a>(
    folder: &Path,
    catalog: impl IntoIterator<Item = &'a Segment>,
) -> io::Result<()> {
    let listed = HashSet::<_>::from_iter(catalog.into_iter().map(|it| it.path(folder)));
    let aside = folder.join(UNLISTED);
    for name in durable::names_in(&aside)? {
        let path = folder.join(&name);
        if listed.contains(&path) && !path.try_exists()? {
            move_file(&name, &aside, folder)?;
        }
    }
    for name in durable::names_in(folder)? {
        if name.ends_with(".parquet") && !listed.contains(&folder.join(&name)) {
            durable::create_folder(&aside)?;
            move_file(&name, folder, &aside)?;
        }
    }
    Ok(())
}

fn move_file(name: &str, from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from.join(name), to.join(name))?;
    [to, from].into_iter().try_for_each(durable::sync)
}
