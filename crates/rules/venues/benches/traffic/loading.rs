//! A restart at the size of `worst-day`, from cuts that are in memory. Times are by the clock.

use std::time::Instant;

use ledger::{CUTS_KEPT, Rules};
use table::{Changes, Contents, Hashing, Part, RowHashes};
use tidewater_venues::Versioned;
use wire::{Version, decode, encode};

use crate::scenarios::{CALM, WORST_CRASH, WORST_DAY};
use crate::world::World;

/// The blocks of traffic between two cuts.
const BLOCKS: usize = 250;

pub fn run(scale: f64, version: Version) {
    let mut world = World::load(WORST_DAY, scale, version);
    let cuts = Vec::from_iter((0..CUTS_KEPT).map(|number| {
        (0..BLOCKS).for_each(|_| _ = world.busy_block(WORST_CRASH, CALM));
        cut(&mut world.venue, Part { number, of: CUTS_KEPT })
    }));
    let shell = encode(&table::shell(&mut world.venue, Versioned::tables));
    let megabytes = cuts.iter().map(|(_, rows)| rows.len()).sum::<usize>() >> 20;
    for _ in 0..3 {
        let mut clock = Instant::now();
        let mut lap = || std::mem::replace(&mut clock, Instant::now()).elapsed();
        let mut venue = decode::<Versioned>(&shell).expect("a sound shell");
        let mut rows = Vec::from_iter(cuts.iter().map(|(_, rows)| rows.as_slice()));
        let saved = cuts.iter().map(|(contents, _)| contents).zip(&mut rows).collect();
        table::load(venue.tables(), Hashing::Blake3, saved, |_| Ok(())).expect("sound cuts");
        let rows = lap();
        venue.reindex().expect("a sound state");
        let indexes = lap();
        venue.prepare();
        let alarms = lap();
        world.venue = venue;
        let block = world.busy_block(WORST_CRASH, CALM);
        println!(
            "{megabytes} MB: rows {rows:.2?}, indexes {indexes:.2?}, alarms {alarms:.2?}, first block {block:.2?}"
        );
    }
}

fn cut(venue: &mut Versioned, part: Part) -> (Contents, Vec<u8>) {
    let ((mut changes, contents), mut rows) = (Changes::begin(venue.tables(), part), vec![]);
    let batch = changes.step(venue.tables(), usize::MAX);
    batch.store(&mut RowHashes::default(), &mut rows).expect("writing to memory cannot fail");
    (contents, rows)
}
