//! On a thin path, what a relay carries from the venue gives way to a backlog of seizures.
//!
//! Separate connections would share the path evenly, and leave one lane of seizures a sixth of it.
//! So while any lane of seizures is behind, ordinary lanes wait, and the others send few proofs
//! that have no messages. A lane has precedence only while it is moving, so a dead ledger holds up
//! no other for long.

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
    claims: watch::Sender<BTreeMap<LedgerId, Instant>>,
    /// A link stays fresh on one proof this often.
    beat: Duration,
}

impl Precedence {
    pub fn new(protocol: &Protocol) -> Self {
        Self { claims: Default::default(), beat: Duration::from(protocol.stale_after) / 4 }
    }

    pub fn over(&self, route: Route, proofs: ProofStream) -> ProofStream {
        match (route.source, route.lane) {
            (LedgerId::VENUE, URGENT_LANE) => self.claim(route.destination, proofs),
            (LedgerId::VENUE, _) => self.give_way(proofs),
            _ => proofs,
        }
    }

    fn claim(&self, ledger: LedgerId, proofs: ProofStream) -> ProofStream {
        let seizures = Seizures { precedence: self.clone(), ledger, proofs, sent: Instant::now() };
        stream::unfold(seizures, async |mut it| Some((it.next().await?, it))).boxed()
    }

    fn give_way(&self, proofs: ProofStream) -> ProofStream {
        let state = (self.clone(), proofs, Instant::now());
        let yielding = stream::unfold(state, |(this, mut proofs, sent)| async move {
            if sent.elapsed() >= TRIAL {
                sleep(HEAD_START).await;
            }
            let mut claims = this.claims.subscribe();
            while let Some(until) = this.claimed() {
                _ = timeout_at(until, claims.changed()).await;
            }
            Some((proofs.next().await?, (this, proofs, Instant::now())))
        });
        yielding.boxed()
    }

    /// Until when some lane of seizures has precedence, if any has.
    fn claimed(&self) -> Option<Instant> {
        self.claims.borrow().values().max().copied().filter(|until| *until > Instant::now())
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
        loop {
            let proof = match self.proofs.next().now_or_never() {
                Some(waiting) => waiting?,
                None => {
                    self.renounce();
                    self.proofs.next().await?
                }
            };
            if proof.run.messages.len() >= GATHERED_MIN {
                self.claim();
            } else {
                self.renounce();
            }
            let is_spared = is_beat(&proof)
                && self.sent.elapsed() < self.precedence.beat
                && self.precedence.claimed().is_some();
            if !is_spared {
                self.sent = Instant::now();
                return Some(proof);
            }
        }
    }

    fn claim(&self) {
        self.precedence.claims.send_modify(|claims| {
            let lease = if claims.contains_key(&self.ledger) { STALLED } else { TRIAL };
            claims.insert(self.ledger, Instant::now() + lease);
        });
    }

    fn renounce(&self) {
        self.precedence.claims.send_if_modified(|claims| claims.remove(&self.ledger).is_some());
    }
}

impl Drop for Seizures {
    fn drop(&mut self) {
        self.renounce();
    }
}

/// Whether any later proof would do as well.
fn is_beat(proof: &Proof) -> bool {
    proof.run.messages.is_empty() && proof.certificate.checkpoint.next_keys.is_none()
}
