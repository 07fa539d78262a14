//! Where a fired order resumes, once it has got past its family's orders at the front of a book.
//!
//! A family is a parent and its sub-accounts, which do not trade with each other. It may have more
//! orders at the front than one try can read. So the book remembers how far they reach, and lists the
//! strangers' orders that have been placed among them since. Each order is then read only once, however
//! many of the family's stops are tried, and no stranger loses its priority.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Key, Price, Side, Span, Stamp};

use super::collections::Sorted;
use super::depth::{Maker, rank};

/// Only one family can be at the front of a side. A few more runs are kept for each, so that a family
/// that is briefly there does not cost another its place.
const RUNS_MAX: usize = 4;
/// Every order that rests must be compared with each run, so one that no try has used for this long goes.
const KEPT_FOR: Span = Span::seconds(10);

/// An order's rank and arrival. The lowest is met first.
type Place = (u64, u64);

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct FamilyRuns(Vec<FamilyRun>);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct FamilyRun {
    /// Any account of the family.
    member: Key,
    side: Side,
    /// Every order up to here is the family's, or is among `strangers`.
    end: Place,
    strangers: Sorted<Place>,
    /// How many orders have been read to find `end`.
    length: u64,
    used: Stamp,
}

fn place_of(maker: &Maker) -> Place {
    (rank(maker.side, maker.price.0), maker.order.arrival)
}

impl FamilyRun {
    fn is_of(&self, member: &Key, side: Side) -> bool {
        self.side == side && self.member.is_related_to(member)
    }
}

impl FamilyRuns {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The first price and arrival on `side` that may not be the family's, if it has a run there.
    pub fn resume_at(&self, member: &Key, side: Side) -> Option<(Price, u64)> {
        let run = self.0.iter().find(|it| it.is_of(member, side))?;
        let (key, arrival) = run.strangers.first().unwrap_or((run.end.0, run.end.1 + 1));
        Some((Price(rank(side, key)), arrival))
    }

    /// Whether the family's run reaches as far as `maker`.
    pub fn covers(&self, member: &Key, maker: &Maker) -> bool {
        self.0.iter().any(|it| it.is_of(member, maker.side) && place_of(maker) <= it.end)
    }

    /// Notes that all orders up to `last` are the family's, which took reading `count` more of them.
    pub fn extend(&mut self, member: &Key, last: &Maker, count: u64, now: Stamp) {
        let (side, end) = (last.side, place_of(last));
        if let Some(run) = self.0.iter_mut().find(|it| it.is_of(member, side)) {
            (run.end, run.length, run.used) = (run.end.max(end), run.length + count, now);
            // Void orders can leave a book ahead of their removal.
            while let Some(gone) = run.strangers.first().filter(|it| *it < end) {
                run.strangers.remove(&gone);
            }
            return;
        }
        let on_side = (0..self.0.len()).filter(|it| self.0[*it].side == side);
        if on_side.clone().count() == RUNS_MAX {
            let shortest = on_side.min_by_key(|it| self.0[*it].length);
            self.0.remove(shortest.expect("there are runs"));
        }
        let strangers = Sorted::default();
        self.0.push(FamilyRun { member: *member, side, end, strangers, length: count, used: now });
    }

    /// Follows an order of `owner` that has come to rest.
    #[cold]
    pub fn add(&mut self, owner: &Key, maker: &Maker, now: Stamp) {
        self.0.retain(|it| now.since(it.used) < KEPT_FOR);
        let place = place_of(maker);
        for run in self.0.iter_mut().filter(|it| it.side == maker.side && place <= it.end) {
            if !run.member.is_related_to(owner) {
                run.strangers.add(place);
            }
        }
    }

    /// Follows an order that has left the book.
    #[inline]
    pub fn remove(&mut self, maker: &Maker) {
        for run in self.0.iter_mut().filter(|it| it.side == maker.side) {
            run.strangers.remove(&place_of(maker));
        }
    }
}
