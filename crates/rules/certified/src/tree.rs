//! The Merkle tree of one kind of record, as a replica keeps it.
//!
//! Its shape follows from its records alone, so replicas agree however each came by them. A leaf is
//! its records end to end, which makes a change one copy and one hash. Clones share what is unchanged.

use std::sync::Arc;

use smallvec::SmallVec;
use wire::{Hash, Key};

use crate::pruned::*;

/// A larger leaf is split, unless it has only one record. `journal/certified-state.md` compares sizes.
const LEAF_BYTES_MAX: u64 = 1 << 10;
/// A subtree with this few changes is fetched at once. Its leaves then fit in the first cache.
const WARM_CHANGES: usize = 32;
/// And this much of each leaf or new record, which is all but the largest.
const WARM_BYTES: usize = 3 << 9;
/// A leaf's tag and length.
const LEAF_HEADER_BYTES: u64 = 5;

#[derive(Clone)]
pub struct Tree {
    summary: Summary,
    node: Node,
}

#[derive(Clone)]
struct Summary {
    hash: Hash,
    records: u64,
    record_bytes: u64,
    /// Its length when written whole.
    written_bytes: u64,
}

impl Summary {
    fn of_branch(children: &[Tree; CHILDREN]) -> Self {
        let sum = |of: fn(&Self) -> u64| children.iter().map(|it| of(&it.summary)).sum::<u64>();
        Self {
            hash: branch_hash(children.each_ref().map(Tree::root)),
            records: sum(|it| it.records),
            record_bytes: sum(|it| it.record_bytes),
            written_bytes: 1 + sum(|it| it.written_bytes),
        }
    }
}

#[derive(Clone)]
enum Node {
    Leaf(Arc<[u8]>),
    Branch(Arc<[Tree; CHILDREN]>),
}

/// A record to put in place of any with its key. One with no numbers only removes that.
pub(crate) struct Change<'a> {
    pub path: u128,
    pub record: Record<'a>,
}

impl Default for Tree {
    fn default() -> Self {
        Self::leaf(&[], 0)
    }
}

fn fits_a_leaf(records: u64, bytes: u64, depth: u32) -> bool {
    records <= 1 || bytes <= LEAF_BYTES_MAX || depth == DEPTH_MAX
}

/// Starts fetching what an `Arc` holds, with the counts that lie before it.
pub(crate) fn prefetch<T>(items: &[T]) {
    const LINE_BYTES: usize = 64;
    let start = items.as_ptr().cast::<u8>().wrapping_sub(2 * size_of::<usize>());
    for offset in (0..size_of_val(items) + LINE_BYTES).step_by(LINE_BYTES) {
        branches::prefetch_read_data::<u8, 0>(start.wrapping_add(offset));
    }
}

fn records_in(mut leaf: &[u8]) -> impl Iterator<Item = Record<'_>> {
    std::iter::from_fn(move || Record::take(&mut leaf))
}

impl Tree {
    pub fn root(&self) -> Hash {
        self.summary.hash
    }

    pub fn record_bytes(&self) -> u64 {
        self.summary.record_bytes
    }

    fn leaf(bytes: &[u8], records: u64) -> Self {
        let record_bytes = bytes.len() as u64;
        let written_bytes = LEAF_HEADER_BYTES + record_bytes;
        let summary = Summary { hash: leaf_hash(bytes), records, record_bytes, written_bytes };
        Self { summary, node: Node::Leaf(bytes.into()) }
    }

    fn branch(children: [Tree; CHILDREN]) -> Self {
        Self { summary: Summary::of_branch(&children), node: Node::Branch(Arc::new(children)) }
    }

    /// The subtree at `depth` that has these records, which are in order of path.
    fn of(records: &mut [Change], depth: u32) -> Self {
        let bytes = records.iter().map(|it| (RECORD_HEADER_BYTES + it.record.numbers.len()) as u64);
        if !fits_a_leaf(records.len() as u64, bytes.sum(), depth) {
            return Self::branch(split(records, depth).map(|it| Self::of(it, depth + 1)));
        }
        let mut leaf = vec![];
        records.sort_unstable_by_key(|it| it.record.key());
        records.iter().for_each(|it| it.record.write(&mut leaf));
        Self::leaf(&leaf, records.len() as u64)
    }

