//! The daily statements of backing, which a gateway keeps in its history's folder, and backups include.
//!
//! A statement never changes once it is made, and its SHA-256 is in a file beside it. One that 0.3.0
//! made gets that once it has two copies that agree.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use backing::Statement;
use sha2::{Digest, Sha256};
use wire::Stamp;

use crate::{Error, durable};

pub const FOLDER: &str = "backing";
pub const EXTENSION: &str = "backing";
const CHECKSUM: &str = "sha256";

#[derive(Clone, Copy, PartialEq)]
enum State {
    Missing,
    /// It has no checksum.
    Unchecked,
    Sound,
    Damaged,
}

/// What a copy does with the statements that its target already has.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Existing {
    Trust,
    /// Reads them, and replaces any that is damaged or was made later. A gateway that lacks the
    /// day's statement makes another, so two folders may have different ones.
    Mend,
}

/// Writes a statement and its checksum. Each is synced and read back before it takes its name.
pub fn save(path: &Path, bytes: &[u8]) -> io::Result<()> {
    // The checksum of an earlier statement of that day must be gone from the disk first.
    durable::remove_if_there(&checksum_path(path))?;
    write_with_checksum(path, bytes)
}

fn write_with_checksum(path: &Path, bytes: &[u8]) -> io::Result<()> {
    durable::create_folder(folder_of(path))?;
    write(path, bytes)?;
    write(&checksum_path(path), &checksum(bytes))
}

/// Copies the statements that the history or backup `to` lacks, and counts them in `copied`.
pub(crate) fn copy(
    from: &Path,
    to: &Path,
    existing: Existing,
    copied: &mut usize,
) -> Result<(), Error> {
    let mut result = Ok(());
    for name in names(from)? {
        let [original, copy] = [from, to].map(|it| it.join(FOLDER).join(&name));
        if existing == Existing::Trust && copy.try_exists()? && checksum_path(&copy).try_exists()? {
            continue;
        }
        match (state(&original)?, state(&copy)?) {
            (State::Damaged | State::Missing, State::Damaged | State::Missing) => {
                result = Err(Error::StatementDamaged(original));
                continue;
            }
            (_, State::Damaged | State::Missing) => {
                write_with_checksum(&copy, &fs::read(&original)?)?;
                *copied += 1;
            }
            states if existing == Existing::Mend => {
                let (offered, kept) = (fs::read(&original)?, fs::read(&copy)?);
                if offered != kept && rank(&offered, states.0) < rank(&kept, states.1) {
                    let aside = format!("replaced-{}", hex::encode(&Sha256::digest(&kept)[..4]));
                    write(&copy.with_added_extension(aside), &kept)?;
                    write_with_checksum(&copy, &offered)?;
                    *copied += 1;
                }
            }
            _ => {}
        }
        // Either folder may be read-only or full, and then this waits for the next time.
        _ = add_checksum(&copy, &original).and_then(|()| add_checksum(&original, &copy));
    }
    result
}

/// Of a day's statements, the one to keep has the lowest rank: the earliest stamp that the venue
/// signed. Two with the same stamp differ by damage, so the one with a checksum comes first.
fn rank(bytes: &[u8], state: State) -> (Stamp, bool) {
    let stamp = Statement::from_bytes(bytes).map(|it| it.venue.certified.state.block.stamp);
    (stamp.unwrap_or(Stamp(u64::MAX)), state != State::Sound)
}

pub(crate) fn verify(history: &Path) -> Result<(), Error> {
    for name in names(history)? {
        let path = history.join(FOLDER).join(name);
        if matches!(state(&path)?, State::Damaged | State::Missing) {
            return Err(Error::StatementDamaged(path));
        }
    }
    Ok(())
}

/// The statements that a folder has, or has a checksum of.
fn names(history: &Path) -> io::Result<BTreeSet<PathBuf>> {
    let files = durable::names_in(&history.join(FOLDER))?.into_iter().map(PathBuf::from);
    let known =
        files.filter(|it| it.extension().is_some_and(|it| it == EXTENSION || it == CHECKSUM));
    Ok(known.map(|it| it.with_extension(EXTENSION)).collect())
}

/// A statement that the disk cannot read is damaged too.
fn state(path: &Path) -> io::Result<State> {
    if !path.try_exists()? {
        return Ok(State::Missing);
    }
    if !checksum_path(path).try_exists()? {
        return Ok(State::Unchecked);
    }
    let sum = fs::read(checksum_path(path))?;
    durable::evict(&File::open(path)?)?;
    let is_sound = durable::false_if_damaged(fs::read(path).map(|it| checksum(&it) == sum))?;
    Ok(if is_sound { State::Sound } else { State::Damaged })
}

fn add_checksum(path: &Path, other_copy: &Path) -> io::Result<()> {
    if !checksum_path(path).try_exists()? {
        let bytes = fs::read(path)?;
        if bytes == fs::read(other_copy)? {
            write(&checksum_path(path), &checksum(&bytes))?;
        }
    }
    Ok(())
}

fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_added_extension("draft");
    let mut file = File::create(&draft)?;
    file.write_all(bytes).and_then(|()| durable::sync_and_evict(&file))?;
    if fs::read(&draft)? != bytes {
        return Err(durable::misread(path));
    }
    fs::rename(draft, path)?;
    durable::sync(folder_of(path))
}

fn checksum(bytes: &[u8]) -> Vec<u8> {
    hex::encode(Sha256::digest(bytes)).into_bytes()
}

fn checksum_path(statement: &Path) -> PathBuf {
    statement.with_extension(CHECKSUM)
}

fn folder_of(path: &Path) -> &Path {
    path.parent().expect("it is in a folder")
}
