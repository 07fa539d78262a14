//! Cutting a list of work into shards.

use std::ops::Range;

/// At most `shards` runs that cover `items`, whose steps add up to `total`. None is empty.
pub(crate) fn evenly<T>(
    items: &[T],
    shards: usize,
    total: usize,
    steps: impl Fn(&T) -> usize,
    joined: impl Fn(&T, &T) -> bool,
) -> Vec<Range<usize>> {
    let mut runs = Vec::with_capacity(shards);
    let (mut start, mut end, mut taken, mut left) = (0, 0, 0, total);
    for group in items.chunk_by(joined) {
        let to_come = shards - runs.len();
        if to_come <= 1 {
            break;
        }
        let group_steps: usize = group.iter().map(&steps).sum();
        // A run ends on whichever side of this group is nearer to its share.
        if end > start && (2 * taken + group_steps) * to_come > 2 * left {
            runs.push(start..end);
            (start, left, taken) = (end, left - taken, 0);
        }
        end += group.len();
        taken += group_steps;
    }
    runs.extend((start < items.len()).then_some(start..items.len()));
    runs
}

#[test]
fn a_heavy_group_gets_a_run_of_its_own_and_the_rest_share_evenly() {
    let split = |items: &[u8], shards| evenly(items, shards, items.len(), |_| 1, |a, b| a == b);
    assert_eq!(split(&[0, 1, 1, 1, 1, 1, 1, 2, 3, 4, 5], 4), [0..1, 1..7, 7..9, 9..11]);
    assert_eq!(split(&[0, 1, 2, 3, 4, 5], 3), [0..2, 2..4, 4..6]);
    assert_eq!(split(&[0, 1], 7), [0..1, 1..2]);
    assert_eq!(split(&[], 2), []);
}
