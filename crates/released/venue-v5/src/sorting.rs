//! Sorting a phase's work by account or market, which is mostly serial.

/// A shorter list is quicker to sort by comparing.
const RADIX_FROM: usize = 96;

/// A stable sort.
pub fn sort_by_number<T, K: radsort::Key + Ord>(items: &mut [T], key: impl Fn(&T) -> K) {
    if items.len() < RADIX_FROM {
        items.sort_by_key(key);
    } else if !items.is_sorted_by_key(&key) {
        radsort::sort_by_key(items, key);
    }
}
