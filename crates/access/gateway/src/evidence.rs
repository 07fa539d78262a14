//! Fetches a ledger's certified state for many callers, so that none can keep it from another.
//!
//! A caller that wants a state which does not exist yet waits here, with no turn, and all such callers
//! share one question for the next state. So a turn lasts only while the follower works.

use admission::turns::{Caller, Turns};
use bytes::Bytes;
use client::Ledger;
use tokio::sync::watch;
use tokio::time::timeout;
use wire::stream::{Evidence, Selection};
use wire::{Key, Refusal, Span, Stamp, encode};

use crate::limits::{PAGES_MAX, PATIENCE, STATE_PROOFS_MAX, STATE_WAIT_MAX, WHOLE_STATES_MAX};
use crate::sharing::Batched;

pub(crate) struct Prover {
    /// A connection of its own, since the answers are slow or large.
    follower: Ledger,
    /// The stamp of the newest state that is known to be certified, and of the newest with its records.
    newest: [watch::Sender<Stamp>; 2],
    next_state: Batched<bool, Result<(), Refusal>>,
    /// Pages are large and whole states may wait for room, so neither takes a proven read's turns.
    state_proofs: Turns,
    whole_states: Turns,
    pages: Turns,
    /// By encoded request.
    answers: Batched<Vec<u8>, Result<Bytes, Refusal>>,
}

impl Prover {
    pub fn new(follower: &Ledger) -> Self {
        Self {
            follower: follower.separate(),
            newest: Default::default(),
            next_state: Batched::new(),
            state_proofs: Turns::new(STATE_PROOFS_MAX),
            whole_states: Turns::new(WHOLE_STATES_MAX),
            pages: Turns::new(PAGES_MAX),
            answers: Batched::new(),
        }
    }

    pub async fn fetch(&self, asked: Evidence, caller: &Caller) -> Result<Bytes, Refusal> {
        let turns = match asked {
            Evidence::State { from, records } => {
                let certified = self.await_state(from, records != Selection::None);
                let late = |_| {
                    Refusal::unavailable("three replicas have not signed a recent enough state")
                };
                timeout(STATE_WAIT_MAX, certified).await.map_err(late)??;
                if records == Selection::All { &self.whole_states } else { &self.state_proofs }
            }
            Evidence::Page { .. } | Evidence::Messages { .. } => &self.pages,
        };
        // Each caller waits for a turn of its own, lest it wait in the place of one who asked the same.
        let turn = turns.take(caller, PATIENCE).await.ok_or(Refusal::Overloaded)?;
        let follower = self.follower.clone();
        let ask = async move {
            let _turn = turn;
            follower.evidence(asked).await.map_err(client::Error::into_refusal)
        };
        self.answers.get(encode(&asked), ask).await
    }

    async fn await_state(&self, from: Stamp, with_records: bool) -> Result<(), Refusal> {
        let newest = &self.newest[usize::from(with_records)];
        let mut known = newest.subscribe();
        while *known.borrow_and_update() < from {
            let ask = learn_next_state(self.follower.clone(), newest.clone(), with_records);
            tokio::select! {
                biased;
                _ = known.changed() => {}
                learned = self.next_state.get(with_records, ask) => learned?,
            }
        }
        Ok(())
    }
}

async fn learn_next_state(
    follower: Ledger,
    newest: watch::Sender<Stamp>,
    with_records: bool,
) -> Result<(), Refusal> {
    // A follower keeps the records of its states only while somebody asks for some.
    let records = if with_records { Selection::Owner(Key([0; 32])) } else { Selection::None };
    let from = newest.borrow().after(Span(1));
    let proof = follower.state_proof(from, records).await.map_err(client::Error::into_refusal)?;
    newest.send_replace(proof.certified.state.block.stamp);
    Ok(())
}
