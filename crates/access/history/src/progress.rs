//! How far the history has followed one ledger, what it missed, and what restores have undone.

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Connection, params};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use wire::{BlockInfo, LedgerId, Record, Restore, Span, Stamp};

use crate::row::Row;
use crate::seal::{seal, unseal};
use crate::{Error, Period};

/// Which of a ledger's blocks the history holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Coverage {
    pub ledger: LedgerId,
    /// The last block stored.
    pub through: u64,
    /// That block's stamp.
    #[serde(default)]
    pub stamp: Stamp,
    /// Blocks that the replicas had discarded before this history could read them.
    pub gaps: Vec<Blocks>,
    /// Blocks that were stored, and then lost when the ledger was restored from a backup. Their
    /// entries are marked `undone`, and later blocks have taken their numbers.
    #[serde(default)]
    pub undone: Vec<Blocks>,
}

/// A run of blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Blocks {
    pub after: u64,
    pub through: u64,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Progress {
    pub through: u64,
    pub stamp: Stamp,
    pub gaps: Vec<Blocks>,
    /// No block that is missing is as late as this.
    pub gaps_end: Stamp,
    /// The restores that the ledger last listed.
    pub restores: Vec<Restore>,
    pub undone: Vec<Undone>,
    /// An order that has not changed since this stamp may have ended unseen: in a gap, in blocks
    /// that came as summaries, or by a restore.
    pub orders_missed: Option<Stamp>,
}

/// The entries of `blocks` with ids up to `last_entry`.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Undone {
    blocks: Blocks,
    last_entry: u64,
}

impl Coverage {
    /// Whether block `at` has been stored. Its number alone may be that of an undone block.
    pub fn reaches(&self, at: BlockInfo) -> bool {
        self.through >= at.number && self.stamp >= at.stamp
    }
}

impl Progress {
    pub fn load(database: &Connection, ledger: LedgerId) -> Result<Self, Error> {
        let select = "SELECT sealed_progress FROM ledgers WHERE ledger = ?";
        let sealed: Vec<u8> = database.query_row(select, [ledger.0], |row| row.get(0))?;
        unseal("a ledger's position", &ledger, &sealed)
    }

    pub fn save(&self, database: &Connection, ledger: LedgerId) -> Result<(), Error> {
        let mut replace = database.prepare_cached("REPLACE INTO ledgers VALUES (?, ?)")?;
        replace.execute(params![ledger.0, seal(&ledger, self)])?;
        Ok(())
    }

    /// Moves on to `record`, unless it has been stored already.
    pub fn advance(&mut self, record: &Record) -> bool {
        if record.number <= self.through {
            return false;
        }
        if record.effects.previous > self.through {
            self.gaps.push(Blocks { after: self.through, through: record.effects.previous });
            (self.gaps_end, self.orders_missed) =
                (record.block.stamp.after(Span(1)).max(self.gaps_end), Some(self.stamp));
        }
        if record.term == Record::SUMMARY_TERM {
            self.orders_missed = Some(record.block.stamp);
        }
        (self.through, self.stamp) = (record.number, record.block.stamp);
        true
    }

    /// Moves back to the last block that the ledger still shares with this history.
    ///
    /// A restore that only the history knows of counts too: the ledger then came from a backup
    /// that was taken before it, and so has none of the blocks that followed it.
    pub fn rewind(&mut self, restores: &[Restore], last_entry: u64) {
        let shared = self.restores.iter().zip(restores).take_while(|(own, its)| own == its).count();
        let differing = self.restores[shared..].iter().chain(&restores[shared..]);
        let kept = differing.map(|restore| restore.kept).fold(self.through, u64::min);
        self.restores = restores.to_vec();
        if kept < self.through {
            let blocks = Blocks { after: kept, through: self.through };
            self.undone.push(Undone { blocks, last_entry });
            self.gaps.retain(|gap| gap.after < kept);
            self.gaps.iter_mut().for_each(|gap| gap.through = gap.through.min(kept));
            (self.through, self.orders_missed) = (kept, Some(self.stamp));
        }
    }

    /// Whether a restore undid `row`, which must be of this ledger.
    pub fn is_undone(&self, row: &Row) -> bool {
        self.undone.iter().any(|it| row.id <= it.last_entry && row.label.block > it.blocks.after)
    }

    /// The block that ends a statement, and its stamp: `at`, or else the last one stored.
    pub fn end(&self, ledger: LedgerId, at: Option<BlockInfo>) -> Result<(u64, Stamp), Error> {
        match at {
            Some(at) if self.coverage(ledger).reaches(at) => Ok((at.number, at.stamp)),
            Some(at) => Err(Error::Behind { through: self.through, needed: at.number }),
            None => Ok((self.through, self.stamp)),
        }
    }

    /// Whether any block between these two is missing.
    pub fn has_gap_between(&self, earlier: u64, later: u64) -> bool {
        self.gaps.iter().any(|gap| gap.through > earlier && gap.after < later)
    }

    /// The coverage of a list. It leaves out the gaps if they all lie before `period`.
    pub fn coverage_of(&self, ledger: LedgerId, period: Period) -> Coverage {
        let mut coverage = self.coverage(ledger);
        coverage.gaps.retain(|_| period.from < Some(self.gaps_end));
        coverage
    }

    pub fn coverage(&self, ledger: LedgerId) -> Coverage {
        let Self { through, stamp, .. } = *self;
        let undone = self.undone.iter().map(|undone| undone.blocks).collect();
        Coverage { ledger, through, stamp, gaps: self.gaps.clone(), undone }
    }
}
