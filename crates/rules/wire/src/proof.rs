//! What relays carry. The `link` crate makes and checks these.

use bytes::Bytes;

use crate::derives::*;
use crate::text::written_as_text;
use crate::*;

/// Replicas in a ledger, and keys in a key set.
pub const KEYS: usize = 5;
/// How many of them decide.
pub const QUORUM: usize = 3;
/// A run holds at least this many messages, unless it reaches its checkpoint's size.
pub const RUN_MESSAGES_MIN: usize = 1_024;
/// The most messages in a run.
pub const RUN_MESSAGES_MAX: usize = 4_096;

/// Five keys, of which three must sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct KeySet(pub [Key; KEYS]);

/// A lane's first `size` messages, and their RFC 6962 root.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct TreeHead {
    pub size: u64,
    pub root: Hash,
}

/// The roots of the perfect subtrees that cover a lane's first `size` messages, largest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Frontier {
    pub size: u64,
    pub roots: Vec<Hash>,
}

/// The term and stamp of a block that its sender has seen. On a link, that is the newest checkpoint
/// whose urgent lane the ledger has applied in full.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Echo {
    pub term: u64,
    pub stamp: Stamp,
}

/// One replica's signature on a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Attestation {
    pub replica: ReplicaId,
    pub signature: Signature,
}

/// A checkpoint with three signatures in rising order of replica, which make it final.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Certificate {
    pub checkpoint: Checkpoint,
    pub attestations: Vec<Attestation>,
}

/// An encoded [`Message`], as a leaf of its lane.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payload(pub Bytes);

/// Consecutive messages of one lane. There may be none.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Run {
    pub lane: u8,
    /// The first message's position in the lane.
    pub start: u64,
    pub messages: Vec<Payload>,
    /// The roots of the subtrees between the run's end and the checkpoint's size, left to right.
    pub boundary: Vec<Hash>,
}

/// A run, and the final checkpoint whose root it leads to.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Proof {
    pub certificate: Certificate,
    pub run: Run,
}

/// Where a receiver stands on one lane, which is where a relay resumes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Cursor {
    pub epoch: u32,
    pub applied: u64,
}

/// A leader's answer to a proof that it did not refuse. It promises nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Delivered {
    /// Where the proof's lane now stands, counting what is proposed.
    pub cursor: Cursor,
    /// Whether the proof brought a message, keys or a checkpoint that no relay had brought before.
    pub is_news: bool,
}

/// What the venue knows of a collateral ledger's height at one block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Bound {
    /// A height that the ledger has reached, with all that it had sent by then applied here.
    pub proven: Height,
    /// A height that it cannot have passed. `None` until the link has had a fresh echo. After an
    /// outage that nothing measured, it is past every expiry until the next echo.
    pub upper: Option<Height>,
    /// Whether seizures are known to be getting through.
    pub fresh: bool,
}

impl Bound {
    /// The venue takes a retired ledger to be past every expiry, so all claims on it have lapsed.
    pub fn retired(self) -> Self {
        Self { upper: Some(Height::NEVER), ..self }
    }

    pub fn is_retired(self) -> bool {
        self == self.retired()
    }
}

/// Far above any real height, and small enough that a sum with one is exact in JSON.
const UNMEASURED: u64 = 1 << 52;
const UNANSWERED: u64 = 1 << 51;

impl Height {
    /// The upper bound after an outage that only wall clocks have timed, if this is their estimate. It
    /// is past every expiry, so every claim is at best expiring.
    pub fn unmeasured(self) -> Self {
        self.plus(UNMEASURED)
    }

    /// The estimate in an [unmeasured](Self::unmeasured) upper bound. Any other bound is its own.
    #[inline]
    pub fn estimate(self) -> Self {
        if self.is_unmeasured() { Self(self.0 - UNMEASURED) } else { self }
    }

    #[inline]
    pub fn is_unmeasured(self) -> bool {
        self.0 / UNMEASURED == 1
    }

    /// The upper bound once no credit may rest on this estimate any longer, so that every claim has lapsed.
    pub fn unanswered(self) -> Self {
        self.plus(UNANSWERED)
    }

