//! Carries one lane: reads proofs from the source's leader and pushes them to the
//! destination's leader, many at a time. Whatever goes wrong, it asks for the receiver's cursor
//! and continues from there.

use std::collections::VecDeque;
use std::time::Duration;

use client::{Backoff, Connection, Ledger};
use futures::stream::{self, FuturesOrdered};
use futures::{FutureExt, StreamExt};
use host::Random;
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep, sleep_until};
use wire::stream::{Request, Response};
use wire::{Cursor, Proof, ProofFault, RUN_MESSAGES_MAX, Refusal, Run};

use crate::freeze;
use crate::merge::merged;
use crate::metrics::Counts;
use crate::recent::{Recent, implied, weight};
use crate::spare::Duplicates;
use crate::window::Window;
use crate::{Passage, ProofStream, Route};

/// How often the cursor is asked for, which is how an idle lane notices a restore or a repair.
const CURSOR_POLL: Duration = Duration::from_secs(1);
/// How long the destination may leave every call unanswered before it is dialled afresh, since after a
/// cut in the network TCP may not try again for seconds. A slow path gets longer, up to a limit.
const ANSWER_TIME_MIN: Duration = Duration::from_secs(1);
const ANSWER_TIME_MAX: Duration = Duration::from_secs(8);
/// After this many such waits in a row, in which nobody moved the lane, it connects through a follower.
const STALLS_MAX: u32 = 3;
/// When other relays are this many messages ahead, it is quicker to skip to where they are.
const BEHIND_MAX: u64 = 64 * RUN_MESSAGES_MAX as u64;

pub(crate) struct Carrier {
    route: Route,
    source: Ledger,
    destination: Ledger,
    passage: Passage,
    random: Random,
    counts: Counts,
    duplicates: Duplicates,
    /// `None` since a proof was last taken, so that a first setback is tried again at once.
    backoff: Option<Backoff>,
    /// Four times what the last answer took, or twice the last wait if that ran out.
    answer_time: Duration,
    /// Where the lane stood when a wait last ran out, and how many have run out there since a proof was taken.
    stalls: Option<(Cursor, u32)>,
}

/// What has come from the source since one cursor, and what is still to come.
struct Supply {
    proofs: ProofStream,
    recent: Recent,
    /// Runs to send again before any new one.
    again: VecDeque<Proof>,
}

/// Why pushing stopped.
#[derive(Debug)]
enum Setback {
    /// The receiver is not where it was thought to be. The proofs in hand may still do.
    Moved,
    /// The proofs in hand are of no use.
    Useless,
    /// The source has frozen the link, and this is its proof.
    Frozen(Box<Proof>),
}

impl Carrier {
    pub fn new(ends: [&Ledger; 2], route: Route, passage: Passage, counts: Counts) -> Self {
        let [source, destination] = ends.map(Ledger::separate);
        let random = source.host().random.clone();
        let (duplicates, backoff) = Default::default();
        let answer_time = ANSWER_TIME_MIN;
        Self {
            route,
            source,
            destination,
            passage,
            random,
            counts,
            duplicates,
            backoff,
            answer_time,
            stalls: None,
        }
    }

    pub async fn run(mut self) {
        let mut kept: Option<Supply> = None;
        loop {
            let connection = self.destination.connection().await;
            if let Some(cursor) = self.cursor().await {
                let rewound = kept.take().and_then(|supply| supply.rewound_to(cursor));
                let mut supply = rewound.unwrap_or_else(|| self.supply_from(cursor));
                let mut window = Window::default();
                let setback = self.push(&connection, &mut window, &mut supply, cursor).await;
                self.duplicates.reset();
                if window.is_wide() {
                    // They may all be refused, and a gateway makes a connection wait for each.
                    connection.close();
                }
                tracing::debug!(route = ?self.route, ?setback, "resuming from the cursor");
                match setback {
                    Setback::Moved => kept = Some(supply),
                    Setback::Useless => {}
                    Setback::Frozen(proof) => {
                        drop(supply);
                        match freeze::carry(&self.source, &self.destination, *proof).await {
                            Ok(delivered) => self.counts.delivered(delivered),
                            Err(client::Error::Refused(refusal)) => self.counts.refused(&refusal),
                            Err(error) => tracing::warn!(route = ?self.route, "{error}"),
                        }
                        sleep(CURSOR_POLL).await;
                    }
                }
            }
            match &mut self.backoff {
                Some(backoff) => backoff.pause(&self.random).await,
                None => self.backoff = Some(Backoff::default()),
            }
        }
    }

    fn cursor_request(&self) -> Request {
        Request::Cursor { source: self.route.source, lane: self.route.lane }
    }

    async fn cursor(&mut self) -> Option<Cursor> {
        let route = self.route;
        let cursor = self.destination.cursor(route.source, route.lane).await;
        cursor.inspect_err(|error| tracing::warn!(?route, code = error.code(), "{error}")).ok()
    }

