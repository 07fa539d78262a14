//! Links to the deployment files that this user's gateways serve.
//!
//! A Python client that was given no file looks here for the keys with which to check a refusal. So it
//! needs no setting for its user's own gateway, and need not believe whatever answers on loopback.

use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use wire::{DeploymentId, Hash};

/// Adds a link to `file`, and removes those whose files have gone.
pub fn record(id: DeploymentId, file: &Path) -> io::Result<()> {
    record_in(&folder().ok_or(io::ErrorKind::NotFound)?, &view_of_files(), id, file)
}

/// Names this process's mount namespace and root, which decide what files it can see.
fn view_of_files() -> String {
    let inode = |path| fs::metadata(path).map_or(0, |it| it.ino());
    format!("{}.{}", inode("/proc/self/ns/mnt"), inode("/"))
}

/// A file that was recorded from another `view` may only be hidden from this one, so its link stays.
fn record_in(folder: &Path, view: &str, id: DeploymentId, file: &Path) -> io::Result<()> {
    let (file, ending) = (file.canonicalize()?, format!("-{view}.toml"));
    fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    for link in fs::read_dir(folder)? {
        let link = link?.path();
        if link.to_string_lossy().ends_with(&ending) && matches!(link.try_exists(), Ok(false)) {
            // Another gateway may be removing it too.
            _ = fs::remove_file(link);
        }
    }
    let name = format!("{id}-{}{ending}", Hash::of(&[file.as_os_str().as_bytes()]));
    match symlink(file, folder.join(name)) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
        _ => Ok(()),
    }
}

fn folder() -> Option<PathBuf> {
    Some(state_folder()?.join("deployments"))
}

/// Where this user's commands keep what outlasts them.
pub fn state_folder() -> Option<PathBuf> {
    let chosen = env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty()).map(PathBuf::from);
    let state = chosen.or_else(|| Some(env::home_dir()?.join(".local/state")))?;
    Some(state.join("tidewater"))
}

#[test]
fn a_link_to_a_missing_file_is_removed_only_from_the_view_that_made_it() {
    let home = tempfile::tempdir().unwrap();
    let [links, first, second] = ["links", "first", "second"].map(|it| home.path().join(it));
    let links_after = |view, file: &Path| {
        fs::write(file, "").unwrap();
        record_in(&links, view, DeploymentId([1; 16]), file).unwrap();
        fs::read_dir(&links).unwrap().count()
    };
    assert_eq!(links_after("host", &first), 1);
    fs::remove_file(&first).unwrap();
    assert_eq!(links_after("private", &second), 2);
    assert_eq!(links_after("host", &second), 2);
    assert!(fs::read_dir(&links).unwrap().all(|it| it.unwrap().path().exists()));
}
