//! Makes undone entries stand again when a later backup brings their blocks back.
//!
//! A ledger's list of restores names the branch that it is on. If it returns to one that the history
//! had left, it may have no records of those blocks to send. They then count as a gap, since orders,
//! candles, marks and fees have lost them, but the entries that were stored from them stand.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::Restore;

use crate::Blocks;
use crate::progress::Undone;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Branches {
    left: Vec<Branch>,
    revived: Vec<Revived>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Branch {
    /// Which run of undone blocks was of this branch.
    run: usize,
    restores: Vec<Restore>,
    /// The last block whose number was kept by the restore that left it.
    kept: u64,
}

/// These `runs` of undone blocks no longer undo the entries up to `last_entry` and block `through`.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Revived {
    runs: Range<usize>,
    last_entry: u64,
    through: u64,
}

/// The last block whose number two branches share, unless they are the same.
pub(crate) fn last_shared(one: &[Restore], other: &[Restore]) -> Option<u64> {
    let shared = one.iter().zip(other).take_while(|(one, other)| one == other).count();
    one[shared..].iter().chain(&other[shared..]).map(|it| it.kept).min()
}

impl Branches {
    /// Notes that undone run number `run` was of the branch `from`.
    pub fn leave(&mut self, run: usize, from: Vec<Restore>, to: &[Restore]) {
        self.left.extend(last_shared(&from, to).map(|kept| Branch { run, restores: from, kept }));
    }

    /// Revives what is stored of the `missed` blocks of the branch `current`. Two runs may have the
    /// same block, so it takes only the one that reaches furthest.
    pub fn revive(&mut self, missed: Blocks, current: &[Restore], undone: &[Undone]) {
        let offers = self.left.iter().filter_map(|branch| {
            let shared = last_shared(&branch.restores, current).filter(|it| *it > branch.kept)?;
            let (runs, Undone { blocks, last_entry }) =
                (branch.run..undone.len(), undone[branch.run]);
            let through = shared.min(blocks.through).min(missed.through);
            // Blocks before the gap that have been stored again must not stand twice.
            let adjoins = undone[runs.clone()].iter().all(|it| it.blocks.after >= missed.after);
            (adjoins && through > missed.after).then_some(Revived { runs, last_entry, through })
        });
        self.revived.extend(offers.max_by_key(|it| it.through));
    }

    /// The last block in which `entry` stands. A revival gives back no more than it had when that
    /// branch was left.
    pub fn kept_of(&self, entry: u64, undone: &[Undone]) -> u64 {
        let (mut kept, mut kept_before) = (u64::MAX, vec![]);
        for run in undone {
            kept_before.push(kept);
            if entry <= run.last_entry {
                kept = kept.min(run.blocks.after);
            }
            let revived = (self.revived.iter())
                .filter(|it| it.runs.end == kept_before.len() && entry <= it.last_entry);
            kept =
                revived.map(|it| it.through.min(kept_before[it.runs.start])).fold(kept, u64::max);
        }
        kept
    }

    /// Whether an entry of `block` may be one that was undone and stands again.
    pub fn has_revived(&self, entry: u64, block: u64) -> bool {
        self.revived.iter().any(|it| entry <= it.last_entry && block <= it.through)
    }

    /// The position of a ledger that has never been restored is stored as 0.3.0 stored it.
    pub fn write_if_any(&self, writer: &mut impl io::Write) -> io::Result<()> {
        if self.left.is_empty() { Ok(()) } else { self.serialize(writer) }
    }
}
