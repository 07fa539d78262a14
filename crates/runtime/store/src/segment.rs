//! One file of the log: a sealed salt, then batches, then whatever the file held before.

use std::sync::Arc;

use bytes::Bytes;
use host::{File, Folder};

use crate::batch::Salt;
use crate::sealed::{Format, Unsealed, seal, unseal};
use crate::{Error, Result};

const FORMAT: Format = Format { magic: *b"TIDE-LOG", version: 1 };
const NAME_PREFIX: &str = "log-";

pub(crate) struct Segment {
    pub(crate) number: u64,
    pub(crate) salt: Salt,
    pub(crate) file: Arc<dyn File>,
    /// Where the first batch begins.
    pub(crate) start: u64,
    /// The size of the file when it was made or opened.
    pub(crate) capacity: u64,
}

impl Segment {
    pub(crate) fn name(number: u64) -> String {
        format!("{NAME_PREFIX}{number:012}")
    }

    pub(crate) fn number_in(name: &str) -> Option<u64> {
        let number = u32::try_from(name.strip_prefix(NAME_PREFIX)?.parse::<u64>().ok()?).ok()?;
        (name == Self::name(number.into())).then_some(number.into())
    }

    /// Durably turns the file `blank` into an empty segment. A fresh salt voids its old contents.
    pub(crate) fn create(
        folder: &dyn Folder,
        blank: &str,
        number: u64,
        salt: Salt,
    ) -> Result<Self> {
        let file = folder.open(blank)?;
        let header = seal(FORMAT, &(number, salt));
        file.write_at(0, &header)?;
        file.sync()?;
        folder.rename(blank, &Self::name(number))?;
        folder.sync()?;
        Self::open(folder, number)
    }

    pub(crate) fn open(folder: &dyn Folder, number: u64) -> Result<Self> {
        let name = Self::name(number);
        let file = folder.open(&name)?;
        let Unsealed { value: (found, salt), end: start, .. } =
            unseal::<(u64, Salt)>(FORMAT, &name, &*file)?;
        if found != number {
            return Err(Error::Damaged(format!("{name} holds segment {found}")));
        }
        Ok(Self { number, salt, capacity: file.size()?, file, start })
    }
}

/// Where a payload lies on disk.
#[derive(Clone)]
pub(crate) struct Place {
    pub(crate) segment: Arc<Segment>,
    pub(crate) offset: u64,
    pub(crate) length: u32,
    pub(crate) checksum: u32,
}

impl Place {
    pub(crate) fn of(payload: &[u8], segment: &Arc<Segment>, offset: u64) -> Self {
        let checksum = crc32fast::hash(payload);
        let length = payload.len().try_into().expect("a payload is under 4 GiB");
        Self { segment: segment.clone(), offset, length, checksum }
    }

    pub(crate) fn read(&self) -> Result<Bytes> {
        let mut payload = vec![0; self.length as usize];
        self.segment.file.read_at(self.offset, &mut payload)?;
        if crc32fast::hash(&payload) != self.checksum {
            let name = Segment::name(self.segment.number);
            return Err(Error::Damaged(format!("{name} is damaged at byte {}", self.offset)));
        }
        Ok(payload.into())
    }
}

/// A segment in use, and the highest entry index ever written to it.
pub(crate) struct Used {
    pub(crate) segment: Arc<Segment>,
    pub(crate) highest_index: Option<u64>,
}

impl Used {
    pub(crate) fn new(segment: Segment) -> Self {
        Self { segment: Arc::new(segment), highest_index: None }
    }

    pub(crate) fn holds(&mut self, index: u64) {
        self.highest_index = self.highest_index.max(Some(index));
    }
}