    /// The same for records in any order.
    fn rebuilt<'a>(records: impl Iterator<Item = Record<'a>>, depth: u32) -> Self {
        let placed = |record: Record<'a>| Change {
            path: path_of(prefix_of(&record.owner), record.id),
            record,
        };
        let mut records = Vec::from_iter(records.map(placed));
        records.sort_unstable_by_key(|it| it.path);
        Self::of(&mut records, depth)
    }

    /// Where a key is both removed and put, as when it moves between rows, it is put.
    pub(crate) fn apply(&mut self, mut changes: Vec<Change>) {
        // A change is too large to be moved at each step of a sort. Few paths begin alike.
        let start = |change: &Change| (change.path >> (u128::BITS - u32::BITS)) as u32;
        changes.sort_by_cached_key(start);
        let alike = changes.chunk_by_mut(|one, next| start(one) == start(next));
        alike.for_each(|alike| alike.sort_unstable_by_key(|it| it.path));
        self.update(&mut changes, 0, &mut vec![]);
    }

    /// Starts fetching from memory what `changes` will read. It goes a level at a time, so that their misses overlap.
    fn warm(&self, changes: &[Change], mut depth: u32) {
        let start = |bytes: &[u8]| prefetch(&bytes[..bytes.len().min(WARM_BYTES)]);
        changes.iter().for_each(|it| start(it.record.numbers));
        let mut reached =
            SmallVec::<[_; WARM_CHANGES]>::from_iter(changes.iter().map(|it| (self, it.path)));
        while !reached.is_empty() {
            reached.retain(|(tree, path)| {
                let Node::Branch(children) = &tree.node else { return false };
                *tree = &children[digit(*path, depth)];
                match &tree.node {
                    Node::Leaf(leaf) => start(leaf),
                    Node::Branch(children) => prefetch(&children[..]),
                }
                true
            });
            depth += 1;
        }
    }

    /// Returns whether anything changed. Most writes to an account change only its orders.
    fn update(&mut self, changes: &mut [Change], depth: u32, scratch: &mut Vec<u8>) -> bool {
        match &mut self.node {
            _ if changes.is_empty() => return false,
            Node::Leaf(old) => {
                let Some(records) = merge((old, self.summary.records), changes, scratch) else {
                    return false;
                };
                *self = match fits_a_leaf(records, scratch.len() as u64, depth) {
                    true => Self::leaf(scratch, records),
                    false => Self::rebuilt(records_in(scratch), depth),
                };
            }
            Node::Branch(children) => {
                let (mut is_changed, is_warm) = (false, changes.len() <= WARM_CHANGES);
                let (children, digit) =
                    (Arc::make_mut(children), |it: &Change| digit(it.path, depth));
                for own in changes.chunk_by_mut(|one, next| digit(one) == digit(next)) {
                    let child = &mut children[digit(&own[0])];
                    if !is_warm && own.len() <= WARM_CHANGES {
                        child.warm(own, depth + 1);
                    }
                    is_changed |= child.update(own, depth + 1, scratch);
                }
                if !is_changed {
                    return false;
                }
                self.summary = Summary::of_branch(children);
                if fits_a_leaf(self.summary.records, self.record_bytes(), depth) {
                    let mut records = vec![];
                    self.collect(&mut records);
                    *self = Self::rebuilt(records.into_iter(), depth);
                }
            }
        }
        true
    }

    fn collect<'a>(&'a self, records: &mut Vec<Record<'a>>) {
        match &self.node {
            Node::Leaf(leaf) => records.extend(records_in(leaf)),
            Node::Branch(children) => children.iter().for_each(|it| it.collect(records)),
        }
    }

    /// The tree, with every part pruned that cannot hold a record of `owner`.
    pub fn prove(&self, owner: &Key) -> Vec<u8> {
        let mut out = vec![];
        self.write_path(path_of(prefix_of(owner), 0), 0, &mut out);
        out
    }

    fn write_path(&self, path: u128, depth: u32, out: &mut Vec<u8>) {
        match &self.node {
            Node::Branch(children) if depth < OWNER_DEPTH => {
                out.push(BRANCH);
                for (place, child) in children.iter().enumerate() {
                    match place == digit(path, depth) {
                        true => child.write_path(path, depth + 1, out),
                        false => wire::append(&(PRUNED, child.root()), out),
                    }
                }
            }
            _ => self.write_from(&mut 0, usize::MAX, out),
        }
    }

    /// Up to `length` bytes of the whole tree as it is written, from `offset` on.
    pub fn page(&self, mut offset: u64, length: usize) -> Vec<u8> {
        let mut out = vec![];
        self.write_from(&mut offset, length, &mut out);
        out
    }

    /// Passes over `skip` bytes, and stops once `out` has `limit`.
    fn write_from(&self, skip: &mut u64, limit: usize, out: &mut Vec<u8>) {
        if *skip >= self.summary.written_bytes || out.len() >= limit {
            *skip = skip.saturating_sub(self.summary.written_bytes);
            return;
        }
        let mut write = |bytes: &[u8]| {
            let skipped = (*skip).min(bytes.len() as u64);
            let bytes = &bytes[skipped as usize..];
            out.extend_from_slice(&bytes[..bytes.len().min(limit - out.len())]);
            *skip -= skipped;
        };
        match &self.node {
            Node::Leaf(leaf) => {
                let length = u32::try_from(leaf.len()).expect("a leaf is under 4 GiB");
                [&[LEAF][..], &length.to_le_bytes(), leaf].into_iter().for_each(write);
            }
            Node::Branch(children) => {
                write(&[BRANCH]);
                children.iter().for_each(|child| child.write_from(skip, limit, out));
            }
        }
    }
}

