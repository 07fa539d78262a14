//! The binary stream between a client and a replica or gateway.
//!
//! Each frame is a little-endian `u32` length and one encoded [`Call`] or [`Answer`]. The client
//! numbers its calls and may have many in flight. The first is always [`Request::Hello`].

use bytes::Bytes;

use crate::derives::*;
use crate::*;

/// The version of this protocol. Servers also speak version 1, in which traders' calls still work.
pub const VERSION: u16 = 2;
/// The largest frame that a server reads.
pub const CALL_BYTES_MAX: usize = 1 << 20;
/// The largest frame that a client reads.
pub const ANSWER_BYTES_MAX: usize = 256 << 20;
/// The most of a record that one answer carries.
pub const RECORD_PART_BYTES_MAX: usize = 1 << 20;
/// A sound replica sends something on every stream of proofs at least once in this many paces.
pub const BEAT_PACES_MAX: u64 = 3;

/// Whether the stream at `address` is plain. It is on loopback, and everywhere else it is TLS with
/// the server's identity pinned.
pub fn is_loopback(address: &str) -> bool {
    let literal = address.parse::<std::net::SocketAddr>();
    literal.is_ok_and(|address| address.ip().is_loopback())
        || address.strip_prefix("localhost:").is_some_and(|port| port.parse::<u16>().is_ok())
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Call {
    pub id: u64,
    pub request: Request,
}

impl Call {
    /// The id of an encoded call, which can be read even when the rest cannot.
    pub fn id_in(frame: &[u8]) -> u64 {
        frame.first_chunk().copied().map_or(0, u64::from_le_bytes)
    }
}

/// A response to the call with the same `id`. A subscription has many, until it is refused.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Answer {
    pub id: u64,
    pub response: Response,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Answered by `Welcome`.
    Hello { version: u16, deployment: DeploymentId, ledger: LedgerId },
    /// Answered by `Status`.
    Status,
    /// To the leader. Answered by `Receipt` once committed and executed.
    Submit(Signed),
    /// Answered by `View`.
    Query { query: Query, consistency: Consistency },
    /// Answered by a `Snapshot` and then `Update`s. With `resume`, the snapshot is left out if
    /// the replica can still replay everything after that point.
    Subscribe { topic: Topic, resume: Option<FeedPosition> },
    /// Answered by a `Record` for every block numbered above `after`, in order.
    Records { after: u64 },
    /// To a source ledger. Answered by `Proof`s that continue from `from`, key handovers first.
    Proofs { destination: LedgerId, lane: u8, from: Cursor },
    /// To a destination's leader. Answered by `Cursor`, counting what is already proposed.
    Cursor { source: LedgerId, lane: u8 },
    /// To a destination's leader. Answered by `Delivered` as soon as the proof is queued for a block
    /// or found to bring nothing new. This is a hint for relays and promises nothing.
    Deliver(Proof),
    /// Ends the subscription that has this call's id. It has no answer.
    Unsubscribe,
    /// Answered by `Mark`, in order with the updates on this connection.
    Mark,
    /// From a replica to one of a linked ledger. Answered by empty `Notices`.
    Announce(Box<Notice>),
    /// To a replica of a ledger that is linked to `ledger`. Answered by `Notices`.
    Notices { ledger: LedgerId },
    /// To a replica. Answered by `Export`s of the state after the first block stamped `from` or
    /// later, which must still be to come.
    Export { from: Stamp },
    /// To a replica. Like `Records`, but it goes further back, with only what a history needs of
    /// old blocks. `restored` is the stamp of the last restore that the reader knows of. If there
    /// has been a later one, `Restores` comes in place of any more records.
    Summaries { after: u64, restored: Option<Stamp> },
    /// `Subscribe`, from a position that can be told from one that a restore has undone.
    Resume { topic: Topic, from: Resume },
    /// `Submit`, with the command's authenticator.
    SubmitAuthenticated(Signed, Authenticator),
    /// To a replica. Answered by `Export`s whose pages, joined, are its whole state after the next
    /// block. Only the same release can read them.
    State,
    /// `Deliver`, from a relay that sends on without waiting. Answers may then come a few together.
    DeliverPipelined(Proof),
    /// Answered by `Outcome`. A gateway has one of these `replicas` sign it, if any still serves.
    Outcome { command: CommandId, replicas: Vec<Key> },
}

/// What a connection's first call asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Greeting {
    pub dialect: Dialect,
    pub ledger: LedgerId,
}

/// The version of this protocol that one connection speaks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Dialect {
    V1,
    #[default]
    Current,
}

impl Request {
    /// Submits a command, with its authenticator if it has one.
    pub fn submit(mut signed: Signed) -> Self {
        match signed.authenticator.take() {
            Some(authenticator) => Self::SubmitAuthenticated(signed, authenticator),
            None => Self::Submit(signed),
        }
    }

    /// The command that this submits, with its authenticator in place.
    pub fn into_command(self) -> Option<Signed> {
        match self {
            Self::Submit(signed) => Some(signed),
            Self::SubmitAuthenticated(signed, authenticator) => {
                Some(Signed { authenticator: Some(authenticator), ..signed })
            }
            _ => None,
        }
    }

