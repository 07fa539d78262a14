//! The RFC 6962 Merkle tree, kept as only the roots of its perfect subtrees.
//!
//! Those O(log n) roots are enough to append leaves and to compute the root, so a receiver checks
//! a run by appending it: two hashes a message, and no path from the relay.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Frontier, Hash, ProofFault, TreeHead};

/// The hash of a message. The prefix keeps an inner node from passing for a leaf.
pub fn leaf_hash(message: &[u8]) -> Hash {
    Hash::of(&[&[0], message])
}

fn node_hash(left: &Hash, right: &Hash) -> Hash {
    Hash::of(&[&[1], &left.0, &right.0])
}

/// The perfect subtree of 2^`level` leaves that ends just before position `end`.
#[derive(Clone, Copy)]
pub(crate) struct Subtree {
    pub level: u32,
    pub end: u64,
}

/// The fewest perfect subtrees that cover the positions `start..end`, left to right.
pub(crate) fn subtrees(mut start: u64, end: u64) -> impl Iterator<Item = Subtree> {
    std::iter::from_fn(move || {
        let level = end.checked_sub(start)?.checked_ilog2()?.min(start.trailing_zeros());
        start += 1 << level;
        Some(Subtree { level, end: start })
    })
}

/// A [`Frontier`] that is known to have one root for each set bit of its size.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct Tree(Frontier);

impl Tree {
    pub fn size(&self) -> u64 {
        self.0.size
    }

    pub fn frontier(&self) -> &Frontier {
        &self.0
    }

    pub fn head(&self) -> TreeHead {
        let roots = self.0.roots.iter().rev().copied();
        let root = roots.reduce(|right, left| node_hash(&left, &right));
        TreeHead { size: self.size(), root: root.unwrap_or_else(|| Hash::of(&[])) }
    }

    pub fn push(&mut self, leaf: Hash) {
        self.graft(0, leaf, |_| ());
    }

    /// Appends a perfect subtree, and reports its root and that of each larger one it completes.
    pub(crate) fn graft(&mut self, level: u32, mut root: Hash, mut completed: impl FnMut(Hash)) {
        completed(root);
        for _ in 0..(self.0.size >> level).trailing_ones() {
            root = node_hash(&self.0.roots.pop().expect("a root for each set bit"), &root);
            completed(root);
        }
        self.0.roots.push(root);
        self.0.size += 1 << level;
    }

    /// This tree with `leaves` appended, provided that they and then `boundary` lead to `head`.
    ///
    /// The sizes alone decide how many boundary hashes there are and where each one goes.
    pub fn extended(
        &self,
        leaves: impl ExactSizeIterator<Item = Hash>,
        boundary: &[Hash],
        head: &TreeHead,
    ) -> Result<Tree, ProofFault> {
        let end = self.size().checked_add(leaves.len() as u64).filter(|end| *end <= head.size);
        let end = end.ok_or(ProofFault::Misshapen)?;
        if subtrees(end, head.size).count() != boundary.len() {
            return Err(ProofFault::Misshapen);
        }
        let mut extended = self.clone();
        leaves.for_each(|leaf| extended.push(leaf));
        let mut whole = extended.clone();
        for (subtree, root) in subtrees(end, head.size).zip(boundary) {
            whole.graft(subtree.level, *root, |_| ());
        }
        if whole.head() == *head { Ok(extended) } else { Err(ProofFault::WrongRoot) }
    }
}

impl TryFrom<Frontier> for Tree {
    type Error = ProofFault;

    fn try_from(frontier: Frontier) -> Result<Self, ProofFault> {
        let fits = frontier.roots.len() == frontier.size.count_ones() as usize;
        if fits { Ok(Self(frontier)) } else { Err(ProofFault::Misshapen) }
    }
}

impl BorshDeserialize for Tree {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        Frontier::deserialize_reader(reader)?.try_into().map_err(std::io::Error::other)
    }
}
