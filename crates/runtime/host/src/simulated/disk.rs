//! A simulated process's way to its machine's disk and memory, where disk faults strike.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use super::machine::Process;
use super::media::{Directory, Edit, Inode, Media};
use crate::{Disk, File, Folder, FolderLock};

/// See [`Machine::fail_disk_after`](super::Machine::fail_disk_after).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// The process is killed, once.
    Kill,
    /// The machine loses power, once.
    PowerOff,
    /// Writes fail until the disk is mended.
    Full,
    /// Syncs fail until the disk is mended.
    SyncFails,
}

pub(super) struct SimulatedDisk(pub(super) Process);

impl SimulatedDisk {
    fn open(&self, path: &Path, in_memory: bool) -> io::Result<Arc<dyn Folder>> {
        let place = Place { process: self.0.clone(), path: path.to_owned(), in_memory };
        place.with(|_| Ok(()))?;
        Ok(Arc::new(place))
    }
}

impl Disk for SimulatedDisk {
    fn folder(&self, path: &Path) -> io::Result<Arc<dyn Folder>> {
        self.open(path, false)
    }

    fn witness_folder(&self, path: &Path) -> io::Result<Arc<dyn Folder>> {
        self.open(path, true)
    }

    fn witness_folders(&self) -> io::Result<Vec<Arc<dyn Folder>>> {
        let paths: Vec<_> = self.0.machine.0.memory.lock().folders.keys().cloned().collect();
        paths.iter().map(|path| self.witness_folder(path)).collect()
    }

