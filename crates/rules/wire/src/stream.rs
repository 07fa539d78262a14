//! The binary stream between a client and a replica or gateway.
//!
//! Each frame is a little-endian `u32` length and one encoded [`Call`] or [`Answer`]. The client
//! numbers its calls and may have many in flight. The first is always [`Request::Hello`].
//!
//! `Hello` names the version of the stream. Programs of the previous release speak the same one:
//!
//! - A new variant goes last in its enum, and a retired variant's number is never used again.
//! - A new field of a view goes after the rest of the answer. `added.rs` lists those.
//! - The previous release can read neither, so none is sent unasked before a newer version of the
//!   rules is activated.
//! - `released/` pins that release's layouts.

mod added;
mod events;
#[cfg(test)]
mod released;

use std::io;

use bytes::Bytes;

pub use self::events::BlockEvents;
use crate::derives::*;
use crate::*;

/// The version of this protocol. Servers speak no other.
pub const VERSION: u16 = 3;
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
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    pub id: u64,
    pub response: Response,
}

/// This copies the response, which [`Response::write`] does not.
impl BorshSerialize for Answer {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&self.id, writer)?;
        writer.write_all(&self.response.clone().into_bytes())
    }
}

/// An answer is the whole of its frame, so this reads to the end.
impl BorshDeserialize for Answer {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let id = u64::deserialize_reader(reader)?;
        Ok(Self { id, response: added::read(reader)? })
    }
}

/// Numbers 16, 20, 25 and 28 are retired.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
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
    /// To a replica. Answered by `Export`s whose pages, joined, are its whole state after the next
    /// block. Only the same release can read them.
    State = 17,
    /// `Deliver`, from a relay that sends on without waiting. Answers may then come a few together.
    DeliverPipelined(Proof),
    /// Answered by `Outcome`. A gateway has one of these `replicas` sign it, if any still serves.
    Outcome { command: CommandId, replicas: Vec<Key> },
    /// To a follower, before `Hello`. It gets no answer. The follower passes the rest of the connection
    /// on to its leader, if that has this identity, and otherwise hangs up.
    Forward { leader: Key } = 21,
    /// Best sent to a follower, from version 4 of the rules. Answered by `Evidence`.
    Evidence(Evidence),
    /// To a replica that does not lead. Answered by `Log`s with the committed entries `after` the one of
    /// this term and index, or else with a snapshot and those after it. `records_gone` means that this
    /// replica's log does not pass through that entry.
    Log { after: Option<(u64, u64)> },
    /// To a replica. Answered like `Export`, with the state after the first block of the latest
    /// restore that it executed.
    RestoredExport,
    /// To a replica of the venue. Answered by `Revoked`, whose lists name those that can never run.
    Revoked { orders: Vec<CommandId> } = 26,
    /// To a replica, even one that has no state. Answered by `Supported`.
    Supported,
    /// `Revoked`, to a gateway. One of these `replicas` signs, if any still serves. `secrets` is ignored.
    RevokeOwn { orders: Vec<CommandId>, secrets: Vec<OrderSecret>, replicas: Vec<Key> } = 29,
    /// `Submit`, answered by `SignedReceipt`. A gateway may answer a resend with a plain `Receipt`.
    SubmitForSignature { signed: Signed, encoding: Encoding },
    /// Answered by `SignedAnswer`. In Borsh its body is a `View` or a `Refused`, as a whole response.
    Read(Question),
    /// To a gateway. Answered by `Replicas`.
    Replicas { challenge: Hash },
    /// To a replica. Answered by `Servers`. Believe the entries that three replicas list.
    Servers,
    /// To a replica. Answered by `Challenge`, for one `Identify` on this connection.
    Challenge,
    /// From a listed server, which has signed a [`ServerGreeting`]. Answered by `Accepted`. The replica
    /// then ends any other connection before this one.
    Identify { key: Key, signature: Signature },
    /// From an observer, after `Identify`, to every replica about once a second. Answered by `Accepted`.
    Kept(Kept),
    /// To a replica. Answered by its recent `Fingerprint`s, and then by each new one.
    Fingerprints,
    /// `Log` with no `after`, but from the snapshot that the replica began with after a restore or
    /// an upgrade. `records_gone` means that it has none.
    LogFromBase,
    /// Answered by `View`, at this block or a later one, or by `unavailable` after two seconds.
    QueryAfter { query: Query, block: u64 },
    /// From a listed feed server to a replica. Answered by `Events` for every block numbered above
    /// `after`. They begin with the replica's newest block if it has none such yet, or no longer all.
    Events { after: Option<u64> },
    /// To the leader. Answered by `LinkRelays`.
    LinkRelays,
    /// To an observer. Answered by `Held`.
    Held,
    /// To an observer. Answered by `Coverage`.
    Coverage,
    /// To a replica. Answered by `Base`, unless `LogFromBase` would be refused.
    Base,
}

