//! The hash of all of a state's rows, kept up to date from those that change.
//!
//! It is a cryptographic hash throughout, so nobody can make up other rows with the same hash. It depends
//! neither on when rows were stored nor on blank rows at a table's end, and in a map not on their numbers.
//! So it is the same for equal states, however each came about.

use crate::encoded::rows_in;
use crate::roots::Root;
use crate::{Digest, Hashing, Listed, hash_of, prefetch};

/// What hashing must know of a stored table.
#[derive(Clone, Copy)]
pub(crate) struct Shape<Blank = Digest> {
    pub len: u32,
    /// A default row's hash, or its encoding.
    pub blank: Blank,
    /// Whether a row's number is part of the state.
    pub is_numbered: bool,
}

impl Shape<Vec<u8>> {
    pub fn of(tables: &[Listed]) -> Vec<Self> {
        tables.iter().filter_map(Listed::shape).collect()
    }

    fn hashed(&self, hashing: Hashing) -> Shape {
        Shape { len: self.len, blank: hashing.one(&self.blank), is_numbered: self.is_numbered }
    }
}

impl Shape {
    fn digest(&self, rows: &[Digest]) -> Digest {
        let is_used = |row: &Digest| *row != self.blank;
        if self.is_numbered {
            let end = rows.iter().rposition(is_used).map_or(0, |last| last + 1);
            return hash_of(rows[..end].as_flattened());
        }
        let prefix = |row: &Digest| u64::from_be_bytes(*row.first_chunk().expect("32 bytes"));
        let mut rows = Vec::from_iter(rows.iter().copied().filter(is_used));
        rows.sort_unstable_by(|a, b| prefix(a).cmp(&prefix(b)).then_with(|| a.cmp(b)));
        hash_of(rows.as_flattened())
    }
}

/// The hash of each row when it was last stored, by table.
#[derive(Default)]
pub struct RowHashes {
    hashing: Hashing,
    pub(crate) shapes: Vec<Shape>,
    pub(crate) rows: Vec<Vec<Digest>>,
    /// Of the first tables. There are none until a [`root`](Self::root) is asked for.
    roots: Vec<Root>,
}

impl RowHashes {
    /// It must first be given every row.
    pub fn new(hashing: Hashing) -> Self {
        Self { hashing, ..Self::default() }
    }

    pub fn hashing(&self) -> Hashing {
        self.hashing
    }

    /// Of all the rows, and of a `shell` with this hash. It hashes only what is above a changed row.
    pub fn root(&mut self, shell: Digest) -> Digest {
        let tables = || self.shapes.iter().zip(&self.rows);
        let new = tables().skip(self.roots.len());
        self.roots.extend(new.map(|(shape, rows)| Root::of(self.hashing, shape, rows)));
        let roots = self.roots.iter_mut().zip(tables());
        let roots = roots.map(|(root, (shape, rows))| root.refresh(shape, rows));
        hash_of(Vec::from_iter(roots.chain([shell])).as_flattened())
    }

    /// The same as versions 2 and 3 made it, which reads every row's hash.
    pub fn digest(&self, shell: Digest) -> Digest {
        let tables = self.shapes.iter().zip(&self.rows).map(|(shape, rows)| shape.digest(rows));
        hash_of(Vec::from_iter(tables.chain([shell])).as_flattened())
    }

    pub(crate) fn reshape(&mut self, shapes: &[Shape<Vec<u8>>]) {
        let shapes = Vec::from_iter(shapes.iter().map(|it| it.hashed(self.hashing)));
        let has_grown = |(old, new): &(&Shape, &Shape)| {
            old.len <= new.len && (old.blank, old.is_numbered) == (new.blank, new.is_numbered)
        };
        self.roots.truncate(self.shapes.iter().zip(&shapes).take_while(has_grown).count());
        self.rows.resize(shapes.len(), vec![]);
        for (rows, shape) in self.rows.iter_mut().zip(&shapes) {
            rows.resize(shape.len as usize, Digest::default());
        }
        self.shapes = shapes;
    }

    /// Takes `encoded` rows, and returns whether each differs from its last copy.
    pub(crate) fn set(&mut self, encoded: &[u8]) -> Vec<bool> {
        let mut places = vec![];
        let hashes = self.hashing.each(rows_in(encoded).map(|(header, row)| {
            places.push((usize::from(header.table), header.row));
            prefetch(&self.rows[usize::from(header.table)][header.row as usize]);
            row
        }));
        let replace = |((table, row), new): ((usize, u32), Digest)| {
            let old = std::mem::replace(&mut self.rows[table][row as usize], new);
            if let Some(root) = self.roots.get_mut(table).filter(|_| old != new) {
                root.replace(&self.shapes[table], row, old, new);
            }
            old != new
        };
        places.into_iter().zip(hashes).map(replace).collect()
    }
}
