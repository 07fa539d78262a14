//! Checking that helpers really make blocks faster, against blocks that are run without them.
//!
//! Tasks that run side by side slow each other, by sharing a core or by passing rows between caches. So
//! helpers can all be busy and gain nothing. See journal/threads.md.

use std::time::Duration;

/// One large block in this many is a control, which runs alone.
const CONTROL_EVERY: usize = 16;
/// Helpers are judged after this many controls. Medians are compared, since blocks differ widely.
const CONTROLS: usize = 11;
/// With helpers, a step must take no more than this percentage of its time without.
const TIME_MAX: u32 = 80;
/// Helpers that fail rest for this long, which is about ten times as long as judging them takes.
const REST: Duration = Duration::from_secs(3);
/// Once they have passed, they must fail this many times in a row, so that chance seldom costs a rest.
const CHANCES: u8 = 3;

#[derive(Debug, Default)]
pub(crate) struct Controls {
    /// What a step took in each block.
    helped: Vec<Duration>,
    alone: Vec<Duration>,
    chances: u8,
    rest_until: Duration,
}

impl Controls {
    /// Whether a block that begins `now` may have helpers.
    pub fn allow_help(&self, now: Duration) -> bool {
        now >= self.rest_until && self.helped.len() < (self.alone.len() + 1) * (CONTROL_EVERY - 1)
    }

    /// A large block that began `now` took this long for each `step`.
    pub fn note(&mut self, now: Duration, was_helped: bool, step: Duration) {
        if was_helped {
            self.helped.push(step);
        } else if now >= self.rest_until && !self.allow_help(now) {
            self.alone.push(step);
        }
        if self.alone.len() < CONTROLS {
            return;
        }
        let [helped, alone] = [&mut self.helped, &mut self.alone].map(take_median);
        let has_passed = helped * 100 <= alone * TIME_MAX;
        self.chances = if has_passed { CHANCES } else { self.chances.saturating_sub(1) };
        if self.chances == 0 {
            self.rest_until = now + REST;
        }
    }
}

fn take_median(times: &mut Vec<Duration>) -> Duration {
    let mut times = std::mem::take(times);
    times.sort_unstable();
    times[times.len() / 2]
}

#[test]
fn helpers_work_while_they_gain_a_fifth_and_otherwise_mostly_rest() {
    let (mut controls, mut now) = (Controls::default(), Duration::ZERO);
    let mut percent_helped = |helped_nanos| {
        let mut block = || {
            now += Duration::from_millis(1);
            let is_helped = controls.allow_help(now);
            let step = Duration::from_nanos(if is_helped { helped_nanos } else { 1_000 });
            controls.note(now, is_helped, step);
            usize::from(is_helped)
        };
        (0..100_000).map(|_| block()).sum::<usize>() / 1_000
    };
    let [gaining, losing, gaining_again] = [800, 900, 500].map(&mut percent_helped);
    assert!(
        gaining >= 93 && losing <= 6 && gaining_again >= 90,
        "{gaining} {losing} {gaining_again}"
    );
}
