//! The RFC 6962 Merkle tree, kept as only the roots of its perfect subtrees.
//!
//! Those O(log n) roots are enough to append leaves and to compute the root, so a receiver checks
//! a run by appending it: two hashes a message, and no path from the relay.

use std::sync::OnceLock;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Frontier, Hash, Payload, ProofFault, TreeHead};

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

/// The roots of the [`subtrees`] that cover `leaves`, the first of which is at position `start`.
///
/// This is nearly all the hashing that a run costs, and it needs no tree, so any thread can do it.
#[derive(Clone, Debug)]
pub(crate) struct Cover {
    end: u64,
    roots: Vec<Hash>,
}

impl Cover {
    pub fn new(start: u64, mut leaves: impl ExactSizeIterator<Item = Hash>) -> Self {
        let end = start.saturating_add(leaves.len() as u64);
        let root = |subtree: Subtree| {
            let mut tree = Tree::default();
            leaves.by_ref().take(1 << subtree.level).for_each(|leaf| tree.push(leaf));
            tree.head().root
        };
        Self { end, roots: subtrees(start, end).map(root).collect() }
    }

    pub fn of(start: u64, messages: &[Payload]) -> Self {
        Self::new(start, messages.iter().map(|message| leaf_hash(&message.0)))
    }
}

/// A [`Frontier`] that is known to have one root for each set bit of its size.
#[derive(Clone, Debug, Default, BorshSerialize)]
pub struct Tree {
    frontier: Frontier,
    /// Every proof and checkpoint asks for it, and most find the tree as the last one did.
    #[borsh(skip)]
    root: OnceLock<Hash>,
}

impl PartialEq for Tree {
    fn eq(&self, other: &Self) -> bool {
        self.frontier == other.frontier
    }
}

impl Eq for Tree {}

impl Tree {
    pub fn size(&self) -> u64 {
        self.frontier.size
    }

    pub fn frontier(&self) -> &Frontier {
        &self.frontier
    }

    pub fn head(&self) -> TreeHead {
        let root = self.root.get_or_init(|| {
            let roots = self.frontier.roots.iter().rev().copied();
            roots.reduce(|right, left| node_hash(&left, &right)).unwrap_or_else(|| Hash::of(&[]))
        });
        TreeHead { size: self.size(), root: *root }
    }

    pub fn push(&mut self, leaf: Hash) {
        self.graft(0, leaf, |_| ());
    }

    /// Appends a perfect subtree, and reports its root and that of each larger one it completes.
    pub(crate) fn graft(&mut self, level: u32, mut root: Hash, mut completed: impl FnMut(Hash)) {
        self.root.take();
        completed(root);
        for _ in 0..(self.frontier.size >> level).trailing_ones() {
            root = node_hash(&self.frontier.roots.pop().expect("a root for each set bit"), &root);
            completed(root);
        }
        self.frontier.roots.push(root);
        self.frontier.size += 1 << level;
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
        self.size().checked_add(leaves.len() as u64).ok_or(ProofFault::Misshapen)?;
        self.covered(&Cover::new(self.size(), leaves), boundary, head)
    }

    /// Like [`extended`](Self::extended), for leaves that start at this tree's size.
    pub(crate) fn covered(
        &self,
        cover: &Cover,
        boundary: &[Hash],
        head: &TreeHead,
    ) -> Result<Tree, ProofFault> {
        if cover.end > head.size || subtrees(cover.end, head.size).count() != boundary.len() {
            return Err(ProofFault::Misshapen);
        }
        let extended = self.grown(cover.end, &cover.roots);
        let reached = match boundary {
            [] => extended.head(),
            _ => extended.grown(head.size, boundary).head(),
        };
        if reached == *head { Ok(extended) } else { Err(ProofFault::WrongRoot) }
    }

    /// This tree at `size`, given the roots of the [`subtrees`] from here to there.
    fn grown(&self, size: u64, roots: &[Hash]) -> Tree {
        let mut grown = self.clone();
        for (subtree, root) in subtrees(self.size(), size).zip(roots) {
            grown.graft(subtree.level, *root, |_| ());
        }
        grown
    }
}

impl TryFrom<Frontier> for Tree {
    type Error = ProofFault;

    fn try_from(frontier: Frontier) -> Result<Self, ProofFault> {
        let fits = frontier.roots.len() == frontier.size.count_ones() as usize;
        if fits { Ok(Self { frontier, root: OnceLock::new() }) } else { Err(ProofFault::Misshapen) }
    }
}

impl BorshDeserialize for Tree {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        Frontier::deserialize_reader(reader)?.try_into().map_err(std::io::Error::other)
    }
}