/// What can be asked of a ledger's certified state. `docs/state-format.md` has the answers' bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    /// The newest certified state, once there is one stamped `from` or later.
    State { from: Stamp, records: Selection },
    /// Part of a whole tree of the state with this hash. An answer that is not a full page is the last.
    Page { state: Hash, tree: u8, offset: u64 },
    /// The first of the messages at these positions, if they are unacknowledged or were so lately.
    Messages { peer: LedgerId, lane_epoch: u32, lane: u8, start: u64, end: u64 },
}

/// Which of a certified state's records are wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Selection {
    None,
    Owner(Key),
    /// The replica keeps the state while its pages are read.
    All,
}

impl Evidence {
    pub const PAGE_BYTES: usize = 1 << 20;
}

impl Request {
    /// The ledger that a connection's first call names, if a server of `own` may welcome it.
    pub fn greeting(&self, own: DeploymentId) -> Result<LedgerId, Refusal> {
        let Request::Hello { version, deployment, ledger } = *self else {
            return Err(Refusal::invalid("the first call must be Hello"));
        };
        let step = match version {
            VERSION if deployment == own => return Ok(ledger),
            VERSION => return Err(Refusal::WrongDeployment),
            ..VERSION => {
                "this program is Tidewater 0.2.0 or older; upgrade it, as in docs/upgrading.md"
            }
            _ => "upgrade the server",
        };
        Err(Refusal::invalid(format_args!(
            "the server speaks version {VERSION} of the stream, and not {version}: {step}"
        )))
    }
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
    Evidence(Bytes),
    /// What a standby stores next. If that takes it to the replica's `newest` block, it names that
    /// block and its time by the wall clocks.
    Log {
        shipment: Bytes,
        newest: Option<(BlockInfo, Stamp)>,
    },
    Revoked(Vec<SignedRevocations>),
    /// The newest version of the rules that the replica can run.
    Supported(u16),
    /// A [`LastAnswer`] that has seen the connection's earlier ones completes it.
    SignedReceipt(AbridgedAnswer),
    SignedAnswer(SignedAnswer),
    Replicas(ReplicaEvidence),
    Servers(LedgerServers),
    Challenge(Hash),
    Accepted,
    Fingerprint(Fingerprint),
    Events(BlockEvents),
    LinkRelays(Vec<LinkRelays>),
    /// The newest runs of blocks that have records or summaries, as in [`Kept::records`].
    Held(Vec<(u64, u64)>),
    Coverage(Coverage),
    /// The entry at which `LogFromBase` begins. It `will_last` if the log after it is whole and has room to grow.
    Base {
        index: u64,
        will_last: bool,
    },
}

/// How well one link is served, as a leader sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LinkRelays {
    pub peer: LedgerId,
    /// The connections that have lately delivered from the peer. Anyone can inflate it.
    pub relays: u16,
    /// The age of the newest echo or of the oldest unacknowledged message, whichever is more.
    pub lag: Option<Span>,
}

impl Response {
    /// Appends its encoding, with any added fields.
    pub fn write(mut self, out: &mut Vec<u8>) {
        added::write(&mut self, out);
    }

    /// What [`Response::write`] appends.
    pub fn into_bytes(self) -> Vec<u8> {
        let mut bytes = vec![];
        self.write(&mut bytes);
        bytes
    }

    /// Reads what [`Response::write`] wrote.
    pub fn read(mut bytes: &[u8]) -> Result<Self, Refusal> {
        added::read(&mut bytes).map_err(malformed)
    }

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
