//! On a thin path, what a relay carries from the venue gives way to a backlog of seizures.
//!
//! Separate connections would share the path evenly, and leave one lane of seizures a sixth of it.
//! So while any lane of seizures is behind, ordinary lanes wait, and lanes of seizures that are not
//! behind send seldom, because a certificate is as large as sixteen seizures. A lane has precedence
//! only while it is moving, so a dead ledger holds up no other for long.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};
use wire::{LedgerId, Proof, Protocol, URGENT_LANE};

use crate::{ProofStream, Route};

/// A lane is behind while a run of this many seizures is leaving.
const GATHERED_MIN: usize = 64;
/// How long such a run has precedence, and how long if the one before it got through.
const TRIAL: Duration = Duration::from_secs(1);
const STALLED: Duration = Duration::from_secs(3);
/// When a stalled path opens, the seizures get this long to show that they are behind.
const HEAD_START: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub(crate) struct Precedence {
    /// For each ledger whose seizures are behind, when their precedence runs out.
    leases: watch::Sender<BTreeMap<LedgerId, Instant>>,
    /// The longest that a lane of seizures gives way, which still keeps its link fresh.
    beat: Duration,
}

impl Precedence {
    pub fn new(protocol: &Protocol) -> Self {
        Self { leases: Default::default(), beat: Duration::from(protocol.stale_after) / 4 }
    }

    pub fn over(&self, route: Route, proofs: ProofStream) -> ProofStream {
        match (route.source, route.lane) {
            (LedgerId::VENUE, URGENT_LANE) => self.lease(route.destination, proofs),
            (LedgerId::VENUE, _) => self.give_way(proofs),
            _ => proofs,
        }
    }

    fn lease(&self, ledger: LedgerId, proofs: ProofStream) -> ProofStream {
        let seizures = Seizures { precedence: self.clone(), ledger, proofs, sent: Instant::now() };
        stream::unfold(seizures, async |mut it| Some((it.next().await?, it))).boxed()
    }

    fn give_way(&self, proofs: ProofStream) -> ProofStream {
        let state = (self.clone(), proofs, Instant::now());
        let yielding = stream::unfold(state, |(this, mut proofs, sent)| async move {
            if sent.elapsed() >= TRIAL {
                sleep(HEAD_START).await;
            }
            this.unleased().await;
            Some((proofs.next().await?, (this, proofs, Instant::now())))
        });
        yielding.boxed()
    }

    /// Waits until no lane of seizures has precedence.
    async fn unleased(&self) {
        let mut leases = self.leases.subscribe();
        loop {
            let last = leases.borrow_and_update().values().max().copied();
            let Some(until) = last.filter(|until| *until > Instant::now()) else { return };
            _ = timeout_at(until, leases.changed()).await;
        }
    }
}

/// One lane of seizures, which loses its precedence when it is dropped.
struct Seizures {
    precedence: Precedence,
    ledger: LedgerId,
    proofs: ProofStream,
    sent: Instant,
}

impl Seizures {
    async fn next(&mut self) -> Option<Proof> {
        let Precedence { leases, beat } = &self.precedence;
        if !leases.borrow().contains_key(&self.ledger) {
            _ = timeout_at(self.sent + *beat, self.precedence.unleased()).await;
        }
        let proof = match self.proofs.next().now_or_never() {
            Some(waiting) => waiting?,
            None => {
                self.renounce();
                self.proofs.next().await?
            }
        };
        if proof.run.messages.len() >= GATHERED_MIN {
            self.lease();
        } else {
            self.renounce();
        }
        self.sent = Instant::now();
        Some(proof)
    }

    fn lease(&self) {
        self.precedence.leases.send_modify(|leases| {
            let lease = if leases.contains_key(&self.ledger) { STALLED } else { TRIAL };
            leases.insert(self.ledger, Instant::now() + lease);
        });
    }

    fn renounce(&self) {
        self.precedence.leases.send_if_modified(|leases| leases.remove(&self.ledger).is_some());
    }
}

impl Drop for Seizures {
    fn drop(&mut self) {
        self.renounce();
    }
}
