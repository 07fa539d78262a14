//! How fast blocks have been taking commands from a queue.

/// The microseconds over which it is measured. They outlast most stalls of execution.
const PERIOD: u64 = 100_000;

#[derive(Default)]
pub struct Drain {
    since: u64,
    steps: usize,
    rate: f64,
}

impl Drain {
    pub fn count(&mut self, steps: usize) {
        self.steps += steps;
    }

    /// Steps a microsecond. A rise is believed at once, and a fall by half in each period.
    pub fn rate(&mut self, now: u64) -> f64 {
        if now - self.since >= PERIOD {
            let new = self.steps as f64 / (now - self.since) as f64;
            *self = Self { since: now, steps: 0, rate: new.max(new.midpoint(self.rate)) };
        }
        self.rate.max(self.steps as f64 / PERIOD as f64)
    }
}

#[test]
fn the_rate_rises_at_once_and_falls_by_halves() {
    let mut drain = Drain::default();
    drain.count(PERIOD as usize);
    assert_eq!(
        [1, PERIOD, 2 * PERIOD, 3 * PERIOD].map(|now| drain.rate(now)),
        [1.0, 1.0, 0.5, 0.25]
    );
}
