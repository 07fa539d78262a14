//! A Merkle root over one table's row hashes, which costs only as much as what has changed.
//!
//! A blank row counts as zeros, and so does a node with only zeros below it. The depth is fixed. So
//! blank rows at a table's end change nothing.

use crate::hashes::{Digest, Shape, hash_of};

const CHILDREN: usize = 16;
/// Enough levels for 2³² rows.
const DEPTH: usize = 8;
/// A map's row hashes are divided by this many of their first bits.
const BUCKET_BITS: u32 = 12;
const ZERO: Digest = [0; 32];

#[derive(Default)]
pub(crate) struct Root {
    /// In a map, whose rows' numbers mean nothing: the row hashes, sorted, and each bucket's hash.
    buckets: Vec<Vec<Digest>>,
    bucket_hashes: Vec<Digest>,
    /// The hashes that are to enter or leave them.
    moves: Vec<(Digest, Move)>,
    /// The rows or buckets that have changed.
    stale: Vec<u32>,
    /// From the leaves' parents up.
    levels: [Vec<Digest>; DEPTH],
}

/// A hash may enter and leave between two refreshes, so those that enter come first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Move {
    Enters,
    Leaves,
}

/// Sorts as the bytes do, without a call to compare them.
fn words(hash: &Digest) -> (u128, u128) {
    let halves = hash.as_chunks().0;
    (u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]))
}

fn bucket_of(hash: &Digest) -> u16 {
    u16::from_be_bytes([hash[0], hash[1]]) >> (u16::BITS - BUCKET_BITS)
}

impl Root {
    pub fn of(shape: &Shape, rows: &[Digest]) -> Self {
        let mut root = Self::default();
        (0..).zip(rows).for_each(|(row, hash)| root.replace(shape, row, ZERO, *hash));
        root
    }

    /// Notes that a row's hash has changed. A row that is new had zeros.
    pub fn replace(&mut self, shape: &Shape, row: u32, old: Digest, new: Digest) {
        if shape.is_numbered {
            return self.stale.push(row);
        }
        let is_used = |hash: &Digest| ![shape.blank, ZERO].contains(hash);
        let moves = [(old, Move::Leaves), (new, Move::Enters)];
        self.moves.extend(moves.into_iter().filter(|(hash, _)| is_used(hash)));
    }

    /// Visits each changed bucket once, and hashes it while it is in the cache.
    fn refresh_buckets(&mut self) {
        let mut moves = std::mem::take(&mut self.moves);
        moves.sort_unstable_by_key(|(hash, kind)| (bucket_of(hash), *kind));
        for moves in moves.chunk_by(|(one, _), (next, _)| bucket_of(one) == bucket_of(next)) {
            self.buckets.resize(1 << BUCKET_BITS, vec![]);
            self.bucket_hashes.resize(1 << BUCKET_BITS, ZERO);
            let number = bucket_of(&moves[0].0);
            let bucket = &mut self.buckets[usize::from(number)];
            crate::prefetch(&bucket[..]);
            for (hash, kind) in moves {
                let place = bucket.partition_point(|other| words(other) < words(hash));
                match kind {
                    Move::Enters => bucket.insert(place, *hash),
                    Move::Leaves => _ = bucket.remove(place),
                }
            }
            let hash = if bucket.is_empty() { ZERO } else { hash_of(bucket.as_flattened()) };
            self.bucket_hashes[usize::from(number)] = hash;
            self.stale.push(number.into());
        }
    }

    pub fn refresh(&mut self, shape: &Shape, rows: &[Digest]) -> Digest {
        self.refresh_buckets();
        let mut stale = std::mem::take(&mut self.stale);
        stale.sort_unstable();
        stale.dedup();
        let mut below = if shape.is_numbered { rows } else { &self.bucket_hashes };
        let mut blank = if shape.is_numbered { shape.blank } else { ZERO };
        for level in &mut self.levels {
            level.resize(below.len().div_ceil(CHILDREN), ZERO);
            stale.iter_mut().for_each(|place| *place /= CHILDREN as u32);
            stale.dedup();
            for place in stale.iter().map(|it| *it as usize) {
                let child = |at| below.get(place * CHILDREN + at).filter(|it| **it != blank);
                let children: [_; CHILDREN] = std::array::from_fn(|at| *child(at).unwrap_or(&ZERO));
                let is_empty = children == [ZERO; CHILDREN];
                level[place] = if is_empty { ZERO } else { hash_of(children.as_flattened()) };
            }
            (below, blank) = (level, ZERO);
        }
        below.first().copied().unwrap_or(ZERO)
    }
}

#[test]
fn a_root_ignores_blanks_at_the_end_and_only_in_a_map_the_rows_numbers() {
    for is_numbered in [true, false] {
        let shape = Shape { len: 0, blank: hash_of(&[0]), is_numbered };
        let hashes = |rows: &[u8]| Vec::from_iter(rows.iter().map(|it| hash_of(&[*it])));
        let root = |rows: &[u8]| Root::of(&shape, &hashes(rows)).refresh(&shape, &hashes(rows));
        assert_eq!(root(&[1, 2]), root(&[&[1, 2][..], &[0; 300]].concat()));
        assert_eq!(root(&[1, 2]) != root(&[2, 0, 1]), is_numbered);
        assert_ne!(root(&[1, 2]), root(&[1, 3]));

        let mut rows = Vec::from_iter(0..=255);
        let mut kept = Root::of(&shape, &hashes(&rows));
        for (row, new) in [(3, 200), (200, 0), (255, 3), (3, 0)] {
            let old = std::mem::replace(&mut rows[row], new);
            kept.replace(&shape, row as u32, hash_of(&[old]), hash_of(&[new]));
            assert_eq!(kept.refresh(&shape, &hashes(&rows)), root(&rows));
        }
    }
}
