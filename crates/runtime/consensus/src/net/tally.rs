//! Keeps the vote of a fenced process from counting.

use std::collections::BTreeMap;

use super::roster::Roster;
use crate::Seat;
use crate::format::Incarnation;

/// Whose votes this replica has counted in its latest candidacy. Raft cannot take one back.
#[derive(Default)]
pub(crate) struct Tally {
    term: u64,
    voters: BTreeMap<Seat, Incarnation>,
}

impl Tally {
    /// Adds a vote in `term`, and tells whether it may count. It may not once any voter is fenced,
    /// since that voter's successor can vote in the same term.
    pub fn add(&mut self, roster: &Roster, term: u64, seat: Seat, voter: Incarnation) -> bool {
        if term > self.term {
            *self = Self { term, voters: BTreeMap::new() };
        }
        let is_latest =
            |(seat, voter): (&Seat, &Incarnation)| roster.is_latest(*seat, Some(*voter));
        let counts =
            term == self.term && self.voters.iter().chain([(&seat, &voter)]).all(is_latest);
        if counts {
            self.voters.entry(seat).or_insert(voter);
        }
        counts
    }
}
