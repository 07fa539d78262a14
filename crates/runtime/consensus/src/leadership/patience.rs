//! How long a follower waits for a silent leader.
//!
//! An idle leader speaks seldom, and gets the whole of `silence`. A busy one, whose failure costs
//! the most, promises frequent pulses. It gets a few times its longest recent gap, as TCP times a
//! retransmission by the delays that it has seen. So a host that stalls often keeps its leader.

use std::time::Duration;

/// The least patience is this part of `silence`. A quarter lost leaders when load rose sharply.
const LEAST_ONE_IN: u32 = 2;
/// The patience is this many times the longest recent gap, and the least has room for as many pulses.
const GAPS: u32 = 4;
/// The longest gap fades by about two thirds in this much busy time.
const MEMORY: Duration = Duration::from_secs(15);

/// The time between a busy leader's pulses.
pub(crate) fn pulse_gap(silence: Duration) -> Duration {
    silence / LEAST_ONE_IN / GAPS
}

pub(crate) struct Patience {
    silence: Duration,
    /// Whether the leader has promised another pulse.
    pub expects_pulse: bool,
    longest_gap: Duration,
}

impl Patience {
    /// It starts at the whole of `silence`, since nothing is known of the host or the network.
    pub fn new(silence: Duration) -> Self {
        Self { silence, expects_pulse: false, longest_gap: silence / GAPS }
    }

    /// The leader has been heard, this long after the last time.
    pub fn heard_after(&mut self, gap: Duration) {
        if self.expects_pulse {
            let gap = gap.min(self.silence);
            let faded = self.longest_gap.mul_f64((-gap.div_duration_f64(MEMORY)).exp());
            self.longest_gap = faded.max(gap);
        }
    }

    /// The silence after which this replica counts the leader as failed.
    pub fn own(&self) -> Duration {
        (GAPS * self.longest_gap).clamp(self.least(), self.silence)
    }

    /// The silence after which another replica may.
    pub fn least(&self) -> Duration {
        if self.expects_pulse { self.silence / LEAST_ONE_IN } else { self.silence }
    }
}

#[test]
fn patience_shrinks_while_pulses_are_regular_and_returns_with_one_stall() {
    let ms = Duration::from_millis;
    let mut patience = Patience { expects_pulse: true, ..Patience::new(ms(240)) };
    let mut after = |gaps: usize, gap_ms| {
        (0..gaps).for_each(|_| patience.heard_after(ms(gap_ms)));
        patience.own().as_millis()
    };
    assert_eq!(
        [after(0, 2), after(2_500, 2), after(7_500, 2), after(1_000, 2)],
        [240, 171, 120, 120]
    );
    assert_eq!([after(1, 50), after(2_500, 2), after(1, 5_000)], [200, 143, 240]);
    assert_eq!(after(30_000, 2), 120);
    patience.expects_pulse = false;
    assert_eq!(patience.own(), ms(240));
}
