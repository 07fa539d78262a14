//! When prices last moved, and what tells a new report from one that has waited out an outage.
//!
//! A report does not say when it was signed. But a reporter gives all its reports much the same
//! life, so the time left to the deadline shows the age. Reports that waited come all at once, so a
//! reporter whose reports keep the same time left for a while is sending new ones.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{DEADLINE_MAX, Key, Span, Stamp};

use super::collections::Sorted;

/// A report with no more than this left is taken for a short-lived one, whoever sent it.
const SHORT_LIFE: Span = Span::seconds(5);
/// How long a reporter's reports must keep the same time left, to within half of this.
const STEADY_FOR: Span = Span::seconds(1);
/// In the encoding, this stands before `moved` if `ages` comes between them.
const AGES_FOLLOW: Stamp = Stamp(u64::MAX);

#[derive(Clone, Default)]
pub(crate) struct Reporting {
    pub moved: Stamp,
    pub ages: Ages,
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Ages {
    /// When the venue last came back from an outage that was longer than a report may be old.
    pub came_back: Stamp,
    /// The time that each reporter's last report had left.
    lives: Sorted<Key, Span>,
    /// The time that a reporter's refused reports have had left, and since when.
    refused: Sorted<Key, (Span, Stamp)>,
}

impl Ages {
    /// Whether a report may have been signed during that outage, and does not look new.
    pub fn may_be_old(&self, reporter: &Key, deadline: Stamp, now: Stamp, age_max: Span) -> bool {
        let (left, usual) = (deadline.since(now), self.lives.get(reporter).copied());
        deadline < self.came_back.after(DEADLINE_MAX)
            && left > SHORT_LIFE
            && left.0.abs_diff(usual.unwrap_or_default().0) > age_max.0
    }

    /// Notes a report that may be old, and tells whether it is one of a steady stream.
    pub fn is_steady(&mut self, reporter: Key, left: Span, now: Stamp) -> bool {
        let run = self.refused.entry(reporter).or_insert((left, now));
        if run.0.0.abs_diff(left.0) > STEADY_FOR.0 / 2 || run.1 < self.came_back {
            *run = (left, now);
        }
        now.since(run.1) >= STEADY_FOR
    }

    pub fn learn(&mut self, reporter: Key, left: Span) {
        self.refused.remove(&reporter);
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
