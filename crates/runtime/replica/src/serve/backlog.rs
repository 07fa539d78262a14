//! Notices calls that wait in their connection, because this replica reads more slowly than they come.
//!
//! The leader's queues cannot see that wait. Left alone it outgrows the orders' deadlines, and every
//! block then fills with orders that have expired.

use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use host::shedding::WAIT_MAX;
use tokio::task::coop::has_budget_remaining;
use tokio::time::Instant;

pub struct Backlog {
    /// When the reader last had to wait for the caller. No unread call is older.
    empty_at: Instant,
    is_standing: bool,
}

impl Default for Backlog {
    fn default() -> Self {
        Self { empty_at: Instant::now(), is_standing: false }
    }
}

impl Backlog {
    /// Awaits a `read` of the connection, and notes whether anything was waiting there.
    pub async fn watch<T>(&mut self, read: impl Future<Output = T>) -> T {
        let (mut read, mut was_empty) = (pin!(read), false);
        let result = poll_fn(|context| {
            let poll = read.as_mut().poll(context);
            was_empty |= poll.is_pending() && has_budget_remaining();
            poll
        });
        let (result, now) = (result.await, Instant::now());
        if was_empty {
            self.empty_at = now;
        }
        self.is_standing = now - self.empty_at > Duration::from_micros(WAIT_MAX);
        result
    }

    /// Whether the connection has not been empty for as long as an order may wait.
    pub fn is_standing(&self) -> bool {
        self.is_standing
    }
}

#[tokio::test(start_paused = true)]
async fn it_stands_after_a_second_without_a_wait_and_ends_with_the_next_wait() {
    let mut backlog = Backlog::default();
    for is_standing in [false, false, true] {
        tokio::time::advance(Duration::from_millis(400)).await;
        backlog.watch(async {}).await;
        assert_eq!(backlog.is_standing(), is_standing);
    }
    backlog.watch(tokio::time::sleep(Duration::from_secs(5))).await;
    assert!(!backlog.is_standing());
}
