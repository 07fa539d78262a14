//! Who holds a ledger's seats, by the word of three of its replicas.
//!
//! A machine that has been replaced keeps its key and its address, and an old deployment file still
//! lists it. Alone it can change no seat, and is not taken for a leader or a follower.

use wire::{KEYS, Key, QUORUM, ReplicaInfo};

/// A seat, and who holds it.
pub(crate) type Holder = (usize, ReplicaInfo);

/// The identity in each seat. A list from a gateway may be short, and a missing seat gets a key
/// that nobody holds.
pub(crate) fn identities_of(holders: &[ReplicaInfo]) -> [Key; KEYS] {
    std::array::from_fn(|seat| holders.get(seat).map_or(Key::FUND, |holder| holder.identity))
}

pub(crate) struct Roster {
    pub holders: Vec<ReplicaInfo>,
    /// The holders that each of those last listed.
    reports: [Option<Vec<ReplicaInfo>>; KEYS],
    /// Whether no replica was found serving for a while, and a linked ledger has since been asked.
    pub is_searched: bool,
}

impl Roster {
    pub fn new(holders: Vec<ReplicaInfo>) -> Self {
        Self { holders, reports: Default::default(), is_searched: false }
    }

    /// Takes in the list of five that `from` gave, and tells whether that was news.
    pub fn hear(&mut self, (seat, from): &Holder, listed: Vec<ReplicaInfo>) -> bool {
        let is_known = self.reports[*seat].as_ref() == Some(&listed);
        if is_known || self.holders[*seat] != *from {
            return false;
        }
        self.reports[*seat] = Some(listed);
        self.seat(&named_by_three(&Vec::from_iter(self.reports().map(holders_in))));
        true
    }

    /// A replica that is gone cannot say that its list is out of date.
    pub fn forget_report(&mut self, seat: usize) -> bool {
        self.reports[seat].take().is_some()
    }

    /// Tells whether any of `holders` was news. As among replicas, a seat never goes back.
    pub fn seat(&mut self, holders: &[Holder]) -> bool {
        let mut is_news = false;
        for (seat, holder) in holders {
            if self.holders[*seat].generation < holder.generation {
                (self.holders[*seat], self.reports[*seat], is_news) = (holder.clone(), None, true);
            }
        }
        is_news
    }

    /// Whether three replicas know of no later holder of `seat`.
    pub fn is_confirmed(&self, seat: usize) -> bool {
        let generation = self.holders[seat].generation;
        self.reports().filter(|listed| listed[seat].generation <= generation).count() >= QUORUM
    }

    /// The same, or else a search has found nobody who knows of one. That lets the last replicas of
    /// a ledger that is down say what they had committed.
    pub fn is_credible(&self, seat: usize) -> bool {
        let generation = self.holders[seat].generation;
        let is_unchallenged = self.reports().all(|listed| listed[seat].generation <= generation);
        self.is_confirmed(seat) || self.is_searched && is_unchallenged
    }

    /// The later holders that fewer than three replicas have named.
    pub fn rumoured(&self) -> Vec<ReplicaInfo> {
        let mut rumoured = vec![];
        for (listed, holder) in self.reports().flat_map(|listed| listed.iter().zip(&self.holders)) {
            if listed.generation > holder.generation && !rumoured.contains(listed) {
                rumoured.push(listed.clone());
            }
        }
        rumoured
    }

    pub fn reports(&self) -> impl Iterator<Item = &[ReplicaInfo]> {
        self.reports.iter().flatten().map(Vec::as_slice)
    }
}

fn holders_in(listed: &[ReplicaInfo]) -> Vec<Holder> {
    listed.iter().cloned().enumerate().collect()
}

/// The holders that are in three of `lists`, each from a different replica.
pub(crate) fn named_by_three(lists: &[Vec<Holder>]) -> Vec<Holder> {
    let namers = |holder: &Holder| lists.iter().filter(|list| list.contains(holder)).count();
    lists.iter().flatten().filter(|holder| namers(holder) >= QUORUM).cloned().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn founders() -> Vec<ReplicaInfo> {
        fixtures::deployment(1).ledgers[0].replicas.clone()
    }

    /// The founders, but with these generations.
    fn listing(generations: [u64; KEYS]) -> Vec<ReplicaInfo> {
        let aged = |(founder, generation)| ReplicaInfo { generation, ..founder };
        founders().into_iter().zip(generations).map(aged).collect()
    }

    fn after(reports: &[(usize, [u64; KEYS])]) -> Roster {
        let mut roster = Roster::new(founders());
        for (seat, generations) in reports {
            roster.hear(&(*seat, founders()[*seat].clone()), listing(*generations));
        }
        roster
    }

    const FALSE: [u64; KEYS] = [0, 9, 9, 9, 9];
    const TRUE: [u64; KEYS] = [1, 0, 0, 0, 0];

    #[test]
    fn a_seat_changes_on_the_word_of_three_replicas() {
        let heard =
            [(0, FALSE), (0, FALSE), (1, TRUE), (1, TRUE), (2, TRUE), (3, TRUE), (0, FALSE)];
        assert_eq!(after(&heard[..5]).holders, founders());
        assert_eq!(after(&heard).holders, listing(TRUE));
        assert_eq!(after(&heard).rumoured(), []);
    }

    #[test]
    fn a_replica_is_confirmed_by_three_that_know_of_no_successor() {
        let roster = after(&[(0, FALSE), (1, TRUE), (2, TRUE)]);
        assert!((0..KEYS).all(|seat| !roster.is_confirmed(seat)));
        let roster = after(&[(0, [0; KEYS]), (1, TRUE), (2, TRUE)]);
        assert_eq!([0, 1].map(|seat| roster.is_confirmed(seat)), [false, true]);
    }
}
