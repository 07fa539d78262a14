//! How far behind their leader the followers are in executing its blocks.
//!
//! A commit needs only the followers' disks, but a checkpoint needs two of them to have executed
//! the block. A leader that is busy without a pause, and a little faster than they are, would leave
//! them ever further behind. Their feeds would show credit late, and in the end every link would be
//! stale. So traders' commands wait at the leader, where proofs and prices can overtake them.
//!
//! The other two serve feeds as well. Nothing waits for them, but blocks come less often while one slips.
//!
//! A follower that is replaying its log is another matter. It is gaining fast already, so refusing
//! commands would hardly hasten it, and would keep traders from cancelling for as long as it takes.

use std::collections::VecDeque;

use consensus::Seat;
use wire::{KEYS, QUORUM, Span, Stamp};

/// A follower tells its leader how far it has come whenever that is this much further.
pub const REPORT_EVERY: Span = Span::millis(10);
/// How long after the leader a follower may execute a block, beside the time that word of it takes.
const LATENESS_MAX: Span = Span::millis(30);
/// A follower that is this far behind may be replaying.
const FAR: Span = Span::millis(1_400);
/// It is, while it covers this many times as much of the ledger's time as the leader does...
const REPLAY_SPEED_MIN: u64 = 2;
/// ...over this long.
const JUDGED_OVER: Span = Span::millis(350);

pub struct Laggards {
    followers: [Follower; KEYS],
    start: Stamp,
    /// The newest block that the leader has executed, and the newest that followers should have.
    executed: Stamp,
    expected: Stamp,
    /// The blocks between those two, each after the time when it will be expected.
    coming: VecDeque<(Stamp, Stamp)>,
}

#[derive(Clone, Copy, Default)]
struct Follower {
    /// The stamp of the newest block that it is known to have executed.
    reached: Stamp,
    /// Where it was, and where the leader was, when its speed was last judged.
    judged: Option<(Stamp, Stamp)>,
    /// Until the leader's stamp passes this, it counts as fast.
    fast_until: Stamp,
    /// The least age of a block when word of it came, which is mostly the distance.
    quickest: Option<Span>,
    /// How far behind it was at its last word, beyond that.
    slip: Span,
}

impl Laggards {
    /// Takes everyone to have reached `start`.
    pub fn new(start: Stamp) -> Self {
        let (followers, coming) = Default::default();
        Self { followers, start, executed: start, expected: start, coming }
    }

    /// The leader has executed the block with that `stamp`, whose commit took a `round_trip`.
    pub fn executed(&mut self, stamp: Stamp, round_trip: Span, now: Stamp) {
        self.executed = stamp;
        self.coming.push_back((now.after(round_trip).after(LATENESS_MAX), stamp));
        while let Some((_, stamp)) = self.coming.pop_front_if(|(due, _)| *due <= now) {
            self.expected = stamp;
        }
    }

    /// A follower has reached `stamp`.
    pub fn hear(&mut self, from: Seat, stamp: Stamp, now: Stamp) {
        let Some(follower) = self.followers.get_mut(usize::from(from)) else { return };
        follower.reached = stamp;
        let quickest = follower.quickest.unwrap_or(FAR).min(now.since(stamp));
        follower.quickest = Some(quickest);
        follower.slip = self.executed.since(stamp.after(quickest));
        let (own, leaders) = *follower.judged.get_or_insert((stamp, self.executed));
        let elapsed = self.executed.since(leaders);
        if elapsed >= JUDGED_OVER {
            let is_fast = stamp.since(own).0 >= REPLAY_SPEED_MIN * elapsed.0;
            follower.fast_until =
                self.executed.after(Span(if is_fast { 2 * JUDGED_OVER.0 } else { 0 }));
            follower.judged = Some((stamp, self.executed));
        }
    }

    /// How far the slowest follower has slipped. One that is far behind has lost its feeds already.
    pub fn slip(&self) -> Span {
        let near = self.followers.iter().filter(|it| self.executed.since(it.reached) < FAR);
        near.map(|it| it.slip).max().unwrap_or_default()
    }

    /// Whether too few followers are in time, or racing there, to sign with the leader.
    pub fn are_too_many(&self) -> bool {
        let will_do = |it: &&Follower| {
            self.expected.since(it.reached.max(self.start)) < REPORT_EVERY
                || (self.executed.since(it.reached) > FAR && self.executed < it.fast_until)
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
        let mut laggards = Laggards::new(tenths(200));
        let is_held = |passed: &u64| {
            let executed = tenths(200 + passed);
            laggards.executed(executed, Span::millis(250), executed);
            for seat in (1..=2).filter(|_| *passed < tenths_heard) {
                laggards.hear(seat, tenths(speed * passed).min(executed), executed);
            }
            laggards.are_too_many()
        };
        (0..60).filter(is_held).collect()
    }

    /// Whether a leader holds back when its second follower's word of each block is `late_ms` late.
    fn holds(block_gap_ms: u64, round_trip_ms: u64, late_ms: u64) -> bool {
        let (mut laggards, at) = (Laggards::new(Stamp(0)), |ms| Stamp(Span::millis(ms).0));
        (1..100).map(|block| block * block_gap_ms).any(|now| {
            laggards.executed(at(now), Span::millis(round_trip_ms), at(now));
            laggards.hear(1, at(now), at(now));
            laggards.hear(
                2,
                at(now.saturating_sub(late_ms) / block_gap_ms * block_gap_ms),
                at(now),
            );
            laggards.are_too_many()
        })
    }

    #[test]
    fn a_leader_waits_for_followers_that_are_late_but_not_for_far_ones_or_after_a_lull() {
        assert!(!holds(2, 2, 30));
        assert!(holds(2, 2, 50));
        assert!(!holds(2, 80, 100));
        assert!(!holds(100, 2, 30));
    }

    #[test]
    fn a_follower_slips_by_what_its_distance_does_not_explain_until_it_is_far_behind() {
        let (mut laggards, at) = (Laggards::new(Stamp(0)), |ms| Stamp(Span::millis(ms).0));
        let words = [(1_000, 850), (1_100, 950), (1_200, 1_010), (1_300, 1_150), (3_000, 1_200)];
        let slips = words.map(|(now, reached)| {
            laggards.executed(at(now), Span(0), at(now));
            laggards.hear(4, at(reached), at(now));
            laggards.slip()
        });
        assert_eq!(slips, [0, 0, 40, 0, 0].map(Span::millis));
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
