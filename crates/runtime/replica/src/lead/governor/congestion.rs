//! How many bytes may await their commit, so that a full uplink builds no long queue in the network.
//!
//! The window is the most that has committed within a horizon, so a block waits about that long at most.
//! It is measured afresh whenever one waits longer. As in BBR (Cardwell and others, 2016), the horizon
//! follows the time of a commit that met no queue, so a queue cannot lengthen it.

use std::collections::VecDeque;

/// The least window. Four copies of it take 20 ms at 100 Mbit/s.
const WINDOW_MIN: usize = 64 << 10;
/// What a new leader assumes. It suits 100 Mbit/s.
const FIRST_WINDOW: usize = 512 << 10;
/// The horizon is this many microseconds, which is well above a busy machine's slow commits.
const HORIZON_MIN: u64 = 150_000;
/// It is also this many commits, since a block may have to wait for the sync before its own.
const HORIZON_COMMITS: u64 = 2;
/// A full window is drained once in this many horizons, in case disks or distance now slow the commits.
const RETIME_HORIZONS: u64 = 16;

#[derive(Default)]
pub struct Congestion {
    window: Option<usize>,
    /// The bytes of each uncommitted block, and whether some of them were beyond the least window.
    uncommitted: VecDeque<(usize, bool)>,
    uncommitted_bytes: usize,
    /// The time and the bytes of each commit within the horizon.
    recent: VecDeque<(u64, usize)>,
    recent_bytes: usize,
    unqueued_commit: u64,
    timed_at: u64,
    is_draining: bool,
}

impl Congestion {
    pub fn is_full(&self) -> bool {
        self.uncommitted_bytes >= if self.is_draining { WINDOW_MIN } else { self.window() }
    }

    fn window(&self) -> usize {
        self.window.unwrap_or(FIRST_WINDOW)
    }

    pub fn begin_block(&mut self) {
        self.uncommitted.push_back((0, self.uncommitted_bytes >= WINDOW_MIN));
    }

    /// Counts the newest block as it is sent. Its plain size would mislead, since some blocks shrink far more than others.
    pub fn add(&mut self, bytes: usize) {
        let block = self.uncommitted.back_mut().expect("a block has begun");
        *block = (block.0 + bytes, self.uncommitted_bytes >= WINDOW_MIN);
        self.uncommitted_bytes += bytes;
    }

    /// The oldest block has committed, which `took` so long.
    pub fn committed(&mut self, took: u64, now: u64) {
        let (bytes, was_queued) = self.uncommitted.pop_front().expect("it was cut here");
        if !was_queued || took < self.unqueued_commit {
            (self.unqueued_commit, self.timed_at, self.is_draining) = (took, now, false);
        }
        let horizon = HORIZON_MIN + HORIZON_COMMITS * self.unqueued_commit;
        self.is_draining |= self.is_full() && now - self.timed_at > RETIME_HORIZONS * horizon;
        self.uncommitted_bytes -= bytes;
        self.recent_bytes += bytes;
        self.recent.push_back((now, bytes));
        while let Some((_, bytes)) = self.recent.pop_front_if(|(at, _)| *at + horizon < now) {
            self.recent_bytes -= bytes;
        }
        let least = if took > horizon { WINDOW_MIN } else { self.window() };
        self.window = Some(self.recent_bytes.max(least));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Floods a link of `rate` bytes a millisecond, whose round trip changes from 2 ms to `round_trip`
    /// after 5 s. Returns the percentage of it that was used from 15 s to 25 s, and the longest commit.
    fn flood(rate: u64, round_trip: u64) -> (u64, u64) {
        let (mut window, mut flying) = (Congestion::default(), VecDeque::<(u64, u64, u64)>::new());
        let (mut free_at, mut delivered, mut longest) = (0, 0, 0);
        for now in (0..25_000_000).step_by(1_000) {
            while let Some((_, cut_at, bytes)) = flying.pop_front_if(|(at, ..)| *at <= now) {
                window.committed(now - cut_at, now);
                if now >= 15_000_000 {
                    (delivered, longest) = (delivered + bytes, longest.max(now - cut_at));
                }
            }
            if !window.is_full() {
                window.begin_block();
                window.add(4 * rate as usize);
                free_at = now.max(free_at) + 4_000;
                let round_trip = if now < 5_000_000 { 2 } else { round_trip };
                flying.push_back((free_at + round_trip * 1_000, now, 4 * rate));
            }
        }
        (delivered / rate / 100, longest / 1_000)
    }

    #[test]
    fn a_full_link_stays_busy_and_its_queue_stays_short_at_any_distance() {
        for rate in [500, 3_000, 30_000] {
            for round_trip in [2, 80, 400] {
                let (used, longest) = flood(rate, round_trip);
                let bound = 170 + 3 * round_trip + 2 * WINDOW_MIN as u64 / rate;
                assert!(used >= 90 && longest <= bound, "{rate} {round_trip}: {used}% {longest}");
            }
        }
    }
}
