//! What a ledger's replicas tell each other outside the log: signatures, hashes and clocks.

use borsh::{BorshDeserialize, BorshSerialize};
use consensus::{Position, Seat};
use wire::{Checkpoint, Hash, LedgerId, ReplicaId, Signature, Stamp};

use crate::anchor::Count;
use crate::fingerprint::Fingerprint;
use crate::node::Node;

/// A message between replicas. New kinds go last, and a replica ignores those it does not know.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Note {
    Signed(Vec<Signing>),
    /// The sender has readers of proofs, and asks for every signature.
    Gathering,
    Fingerprint(Fingerprint),
    /// From the leader of `term`, at its start and then every `pace`.
    AskClock {
        term: u64,
        /// On its boot-time clock. The answer repeats it.
        asked_at: u64,
        /// The term's clock, once the next leader can go on from it.
        stamp: Option<Stamp>,
    },
    Clock {
        term: u64,
        wall: Stamp,
        count: Option<Count>,
        asked_at: u64,
    },
    /// To the leader: the stamp of the newest block that the sender has executed.
    Executed(Stamp),
    /// From the leader: the signatures that made one checkpoint final.
    Certified(Vec<(ReplicaId, Signing)>),
    /// The sender does not know who signed a snapshot.
    AskMandates,
    Mandates(ledger::Mandates),
    /// Just before each `Clock`, while the sender supports a newer version than its state runs.
    Supports(u16),
    /// From the leader, every `pace` while an activation waits only for replicas to prepare.
    Prepare {
        version: wire::Version,
        asked_at: u64,
    },
    /// The answer of a replica that has prepared.
    Prepared {
        asked_at: u64,
    },
    /// Just before each `Clock`, while attestations count: the sender has room for this many batches.
    Pull {
        batches: u8,
        asked_at: u64,
    },
    /// From the leader: a numbered batch of trades to check, which is an encoded list of commands.
    Attest {
        batch: u64,
        trades: Vec<u8>,
    },
    /// The sender's attestation of the good ones among them. It pulls another batch.
    Attested {
        batch: u64,
        signature: Signature,
    },
    /// From version 4: the sender's signature on the state after this block.
    SignedState {
        block: u64,
        signature: Signature,
    },
    /// The sender lacks this entry, and an observer may need it.
    AskHeld(Position),
    /// Some entries that end with that one, or else nothing.
    Held(Vec<u8>),
    /// To the leader: `false` just before each `Clock` while no client needs each block from the
    /// sender at once, and `true` as soon as one does.
    HasReaders(bool),
}

/// One replica's signature on a checkpoint.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Signing {
    pub destination: LedgerId,
    pub hands_over: bool,
    /// The checkpoint's block and hash.
    pub name: (u64, Hash),
    pub signature: Signature,
}

impl Signing {
    pub fn new(checkpoint: &Checkpoint, name: (u64, Hash), signature: Signature) -> Self {
        let (destination, hands_over) = (checkpoint.destination, checkpoint.next_keys.is_some());
        Self { destination, hands_over, name, signature }
    }
}

impl Note {
    pub fn send(&self, node: &Node, to: Seat) {
        node.consensus.send(to, wire::encode(self).into());
    }

    pub fn broadcast(&self, node: &Node) {
        node.consensus.broadcast(wire::encode(self).into());
    }
}