    fn remove_witness_folder(&self, path: &Path) -> io::Result<()> {
        self.0.check_alive()?;
        self.0.machine.0.memory.lock().folders.remove(path);
        Ok(())
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Change {
    Write,
    Sync,
    Name,
}

/// A folder.
#[derive(Clone)]
struct Place {
    process: Process,
    path: PathBuf,
    in_memory: bool,
}

impl Place {
    fn with<T>(&self, work: impl FnOnce(&mut Directory) -> io::Result<T>) -> io::Result<T> {
        self.with_media(|media| work(media.folders.entry(self.path.clone()).or_default()))
    }

    fn with_media<T>(&self, work: impl FnOnce(&mut Media) -> io::Result<T>) -> io::Result<T> {
        self.process.check_alive()?;
        let hardware = &self.process.machine.0;
        let media = if self.in_memory { &hardware.memory } else { &hardware.disk };
        work(&mut media.lock())
    }

    /// Counts one change, and lets the planned fault strike if it is due.
    fn before(&self, change: Change) -> io::Result<()> {
        self.process.check_alive()?;
        let machine = &self.process.machine;
        let due = match &mut *machine.0.disk_fault.lock() {
            Some((fault, 0)) => Some(*fault),
            Some((_, changes)) => {
                *changes -= 1;
                None
            }
            None => None,
        };
        match due {
            Some(DiskFault::Kill) => machine.kill(),
            Some(DiskFault::PowerOff) => machine.power_off(),
            _ if self.in_memory => return Ok(()),
            Some(DiskFault::Full) if change == Change::Write => {
                return Err(ErrorKind::StorageFull.into());
            }
            Some(DiskFault::SyncFails) if change == Change::Sync => {
                return Err(io::Error::other("the simulated sync failed"));
            }
            _ => return Ok(()),
        }
        machine.mend_disk();
        self.process.check_alive()
    }

    fn file(&self, inode: Arc<Mutex<Inode>>) -> Arc<dyn File> {
        Arc::new(OpenFile { place: self.clone(), inode })
    }
}

impl Folder for Place {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.before(Change::Write)?;
        let inode = Arc::<Mutex<Inode>>::default();
        self.with(|directory| Ok(directory.change().insert(name.to_owned(), inode.clone())))?;
        Ok(self.file(inode))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let inode = self.with(|directory| Ok(directory.names.get(name).cloned()))?;
        Ok(self.file(inode.ok_or(ErrorKind::NotFound)?))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.with(|directory| Ok(directory.names.keys().cloned().collect()))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.before(Change::Name)?;
        self.with(|directory| {
            let names = directory.change();
            let inode = names.remove(from).ok_or(ErrorKind::NotFound)?;
            names.insert(to.to_owned(), inode);
            Ok(())
        })
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.before(Change::Name)?;
        self.with(|directory| {
            Ok(directory.change().remove(name).map(drop).ok_or(ErrorKind::NotFound)?)
        })
    }

    fn subfolders(&self) -> io::Result<Vec<String>> {
        self.with_media(|media| {
            let inside = media.folders.keys().filter(|path| path.parent() == Some(&self.path));
            Ok(inside.filter_map(|path| Some(path.file_name()?.to_str()?.to_owned())).collect())
        })
    }

    fn remove_subfolder(&self, name: &str) -> io::Result<()> {
        self.before(Change::Name)?;
        let removed = self.path.join(name);
        self.with_media(|media| {
            media.folders.retain(|path, _| !path.starts_with(&removed));
            Ok(())
        })
    }

    /// A link is a file that holds its target, and that no path leads through.
    fn link(&self, name: &str, target: &str) -> io::Result<()> {
        let file = self.create(name)?;
        file.write_at(0, target.as_bytes())?;
        file.sync()
    }

    fn read_link(&self, name: &str) -> io::Result<String> {
        Ok(String::from_utf8_lossy(&self.read(name)?.ok_or(ErrorKind::NotFound)?).into_owned())
    }

    fn sync(&self) -> io::Result<()> {
        self.before(Change::Sync)?;
        self.with(|directory| {
            directory.earlier.clear();
            Ok(())
        })
    }

    /// A simulated disk fills only by a fault.
    fn free_bytes(&self) -> io::Result<u64> {
        self.process.machine.0.free_bytes.lock().map_or(self.disk_bytes(), Ok)
    }

    fn disk_bytes(&self) -> io::Result<u64> {
        Ok(1 << 40)
    }

    fn lock(&self) -> io::Result<FolderLock> {
        match self.with(|directory| Ok(std::mem::replace(&mut directory.locked, true)))? {
            true => Err(ErrorKind::WouldBlock.into()),
            false => Ok(Box::new(Lock(self.clone()))),
        }
    }
}

struct Lock(Place);

impl Drop for Lock {
    fn drop(&mut self) {
        // A dead process's locks are already free, and may be another's by now.
        drop(self.0.with(|directory| Ok(std::mem::take(&mut directory.locked))));
    }
}

struct OpenFile {
    place: Place,
    inode: Arc<Mutex<Inode>>,
}

impl OpenFile {
    fn edit(&self, edit: Edit) -> io::Result<()> {
        self.place.before(Change::Write)?;
        let mut inode = self.inode.lock();
        inode.edit(edit);
        if self.place.in_memory {
            inode.sync();
        }
        Ok(())
    }
}

impl File for OpenFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.place.process.check_alive()?;
        let inode = self.inode.lock();
        if inode.is_unreadable {
            return Err(io::Error::other(crate::Unreadable("a sector is bad".into())));
        }
        let bytes = inode.cached.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.edit(Edit::Write(offset as usize, bytes.to_vec()))
    }

    fn size(&self) -> io::Result<u64> {
        self.place.process.check_alive()?;
        Ok(self.inode.lock().cached.len() as u64)
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.edit(Edit::Resize(size as usize))
    }

    fn sync(&self) -> io::Result<()> {
        let outcome = self.place.before(Change::Sync);
        match outcome {
            Ok(()) => self.inode.lock().sync(),
            Err(_) if self.place.process.check_alive().is_ok() => self.inode.lock().fail_sync(),
            Err(_) => {}
        }
        outcome
    }
}