    #[inline]
    pub fn is_unanswered(self) -> bool {
        self.0 / UNANSWERED == 1
    }

    /// The height that liens' ends go by: the estimate, even in an [unanswered](Self::unanswered) bound.
    #[inline]
    pub fn for_ends(self) -> Self {
        if self.is_unanswered() { Self(self.0 - UNANSWERED) } else { self.estimate() }
    }
}

impl KeySet {
    pub fn check(&self) -> Result<(), Refusal> {
        check_keys(&self.0)
    }
}

pub(crate) fn check_keys(keys: &[Key]) -> Result<(), Refusal> {
    keys.iter().enumerate().try_for_each(|(index, key)| {
        Refusal::unless(!key.is_weak(), format_args!("the key {key} is weak"))?;
        Refusal::unless(!keys[..index].contains(key), format_args!("the key {key} is repeated"))
    })
}

impl Proof {
    /// The size of the run's lane at the checkpoint.
    pub fn lane_size(&self) -> Option<u64> {
        self.certificate.checkpoint.lanes.get(usize::from(self.run.lane)).map(|head| head.size)
    }

    /// Whether a stream of proofs has caught up with this one's checkpoint.
    pub fn is_caught_up(&self) -> bool {
        self.certificate.checkpoint.next_keys.is_none()
            && (self.run.messages.is_empty() || self.lane_size() == Some(self.run.end()))
    }

    /// Whether both runs together end at `next`'s checkpoint, which can then prove them as one.
    pub fn is_continued_by(&self, next: &Proof) -> bool {
        let (earlier, later) = (&self.certificate.checkpoint, &next.certificate.checkpoint);
        let way = |it: &Checkpoint| (it.deployment, it.source, it.destination, it.epoch);
        let follows = way(earlier) == way(later)
            && self.run.lane == next.run.lane
            && earlier.block <= later.block
            && earlier.next_keys.is_none()
            && later.next_keys.is_none();
        let reaches = |end| next.lane_size() == Some(end);
        follows
            && match (self.run.messages.len(), next.run.messages.len()) {
                (0, 0) => self.lane_size().is_some_and(reaches),
                (0, _) => reaches(next.run.end()),
                (_, 0) => reaches(self.run.end()),
                (before, after) => {
                    self.run.end() == next.run.start
                        && reaches(next.run.end())
                        && before + after <= RUN_MESSAGES_MIN
                }
            }
    }

    /// Appends a proof that [continues](Self::is_continued_by) this one, and takes its certificate.
    pub fn join(&mut self, next: Proof) {
        if self.run.messages.is_empty() {
            self.run.start = next.run.start;
        }
        self.certificate = next.certificate;
        self.run.messages.extend(next.run.messages);
        self.run.boundary = next.run.boundary;
    }
}

impl Cursor {
    /// Where a receiver that stood here stands once it has accepted `proof`.
    pub fn past(self, proof: &Proof) -> Self {
        let Checkpoint { epoch, next_keys, .. } = proof.certificate.checkpoint;
        let epoch = epoch.saturating_add(next_keys.is_some().into());
        Self { epoch, applied: self.applied.max(proof.run.end()) }
    }
}

impl Run {
    /// The position after the last message.
    pub fn end(&self) -> u64 {
        self.start.saturating_add(self.messages.len() as u64)
    }
}

impl Payload {
    pub fn of(message: &Message) -> Self {
        Self(Bytes::copy_from_slice(&encode(message)))
    }

    pub fn message(&self) -> Result<Message, Refusal> {
        decode(&self.0)
    }

    /// How many messages its receiver will apply for it.
    pub fn steps(&self) -> usize {
        match self.message() {
            Ok(Message::SeizuresExecuted { seizures }) => {
                seizures.len().clamp(1, JOINED_RESULTS_MAX)
            }
            _ => 1,
        }
    }
}

impl std::fmt::Display for Payload {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(&hex::encode(&self.0))
    }
}

impl std::str::FromStr for Payload {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        hex::decode(text).map(|bytes| Self(bytes.into())).map_err(|_| ParseError::new(text, "hex"))
    }
}

written_as_text!(Payload, "^([0-9a-fA-F]{2})*$", "An encoded message, in hex.");
