//! Blocks, which Raft orders, and records, which say what each one did.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::derives::{Deserialize, Serialize, ToSchema};
use crate::*;

/// Stands before the version, where version 1 had a stamp or a block's number.
pub(crate) const VERSION_MARKER: u64 = u64::MAX;

/// One log entry. Its number and term are those of the entry, so numbers rise but have gaps.
///
/// A leader encodes one of borrowed proofs and commands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block<P = Proof, C = Signed> {
    pub version: Version,
    pub stamp: Stamp,
    pub height: Height,
    /// How many steps of background work the block may do. Version 1 had fixed limits instead.
    pub allowance: u32,
    /// How far `stamp` is ahead of the replicas' wall clocks. Only the next leader uses it.
    pub clock_offset: Span,
    /// How far `stamp` can be trusted to count the time since the last block. From version 3 on.
    pub downtime: Downtime,
    /// This ledger's own key handovers, now signed, to be kept for good.
    pub handovers: Vec<Certificate>,
    pub proofs: Vec<P>,
    pub commands: Vec<C>,
    /// Which of the commands two replicas have checked. From version 4 on.
    pub attested: Vec<AttestedBatch>,
}

/// What a new leader knows of the time since the last block. Only wall clocks run while a machine is off.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Downtime {
    /// Clocks that cannot be set have counted all of it.
    #[default]
    Measured,
    /// Only wall clocks have, and nothing shows them to be wrong.
    Estimated,
    /// Only wall clocks could have, and they have gone back.
    Unknown,
}

/// Which block something was read at or happened in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct BlockInfo {
    pub number: u64,
    pub term: u64,
    pub stamp: Stamp,
    pub height: Height,
}

/// Everything that executing a block produced. It is the same on every replica.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Effects {
    /// The block executed before this one, or 0, so that a reader can see that it missed none.
    pub previous: u64,
    /// One for each of the block's commands.
    pub receipts: Vec<Receipt>,
    /// One for each of the block's proofs that applied messages.
    pub deliveries: Vec<Delivery>,
    pub events: Vec<Event>,
    pub sent: Vec<Sent>,
}

/// Proof number `proof` of a block applied its messages from position `before.size` on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Delivery {
    pub proof: u32,
    pub before: Frontier,
}

/// A message that a block put at `position` of its lane to `destination`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sent {
    pub destination: LedgerId,
    pub position: u64,
    pub message: Message,
}

/// A committed block and its effects: what the audit and the history read.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub number: u64,
    pub term: u64,
    pub block: Block,
    pub effects: Effects,
}

impl Block {
    /// The most that a leader allows one block: two or three milliseconds of work, for which every
    /// later lock and order waits.
    pub const ALLOWANCE_USUAL: u32 = 512;
}

impl Record {
    /// The `term` of a summary, which lacks traders' commands and the events that no history keeps.
    /// No leader has this term.
    pub const SUMMARY_TERM: u64 = 0;
}

impl Default for Block {
    fn default() -> Self {
        let (version, stamp, height, handovers, proofs, commands) = Default::default();
        Self {
            version,
            stamp,
            height,
            allowance: Self::ALLOWANCE_USUAL,
            clock_offset: Span(0),
            downtime: Downtime::Measured,
            handovers,
            proofs,
            commands,
            attested: vec![],
        }
    }
}

impl<P: BorshSerialize, C: BorshSerialize> BorshSerialize for Block<P, C> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { version, stamp, height, handovers, proofs, commands, .. } = self;
        let Self { allowance, clock_offset, downtime, attested, .. } = self;
        version.write(VERSION_MARKER, writer)?;
        BorshSerialize::serialize(&(stamp, height, handovers, proofs, commands), writer)?;
        match *version {
            Version::V1 => Ok(()),
            Version::V2 => BorshSerialize::serialize(&(allowance, clock_offset), writer),
            Version::V3 => BorshSerialize::serialize(&(allowance, clock_offset, downtime), writer),
            _ => BorshSerialize::serialize(&(allowance, clock_offset, downtime, attested), writer),
        }
    }
}

impl BorshDeserialize for Block {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (version, stamp) = Version::read(VERSION_MARKER, reader)?;
        let (height, handovers, proofs, commands) = BorshDeserialize::deserialize_reader(reader)?;
        let (allowance, clock_offset) = match version {
            Version::V1 => Default::default(),
            _ => BorshDeserialize::deserialize_reader(reader)?,
        };
        let downtime = match version {
            Version::V1 | Version::V2 => Downtime::Measured,
            _ => BorshDeserialize::deserialize_reader(reader)?,
        };
        let attested = match version {
            Version::V1 | Version::V2 | Version::V3 => vec![],
            _ => BorshDeserialize::deserialize_reader(reader)?,
        };
        Ok(Self {
            version,
            stamp: Stamp(stamp),
            height,
            allowance,
            clock_offset,
            downtime,
            handovers,
            proofs,
            commands,
            attested,
        })
    }
}

impl Effects {
    /// What is encoded before the events, and after them. Effects are always written in the layout of
    /// version 2, whatever their block's version.
    pub fn around_events(&self) -> (impl BorshSerialize, impl BorshSerialize) {
        let Self { previous, receipts, deliveries, events: _, sent } = self;
        ((VERSION_MARKER, Version::V2, previous, receipts, deliveries), sent)
    }
}

impl BorshSerialize for Effects {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let (before, after) = self.around_events();
        BorshSerialize::serialize(&(before, &self.events, after), writer)
    }
}

impl BorshDeserialize for Effects {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (version, previous) = Version::read(VERSION_MARKER, reader)?;
        let (receipts, deliveries, events, sent) = match version {
            Version::V1 => {
                let old = v1::Effects::deserialize_reader(reader)?;
                let events = old.events.into_iter().map(Event::from).collect();
                (old.receipts, old.deliveries, events, old.sent)
            }
            Version::V2 => BorshDeserialize::deserialize_reader(reader)?,
            _ => return Err(io::Error::other("effects have the layout of version 1 or 2")),
        };
        Ok(Self { previous, receipts, deliveries, events, sent })
    }
}
