//! What the thread that records a cut spends on hashes and on the certified state's records.

use std::cell::RefCell;
use std::time::Duration;

use certified::{Draft, Forest, Source};
use table::{Batch, Hashing, RowHashes};

use crate::timings::timed;

thread_local! {
    /// It is kept apart from the world, which some scenarios clone. Only the times are of use.
    static RECORDER: RefCell<(RowHashes, Forest)> = RefCell::new((RowHashes::new(Hashing::Blake3), Forest::default()));
}

/// The time to hash a cut's rows up to their root, and the time to bring the trees of records up to date.
pub fn record(batches: Vec<Batch>, sources: &[Source]) -> [Duration; 2] {
    RECORDER.with_borrow_mut(|(hashes, forest)| {
        let mut drafting = Duration::ZERO;
        let mut add = |rows: table::EncodedRows, differs: &[bool]| {
            let mut draft = Draft::default();
            let (added, took) = timed(|| {
                let mut news = rows.iter().zip(differs).filter(|it| *it.1);
                news.try_for_each(|(it, _)| draft.add(sources, it.0, it.1, it.2))
            });
            drafting += took;
            forest.add(draft);
            added
        };
        let (_, hashing) = timed(|| {
            for batch in batches {
                batch.hash(hashes, &mut add).expect("a live state's rows can be read");
            }
            hashes.root([0; 32])
        });
        let (_, updating) = timed(|| forest.update(sources.len()));
        [hashing - drafting, drafting + updating]
    })
}
