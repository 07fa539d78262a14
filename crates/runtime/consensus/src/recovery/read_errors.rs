//! Gives a file that cannot be read every chance, until the group is known to do without it.
//!
//! The error may pass, and on shared storage all five may have it at once. So the store sets nothing
//! aside until the replica has a floor, and meanwhile counts as a lost disk.

use std::io;
use std::time::Duration;

use store::Store;
use tokio::time::{Instant, sleep};

/// The pause between two readings of the folder is this, or `GAP_TIMES` as long as the last took.
const GAP: Duration = Duration::from_secs(1);
const GAP_TIMES: u32 = 4;

#[derive(Debug, thiserror::Error)]
#[error("the folder can be read again")]
pub(crate) struct Passed;

impl Passed {
    pub fn caused(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|cause| cause.is::<Self>())
    }
}

/// Waits for `floor`, but fails with [`Passed`] if the folder should be opened again instead.
pub(crate) async fn unless_passed<T>(
    store: &Store,
    floor: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let passed = async {
        let mut took = Duration::ZERO;
        loop {
            sleep(GAP.max(GAP_TIMES * took)).await;
            let began = Instant::now();
            if store.has_read_error_passed().await {
                return;
            }
            took = began.elapsed();
        }
    };
    let floor = tokio::select! {
        biased;
        floor = floor => Some(floor?),
        () = passed, if store.is_repair_postponed() => None,
    };
    match floor {
        Some(floor) if !store.has_read_error_passed().await => Ok(floor),
        _ => Err(io::Error::other(Passed)),
    }
}
