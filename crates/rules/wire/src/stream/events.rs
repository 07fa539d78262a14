//! The stream of every block's events, which feed servers read from replicas.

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
    pub updates: Bytes,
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
