//! Finds the pages that may hold a request, with one trip to memory.
//!
//! It keeps part of a request's hash and not the request, so the page has the last word. Its hash
//! is keyed, and differs between replicas.

use std::hash::BuildHasher;

use foldhash::HashMap;
use slab::Slab;
use table::in_parallel;

use super::shard::{Shard, Slot};
use super::{Digest, PageId};

/// It is in this many parts, so that growing it never pauses a block.
const SHARDS: usize = 256;
/// A restart in a crash waits for millions of requests to be indexed, so several threads share them.
const THREADS_MAX: usize = 4;
const PAGES_PER_THREAD_MIN: usize = 256;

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
    pub fn of(pages: impl Iterator<Item = (PageId, impl Iterator<Item = Digest> + Send)>) -> Self {
        let mut index = Self::default();
        let mut pages = Vec::from_iter(pages.map(|(id, requests)| (index.number_of(id), requests)));
        let share = pages.len().div_ceil(THREADS_MAX).max(PAGES_PER_THREAD_MIN);
        let found = in_parallel(pages.chunks_mut(share), |pages| {
            let (mut slots, mut counts) = (vec![vec![]; SHARDS], vec![]);
            for (page, requests) in pages {
                let places = requests.map(|request| index.locate(&request));
                let added = places.map(|(shard, tag)| slots[shard].push(Slot { tag, page: *page }));
                counts.push((*page, added.count()));
            }
            (slots, counts)
        });
        for &(page, count) in found.iter().flat_map(|(_, counts)| counts) {
            index.pages[page as usize].1 = count;
        }
        let share = SHARDS.div_ceil(found.len().max(1));
        in_parallel(index.shards.chunks_mut(share).zip((0..).step_by(share)), |(shards, first)| {
            for (shard, number) in shards.iter_mut().zip(first..) {
                let slots = Vec::from_iter(found.iter().map(|(slots, _)| &slots[number][..]));
                *shard = Shard::of(&slots.concat());
            }
        });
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
    pub fn candidates(&self, request: &Digest) -> impl Iterator<Item = PageId> {
        let (shard, tag) = self.locate(request);
        self.shards[shard].pages(tag).map(|page| self.pages[page as usize].0)
    }

    /// Starts fetching `request`'s place from memory.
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
    fn an_index_that_several_threads_built_has_every_request_and_count() {
        let requests =
            |page: u32| (0..page % 7).map(move |it| u128::from(8 * page + it).to_le_bytes());
        let id = |page: u32| (page.into(), 0);
        for pages in [0, 5, 3 * PAGES_PER_THREAD_MIN as u32 - 1, 5_000] {
            let index = Index::of((0..pages).map(|page| (id(page), requests(page))));
            for page in 0..pages {
                assert_eq!(index.count(id(page)), requests(page).count());
                assert!(requests(page).all(|it| index.candidates(&it).any(|it| it == id(page))));
            }
        }
    }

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
