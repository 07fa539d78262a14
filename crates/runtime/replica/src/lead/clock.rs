//! The ledger's clock during one term.
//!
//! It runs on the leader's boot-time clock, and the replicas' wall clocks measure what that cannot:
//! a reboot of them all, and a pause of the whole machine. A stamp can never be taken back, so
//! wall clocks that were ahead and are set right leave the ledger ahead of them. Each block records
//! that *offset*. A leader adds it to the wall clocks only if nothing else can time an outage, since
//! they may have been set right meanwhile.
//!
//! Times are boot-time microseconds.

use consensus::Seat;
use wire::{Downtime, KEYS, Protocol, QUORUM, Span, Stamp};

/// Differences up to this are noise, unless the seizure window is very short.
const TOLERANCE_MAX: Span = Span::seconds(1);
const TOLERANCES_PER_WINDOW: u64 = 8;
/// A reading counts for this many rounds of asking.
const ROUNDS_KEPT: u64 = 4;

/// What the replicas' clocks tell a new leader.
pub struct Readings {
    /// At least three.
    pub wall_clocks: Vec<Stamp>,
    /// The least that the ledger's clock can read, by boot-time clocks.
    pub earliest: Stamp,
    /// Whether those have run ever since the last term.
    pub is_measured: bool,
}

pub struct LedgerClock {
    /// What is known of the time before this term, until its first block has committed that.
    pub downtime: Downtime,
    /// It read `stamp` at `since`.
    stamp: Stamp,
    since: u64,
    offset: Span,
    tolerance: Span,
    readings_age_max: u64,
    /// By seat: a wall clock's reading, and when it arrived.
    readings: [Option<(Stamp, u64)>; KEYS],
}

impl LedgerClock {
    /// Goes on from the last block's stamp and `offset`.
    pub fn new(
        protocol: &Protocol,
        (last, offset): (Stamp, Span),
        Readings { mut wall_clocks, earliest, is_measured }: Readings,
        now: u64,
    ) -> Self {
        wall_clocks.sort();
        // Of two middle readings the lower is safer, because a stamp can never be taken back.
        let median = wall_clocks[(wall_clocks.len() - 1) / 2];
        let by_wall = if is_measured { median } else { median.after(offset) };
        let tolerance = Span(protocol.seizure_window.0 / TOLERANCES_PER_WINDOW).min(TOLERANCE_MAX);
        let downtime = match is_measured {
            true => Downtime::Measured,
            // The offset may be out by one tolerance already.
            false if earliest.since(by_wall).0 <= 2 * tolerance.0 => Downtime::Estimated,
            false => {
                tracing::warn!(
                    "the wall clocks went back during an outage, so its length is unknown"
                );
                Downtime::Unknown
            }
        };
        Self {
            downtime,
            stamp: last.max(earliest).max(by_wall),
            since: now,
            offset,
            tolerance,
            readings_age_max: ROUNDS_KEPT * protocol.pace.0,
            readings: [None; KEYS],
        }
    }

    pub fn stamp(&self, now: u64) -> Stamp {
        self.stamp.after(Span(now.saturating_sub(self.since)))
    }

    /// How far it is ahead of the wall clocks.
    pub fn offset(&self) -> Span {
        self.offset
    }

    /// The wall clock of `from` read `wall` at some time between `asked_at` and `now`. Nothing
    /// changes unless three clocks say so.
    pub fn hear(&mut self, from: Seat, wall: Stamp, asked_at: u64, now: u64) {
        if now - asked_at > self.tolerance.0 {
            return;
        }
        self.readings[usize::from(from)] = Some((wall, now));
        let recent =
            self.readings.iter().flatten().filter(|it| now - it.1 <= self.readings_age_max);
        let mut clocks = Vec::from_iter(recent.map(|(wall, at)| wall.after(Span(now - at))));
        if clocks.len() < QUORUM {
            return;
        }
        clocks.sort();
        // Three clocks are at or past `low`, and three are at or before `high`.
        let (low, high) = (clocks[clocks.len() - QUORUM], clocks[QUORUM - 1]);
        let behind = low.since(self.stamp(now));
        if behind > self.tolerance {
            tracing::warn!(%behind, "three wall clocks are ahead, so the ledger's clock steps");
            (self.stamp, self.since) = (low, now);
        }
        let stamp = self.stamp(now);
        let offset = self.offset.clamp(stamp.since(high), stamp.since(low));
        if offset.0.abs_diff(self.offset.0) > self.tolerance.0 {
            tracing::warn!(%offset, "the ledger's clock has a new offset from the wall clocks");
            self.offset = offset;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 1_000;

    fn at(seconds: u64) -> Stamp {
        Stamp(Span::seconds(seconds).0)
    }

    fn started(earliest: u64, offset: u64, wall_clocks: &[u64]) -> LedgerClock {
        let (earliest, wall_clocks) = (at(earliest), wall_clocks.iter().copied().map(at).collect());
        let readings = Readings { wall_clocks, earliest, is_measured: false };
        LedgerClock::new(&Protocol::default(), (earliest, Span::seconds(offset)), readings, NOW)
    }

    /// The stamp and offset of a clock at 100 s, once it has heard these wall clocks.
    fn after_hearing(offset: u64, wall_clocks: &[u64]) -> (Stamp, Span) {
        let mut clock = started(100, offset, &[0, 0, 0]);
        (0..).zip(wall_clocks).for_each(|(seat, wall)| clock.hear(seat, at(*wall), NOW, NOW));
        (clock.stamp(NOW), clock.offset())
    }

    #[test]
    fn a_new_leader_starts_from_the_median_clock_unless_the_last_stamp_is_later() {
        assert_eq!(started(40, 0, &[9_000, 50, 60]).stamp(NOW + 5), at(60).after(Span(5)));
        assert_eq!(started(40, 0, &[9_000, 50, 9_000, 60]).stamp(NOW), at(60));
        assert_eq!(started(70, 0, &[9_000, 50, 60]).stamp(NOW), at(70));
    }

    #[test]
    fn a_ledger_that_is_an_hour_ahead_counts_an_outage() {
        assert_eq!(started(3_700, 3_600, &[140, 140, 140]).stamp(NOW), at(3_740));
    }

    #[test]
    fn three_clocks_set_the_offset_and_two_do_not() {
        assert_eq!(after_hearing(0, &[40, 40, 100, 100, 100]), (at(100), Span(0)));
        assert_eq!(after_hearing(0, &[99, 99, 99]), (at(100), Span(0)));
        assert_eq!(after_hearing(0, &[40, 100, 40, 100, 40]), (at(100), Span::seconds(60)));
        assert_eq!(after_hearing(60, &[100, 100, 40]), (at(100), Span::seconds(60)));
        assert_eq!(after_hearing(60, &[100, 100, 100]), (at(100), Span(0)));
    }

    #[test]
    fn three_clocks_step_it_forward_and_two_do_not() {
        assert_eq!(after_hearing(0, &[900, 900, 100]), (at(100), Span(0)));
        assert_eq!(after_hearing(0, &[900, 100, 500, 100, 700]), (at(500), Span(0)));
    }

    #[test]
    fn a_reading_that_was_held_up_or_is_old_counts_for_nothing() {
        let (mut clock, later) = (started(100, 0, &[0, 0, 0]), NOW + Span::seconds(50).0);
        (0..2).for_each(|seat| clock.hear(seat, at(40), NOW, NOW));
        (2..5).for_each(|seat| clock.hear(seat, at(100), NOW, later));
        clock.hear(2, at(90), later, later);
        assert_eq!(clock.offset(), Span(0));
    }
}
