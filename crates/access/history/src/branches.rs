//! Makes undone entries stand again when a later backup brings their blocks back.
//!
//! A ledger's list of restores names the branch that it is on. If it returns to one that the history
//! had left, it may have no records of those blocks to send. They then count as a gap, since orders,
//! candles, marks and fees have lost them, but the entries that were stored from them stand.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::Connection;
use wire::{LedgerId, Record, Restore};

use crate::chain::Chain;
use crate::progress::{Progress, Terms, Undone, term_in};
use crate::{Blocks, Error};

/// A row for each ledger that has been restored. The first restore adds the table, and 0.3.0 ignores it.
const BRANCHES: Chain = Chain { table: "branches", key_column: "ledger" };

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Branches {
    left: Vec<Branch>,
    revived: Vec<Revived>,
    /// The gaps that are known to have all their entries, and no others.
    whole_gaps: Vec<Blocks>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Branch {
    /// Which run of undone blocks was of this branch.
    run: usize,
    restores: Vec<Restore>,
    /// The last block whose number was kept by the restore that left it.
    kept: u64,
    terms: Terms,
    /// Its last block that was in a gap.
    last_missed: u64,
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
    /// Notes that the next undone run is of the branch that `from` is on.
    pub fn leave(&mut self, from: &Progress, to: &[Restore]) {
        self.left.extend(last_shared(&from.restores, to).map(|kept| Branch {
            run: from.undone.len(),
            restores: from.restores.clone(),
            kept,
            terms: from.terms.clone(),
            last_missed: match from.uncompared {
                Some(_) => from.through,
                None => from.gaps.last().map_or(0, |it| it.blocks.through),
            },
        }));
    }

    /// Revives what is stored of the `missed` blocks of the branch `current`. Two runs may have the
    /// same block, so it takes only the one that reaches furthest.
    ///
    /// Says whether that made them whole. It did if that run had them all, and also the block that
    /// comes `next`: two logs that share a block share all earlier ones.
    pub fn revive(
        &mut self,
        missed: Blocks,
        next: &Record,
        current: &[Restore],
        undone: &[Undone],
    ) -> bool {
        let offers = self.left.iter().filter_map(|branch| {
            let shared = last_shared(&branch.restores, current).filter(|it| *it > branch.kept)?;
            let (runs, Undone { blocks, last_entry }) =
                (branch.run..undone.len(), undone[branch.run]);
            let through = shared.min(blocks.through).min(missed.through);
            // Blocks before the gap that have been stored again must not stand twice.
            let adjoins = undone[runs.clone()].iter().all(|it| it.blocks.after >= missed.after);
            let is_whole = branch.last_missed <= missed.after
                && next.number <= shared.min(blocks.through)
                && term_in(&branch.terms, next.number) == Some(next.term);
            let revived = Revived { runs, last_entry, through };
            (adjoins && through > missed.after).then_some((revived, is_whole))
        });
        let (revived, is_whole) = offers.max_by_key(|(it, _)| it.through).unzip();
        self.revived.extend(revived);
        is_whole == Some(true)
    }

    pub fn mark_whole(&mut self, gap: Blocks) {
        self.whole_gaps.push(gap);
    }

    pub fn is_whole(&self, gap: Blocks) -> bool {
        self.whole_gaps.contains(&gap)
    }

    /// No gap that reaches past `block` counts as whole any more.
    pub fn doubt_after(&mut self, block: u64) {
        self.whole_gaps.retain(|it| it.through <= block);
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

    /// Those of a ledger that has had `runs` of blocks undone.
    pub fn load(database: &Connection, ledger: LedgerId, runs: usize) -> Result<Self, Error> {
        if !database.table_exists(None, BRANCHES.table)? {
            return Ok(Self::default());
        }
        BRANCHES.check(database)?;
        let (known_runs, mut branches): (usize, Self) =
            BRANCHES.get(database, &ledger.0.to_be_bytes())?.unwrap_or_default();
        // 0.3.0 has followed a restore since.
        if known_runs != runs {
            branches.doubt_after(0);
        }
        Ok(branches)
    }

    pub fn save(&self, batch: &Connection, ledger: LedgerId, runs: usize) -> Result<(), Error> {
        if self.left.is_empty() {
            return Ok(());
        }
        if !batch.table_exists(None, BRANCHES.table)? {
            batch.execute(
                "CREATE TABLE branches (ledger BLOB PRIMARY KEY, sealed_branches BLOB NOT NULL)",
                [],
            )?;
            BRANCHES.begin(batch)?;
        }
        BRANCHES.put(batch, &ledger.0.to_be_bytes(), &(runs, self))
    }
}
