//! The stamp and the height at which a block runs.
//!
//! A leader only asks for them. Refusing what a faulty one has logged would stop every replica, at
//! each restart too, so the block runs at the nearest that the rules allow.

use wire::{BlockInfo, Height, Stamp, Version};

use crate::{CheckedBlock, Ledger, Rules};

impl<R: Rules> Ledger<R> {
    /// The next block's height, which liens end by. However many blocks a leader logs, they raise it no
    /// faster than their stamps rise, and followers store no stamp that is far ahead of their clocks.
    pub(crate) fn paced_height(&self, block: &CheckedBlock) -> Height {
        let last = self.last.height;
        if block.version < Version::V6 {
            return block.height;
        }
        let is_due = self.stamp_of(block).since(self.raised_at) >= self.protocol().pace;
        block.height.min(last.plus(is_due.into()))
    }

    fn stamp_of(&self, block: &CheckedBlock) -> Stamp {
        block.stamp.max(self.last.stamp)
    }

    /// Where `block` stands, if it runs at `height`. Neither that nor its stamp can fall.
    pub(crate) fn place(
        &mut self,
        (number, term): (u64, u64),
        block: &CheckedBlock,
        height: Height,
    ) -> BlockInfo {
        let stamp = self.stamp_of(block);
        if height > self.last.height && block.version >= Version::V6 {
            self.raised_at = stamp;
        }
        BlockInfo { number, term, stamp, height: height.max(self.last.height) }
    }
}
