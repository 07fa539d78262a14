//! Carries what is waiting on one link, and stops.

use std::time::Duration;

use client::{Client, Error, Result, Route};
use serde::Serialize;
use tokio::time::{sleep, timeout};
use wire::stream::BEAT_PACES_MAX;
use wire::{Cursor, LedgerId, Proof, ProofFault, Refusal};

use crate::freeze;

/// The first brings the venue a request, the second its reply and any seizure's result, and the
/// third the acknowledgements.
const ROUND_TRIPS: usize = 3;
/// How long a source may send no proof, and a destination take to commit one, beyond the few paces
/// for which an idle lane is quiet.
const SILENCE_SPARE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(20);

/// What was committed on one lane because of this relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Carried {
    #[serde(flatten)]
    pub route: Route,
    pub messages: u64,
    /// Handovers to new keys.
    pub handovers: u32,
}

/// Carries all that waits between the venue and `home`, and the replies to it. It says what each
/// lane took, even if it was cut short.
pub async fn once(client: &Client, home: LedgerId) -> (Vec<Carried>, Result<()>) {
    let nothing = |route| Carried { route, messages: 0, handovers: 0 };
    let mut lanes: Vec<_> = Route::of_link(home).map(nothing).collect();
    // The venue's lanes go first, since a lock counts only once its ledger has echoed the venue.
    lanes.sort_by_key(|lane| lane.route);
    let mut outcome = Ok(());
    for _ in 0..ROUND_TRIPS {
        // A freeze on one lane must not keep the other end's from being carried.
        for lane in &mut lanes {
            outcome = outcome.and(catch_up(client, lane).await);
            if outcome.as_ref().is_err_and(|error| !matches!(error, Error::Refused(_))) {
                break;
            }
        }
        if outcome.is_err() {
            break;
        }
    }
    (lanes, outcome)
}

/// Takes a lane's destination to where its source is now, again if a new leader loses the proofs.
async fn catch_up(client: &Client, carried: &mut Carried) -> Result<()> {
    let route = carried.route;
    let (source, destination) = (client.ledger(route.source)?, client.ledger(route.destination)?);
    let pace = Duration::from(client.deployment().protocol.pace);
    let silence_max = SILENCE_SPARE + pace * BEAT_PACES_MAX as u32;
    let present = source.overview().await?.at.number;
    loop {
        let term = destination.overview().await?.at.term;
        let mut cursor = destination.cursor(route.source, route.lane).await?;
        let (mut proofs, mut added) =
            (source.proofs(route.destination, route.lane, cursor), *carried);
        let is_delivered = loop {
            let next = timeout(silence_max, proofs.next()).await;
            let proof = next.map_err(|_| silent(source.name(), "sends no proofs"))??;
            if proof.certificate.checkpoint.frozen {
                _ = freeze::carry(source, destination, proof).await;
                return Err(Refusal::from(ProofFault::Frozen).into());
            }
            let is_current = proof.certificate.checkpoint.block >= present;
            let is_last = proof.is_caught_up() && is_current;
            let reach = added.with(cursor, &proof);
            match destination.deliver(proof).await {
                Ok(delivered) => {
                    cursor = delivered.cursor;
                    added = if delivered.is_news { reach } else { added };
                }
                Err(Error::Refused(Refusal::BadProof { fault }))
                    if matches!(fault, ProofFault::Gap | ProofFault::WrongEpoch)
                        && destination.cursor(route.source, route.lane).await? != cursor =>
                {
                    break false;
                }
                Err(Error::Refused(Refusal::BadProof { fault: ProofFault::Backlogged }))
                    if !is_current =>
                {
                    break false;
                }
                Err(error) => return Err(error),
            }
            if is_last {
                break true;
            }
        };
        let committed = timeout(silence_max, commits(client, route, cursor, term)).await;
        if committed.map_err(|_| silent(destination.name(), "commits no proofs"))?? {
            *carried = added;
            if is_delivered {
                return Ok(());
            }
        }
    }
}

/// Waits for the destination to commit up to `cursor`, unless the leader of `term` is replaced.
async fn commits(client: &Client, route: Route, cursor: Cursor, term: u64) -> Result<bool> {
    let mut first_seen = None;
    loop {
        let overview = client.ledger(route.destination)?.overview().await?;
        let reaches = |at: Cursor| at.epoch >= cursor.epoch && at.applied >= cursor.applied;
        // A proof without messages moves no cursor, and goes in the next block.
        let has_moved_on = overview.at.number > *first_seen.get_or_insert(overview.at.number);
        if has_moved_on && route.cursor_in(&overview.value).is_some_and(reaches) {
            return Ok(true);
        }
        if overview.at.term != term {
            return Ok(false);
        }
        sleep(POLL).await;
    }
}

impl Carried {
    /// These counts, and what `proof` would add at `cursor`.
    fn with(self, cursor: Cursor, proof: &Proof) -> Self {
        let messages = self.messages + (cursor.past(proof).applied - cursor.applied);
        let handovers =
            self.handovers + u32::from(proof.certificate.checkpoint.next_keys.is_some());
        Self { messages, handovers, ..self }
    }
}

fn silent(ledger: &str, trouble: &str) -> Error {
    Refusal::unavailable(format_args!("{ledger} {trouble}")).into()
}
