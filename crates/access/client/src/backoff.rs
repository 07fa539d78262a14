//! Pauses between tries: short at first, and spread out so that clients do not return in step.

use std::time::Duration;

use host::Random;

const PAUSE_MIN: Duration = Duration::from_millis(5);
const PAUSE_MAX: Duration = Duration::from_millis(400);

/// Each pause is about twice the last, up to a limit. Make a new one after a success.
#[derive(Default)]
pub struct Backoff(Duration);

impl Backoff {
    /// Whether the pauses have stopped growing.
    pub fn is_at_limit(&self) -> bool {
        self.0 == PAUSE_MAX
    }

    pub async fn pause(&mut self, random: &Random) {
        tokio::time::sleep(self.next(random)).await;
    }

    pub(crate) fn next(&mut self, random: &Random) -> Duration {
        self.0 = (self.0 * 2).clamp(PAUSE_MIN, PAUSE_MAX);
        let micros = self.0.as_micros() as u64;
        Duration::from_micros(random.range(micros / 2..micros))
    }
}