/// Divides what is in order of path among the children of a branch at `depth`.
fn split<'a, 'b>(mut all: &'a mut [Change<'b>], depth: u32) -> [&'a mut [Change<'b>]; CHILDREN] {
    std::array::from_fn(|child| {
        let end = all.partition_point(|it| digit(it.path, depth) <= child);
        all.split_off_mut(..end).expect("a point within it")
    })
}

/// Writes a `leaf` of `count` records with its `changes` to `out`, and counts them again, unless nothing changes.
fn merge(
    (leaf, mut count): (&[u8], u64),
    changes: &mut [Change],
    out: &mut Vec<u8>,
) -> Option<u64> {
    changes.sort_unstable_by_key(|it| (it.record.key(), it.record.numbers.is_empty()));
    out.clear();
    // What is kept is copied in runs. The next begins with `uncopied`, and has reached `unread`.
    let (mut uncopied, mut unread, mut is_changed) = (leaf, leaf, false);
    for same_key in changes.chunk_by(|a, b| a.record.key() == b.record.key()) {
        let (new, mut after) = (same_key[0].record, unread);
        let old = loop {
            match Record::take(&mut after) {
                Some(old) if old.key() < new.key() => unread = after,
                old => break old.filter(|it| it.key() == new.key()),
            }
        };
        if old.map_or(&[][..], |it| it.numbers) == new.numbers {
            continue;
        }
        out.extend_from_slice(&uncopied[..uncopied.len() - unread.len()]);
        if old.is_some() {
            (unread, count) = (after, count - 1);
        }
        if !new.numbers.is_empty() {
            new.write(out);
            count += 1;
        }
        (uncopied, is_changed) = (unread, true);
    }
    is_changed.then(|| out.extend_from_slice(uncopied)).map(|()| count)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::Fault;

    type Model = BTreeMap<(Key, u64), Vec<u8>>;

    fn owner(number: u8) -> Key {
        Key([number; 32])
    }

    fn changes(model: &Model) -> Vec<Change<'_>> {
        let records = model.iter().map(|(&(owner, id), numbers)| Record { owner, id, numbers });
        let path = |it: &Record| path_of(prefix_of(&it.owner), it.id);
        records.map(|record| Change { path: path(&record), record }).collect()
    }

    fn read(written: &[u8], tree: &Tree, owner: Option<&Key>) -> Result<Model, Fault> {
        let records = read_tree(written, tree.root(), owner)?;
        Ok(records.iter().map(|it| ((it.owner, it.id), it.numbers.to_vec())).collect())
    }

    #[test]
    fn a_tree_depends_only_on_its_records_and_proves_each_owners() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut tree, mut model) = (Tree::default(), Model::new());
        for share_put in [0.9, 0.9, 0.5, 0.1, 0.0, 0.0, 0.0, 0.3] {
            let (earlier, earlier_model) = (tree.clone(), model.clone());
            let mut round = Model::new();
            for _ in 0..1_500 {
                let number = random.random_range(0..200_u8) / 2 * random.random_range(0..2);
                let id = random.random_range(0..if number == 0 { 300 } else { 3 });
                let length = [1, 40, 300, 2_000][random.random_range(0..4)];
                let length = if random.random_bool(share_put) { length } else { 0 };
                round.insert((owner(number), id), vec![random.random(); length]);
            }
            tree.apply(changes(&round));
            model.append(&mut round);
            model.retain(|_, numbers| !numbers.is_empty());

            let mut afresh = Tree::default();
            afresh.apply(changes(&model));
            assert_eq!(tree.root(), afresh.root());
            let pages = (0..).map(|page| tree.page(page * 777, 777));
            let whole = Vec::from_iter(pages.take_while(|it| !it.is_empty()).flatten());
            assert_eq!(read(&whole, &tree, None).as_ref(), Ok(&model));
            assert_eq!(read(&earlier.page(0, usize::MAX), &earlier, None), Ok(earlier_model));
            for owner in (0..110).map(owner) {
                let mut own = model.clone();
                own.retain(|key, _| key.0 == owner);
                assert_eq!(read(&tree.prove(&owner), &tree, Some(&owner)), Ok(own));
            }
        }
    }

    #[test]
    fn a_proof_that_is_altered_or_is_another_owners_is_refused() {
        let model = Model::from_iter((0..100).map(|it| ((owner(it), 0), vec![it; 600])));
        let mut tree = Tree::default();
        tree.apply(changes(&model));
        let proof = tree.prove(&owner(7));
        assert_eq!(read(&proof, &tree, None), Err(Fault::Incomplete));
        assert!(read(&proof, &tree, Some(&owner(8))).is_err());
        assert!(read(&wire::encode(&(PRUNED, tree.root())), &tree, Some(&owner(7))).is_err());
        for place in 0..proof.len() {
            let mut altered = proof.clone();
            altered[place] ^= 1 << (place % 8);
            assert!(read(&altered, &tree, Some(&owner(7))).is_err(), "byte {place}");
            assert!(read(&proof[..place], &tree, Some(&owner(7))).is_err(), "{place} bytes");
        }
    }
}
