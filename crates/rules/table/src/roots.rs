//! A Merkle root over one table's row hashes, which costs only as much as what has changed.
//!
//! A blank row counts as zeros, and so does a node with only zeros below it. The depth is fixed. So
//! blank rows at a table's end change nothing.

use crate::hashes::Shape;
use crate::{Digest, Hashing, prefetch};

const CHILDREN: usize = 16;
/// Enough levels for 2³² rows.
const DEPTH: usize = 8;
const ZERO: Digest = [0; 32];
/// How many buckets are fetched from memory at once, or nodes hashed at once.
const BATCH: usize = 32;

#[derive(Default)]
pub(crate) struct Root {
    hashing: Hashing,
    /// In a map, whose rows' numbers mean nothing: the row hashes, sorted, and each bucket's hash.
    buckets: Vec<Vec<Digest>>,
    bucket_hashes: Vec<Digest>,
    /// The hashes that are to enter or leave them, in order.
    moves: Vec<(Digest, Move)>,
    /// The rows or buckets that have changed.
    stale: Vec<u32>,
    /// From the leaves' parents up.
    levels: [Vec<Digest>; DEPTH],
}

#[derive(Clone, Copy)]
enum Move {
    Enters,
    Leaves,
}

/// Compares as the bytes do, without a call.
fn words(hash: &Digest) -> (u128, u128) {
    let halves = hash.as_chunks().0;
    (u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]))
}

/// A map's row hashes are divided by this many of their first bits. The later number keeps the buckets
/// of half a million rows short enough to be hashed side by side.
fn bucket_bits(hashing: Hashing) -> u32 {
    match hashing {
        Hashing::Sha256 => 12,
        Hashing::Blake3 => 14,
    }
}

impl Root {
    pub fn of(hashing: Hashing, shape: &Shape, rows: &[Digest]) -> Self {
        let mut root = Self { hashing, ..Self::default() };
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

    fn apply_moves(&mut self) {
        let bits = bucket_bits(self.hashing);
        let bucket_of =
            |it: &Digest| usize::from(u16::from_be_bytes([it[0], it[1]]) >> (16 - bits));
        for moves in std::mem::take(&mut self.moves).chunks(BATCH) {
            self.buckets.resize(1 << bits, vec![]);
            self.bucket_hashes.resize(1 << bits, ZERO);
            moves.iter().for_each(|(hash, _)| prefetch(&self.buckets[bucket_of(hash)][..]));
            for (hash, kind) in moves {
                let bucket = &mut self.buckets[bucket_of(hash)];
                let place = bucket.partition_point(|other| words(other) < words(hash));
                match kind {
                    Move::Enters => bucket.insert(place, *hash),
                    Move::Leaves => _ = bucket.remove(place),
                }
                self.stale.push(bucket_of(hash) as u32);
            }
        }
    }

    fn hash_buckets(&mut self, stale: &[u32]) {
        let buckets = stale.iter().map(|it| self.buckets[*it as usize].as_flattened());
        let mut ahead = buckets.clone().skip(BATCH / 4);
        let hashes = self.hashing.each(buckets.inspect(|_| ahead.next().map_or((), prefetch)));
        for (number, hash) in stale.iter().map(|it| *it as usize).zip(hashes) {
            self.bucket_hashes[number] = if self.buckets[number].is_empty() { ZERO } else { hash };
        }
    }

    pub fn refresh(&mut self, shape: &Shape, rows: &[Digest]) -> Digest {
        self.apply_moves();
        let mut stale = std::mem::take(&mut self.stale);
        stale.sort_unstable();
        stale.dedup();
        if !shape.is_numbered {
            self.hash_buckets(&stale);
        }
        let mut below = if shape.is_numbered { rows } else { &self.bucket_hashes };
        let mut blank = if shape.is_numbered { shape.blank } else { ZERO };
        let mut nodes = vec![];
        for level in &mut self.levels {
            level.resize(below.len().div_ceil(CHILDREN), ZERO);
            stale.iter_mut().for_each(|place| *place /= CHILDREN as u32);
            stale.dedup();
            let children_of = |place: &u32| below.chunks(CHILDREN).nth(*place as usize);
            let mut ahead = stale.iter().flat_map(children_of).skip(BATCH / 4);
            for places in stale.chunks(BATCH) {
                nodes.clear();
                nodes.resize(places.len(), [ZERO; CHILDREN]);
                for (node, children) in nodes.iter_mut().zip(places.iter().flat_map(children_of)) {
                    ahead.next().into_iter().for_each(prefetch);
                    let children = node.iter_mut().zip(children);
                    children.filter(|it| *it.1 != blank).for_each(|(child, hash)| *child = *hash);
                }
                let hashes = self.hashing.each(nodes.iter().map(|it| it.as_flattened()));
                for ((place, node), hash) in places.iter().zip(&nodes).zip(hashes) {
                    let is_empty = node.iter().all(|it| *it == ZERO);
                    level[*place as usize] = if is_empty { ZERO } else { hash };
                }
            }
            (below, blank) = (level, ZERO);
        }
        below.first().copied().unwrap_or(ZERO)
    }
}

#[test]
fn a_root_ignores_blanks_at_the_end_and_only_in_a_map_the_rows_numbers() {
    use crate::hash_of;

    let kinds = [Hashing::Sha256, Hashing::Blake3].map(|it| [(it, true), (it, false)]);
    for &(hashing, is_numbered) in kinds.as_flattened() {
        let shape = Shape { len: 0, blank: hash_of(&[0]), is_numbered };
        let hashes = |rows: &[u8]| Vec::from_iter(rows.iter().map(|it| hash_of(&[*it])));
        let of = |rows: &[u8]| Root::of(hashing, &shape, &hashes(rows));
        let root = |rows: &[u8]| of(rows).refresh(&shape, &hashes(rows));
        assert_eq!(root(&[1, 2]), root(&[&[1, 2][..], &[0; 300]].concat()));
        assert_eq!(root(&[1, 2]) != root(&[2, 0, 1]), is_numbered);
        assert_ne!(root(&[1, 2]), root(&[1, 3]));

        let mut rows = Vec::from_iter(0..=255);
        let mut kept = of(&rows);
        for (row, new) in [(3, 200), (200, 0), (255, 3), (3, 0)] {
            let old = std::mem::replace(&mut rows[row], new);
            kept.replace(&shape, row as u32, hash_of(&[old]), hash_of(&[new]));
            assert_eq!(kept.refresh(&shape, &hashes(&rows)), root(&rows));
        }
    }
}
