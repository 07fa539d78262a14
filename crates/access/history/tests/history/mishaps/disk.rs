//! What a power cut would leave of some real folders, at each sync of an operation and at its end.
//!
//! A file keeps the bytes of its last sync. Each folder keeps either the names of its last sync or its
//! newest. SQLite syncs a file that has a log by itself, so those two are taken as they are.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsString;
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

static WATCHED: Mutex<Option<Disk>> = Mutex::new(None);

type Inode = u64;
type Names = BTreeMap<OsString, Inode>;

/// A file or folder as a power cut left it.
#[derive(PartialEq, Eq)]
pub enum Image {
    File(Arc<[u8]>),
    Folder(BTreeMap<OsString, Image>),
}

pub struct Cuts {
    pub during: Vec<[Image; 2]>,
    pub after: Vec<[Image; 2]>,
}

#[derive(Default)]
struct Contents {
    folders: HashMap<Inode, Names>,
    files: HashMap<Inode, Arc<[u8]>>,
}

#[derive(Default)]
struct Disk {
    roots: [PathBuf; 2],
    synced: Contents,
    /// An open file keeps its number from being given to another.
    open: HashMap<Inode, File>,
    cuts: Vec<[Image; 2]>,
}

/// Runs `operation`, before which all that is in `roots` counts as synced. Only one may run at a time.
pub fn watch(roots: [PathBuf; 2], operation: impl FnOnce()) -> Cuts {
    tidewater_history::BEFORE_SYNC.get_or_init(|| before_sync);
    let mut disk = Disk { roots: roots.map(|it| it.canonicalize().unwrap()), ..Disk::default() };
    disk.synced = disk.scan().1;
    assert!(WATCHED.lock().replace(disk).is_none());
    operation();
    let mut disk = WATCHED.lock().take().unwrap();
    let during = std::mem::take(&mut disk.cuts);
    disk.cut();
    Cuts { during, after: disk.cuts }
}

fn before_sync(file: &File) {
    let path = fs::read_link(path_of(file)).unwrap();
    let mut watched = WATCHED.lock();
    if let Some(disk) = watched.as_mut().filter(|it| it.roots.iter().any(|it| path.starts_with(it)))
    {
        let (mut now, inode) = (disk.cut(), file.metadata().unwrap().ino());
        disk.synced.folders.extend(now.folders.remove_entry(&inode));
        disk.synced.files.extend(now.files.remove_entry(&inode));
    }
}

fn path_of(file: &File) -> String {
    format!("/proc/self/fd/{}", file.as_raw_fd())
}

impl Disk {
    fn scan(&mut self) -> ([Inode; 2], Contents) {
        let mut now = Contents::default();
        (self.roots.clone().map(|it| self.read(&it, &mut now).unwrap()), now)
    }

    /// `None` if the thread that builds a segment has just renamed it.
    fn read(&mut self, path: &Path, into: &mut Contents) -> Option<Inode> {
        let file = File::open(path).ok()?;
        let inode = file.metadata().unwrap().ino();
        if path.is_dir() {
            let entries = path.read_dir().unwrap().map(Result::unwrap);
            let entries = entries.filter(|it| it.file_name() != "history.sqlite-shm");
            let names =
                entries.filter_map(|it| Some((it.file_name(), self.read(&it.path(), into)?)));
            let names = names.collect();
            into.folders.insert(inode, names);
        } else {
            into.files.insert(inode, fs::read(path_of(&file)).unwrap().into());
        }
        self.open.insert(inode, file);
        Some(inode)
    }

    /// Notes what a cut now leaves if no folder keeps its newest names, if any one does, and if all do.
    fn cut(&mut self) -> Contents {
        let (roots, now) = self.scan();
        let folders = self.roots.iter().flat_map(|it| [it.clone(), it.join("segments")]);
        let one = folders.filter_map(|it| Some(vec![it.metadata().ok()?.ino()]));
        for newest in [vec![], now.folders.keys().copied().collect()].into_iter().chain(one) {
            let images = roots.map(|it| self.image(it, &now, &newest));
            if !self.cuts.contains(&images) {
                self.cuts.push(images);
            }
        }
        now
    }

    fn image(&self, inode: Inode, now: &Contents, newest: &[Inode]) -> Image {
        if self.open[&inode].metadata().unwrap().is_file() {
            return Image::File(self.synced.files.get(&inode).cloned().unwrap_or_default());
        }
        let source = if newest.contains(&inode) { now } else { &self.synced };
        let names = source.folders.get(&inode).cloned().unwrap_or_default();
        let has_log = names.keys().any(|it| it == "history.sqlite-wal");
        let entries = names.into_iter().map(|(name, inode)| {
            match has_log && name.to_string_lossy().starts_with("history.sqlite") {
                true => (name, Image::File(now.files[&inode].clone())),
                false => (name, self.image(inode, now, newest)),
            }
        });
        Image::Folder(entries.collect())
    }
}

impl Image {
    /// Puts it in place of what is at `path`.
    pub fn write(&self, path: &Path) {
        match self {
            Self::File(bytes) => fs::write(path, bytes).unwrap(),
            Self::Folder(entries) => {
                _ = fs::remove_dir_all(path);
                fs::create_dir(path).unwrap();
                entries.iter().for_each(|(name, it)| it.write(&path.join(name)));
            }
        }
    }
}
