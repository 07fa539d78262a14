//! The values that replicas both store and send, and `openraft`'s names for them.

mod endorsement;
mod incarnation;
mod record;
pub(crate) mod skip;

use openraft::EntryPayload;
use openraft::impls::leader_id_std::LeaderId;
use openraft::vote::leader_id_std::CommittedLeaderId;

pub(crate) use endorsement::{Endorsement, read_meta};
pub(crate) use incarnation::{Claim, Incarnation, Incarnations};
pub(crate) use record::{Ballot, Block, Layout, Record, SnapshotLabel, decode, encode};

use crate::{Member, Position};

openraft::declare_raft_types!(
    /// The standard leader id allows one vote a term, which the rejoin rule relies on.
    pub(crate) Types:
        D = Block,
        R = (),
        NodeId = u64,
        Node = Member,
        LeaderId = LeaderId<u64, u64>,
        Responder<T> = openraft::impls::OneshotResponder<Self, T>,
);

pub(crate) type LogId = openraft::LogId<CommittedLeaderId<u64>>;
pub(crate) type Vote = openraft::Vote<LeaderId<u64, u64>>;
pub(crate) type Entry = openraft::Entry<CommittedLeaderId<u64>, EntryPayload<Block, Membership>>;
pub(crate) type SnapshotMeta = openraft::SnapshotMeta<CommittedLeaderId<u64>, Membership>;
type Membership = openraft::Membership<u64, Member>;

/// An id that no seat has.
pub(crate) const NOBODY: u64 = u64::MAX;

impl From<LogId> for Position {
    fn from(id: LogId) -> Self {
        Self { term: id.leader_id.term, index: id.index }
    }
}

impl From<store::LogId> for Position {
    fn from(id: store::LogId) -> Self {
        Self { term: id.term, index: id.index }
    }
}

impl Position {
    pub(crate) fn raft(self) -> LogId {
        LogId::new_term_index(self.term, self.index)
    }

    pub(crate) fn stored(self) -> store::LogId {
        store::LogId { term: self.term, index: self.index }
    }
}
