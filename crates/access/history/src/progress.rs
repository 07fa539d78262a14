//! How far the history has followed one ledger, what it missed, and what restores have undone.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Connection, params};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use wire::{BlockInfo, Height, LedgerId, Record, Restore, Stamp};

use crate::branches::{Branches, last_shared};
use crate::entry::Subject;
use crate::row::Row;
use crate::seal::{seal, unseal};
use crate::{AbsentSegments, Error, Period};

/// Blocks of older terms are told apart by their entries.
const TERMS_KEPT: usize = 256;

/// A block's number and stamp.
pub(crate) type At = (u64, Stamp);

/// For each term, the block before it. Blocks in a gap or a summary have no term.
pub(crate) type Terms = Vec<(u64, Option<u64>)>;

pub(crate) fn term_in(terms: &Terms, block: u64) -> Option<u64> {
    terms.iter().rfind(|(after, _)| *after < block)?.1
}

/// Which of a ledger's blocks the history holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Coverage {
    pub ledger: LedgerId,
    /// The last block stored.
    pub through: u64,
    /// That block's stamp.
    #[serde(default)]
    pub stamp: Stamp,
    /// Blocks that the replicas had discarded before this history could read them, or compare
    /// them with its own after a restore. One that starts at `through` stands for the last blocks of
    /// a retired ledger that is switched off, however many there were.
    pub gaps: Vec<Blocks>,
    /// Blocks that were stored, and then lost when the ledger was restored from a backup. Their
    /// entries are marked `undone`, and later blocks have taken their numbers.
    #[serde(default)]
    pub undone: Vec<Blocks>,
    /// Blocks that came as summaries. They have all their entries, but an order that was placed and
    /// ended in them has only its fills, and no report if it did not trade.
    #[serde(default)]
    pub summarised: Vec<Blocks>,
    /// The segments that this history no longer has. Their blocks are among the `gaps`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub absent: Vec<AbsentSegments>,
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
    pub gaps: Vec<Gap>,
    /// The restores that the ledger last listed.
    pub restores: Vec<Restore>,
    pub undone: Vec<Undone>,
    /// An order that has not changed since this stamp may have ended unseen: in a gap, in blocks
    /// that came as summaries, or by a restore.
    pub orders_missed: Option<Stamp>,
    /// The runs of blocks that came as summaries, each with the stamp of its last.
    pub summarised: Vec<(Blocks, Stamp)>,
    /// The newest terms.
    pub terms: Terms,
    /// After a restore that left no block to compare: the last one that is surely the ledger's. A gap
    /// that comes next begins there. If none does, the ledger's records start at a backup's snapshot.
    pub uncompared: Option<At>,
    /// The last stamp that an earlier format stored. It kept no note of a client id's reuse.
    pub converted: Option<Stamp>,
    /// That of the last block stored, if it is known.
    #[borsh(deserialize_with = "unless_at_end")]
    pub height: Option<Height>,
    /// It has a table of its own.
    #[borsh(skip)]
    pub branches: Branches,
    /// If the ledger is gone and had blocks after the last one stored: the time by which they ended.
    #[borsh(skip)]
    pub missed_until: Option<Stamp>,
    /// In a reader's copy: the segments whose blocks it has among its gaps.
    #[borsh(skip)]
    pub absent: Vec<AbsentSegments>,
}

fn unless_at_end<T: BorshDeserialize + Default>(reader: &mut impl Read) -> io::Result<T> {
    let mut first = [0];
    match reader.read(&mut first)? {
        0 => Ok(T::default()),
        _ => T::deserialize_reader(&mut first.chain(reader)),
    }
}

/// Blocks that are missing, and when they were.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Gap {
    pub blocks: Blocks,
    /// None of them is earlier than this.
    pub start: Stamp,
    /// The next block that is stored.
    pub next: At,
}

impl Gap {
    /// Whether it may have blocks both before `time` and from then on.
    pub fn holds(self, time: Stamp) -> bool {
        self.start < time && time <= self.next.1
    }

    /// The error for a statement that would close with a figure from within it.
    pub fn not_recorded(self) -> Error {
        Error::NotRecorded { start: self.start, end: self.next.1 }
    }
}

/// The entries of `blocks` with ids up to `last_entry`.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Undone {
    pub blocks: Blocks,
    pub last_entry: u64,
}

impl Coverage {
    /// Whether block `at` has been stored. Its number alone may be that of an undone block.
    pub fn reaches(&self, at: BlockInfo) -> bool {
        self.through >= at.number && self.stamp >= at.stamp
    }
}

