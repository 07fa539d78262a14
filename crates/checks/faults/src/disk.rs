//! A real disk whose syncs take longer.

use std::io;
use std::path::Path;
use std::sync::Arc;

use host::{Disk, File, Folder, FolderLock};
use tokio::sync::watch;

use crate::Conditions;

/// A disk, or one of its folders or files.
pub(crate) struct Slowed<T: ?Sized>(pub Arc<T>, pub watch::Receiver<Conditions>);

impl<T: ?Sized> Slowed<T> {
    fn wrap<U: ?Sized>(&self, part: Arc<U>) -> Arc<Slowed<U>> {
        Arc::new(Slowed(part, self.1.clone()))
    }

    fn delay(&self) {
        let delay = self.1.borrow().slowness.sync;
        std::thread::sleep(delay.into());
    }
}

impl Disk for Slowed<dyn Disk> {
    fn folder(&self, path: &Path) -> io::Result<Arc<dyn Folder>> {
        Ok(self.wrap(self.0.folder(path)?))
    }

    fn witness_folder(&self, path: &Path) -> io::Result<Arc<dyn Folder>> {
        self.0.witness_folder(path)
    }

    fn witness_folders(&self) -> io::Result<Vec<Arc<dyn Folder>>> {
        self.0.witness_folders()
    }

    fn remove_witness_folder(&self, path: &Path) -> io::Result<()> {
        self.0.remove_witness_folder(path)
    }
}

impl Folder for Slowed<dyn Folder> {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap(self.0.create(name)?))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap(self.0.open(name)?))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn subfolders(&self) -> io::Result<Vec<String>> {
        self.0.subfolders()
    }

    fn remove_subfolder(&self, name: &str) -> io::Result<()> {
        self.0.remove_subfolder(name)
    }

    fn link(&self, name: &str, target: &str) -> io::Result<()> {
        self.0.link(name, target)
    }

    fn read_link(&self, name: &str) -> io::Result<String> {
        self.0.read_link(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.delay();
        self.0.sync()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }

    fn disk_bytes(&self) -> io::Result<u64> {
        self.0.disk_bytes()
    }

    fn lock(&self) -> io::Result<FolderLock> {
        self.0.lock()
    }
}

impl File for Slowed<dyn File> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }

    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn start_writeback(&self, offset: u64, length: u64) {
        self.0.start_writeback(offset, length);
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.0.resize(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.delay();
        self.0.sync()
    }
}
