//! Sharing a statement's checks among threads, when a crash has put many messages in flight.

use wire::Payload;

/// Hashing this many messages takes several times as long as starting a thread.
const MESSAGES_MIN: usize = 2_000;

/// Does each of `jobs`, at the same time if there are enough messages in their `lanes`.
pub fn map<'a, J: Send, T: Send>(
    lanes: impl IntoIterator<Item = &'a Vec<Payload>>,
    jobs: impl Iterator<Item = J>,
    work: impl Fn(J) -> T + Sync,
) -> Vec<T> {
    match lanes.into_iter().map(Vec::len).sum() {
        ..MESSAGES_MIN => jobs.map(work).collect(),
        _ => table::in_parallel(jobs, work),
    }
}
