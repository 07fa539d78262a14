//! Times the history as it grows: storing fills, reading pages, and writing a statement.
//!
//! `cargo bench -p tidewater-history -- [MILLIONS OF FILLS]`. There are 180,000 traders, and one
//! of them has a third of the fills. A batch is a quarter of a second at 40,000 fills a second.

use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_history::{Filter, History, Kind, Paging, Period, Writer};
use wire::*;

#[path = "../tests/history/fixture.rs"]
#[allow(dead_code)]
mod fixture;

const TRADERS: u32 = 180_000;
const FILLS_PER_BLOCK: u64 = 100;
const BLOCKS_PER_BATCH: u64 = 100;
const BATCHES_PER_MILLION: u64 = 1_000_000 / FILLS_PER_BLOCK / BLOCKS_PER_BATCH;

fn trader(number: u32) -> Key {
    Key(Hash::of(&[&number.to_le_bytes()]).0)
}

fn main() {
    let millions = std::env::args().find_map(|arg| arg.parse().ok()).unwrap_or(5);
    let folder = tempfile::tempdir().unwrap();
    let mut writer = Writer::open(folder.path(), &fixture::deployment(1)).unwrap();
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut number = 0;
    for million in 1..=millions {
        let (mut storing, written) = (Duration::ZERO, bytes_written());
        for _ in 0..BATCHES_PER_MILLION {
            let batch: Vec<_> = (number + 1..=number + BLOCKS_PER_BATCH)
                .map(|number| block(number, &mut random))
                .collect();
            number += BLOCKS_PER_BATCH;
            storing += timed(|| writer.store(&batch).unwrap());
        }
        let size = folder.path().join("history.sqlite").metadata().unwrap().len();
        println!(
            "million {million}: {:.0} fills/s, {} bytes written a fill, {} MB on disk",
            1e6 / storing.as_secs_f64(),
            (bytes_written() - written) / 1_000_000,
            size / 1_000_000
        );
    }
    time_reads(&writer.history());
}

fn block(number: u64, random: &mut ChaCha8Rng) -> (LedgerId, Record) {
    let fills = (0..FILLS_PER_BLOCK).map(|_| {
        let who = if random.random_ratio(1, 3) { 0 } else { random.random_range(1..TRADERS) };
        fixture::fill(trader(who), "0", "0", "0")
    });
    fixture::block(number, fills.collect())
}

fn time_reads(history: &History) {
    for (name, account) in [("an ordinary trader", trader(1)), ("the busiest trader", trader(0))] {
        let page = |kind| {
            timed(|| {
                drop(
                    history
                        .account(account, Filter { kind, ..Filter::default() }, Paging::default())
                        .unwrap(),
                )
            })
        };
        let (any, rare) = (page(None), page(Some(Kind::Seizure)));
        let (mut pieces, mut lines) = (None, 0);
        let start = timed(|| pieces = history.statement(account, Period::default(), None).ok());
        let count = |piece: Vec<u8>| piece.iter().filter(|byte| **byte == b'\n').count();
        let statement = timed(|| lines = pieces.unwrap().map(Result::unwrap).map(count).sum());
        println!(
            "{name}: a page in {any:.1?}, of a rare kind in {rare:.1?}; {lines} statement lines in {statement:.1?}, the first after {start:.1?}"
        );
    }
}

fn timed(work: impl FnOnce()) -> Duration {
    let start = Instant::now();
    work();
    start.elapsed()
}

/// What this process has passed to `write`, as Linux counts it.
fn bytes_written() -> u64 {
    let counts = std::fs::read_to_string("/proc/self/io").unwrap_or_default();
    counts.lines().find_map(|line| line.strip_prefix("wchar: ")?.parse().ok()).unwrap_or(0)
}
