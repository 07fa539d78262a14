//! A relay's calls on one connection. They go to the leader one at a time, which keeps them in order.
//!
//! Each takes a round trip, and a lane may have many proofs in that time. So pipelined proofs that
//! have waited together and continue one another go as one, and all get its answer.

use std::collections::VecDeque;

use wire::{LedgerId, Proof};

use crate::limits::{CONNECTION_PROOF_BYTES_MAX, CONNECTION_RELAY_CALLS_MAX};

pub(super) enum RelayCall {
    Cursor { source: LedgerId, lane: u8 },
    Deliver { proof: Box<Proof>, is_pipelined: bool },
}

#[derive(Default)]
pub(super) struct RelayCalls {
    /// Each with its id and its size.
    waiting: VecDeque<(u64, usize, RelayCall)>,
    bytes: usize,
    /// The ids of those that are with the leader.
    sent: Vec<u64>,
}

impl RelayCalls {
    pub fn has_room(&self) -> bool {
        self.waiting.len() < CONNECTION_RELAY_CALLS_MAX && self.bytes < CONNECTION_PROOF_BYTES_MAX
    }

    pub fn push(&mut self, id: u64, bytes: usize, call: RelayCall) {
        self.bytes += bytes;
        self.waiting.push_back((id, bytes, call));
    }

    /// What to send next, unless the last call still has no answer.
    pub fn next(&mut self) -> Option<RelayCall> {
        let mut call = self.sent.is_empty().then(|| self.take())??;
        while let RelayCall::Deliver { proof, is_pipelined: true } = &mut call
            && let Some((.., RelayCall::Deliver { proof: next, is_pipelined: true })) =
                self.waiting.front()
            && proof.is_continued_by(next)
            && let Some(RelayCall::Deliver { proof: next, .. }) = self.take()
        {
            proof.join(*next);
        }
        Some(call)
    }

    /// The leader has answered. Returns the ids of the calls that this answers, in order.
    pub fn answered(&mut self) -> Vec<u64> {
        std::mem::take(&mut self.sent)
    }

    fn take(&mut self) -> Option<RelayCall> {
        let (id, bytes, call) = self.waiting.pop_front()?;
        self.bytes -= bytes;
        self.sent.push(id);
        Some(call)
    }
}

#[test]
fn proofs_that_wait_for_one_round_trip_share_the_next() {
    let vectors: serde_json::Value =
        serde_json::from_str(include_str!("../../../../../docs/proof-vectors.json")).unwrap();
    let mut beat: Proof = serde_json::from_value(vectors["proofs"][0]["proof"].clone()).unwrap();
    beat.run = wire::Run { lane: 0, start: 0, messages: vec![], boundary: vec![] };
    let deliver = || RelayCall::Deliver { proof: beat.clone().into(), is_pipelined: true };
    let mut calls = RelayCalls::default();
    calls.push(0, 1, deliver());
    assert!(calls.next().is_some());
    for id in 1..=5 {
        let cursor = RelayCall::Cursor { source: LedgerId(1), lane: 0 };
        calls.push(id, 1, if id == 4 { cursor } else { deliver() });
        assert!(calls.next().is_none());
    }
    let mut rounds = vec![calls.answered()];
    while calls.next().is_some() {
        rounds.push(calls.answered());
    }
    assert_eq!(rounds, [vec![0], vec![1, 2, 3], vec![4], vec![5]]);
}
