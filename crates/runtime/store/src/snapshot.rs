//! A snapshot is a list of parts, most of which it shares with the snapshot before it.
//!
//! The file `snapshot` lists them. Replacing it is the one step that installs a snapshot, so a crash
//! leaves the old one or the new, and at worst some parts that nothing lists.

use std::io::ErrorKind;
use std::sync::Arc;
use std::thread;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use host::{Folder, Worker};

use crate::deleted::{is_deleted, write_back};
use crate::janitor::Janitor;
use crate::part::{Chunks, Hold, PartWriter, Summary};
use crate::sealed::{Format, Unsealed, seal, unseal};
use crate::shared::Shared;
use crate::{Error, LogId, Packed, Part, Result, single_file};

const FORMAT: Format = Format { magic: *b"TIDE-SNP", version: 3 };
pub(crate) const NAME: &str = "snapshot";

/// What a snapshot says about itself.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// The last entry whose effects it holds.
    pub last: LogId,
    /// The hash of the state, if its author gave one.
    pub hash: Option<[u8; 32]>,
    pub meta: Vec<u8>,
}

impl Header {
    /// That of the snapshot in `folder`, unless it is missing or damaged. Blocks, and changes nothing.
    pub fn read(folder: &dyn Folder) -> Result<Option<Self>> {
        let unsealed = match folder.open(NAME) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            opened => opened.map_err(Error::from).and_then(|file| unseal(FORMAT, NAME, &*file)),
        };
        let Unsealed { value: Rest(value), version, .. } = match unsealed {
            Err(Error::Damaged(_) | Error::Unreadable(_)) => return Ok(None),
            unsealed => unsealed?,
        };
        Ok(if version < FORMAT.version {
            let old = borsh::from_slice::<(LogId, u64, Vec<u8>)>(&value);
            old.ok().map(|(last, _, meta)| Self { last, hash: None, meta })
        } else {
            Self::deserialize(&mut &value[..]).ok()
        })
    }
}

/// All that another store needs to make a copy, besides the pieces.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub header: Header,
    pub(crate) parts: Vec<Summary>,
}

impl Manifest {
    /// How many pieces of up to 1 MiB a copy takes.
    pub fn pieces(&self) -> u64 {
        self.parts.iter().map(Summary::chunks).fold(0, u64::saturating_add)
    }
}

/// A complete snapshot, installed or not. Cheap to clone, and readable for as long as it is held.
#[derive(Clone)]
pub struct Snapshot(Arc<(Header, Vec<Part>)>);

impl Snapshot {
    pub fn new(header: Header, parts: Vec<Part>) -> Self {
        Self(Arc::new((header, parts)))
    }

    pub fn header(&self) -> &Header {
        &self.0.0
    }

    pub fn parts(&self) -> &[Part] {
        &self.0.1
    }

    /// The last entry whose effects it holds.
    pub fn last(&self) -> LogId {
        self.header().last
    }

    /// The bytes of all its parts, before compression.
    pub fn size(&self) -> u64 {
        self.summaries().map(|part| part.size).sum()
    }

    pub fn manifest(&self) -> Manifest {
        Manifest { header: self.header().clone(), parts: self.summaries().collect() }
    }

    /// One piece for a [`SnapshotCopy`](crate::SnapshotCopy), checked and still compressed, or
    /// nothing past the last. Blocks.
    pub fn read_piece(&self, mut number: u64) -> Result<Bytes> {
        for chunks in self.parts().iter().map(Part::chunks) {
            match number.checked_sub(chunks.summary.chunks()) {
                Some(later) => number = later,
                None => return chunks.stored(number),
            }
        }
        Ok(Bytes::new())
    }

    fn summaries(&self) -> impl Iterator<Item = Summary> {
        self.parts().iter().map(|part| part.chunks().summary)
    }

    pub(crate) fn has_deleted_files(&self, folder: &dyn Folder) -> bool {
        let parts = self.parts().iter().map(|part| &part.chunks().name[..]);
        parts.chain([NAME]).any(|name| is_deleted(folder, name))
    }

