//! Disks on which one folder fails by itself.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use host::simulated::Machine;
use host::{Disk, Folder, Host};

/// `host`, with its folders of that `name` on another `volume`.
pub fn mount(host: Host, name: &'static str, volume: &Machine) -> Host {
    Host { disk: Arc::new(Mounted { data: host.disk, name, records: volume.start().disk }), ..host }
}

/// A machine's disk, with another mounted at one folder.
struct Mounted {
    data: Arc<dyn Disk>,
    name: &'static str,
    records: Arc<dyn Disk>,
}

impl Disk for Mounted {
    fn folder(&self, path: &Path) -> io::Result<Arc<dyn Folder>> {
        if path.ends_with(self.name) { &self.records } else { &self.data }.folder(path)
    }

    fn witness_folder(&self, path: &Path) -> io::Result<Arc<dyn Folder>> {
        self.data.witness_folder(path)
    }

    fn witness_folders(&self) -> io::Result<Vec<Arc<dyn Folder>>> {
        self.data.witness_folders()
    }

    fn remove_witness_folder(&self, path: &Path) -> io::Result<()> {
        self.data.remove_witness_folder(path)
    }
}

/// A machine's disk, on which the data folder fails to open once, after this many times.
pub struct Flaky(pub Arc<dyn Disk>, pub Arc<AtomicI64>);

impl Disk for Flaky {
    fn folder(&self, path: &Path) -> io::Result<Arc<dyn Folder>> {
        match path.ends_with("data") && self.1.fetch_sub(1, Relaxed) == 0 {
            true => Err(io::Error::other("too many open files")),
            false => self.0.folder(path),
        }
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
