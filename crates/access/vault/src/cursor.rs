//! What a gate's cursor and mark mean on a chain.

use certified::GateTotals;
use chain::{B256, Follower, Head, Node};
use wire::{GATE_POSITION_MAX, GateView};

use crate::{Error, Result, Vault};

/// More than a block can hold. It is a power of ten, so that a cursor shows its block.
pub(crate) const ITEMS_PER_BLOCK: u64 = 100_000;
pub(crate) const BLOCK_MAX: u64 = GATE_POSITION_MAX / ITEMS_PER_BLOCK - 1;

/// The next item to be reported. A crowded block spans reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Cursor {
    pub block: u64,
    pub item: usize,
}

impl Cursor {
    pub fn after(block: u64) -> Self {
        Self { block: block + 1, item: 0 }
    }

    pub fn position(self) -> u64 {
        self.block * ITEMS_PER_BLOCK + self.item as u64
    }

    /// The last block that has been read, in whole or in part.
    pub fn last_block(self) -> u64 {
        self.block.saturating_sub((self.item == 0).into())
    }
}

/// A mark's hash of the last block that was read, and its fingerprint of the vault.
fn parse_mark(gate: &GateTotals) -> Option<(B256, B256)> {
    let (hash, fingerprint) = gate.mark.split_once(' ')?;
    hash.parse().ok().zip(fingerprint.parse().ok())
}

impl Vault {
    /// A new gate's cursor is 0, which means the vault's start.
    pub(crate) fn cursor(&self, position: u64) -> Cursor {
        let item = (position % ITEMS_PER_BLOCK) as usize;
        Cursor { block: position / ITEMS_PER_BLOCK, item }
            .max(Cursor { block: self.start, item: 0 })
    }

    pub fn has_read(&self, gate: &GateView, block: u64) -> bool {
        self.cursor(gate.progress.cursor).block > block
    }

    pub(crate) fn mark(&self, head: &Head) -> String {
        format!("{} {}", head.hash(), self.fingerprint(head.number))
    }

    fn last_read(&self, finalized: &Head, gate: &GateTotals) -> Result<u64> {
        match self.cursor(gate.cursor).last_block() {
            read if read <= finalized.number => Ok(read),
            read => Err(Error::NodeBehind { finalized: finalized.number, read }),
        }
    }

    /// The last block that the gate has read, if that very block leads to the final one.
    pub(crate) fn confirm_final(
        &self,
        follower: &mut Follower,
        finalized: &Head,
        gate: &GateTotals,
    ) -> Result<Head> {
        let head = follower.head(self.last_read(finalized, gate)?)?;
        self.check_mark(head.ok_or_else(far_back)?, gate)
    }

    /// The same by the node's word, for those who sign nothing on it. A statement may be years old.
    pub(crate) fn confirm(&self, node: &Node, finalized: &Head, gate: &GateTotals) -> Result<Head> {
        let head = node.head(self.last_read(finalized, gate)?)?;
        match self.check_mark(head, gate) {
            // A backend that has stopped may have named an orphan.
            Err(error) => {
                let mut follower = Follower::new(node.clone(), u64::MAX, vec![]);
                let finalized = follower.advance()?;
                self.confirm_final(&mut follower, &finalized, gate).or(Err(error))
            }
            head => head,
        }
    }

    fn check_mark(&self, head: Head, gate: &GateTotals) -> Result<Head> {
        let read = head.number;
        // A gate has no mark at first, or after operators have moved its cursor.
        if gate.mark.is_empty() {
            return Ok(head);
        }
        match parse_mark(gate) {
            Some((hash, _)) if hash != head.hash() => {
                Err(Error::Disagreement(format!("block {read} is {}, and not {hash}", head.hash())))
            }
            Some((_, fingerprint)) if fingerprint == self.fingerprint(read) => Ok(head),
            _ => Err(Error::Disagreement(
                "the gate's signers report other contracts or tokens than this vault's file has"
                    .into(),
            )),
        }
    }

    /// Whether the gate has read all of its last block. Only then do its books and slots go by that block.
    pub(crate) fn is_whole(&self, gate: &GateTotals) -> bool {
        self.cursor(gate.cursor).item == 0 && !gate.mark.is_empty()
    }

    pub(crate) fn require_whole(&self, gate: &GateTotals) -> Result<()> {
        let unread = || Error::NotReady("the signers have yet to report a whole block".into());
        self.is_whole(gate).then_some(()).ok_or_else(unread)
    }

    /// The last block that the gate has read, if that is whole and confirmed.
    pub(crate) fn confirm_whole(&self, node: &Node, gate: &GateTotals) -> Result<Head> {
        let head = self.confirm(node, &node.finalized()?, gate)?;
        self.require_whole(gate).map(|()| head)
    }
}

pub(crate) fn far_back() -> Error {
    Error::NotReady("it is following the chain back to the gate's cursor".into())
}
