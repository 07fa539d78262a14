//! Reading the public files that people name, and writing files whole or not at all.

use std::fs::{File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::NamedTempFile;

use crate::{Error, Result, keys};

/// The largest deployment is about a megabyte.
const CONFIG_MIB_MAX: u64 = 8;

/// Reads a public text file of at most 8 MiB.
pub fn read_config(path: &Path) -> Result<String> {
    read_public(path, CONFIG_MIB_MAX).map_err(|error| match error.kind() {
        io::ErrorKind::InvalidData => bad_config(path)(error),
        _ => Error::io("read", path)(error),
    })
}

/// Reads a text file of at most `mib_max` MiB. It refuses one that holds a secret key, because
/// parsers quote what they cannot read, and errors go to logs.
pub fn read_public(path: &Path, mib_max: u64) -> io::Result<String> {
    let invalid = |cause: &str| io::Error::new(io::ErrorKind::InvalidData, cause);
    let mut bytes = vec![];
    File::open(path)?.take((mib_max << 20) + 1).read_to_end(&mut bytes)?;
    if bytes.len() as u64 > mib_max << 20 {
        return Err(invalid(&format!("it is larger than the limit of {mib_max} MiB")));
    }
    let text =
        String::from_utf8(bytes).map_err(|_| invalid("it is not UTF-8 text; save it as UTF-8"))?;
    if keys::holds_secret(&text) {
        return Err(invalid("it holds a secret key, and a public file is needed here"));
    }
    Ok(text)
}

/// For `map_err`: says which file is wrong.
pub fn bad_config<E: ToString>(path: &Path) -> impl FnOnce(E) -> Error {
    move |cause| Error::BadConfig { path: path.to_owned(), cause: cause.to_string() }
}

/// Makes a folder for public files, which outlasts a power cut.
pub fn create_folder(path: &Path) -> Result<()> {
    host::create_durably(path, 0o777).map_err(Error::io("create", path))
}

/// Writes a file that must not exist yet, with the permissions `mode`.
pub fn write_new(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    draft(path, bytes, mode)?.persist_noclobber(path)?;
    sync_name(path)
}

/// Writes a public file in one step, so that a crash leaves the old contents or the new.
pub fn write_over(path: &Path, bytes: &[u8]) -> io::Result<()> {
    draft(path, bytes, 0o644)?.persist(path)?;
    sync_name(path)
}

/// Makes the name of a new or renamed file outlast a power cut.
pub fn sync_name(path: &Path) -> io::Result<()> {
    File::open(parent(path))?.sync_all()
}

/// The folder that `path` is in.
pub fn parent(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// A synced file beside `path`, which is removed unless it is given that name.
fn draft(path: &Path, bytes: &[u8], mode: u32) -> io::Result<NamedTempFile> {
    let draft = NamedTempFile::new_in(parent(path))?;
    draft.as_file().set_permissions(Permissions::from_mode(mode))?;
    draft.as_file().write_all(bytes)?;
    draft.as_file().sync_all()?;
    Ok(draft)
}
