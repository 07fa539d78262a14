//! Follows a chain's final blocks, and keeps the logs that its filters match.
//!
//! It takes the node's word only for which block is final. Every other block is reached from that one by
//! parents' hashes, and its logs come from receipts that match its header. That takes a call for each
//! block, so blocks that it has yet to check are first searched in the node's index.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use alloy_primitives::{B256, Log};
use serde::{Deserialize, Serialize};

use crate::{Error, Filter, Head, Node, Result};

/// The hash of each block whose number is a multiple of this is kept for good.
const LANDMARK: u64 = 256;
/// How many headers [`Follower::head`] reads before it gives its caller a turn.
const STEPS_MAX: u64 = 4 * LANDMARK;
const HEADS_MAX: usize = 4 * STEPS_MAX as usize;
/// The same for the ranges of [`Follower::search`].
const SEARCHES_MAX: usize = 32;

pub struct Follower {
    node: Node,
    progress: Progress,
    is_wanted: Arc<dyn Fn(&Log) -> bool + Send + Sync>,
    /// Hashes of final blocks.
    hashes: BTreeMap<u64, B256>,
    heads: HashMap<B256, Head>,
    /// Blocks that were not final when they were read, with their logs.
    recent: HashMap<B256, (Head, Vec<Log>)>,
    /// The logs of those that led to the latest block.
    tail: BTreeMap<u64, Vec<Log>>,
}

/// What a follower can be restarted from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    start: u64,
    filters: Vec<Filter>,
    finalized: Option<(u64, B256)>,
    logs: BTreeMap<u64, Vec<Log>>,
    /// Oldest first.
    gaps: Vec<Gap>,
}

/// Final blocks that have yet to be checked, from the last one down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Gap {
    first: u64,
    last: u64,
    last_hash: B256,
    /// The hash that the first one's parent had when that was final.
    parent: Option<B256>,
    /// The index has been searched for the blocks from this one on.
    searched: u64,
}

impl Gap {
    fn last_unsearched(&self) -> Option<u64> {
        self.searched.checked_sub(1).map(|it| it.min(self.last)).filter(|it| *it >= self.first)
    }
}

impl Follower {
    /// It keeps no logs from before the block `start`.
    pub fn new(node: Node, start: u64, filters: Vec<Filter>) -> Self {
        let (finalized, logs, gaps, hashes, heads, recent, tail) = Default::default();
        let progress = Progress { start, filters, finalized, logs, gaps };
        Self { node, progress, is_wanted: Arc::new(|_| true), hashes, heads, recent, tail }
    }

    /// Narrows its filters by what a node cannot search for.
    pub fn keeping(self, is_wanted: impl Fn(&Log) -> bool + Send + Sync + 'static) -> Self {
        Self { is_wanted: Arc::new(is_wanted), ..self }
    }

    pub fn progress(&self) -> &Progress {
        &self.progress
    }

    /// Goes on from `saved`, unless that followed other logs.
    pub fn resume(&mut self, saved: Progress) {
        if (saved.start, &saved.filters) == (self.progress.start, &self.progress.filters) {
            self.hashes = saved.finalized.into_iter().collect();
            self.progress = saved;
        }
    }

    /// Learns the last final block, which it returns. If the node goes back, so does this: its earlier word
    /// may have been the wrong one.
    pub fn advance(&mut self) -> Result<Head> {
        let head = self.node.finalized()?;
        let (last, last_hash) = (head.number, head.hash());
        if self.progress.finalized.is_some_and(|it| last <= it.0) {
            let known = match self.head(last) {
                Err(error @ (Error::Unreachable(_) | Error::Busy(_))) => return Err(error),
                known => known.ok().flatten(),
            };
            self.cut_back(last, last_hash);
            return if known.is_some_and(|it| it == head) {
                Ok(head)
            } else {
                Err(self.start_again(last))
            };
        }
        self.extend(last, last_hash);
        self.note(&head);
        self.check(0)?;
        self.recent.retain(|_, it| it.0.number > last);
        Ok(head)
    }

    /// Reads the blocks that follow the last final one, and returns the latest.
    pub fn read_tail(&mut self) -> Result<Head> {
        let none = || Error::Lacks("it has named no final block".into());
        let (number, hash) = self.progress.finalized.ok_or_else(none)?;
        let (latest, mut tail) = (self.node.latest()?, BTreeMap::new());
        self.heads.insert(latest.hash(), latest.clone());
        let mut next = latest.hash();
        for block in (number + 1..=latest.number).rev() {
            // One low answer would otherwise have this read the whole chain.
            let is_far = latest.number - block == LANDMARK;
            if is_far && self.node.finalized()?.number >= block {
                return Err(Error::Lacks(format!(
                    "it named an old block, {number}, as the last final one"
                )));
            }
            let (head, logs) = self.block(next)?;
            tail.insert(block, logs.clone());
            next = head.parent_hash;
            self.recent.insert(head.hash(), (head, logs));
        }
        if next != hash {
            return Err(Error::Lacks(format!("its latest block does not follow block {number}")));
        }
        self.tail = tail;
        Ok(latest)
    }

