//! Short names for signers and requests, and the requests that this term has lately put in blocks.
//!
//! A name only decides where a command waits. Two signers with one name would share a queue.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use wire::{Key, RequestId};

/// At 40,000 commands a second, a request stays for 26 s on average.
const PLACES: usize = 1 << 20;

/// The name under which a signer's copies wait, apart from its new commands.
pub fn copies_of(signer: u64) -> u64 {
    signer | 1
}

pub fn is_of_copies(name: u64) -> bool {
    name == copies_of(name)
}

#[derive(Clone)]
pub struct Names(FixedState);

impl Names {
    /// Nobody else may know the `seed`, or could choose whose name to take.
    pub fn new(seed: u64) -> Self {
        Self(FixedState::with_seed(seed))
    }

    pub fn of_signer(&self, signer: &Key) -> u64 {
        self.0.hash_one(signer) & !1
    }

    pub fn of_request(&self, signer: &Key, request: &RequestId) -> u64 {
        self.0.hash_one((signer, request))
    }
}

/// Tells copies apart. It is a table of fixed size, in which a request may displace another. A copy of
/// that one then waits in its signer's own queue once more. A new request is mistaken for a copy once in 2⁴⁴.
pub struct Logged(Vec<u64>);

impl Default for Logged {
    fn default() -> Self {
        Self(vec![0; PLACES])
    }
}

impl Logged {
    pub fn insert(&mut self, request: u64) {
        self.0[request as usize % PLACES] = request;
    }

    pub fn contains(&self, request: u64) -> bool {
        self.0[request as usize % PLACES] == request
    }
}
