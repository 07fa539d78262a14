//! Many seeds, spread over threads.

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::thread;

use parking_lot::Mutex;
use serde::Serialize;

use crate::{Outcome, run};

/// The sum of many seeds.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Summary {
    pub seeds: u64,
    pub simulated_seconds: u64,
    pub counts: BTreeMap<String, u64>,
    /// What went wrong, by seed.
    pub failures: BTreeMap<u64, String>,
}

/// Runs `seeds`, showing each outcome to `carry_on`. Once it returns false, no more are begun.
/// Logs go to the caller's subscriber.
pub fn run_many(
    seeds: impl Iterator<Item = u64> + Send,
    threads: usize,
    mut carry_on: impl FnMut(&Outcome) -> bool,
) -> Summary {
    let waiting = Mutex::new(Some(seeds));
    let next_seed = || waiting.lock().as_mut()?.next();
    let (sender, outcomes) = mpsc::channel();
    let (mut summary, mut simulated_millis) = (Summary::default(), 0);
    thread::scope(|scope| {
        for sender in vec![sender; threads.max(1)] {
            let logs = tracing::dispatcher::get_default(Clone::clone);
            scope.spawn(move || {
                let _logging = tracing::dispatcher::set_default(&logs);
                std::iter::from_fn(next_seed).try_for_each(|seed| sender.send(run(seed)))
            });
        }
        for outcome in outcomes {
            if !carry_on(&outcome) {
                *waiting.lock() = None;
            }
            summary.seeds += 1;
            simulated_millis += outcome.simulated_millis;
            summary.failures.extend(outcome.failure.map(|failure| (outcome.seed, failure)));
            for (what, count) in outcome.counts {
                *summary.counts.entry(what).or_default() += count;
            }
        }
    });
    Summary { simulated_seconds: simulated_millis / 1_000, ..summary }
}