    /// Durably makes this the snapshot of the folder that holds its parts. Blocks.
    pub(crate) fn publish(&self, shared: &Shared) -> Result<()> {
        let list = |part: &Part| {
            assert!(std::ptr::eq(part.claim().shared.as_ptr(), shared), "a part of another store");
            (part.claim().number, part.chunks().summary)
        };
        let parts = Vec::from_iter(self.parts().iter().map(list));
        // The parts' names must be on disk before anything lists them.
        let (folder, files) = (&*shared.folder, self.parts().iter().map(Part::chunks));
        for part in files.filter(|part| is_deleted(folder, &part.name)) {
            write_back(folder, &part.name, &*part.file)?;
        }
        shared.folder.sync()?;
        Ok(shared.folder.replace(NAME, &seal(FORMAT, &(self.header(), parts)))?)
    }
}

impl std::fmt::Debug for Snapshot {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Snapshot").field("last", &self.last()).field("size", &self.size()).finish()
    }
}

/// The snapshot that a folder held at start-up, read in full and found intact.
pub(crate) struct Checked {
    pub(crate) header: Header,
    contents: Contents,
}

enum Contents {
    Parts(Vec<(u64, Chunks)>),
    /// From a file of version 1 or 2.
    Whole(Vec<u8>),
}

impl Checked {
    pub(crate) fn open(folder: &dyn Folder) -> Result<Option<Self>> {
        let file = match folder.open(NAME) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            opened => opened?,
        };
        let Unsealed { value: Rest(value), version, end } = unseal(FORMAT, NAME, &*file)?;
        let damaged = || Error::Damaged(format!("the header of {NAME} is damaged"));
        if version < FORMAT.version {
            let header = borsh::from_slice(&value).map_err(|_| damaged())?;
            let (header, state) = single_file::read(file, version, header, end)?;
            return Ok(Some(Self { header, contents: Contents::Whole(state) }));
        }
        let listed = borsh::from_slice::<(Header, Vec<(u64, Summary)>)>(&value).ok();
        let is_all = end == file.size()?;
        let (header, parts) = listed.filter(|_| is_all).ok_or_else(damaged)?;
        let open = |(number, summary)| Ok((number, Chunks::open(folder, number, summary)?));
        let parts = thread::scope(|scope| {
            let checks = Vec::from_iter(parts.into_iter().map(|it| scope.spawn(move || open(it))));
            checks
                .into_iter()
                .map(|it| it.join().expect("checking never panics"))
                .collect::<Result<_>>()
        })?;
        Ok(Some(Self { header, contents: Contents::Parts(parts) }))
    }

    pub(crate) fn lists(&self, part: u64) -> bool {
        matches!(&self.contents, Contents::Parts(parts) if parts.iter().any(|it| it.0 == part))
    }

    /// Hands the files over to the store, converting an earlier version. Blocks.
    pub(crate) fn adopt(self, shared: &Arc<Shared>, janitor: &Worker<Janitor>) -> Result<Snapshot> {
        match self.contents {
            Contents::Parts(parts) => {
                let parts = parts.into_iter().map(|(number, chunks)| {
                    let (shared, janitor) = (Arc::downgrade(shared), janitor.clone());
                    Part::new(chunks, Hold { number, shared, janitor })
                });
                Ok(Snapshot::new(self.header, parts.collect()))
            }
            Contents::Whole(state) => {
                let state = Packed::from(&state);
                let part = shared.guard(|| PartWriter::create(shared, janitor)?.fill(state))?;
                let snapshot = Snapshot::new(self.header, vec![part]);
                shared.guard(|| snapshot.publish(shared))?;
                Ok(snapshot)
            }
        }
    }
}

/// A sealed value that is decoded once its version is known.
struct Rest(Vec<u8>);

impl BorshDeserialize for Rest {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes).map(|_| Self(bytes))
    }
}
