//! Keeping the trees up to date from the rows that a cut has copied.
//!
//! Records are no part of a ledger's stored state. Each is derived from one stored row, on the thread
//! that records cuts, and replaces whatever that row gave before.

use std::io;

use smallvec::SmallVec;
use wire::Key;

use crate::pruned::{path_of, prefix_of};
use crate::tree::{Change, prefetch};
use crate::{Record, Tree, numbers};

/// How many rows ahead an update fetches from memory.
const ROWS_AHEAD: usize = 8;

/// Where one tree's records come from.
pub struct Source {
    /// Its place among the rules' stored tables.
    pub table: u16,
    /// Drafts the records in the row with this number and this encoding.
    pub read: fn(u32, &[u8], &mut Draft) -> io::Result<()>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Owner {
    Key(Key),
    /// The owner of this row of the first tree's table.
    OfRow(u32),
}

/// The records in some rows that have been written.
#[derive(Default)]
pub struct Draft {
    /// Each row's tree and number, and the place of its first record.
    rows: Vec<(usize, u32, usize)>,
    /// Each record's owner and id, and where its numbers begin.
    records: Vec<(Owner, u64, usize)>,
    pub(crate) numbers: Vec<u8>,
}

impl Draft {
    /// For rows of so many `bytes`, which their records' numbers seldom exceed.
    pub fn for_bytes(bytes: usize) -> Self {
        Self { numbers: Vec::with_capacity(bytes), ..Self::default() }
    }

    /// Adds a row of one of the rules' tables, if that is among the `sources`.
    pub fn add(
        &mut self,
        sources: &[Source],
        table: u16,
        row: u32,
        bytes: &[u8],
    ) -> io::Result<()> {
        let Some(tree) = sources.iter().position(|it| it.table == table) else { return Ok(()) };
        self.rows.push((tree, row, self.records.len()));
        (sources[tree].read)(row, bytes, self)
    }

    pub(crate) fn begin(&mut self, owner: Owner, id: u64) {
        self.records.push((owner, id, self.numbers.len()));
    }

    /// Begins a record, unless this row's last one is `owner`'s.
    pub(crate) fn go_on_with(&mut self, owner: Owner) {
        let first = self.rows.last().map_or(0, |(.., first)| *first);
        if self.records[first..].last().is_none_or(|(last, ..)| *last != owner) {
            self.begin(owner, 0);
        }
    }

    #[inline]
    pub(crate) fn write<const N: usize>(&mut self, list: [i128; N]) {
        list.into_iter().for_each(|number| numbers::write(number, &mut self.numbers));
    }

    /// The rows of `tree`, each with its records.
    fn rows_of(
        &self,
        tree: usize,
    ) -> impl Iterator<Item = (u32, impl Iterator<Item = (Owner, u64, &[u8])>)> {
        let rows = self.rows.iter().enumerate().filter(move |(_, it)| it.0 == tree);
        rows.map(|(place, &(_, row, first))| {
            let end = self.rows.get(place + 1).map_or(self.records.len(), |next| next.2);
            let records = (first..end).map(|place| {
                let (owner, id, start) = self.records[place];
                let end = self.records.get(place + 1).map_or(self.numbers.len(), |next| next.2);
                (owner, id, &self.numbers[start..end])
            });
            (row, records)
        })
    }
}

/// A record that a row gave.
#[derive(Clone, Copy, PartialEq)]
struct Given {
    owner: Key,
    prefix: u64,
    id: u64,
}

impl Given {
    fn change(self, numbers: &[u8]) -> Change<'_> {
        let Self { owner, prefix, id } = self;
        Change { path: path_of(prefix, id), record: Record { owner, id, numbers } }
    }
}

type RowGave = SmallVec<[Given; 1]>;

/// What each row of one table gave. It grows by pages, since a list that doubled would waste as much as it holds.
#[derive(Default)]
struct GivenByRow(Vec<Vec<RowGave>>);

impl GivenByRow {
    const PAGE_ROWS: usize = 256;

    fn get(&self, row: usize) -> Option<&RowGave> {
        self.0.get(row / Self::PAGE_ROWS)?.get(row % Self::PAGE_ROWS)
    }

    fn get_or_default(&mut self, row: usize) -> &mut RowGave {
        while self.0.len() <= row / Self::PAGE_ROWS {
            self.0.push(vec![RowGave::new(); Self::PAGE_ROWS]);
        }
        &mut self.0[row / Self::PAGE_ROWS][row % Self::PAGE_ROWS]
    }
}

/// All of a ledger's trees.
#[derive(Default)]
pub struct Forest {
    trees: Vec<Tree>,
    /// By tree.
    given: Vec<GivenByRow>,
    /// No row is in two of them.
    drafts: Vec<Draft>,
}

impl Forest {
    /// Takes rows that the next [`update`](Self::update) applies.
    pub fn add(&mut self, mut draft: Draft) {
        draft.numbers.shrink_to_fit();
        self.drafts.extend(Some(draft).filter(|it| !it.rows.is_empty()));
    }

    /// Applies the rows of one cut to this many trees, and returns them.
    pub fn update(&mut self, trees: usize) -> Vec<Tree> {
        self.trees.resize_with(trees, Tree::default);
        self.given.resize_with(trees, GivenByRow::default);
        let drafts = std::mem::take(&mut self.drafts);
        for tree in 0..trees {
            let rows = || drafts.iter().flat_map(|it| it.rows_of(tree));
            let mut ahead = rows().map(|(row, _)| row as usize).skip(ROWS_AHEAD);
            let mut changes = Vec::with_capacity(drafts.iter().map(|it| it.records.len()).sum());
            for (row, records) in rows() {
                ahead.next().inspect(|row| self.warm(tree, *row));
                self.replace_row(tree, row as usize, records, &mut changes);
            }
            self.trees[tree].apply(changes);
        }
        self.trees.clone()
    }

    /// Starts fetching what a row gave, and the first tree's row of that number, which is often its owner's.
    fn warm(&self, tree: usize, row: usize) {
        let given = [0, tree].into_iter().filter_map(|it| self.given[it].get(row));
        given.map(std::slice::from_ref).for_each(prefetch);
    }

    fn replace_row<'a>(
        &mut self,
        tree: usize,
        row: usize,
        records: impl Iterator<Item = (Owner, u64, &'a [u8])>,
        changes: &mut Vec<Change<'a>>,
    ) {
        let (old, mut new) = (std::mem::take(self.given[tree].get_or_default(row)), RowGave::new());
        for (owner, id, numbers) in records {
            let same_owner = match owner {
                Owner::OfRow(row) => self.given[0].get(row as usize).and_then(|it| it.first()),
                Owner::Key(key) => old.first().filter(|it| it.owner == key),
            };
            let given = match (same_owner, owner) {
                (Some(other), _) => Given { id, ..*other },
                (None, Owner::Key(owner)) => Given { owner, prefix: prefix_of(&owner), id },
                // A full statement then finds that the records fall short of the totals.
                (None, Owner::OfRow(_)) => continue,
            };
            new.push(given);
            changes.push(given.change(numbers));
        }
        old.iter().filter(|it| !new.contains(*it)).for_each(|it| changes.push(it.change(&[])));
        *self.given[tree].get_or_default(row) = new;
    }
}
