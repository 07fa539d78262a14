//! Finds the pages that may hold a request, with one trip to memory.
//!
//! It keeps part of a request's hash and not the request, so the page has the last word. Its hash
//! is keyed, and differs between replicas.

use std::hash::BuildHasher;

use foldhash::HashMap;
use slab::Slab;

use super::shard::{Shard, Slot};
use super::{Digest, PageId};

/// It is in this many parts, so that growing it never pauses a block.
const SHARDS: usize = 256;

/// A clone is empty, and is filled again if it ever executes.
pub(super) struct Index {
    shards: Vec<Shard>,
    /// Each page with its count of requests, by a short number, and the reverse.
    pages: Slab<(PageId, usize)>,
    numbers: HashMap<PageId, u32>,
    hasher: foldhash::quality::RandomState,
}

impl Default for Index {
    fn default() -> Self {
        let (pages, numbers, hasher) = Default::default();
        Self { shards: vec![Shard::default(); SHARDS], pages, numbers, hasher }
    }
}

impl Clone for Index {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Index {
    /// Indexes pages, given the requests in each. It fills one shard at a time, in the cache.
    pub fn of(pages: impl Iterator<Item = (PageId, impl Iterator<Item = Digest>)>) -> Self {
        let (mut index, mut slots) = (Self::default(), vec![vec![]; SHARDS]);
        for (id, requests) in pages {
            let page = index.number_of(id);
            for request in requests {
                let (shard, tag) = index.locate(&request);
                slots[shard].push(Slot { tag, page });
                index.pages[page as usize].1 += 1;
            }
        }
        index.shards = slots.iter().map(|slots| Shard::of(slots)).collect();
        index
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    pub fn insert(&mut self, request: &Digest, id: PageId) {
        let (page, (shard, tag)) = (self.number_of(id), self.locate(request));
        self.shards[shard].insert(Slot { tag, page });
        self.pages[page as usize].1 += 1;
    }

    fn number_of(&mut self, id: PageId) -> u32 {
        *self.numbers.entry(id).or_insert_with(|| self.pages.insert((id, 0)) as u32)
    }

    /// How many requests a page holds.
    pub fn count(&self, id: PageId) -> usize {
        self.pages[self.numbers[&id] as usize].1
    }

    /// Every page that holds `request`, and very rarely another.
    #[inline]
    pub fn candidates(&self, request: &Digest) -> impl Iterator<Item = PageId> {
        let (shard, tag) = self.locate(request);
        self.shards[shard].pages(tag).map(|page| self.pages[page as usize].0)
    }

    /// Starts fetching `request`'s place from memory.
    #[inline]
    pub fn warm(&self, request: &Digest) {
        let (shard, tag) = self.locate(request);
        self.shards[shard].warm(tag);
    }

    /// Forgets a page, given all the `requests` in it.
    pub fn remove(&mut self, id: PageId, requests: impl Iterator<Item = Digest>) {
        let page = self.numbers.remove(&id).expect("every page is in the index");
        self.pages.remove(page as usize);
        let places: Vec<_> = requests.map(|request| self.locate(&request)).collect();
        places.iter().for_each(|&(shard, tag)| self.shards[shard].warm(tag));
        places.iter().for_each(|&(shard, tag)| self.shards[shard].remove(Slot { tag, page }));
    }

    fn locate(&self, request: &Digest) -> (usize, u32) {
        let hash = self.hasher.hash_one(u128::from_le_bytes(*request));
        (hash as usize % SHARDS, (hash >> 32) as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_with_one_tag_are_found_and_forgotten_apart() {
        let (mut index, mut seen) = (Index::default(), HashMap::default());
        let mut requests = (0u128..).map(u128::to_le_bytes);
        let twins = requests.find_map(|it| Some((seen.insert(index.locate(&it), it)?, it)));
        let (first, second) = twins.unwrap();
        index.insert(&first, (1, 7));
        index.insert(&second, (2, 7));
        assert_eq!(index.candidates(&first).count(), 2);
        assert_eq!(index.count((1, 7)), 1);
        index.remove((1, 7), [first].into_iter());
        assert_eq!(Vec::from_iter(index.candidates(&second)), [(2, 7)]);
    }
}
