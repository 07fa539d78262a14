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

/// What one lane's destination lacked, was given by this relay, and was seen to commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Carried {
    #[serde(flatten)]
    pub route: Route,
    pub messages: u64,
    /// Handovers to new keys.
    pub handovers: u32,
}

/// What [`once`] did, even if it was cut short.
#[derive(Debug)]
pub struct Trip {
    pub lanes: Vec<Carried>,
    /// Whether it delivered a message or a handover. If it was cut short, some of those may be
    /// committed and not counted.
    pub has_delivered: bool,
    pub outcome: Result<()>,
}

/// Carries all that waits between the venue and `home`, and the replies to it.
pub async fn once(client: &Client, home: LedgerId) -> Trip {
    let nothing = |route| Carried { route, messages: 0, handovers: 0 };
    let mut lanes: Vec<_> = Route::of_link(home).map(nothing).collect();
    // The venue's lanes go first, since a lock counts only once its ledger has echoed the venue.
    lanes.sort_by_key(|lane| lane.route);
    let (mut outcome, mut has_delivered) = (Ok(()), false);
    for _ in 0..ROUND_TRIPS {
        // A freeze on one lane must not keep the other end's from being carried.
        for lane in &mut lanes {
            outcome = outcome.and(catch_up(client, lane, &mut has_delivered).await);
            if outcome.as_ref().is_err_and(|error| !matches!(error, Error::Refused(_))) {
                break;
            }
        }
        if outcome.is_err() {
            break;
        }
    }
    Trip { lanes, has_delivered, outcome }
}

/// Takes a lane's destination to where its source is now, again if a new leader loses the proofs.
async fn catch_up(client: &Client, carried: &mut Carried, has_delivered: &mut bool) -> Result<()> {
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
        // The counts up to each cursor, since a new leader may keep only some of the proofs.
        let mut counts = vec![];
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
            let answer = destination.deliver(proof).await;
            let is_refused = matches!(answer, Err(Error::Refused(Refusal::BadProof { .. })));
            *has_delivered |= reach != added && !is_refused;
            match answer {
                // It counts even if it is no news, since that may be the answer to a second copy.
                Ok(delivered) => {
                    (cursor, added) = (delivered.cursor, reach);
                    counts.push((cursor, added));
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
        let committed =
            committed.map_err(|_| silent(destination.name(), "commits no proofs"))??;
        if let Some((_, added)) = counts.iter().rfind(|(cursor, _)| reaches(committed, *cursor)) {
            *carried = *added;
        }
        if is_delivered && reaches(committed, cursor) {
            return Ok(());
        }
    }
}

/// The destination's committed cursor, once that reaches `cursor` or the leader of `term` is replaced.
async fn commits(
    client: &Client,
    route: Route,
    cursor: Cursor,
    term: u64,
) -> Result<Option<Cursor>> {
    let mut first_seen = None;
    loop {
        let overview = client.ledger(route.destination)?.overview().await?;
        let committed = route.cursor_in(&overview.value);
        // A proof without messages moves no cursor, and goes in the next block.
        let has_moved_on = overview.at.number > *first_seen.get_or_insert(overview.at.number);
        if has_moved_on && (reaches(committed, cursor) || overview.at.term != term) {
            return Ok(committed);
        }
        sleep(POLL).await;
    }
}

fn reaches(committed: Option<Cursor>, cursor: Cursor) -> bool {
    committed.is_some_and(|it| it.epoch >= cursor.epoch && it.applied >= cursor.applied)
}

impl Carried {
    /// These counts, and what `proof` would add at `cursor`.
    fn with(self, cursor: Cursor, proof: &Proof) -> Self {
        let past = cursor.past(proof);
        let messages = self.messages + (past.applied - cursor.applied);
        let is_handover = proof.certificate.checkpoint.next_keys.is_some();
        let handovers = self.handovers + u32::from(is_handover && past.epoch > cursor.epoch);
        Self { messages, handovers, ..self }
    }
}

fn silent(ledger: &str, trouble: &str) -> Error {
    Refusal::unavailable(format_args!("{ledger} {trouble}")).into()
}
