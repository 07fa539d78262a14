//! Whether a backlog of proofs will have landed in time for P5. Times are boot-time microseconds.
//!
//! New proofs wait behind it, and it shares the thread of execution with orders. So orders give way,
//! but only once nothing less will do, and only briefly, since a lane may never empty.

use std::ops::Range;

/// P5's two seconds, less the journey here and a follower's time to execute.
const DUE: u64 = 1_700_000;
/// Fewer waiting messages than this are no backlog: a few blocks take them.
const BACKLOG_MIN: u64 = 8_192;
/// Backlogs this close together are one, as when the results of its seizures follow it.
const LULL_MAX: u64 = 1_000_000;
/// The ages at which a backlog can be late. A younger one has no rate to go by.
const JUDGED_AT: Range<u64> = 300_000..3_000_000;
/// However many backlogs come, orders give way for no more than this...
const HOLD_MAX: u64 = 3_000_000;
/// ...in this long.
const HOLD_EVERY: u64 = 10_000_000;

/// The backlog of all lanes together.
#[derive(Default)]
pub struct Drain {
    backlog: Option<Backlog>,
    /// When orders last began to give way.
    held_at: Option<u64>,
    holds_orders: bool,
}

struct Backlog {
    began: u64,
    seen_at: u64,
    taken: u64,
}

impl Drain {
    /// A block has `taken` so many messages, and `left` the rest.
    pub fn took(&mut self, taken: u64, left: u64, now: u64) {
        self.holds_orders = self.is_late(taken, left, now) && self.may_hold(now);
    }

    pub fn holds_orders(&self) -> bool {
        self.holds_orders
    }

    /// Whether what is `left` would take too long, even a quarter quicker for want of orders.
    fn is_late(&mut self, taken: u64, left: u64, now: u64) -> bool {
        self.backlog.take_if(|it| now - it.seen_at > LULL_MAX);
        if left >= BACKLOG_MIN {
            self.backlog.get_or_insert(Backlog { began: now, seen_at: now, taken: 0 }).seen_at =
                now;
        }
        let Some(backlog) = &mut self.backlog else { return false };
        backlog.taken += taken;
        let age = now - backlog.began;
        left >= BACKLOG_MIN
            && JUDGED_AT.contains(&age)
            && age * (backlog.taken + left * 3 / 4) > DUE * backlog.taken
    }

    fn may_hold(&mut self, now: u64) -> bool {
        self.held_at.take_if(|began| now - *began >= HOLD_EVERY);
        now - *self.held_at.get_or_insert(now) < HOLD_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The tenths of a second in which orders give way, and the one in which the last message is
    /// taken. Each takes 30,000 messages, or 40,000 with no orders.
    fn drain(arriving: impl Fn(u64) -> u64) -> (Vec<u64>, u64) {
        let (mut drain, mut left, mut held, mut ended) = (Drain::default(), 0, vec![], 0);
        for tenth in 0..200 {
            left += arriving(tenth);
            held.extend(drain.holds_orders().then_some(tenth));
            let taken = left.min(if drain.holds_orders() { 40_000 } else { 30_000 });
            left -= taken;
            ended = if taken > 0 { tenth } else { ended };
            drain.took(taken, left, 100_000 * tenth);
        }
        (held, ended)
    }

    fn at_once(messages: u64) -> impl Fn(u64) -> u64 {
        move |tenth| if tenth == 0 { messages } else { 0 }
    }

    #[test]
    fn orders_give_way_only_once_nothing_less_will_land_a_backlog_in_time() {
        assert_eq!(drain(at_once(540_000)), (vec![], 17));
        assert_eq!(drain(at_once(620_000)), (Vec::from_iter(13..=18), 18));
    }

    #[test]
    fn a_backlog_that_pauses_keeps_its_deadline() {
        let twice = |second| move |tenth| if [0, second].contains(&tenth) { 300_000 } else { 0 };
        assert_eq!(drain(twice(12)).0.first(), Some(&13));
        assert!(drain(twice(20)).0.is_empty());
    }

    #[test]
    fn orders_give_way_for_at_most_three_seconds_in_ten() {
        assert_eq!(drain(at_once(u32::MAX.into())).0, Vec::from_iter(4..31));
        let (held, _) = drain(|tenth| if tenth % 35 == 0 { 720_000 } else { 0 });
        assert!(held.iter().all(|tenth| (tenth - held[0]) % 105 < 30), "{held:?}");
        assert!(held.last() > Some(&100));
    }
}
