//! Tells apart the folders and processes that a seat has had. `recovery/fencing.rs` has the rule.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::SEATS;

/// One unbroken history of a seat's disk. Each rejoin begins a higher one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Incarnation {
    /// That of the seat's holder, so that one which has yet to hear that it is replaced cannot
    /// fence its successor.
    pub generation: u64,
    pub number: u64,
    /// Random, so that two rejoins which know nothing of each other still differ.
    pub nonce: u64,
}

/// The latest that is known of each seat.
pub(crate) type Incarnations = [Incarnation; SEATS];

/// The incarnation that a process speaks for. One that is in doubt has none until it begins one.
pub(crate) type Claim = Option<Incarnation>;
