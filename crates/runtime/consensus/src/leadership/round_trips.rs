//! How quickly each peer answers a follower, while the leader is busy.
//!
//! A leader cannot time itself fairly, since it asks only while it has a processor. So the followers
//! time it, and each other, at random moments.

use std::time::Duration;

use host::Random;
use tokio::time::Instant;

use super::Action;
use crate::{SEATS, Seat};

/// The newest round trip is one part in this many of the average, which so covers two silences.
const SMOOTHING: u32 = 4;

pub(super) struct RoundTrips {
    silence: Duration,
    random: Random,
    pub due: Option<Instant>,
    averages: [Option<Duration>; SEATS],
}

impl RoundTrips {
    pub fn new(silence: Duration, random: Random) -> Self {
        Self { silence, random, due: None, averages: [None; SEATS] }
    }

    pub fn start(&mut self, now: Instant) {
        self.due.get_or_insert(now);
    }

    pub fn stop(&mut self) {
        (self.due, self.averages) = Default::default();
    }

    pub fn step(&mut self, now: Instant) -> Option<Action> {
        let due = self.due.as_mut().filter(|due| **due <= now)?;
        let quarter = self.silence.as_micros() as u64 / 4;
        *due = now + Duration::from_micros(self.random.range(quarter..3 * quarter + 1));
        Some(Action::Ping)
    }

    pub fn add(&mut self, seat: Seat, took: Duration) {
        if self.due.is_some() {
            let average = self.averages[usize::from(seat)].get_or_insert(took);
            *average = (*average * (SMOOTHING - 1) + took) / SMOOTHING;
        }
    }

    pub fn micros(&self) -> [Option<u32>; SEATS] {
        self.averages.map(|it| it?.as_micros().try_into().ok())
    }
}
