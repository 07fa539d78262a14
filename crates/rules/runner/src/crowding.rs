//! Deciding how many threads there are cores for, by what they gain.
//!
//! A helper with no core starts late or stalls in its task. Either way a phase then takes about as long
//! as its tasks add up to. That shows a full machine, a container's quota and a crowded host alike, and
//! leaves out work of low priority, which a helper displaces. See journal/threads.md.

use std::time::Duration;

/// Phases must have taken this long in all to be judged, which is several of the kernel's slices.
const SAMPLE: Duration = Duration::from_millis(40);
/// There are too many helpers if each adds less than this percentage of a thread...
const GAIN_MIN: u32 = 15;
/// ...and there may be room for another if it adds this much. Uneven tasks keep that near a half.
const GAIN_GOOD: u32 = 30;
/// With no helpers there is nothing to judge, so one is tried again after this long.
const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) struct Crowding {
    most: usize,
    allowed: usize,
    /// The time that phases took, that times their helpers, and the time that the helpers saved.
    took: Duration,
    offered: Duration,
    saved: Duration,
    changed_at: Duration,
}

impl Crowding {
    pub fn new(most: usize) -> Self {
        let [took, offered, saved, changed_at] = Default::default();
        Self { most, allowed: most, took, offered, saved, changed_at }
    }

    /// A phase with so many `helpers` `took` this long, and its tasks that long `in_all`.
    pub fn note(&mut self, helpers: usize, took: Duration, in_all: Duration) {
        self.took += took;
        self.offered += took * helpers as u32;
        self.saved += in_all.saturating_sub(took);
    }

    /// How many threads to use from `now` on, counting the caller.
    pub fn allowed(&mut self, now: Duration) -> usize {
        let allowed = match self.allowed {
            1 if now - self.changed_at >= RETRY_AFTER => 2,
            _ if self.took < SAMPLE => return self.allowed,
            allowed if self.saved * 100 < self.offered * GAIN_MIN => allowed * 2 / 3,
            allowed => allowed + usize::from(self.saved * 100 >= self.offered * GAIN_GOOD),
        };
        *self = Self { allowed: allowed.min(self.most), changed_at: now, ..Self::new(self.most) };
        self.allowed
    }
}

#[test]
fn helpers_are_given_up_on_a_full_machine_and_return_once_it_has_room() {
    let (mut crowding, mut now) = (Crowding::new(6), Duration::ZERO);
    let mut after_gaining = |percent: u32| {
        if let helpers @ 1.. = crowding.allowed(now) - 1 {
            crowding.note(helpers, SAMPLE, SAMPLE + SAMPLE * helpers as u32 * percent / 100);
        }
        now += RETRY_AFTER / 2;
        crowding.allowed(now)
    };
    assert_eq!([50, 20, 5, 5, 5, 5, 5, 5].map(&mut after_gaining), [6, 6, 4, 2, 1, 1, 2, 1]);
    assert_eq!([50; 7].map(after_gaining), [1, 2, 3, 4, 5, 6, 6]);
}
