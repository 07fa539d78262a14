//! On a thin path, a relay's ordinary lanes give way to a backlog of seizures on any of its links.
//!
//! Separate connections would share the path evenly, and leave one lane of seizures a sixth of it.
//! A lane has precedence only while it is moving, so a dead ledger holds up no other.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};
use wire::{LedgerId, URGENT_LANE};

use crate::{ProofStream, Route};

/// A lane is behind when this many seizures have gathered while one run took this long to leave.
const GATHERED_MIN: usize = 64;
const SLOW: Duration = Duration::from_millis(50);
/// Its precedence ends if no further run leaves for this long.
const STALLED: Duration = Duration::from_secs(3);

/// For each ledger whose seizures are behind, when their precedence runs out.
#[derive(Clone, Default)]
pub(crate) struct Precedence(watch::Sender<BTreeMap<LedgerId, Instant>>);

impl Precedence {
    pub fn over(&self, route: Route, proofs: ProofStream) -> ProofStream {
        match (route.source, route.lane) {
            (LedgerId::VENUE, URGENT_LANE) => self.claim(route.destination, proofs),
            (LedgerId::VENUE, _) => self.give_way(proofs),
            _ => proofs,
        }
    }

    fn claim(&self, ledger: LedgerId, proofs: ProofStream) -> ProofStream {
        let state = (self.0.clone(), proofs, Instant::now());
        let claiming = stream::unfold(state, move |(claims, mut proofs, taken)| async move {
            let slow = taken.elapsed() >= SLOW;
            let (proof, now) = (proofs.next().await?, Instant::now());
            claims.send_if_modified(|claims| {
                match slow && proof.run.messages.len() >= GATHERED_MIN {
                    true => claims.insert(ledger, now + STALLED).is_none(),
                    false => claims.remove(&ledger).is_some(),
                }
            });
            Some((proof, (claims, proofs, now)))
        });
        claiming.boxed()
    }

    fn give_way(&self, proofs: ProofStream) -> ProofStream {
        let state = (self.0.clone(), proofs);
        let yielding = stream::unfold(state, |(claims, mut proofs)| async move {
            let mut claimed = claims.subscribe();
            loop {
                let last = claimed.borrow_and_update().values().max().copied();
                match last.filter(|until| *until > Instant::now()) {
                    Some(until) => drop(timeout_at(until, claimed.changed()).await),
                    None => return Some((proofs.next().await?, (claims, proofs))),
                }
            }
        });
        yielding.boxed()
    }
}
