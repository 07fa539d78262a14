//! The height at which a block runs, whatever its leader asks for.

use tidewater_ledger::CheckedBlock;

use super::*;

/// The heights of blocks that are stamped so many milliseconds after the last raise, and each ask for `asked`.
fn heights(version: Version, asked: u64, stamps: &[u64]) -> Vec<u64> {
    let (_, mut home) = pair();
    home.version = version;
    home.wait(Span::millis(100));
    home.commit(vec![], vec![]);
    let mut run = |millis: &u64| {
        restart(&mut home);
        let (stamp, height) = (home.now.stamp.after(Span::millis(*millis)), Height(asked));
        let block = CheckedBlock { version, stamp, height, ..Default::default() };
        home.ledger.apply(home.ledger.last().number + 1, 1, &block);
        home.ledger.last().height.0
    };
    stamps.iter().map(&mut run).collect()
}

#[test]
fn a_block_raises_the_height_by_one_and_only_a_pace_after_the_last_raise() {
    let stamps = [99, 100, 199, 3_600_000, 3_600_000, 5];
    assert_eq!(heights(Version::V6, 30_000_000, &stamps), [1, 2, 2, 3, 3, 3]);
    assert_eq!(heights(Version::V6, 1, &stamps), [1; 6]);
}

#[test]
fn a_released_log_replays_at_the_heights_that_it_has() {
    assert_eq!(heights(Version::V5, 30_000_000, &[99]), [30_000_000]);
}
