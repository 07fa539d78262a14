//! The public files that parties exchange. Each is written whole or not at all.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;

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
    write(path, text, |draft| draft.persist_noclobber(path))
}

/// Writes what `make` returns as TOML. `make` may create keys, so it runs only once the file is
/// known to be new and writable.
pub fn create_with<T: Serialize>(path: &Path, make: impl FnOnce() -> Result<T>) -> Result<T> {
    require_absent(path)?;
    tempfile::tempfile_in(parent(path)).map_err(cluster::Error::io("write", path))?;
    let value = make()?;
    create(path, &toml::to_string(&value).expect("every field has a TOML form"))?;
    Ok(value)
}

pub fn replace(path: &Path, text: &str) -> Result<()> {
    write(path, text, |draft| draft.persist(path))
}

fn write(
    path: &Path,
    text: &str,
    publish: impl FnOnce(NamedTempFile) -> Result<File, tempfile::PersistError>,
) -> Result<()> {
    let attempt = || -> io::Result<()> {
        let mut draft = NamedTempFile::new_in(parent(path))?;
        draft.as_file().set_permissions(Permissions::from_mode(0o644))?;
        draft.write_all(text.as_bytes())?;
        draft.as_file().sync_all()?;
        publish(draft)?;
        File::open(parent(path))?.sync_all()
    };
    Ok(attempt().map_err(cluster::Error::io("write", path))?)
}

pub(crate) fn parent(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
