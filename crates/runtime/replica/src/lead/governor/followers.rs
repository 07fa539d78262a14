//! How far each follower's execution is behind the leader's, in work.
//!
//! Followers report the stamp of the newest block that they have executed. A follower that is far
//! away seems behind by its round trip, which is measured apart and does not count.

use std::collections::VecDeque;

use consensus::Seat;
use wire::{KEYS, QUORUM, Stamp};

/// How many of the leader's executed blocks are remembered: a second's or more.
const BLOCKS_KEPT: usize = 1_024;
/// A block counts as at least this many microseconds, which a follower spends on it whatever it holds.
const BLOCK_WORK_MIN: u64 = 500;
/// A follower reports once it has this much work to tell of, or is silent for this long.
const REPORT_WORK: u64 = 1_000;
const REPORT_GAP: u64 = 10_000;
/// A round trip is believed at once if it is shorter, and by this part if it is longer. A busy
/// follower answers late, and must not pass for a distant one.
const DISTANCE_GAIN: f64 = 1.0 / 32.0;

pub struct Followers {
    leader: Seat,
    /// By seat.
    seats: [Follower; KEYS],
    /// The stamp of each block that the leader has executed, and its work before that block.
    blocks: VecDeque<(Stamp, u64)>,
    work: u64,
}

#[derive(Clone, Copy, Default)]
struct Follower {
    executed: Stamp,
    round_trip: Option<f64>,
}

impl Followers {
    pub fn new(leader: Seat) -> Self {
        Self { leader, seats: Default::default(), blocks: VecDeque::new(), work: 0 }
    }

    pub fn leader_executed(&mut self, stamp: Stamp, took: u64) {
        if self.blocks.len() == BLOCKS_KEPT {
            self.blocks.pop_front();
        }
        self.blocks.push_back((stamp, self.work));
        self.work += took.max(BLOCK_WORK_MIN);
    }

    pub(super) fn executed(&mut self, seat: Seat, stamp: Stamp) {
        if let Some(follower) = self.seats.get_mut(usize::from(seat)) {
            follower.executed = stamp;
        }
    }

    pub fn answered(&mut self, seat: Seat, round_trip: u64) {
        if let Some(follower) = self.seats.get_mut(usize::from(seat)) {
            let new = round_trip as f64;
            let old = follower.round_trip.unwrap_or(new);
            follower.round_trip = Some(new.min(old + (new - old) * DISTANCE_GAIN));
        }
    }

    /// The stamp of the newest block that enough followers have executed to make a quorum with the leader.
    pub fn quorum_executed(&self) -> Stamp {
        self.last_of_quorum().executed
    }

    /// The round trip to the slowest of those followers.
    pub fn quorum_distance(&self) -> f64 {
        self.last_of_quorum().round_trip.unwrap_or(0.0)
    }

    fn last_of_quorum(&self) -> Follower {
        let mut seats = self.seats;
        seats[usize::from(self.leader)].executed = Stamp(u64::MAX);
        seats.sort_by_key(|it| it.executed);
        seats[KEYS - QUORUM]
    }

    /// The microseconds of work by which each replica is behind, least first. The leader's is zero.
    pub fn lags(&self) -> [f64; KEYS] {
        let mut lags = self.seats.map(|Follower { executed, round_trip }| {
            let next = self.blocks.partition_point(|(stamp, _)| *stamp <= executed);
            // It may be in the midst of that block.
            let behind = self.blocks.get(next + 1).map_or(0, |(_, before)| self.work - before);
            (behind as f64 - round_trip.unwrap_or(0.0)).max(0.0)
        });
        lags[usize::from(self.leader)] = 0.0;
        lags.sort_unstable_by(f64::total_cmp);
        lags
    }
}

/// A follower's side: which of its blocks it tells the leader of.
#[derive(Default)]
pub struct Reports {
    untold: u64,
    told_at: u64,
}

impl Reports {
    /// Whether to report a block that has just been executed, and `took` so long.
    pub fn is_due(&mut self, took: u64, now: u64) -> bool {
        self.untold += took.max(BLOCK_WORK_MIN);
        let is_due = self.untold >= REPORT_WORK || now - self.told_at >= REPORT_GAP;
        if is_due {
            *self = Self { untold: 0, told_at: now };
        }
        is_due
    }
}
