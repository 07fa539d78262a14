//! When prices last moved, and what tells a new report from one that was held up.
//!
//! A report does not say when it was signed. But a reporter gives all its reports much the same
//! life, so the time left to the deadline shows the age. Reports that waited come all at once, so a
//! reporter whose reports keep the same time left for a while is sending new ones.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{DEADLINE_MAX, Key, Span, Stamp};

use super::collections::Sorted;

/// A report with no more than this left is too short-lived to have been signed before an outage,
/// unless its reporter's usually have more.
const SHORT_LIFE: Span = Span::seconds(5);
/// Beside this life, every report looks old.
const UNKNOWN_LIFE: Span = Span(u64::MAX);
/// How long a reporter's reports must keep the same time left, to within half of this.
const STEADY_FOR: Span = Span::seconds(1);
/// In the encoding, this stands before `moved` if `ages` comes between them.
const AGES_FOLLOW: Stamp = Stamp(u64::MAX);

#[derive(Clone, Default)]
pub struct Reporting {
    pub moved: Stamp,
    pub ages: Ages,
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Ages {
    /// When the venue last came back from an outage that was longer than a report may be old.
    pub came_back: Stamp,
    /// The time that each reporter's last report had left.
    pub lives: Sorted<Key, Span>,
    pub runs: Sorted<Key, Run>,
}

/// A reporter's latest reports that may be old, all with much the same time `left`.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Run {
    pub left: Span,
    pub first: Stamp,
    pub last: Stamp,
    /// Whether the reporter has been heard since `last`. One that has not may only be backing off.
    pub was_heard: bool,
}

impl Ages {
    /// Whether a report has far less time left than its reporter's last, or may have been signed
    /// during that outage and has far more.
    pub fn may_be_old(&self, reporter: &Key, deadline: Stamp, now: Stamp, age_max: Span) -> bool {
        let left = deadline.since(now);
        let usual = self.lives.get(reporter).copied().unwrap_or_default();
        let may_have_waited = deadline < self.came_back.after(DEADLINE_MAX) && left > SHORT_LIFE;
        (left < usual || may_have_waited) && left.0.abs_diff(usual.0) > age_max.0
    }

    /// After an outage that only wall clocks measured, no deadline shows a report's age.
    pub fn lose_time(&mut self, reporters: &[Key], now: Stamp) {
        self.came_back = now;
        self.lives.extend(reporters.iter().map(|reporter| (*reporter, UNKNOWN_LIFE)));
    }

    /// Notes a report that may be old, and tells whether it is one of a steady stream.
    pub fn is_steady(&mut self, reporter: Key, left: Span, now: Stamp, age_max: Span) -> bool {
        let new = Run { left, first: now, last: now, was_heard: false };
        let run = self.runs.entry(reporter).or_insert(new);
        let goes_on = run.left.0.abs_diff(left.0) <= STEADY_FOR.0 / 2
            && run.first >= self.came_back
            && (!run.was_heard || now.since(run.last) <= age_max);
        *run = if goes_on { Run { last: now, was_heard: false, ..*run } } else { new };
        now.since(run.first) >= STEADY_FOR
    }

    pub fn learn(&mut self, reporter: Key, left: Span) {
        self.runs.get_mut(&reporter).into_iter().for_each(|run| run.was_heard = true);
        self.lives.insert(reporter, left);
    }
}

/// Version 2 has no ages, so they are left out when there are none.
impl BorshSerialize for Reporting {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.ages != Ages::default() {
            (AGES_FOLLOW, &self.ages).serialize(writer)?;
        }
        self.moved.serialize(writer)
    }
}

impl BorshDeserialize for Reporting {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (ages, moved) = match Stamp::deserialize_reader(reader)? {
            AGES_FOLLOW => BorshDeserialize::deserialize_reader(reader)?,
            moved => (Ages::default(), moved),
        };
        Ok(Self { moved, ages })
    }
}
