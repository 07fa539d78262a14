//! The sender's side of a lane: an append-only Merkle log that forgets what the peer has applied.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Frontier, Hash, Payload, RUN_MESSAGES_MAX, Run, TreeHead};

use crate::merkle::{Subtree, Tree, leaf_hash, subtrees};

/// A batch is pruned whole, so this many messages at most outlast their acknowledgement.
const BATCH_MAX: usize = 1_024;

/// The messages that a peer has not acknowledged, and enough hashes to prove any run of them.
/// It is cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct Lane {
    pruned: Tree,
    batches: imbl::Vector<Arc<Batch>>,
    /// The newest batch, which grows until a clone shares it.
    last: Arc<Batch>,
    whole: Tree,
}

#[derive(Debug, Default)]
struct Batch {
    start: u64,
    messages: Vec<Payload>,
    /// For each message in turn, the roots of the perfect subtrees that end with it, by level.
    roots: Vec<Hash>,
}

impl Batch {
    fn end(&self) -> u64 {
        self.start + self.messages.len() as u64
    }

    fn root_of(&self, Subtree { level, end }: Subtree) -> Hash {
        // A tree of n leaves has 2n - n.count_ones() perfect subtrees.
        let before = 2 * (end - 1 - self.start) + u64::from(self.start.count_ones());
        self.roots[(before + u64::from(level) - u64::from((end - 1).count_ones())) as usize]
    }
}

impl Lane {
    /// A lane that has pruned `pruned`, and holds `messages` after it.
    pub fn resume(pruned: Tree, messages: impl IntoIterator<Item = Payload>) -> Self {
        let last = Arc::new(Batch { start: pruned.size(), ..Batch::default() });
        let mut lane = Self { whole: pruned.clone(), pruned, batches: imbl::Vector::new(), last };
        for message in messages {
            lane.push(message);
        }
        lane
    }

    /// The lane as it would be if it had been sent only what it has pruned.
    pub fn without_messages(&self) -> Self {
        Self::resume(self.pruned.clone(), [])
    }

    /// Appends `message`, and returns its position.
    pub fn push(&mut self, message: Payload) -> u64 {
        let position = self.size();
        if Arc::get_mut(&mut self.last).is_none_or(|last| last.messages.len() == BATCH_MAX) {
            let next = Arc::new(Batch { start: position, ..Batch::default() });
            let sealed = std::mem::replace(&mut self.last, next);
            self.batches.extend(Some(sealed).filter(|it| !it.messages.is_empty()));
        }
        let batch = Arc::get_mut(&mut self.last).expect("nobody shares a new batch");
        self.whole.graft(0, leaf_hash(&message.0), |root| batch.roots.push(root));
        batch.messages.push(message);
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
            while self.batches.front().is_some_and(|batch| batch.end() <= size) {
                self.batches.pop_front();
            }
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
            messages: self.messages_in(start..end).cloned().collect(),
            boundary: subtrees(end, size).map(|subtree| self.root_of(subtree)).collect(),
        }
    }

    /// The messages that are not pruned.
    pub fn messages(&self) -> impl Iterator<Item = &Payload> {
        self.messages_in(self.pruned()..self.size())
    }

    /// The messages at these `positions`, none of which may be pruned.
    pub fn messages_in(&self, positions: Range<u64>) -> impl Iterator<Item = &Payload> {
        let mut next = positions.start;
        let batches = std::iter::from_fn(move || {
            let batch = (next < positions.end).then(|| self.batch_with(next))?;
            let from = std::mem::replace(&mut next, batch.end().min(positions.end));
            Some(&batch.messages[(from - batch.start) as usize..(next - batch.start) as usize])
        });
        batches.flatten()
    }

    /// A hash that differs if any message at these `positions` does. None may be pruned.
    pub fn digest(&self, positions: Range<u64>) -> Hash {
        let roots = subtrees(positions.start, positions.end).map(|subtree| self.root_of(subtree).0);
        Hash::of(&[Vec::from_iter(roots).as_flattened()])
    }

    fn batch_with(&self, position: u64) -> &Batch {
        if position >= self.last.start {
            return &self.last;
        }
        let found = self.batches.binary_search_by(|batch| batch.start.cmp(&position));
        &self.batches[found.unwrap_or_else(|later| later - 1)]
    }

    /// A subtree that is still needed but ends among the pruned messages is always one of the
    /// pruned tree's own: the one for the last set bit of its end.
    fn root_of(&self, subtree: Subtree) -> Hash {
        if subtree.end > self.pruned() {
            self.batch_with(subtree.end - 1).root_of(subtree)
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
