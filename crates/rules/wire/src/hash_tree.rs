//! A Merkle tree that lets one signature cover many leaves.
//!
//! A node hashes its two children in ascending order, so a path needs no index. It shows that a leaf
//! is in the tree, and not where.

use crate::Hash;

/// The longest path that is accepted. No tree has 2^32 leaves.
pub const PATH_HASHES_MAX: usize = 32;

const LEAF: &[u8] = &[0];
const NODE: &[u8] = &[1];

/// Every level, from the leaves to the root. The last of an odd number moves up unchanged.
pub struct HashTree(Vec<Vec<Hash>>);

impl HashTree {
    /// There must be at least one leaf.
    pub fn new(leaves: Vec<Hash>) -> Self {
        assert!(!leaves.is_empty(), "a tree needs a leaf");
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|it| it.len() > 1) {
            let parent = |pair: &[Hash]| root_of(pair[0], &pair[1..]);
            levels.push(level.chunks(2).map(parent).collect());
        }
        Self(levels)
    }

    pub fn root(&self) -> Hash {
        self.0[self.0.len() - 1][0]
    }

    /// The siblings of the leaf at `place` and of its ancestors, lowest first.
    pub fn path(&self, place: usize) -> Vec<Hash> {
        let mut path = Vec::with_capacity(self.0.len());
        let levels = self.0.iter().enumerate();
        path.extend(levels.filter_map(|(height, level)| level.get((place >> height) ^ 1)));
        path
    }
}

/// A leaf's first byte differs from a node's, so neither can pass for the other.
pub(crate) fn leaf_of(header: &[u8], body: &[u8]) -> Hash {
    Hash::of(&[LEAF, header, body])
}

pub(crate) fn root_of(leaf: Hash, path: &[Hash]) -> Hash {
    let parent =
        |own: Hash, sibling: &Hash| Hash::of(&[NODE, &own.0.min(sibling.0), &own.0.max(sibling.0)]);
    path.iter().fold(leaf, parent)
}

#[test]
fn every_leaf_has_a_short_path_to_the_root_and_no_other_hash_has() {
    for count in (1..=33).chain([1_000]) {
        let leaves = Vec::from_iter((0..count).map(|it: u32| leaf_of(&[], &it.to_le_bytes())));
        let tree = HashTree::new(leaves.clone());
        for (place, leaf) in leaves.into_iter().enumerate() {
            let path = tree.path(place);
            assert!(path.len() as u32 <= count.next_power_of_two().ilog2());
            assert_eq!(root_of(leaf, &path), tree.root());
            assert_ne!(root_of(leaf_of(&[], b"other"), &path), tree.root());
        }
    }
}
