//! The bytes of entries, votes and snapshot labels, which are the same on disk and between peers.

use std::collections::{BTreeMap, BTreeSet};
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use openraft::{EntryPayload, Membership, StoredMembership};

use super::{Entry, SnapshotMeta, Vote};
use crate::{Member, Position};

/// The first byte of an entry's payload.
const BLANK: u8 = 0;
const BLOCK: u8 = 1;
const LAYOUT: u8 = 2;

pub(crate) fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}

/// Fails with [`io::ErrorKind::InvalidData`].
pub(crate) fn decode<T: BorshDeserialize>(bytes: &[u8]) -> io::Result<T> {
    borsh::from_slice(bytes)
}

fn invalid(why: impl fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why.to_string())
}

/// A proposed block behind its tag, so that storing and sending it need no copy.
#[derive(Clone)]
pub(crate) struct Block(Bytes);

impl Block {
    pub fn new(bytes: &[u8]) -> Self {
        Self([&[BLOCK], bytes].concat().into())
    }

    pub fn bytes(&self) -> Bytes {
        self.0.slice(1..)
    }
}

impl fmt::Display for Block {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a block of {} bytes", self.0.len() - 1)
    }
}

impl fmt::Debug for Block {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// An encoded entry.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Record {
    pub position: Position,
    pub payload: Bytes,
}

impl Record {
    pub fn is_block(&self) -> bool {
        self.payload.first() == Some(&BLOCK)
    }
}

impl From<store::Entry> for Record {
    fn from(entry: store::Entry) -> Self {
        Self { position: entry.id.into(), payload: entry.payload }
    }
}

impl From<Entry> for Record {
    fn from(entry: Entry) -> Self {
        let payload = match entry.payload {
            EntryPayload::Blank => Bytes::from_static(&[BLANK]),
            EntryPayload::Normal(block) => block.0,
            EntryPayload::Membership(members) => encode(&(LAYOUT, Layout::from(&members))).into(),
        };
        Self { position: entry.log_id.into(), payload }
    }
}

impl TryFrom<Record> for Entry {
    type Error = io::Error;

    fn try_from(Record { position, payload }: Record) -> io::Result<Self> {
        let payload = match &payload[..] {
            [BLANK] => EntryPayload::Blank,
            [BLOCK, ..] => EntryPayload::Normal(Block(payload)),
            [LAYOUT, rest @ ..] => EntryPayload::Membership(decode::<Layout>(rest)?.try_into()?),
            _ => return Err(invalid(format!("entry {} is of no known kind", position.index))),
        };
        Ok(Self { log_id: position.raft(), payload })
    }
}

impl From<Entry> for crate::Entry {
    fn from(entry: Entry) -> Self {
        let block = match entry.payload {
            EntryPayload::Normal(block) => Some(block.bytes()),
            EntryPayload::Blank | EntryPayload::Membership(_) => None,
        };
        Self { position: entry.log_id.into(), block }
    }
}

/// The voting seats and their holders.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Layout {
    voters: Vec<BTreeSet<u64>>,
    pub holders: BTreeMap<u64, Member>,
}

impl Layout {
    pub fn of(members: &[Member]) -> Self {
        let holders: BTreeMap<_, _> = (0..).zip(members.iter().cloned()).collect();
        Self { voters: vec![holders.keys().copied().collect()], holders }
    }

    /// Whether the five seats vote, and no others. That never changes.
    pub fn has_five_voters(&self) -> bool {
        let are_all = |seats: &BTreeSet<u64>| seats.iter().copied().eq(0..crate::SEATS as u64);
        !self.voters.is_empty()
            && self.voters.iter().all(are_all)
            && are_all(&self.holders.keys().copied().collect())
    }
}

impl From<&Membership<u64, Member>> for Layout {
    fn from(membership: &Membership<u64, Member>) -> Self {
        let holders = membership.nodes().map(|(&seat, member)| (seat, member.clone())).collect();
        Self { voters: membership.get_joint_config().clone(), holders }
    }
}

impl TryFrom<Layout> for Membership<u64, Member> {
    type Error = io::Error;

    fn try_from(layout: Layout) -> io::Result<Self> {
        Self::new(layout.voters, layout.holders).map_err(invalid)
    }
}

/// A vote. It is `elected` once a majority is known to have cast the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Ballot {
    pub term: u64,
    pub seat: u64,
    pub elected: bool,
}

impl From<Vote> for Ballot {
    fn from(vote: Vote) -> Self {
        Self { term: vote.leader_id.term, seat: vote.leader_id.voted_for, elected: vote.committed }
    }
}

impl From<Ballot> for Vote {
    fn from(ballot: Ballot) -> Self {
        Self { committed: ballot.elected, ..Self::new(ballot.term, ballot.seat) }
    }
}

/// What a snapshot says about itself.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct SnapshotLabel {
    pub last: Option<Position>,
    pub layout_since: Option<Position>,
    pub layout: Layout,
}

impl SnapshotLabel {
    /// Whether a peer's snapshot that ends at `last` could have this label, which nobody signs.
    pub fn fits(&self, last: Position) -> bool {
        self.last == Some(last) && self.layout_since <= self.last && self.layout.has_five_voters()
    }
}

impl From<&SnapshotMeta> for SnapshotLabel {
    fn from(meta: &SnapshotMeta) -> Self {
        Self {
            last: meta.last_log_id.map(Position::from),
            layout_since: meta.last_membership.log_id().map(Position::from),
            layout: meta.last_membership.membership().into(),
        }
    }
}

impl TryFrom<SnapshotLabel> for SnapshotMeta {
    type Error = io::Error;

    fn try_from(label: SnapshotLabel) -> io::Result<Self> {
        let since = label.layout_since.map(Position::raft);
        Ok(Self {
            last_log_id: label.last.map(Position::raft),
            last_membership: StoredMembership::new(since, label.layout.try_into()?),
        })
    }
}

#[test]
fn a_label_with_other_voters_fits_no_snapshot() {
    let (last, layout) = (Position::default(), Layout::of(&<[Member; 5]>::default()));
    let fits = |voters| {
        let layout = Layout { voters, ..layout.clone() };
        SnapshotLabel { last: Some(last), layout_since: Some(last), layout }.fits(last)
    };
    assert!(fits(layout.voters.clone()));
    assert!(!fits(vec![]) && !fits(vec![BTreeSet::from([0, 1])]));
}