    /// Reads a connection's first call, if a server of `own` may welcome it.
    pub fn greeting(&self, own: DeploymentId) -> Result<Greeting, Refusal> {
        let Request::Hello { version, deployment, ledger } = *self else {
            return Err(Refusal::invalid("the first call must be Hello"));
        };
        let cause = format_args!("this server speaks versions 1 to {VERSION} of the stream");
        Refusal::unless((1..=VERSION).contains(&version), cause)?;
        let dialect = if version == 1 { Dialect::V1 } else { Dialect::Current };
        if deployment == own {
            Ok(Greeting { dialect, ledger })
        } else {
            Err(Refusal::WrongDeployment)
        }
    }
}

impl Dialect {
    /// Refuses a call for proofs or records in version 1, which cannot hold today's.
    pub fn check(self, request: &Request) -> Result<(), Refusal> {
        use Request::{Cursor, Deliver, DeliverPipelined, Proofs, Records, Summaries};
        match (self, request) {
            (
                Self::V1,
                Records { .. }
                | Summaries { .. }
                | Proofs { .. }
                | Cursor { .. }
                | Deliver(_)
                | DeliverPipelined(_),
            ) => Err(needs_upgrade()),
            _ => Ok(()),
        }
    }

    /// The encoding of `response`.
    pub fn encode(self, response: Response) -> Vec<u8> {
        let mut bytes = vec![];
        self.write(response, &mut bytes);
        bytes
    }

    /// Appends the encoding of `response`.
    pub fn write(self, response: Response, out: &mut Vec<u8>) {
        match self {
            Self::V1 => v1::write_response(response, out),
            Self::Current => append(&response, out),
        }
    }
}

pub(crate) fn needs_upgrade() -> Refusal {
    Refusal::invalid(
        "this ledger has been upgraded, and the call needs version 2 of the stream; upgrade this program",
    )
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    /// `now` is the server's estimate of the ledger's clock, for choosing deadlines.
    Welcome {
        leader: Option<ReplicaId>,
        now: Stamp,
    },
    Status(ReplicaStatus),
    Receipt(Receipt),
    View {
        at: BlockInfo,
        view: View,
    },
    Snapshot {
        sequence: u64,
        at: BlockInfo,
        view: View,
    },
    Update {
        sequence: u64,
        at: BlockInfo,
        events: Vec<Event>,
    },
    /// An encoded [`Record`].
    Record(Bytes),
    Proof(Proof),
    Cursor(Cursor),
    /// This call failed or this subscription ended. For a command it says nothing about other
    /// copies that were sent: only a `Receipt` is final.
    Refused(Refusal),
    Mark(FeedMark),
    Notices(Vec<Notice>),
    /// Encoded pairs of a [`Query`] and its [`View`], one after another. The last page is empty.
    Export {
        at: BlockInfo,
        page: Bytes,
    },
    /// Part of a large record. Further parts follow, and a `Record` is the last of them.
    RecordPart(Bytes),
    /// Every restore of this ledger from a backup, oldest first.
    Restores(Vec<Restore>),
    Delivered(Delivered),
    Outcome(SignedOutcome),
}

impl Response {
    /// Takes as much of an encoded record as one answer carries. The last part leaves it empty.
    pub fn next_part(record: &mut Bytes) -> Self {
        let part = record.split_to(record.len().min(RECORD_PART_BYTES_MAX));
        if record.is_empty() { Self::Record(part) } else { Self::RecordPart(part) }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Consistency {
    /// Reflects everything that was acknowledged before the query was sent.
    #[default]
    Linearizable,
    /// Reflects some committed block, which may be behind.
    Committed,
}

/// The last snapshot or update that a subscriber saw. The next has `sequence` + 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct FeedPosition {
    pub sequence: u64,
    pub block: u64,
}

/// Where a feed goes on from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Resume {
    /// Of the last snapshot or update that the subscriber saw.
    pub sequence: u64,
    pub block: u64,
    /// That item's stamp. A restore from a backup uses block numbers again, and never a stamp.
    pub stamp: Option<Stamp>,
}

impl Resume {
    /// Goes on from the item with this `sequence`, which was of block `at`.
    pub fn after(sequence: u64, at: BlockInfo) -> Self {
        Self { sequence, block: at.number, stamp: Some(at.stamp) }
    }

    /// Whether it may date from before `stamp`, as one with no stamp of its own may.
    pub fn is_before(self, stamp: Stamp) -> bool {
        self.stamp.unwrap_or_default() < stamp
    }
}

impl From<FeedPosition> for Resume {
    fn from(FeedPosition { sequence, block }: FeedPosition) -> Self {
        Self { sequence, block, stamp: None }
    }
}

/// How far a connection's feeds have come. A quiet feed's last update may be far too old to replay
/// from, so without a mark it could move to another replica only by a new snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedMark {
    /// Each feed that this connection had asked for, and that is still open, has been sent every
    /// update up to this block. It may resume from here.
    pub sent_through: u64,
    /// The stamp of the newest block that has gone out to feeds.
    pub newest: Stamp,
    /// A feed that resumes from this block, or a later one, needs no snapshot here.
    pub replayable_after: u64,
}

#[test]
fn a_position_with_no_stamp_is_before_any_restore() {
    let position = Resume::from(FeedPosition { sequence: 1, block: 900 });
    assert!(position.is_before(Stamp(1)) && !position.is_before(Stamp::default()));
}