impl Progress {
    /// The stored position, in the layout `T`.
    pub fn read<T: BorshDeserialize>(database: &Connection, ledger: LedgerId) -> Result<T, Error> {
        let select = "SELECT sealed_progress FROM ledgers WHERE ledger = ?";
        let sealed: Vec<u8> = database.query_row(select, [ledger.0], |row| row.get(0))?;
        unseal("a ledger's position", &ledger, &sealed)
    }

    pub fn load(database: &Connection, ledger: LedgerId) -> Result<Self, Error> {
        let position: Self = Self::read(database, ledger)?;
        Ok(Self { branches: Branches::load(database, ledger, position.undone.len())?, ..position })
    }

    pub fn save(&self, database: &Connection, ledger: LedgerId) -> Result<(), Error> {
        let mut replace = database.prepare_cached("REPLACE INTO ledgers VALUES (?, ?)")?;
        replace.execute(params![ledger.0, seal(&ledger, self)])?;
        self.branches.save(database, ledger, self.undone.len())
    }

    /// Moves on to `record`, unless it has been stored already.
    pub fn advance(&mut self, record: &Record) -> bool {
        if record.number <= self.through {
            return false;
        }
        let (previous, next) = (record.effects.previous, (record.number, record.block.stamp));
        // A restore may have undone the block that followed the last gap.
        if let Some(gap) = self.gaps.last_mut().filter(|gap| gap.next.0 > self.through) {
            gap.next = next;
        }
        let uncompared = self.uncompared.take();
        (self.height, self.missed_until) = (Some(record.block.height), None);
        if previous > self.through {
            // Just after a restore, the stamp is that of a lost block.
            let is_rewound = self.undone.last().is_some_and(|it| it.blocks.after == self.through);
            let start = if is_rewound { Stamp(0) } else { self.stamp };
            let sure = uncompared.filter(|it| it.0 < self.through);
            let (after, start) = sure.unwrap_or((self.through, start));
            let missed = Blocks { after: self.through, through: previous };
            if self.branches.revive(missed, record, &self.restores, &self.undone) {
                self.add_gap((missed.after, start), previous, next);
                self.branches.mark_whole(missed);
            } else {
                self.add_gap((after, start), previous, next);
            }
            self.enter_term(None);
            (self.through, self.orders_missed) =
                (previous, self.orders_missed.max(Some(self.stamp)));
        }
        let is_summary = record.term == Record::SUMMARY_TERM;
        if is_summary {
            let run = self.summarised.pop_if(|(run, _)| run.through == self.through);
            let after = run.map_or(self.through, |(run, _)| run.after);
            self.summarised.push((Blocks { after, through: record.number }, next.1));
            self.orders_missed = self.orders_missed.max(Some(next.1));
        }
        self.enter_term(Some(record.term).filter(|_| !is_summary));
        (self.through, self.stamp) = next;
        true
    }

    /// Adds the gap from block `after` on, which takes in any that it overlaps.
    pub fn add_gap(&mut self, (after, start): At, through: u64, next: At) {
        let mut gap = Gap { blocks: Blocks { after, through }, start, next };
        while let Some(inner) = self.gaps.pop_if(|it| it.blocks.through > after) {
            gap.blocks.after = gap.blocks.after.min(inner.blocks.after);
            gap.start = gap.start.min(inner.start);
        }
        self.gaps.push(gap);
        self.branches.doubt_after(after);
    }

    /// The same for a reader that needs nothing but entries, to which a gap that has them all is none.
    pub fn of_entries(mut self) -> Self {
        self.gaps.retain(|gap| !self.branches.is_whole(gap.blocks));
        self
    }

    /// Notes the term of the blocks that follow the last one stored.
    fn enter_term(&mut self, term: Option<u64>) {
        if self.terms.last().and_then(|(_, last)| *last) != term {
            self.terms.push((self.through, term));
            self.terms.drain(..self.terms.len().saturating_sub(TERMS_KEPT));
        }
    }

    /// The term of a block that has been stored, if it is known.
    pub fn term_of(&self, block: u64) -> Option<u64> {
        term_in(&self.terms, block)
    }

    /// The last stored block whose number the ledger's `restores` have not given out again.
    pub fn kept_by(&self, restores: &[Restore]) -> u64 {
        self.least_kept(restores).map_or(self.through, |kept| kept.min(self.through))
    }

