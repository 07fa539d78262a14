//! Key files: a secret seed as 64 hex digits, which only its owner may read.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use wire::{Key, SecretKey};

use crate::{Error, Result};

/// More of a file than this is not read, since it cannot be a key.
const KEY_FILE_BYTES_MAX: u64 = 1_024;

/// Draws a new key and saves it at `path`, which must not exist yet.
pub fn create(path: &Path) -> Result<SecretKey> {
    let key = SecretKey::from_seed(host::Random::from_system().bytes());
    write(path, &key).map(|()| key)
}

/// Saves `key` durably at `path`, which must not exist yet. Missing folders are made private.
pub fn write(path: &Path, key: &SecretKey) -> Result<()> {
    let folder = path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."));
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(folder)
        .map_err(Error::io("create", folder))?;
    let mut file = match OpenOptions::new().write(true).create_new(true).mode(0o600).open(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            Err(Error::KeyExists(path.into()))
        }
        opened => opened.map_err(Error::io("create", path)),
    }?;
    file.write_all(format!("{}\n", hex::encode(key.seed())).as_bytes())
        .and_then(|()| file.sync_all())
        .and_then(|()| File::open(folder)?.sync_all())
        .map_err(Error::io("write", path))
}

/// Reads a key, unless other users could have read it too.
pub fn read(path: &Path) -> Result<SecretKey> {
    let file = File::open(path).map_err(Error::io("read the key", path))?;
    let mode = file.metadata().map_err(Error::io("read the key", path))?.mode();
    let mut bytes = vec![];
    file.take(KEY_FILE_BYTES_MAX)
        .read_to_end(&mut bytes)
        .map_err(Error::io("read the key", path))?;
    let text = String::from_utf8_lossy(&bytes);
    let seed = hex::FromHex::from_hex(text.trim_start_matches('\u{feff}').trim());
    let seed = seed.map_err(|_| Error::BadKey(path.to_owned()))?;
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
