//! Answers the requests of peers, and guards Raft from those that the rejoin rule forbids.

use std::time::Duration;

use bytes::Bytes;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::{TransferLeaderError, TransferLeaderRequest, VoteResponse};
use tokio::time::{Instant, timeout};

use crate::duties::checks::{ask_all, own_health, pass_trial};
use crate::duties::{elections, leader, reads};
use crate::format::skip::has_skipped;
use crate::format::{Ballot, Types};
use crate::leadership::Event;
use crate::net::Traffic;
use crate::net::protocol::{Append, Candidacy, Request, Response, TransferStep};
use crate::raft::Raft;
use crate::recovery::{lineage, rejoin, rollback};
use crate::service::{Caller, Service};
use crate::snapshots::shortcut;
use crate::{Note, Position, Readiness, Screened, Seat, Status};

impl Service {
    pub fn note(&self, from: Seat, bytes: Bytes) {
        self.node.note(Event::Dialled(from));
        // Notes are a best effort, so a reader that falls behind loses some.
        drop(self.node.notes.try_send(Note { from, bytes }));
    }

    pub async fn answer(&self, caller: Caller, request: Request) -> Response {
        let roster = &self.node.roster;
        let response = match (request, self.raft.get().filter(|_| !roster.is_superseded())) {
            (Request::Record, _) => {
                roster.all_recorded().await;
                Some(Response::Done)
            }
            (Request::PeerState, _) => self.report(Some(caller)).ok().map(Response::PeerState),
            (Request::Checksum(last), _) => {
                lineage::checksum(&self.store, last).await.map(Response::Checksum)
            }
            (Request::Offer { held }, _) => {
                shortcut::offer(&self.node, &self.store, &self.offers, caller.seat, held)
                    .map(Response::Offer)
            }
            (Request::Piece { last, number }, _) => {
                shortcut::piece(&self.node, &self.store, &self.offers, caller.seat, last, number)
                    .await
            }
            (Request::TimedHealth, raft) if raft.is_some() || self.node.signs.awaits_floor() => {
                self.node.peers.tell(caller.seat, Traffic::Control, Request::Echo);
                let health = own_health(&self.node, &self.store);
                Some(Response::TimedHealth(health, health.timings().into()))
            }
            (Request::Reach, Some(_)) => {
                let answers = ask_all(&self.node, self.node.peers.seats()).await;
                Some(Response::Reach(answers.into_iter().map(|(seat, _)| seat).collect()))
            }
            (Request::Ping(_), _) => Some(Response::Done),
            (Request::Trial { bytes, within_micros }, _) => {
                let within = Duration::from_micros(within_micros.into());
                pass_trial(&self.node, bytes, within).await.then_some(Response::Done)
            }
            (Request::Opinion, _) => {
                // Those who refuse a leader must be able to elect another, which takes a free vote.
                let is_sound = self.node.role.status().readiness == Readiness::Sound;
                let screen = self.node.signs.screen.get().filter(|_| is_sound);
                screen.and_then(|it| it.opinion()).map(Response::Piece)
            }
            (Request::Probe(bytes), _) => Some(Response::Piece(bytes)),
            (Request::Note(_) | Request::Cut { .. } | Request::Pulse { .. }, _)
            | (Request::Hello(_) | Request::Echo | Request::TimedHealth, _)
            | (_, None) => None,
            (request, Some(raft)) if self.shows_given_up(raft, &request) => {
                self.given_up.notify_one();
                None
            }
            (Request::Append(append), Some(raft)) => self.append(raft, caller, append).await,
            (Request::PreVote(candidacy), Some(raft)) => self.pre_vote(raft, candidacy).await,
            (Request::Vote(candidacy), Some(raft)) => self.vote(raft, candidacy).await,
            (Request::HandOver { from, to, last }, Some(raft)) => {
                self.hand_over(raft, from, to, last).await
            }
            (Request::Transfer { id, step }, Some(raft)) => {
                let received = self.inbox.receive(&self.node, raft, &self.store, id, step).await;
                received
                    .inspect_err(|error| tracing::warn!(%error, "lost a snapshot"))
                    .ok()
                    .flatten()
            }
            (Request::Floor, Some(raft)) => {
                let patience = rejoin::PATIENCE + self.node.sync_time.allowance();
                timeout(patience, self.commit_floor(raft, caller)).await.ok().flatten()
            }
            (Request::ReadIndex, Some(raft)) => {
                let index = reads::confirm(raft).await;
                // Its readers now wait for it to execute that far.
                self.node.fanout.allow_batches(caller.seat, Instant::now());
                index.map(Response::ReadIndex)
            }
        };
        // If the caller was fenced meanwhile, a report may have left out what it is about to count.
        response
            .filter(|_| roster.is_latest(caller.seat, caller.claim))
            .unwrap_or(Response::Declined)
    }

