//! Lets a fuzzer reach the readers of record files and of peers' notes.

use std::io;

use host::simulated::World;

use super::segment::{self, MAGIC};
use super::shelf::{Bookmark, Shelf};
use crate::peers::Note;

const LAST: u64 = 3;

/// Reads `bytes` as a note, and as a file of records that should end at block 3.
pub fn read_all(bytes: &[u8]) {
    drop(wire::decode::<Note>(bytes));
    let open = || -> io::Result<Shelf> {
        let folder =
            World::stepped(1).machine("replica").start().disk.folder("records".as_ref())?;
        folder.replace(&segment::name(0), bytes)?;
        Shelf::open(folder, u64::MAX, LAST)
    };
    let contents = open().expect("damaged records are dropped").contents();
    let mut bookmark = Bookmark::new(0);
    let mut reads = std::iter::repeat_with(|| {
        bookmark.after >= LAST || contents.read(&mut bookmark, 20).is_err()
    });
    assert!(
        reads.by_ref().take(bytes.len() + 1).any(|ended| ended),
        "a reader goes round in circles"
    );
}

/// Sound inputs to start from.
pub fn examples() -> Vec<Vec<u8>> {
    let mut file = MAGIC.to_vec();
    for number in 1..=LAST + 1 {
        segment::put(&mut file, number, b"a record, a record, and a record");
    }
    vec![file, wire::encode(&Note::AskClock { term: 1, asked_at: 2, stamp: None })]
}
