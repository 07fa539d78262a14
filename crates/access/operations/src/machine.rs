//! The doctor's checks that can be made only on a replica's own machine.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use cluster::keys;
use doctor::{Facts, Finding};
use wire::Key;

/// Less than this cannot hold a full-size snapshot beside the one that it replaces, and the log.
const FREE_BYTES_MIN: u64 = 2 << 30;

/// Whether `folder` holds, privately, every key that its replica needs now.
pub fn check_keys(facts: &Facts, folder: &keys::Folder) -> Vec<Finding> {
    let mut findings = vec![];
    let mut read = |path: &Path| {
        let fix = "make it a key file that only the replica's user can read. If others could have \
                   read it, rotate a link key, or replace the replica for an identity key";
        let key = keys::read(path)
            .map_err(|error| findings.push(Finding::error(error.code(), error, fix)));
        key.ok().map(|key| key.public())
    };
    let identity = read(&folder.identity_path());
    let held: Vec<_> =
        folder.link_paths().unwrap_or_default().iter().filter_map(|it| read(it)).collect();
    findings.extend(identity.and_then(|identity| check_seat(facts, identity, &held)));
    findings
}

fn check_seat(facts: &Facts, identity: Key, held: &[Key]) -> Option<Finding> {
    let seated =
        facts.ledgers.iter().zip(&facts.deployment.ledgers).find_map(|(ledger, listed)| {
            let replicas = ledger.view.as_ref().map_or(&listed.replicas, |view| &view.replicas);
            Some((ledger, replicas.iter().position(|replica| replica.identity == identity)?))
        });
    let Some((ledger, seat)) = seated else {
        return Some(Finding::error(
            "not_seated",
            format!("no replica has the identity {identity}"),
            "seat it with `tidewater operator propose replace-replica`, or retire this machine",
        ));
    };
    let mut needed = ledger.signing_links().map(|link| link.own_keys.0[seat]);
    let missing = needed.find(|key| !held.contains(key))?;
    Some(Finding::error(
        "link_key_missing",
        format!("{} replica {seat} lacks the link key {missing}, so it signs nothing", ledger.name),
        "run `tidewater operator new-link-key` here, and give its card to \
         `tidewater operator propose rotate-keys`",
    ))
}

/// Whether the data folder is private and has room.
pub fn check_data(folder: &Path) -> Vec<Finding> {
    let path = folder.display();
    let found = folder.metadata().and_then(|it| Ok((it.mode(), rustix::fs::statvfs(folder)?)));
    let (mode, disk) = match found {
        Ok(found) => found,
        Err(error) => {
            let fix = "name the folder that the replica's --data names, and run this as its user";
            return vec![Finding::error("no_data_folder", format!("{path}: {error}"), fix)];
        }
    };
    let free = disk.f_bavail.saturating_mul(disk.f_frsize);
    let crowded = (free < FREE_BYTES_MIN).then(|| {
        let problem =
            format!("{path} has {} MiB free, and a full disk stops its replica", free >> 20);
        Finding::warning("disk_low", problem, "free 2 GiB")
    });
    let open = (mode & 0o022 != 0).then(|| {
        let problem = format!("other users can change what is in {path}");
        Finding::error("data_folder_exposed", problem, format!("run `chmod 700 {path}`"))
    });
    open.into_iter().chain(crowded).collect()
}
