//! What a simulated disk holds, and what of that survives a power loss.
//!
//! Each sector of an unsynced write survives or not, on its own. Unsynced changes to a folder's
//! names survive in order, up to some point.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use crate::Random;

const SECTOR_BYTES: usize = 512;

/// The bytes of every file, by path.
pub type DiskImage = BTreeMap<PathBuf, Vec<u8>>;

pub(super) type Names = BTreeMap<String, Arc<Mutex<Inode>>>;

#[derive(Default)]
pub(super) struct Media {
    pub(super) folders: BTreeMap<PathBuf, Directory>,
}

#[derive(Default)]
pub(super) struct Directory {
    pub(super) names: Names,
    /// The names as they stood before each change since the last sync.
    pub(super) earlier: Vec<Names>,
    pub(super) locked: bool,
}

impl Directory {
    pub(super) fn change(&mut self) -> &mut Names {
        self.earlier.push(self.names.clone());
        &mut self.names
    }
}

#[derive(Default)]
pub(super) struct Inode {
    /// What reads see.
    pub(super) cached: Vec<u8>,
    pub(super) is_unreadable: bool,
    synced: Vec<u8>,
    unsynced: Vec<Edit>,
}

pub(super) enum Edit {
    Write(usize, Vec<u8>),
    Resize(usize),
}

impl Edit {
    fn apply(&self, file: &mut Vec<u8>) {
        match self {
            Self::Write(offset, bytes) => write(file, *offset, bytes),
            Self::Resize(size) => file.resize(*size, 0),
        }
    }

    fn tear(&self, file: &mut Vec<u8>, random: &Random) {
        match (self, random.range(0..4)) {
            (_, 0) => {}
            (Self::Resize(_), _) | (_, 1) => self.apply(file),
            (Self::Write(offset, bytes), _) => {
                let (head, rest) =
                    bytes.split_at(bytes.len().min(SECTOR_BYTES - offset % SECTOR_BYTES));
                let mut offset = *offset;
                for sector in [head].into_iter().chain(rest.chunks(SECTOR_BYTES)) {
                    if random.one_in(2) {
                        write(file, offset, sector);
                    }
                    offset += sector.len();
                }
            }
        }
    }
}

fn write(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    file.resize(file.len().max(offset + bytes.len()), 0);
    file[offset..offset + bytes.len()].copy_from_slice(bytes);
}

impl Inode {
    pub(super) fn edit(&mut self, edit: Edit) {
        edit.apply(&mut self.cached);
        self.unsynced.push(edit);
    }

    pub(super) fn sync(&mut self) {
        self.unsynced.drain(..).for_each(|edit| edit.apply(&mut self.synced));
    }

    /// As on Linux, a failed sync leaves its writes readable, but no later sync will store them.
    pub(super) fn fail_sync(&mut self) {
        self.unsynced.clear();
    }
}

impl Media {
    pub(super) fn from_image(image: &DiskImage) -> Self {
        let mut media = Self::default();
        for (path, bytes) in image {
            let (folder, name) = split(path);
            let inode = Inode { cached: bytes.clone(), synced: bytes.clone(), ..Inode::default() };
            let directory = media.folders.entry(folder.to_owned()).or_default();
            directory.names.insert(name.to_owned(), Arc::new(Mutex::new(inode)));
        }
        media
    }

    pub(super) fn image(&self) -> DiskImage {
        let files = self.folders.iter().flat_map(|(path, directory)| {
            directory
                .names
                .iter()
                .map(|(name, inode)| (path.join(name), inode.lock().cached.clone()))
        });
        files.collect()
    }

    pub(super) fn flip_bit(&self, path: &Path, bit: u64) {
        let (folder, name) = split(path);
        let inode = &mut *self.folders[folder].names[name].lock();
        for bytes in [&mut inode.cached, &mut inode.synced] {
            if let Some(byte) = bytes.get_mut(bit as usize / 8) {
                *byte ^= 1 << (bit % 8);
            }
        }
    }

    pub(super) fn set_unreadable(&self, path: &Path, is_unreadable: bool) {
        let (folder, name) = split(path);
        self.folders[folder].names[name].lock().is_unreadable = is_unreadable;
    }

    pub(super) fn unlock_all(&mut self) {
        self.folders.values_mut().for_each(|directory| directory.locked = false);
    }

    pub(super) fn lose_power(&mut self, random: &Random) {
        for directory in self.folders.values_mut() {
            let surviving = random.range(0..directory.earlier.len() as u64 + 1) as usize;
            if let Some(names) = directory.earlier.drain(..).nth(surviving) {
                directory.names = names;
            }
            for inode in directory.names.values() {
                let inode = &mut *inode.lock();
                inode.unsynced.drain(..).for_each(|edit| edit.tear(&mut inode.synced, random));
                inode.cached.clone_from(&inode.synced);
            }
        }
    }
}

fn split(path: &Path) -> (&Path, &str) {
    let name = path.file_name().and_then(|name| name.to_str());
    path.parent().zip(name).expect("the path names a file in a folder")
}
