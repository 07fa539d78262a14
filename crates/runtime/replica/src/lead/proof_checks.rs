//! Checks relays' proofs. A short one is checked in place, which spares a lock two wake-ups, but only
//! for a small share of the time. The rest go to the pool, so forgeries cannot hold up the leader's task.
//!
//! A link has one proof checked at a time. So when several relays bring the same one, only the first
//! copy costs a check. A connection has one call at a time, so connections take turns.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use futures::future::{self, BoxFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use link::CheckedProof;
use wire::{LedgerId, Refusal};

use super::inboxes::Inboxes;
use super::{RelayCall, Verdict};
use crate::execute::Head;
use crate::metrics::Stage;
use crate::node::Node;

/// Hashing this many messages takes less time than checking a certificate.
const IN_PLACE_MESSAGES_MAX: usize = 64;
/// Checks in place take at most one part in this many of the task's time.
const IN_PLACE_ONE_IN: u64 = 8;

#[derive(Default)]
pub struct ProofChecks {
    /// For each link that has a check running: that call, and then those that wait.
    calls: BTreeMap<LedgerId, VecDeque<RelayCall>>,
    running: FuturesUnordered<BoxFuture<'static, Checked>>,
    next_in_place_at: u64,
}

pub struct Checked {
    proof: CheckedProof,
    began: u64,
}

impl ProofChecks {
    /// Answers a call, at once if that needs no check.
    pub fn add(&mut self, call: RelayCall, node: &Node, head: &Head, inboxes: &mut Inboxes) {
        let source = call.source;
        match self.calls.entry(source) {
            _ if call.proof.is_none() => answer(call, Ok(false), inboxes),
            Entry::Occupied(mut calls) => calls.get_mut().push_back(call),
            Entry::Vacant(calls) => {
                calls.insert([call].into());
                self.start_next(source, node, head, inboxes);
            }
        }
    }

    /// The next check to finish, unless none is running. Cancel-safe.
    pub async fn next(&mut self) -> Option<Checked> {
        self.running.next().await
    }

    /// Queues a proof if it is sound and new, and answers its relay.
    pub fn finish(&mut self, checked: Checked, node: &Node, head: &Head, inboxes: &mut Inboxes) {
        let (source, now) = (checked.proof.proof().certificate.checkpoint.source, node.now());
        let call = self.calls.get_mut(&source).and_then(VecDeque::pop_front);
        node.metrics.time(Stage::ProofCheck, checked.began, now);
        let admitted = inboxes.admit(head, node.protocol(), checked.proof, now);
        answer(call.expect("a check has its call"), admitted, inboxes);
        self.start_next(source, node, head, inboxes);
    }

    /// Refuses every call that has no answer yet.
    pub fn refuse_all(self, refusal: &Refusal) {
        for call in self.calls.into_values().flatten() {
            _ = call.verdict.send(Verdict { cursor: Err(refusal.clone()), is_news: false });
        }
    }

    fn start_next(&mut self, source: LedgerId, node: &Node, head: &Head, inboxes: &mut Inboxes) {
        let Entry::Occupied(mut calls) = self.calls.entry(source) else { return };
        while let Some(mut call) = calls.get_mut().pop_front() {
            let proof = *call.proof.take().expect("only calls with proofs wait");
            let is_short = proof.run.messages.len() <= IN_PLACE_MESSAGES_MAX;
            match inboxes.check_for(head, proof) {
                Ok(Some(check)) => {
                    let began = node.now();
                    let proof = if is_short && began >= self.next_in_place_at {
                        let proof = check();
                        self.next_in_place_at = began + (node.now() - began) * IN_PLACE_ONE_IN;
                        future::ready(proof).left_future()
                    } else {
                        node.host.compute(check).right_future()
                    };
                    self.running
                        .push(Box::pin(async move { Checked { proof: proof.await, began } }));
                    return calls.get_mut().push_front(call);
                }
                unwanted => answer(call, unwanted.map(|_| false), inboxes),
            }
        }
        calls.remove();
    }
}

/// Tells a relay where its lane stands, given whether its proof brought anything new.
fn answer(call: RelayCall, admitted: Result<bool, Refusal>, inboxes: &mut Inboxes) {
    let is_news = admitted == Ok(true);
    let cursor = admitted.and_then(|_| inboxes.cursor(call.source, call.lane));
    _ = call.verdict.send(Verdict { cursor, is_news });
}
