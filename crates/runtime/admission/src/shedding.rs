//! How long an order may wait before a leader or a gateway refuses it.
//!
//! A queue that a burst or a slow sync has left will drain by itself, and its orders should run. In
//! lasting overload it never drains, and only makes every answer late. CoDel (RFC 8289) tells the two
//! apart by how long the delay lasts, and so does this. There is no I/O here, and times are microseconds.

/// The longest wait. It outlasts a slow sync or a wave of breaches, and the drain that follows.
pub const WAIT_MAX: u64 = 1_000_000;
/// The wait for a signature check in lasting overload. It covers two of the longest blocks.
pub const OVERLOAD_WAIT_MAX: u64 = 40_000;
/// Overload is lasting once orders have been refused for this long.
const LASTING: u64 = 1_000_000;
/// Or at once, if this many steps of orders wait. That is over a second of a crash's orders.
const BURST_STEPS_MAX: usize = 100_000;
/// It is over when no order has been refused for this long.
pub const CALM: u64 = 200_000;
/// What an outage held up arrives at once. A venue with a third to spare serves it in this many times the outage.
const DRAIN_PER_OUTAGE: u64 = 3;
/// After a longer outage no more arrives, since an order's deadline is 3 s off.
const OUTAGE_COUNTED_MAX: u64 = 3_000_000;

#[derive(Default)]
pub struct Shedding {
    /// The first and last refusals of the present run of them.
    refusals: Option<(u64, u64)>,
    is_lasting: bool,
    /// How many times the wait of lasting overload has been doubled, and whether it has shed since.
    doublings: u32,
    has_shed: bool,
    /// Until then no overload is lasting.
    drains_until: u64,
}

impl Shedding {
    /// For an `outage` that ends `now`. The queue that it leaves is a burst, however long it is.
    pub fn after_outage(outage: u64, now: u64) -> Self {
        let drains_until = now + DRAIN_PER_OUTAGE * outage.min(OUTAGE_COUNTED_MAX);
        Self { drains_until, ..Self::default() }
    }

    /// That many `steps` of orders are waiting.
    pub fn update(&mut self, steps: usize, now: u64) {
        if self.refusals.is_some_and(|(_, last)| now - last > CALM) {
            *self = Self { drains_until: self.drains_until, ..Self::default() };
        }
        if steps > BURST_STEPS_MAX && now >= self.drains_until {
            self.refused(now);
            (self.is_lasting, self.doublings) = (true, 0);
        }
    }

    /// An order has been refused for want of time or of room.
    pub fn refused(&mut self, now: u64) {
        let first = self.refusals.map_or(now, |(first, _)| first);
        (self.refusals, self.has_shed) = (Some((first, now)), true);
        if now - first >= LASTING && now >= self.drains_until {
            (self.is_lasting, self.doublings) = (true, self.doublings.saturating_sub(1));
            self.refusals = Some((now, now));
        }
    }

    /// No order waits. If some have just been refused, a longer wait would have let them run.
    pub fn drained(&mut self, now: u64) {
        if std::mem::take(&mut self.has_shed) && self.is_lasting() {
            self.doublings += 1;
            self.refusals = Some((now, now));
        }
    }

    /// Whether orders are being refused.
    pub fn is_on(&self) -> bool {
        self.refusals.is_some()
    }

    /// Whether overload has lasted, so that an order's wait is shorter than usual.
    pub fn is_lasting(&self) -> bool {
        self.wait_max() < WAIT_MAX
    }

    /// How long an order may wait for its check.
    pub fn wait_max(&self) -> u64 {
        if self.is_lasting { WAIT_MAX.min(OVERLOAD_WAIT_MAX << self.doublings) } else { WAIT_MAX }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wait_after_refusals(shedding: &mut Shedding, millis: impl Iterator<Item = u64>) -> u64 {
        for now in millis.map(|it| it * 1_000) {
            shedding.update(0, now);
            shedding.refused(now);
        }
        shedding.wait_max()
    }

    #[test]
    fn only_a_second_of_refusals_shortens_the_wait_and_a_calm_restores_it() {
        let mut shedding = Shedding::default();
        assert_eq!(wait_after_refusals(&mut shedding, (0..900).chain(1_200..2_200)), WAIT_MAX);
        assert_eq!(wait_after_refusals(&mut shedding, 2_200..2_201), OVERLOAD_WAIT_MAX);
        shedding.update(0, 2_401_000);
        assert_eq!(shedding.wait_max(), WAIT_MAX);
    }

    #[test]
    fn the_wait_doubles_when_a_queue_that_was_shed_drains_and_halves_while_it_stands() {
        let mut shedding = Shedding::default();
        assert_eq!(wait_after_refusals(&mut shedding, 0..=1_000), OVERLOAD_WAIT_MAX);
        for (now, wait) in (1_001..).zip([80, 160, 320, 640, 1_000, 1_000]) {
            wait_after_refusals(&mut shedding, now..=now);
            (0..2).for_each(|_| shedding.drained(now * 1_000));
            assert_eq!(shedding.wait_max(), wait * 1_000);
        }
        assert_eq!(wait_after_refusals(&mut shedding, 1_007..3_500), 8 * OVERLOAD_WAIT_MAX);
        shedding.update(BURST_STEPS_MAX + 1, 3_500_000);
        assert_eq!(shedding.wait_max(), OVERLOAD_WAIT_MAX);
    }

    #[test]
    fn after_an_outage_nothing_shortens_it_for_three_times_as_long_or_nine_seconds() {
        for (outage, end) in [(1_000_000, 3_000), (60_000_000, 9_000)] {
            let mut shedding = Shedding::after_outage(outage, 0);
            shedding.update(BURST_STEPS_MAX + 1, 0);
            assert_eq!(wait_after_refusals(&mut shedding, (0..500).chain(900..end)), WAIT_MAX);
            assert_eq!(wait_after_refusals(&mut shedding, end..=end), OVERLOAD_WAIT_MAX);
        }
    }

    #[test]
    fn a_flood_shortens_it_at_once() {
        let mut shedding = Shedding::default();
        shedding.update(BURST_STEPS_MAX, 0);
        assert_eq!(shedding.wait_max(), WAIT_MAX);
        shedding.update(BURST_STEPS_MAX + 1, 0);
        assert_eq!(shedding.wait_max(), OVERLOAD_WAIT_MAX);
    }
}
