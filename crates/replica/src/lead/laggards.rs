//! How far behind their leader the followers are in executing its blocks.
//!
//! A commit needs only the followers' disks, but a checkpoint needs two of them to have executed
//! the block. A leader that is busy without a pause, and a little faster than they are, would leave
//! them ever further behind, until its checkpoints came so late that every link was stale.
//!
//! A follower that is replaying its log is another matter. It is gaining fast already, so refusing
//! commands would hardly hasten it, and would keep traders from cancelling for as long as it takes.

use consensus::Seat;
use wire::{KEYS, QUORUM, Span, Stamp};

/// A follower tells its leader how far it has come whenever that is this much further.
pub const REPORT_EVERY: Span = Span::millis(25);
/// A follower that is this many times `lag_max` behind may be replaying.
const FAR: u64 = 4;
/// It is, while it covers this many times as much of the ledger's time as the leader does.
const REPLAY_SPEED_MIN: u64 = 2;

pub struct Laggards {
    followers: [Follower; KEYS],
    start: Stamp,
    lag_max: Span,
}

#[derive(Clone, Copy, Default)]
struct Follower {
    /// The stamp of the newest block that it is known to have executed.
    reached: Stamp,
    /// Where it was, and where the leader was, when its speed was last judged.
    judged: Option<(Stamp, Stamp)>,
    /// Until the leader's stamp passes this, it counts as fast.
    fast_until: Stamp,
}

impl Laggards {
    /// Takes everyone to have reached `start`. A report takes a round trip, so `lag_max` must be more.
    pub fn new(start: Stamp, lag_max: Span) -> Self {
        Self { followers: Default::default(), start, lag_max }
    }

    /// A follower has reached `stamp`, when the leader has `executed`.
    pub fn hear(&mut self, from: Seat, stamp: Stamp, executed: Stamp) {
        let Some(follower) = self.followers.get_mut(usize::from(from)) else { return };
        let executed = executed.max(self.start);
        follower.reached = stamp;
        let (own, leaders) = *follower.judged.get_or_insert((stamp, executed));
        let elapsed = executed.since(leaders);
        if elapsed >= self.lag_max {
            let is_fast = stamp.since(own).0 >= REPLAY_SPEED_MIN * elapsed.0;
            follower.fast_until =
                executed.after(Span(if is_fast { 2 * self.lag_max.0 } else { 0 }));
            follower.judged = Some((stamp, executed));
        }
    }

    /// Whether too few followers are near `executed`, or racing there, to sign with the leader.
    pub fn are_too_many(&self, executed: Stamp) -> bool {
        let will_do = |it: &&Follower| {
            let is_far = executed.since(it.reached).0 > FAR * self.lag_max.0;
            executed.since(it.reached.max(self.start)) <= self.lag_max
                || (is_far && executed < it.fast_until)
        };
        1 + self.followers.iter().filter(will_do).count() < QUORUM
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In which tenths of a second the leader holds back, while two followers make up 20 s at
    /// `speed` times the ledger's own, and fall silent after `tenths_heard`.
    fn held(speed: u64, tenths_heard: u64) -> Vec<u64> {
        let tenths = |count| Stamp(Span::millis(100).0 * count);
        let mut laggards = Laggards::new(tenths(200), Span::millis(350));
        let is_held = |passed: &u64| {
            let executed = tenths(200 + passed);
            for seat in (1..=2).filter(|_| *passed < tenths_heard) {
                laggards.hear(seat, tenths(speed * passed).min(executed), executed);
            }
            laggards.are_too_many(executed)
        };
        (0..60).filter(is_held).collect()
    }

    #[test]
    fn a_leader_serves_while_followers_replay_and_waits_only_for_their_last_stretch() {
        assert_eq!(held(5, 60), [47, 48, 49]);
    }

    #[test]
    fn a_leader_waits_for_followers_that_gain_nothing_or_fall_silent() {
        assert_eq!(held(1, 60), Vec::from_iter(4..60));
        assert_eq!(held(5, 10), Vec::from_iter(15..60));
    }
}