    /// Whether a leader from after an override or a restore has an entry in a place that this
    /// replica takes for committed. Raft would take the two for the same.
    fn shows_given_up(&self, raft: &Raft, request: &Request) -> bool {
        let saved = self.store.snapshot().map(|own| Position::from(own.last()));
        let committed = raft.metrics().borrow_watched().local_committed.map(Position::from);
        let replaces = |theirs: Position| {
            saved
                .max(committed)
                .is_some_and(|own| theirs.index <= own.index && has_skipped(own.term, theirs.term))
        };
        match request {
            Request::Append(Append { previous, records, .. }) => {
                records.iter().map(|record| record.position).chain(*previous).any(replaces)
            }
            Request::Transfer { step: TransferStep::Begin(manifest), .. } => {
                replaces(manifest.header.last.into())
            }
            _ => false,
        }
    }

    async fn append(&self, raft: &Raft, caller: Caller, append: Append) -> Option<Response> {
        let (node, term) = (&self.node, append.leader.term);
        let Status { term: own_term, leader, .. } = *node.role.status();
        let screened = self.screen(caller.seat, &append);
        if screened == Screened::Refused {
            node.note(Event::HungUp(caller.seat));
        } else if term >= own_term {
            node.note(Event::Append(caller.seat));
            if leader.is_none() {
                node.role.heard(term, caller.seat);
            }
        }
        (screened == Screened::Passed).then_some(())?;
        let _unanswered = node.signs.appending();
        let result = raft.append_entries(append.try_into().ok()?).await.ok()?;
        if result.is_ok() {
            node.caution.in_step();
        }
        Some(Response::Appended(result.into()))
    }

    /// Raft must answer a leader whose term is over, and stores nothing of its.
    fn screen(&self, from: Seat, Append { leader, records, .. }: &Append) -> Screened {
        let is_current = leader.term >= self.node.role.status().term;
        let Some(screen) = self.node.signs.screen.get().filter(|_| is_current) else {
            return Screened::Passed;
        };
        let blocks = records.iter().filter(|it| it.is_block());
        screen.judge(leader.term, from, &mut blocks.map(|it| (it.position, &it.payload[1..])))
    }

    fn is_loyal(&self) -> bool {
        self.node.leadership.lock().is_loyal(Instant::now())
    }

    async fn pre_vote(&self, raft: &Raft, candidacy: Candidacy) -> Option<Response> {
        if self.is_loyal() || candidacy.last < self.floor() {
            return None;
        }
        // A leader may be heard while the peers are asked.
        if rollback::must_defer(&self.node, candidacy.last).await || self.is_loyal() {
            return None;
        }
        elections::release_lease(raft).await;
        let response = raft.pre_vote(candidacy.into()).await.ok()?;
        if response.vote_granted {
            self.node.note(Event::GrantedPreVote);
        }
        Some(Self::voted(response))
    }

    async fn vote(&self, raft: &Raft, candidacy: Candidacy) -> Option<Response> {
        if candidacy.last < self.floor() {
            return None;
        }
        if !self.is_loyal() {
            elections::release_lease(raft).await;
        }
        // The successor's wait for its own disk must not use up the time for syncing this vote.
        if candidacy.asked_by.is_some() {
            self.node.note(Event::Transfer);
        }
        let response = raft.vote(candidacy.into()).await.ok()?;
        if response.vote_granted {
            self.node.note(Event::GrantedVote);
        }
        Some(Self::voted(response))
    }

    fn voted(response: VoteResponse<Types>) -> Response {
        Response::Vote {
            ballot: response.vote.into(),
            granted: response.vote_granted,
            last: response.last_log_id.map(Position::from),
        }
    }

    async fn hand_over(
        &self,
        raft: &Raft,
        from: Ballot,
        to: u64,
        last: Option<Position>,
    ) -> Option<Response> {
        // Raft would stand at once, even below the floor.
        if !self.node.role.status().is_sound() {
            return None;
        }
        self.node.note(Event::Transfer);
        let request = TransferLeaderRequest::new(from.into(), to, last.map(Position::raft));
        // `openraft` waits a second for the successor's disk, and the others wait for this long.
        let deadline = Instant::now() + self.node.sync_time.allowance();
        loop {
            match raft.handle_transfer_leader(request.clone()).await.ok()? {
                Err(TransferLeaderError::LogNotFlushed { .. }) if Instant::now() < deadline => {}
                outcome => return outcome.ok().map(|()| Response::Done),
            }
        }
    }

    /// Source 1 of a floor. The caller takes no part in Raft, and its greeting has fenced any other
    /// process of its seat, so three others commit the entry.
    async fn commit_floor(&self, raft: &Raft, caller: Caller) -> Option<Response> {
        let term = self.node.role.won()?;
        if leader::committed_generation(raft, caller.seat).await < Some(caller.generation) {
            return None;
        }
        let position = Position::from(raft.write_blank().await.ok()?.log_id);
        // The caller must hear of every fence that those three have told of.
        self.node.roster.all_recorded().await;
        // A later leader may be the one that committed it, which proves nothing about later terms.
        let vote = Ballot::from(raft.with_raft_state(|state| *state.vote_ref()).await.ok()?);
        (position.term == term && vote.term == term).then_some(Response::Committed(position))
    }
}
