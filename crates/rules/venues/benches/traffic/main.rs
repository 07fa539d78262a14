//! The venue on generated traffic: how long its blocks, the ledger's frame and cuts take.
//!
//! `cargo bench -p tidewater-venues -- [tour|cascade|worst-day|ten-makers|falls|makers|mass-cancel] [SCALE] [v5|v6]`. The scale multiplies the
//! traders and the rates. Blocks are a millisecond apart, every price moves five times a second, and
//! a cut is made each second. Times are the thread's processor time, so that a busy machine adds
//! little to them. Builds with the same rules print the same digest of all events and results.
//!
//! `threads=N` gives the venue so many threads, and times are then by the clock. `ms=N` makes
//! blocks that long, as a leader does when execution is behind. The scenario `loading` times a restart.
//! `shards=N` divides every phase without threads, so that a profile shows what is serial.
//! `fine` makes ticks a hundredth as wide, so that a busy book has thousands of levels, as a dear market's has.
//! `v5` and `v6` run the rules of those versions. The scenario `activation` times the move from the one to the other.
//! `save=FILE` writes part of `worst-day`'s late crash, and `replay=FILE` times that again.

mod activation;
mod crowd;
mod falls;
mod frame;
mod loading;
mod makers;
mod recording;
mod replay;
mod scenarios;
mod timings;
mod world;

use std::sync::atomic::Ordering::Relaxed;

use wire::Version;

/// As in the product.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

fn main() -> Result<(), String> {
    let mut scenario: fn(f64, Version) = scenarios::tour;
    let (mut scale, mut version, mut saved, mut replayed) = (1.0, Version::CURRENT, None, None);
    for argument in std::env::args().skip(1).filter(|it| it != "--bench") {
        match (argument.as_str(), argument.parse()) {
            ("makers", _) => scenario = makers::run,
            ("mass-cancel", _) => scenario = makers::mass_cancel,
            ("tour", _) => scenario = scenarios::tour,
            ("cascade", _) => scenario = scenarios::cascade,
            ("worst-day", _) => scenario = scenarios::worst_day,
            ("ten-makers", _) => scenario = scenarios::ten_makers,
            ("falls", _) => scenario = falls::run,
            ("activation", _) => scenario = |scale, _| activation::run(scale),
            ("loading", _) => scenario = loading::run,
            ("fine", _) => crowd::TICK.store(100, Relaxed),
            ("v5", _) => version = Version::V5,
            ("v6", _) => version = Version::V6,
            (named, _) if let Some(count) = named.strip_prefix("threads=") => {
                let count =
                    count.parse().map_err(|_| format!("{count} is no number of threads"))?;
                timings::use_threads(count).map_err(|error| error.to_string())?;
            }
            (named, _) if let Some(count) = named.strip_prefix("shards=") => {
                let count = count.parse().map_err(|_| format!("{count} is no number of shards"))?;
                timings::use_shards(count).map_err(|error| error.to_string())?;
            }
            (named, _) if let Some(millis) = named.strip_prefix("ms=") => {
                let millis = millis.parse().ok().filter(|it| [1, 2, 4, 5, 10].contains(it));
                world::BLOCK_MILLIS.store(millis.ok_or("ms is 1, 2, 4, 5 or 10")?, Relaxed);
            }
            (named, _) if let Some(path) = named.strip_prefix("save=") => {
                saved = Some(path.to_owned())
            }
            (named, _) if let Some(path) = named.strip_prefix("replay=") => {
                replayed = Some(path.to_owned())
            }
            (_, Ok(number @ 0.001..=10.0)) => scale = number,
            _ => return Err(format!("{argument} is no scenario, and no scale from 0.001 to 10")),
        }
    }
    match (saved, replayed) {
        (Some(path), _) => {
            replay::save(&path, scale, version).map_err(|it| format!("{path}: {it}"))?
        }
        (_, Some(path)) => replay::run(&path).map_err(|it| format!("{path}: {it}"))?,
        (None, None) => scenario(scale, version),
    }
    Ok(())
}
