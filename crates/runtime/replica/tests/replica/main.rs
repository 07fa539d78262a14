//! Whole ledgers of five replicas on a simulated clock, network and disk, used as clients use them.

mod activation;
mod attestations;
mod batches;
mod clock;
mod commands;
mod crowds;
mod cutting;
mod disks;
mod exhaustion;
mod feeds;
mod group;
mod held;
mod imports;
mod lies;
mod links;
mod notebook;
mod observers;
mod operations;
mod overload;
mod past;
mod paths;
mod reads;
mod servers;
mod sessions;
mod sick;
mod slow;
mod snapshots;
mod stamps;
mod strangers;
mod summaries;

use std::time::Duration;

use wire::{LedgerId, SecretKey};

const VENUE: LedgerId = LedgerId::VENUE;
const HOME: LedgerId = LedgerId(1);

fn alice() -> SecretKey {
    SecretKey::from_phrase("alice")
}

/// A stream that any replica or gateway of `HOME` serves, and that brings something at each pace.
fn proofs() -> wire::stream::Request {
    let (lane, from) = (wire::URGENT_LANE, wire::Cursor::default());
    wire::stream::Request::Proofs { destination: VENUE, lane, from }
}

async fn pass(millis: u64) {
    tokio::time::sleep(Duration::from_millis(millis)).await;
}

/// Waits for `probe` to give something, for at most a minute of simulated time.
async fn until<T>(what: &str, mut probe: impl AsyncFnMut() -> Option<T>) -> T {
    for _ in 0..6_000 {
        match probe().await {
            Some(found) => return found,
            None => pass(10).await,
        }
    }
    panic!("gave up waiting until {what}");
}

/// Settings under which a few dozen commands bring a snapshot and a purge.
fn frequent_snapshots() -> tidewater_replica::Options {
    let mut options = tidewater_replica::Options::default();
    (options.snapshot_period, options.tuning.log_kept_bytes) = (wire::Span::millis(250), 8 << 10);
    options
}
