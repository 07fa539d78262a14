//! The sender's side of a lane: an append-only Merkle log that forgets what the peer has applied.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Frontier, Hash, Payload, RUN_MESSAGES_MAX, Run, TreeHead};

use crate::merkle::{Subtree, Tree, leaf_hash, subtrees};

/// The messages that a peer has not acknowledged, and enough hashes to prove any run of them.
#[derive(Clone, Debug, Default)]
pub struct Lane {
    pruned: Tree,
    entries: imbl::Vector<Arc<Entry>>,
    whole: Tree,
}

#[derive(Debug)]
struct Entry {
    message: Payload,
    /// The roots of the perfect subtrees that end with this message, by level.
    completes: Vec<Hash>,
}

impl Lane {
    /// A lane that has pruned `pruned`, and holds `messages` after it.
    pub fn resume(pruned: Tree, messages: impl IntoIterator<Item = Payload>) -> Self {
        let mut lane = Self { whole: pruned.clone(), pruned, entries: imbl::Vector::new() };
        for message in messages {
            lane.push(message);
        }
        lane
    }

    /// Appends `message`, and returns its position.
    pub fn push(&mut self, message: Payload) -> u64 {
        let position = self.size();
        let mut completes = Vec::with_capacity(position.trailing_ones() as usize + 1);
        self.whole.graft(0, leaf_hash(&message.0), |root| completes.push(root));
        self.entries.push_back(Arc::new(Entry { message, completes }));
        position
    }

    pub fn size(&self) -> u64 {
        self.whole.size()
    }

    /// How many messages the peer is known to have applied.
    pub fn pruned(&self) -> u64 {
        self.pruned.size()
    }

    pub fn head(&self) -> TreeHead {
        self.whole.head()
    }

    /// The tree of the first `size` messages, unless that is past the end or already pruned.
    pub fn tree_at(&self, size: u64) -> Option<Tree> {
        if size == self.size() {
            return Some(self.whole.clone());
        }
        (self.pruned()..self.size()).contains(&size).then(|| {
            let roots = subtrees(0, size).map(|subtree| self.root_of(subtree)).collect();
            Frontier { size, roots }.try_into().expect("a subtree for each set bit")
        })
    }

    /// Whether a peer with this cursor has applied something that this lane never held.
    pub fn contradicts(&self, cursor: &TreeHead) -> bool {
        match [&self.pruned, &self.whole].into_iter().find(|tree| tree.size() == cursor.size) {
            Some(tree) => tree.head() != *cursor,
            None if cursor.size < self.pruned() => false,
            None => self.tree_at(cursor.size).is_none_or(|tree| tree.head() != *cursor),
        }
    }

    /// Forgets the first `size` messages.
    pub fn prune(&mut self, size: u64) {
        if size > self.pruned()
            && let Some(tree) = self.tree_at(size)
        {
            self.entries = self.entries.skip((size - self.pruned()) as usize);
            self.pruned = tree;
        }
    }

    /// The longest run from `from` toward a checkpoint of this lane at `size`. What is pruned is
    /// skipped, since the peer already has it.
    pub fn run(&self, lane: u8, from: u64, size: u64, messages_max: usize) -> Run {
        let start = from.max(self.pruned());
        if start >= size || size > self.size() {
            return Run { lane, start: 0, messages: vec![], boundary: vec![] };
        }
        let end = size.min(start + messages_max.min(RUN_MESSAGES_MAX) as u64);
        Run {
            lane,
            start,
            messages: (start..end).map(|position| self.entry(position).message.clone()).collect(),
            boundary: subtrees(end, size).map(|subtree| self.root_of(subtree)).collect(),
        }
    }

    /// The messages that are not pruned.
    pub fn messages(&self) -> impl Iterator<Item = &Payload> {
        self.entries.iter().map(|entry| &entry.message)
    }

    fn entry(&self, position: u64) -> &Entry {
        &self.entries[(position - self.pruned()) as usize]
    }

    /// A subtree that is still needed but ends among the pruned messages is always one of the
    /// pruned tree's own: the one for the last set bit of its end.
    fn root_of(&self, subtree: Subtree) -> Hash {
        if subtree.end > self.pruned() {
            self.entry(subtree.end - 1).completes[subtree.level as usize]
        } else {
            self.pruned.frontier().roots[subtree.end.count_ones() as usize - 1]
        }
    }
}

impl BorshSerialize for Lane {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.pruned, self.messages().collect::<Vec<_>>()).serialize(writer)
    }
}

impl BorshDeserialize for Lane {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (pruned, messages) = <(Tree, Vec<Payload>)>::deserialize_reader(reader)?;
        if pruned.size().checked_add(messages.len() as u64).is_none() {
            return Err(io::Error::other("a lane is longer than its positions can count"));
        }
        Ok(Self::resume(pruned, messages))
    }
}
