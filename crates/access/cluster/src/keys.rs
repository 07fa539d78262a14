//! Key files: a secret seed as 64 hex digits, which only its owner may read.

use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use wire::{Key, SecretKey};

use crate::{Error, Result, files};

/// More of a file than this is not read, since it cannot be a key.
const KEY_FILE_BYTES_MAX: u64 = 1_024;

/// Draws a new key.
pub fn generate() -> SecretKey {
    SecretKey::from_seed(host::Random::from_system().bytes())
}

/// Draws a new key and saves it at `path`, which must not exist yet.
pub fn create(path: &Path) -> Result<SecretKey> {
    let key = generate();
    write(path, &key).map(|()| key)
}

/// Saves `key` whole and durably at `path`, which must not exist yet. Missing folders are made
/// private.
pub fn write(path: &Path, key: &SecretKey) -> Result<()> {
    let (folder, text) = (files::parent(path), format!("{}\n", hex::encode(key.seed())));
    host::create_durably(folder, 0o700).map_err(Error::io("create", folder))?;
    files::write_new(path, text.as_bytes(), 0o600).map_err(|error| match error.kind() {
        ErrorKind::AlreadyExists => Error::KeyExists(path.into()),
        _ => Error::io("write", path)(error),
    })
}

/// Whether `text` has a line like a key file's, or a private key in PEM.
pub fn holds_secret(text: &str) -> bool {
    text.contains("PRIVATE KEY-----") || text.lines().any(|line| parse(line).is_some())
}

/// Refuses a key that was given in place of its file's name, which other errors would print.
pub fn require_file_name(path: &Path) -> Result<()> {
    let is_key = holds_secret(&path.to_string_lossy()) && !path.exists();
    if is_key { Err(Error::KeyForFileName) } else { Ok(()) }
}

fn parse(text: &str) -> Option<[u8; 32]> {
    hex::FromHex::from_hex(text.trim_start_matches('\u{feff}').trim()).ok()
}

/// Reads a key, unless other users could have read it too.
pub fn read(path: &Path) -> Result<SecretKey> {
    require_file_name(path)?;
    let file = File::open(path).map_err(Error::io("read the key", path))?;
    let mode = file.metadata().map_err(Error::io("read the key", path))?.mode();
    let mut bytes = vec![];
    file.take(KEY_FILE_BYTES_MAX)
        .read_to_end(&mut bytes)
        .map_err(Error::io("read the key", path))?;
    let seed = parse(&String::from_utf8_lossy(&bytes)).ok_or_else(|| Error::BadKey(path.into()))?;
    if mode & 0o077 != 0 {
        return Err(Error::KeyExposed(path.display().to_string()));
    }
    Ok(SecretKey::from_seed(seed))
}

/// One replica's keys: `identity.key`, and a `link*.key` for each epoch that it signs in.
#[derive(Clone, Debug)]
pub struct Folder(pub PathBuf);

impl Folder {
    pub fn identity_path(&self) -> PathBuf {
        self.0.join("identity.key")
    }

    /// Where the link key of the founding is. Later ones go beside it.
    pub fn link_path(&self) -> PathBuf {
        self.0.join("link.key")
    }

    /// The files that hold link keys, in order of name.
    pub fn link_paths(&self) -> Result<Vec<PathBuf>> {
        let entries = fs::read_dir(&self.0).map_err(Error::io("list", &self.0))?.flatten();
        let is_link_key = |entry: &fs::DirEntry| {
            entry
                .file_name()
                .to_str()
                .is_some_and(|it| it.starts_with("link") && it.ends_with(".key"))
        };
        let mut paths: Vec<_> = entries.filter(is_link_key).map(|entry| entry.path()).collect();
        paths.sort();
        Ok(paths)
    }
}

impl replica::KeyRing for Folder {
    fn find(&self, public: Key) -> Option<SecretKey> {
        self.link_paths()
            .ok()?
            .iter()
            .flat_map(|path| read(path))
            .find(|key| key.public() == public)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_key_is_private_never_overwritten_and_refused_once_exposed() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("new/trader.key");
        let key = create(&path).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().mode() & 0o777, 0o600);
        assert_eq!(create(&path).unwrap_err().code(), "key_exists");

        fs::write(&path, format!("\u{feff}{}\r\n\r\n", hex::encode(key.seed()))).unwrap();
        assert_eq!(read(&path).unwrap().public(), key.public());

        fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
        assert_eq!(read(&path).unwrap_err().code(), "key_exposed");
        fs::write(&path, "not a key").unwrap();
        assert_eq!(read(&path).unwrap_err().code(), "bad_key");
    }
}
