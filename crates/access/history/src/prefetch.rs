//! Overlaps the waits for memory of many lookups, which are most of the time that a batch takes.

/// How many items to prefetch for at once. Their cache lines and pages must last until they are used.
pub(crate) const WINDOW: usize = 128;

/// Makes these lookups only to fill the cache. In a loop so short, the processor runs several at once.
pub(crate) fn prefetch<T>(lookups: impl Iterator<Item = T>) {
    lookups.for_each(|found| _ = std::hint::black_box(found));
}
