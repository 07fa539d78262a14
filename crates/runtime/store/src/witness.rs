//! The record, kept in memory-backed storage away from the data folder, of the last synced write.
//!
//! A disk cannot show that it is old. The witness can, because it is not restored with the disk;
//! and when the machine reboots it is simply gone, which is just as safe.
//!
//! A store in doubt keeps its last witness under another name. That vouches for nothing, but still
//! shows up the next old disk. A folder that is founded again names the write that it is excused from
//! holding, so any other folder must still hold it.

use std::io::ErrorKind;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use host::{Disk, File, Folder};
use sha2::{Digest, Sha256};

use crate::batch::Mark;
use crate::sealed::{Format, Unsealed, seal, unseal};
use crate::{Error, Floor, Result};

const FORMAT: Format = Format { magic: *b"TIDE-WIT", version: 1 };
const NAME: &str = "witness";
const DOUBTED_PREFIX: &str = "doubted-";
/// In a data folder, a copy of the doubted witness that it was founded in spite of.
const FOUNDED_AGAIN: &str = "founded-again";

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Testimony {
    pub(crate) mark: Mark,
    pub(crate) floor: Option<Floor>,
}

pub(crate) struct Witness {
    folder: Arc<dyn Folder>,
    name: String,
    /// Absent while the store is in doubt.
    vouching: Option<(Arc<dyn File>, Option<Floor>)>,
    /// Whether it has begun to vouch, and has yet to be written.
    is_new: bool,
}

impl Witness {
    pub(crate) fn new(folder: Arc<dyn Folder>) -> Self {
        Self { folder, name: NAME.to_owned(), vouching: None, is_new: false }
    }

    /// Makes this the witness of `owner`, and its only one within reach. Replicas in containers may
    /// share the memory-backed storage and a folder's path, so each has a file of its own.
    pub(crate) fn claim(&mut self, disk: &dyn Disk, owner: &[u8]) -> Result<()> {
        let digest = *Sha256::digest(owner).first_chunk().expect("SHA-256 has 32 bytes");
        let owner = format!("{:032x}", u128::from_be_bytes(digest));
        self.name = format!("{NAME}-{owner}");
        // The first release named the owner in an empty file beside the witness.
        let (names, label) = (self.folder.list()?, format!("owner-{owner}"));
        if names.contains(&label) {
            self.folder.remove(&label)?;
            if names.iter().any(|name| name == NAME) {
                self.folder.rename(NAME, &self.name)?;
            }
        }
        let names = [self.name.clone(), doubted(&self.name)];
        if self.file(&names[0])?.or(self.file(&names[1])?).is_none() {
            for folder in disk.witness_folders()? {
                names.iter().try_for_each(|name| remove(&*folder, name))?;
            }
        }
        Ok(())
    }

    /// What an earlier process left. A damaged witness says nothing.
    pub(crate) fn read(&self) -> Result<Option<Testimony>> {
        self.read_file(&self.name)
    }

    /// The last write that was witnessed before the store came into doubt, unless `data` is excused
    /// from holding it.
    pub(crate) fn read_doubted(&self, data: &dyn Folder) -> Result<Option<Mark>> {
        let name = doubted(&self.name);
        let Some(testimony) = self.read_file(&name)? else { return Ok(None) };
        let is_excused = data.read(FOUNDED_AGAIN).ok().flatten() == self.folder.read(&name)?;
        Ok((!is_excused).then_some(testimony.mark))
    }

    pub(crate) fn excuse(&self, data: &dyn Folder) -> Result<()> {
        if let Some(witness) = self.folder.read(&doubted(&self.name))? {
            data.replace(FOUNDED_AGAIN, &witness)?;
        }
        Ok(())
    }

    fn read_file(&self, name: &str) -> Result<Option<Testimony>> {
        let Some(file) = self.file(name)? else { return Ok(None) };
        match unseal(FORMAT, NAME, &*file) {
            Ok(Unsealed { value, .. }) => Ok(Some(value)),
            Err(Error::Damaged(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Vouches for nothing until the next [`vouch`](Self::vouch).
    pub(crate) fn doubt(&self) -> Result<()> {
        // A tool's name begins every replica's, so what a tool repairs is doubted by all of them.
        for name in self.folder.list()?.iter().filter(|name| name.starts_with(&self.name)) {
            match self.read_file(name)? {
                Some(_) => self.folder.rename(name, &doubted(name))?,
                None => self.folder.remove(name)?,
            }
        }
        Ok(())
    }

    /// From the next [`update`](Self::update) on, testifies with this floor.
    pub(crate) fn vouch(&mut self, floor: Option<Floor>) -> Result<()> {
        let file = match self.file(&self.name)? {
            Some(file) => file,
            None => self.folder.create(&self.name)?,
        };
        self.is_new |= self.vouching.replace((file, floor)).is_none();
        Ok(())
    }

    /// One small write, which the death of the process cannot tear.
    pub(crate) fn update(&mut self, mark: Mark) -> Result<()> {
        if let Some((file, floor)) = &self.vouching {
            file.write_at(0, &seal(FORMAT, &Testimony { mark, floor: *floor }))?;
        }
        if std::mem::take(&mut self.is_new) {
            remove(&*self.folder, &doubted(&self.name))?;
        }
        Ok(())
    }

    fn file(&self, name: &str) -> Result<Option<Arc<dyn File>>> {
        match self.folder.open(name) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            opened => Ok(Some(opened?)),
        }
    }
}

fn doubted(name: &str) -> String {
    format!("{DOUBTED_PREFIX}{name}")
}

fn remove(folder: &dyn Folder, name: &str) -> Result<()> {
    if folder.read(name)?.is_some() {
        folder.remove(name)?;
    }
    Ok(())
}
