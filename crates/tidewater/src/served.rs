//! Links to the deployment files that this user's gateways serve.
//!
//! A Python client that was given no file looks here for the keys with which to check a refusal. So it
//! needs no setting for its user's own gateway, and need not believe whatever answers on loopback.

use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use wire::{DeploymentId, Hash};

/// Adds a link to `file`, and removes those whose files have gone.
pub fn record(id: DeploymentId, file: &Path) -> io::Result<()> {
    let (folder, file) = (folder().ok_or(io::ErrorKind::NotFound)?, file.canonicalize()?);
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
    for link in fs::read_dir(&folder)? {
        let link = link?.path();
        if !link.exists() {
            // Another gateway may be removing it too.
            _ = fs::remove_file(link);
        }
    }
    let name = format!("{id}-{}.toml", Hash::of(&[file.as_os_str().as_bytes()]));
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
