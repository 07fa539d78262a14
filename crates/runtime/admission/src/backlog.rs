//! Notices calls that wait in their connection, because this replica reads more slowly than they come.
//!
//! The leader's queues cannot see that wait. Left alone it outgrows the orders' deadlines, and every
//! block then fills with orders that have expired. There is no I/O here, and times are microseconds.

use crate::shedding::{OVERLOAD_WAIT_MAX, WAIT_MAX};

#[derive(Default)]
pub struct Backlog {
    /// When a read first left calls in the connection, unless the last one left none.
    since: Option<u64>,
    /// When it last stood.
    stood_at: Option<u64>,
}

impl Backlog {
    /// Notes whether a read has emptied the connection, and says whether its orders have waited too
    /// long. Once they have, the limit is that of lasting overload, until it has held for a second.
    pub fn is_standing(&mut self, is_emptied: bool, now: u64) -> bool {
        self.since = (!is_emptied).then(|| self.since.unwrap_or(now));
        let is_lasting = self.stood_at.is_some_and(|at| now - at < WAIT_MAX);
        let wait_max = if is_lasting { OVERLOAD_WAIT_MAX } else { WAIT_MAX };
        let is_standing = self.since.is_some_and(|since| now - since > wait_max);
        if is_standing {
            self.stood_at = Some(now);
        }
        is_standing
    }
}

#[test]
fn it_stands_after_a_second_and_then_sooner_until_a_second_has_passed_without() {
    let mut backlog = Backlog::default();
    let mut reads = |millis: std::ops::Range<u64>, is_emptied| {
        millis.filter(|now| backlog.is_standing(is_emptied, now * 1_000)).count()
    };
    assert_eq!(reads(0..5_000, true), 0);
    assert_eq!(reads(5_000..6_011, false), 10);
    assert_eq!(reads(6_011..6_500, true), 0);
    assert_eq!(reads(6_500..6_551, false), 10);
    assert_eq!(reads(6_551..7_600, true), 0);
    assert_eq!(reads(7_600..8_500, false), 0);
}
