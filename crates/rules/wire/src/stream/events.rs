//! The stream of every block's events, which feed servers read from replicas.

use std::io::{self, Read};

use bytes::Bytes;

use super::Response;
use crate::derives::*;
use crate::*;

/// One block's events, grouped into an update for each topic. The `feeds` crate writes and reads them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockEvents {
    pub at: BlockInfo,
    /// The number of the block before it.
    pub previous: u64,
    /// The stamp of the ledger's last restore, or zero.
    pub restored: Stamp,
    /// Where each slice ends in `updates`. A block with no updates lists none.
    pub slice_ends: Vec<u32>,
    #[borsh(deserialize_with = "read_updates")]
    pub updates: Bytes,
}

/// As in borsh, a length makes room for at most this much more than has been read.
const READ_AHEAD_BYTES: usize = 1 << 20;

/// Borsh would first fill the room with zeros, which costs a feed server more than the copy does.
fn read_updates(reader: &mut impl Read) -> io::Result<Bytes> {
    let (length, mut bytes) = (u32::deserialize_reader(reader)? as usize, vec![]);
    while bytes.len() < length {
        let step = (length - bytes.len()).min(bytes.len().max(READ_AHEAD_BYTES));
        bytes.reserve_exact(step);
        if reader.take(step as u64).read_to_end(&mut bytes)? < step {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(bytes.into())
}

impl Response {
    /// Appends an [`Update`](Self::Update) whose list of `events` is already encoded.
    pub fn write_update(sequence: u64, at: &BlockInfo, events: &[u8], out: &mut Vec<u8>) {
        const UPDATE: u8 = 5;
        append(&(UPDATE, sequence, at), out);
        out.extend_from_slice(events);
    }
}

#[test]
fn an_update_from_encoded_events_is_an_ordinary_one() {
    let at = BlockInfo { number: 9, ..BlockInfo::default() };
    let (events, mut bytes) = (vec![Event::Settlement { finished: true }], vec![]);
    Response::write_update(7, &at, &encode(&events), &mut bytes);
    assert_eq!(bytes, Response::Update { sequence: 7, at, events }.into_bytes());
}

#[test]
fn updates_of_any_length_are_read_whole_or_refused() {
    for length in [0, 1, READ_AHEAD_BYTES, 3 * READ_AHEAD_BYTES + 1] {
        let (at, previous, restored, slice_ends) = Default::default();
        let updates = Bytes::from_iter((0..length).map(|it| (it % 251) as u8));
        let block = BlockEvents { at, previous, restored, slice_ends, updates };
        let bytes = encode(&block);
        assert!(decode(&bytes) == Ok(block));
        assert!(decode::<BlockEvents>(&bytes[..bytes.len() - 1]).is_err());
    }
}
