//! The public files that parties exchange. Each is written whole or not at all.

use std::fs;
use std::path::{Path, PathBuf};

use cluster::{files, keys};
use serde::Serialize;
use serde::de::DeserializeOwned;
use wire::SecretKey;

use crate::{Error, Result};

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    Ok(toml::from_str(&cluster::read_config(path)?).map_err(cluster::bad_config(path))?)
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = cluster::read_config(path)?;
    let parsed = serde_json::from_str(text.trim_start_matches('\u{feff}'));
    Ok(parsed.map_err(cluster::bad_config(path))?)
}

pub fn to_json(value: &impl Serialize) -> String {
    serde_json::to_string_pretty(value).expect("every field has a JSON form") + "\n"
}

/// Fails if something is at `path`, before anything else has been done.
pub fn require_absent(path: &Path) -> Result<()> {
    if path.exists() { Err(Error::Exists(path.to_owned())) } else { Ok(()) }
}

/// Writes a file that must not exist yet.
pub fn create(path: &Path, text: &str) -> Result<()> {
    require_absent(path)?;
    Ok(files::write_new(path, text.as_bytes(), 0o644).map_err(cluster::Error::io("write", path))?)
}

/// Writes `value` as TOML, to a file that must not exist yet.
pub fn create_toml(path: &Path, value: &impl Serialize) -> Result<()> {
    create(path, &toml::to_string(value).expect("every field has a TOML form"))
}

/// Saves new `secrets`, and then the public `value` that names them. If any of that fails, it
/// removes the keys that it saved, so that the same command can be run again.
pub fn create_with_keys(
    path: &Path,
    value: &impl Serialize,
    secrets: &[(PathBuf, SecretKey)],
) -> Result<()> {
    require_absent(path)?;
    let mut saved = vec![];
    let written = secrets
        .iter()
        .try_for_each(|(file, key)| keys::write(file, key).map(|()| saved.push(file)))
        .map_err(Error::from)
        .and_then(|()| create_toml(path, value));
    written.inspect_err(|_| saved.iter().for_each(|file| drop(fs::remove_file(file))))
}

pub fn replace(path: &Path, text: &str) -> Result<()> {
    Ok(files::write_over(path, text.as_bytes()).map_err(cluster::Error::io("write", path))?)
}
