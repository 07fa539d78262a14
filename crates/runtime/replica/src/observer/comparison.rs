//! Compares an observer's hashes with those that three replicas agree on.
//!
//! A restored ledger uses block numbers again, so hashes from the two sides of a restore are not compared.

use std::collections::BTreeMap;

use wire::{Fingerprint, FingerprintSubject, Hash, KEYS, QUORUM, Restore};

/// How many hashes of each party may wait. They come two a second.
const WAITING_MAX: usize = 1_024;

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Agrees,
    Differs,
}

type Hashes = BTreeMap<(u64, FingerprintSubject), Hash>;

#[derive(Default)]
pub struct Comparison {
    own: Hashes,
    /// Each has a bound of its own, so that no replica can push out another's.
    seats: [Hashes; KEYS],
    /// A term of the history that each seat's hashes are of.
    terms: [u64; KEYS],
    /// The last block up to which its effects are taken to be right.
    agreed: u64,
    has_differed: bool,
}

impl Comparison {
    /// A state has been loaded at this block.
    pub fn restart(&mut self, block: u64) {
        (self.own, self.agreed, self.has_differed) = (Hashes::new(), block, false);
    }

    /// The replica in a `seat` is in this `term`, and is about to send its hashes anew.
    pub fn begin_seat(&mut self, seat: usize, term: u64) {
        (self.seats[seat], self.terms[seat]) = (Hashes::new(), term);
    }

    /// The last block whose effects agreed, if some hash has differed.
    pub fn agreed_before_difference(&self) -> Option<u64> {
        self.has_differed.then_some(self.agreed)
    }

    /// `own_term` is that of the observer's last block.
    pub fn add(
        &mut self,
        seat: Option<usize>,
        fingerprint: Fingerprint,
        own_term: u64,
    ) -> Option<Verdict> {
        let Fingerprint { block, subject, hash } = fingerprint;
        let (key, hashes) =
            ((block, subject), seat.map_or(&mut self.own, |it| &mut self.seats[it]));
        hashes.insert(key, hash);
        if hashes.len() > WAITING_MAX {
            hashes.pop_first();
        }
        let is_of_own_history =
            |term: u64| !Restore::is_between(term.min(own_term), term.max(own_term));
        let seats = self.seats.iter().zip(self.terms).filter(|(_, term)| is_of_own_history(*term));
        let theirs = || seats.clone().filter_map(|(hashes, _)| hashes.get(&key));
        let majority = theirs().find(|hash| theirs().filter(|it| it == hash).count() >= QUORUM)?;
        let agrees = self.own.remove(&key)? == *majority;
        self.has_differed |= !agrees;
        if !self.has_differed && subject == FingerprintSubject::Effects {
            self.agreed = self.agreed.max(block);
        }
        Some(if agrees { Verdict::Agrees } else { Verdict::Differs })
    }
}

#[test]
fn only_three_replicas_who_agree_outvote_an_observer() {
    let mut comparison = Comparison::default();
    let mut add = |seat, block, hash| {
        let subject = FingerprintSubject::Effects;
        comparison.add(seat, Fingerprint { block, subject, hash: Hash([hash; 32]) }, 1)
    };
    let heard = [(None, 1), (Some(0), 2), (Some(0), 2), (Some(1), 2), (Some(2), 1), (Some(3), 1)];
    assert!(heard.into_iter().all(|(seat, hash)| add(seat, 9, hash).is_none()));
    assert_eq!(add(Some(4), 9, 1), Some(Verdict::Agrees));
    assert!((0..3).all(|seat| add(Some(seat), 20, 2).is_none()));
    assert_eq!(add(None, 20, 1), Some(Verdict::Differs));
    assert_eq!(comparison.agreed_before_difference(), Some(9));
}
