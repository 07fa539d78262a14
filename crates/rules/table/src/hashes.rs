//! The hash of all of a state's rows, kept up to date from those that change.
//!
//! It is SHA-256 throughout, so nobody can make up other rows with the same hash. It depends neither
//! on when rows were stored nor on blank rows at a table's end, and in a map not on their numbers.
//! So it is the same for equal states, however each came about.

use sha2::{Digest as _, Sha256};

use crate::Listed;
use crate::encoded::Header;

pub type Digest = [u8; 32];

pub fn hash_of(bytes: &[u8]) -> Digest {
    Sha256::digest(bytes).into()
}

/// What hashing must know of a stored table.
#[derive(Clone, Copy)]
pub(crate) struct Shape {
    pub len: u32,
    /// The hash of a default row.
    pub blank: Digest,
    /// Whether a row's number is part of the state.
    pub is_numbered: bool,
}

impl Shape {
    pub fn of(tables: &[Listed]) -> Vec<Self> {
        tables.iter().filter_map(Listed::shape).collect()
    }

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
    pub(crate) shapes: Vec<Shape>,
    pub(crate) rows: Vec<Vec<Digest>>,
}

impl RowHashes {
    /// Of all the rows, and of a `shell` with this hash.
    pub fn digest(&self, shell: Digest) -> Digest {
        let tables = self.shapes.iter().zip(&self.rows).map(|(shape, rows)| shape.digest(rows));
        hash_of(Vec::from_iter(tables.chain([shell])).as_flattened())
    }

    pub(crate) fn reshape(&mut self, shapes: Vec<Shape>) {
        self.rows.resize(shapes.len(), vec![]);
        for (rows, shape) in self.rows.iter_mut().zip(&shapes) {
            rows.resize(shape.len as usize, Digest::default());
        }
        self.shapes = shapes;
    }

    pub(crate) fn set(&mut self, header: &Header, encoded: &[u8]) {
        self.rows[usize::from(header.table)][header.row as usize] = hash_of(encoded);
    }
}
