//! The record, kept in memory-backed storage away from the data folder, of the last synced write.
//!
//! A disk cannot show that it is old. The witness can, because it is not restored with the disk;
//! and when the machine reboots it is simply gone, which is just as safe.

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
}

impl Witness {
    pub(crate) fn new(folder: Arc<dyn Folder>) -> Self {
        Self { folder, name: NAME.to_owned(), vouching: None }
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
        if self.file()?.is_none() {
            for folder in disk.witness_folders()? {
                if folder.read(&self.name)?.is_some() {
                    folder.remove(&self.name)?;
                }
            }
        }
        Ok(())
    }

    /// What an earlier process left. A damaged witness says nothing.
    pub(crate) fn read(&self) -> Result<Option<Testimony>> {
        let Some(file) = self.file()? else { return Ok(None) };
        match unseal(FORMAT, NAME, &*file) {
            Ok(Unsealed { value, .. }) => Ok(Some(value)),
            Err(Error::Damaged(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    pub(crate) fn delete(&self) -> Result<()> {
        // A tool's name begins every replica's, so what a tool repairs is doubted by all of them.
        let mut names = self.folder.list()?.into_iter().filter(|name| name.starts_with(&self.name));
        Ok(names.try_for_each(|name| self.folder.remove(&name))?)
    }

    /// From the next [`update`](Self::update) on, testifies with this floor.
    pub(crate) fn vouch(&mut self, floor: Option<Floor>) -> Result<()> {
        let file = match self.file()? {
            Some(file) => file,
            None => self.folder.create(&self.name)?,
        };
        self.vouching = Some((file, floor));
        Ok(())
    }

    /// One small write, which the death of the process cannot tear.
    pub(crate) fn update(&self, mark: Mark) -> Result<()> {
        if let Some((file, floor)) = &self.vouching {
            file.write_at(0, &seal(FORMAT, &Testimony { mark, floor: *floor }))?;
        }
        Ok(())
    }

    fn file(&self) -> Result<Option<Arc<dyn File>>> {
        match self.folder.open(&self.name) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            opened => Ok(Some(opened?)),
        }
    }
}
