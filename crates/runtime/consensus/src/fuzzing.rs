//! Lets a fuzzer reach the decoders of what peers send and of what is stored.

use bytes::Bytes;
use openraft::raft::{AppendEntriesRequest, AppendResult, VoteRequest};

use crate::format::read_meta;
use crate::format::{Ballot, Layout, Record, SnapshotLabel, SnapshotMeta, Types, decode, encode};
use crate::net::protocol::{
    ActiveVersion, Append, Candidacy, Hello, Request, Response, ServerFrame, TransferStep,
};
use crate::{Member, Position};

/// Reads `bytes` as each kind of frame, all the way into `openraft`'s types.
pub fn decode_all(bytes: &[u8]) {
    drop(decode::<Hello>(bytes));
    if let Ok(ServerFrame::Answer(_, Response::Appended(appended))) = decode(bytes) {
        drop(AppendResult::<Types>::from(appended));
    }
    let Ok((id, request)) = decode::<(u64, Request)>(bytes) else { return };
    assert!(encode(&(id, &request)) == bytes, "a request has two encodings");
    match request {
        Request::Append(append) => drop(AppendEntriesRequest::<Types>::try_from(append)),
        Request::PreVote(candidacy) | Request::Vote(candidacy) => {
            _ = VoteRequest::<Types>::from(candidacy)
        }
        Request::Transfer { step: TransferStep::Begin(manifest), .. } => {
            _ = manifest.pieces();
            drop(read_meta(&manifest.header.meta).and_then(|(it, _)| SnapshotMeta::try_from(it)))
        }
        _ => {}
    }
}

/// Sound frames to start from.
pub fn examples() -> Vec<Vec<u8>> {
    let member =
        |seat| Member { generation: 0, address: format!("seat{seat}:1"), key: [seat as u8; 32] };
    let members: [Member; crate::SEATS] = std::array::from_fn(member);
    let (layout, position) = (Layout::of(&members), Position { term: 2, index: 9 });
    let (ballot, last) = (Ballot { term: 2, seat: 1, elected: true }, Some(position));
    let payloads = [vec![0], vec![1, 7, 7], encode(&(2u8, &layout))];
    let records = payloads.map(|payload| Record { position, payload: Bytes::from(payload) }).into();
    let label = SnapshotLabel { last, layout_since: last, layout };
    let header =
        store::Header { last: position.stored(), hash: Some([7; 32]), meta: encode(&label) };
    let manifest = store::Snapshot::new(header, Vec::new()).manifest();
    let requests = [
        Request::Append(Append { leader: ballot, previous: last, committed: last, records }),
        Request::Vote(Candidacy { ballot, last, asked_by: Some(ballot) }),
        Request::Transfer { id: 1, step: TransferStep::Begin(manifest) },
    ];
    let conflict =
        crate::net::protocol::Appended::Conflict { at: position, hint: Some(vec![position]) };
    let others = [
        encode(&ServerFrame::Answer(1, Response::Appended(conflict))),
        encode(&Hello {
            version: ActiveVersion::OLDEST,
            group: "group".into(),
            seat: 1,
            claim: Some(Default::default()),
            members,
            incarnations: Default::default(),
            admitted: Default::default(),
        }),
    ];
    requests.iter().map(|request| encode(&(1u64, request))).chain(others).collect()
}
