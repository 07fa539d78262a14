//! Slows a connection that makes the gateway work for nothing, and nobody else.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use crate::limits::CREDIT;

/// One connection's costs, counted as time that it must wait before it is read again.
pub struct Allowance {
    paid_off: Instant,
}

impl Default for Allowance {
    fn default() -> Self {
        Self { paid_off: Instant::now() }
    }
}

impl Allowance {
    pub fn charge(&mut self, cost: Duration) {
        self.paid_off = self.paid_off.max(Instant::now()) + cost;
    }

    pub fn is_spent(&self) -> bool {
        self.paid_off > Instant::now() + CREDIT
    }

    /// Waits until the connection may be read.
    pub async fn restored(&self) {
        if self.is_spent() {
            sleep_until(self.paid_off - CREDIT).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::JUNK_COST;

    #[tokio::test(start_paused = true)]
    async fn fifty_mistakes_are_free_and_further_ones_wait() {
        let (mut allowance, start) = (Allowance::default(), Instant::now());
        for mistakes in 1..=150_u32 {
            allowance.charge(JUNK_COST);
            allowance.restored().await;
            assert_eq!(start.elapsed(), JUNK_COST * mistakes.saturating_sub(50));
        }
    }
}
