//! Slows a connection that makes a server work for nothing, and nobody else.
//!
//! This is a token bucket, counted in time. Each piece of junk costs a connection some, and once its
//! credit is spent the server stops reading from it until the excess has passed.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// All the connections that have spent their credit on junk get as much through as this many would.
const OFFENDERS_MAX: u32 = 4;

/// One connection's bucket.
pub struct Throttle {
    credit: Duration,
    /// When its costs so far will have passed.
    paid_at: Mutex<Instant>,
    /// The same for the junk of all offenders among its siblings.
    all_paid_at: Arc<Mutex<Instant>>,
}

impl Throttle {
    /// A connection may run up `credit` without waiting.
    pub fn new(credit: Duration) -> Self {
        let now = Instant::now();
        Self { credit, paid_at: Mutex::new(now), all_paid_at: Arc::new(Mutex::new(now)) }
    }

    /// Another connection's bucket, which shares the limit on all offenders.
    pub fn sibling(&self) -> Self {
        Self { all_paid_at: self.all_paid_at.clone(), ..Self::new(self.credit) }
    }

    /// Counts a cost that honest clients have too, such as a proof that another relay brought first.
    pub fn charge(&self, cost: Duration) {
        let mut paid_at = self.paid_at.lock();
        *paid_at = Instant::now().max(*paid_at) + cost;
    }

    /// Counts junk. A connection that has no credit for it also waits for the other offenders.
    pub fn charge_junk(&self, cost: Duration) {
        self.charge(cost);
        if self.is_spent() {
            let (mut own, mut all) = (self.paid_at.lock(), self.all_paid_at.lock());
            *all = Instant::now().max(*all) + cost / OFFENDERS_MAX;
            *own = (*own).max(*all + self.credit);
        }
    }

    pub fn is_spent(&self) -> bool {
        *self.paid_at.lock() > Instant::now() + self.credit
    }

    /// Waits until the connection may be read. Cancel-safe.
    pub async fn restored(&self) {
        while self.is_spent() {
            let paid_at = *self.paid_at.lock();
            sleep_until(paid_at - self.credit).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COST: Duration = Duration::from_millis(20);
    const CREDIT: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn fifty_mistakes_are_free_and_further_ones_wait() {
        let (throttle, start) = (Throttle::new(CREDIT), Instant::now());
        for mistakes in 1..=150_u32 {
            throttle.charge_junk(COST);
            throttle.restored().await;
            assert_eq!(start.elapsed(), COST * mistakes.saturating_sub(50));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_of_offenders_gets_no_more_than_four_and_delays_nobody_else() {
        let (honest, start) = (Throttle::new(CREDIT), Instant::now());
        let crowd: Vec<_> = (0..100).map(|_| honest.sibling()).collect();
        crowd.iter().for_each(|it| (0..50 + 10).for_each(|_| it.charge_junk(COST)));
        honest.charge_junk(COST);
        assert!(!honest.is_spent());
        crowd[99].restored().await;
        // It waits for the junk of the others and its own first piece, and then for nine at its own rate.
        assert_eq!(start.elapsed(), COST * (99 * 10 + 1) / 4 + COST * 9);
    }
}
