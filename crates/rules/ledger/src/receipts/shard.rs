//! A multimap from tags to pages, whose buckets are one line of memory each.
//!
//! A general hash table reads two lines for a key, and cannot be asked to fetch them ahead.

const BUCKET_SLOTS: usize = 7;
/// It doubles past this many slots a bucket, while few buckets have overflowed.
const LOAD_MAX: usize = 5;

/// Tags must be spread evenly.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Slot {
    pub tag: u32,
    pub page: u32,
}

/// A slot is in the first bucket that had room, from its tag's own on.
#[derive(Clone)]
pub(super) struct Shard {
    buckets: Vec<Bucket>,
    len: usize,
}

#[derive(Clone, Default)]
#[repr(align(64))]
struct Bucket {
    slots: [Slot; BUCKET_SLOTS],
    len: u32,
    /// How many slots found it full, and are in later buckets.
    passed: u32,
}

impl Bucket {
    fn slots(&self) -> &[Slot] {
        &self.slots[..self.len as usize]
    }
}

impl Default for Shard {
    fn default() -> Self {
        Self::of(&[])
    }
}

impl Shard {
    pub fn of(slots: &[Slot]) -> Self {
        let buckets = (slots.len() / LOAD_MAX + 1).next_power_of_two();
        let mut shard = Self { buckets: vec![Bucket::default(); buckets], len: 0 };
        slots.iter().for_each(|slot| shard.insert(*slot));
        shard
    }

    /// The buckets that `tag` may be in, in order.
    fn probe(&self, tag: u32) -> impl Iterator<Item = usize> + use<> {
        let (home, count) = (tag as usize, self.buckets.len());
        (0..count).map(move |step| home.wrapping_add(step) & (count - 1))
    }

    /// A search often goes on to a second bucket.
    #[inline]
    pub fn warm(&self, tag: u32) {
        self.probe(tag).take(2).for_each(|place| table::prefetch(&self.buckets[place]));
    }

    #[inline]
    pub fn pages(&self, tag: u32) -> impl Iterator<Item = u32> {
        let (mut buckets, mut goes_on) = (self.probe(tag).map(|place| &self.buckets[place]), true);
        let searched = std::iter::from_fn(move || {
            goes_on.then(|| buckets.next())?.inspect(|bucket| goes_on = bucket.passed > 0)
        });
        searched.flat_map(Bucket::slots).filter(move |it| it.tag == tag).map(|it| it.page)
    }

    pub fn insert(&mut self, slot: Slot) {
        if self.len == LOAD_MAX * self.buckets.len() {
            *self = Self::of(&Vec::from_iter(self.buckets.iter().flat_map(Bucket::slots).copied()));
        }
        self.len += 1;
        for place in self.probe(slot.tag) {
            let bucket = &mut self.buckets[place];
            if let Some(free) = bucket.slots.get_mut(bucket.len as usize) {
                (*free, bucket.len) = (slot, bucket.len + 1);
                return;
            }
            bucket.passed += 1;
        }
    }

    /// `slot` must be there.
    pub fn remove(&mut self, slot: Slot) {
        self.len -= 1;
        for place in self.probe(slot.tag) {
            let bucket = &mut self.buckets[place];
            if let Some(found) = bucket.slots().iter().position(|it| *it == slot) {
                bucket.len -= 1;
                bucket.slots[found] = bucket.slots[bucket.len as usize];
                return;
            }
            bucket.passed -= 1;
        }
        unreachable!("every request is in the index");
    }
}

#[test]
fn slots_that_overflow_their_buckets_are_found_and_removed_as_it_grows() {
    let slot =
        |page: u32| Slot { tag: [7, u32::MAX, page.wrapping_mul(31)][page as usize % 3], page };
    let mut shard = Shard::default();
    (0..300).for_each(|page| shard.insert(slot(page)));
    (0..300).step_by(2).for_each(|page| shard.remove(slot(page)));
    (300..600).for_each(|page| shard.insert(slot(page)));
    for page in 0..600 {
        let found = shard.pages(slot(page).tag).filter(|it| *it == page).count();
        assert_eq!(found, usize::from(page >= 300 || page % 2 == 1), "page {page}");
    }
    (1..300).step_by(2).chain(300..600).for_each(|page| shard.remove(slot(page)));
    assert!(shard.buckets.iter().all(|bucket| (bucket.len, bucket.passed) == (0, 0)));
}
