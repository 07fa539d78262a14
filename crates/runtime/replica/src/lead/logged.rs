//! The requests that this term has lately put in blocks, so that their copies can be told apart.
//!
//! It is a table of fixed size, in which a request may displace another. A copy of that one then waits
//! in its signer's own queue once more. A new request is mistaken for a copy once in 2⁴⁴.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use wire::Command;

/// At 40,000 commands a second, a request stays for 26 s on average.
const PLACES: usize = 1 << 20;

pub struct Logged {
    hasher: FixedState,
    hashes: Vec<u64>,
}

impl Logged {
    /// Nobody else may know the `seed`, or could choose whom to displace.
    pub fn new(seed: u64) -> Self {
        Self { hasher: FixedState::with_seed(seed), hashes: vec![0; PLACES] }
    }

    pub fn insert(&mut self, command: &Command) {
        let hash = self.hash(command);
        self.hashes[hash as usize % PLACES] = hash;
    }

    pub fn contains(&self, command: &Command) -> bool {
        let hash = self.hash(command);
        self.hashes[hash as usize % PLACES] == hash
    }

    fn hash(&self, command: &Command) -> u64 {
        self.hasher.hash_one((command.signer, command.request))
    }
}
