//! Refuses another group's folder, before anything is written to it.
//!
//! A rehearsal counts as another group. It has the real group's name, keys and early history, and
//! then a later term, so its log would win any election that it took part in.

use std::io;
use std::path::Path;

use host::{Folder, Host};
use store::Header;

use super::memo::{self, Stored};
use crate::format::read_meta;
use crate::{Config, Member, StartError};

/// Present in a rehearsal's folder, and in any backup of one.
pub const REHEARSAL: &str = "rehearsal";
/// The same for a deployment that was founded for a drill.
pub const DRILL: &str = "drill";

/// Refuses if the folder's files show that it is another group's. It changes nothing.
pub async fn require_own_folder(host: &Host, config: &Config) -> Result<(), StartError> {
    let (disk, config) = (host.disk.clone(), config.clone());
    host.compute(move || check(&*disk.folder(&config.folder)?, &config)).await
}

/// Marks a folder as a rehearsal's, for good.
pub async fn mark_rehearsal(host: &Host, path: &Path) -> io::Result<()> {
    mark(host, path, REHEARSAL).await
}

pub(super) async fn mark(host: &Host, path: &Path, name: &'static str) -> io::Result<()> {
    let (disk, path) = (host.disk.clone(), path.to_owned());
    host.compute(move || disk.folder(&path)?.replace(name, b"")).await
}

fn check(folder: &dyn Folder, config: &Config) -> Result<(), StartError> {
    let (path, memo) = (config.folder.clone(), memo::read(folder)?);
    let header = Header::read(folder)?;
    let is_foreign = match &memo {
        Some(memo) => memo.group != config.group,
        None => header.as_ref().is_some_and(|header| is_foreign(header, config)),
    };
    if is_foreign {
        return Err(StartError::ForeignFolder(path));
    }
    let names = folder.list()?;
    let [is_marked, is_drill] = [REHEARSAL, DRILL].map(|mark| names.iter().any(|it| it == mark));
    if config.is_drill && !is_drill && memo.is_some() {
        return Err(StartError::NotDrillFolder(path));
    }
    // An earlier release noted neither a rehearsal nor an owner.
    let has_owner = memo.as_ref().is_some_and(|it| it.owner.is_some());
    let was_rehearsed =
        !has_owner && memo.zip(header).is_some_and(|(it, own)| ran_elsewhere(&it, &own, config));
    match config.is_rehearsal {
        false if is_marked || was_rehearsed => Err(StartError::RehearsalFolder(path)),
        true if !is_marked && has_owner => Err(StartError::RealFolder(path)),
        _ => Ok(()),
    }
}

/// Whether the folder last ran among five addresses that are not its group's, while the configuration
/// lists the group's own.
fn ran_elsewhere(stored: &Stored, header: &Header, config: &Config) -> bool {
    let Ok((label, _)) = read_meta(&header.meta) else { return false };
    let shares_an_address = |members: &[Member]| {
        members.iter().zip(label.layout.holders.values()).any(|(a, b)| a.address == b.address)
    };
    let mut seats = stored.memo.members.iter().zip(&config.members);
    shares_an_address(&config.members)
        && !shares_an_address(&stored.memo.members)
        && seats.all(|(used, listed)| used.address != listed.address)
}

/// The signatures on a snapshot name its group. One that has none names its holders, and a founder's
/// key never changes.
fn is_foreign(header: &Header, config: &Config) -> bool {
    let Ok((label, endorsements)) = read_meta(&header.meta) else { return false };
    if let Some(hash) = header.hash.filter(|_| !endorsements.is_empty()) {
        return !endorsements.iter().any(|it| it.is_for(&config.group, header.last.into(), hash));
    }
    let seats = label.layout.holders.values().zip(&config.members);
    let founders = Vec::from_iter(
        seats.filter(|(held, listed)| (held.generation, listed.generation) == (0, 0)),
    );
    !founders.is_empty() && founders.iter().all(|(held, listed)| held.key != listed.key)
}
