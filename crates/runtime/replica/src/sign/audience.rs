//! Who is sent this replica's signatures. Times are boot-time microseconds.
//!
//! Only a replica that serves proofs needs every certificate. That is the leader, where relays read
//! by default, and any follower that says that it has readers. Once a `pace` the leader passes a link's
//! certificate on to everyone, so that any replica has a recent certificate for a new reader.

use wire::{Checkpoint, KEYS, ReplicaId, Span};

/// A follower asks once a `pace`, and is served for this many, so that a late note leaves no gap.
const PACES_SERVED: u64 = 3;

/// The leader passes a certificate on when this differs from that of the one before.
pub type Round = (u64, u64, Option<u64>, bool);

pub fn round_of(checkpoint: &Checkpoint, pace: Span) -> Round {
    let echo_term = checkpoint.echo.map(|echo| echo.term);
    (checkpoint.stamp.0 / pace.0, checkpoint.term, echo_term, checkpoint.frozen)
}

pub struct Audience {
    pace: u64,
    served_until: [u64; KEYS],
    ask_again_at: u64,
}

impl Audience {
    pub fn new(pace: Span) -> Self {
        Self { pace: pace.0, served_until: [0; KEYS], ask_again_at: 0 }
    }

    /// Notes that `replica` has asked for every signature.
    pub fn add(&mut self, replica: ReplicaId, now: u64) {
        self.served_until[replica.index()] = now + PACES_SERVED * self.pace;
    }

    pub fn includes(&self, replica: ReplicaId, leader: Option<ReplicaId>, now: u64) -> bool {
        leader.is_none_or(|leader| leader == replica) || now < self.served_until[replica.index()]
    }

    /// Whether this replica, which has readers, should now ask its peers.
    pub fn should_ask(&mut self, now: u64) -> bool {
        let is_due = now >= self.ask_again_at;
        if is_due {
            self.ask_again_at = now + self.pace;
        }
        is_due
    }
}

#[test]
fn signatures_go_to_the_leader_and_for_three_paces_to_whoever_asks() {
    let mut audience = Audience::new(Span(100));
    audience.add(ReplicaId(3), 1_000);
    let included = |leader: Option<u8>, now| {
        let includes = |it: &u8| audience.includes(ReplicaId(*it), leader.map(ReplicaId), now);
        Vec::from_iter((0..5).filter(includes))
    };
    assert_eq!(included(Some(1), 1_299), [1, 3]);
    assert_eq!(included(Some(1), 1_300), [1]);
    assert_eq!(included(None, 1_300), [0, 1, 2, 3, 4]);
}