    fn supply_from(&self, cursor: Cursor) -> Supply {
        let route = self.route;
        let proofs = self.source.proofs(route.destination, route.lane, cursor);
        let proofs = stream::unfold(proofs, move |mut proofs| async move {
            let warn =
                |error: &client::Error| tracing::warn!(?route, code = error.code(), "{error}");
            proofs.next().await.inspect_err(warn).ok().map(|proof| (proof, proofs))
        });
        let proofs = (self.passage)(route, merged(proofs, self.duplicates.clone()));
        Supply { proofs, recent: Recent::new(cursor), again: VecDeque::new() }
    }

    /// Delivers proofs on one connection until something is amiss.
    async fn push(
        &mut self,
        to: &Connection,
        window: &mut Window,
        supply: &mut Supply,
        mut known: Cursor,
    ) -> Setback {
        let mut in_flight = FuturesOrdered::new();
        let mut expected = known;
        let mut polls = interval_at(Instant::now() + CURSOR_POLL, CURSOR_POLL);
        polls.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut waiting_since = Instant::now();
        loop {
            let has_room = window.has_room();
            let (weight, request) = tokio::select! {
                proof = supply.next(), if has_room => {
                    let Some(proof) = proof else { return Setback::Useless };
                    if proof.certificate.checkpoint.frozen {
                        return Setback::Frozen(Box::new(proof));
                    }
                    expected = implied(expected, &proof);
                    let Some(proof) = without_applied(proof, known) else { continue };
                    (weight(&proof), Request::DeliverPipelined(proof))
                }
                _ = polls.tick(), if has_room => (0, self.cursor_request()),
                Some((answer, expected)) = in_flight.next() => {
                    window.answered();
                    let took = std::mem::replace(&mut waiting_since, Instant::now()).elapsed();
                    self.answer_time = (4 * took).clamp(ANSWER_TIME_MIN, ANSWER_TIME_MAX);
                    if let Some(Response::Delivered(delivered)) = &answer {
                        self.duplicates.count(delivered.is_news);
                        self.stalls = None;
                    }
                    match self.judge(answer, expected, supply.recent.head()) {
                        Ok(cursor) => (known, self.backoff) = (cursor, None),
                        Err(setback) => return setback,
                    }
                    continue;
                }
                () = to.closed() => return Setback::Moved,
                () = sleep_until(waiting_since + self.answer_time), if !in_flight.is_empty() => {
                    self.answer_time = ANSWER_TIME_MAX.min(2 * self.answer_time);
                    if window.awaits_proof() {
                        self.note_stall(known);
                    }
                    to.close();
                    return Setback::Moved;
                }
            };
            if in_flight.is_empty() {
                waiting_since = Instant::now();
            }
            window.sent(weight);
            in_flight.push_back(to.call(&request).map(move |answer| (answer, expected)));
        }
    }

    /// A path that loses only large packets passes every call but a delivery, so the leader sees no fault.
    fn note_stall(&mut self, at: Cursor) {
        let count = 1 + self.stalls.filter(|(last, _)| *last == at).map_or(0, |(_, count)| count);
        self.stalls = Some((at, count));
        if count >= STALLS_MAX {
            tracing::warn!(route = ?self.route, "deliveries get no answer; is the path's MTU wrong?");
            self.destination.miss_leader(ANSWER_TIME_MAX + CURSOR_POLL);
        }
    }

    /// The receiver's cursor, if it stands at least where the proofs sent so far should put it.
    fn judge(
        &self,
        answer: Option<Response>,
        expected: Cursor,
        head: Cursor,
    ) -> Result<Cursor, Setback> {
        use ProofFault::{Gap, WrongEpoch};
        match answer.map(|answer| self.counts.count(answer)) {
            Some(Response::Cursor(at)) if at.applied.saturating_sub(head.applied) > BEHIND_MAX => {
                Err(Setback::Useless)
            }
            Some(Response::Cursor(at))
                if at.epoch == expected.epoch && at.applied >= expected.applied =>
            {
                Ok(at)
            }
            Some(Response::Refused(Refusal::BadProof { fault: Gap | WrongEpoch })) => {
                Err(Setback::Moved)
            }
            Some(Response::Refused(refusal)) if !refusal.is_retryable() => {
                if !self.backoff.as_ref().is_some_and(Backoff::is_at_limit) {
                    tracing::warn!(route = ?self.route, code = refusal.code(), "{refusal}");
                }
                Err(Setback::Useless)
            }
            _ => Err(Setback::Moved),
        }
    }
}

impl Supply {
    /// Cancel-safe.
    async fn next(&mut self) -> Option<Proof> {
        match self.again.pop_front() {
            Some(proof) => Some(proof),
            None => self.proofs.next().await.inspect(|proof| self.recent.push(proof)),
        }
    }

    fn rewound_to(self, cursor: Cursor) -> Option<Self> {
        Some(Self { again: self.recent.since(cursor)?, ..self })
    }
}

/// Leaves out messages that another relay has delivered. The checkpoint may still be news, but
/// only once the receiver has everything that it covers.
fn without_applied(mut proof: Proof, known: Cursor) -> Option<Proof> {
    if proof.run.messages.is_empty() || proof.run.end() > known.applied {
        return Some(proof);
    }
    proof.run = Run { lane: proof.run.lane, start: 0, messages: vec![], boundary: vec![] };
    proof.lane_size().is_some_and(|size| size <= known.applied).then_some(proof)
}
