//! Flat folders of files. Every call may block, so it belongs on a [`Worker`](crate::Worker).
//!
//! A file's bytes survive a power loss only after [`File::sync`], and its name only after
//! [`Folder::sync`].

use std::io;
use std::path::Path;
use std::sync::Arc;

/// A machine's storage.
pub trait Disk: Send + Sync + 'static {
    /// Opens the folder at `path`, durably creating it if need be.
    fn folder(&self, path: &Path) -> io::Result<Arc<dyn Folder>>;

    /// Opens the memory-backed companion of the folder at `path`. It outlives processes but not a
    /// reboot, and wiping or restoring `path` leaves it alone.
    fn witness_folder(&self, path: &Path) -> io::Result<Arc<dyn Folder>>;

    /// Every companion that this user has on this machine.
    fn witness_folders(&self) -> io::Result<Vec<Arc<dyn Folder>>>;

    /// Frees the companion of `path`, when that folder is being retired for good.
    fn remove_witness_folder(&self, path: &Path) -> io::Result<()>;
}

/// Exclusive use of a folder, until this is dropped or the process dies.
pub type FolderLock = Box<dyn Send + Sync>;

/// A set of named files. A missing one is [`io::ErrorKind::NotFound`].
pub trait Folder: Send + Sync + 'static {
    /// Creates an empty file that only its owner can read, replacing any of that name.
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>>;

    /// Opens a file for reading and writing. It stays usable if it is renamed or removed.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;

    /// The names of the files, sorted.
    fn list(&self) -> io::Result<Vec<String>>;

    /// Atomically gives a file the name `to`, replacing any file of that name.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    fn remove(&self, name: &str) -> io::Result<()>;

    /// The names of the folders in this one, sorted.
    fn subfolders(&self) -> io::Result<Vec<String>>;

    /// Removes one of them, with all that it holds.
    fn remove_subfolder(&self, name: &str) -> io::Result<()>;

    /// Creates a symbolic link, which is listed, renamed and removed as a file is.
    fn link(&self, name: &str, target: &str) -> io::Result<()>;

    /// The target of a symbolic link.
    fn read_link(&self, name: &str) -> io::Result<String>;

    /// Makes earlier creations, renames and removals durable.
    fn sync(&self) -> io::Result<()>;

    /// How much more its disk has room for.
    fn free_bytes(&self) -> io::Result<u64>;

    /// The size of its disk.
    fn disk_bytes(&self) -> io::Result<u64>;

    /// Fails with [`io::ErrorKind::WouldBlock`] if somebody else holds the lock.
    fn lock(&self) -> io::Result<FolderLock>;

    /// The whole of a small file, or `None` if there is none.
    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let file = match self.open(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            opened => opened?,
        };
        let mut bytes = vec![0; file.size()? as usize];
        file.read_at(0, &mut bytes)?;
        Ok(Some(bytes))
    }

    /// Durably replaces a small file. A crash leaves either the old bytes or the new.
    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let draft = format!("{name}.draft");
        let file = self.create(&draft)?;
        file.write_at(0, bytes)?;
        file.sync()?;
        self.rename(&draft, name)?;
        self.sync()
    }
}

/// A file's bytes are lost, as to a bad sector. The rest of its disk may be sound.
#[derive(Debug)]
pub struct Unreadable(pub String);

impl std::fmt::Display for Unreadable {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Unreadable {}

/// An open file.
pub trait File: Send + Sync + 'static {
    /// Fills `buffer`, or fails with [`io::ErrorKind::UnexpectedEof`], or with [`Unreadable`] inside.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Writes all of `bytes`, growing the file if need be.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    fn size(&self) -> io::Result<u64>;

    /// Cuts the file short, or extends it with zeros.
    fn resize(&self, size: u64) -> io::Result<()>;

    /// Makes the contents and size durable. After a failure nothing is known about either.
    fn sync(&self) -> io::Result<()>;

    /// Starts writing these bytes to the disk, and does not wait. Only [`sync`](Self::sync) makes them durable.
    fn start_writeback(&self, _offset: u64, _length: u64) {}

    /// Forgets any cached copy of the synced bytes, so that the next read shows what the disk has.
    fn evict(&self) -> io::Result<()> {
        Ok(())
    }
}
