//! Deciding how many threads there are cores for.
//!
//! A helper never blocks while it is awake, so any of that time that it did not run, it waited for a core.
//! That shows a full machine, a container's quota and a crowded host alike, and leaves out work of low
//! priority, which a helper displaces. The count rises by one while they seldom wait, and falls by half
//! when they often do.

use std::time::Duration;

/// Helpers must have been awake for this long in all to be judged, which is several of the kernel's slices.
const SAMPLE: Duration = Duration::from_millis(100);
/// They are crowded if they waited for more than one part in this many of that...
const CROWDED: u32 = 5;
/// ...and have room if it was less than one in this many.
const ROOMY: u32 = 20;
/// With no helpers there is nothing to judge, so one is tried again after this long.
const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) struct Crowding {
    most: usize,
    allowed: usize,
    awake: Duration,
    waited: Duration,
    changed_at: Duration,
}

impl Crowding {
    pub fn new(most: usize) -> Self {
        let [awake, waited, changed_at] = Default::default();
        Self { most, allowed: most, awake, waited, changed_at }
    }

    /// A helper `ran` for so much of a time that it was `awake`.
    pub fn note(&mut self, awake: Duration, ran: Duration) {
        self.awake += awake;
        self.waited += awake.saturating_sub(ran);
    }

    /// How many threads to use from `now` on, counting the caller.
    pub fn allowed(&mut self, now: Duration) -> usize {
        let allowed = match self.allowed {
            1 if now - self.changed_at >= RETRY_AFTER => 2,
            _ if self.awake < SAMPLE => return self.allowed,
            allowed if self.waited * CROWDED > self.awake => allowed.div_ceil(2),
            allowed => allowed + usize::from(self.waited * ROOMY < self.awake),
        };
        *self = Self { allowed: allowed.min(self.most), changed_at: now, ..Self::new(self.most) };
        self.allowed
    }
}

#[test]
fn helpers_are_given_up_on_a_full_machine_and_return_once_it_has_room() {
    let (mut crowding, mut now) = (Crowding::new(6), Duration::ZERO);
    let mut after_running = |percent: u32| {
        if crowding.allowed(now) > 1 {
            crowding.note(SAMPLE, SAMPLE * percent / 100);
        }
        now += RETRY_AFTER / 2;
        crowding.allowed(now)
    };
    assert_eq!([100, 90, 70, 70, 70, 70, 70, 70].map(&mut after_running), [6, 6, 3, 2, 1, 1, 2, 1]);
    assert_eq!([100; 7].map(after_running), [1, 2, 3, 4, 5, 6, 6]);
}
