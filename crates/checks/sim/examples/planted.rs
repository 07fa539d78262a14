//! Shows that the simulator can fail: plants one bug at a time, and runs seeds until one catches it.
//!
//! `cargo run -p tidewater-sim --features planted-bugs --example planted`

use std::collections::BTreeMap;
use std::env;
use std::process::{Command, ExitCode};

use planted::Bug;
use tidewater_sim::{run, run_many};

const BUGS: [Bug; 4] =
    [Bug::NoRejoinRule, Bug::SignBeforeCommit, Bug::NoSync, Bug::HeightsBurstAfterStall];
const SEEDS_MAX: u64 = 5_000;

fn main() -> std::io::Result<ExitCode> {
    // A bug is planted for a whole process, so each hunt is a child of this one.
    if BUGS.iter().any(|bug| bug.planted()) {
        hunt();
        return Ok(ExitCode::SUCCESS);
    }
    let mut all_caught = true;
    for bug in BUGS {
        let hunted = Command::new(env::current_exe()?)
            .env("TIDEWATER_PLANT", format!("{bug:?}"))
            .output()?;
        let found = String::from_utf8_lossy(&hunted.stdout);
        let caught = found.split_once(' ').and_then(|(seed, why)| Some((seed.parse().ok()?, why)));
        match caught.map(|(seed, why)| (seed, why, run(seed).failure)) {
            Some((seed, why, None)) => {
                println!("{bug:?}: caught by seed {seed}, {why}");
                continue;
            }
            Some((seed, _, Some(why))) => {
                println!("{bug:?}: seed {seed} fails without the bug too, {why}")
            }
            None => println!("{bug:?}: MISSED by {SEEDS_MAX} seeds"),
        }
        all_caught = false;
    }
    Ok(if all_caught { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Prints the first seed in which the audit finds a broken promise. Merely getting stuck does not count.
fn hunt() {
    let mut broken = BTreeMap::new();
    run_many(0..SEEDS_MAX, host::Host::real().threads.parallelism(), |outcome| {
        broken.extend(outcome.broken_promise().map(|why| (outcome.seed, why.to_owned())));
        broken.is_empty()
    });
    if let Some((seed, why)) = broken.first_key_value() {
        print!("{seed} {why}");
    }
}
