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
/// An empty file beside the witness, whose name says which replica it speaks for.
const OWNER_PREFIX: &str = "owner-";

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Testimony {
    pub(crate) mark: Mark,
    pub(crate) floor: Option<Floor>,
}

pub(crate) struct Witness {
    folder: Arc<dyn Folder>,
    /// Absent while the store is in doubt.
    vouching: Option<(Arc<dyn File>, Option<Floor>)>,
}

impl Witness {
    pub(crate) fn new(folder: Arc<dyn Folder>) -> Self {
        Self { folder, vouching: None }
    }

    /// Makes this the only witness of `owner` on the machine. A replica that has since run in
    /// another folder has promised things that this one lacks, and so has one that finds another's.
    pub(crate) fn claim(&self, disk: &dyn Disk, owner: &[u8]) -> Result<()> {
        let digest = *Sha256::digest(owner).first_chunk().expect("SHA-256 has 32 bytes");
        let label = format!("{OWNER_PREFIX}{:032x}", u128::from_be_bytes(digest));
        let names = self.folder.list()?;
        if names.contains(&label) {
            return Ok(());
        }
        self.delete()?;
        for name in names.iter().filter(|name| name.starts_with(OWNER_PREFIX)) {
            self.folder.remove(name)?;
        }
        for folder in disk.witness_folders()? {
            if folder.read(&label)?.is_some() {
                Self::new(folder.clone()).delete()?;
                folder.remove(&label)?;
            }
        }
        Ok(self.folder.create(&label).map(drop)?)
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
        if self.file()?.is_some() {
            self.folder.remove(NAME)?;
        }
        Ok(())
    }

    /// From the next [`update`](Self::update) on, testifies with this floor.
    pub(crate) fn vouch(&mut self, floor: Option<Floor>) -> Result<()> {
        let file = match self.file()? {
            Some(file) => file,
            None => self.folder.create(NAME)?,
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
        match self.folder.open(NAME) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            opened => Ok(Some(opened?)),
        }
    }
}