    /// Checks the newest unchecked blocks, and reads at most `count` of them from the node.
    pub fn check(&mut self, mut count: u64) -> Result<()> {
        while let Some(gap) = self.progress.gaps.last().copied() {
            if !self.recent.contains_key(&gap.last_hash) {
                let Some(left) = count.checked_sub(1) else { break };
                count = left;
            }
            let (head, logs) = self.block(gap.last_hash)?;
            self.progress.gaps.pop();
            if gap.first < gap.last {
                let (last, last_hash) = (gap.last - 1, head.parent_hash);
                self.progress.gaps.push(Gap { last, last_hash, ..gap });
            } else if gap.parent.is_some_and(|it| it != head.parent_hash) {
                return Err(self.start_again(gap.first - 1));
            }
            match logs[..] {
                [] => self.progress.logs.remove(&gap.last),
                _ => self.progress.logs.insert(gap.last, logs),
            };
            self.note(&head);
        }
        Ok(())
    }

    /// Searches the node's index for the newest blocks that are neither checked nor searched.
    pub fn search(&mut self) -> Result<()> {
        let Progress { filters, logs, gaps, .. } = &mut self.progress;
        for _ in 0..SEARCHES_MAX {
            let next = gaps.iter_mut().rev().find_map(|it| Some((it.last_unsearched()?, it)));
            let Some((last, gap)) = next else { break };
            let first = gap.first.max(last.saturating_sub(self.node.span() - 1));
            let found = filters.iter().map(|it| self.node.search(it, first, last));
            let found = found.collect::<Result<Vec<_>>>()?.into_iter().flatten();
            for (block, log) in found.filter(|it| (self.is_wanted)(&it.1)) {
                logs.entry(block).or_default().push(log);
            }
            gap.searched = first;
        }
        Ok(())
    }

    /// Whether every final block has been searched or checked.
    pub fn has_searched_all(&self) -> bool {
        self.progress.gaps.iter().all(|it| it.last_unsearched().is_none())
    }

    /// How many final blocks have yet to be checked. With none, no log is missing.
    pub fn unchecked(&self) -> u64 {
        self.progress.gaps.iter().map(|it| it.last - it.first + 1).sum()
    }

    /// The logs up to the block `last`, with their blocks' numbers. Those of each filter are in order.
    pub fn logs(&self, last: u64) -> impl Iterator<Item = (u64, &Log)> {
        let tail = self.tail.range(self.progress.finalized.map_or(0, |it| it.0 + 1)..);
        let blocks = self.progress.logs.iter().chain(tail).take_while(move |it| *it.0 <= last);
        blocks.flat_map(|(block, logs)| logs.iter().map(|it| (*block, it)))
    }

    /// A final block. `None` if it is so far back that this call has only got nearer to it.
    pub fn head(&mut self, number: u64) -> Result<Option<Head>> {
        for _ in 0..=STEPS_MAX {
            let none = || Error::Lacks(format!("it has not finalized block {number}"));
            let (_, &hash) = self.hashes.range(number..).next().ok_or_else(none)?;
            let head = self.header(hash)?;
            self.note(&head);
            if head.number == number {
                return Ok(Some(head));
            }
        }
        Ok(None)
    }

    fn header(&self, hash: B256) -> Result<Head> {
        self.heads.get(&hash).cloned().map_or_else(|| self.node.head_with(hash), Ok)
    }

    fn block(&self, hash: B256) -> Result<(Head, Vec<Log>)> {
        if let Some(block) = self.recent.get(&hash) {
            return Ok(block.clone());
        }
        let head = self.header(hash)?;
        let mut logs = self.node.logs(&head, &self.progress.filters)?;
        logs.retain(&*self.is_wanted);
        Ok((head, logs))
    }

    /// `head` is final.
    fn note(&mut self, head: &Head) {
        if self.heads.len() >= HEADS_MAX {
            let last = self.progress.finalized.map(|it| it.0);
            self.hashes.retain(|it, _| it.is_multiple_of(LANDMARK) || Some(*it) == last);
            self.heads.clear();
        }
        self.hashes.insert(head.number, head.hash());
        self.hashes.extend(head.number.checked_sub(1).map(|it| (it, head.parent_hash)));
        self.heads.insert(head.hash(), head.clone());
    }

    fn extend(&mut self, last: u64, last_hash: B256) {
        let old = self.progress.finalized.replace((last, last_hash));
        let old = old.filter(|it| it.0 >= self.progress.start);
        let (first, parent) = (old.map_or(self.progress.start, |it| it.0 + 1), old.map(|it| it.1));
        if first <= last {
            self.progress.gaps.push(Gap { first, last, last_hash, parent, searched: last + 1 });
        }
        self.hashes.insert(last, last_hash);
    }

    fn cut_back(&mut self, last: u64, last_hash: B256) {
        let Progress { finalized, logs, gaps, .. } = &mut self.progress;
        *finalized = Some((last, last_hash));
        logs.split_off(&(last + 1));
        self.hashes.split_off(&(last + 1));
        gaps.retain(|it| it.first <= last);
        if let Some(gap) = gaps.last_mut().filter(|it| it.last > last) {
            *gap = Gap { last, last_hash, ..*gap };
        }
    }

    /// Forgets all but the last final block.
    fn start_again(&mut self, replaced: u64) -> Error {
        let Progress { start, filters, finalized, .. } = self.progress.clone();
        let is_wanted = self.is_wanted.clone();
        *self = Self { is_wanted, ..Self::new(self.node.clone(), start, filters) };
        finalized.into_iter().for_each(|(last, hash)| self.extend(last, hash));
        Error::Replaced(replaced)
    }
}
