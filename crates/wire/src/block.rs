//! Blocks, which Raft orders, and records, which say what each one did.

use crate::derives::*;
use crate::*;

/// One log entry. Its number and term are those of the entry, so numbers rise but have gaps.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    pub stamp: Stamp,
    pub height: Height,
    /// This ledger's own key handovers, now signed, to be kept for good.
    pub handovers: Vec<Certificate>,
    pub proofs: Vec<Proof>,
    pub commands: Vec<Signed>,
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
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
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
