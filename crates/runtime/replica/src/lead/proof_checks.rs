//! Checks relays' proofs. A short one is checked in place, which spares a lock two wake-ups, but only
//! for a small share of the time. The rest go to the pool, so forgeries cannot hold up the leader's task.
//!
//! A link has one proof checked at a time. So when several relays bring the same one, only the first
//! copy costs a check. A connection has one call at a time, so connections take turns.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use link::CheckedProof;
use wire::{LedgerId, Refusal};

use super::inboxes::Inboxes;
use super::{RelayCall, Verdict};
use crate::execute::Head;
use crate::metrics::Stage;
use crate::node::Node;

/// Hashing this many messages takes about as long as checking a certificate.
const IN_PLACE_MESSAGES_MAX: usize = 512;
/// Checks in place take at most one part in this many of the task's time. Three busy links need half of that.
const IN_PLACE_ONE_IN: u64 = 4;
/// That share is measured over this many microseconds, since proofs arrive together after any stall.
const IN_PLACE_SPAN: u64 = 100_000;

#[derive(Default)]
pub struct ProofChecks {
    /// For each link that has a check running: that call, and then those that wait.
    calls: BTreeMap<LedgerId, VecDeque<RelayCall>>,
    running: FuturesUnordered<BoxFuture<'static, Checked>>,
    /// When the checks in place so far will be within their share.
    in_place_paid_at: u64,
}

pub struct Checked {
    proof: CheckedProof,
    began: u64,
}

impl Checked {
    fn admit(self, call: RelayCall, node: &Node, head: &Head, inboxes: &mut Inboxes) {
        let now = node.now();
        node.metrics.time(Stage::ProofCheck, self.began, now);
        answer(call, inboxes.admit(head, node.protocol(), self.proof, now), inboxes);
    }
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
        let source = checked.proof.proof().certificate.checkpoint.source;
        let call = self.calls.get_mut(&source).and_then(VecDeque::pop_front);
        checked.admit(call.expect("a check has its call"), node, head, inboxes);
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
            let began = node.now();
            let is_in_place = proof.run.messages.len() <= IN_PLACE_MESSAGES_MAX
                && self.in_place_paid_at <= began + IN_PLACE_SPAN;
            match inboxes.check_for(&head.links, proof) {
                Ok(Some(check)) if is_in_place => {
                    Checked { proof: check(), began }.admit(call, node, head, inboxes);
                    self.in_place_paid_at =
                        self.in_place_paid_at.max(began) + (node.now() - began) * IN_PLACE_ONE_IN;
                }
                Ok(Some(check)) => {
                    let checked = node.host.compute(move || Checked { proof: check(), began });
                    self.running.push(Box::pin(checked));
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