    /// The last block that all the new ones of `restores` kept, if there are any.
    ///
    /// A restore that only the history knows of counts too: the ledger then came from a backup
    /// that was taken before it, and so has none of the blocks that followed it.
    pub fn least_kept(&self, restores: &[Restore]) -> Option<u64> {
        last_shared(&self.restores, restores)
    }

    /// Takes in the ledger's `restores`, and moves back to block `kept`.
    pub fn rewind(&mut self, restores: &[Restore], kept: u64, last_entry: u64) {
        let earlier = self.clone();
        self.restores = restores.to_vec();
        if kept < self.through {
            self.branches.leave(&earlier, restores);
            self.branches.doubt_after(kept);
            let blocks = Blocks { after: kept, through: self.through };
            self.undone.push(Undone { blocks, last_entry });
            let cut = |blocks: &mut Blocks| {
                blocks.through = blocks.through.min(kept);
                blocks.after < kept
            };
            self.gaps.retain_mut(|gap| cut(&mut gap.blocks));
            self.summarised.retain_mut(|(run, _)| cut(run));
            self.terms.retain(|(after, _)| *after < kept);
            self.height = None;
            (self.through, self.orders_missed) = (kept, self.orders_missed.max(Some(self.stamp)));
        }
    }

    /// Whether a restore undid `row`, which must be of this ledger.
    pub fn is_undone(&self, row: &Row) -> bool {
        // Orders in memory went back with the first restore, so their later reports stay undone.
        let is_order = matches!(row.label.subject, Subject::Orders(_) | Subject::StrayFills(_));
        let branches = if is_order { &Branches::default() } else { &self.branches };
        row.label.block > branches.kept_of(row.id, &self.undone)
    }

    /// Restores have undone the entries up to `last_entry` whose blocks come after this one.
    pub fn kept_of(&self, last_entry: u64) -> u64 {
        self.branches.kept_of(last_entry, &self.undone)
    }

    /// The block that ends a statement, and its stamp: `at`, or else the last one stored.
    pub fn end(&self, ledger: LedgerId, at: Option<BlockInfo>) -> Result<At, Error> {
        match at {
            Some(at) if self.coverage(ledger).reaches(at) => Ok((at.number, at.stamp)),
            Some(at) => Err(Error::Behind { through: self.through, needed: at.number }),
            None => Ok((self.through, self.stamp)),
        }
    }

    /// One gap that takes in all those between these two blocks, if there are any.
    pub fn gaps_between(&self, earlier: u64, later: u64) -> Option<Gap> {
        let is_between = |gap: &&Gap| gap.blocks.through > earlier && gap.blocks.after < later;
        self.gaps.iter().filter(is_between).copied().reduce(|first, last| Gap {
            blocks: Blocks { after: first.blocks.after, ..last.blocks },
            start: first.start,
            next: last.next,
        })
    }

    /// Whether no gap lies between block `after` and `time`.
    pub fn is_whole_until(&self, after: u64, time: Stamp) -> bool {
        self.gaps.iter().all(|gap| gap.blocks.through <= after || gap.start >= time)
    }

    /// Whether every gap ended before `time`.
    pub fn is_whole_since(&self, time: Stamp) -> bool {
        self.gaps.iter().all(|gap| gap.next.1 < time)
    }

    /// The coverage of a list. It leaves out the gaps and summaries that lie outside `period`.
    pub fn coverage_of(&self, ledger: LedgerId, period: Period) -> Coverage {
        let Self { through, stamp, .. } = *self;
        let gaps = self
            .gaps
            .iter()
            .filter(|gap| !period.starts_after(gap.next.1) && !period.has_ended_by(gap.start));
        let summarised = self.summarised.iter().filter(|(_, end)| !period.starts_after(*end));
        let end = Some(Blocks { after: through, through: through + 1 });
        let overlaps = |end| !period.starts_after(end) && !period.has_ended_by(stamp);
        let end = end.filter(|_| self.missed_until.is_some_and(overlaps));
        Coverage {
            ledger,
            through,
            stamp,
            gaps: gaps.map(|gap| gap.blocks).chain(end).collect(),
            undone: self.undone.iter().map(|undone| undone.blocks).collect(),
            summarised: summarised.map(|(run, _)| *run).collect(),
            absent: self.absent.iter().filter(|it| it.overlaps(period)).cloned().collect(),
        }
    }

    pub fn coverage(&self, ledger: LedgerId) -> Coverage {
        self.coverage_of(ledger, Period::default())
    }
}
