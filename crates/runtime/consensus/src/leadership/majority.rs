//! How long a leader waits for a majority to answer.
//!
//! A leader that loses its majority makes way, since a follower may reach more replicas. If the
//! others are only slow, its successor does no better, and short terms certify nothing. So each
//! such term lengthens the wait, until majorities have been prompt again for a while.

use std::time::Duration;

use tokio::time::Instant;

const GROWTH: u32 = 4;
/// The longest wait is so many of the shortest, which is 5 s by default.
const FACTOR_MAX: u32 = 16;
/// The wait is the shortest again once no majority has been late for this long.
const MEMORY: Duration = Duration::from_secs(30);

pub(super) struct MajorityWait {
    least: Duration,
    /// When a majority was last late, and the factor since.
    late: Option<(Instant, u32)>,
}

impl MajorityWait {
    pub fn new(silence: Duration) -> Self {
        Self { least: silence + silence / 4, late: None }
    }

    /// When it ends, given the latest answer of any follower and the latest of a `majority`.
    ///
    /// A leader that hears nobody is probably cut off, and its clients must look elsewhere. It waits
    /// longer only once two terms have ended in this way.
    pub fn end(&self, any: Instant, majority: Instant) -> Instant {
        match self.factor(majority) {
            FACTOR_MAX => majority + self.least * FACTOR_MAX,
            factor => (majority + self.least * factor).min(any + self.least),
        }
    }

    /// The majority that last answered `at` that time has not answered again by `now`.
    pub fn note_silence(&mut self, at: Instant, now: Instant) {
        if now > at + self.least {
            self.late = Some((now, self.factor(at)));
        }
    }

    /// A term has ended for want of a majority.
    pub fn lengthen(&mut self, now: Instant) {
        self.late = Some((now, (GROWTH * self.factor(now)).min(FACTOR_MAX)));
    }

    fn factor(&self, at: Instant) -> u32 {
        self.late.filter(|(late, _)| at < *late + MEMORY).map_or(1, |(_, factor)| factor)
    }
}
