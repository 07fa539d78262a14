//! What an observer saw: the audit's only input.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use wire::*;
use xxhash_rust::xxh3::xxh3_64;

/// Microseconds on the observer's own clock, which never falls. All the moments of one audit must
/// come from the same clock. Its origin does not matter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Moment(pub u64);

/// One thing that was seen.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Observation {
    /// An encoded [`Record`], which had committed by `at`. Each replica's records must come in
    /// order. Those of several replicas may be mixed, and are then compared.
    Record { ledger: LedgerId, at: Moment, encoded: Bytes },
    /// A client got a receipt. It may come before or after the record that it names.
    Acknowledged(Acknowledgement),
    /// A client got the answer to a query.
    Read(Box<Reading>),
    /// A quorum had signed this checkpoint. Those inside proofs need not be given.
    Signed(Box<Checkpoint>),
    /// A page of the state that a ledger exported after block `at`. The last page is empty. The
    /// state replaces all that the audit knew of that ledger, whose next record follows `at`.
    State { ledger: LedgerId, at: BlockInfo, page: Bytes },
    /// A retired ledger has been switched off. Whatever it signed is taken as given.
    Gone { ledger: LedgerId },
    /// A client got a receipt with this stamp, which says that the deadline had passed by then.
    Expired(Acknowledgement, Stamp),
}

/// An observation, and its record if it is one. Another thread than the auditor's can make this.
pub struct Decoded(pub(crate) Observation, pub(crate) Option<Box<Record>>);

/// A ledger whose records are not read counts as exported after this block, which comes after any
/// that it will ever sign for.
pub(crate) const NEVER: BlockInfo =
    BlockInfo { number: u64::MAX, term: 0, stamp: Stamp(0), height: Height(0) };

/// A command and its receipt, reduced to what the audit needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Acknowledgement {
    pub(crate) ledger: LedgerId,
    pub(crate) request: RequestId,
    pub(crate) deadline: Stamp,
    pub(crate) sent: Moment,
    pub(crate) block: u64,
    pub(crate) command: Fingerprint,
    pub(crate) receipt: Fingerprint,
}

/// What the audit needs of a command that is on its way.
pub struct Unacknowledged {
    ledger: LedgerId,
    request: RequestId,
    deadline: Stamp,
    sent: Moment,
    command: Fingerprint,
}

/// A query and its answer. `Account`, `Holdings`, `Supply` and `Risk` are compared with the model.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reading {
    pub ledger: LedgerId,
    pub query: Query,
    /// For a linearizable read: a moment before it was sent.
    pub asked: Option<Moment>,
    pub at: BlockInfo,
    pub view: View,
}

/// Tells values apart. It guards against faults, and not against someone seeking a collision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Fingerprint(u64);

impl Observation {
    pub(crate) fn expired_by(&self) -> Option<Stamp> {
        if let Self::Expired(_, stamp) = self { Some(*stamp) } else { None }
    }

    /// For a caller that holds a record already decoded.
    pub fn record(ledger: LedgerId, at: Moment, record: &Record) -> Self {
        Self::Record { ledger, at, encoded: encode(record).into() }
    }

    /// `sent` must be no later than the first time that any copy of `command` left the client.
    pub fn acknowledged(command: &Command, sent: Moment, receipt: &Receipt) -> Self {
        Unacknowledged::new(command, sent).acknowledged(receipt)
    }

    /// The ledger and the block that this is about.
    pub(crate) fn place(&self) -> (LedgerId, u64) {
        match self {
            // A record starts with its number, so a second copy of one need not be decoded.
            Self::Record { ledger, encoded, .. } => {
                (*ledger, encoded.first_chunk().map_or(u64::MAX, |it| u64::from_le_bytes(*it)))
            }
            Self::Acknowledged(ack) | Self::Expired(ack, _) => (ack.ledger, ack.block),
            Self::Read(reading) => (reading.ledger, reading.at.number),
            Self::State { ledger, at, .. } => (*ledger, at.number),
            Self::Gone { ledger } => (*ledger, NEVER.number),
            Self::Signed(checkpoint) => (checkpoint.source, checkpoint.block),
        }
    }
}

impl Decoded {
    pub fn new(observation: Observation) -> Self {
        let record = match &observation {
            Observation::Record { encoded, .. } => decode::<Record>(encoded).ok().map(Box::new),
            _ => None,
        };
        Self(observation, record)
    }

    /// For a caller that has decoded `encoded` already.
    pub fn record(ledger: LedgerId, at: Moment, encoded: Bytes, record: Record) -> Self {
        Self(Observation::Record { ledger, at, encoded }, Some(Box::new(record)))
    }

    /// Gives up the decoded record, which takes several times the memory of its encoding.
    pub fn into_observation(self) -> Observation {
        self.0
    }

    /// The size of its encoding, if it is a record.
    pub fn record_bytes(&self) -> Option<usize> {
        let Observation::Record { encoded, .. } = &self.0 else { return None };
        Some(encoded.len())
    }
}

impl Unacknowledged {
    /// `sent` is as for [`Observation::acknowledged`].
    pub fn new(command: &Command, sent: Moment) -> Self {
        let Command { ledger, request, deadline, .. } = *command;
        Self { ledger, request, deadline, sent, command: Fingerprint::of(command) }
    }

    pub fn acknowledged(self, receipt: &Receipt) -> Observation {
        let Self { ledger, request, deadline, sent, command } = self;
        let Receipt { block, stamp, ref outcome } = *receipt;
        let receipt = Fingerprint::of(receipt);
        let ack = Acknowledgement { ledger, request, deadline, sent, block, command, receipt };
        match outcome {
            Err(Refusal::DeadlinePassed) => Observation::Expired(ack, stamp),
            _ => Observation::Acknowledged(ack),
        }
    }
}

impl Moment {
    /// How long after `earlier` this is, or zero.
    pub fn since(self, earlier: Moment) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl From<Duration> for Moment {
    fn from(since_origin: Duration) -> Self {
        Self(Span::from(since_origin).0)
    }
}

impl Fingerprint {
    pub(crate) fn of(value: &impl BorshSerialize) -> Self {
        Self::of_bytes(&encode(value))
    }

    pub(crate) fn of_bytes(bytes: &[u8]) -> Self {
        Self(xxh3_64(bytes))
    }
}
