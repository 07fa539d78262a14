//! One synced write to the log: a header, then records.
//!
//! The header has a checksum of its own, so a damaged length is never followed. It begins with its
//! segment's random salt, which neither a client's payload nor a recycled file's old contents can
//! imitate. It also names the write before it, which chains the whole log together.

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};

use crate::LogId;
use crate::sealed::put;

pub(crate) type Salt = [u8; 8];

/// A header and its checksum.
pub(crate) const HEADER_BYTES: usize = 48;

/// Names one write and its whole history.
///
/// Every start of a store draws a new salt or a nonce, so two histories never share a mark even when they
/// write the same records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Mark {
    pub(crate) writes: u64,
    pub(crate) hash: [u8; 16],
}

/// Everything stored besides the entries. It opens each segment, and is repeated on every change.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct State {
    pub(crate) vote: Option<Vec<u8>>,
    /// The log holds nothing up to and including this entry.
    pub(crate) purged: Option<LogId>,
    /// The snapshot file reaches at least this far.
    pub(crate) snapshot: Option<LogId>,
    /// Segments with lower numbers hold nothing that is needed.
    pub(crate) oldest_segment: u64,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Record {
    /// Followed by `length` bytes of payload.
    Entry {
        id: LogId,
        length: u32,
    },
    /// Drops the entries from this index on.
    Truncate {
        from: u64,
    },
    State(State),
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Header {
    salt: Salt,
    pub(crate) previous: Mark,
    body_bytes: u64,
    body_checksum: u32,
}

impl Header {
    /// The intact header at the start of `bytes`, if it belongs to the segment with this salt.
    pub(crate) fn parse(salt: Salt, bytes: &[u8]) -> Option<Self> {
        let bytes = bytes.get(..HEADER_BYTES)?;
        let (header, checksum): (Self, u32) = borsh::from_slice(bytes).ok()?;
        let intact = checksum == crc32fast::hash(&bytes[..HEADER_BYTES - size_of::<u32>()]);
        (intact && header.salt == salt).then_some(header)
    }

    /// The records that follow this header in `bytes`, if they are intact.
    pub(crate) fn body<'a>(&self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let body = bytes.get(HEADER_BYTES..)?.get(..usize::try_from(self.body_bytes).ok()?)?;
        (crc32fast::hash(body) == self.body_checksum).then_some(body)
    }

    pub(crate) fn mark(&self) -> Mark {
        let mut encoded = Vec::with_capacity(HEADER_BYTES);
        put(&mut encoded, self);
        let hash = *Sha256::digest(encoded).first_chunk().expect("SHA-256 has 32 bytes");
        Mark { writes: self.previous.writes.saturating_add(1), hash }
    }
}

/// A write being put together.
pub(crate) struct Batch(Vec<u8>);

impl Batch {
    pub(crate) fn with_capacity(bytes: usize) -> Self {
        let mut batch = Vec::with_capacity(HEADER_BYTES + bytes);
        batch.resize(HEADER_BYTES, 0);
        Self(batch)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.len() == HEADER_BYTES
    }

    pub(crate) fn push(&mut self, record: &Record) {
        put(&mut self.0, record);
    }

    /// Adds an entry, and returns where in the batch its payload begins.
    pub(crate) fn push_entry(&mut self, id: LogId, payload: &[u8]) -> u64 {
        let length = u32::try_from(payload.len()).expect("an entry is under 4 GiB");
        self.push(&Record::Entry { id, length });
        let offset = self.0.len();
        self.0.extend_from_slice(payload);
        offset as u64
    }

    /// The bytes to write after the write `previous`, and their own mark.
    pub(crate) fn finish(mut self, salt: Salt, previous: Mark) -> (Vec<u8>, Mark) {
        let body = &self.0[HEADER_BYTES..];
        let body_checksum = crc32fast::hash(body);
        let header = Header { salt, previous, body_bytes: body.len() as u64, body_checksum };
        let mut encoded = Vec::with_capacity(HEADER_BYTES);
        put(&mut encoded, &header);
        let checksum = crc32fast::hash(&encoded);
        put(&mut encoded, &checksum);
        self.0[..HEADER_BYTES].copy_from_slice(&encoded);
        (self.0, header.mark())
    }
}
