//! Answers the requests of peers, and guards Raft from those that the rejoin rule forbids.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::{TransferLeaderRequest, VoteResponse};
use parking_lot::Mutex;
use store::Store;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};

use crate::incarnation::Claim;
use crate::net::Traffic;
use crate::net::protocol::{Append, Candidacy, Request, Response, TransferStep};
use crate::node::Node;
use crate::raft::{Ballot, Raft, Types};
use crate::reports::PeerState;
use crate::skip::has_skipped;
use crate::watchdog::{Health, ask_all};
use crate::{Member, Note, Position, Seat, election, folder, leader, reads, shortcut, transfer};
use crate::{lineage, rejoin};

/// The peer at the other end of a connection.
#[derive(Clone, Copy)]
pub(crate) struct Caller {
    pub seat: Seat,
    pub generation: u64,
    pub claim: Claim,
}

/// One start of a replica: it lasts from opening the disk to closing it.
pub(crate) struct Service {
    pub node: Arc<Node>,
    pub store: Store,
    /// Empty while the replica is in doubt.
    pub raft: OnceLock<Raft>,
    pub began: Instant,
    pub offers: shortcut::Offers,
    /// Set off when the state is found to hold entries that the group has given up.
    pub given_up: Notify,
    /// Whether its folder was known to be of an earlier incarnation when it began.
    pub was_superseded: bool,
    /// The seats that have dialled it.
    callers: watch::Sender<BTreeSet<Seat>>,
    start: u64,
    floor: Mutex<Option<Position>>,
    inbox: transfer::Inbox,
}

impl Service {
    pub fn new(
        node: Arc<Node>,
        store: Store,
        holders: BTreeMap<u64, Member>,
        was_superseded: bool,
    ) -> Self {
        holders.iter().for_each(|(&seat, holder)| node.roster.learn(seat as Seat, holder));
        *node.loss.lock() = store.loss().or(folder::last(&store).is_none().then(Vec::new));
        Self {
            start: node.host.random.u64(),
            began: Instant::now(),
            offers: shortcut::Offers::default(),
            given_up: Notify::new(),
            was_superseded,
            callers: watch::Sender::default(),
            node,
            store,
            raft: OnceLock::new(),
            floor: Mutex::default(),
            inbox: transfer::Inbox::default(),
        }
    }

    /// What this replica's log has yet to reach.
    pub fn floor(&self) -> Option<Position> {
        *self.floor.lock()
    }

    pub fn set_floor(&self, floor: Option<Position>) {
        *self.floor.lock() = floor;
    }

    pub fn note_caller(&self, seat: Seat) {
        self.callers.send_if_modified(|seats| seats.insert(seat));
    }

    /// Waits until this many peers have reached this process at its seat's address.
    pub async fn dialled_by(&self, peers: usize) {
        drop(self.callers.subscribe().wait_for(|seats| seats.len() >= peers).await);
    }

    pub fn note(&self, from: Seat, bytes: Bytes) {
        self.node.signs.hear(from);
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
                shortcut::offer(self, caller.seat, held).map(Response::Offer)
            }
            (Request::Piece { last, number }, _) => {
                shortcut::piece(self, caller.seat, last, number).await
            }
            (Request::Health, raft) if raft.is_some() || self.node.signs.awaits_floor() => {
                self.node.peers.tell(caller.seat, Traffic::Control, Request::Echo);
                Some(Response::Health(Health::read(&self.node, &self.store)))
            }
            (Request::Reach, Some(_)) => {
                let answers = ask_all(&self.node, self.node.peers.seats()).await;
                Some(Response::Reach(answers.into_iter().map(|(seat, _)| seat).collect()))
            }
            (Request::Probe(bytes), _) => Some(Response::Piece(bytes)),
            (Request::Note(_) | Request::Cut { .. } | Request::Pulse { .. }, _)
            | (Request::Hello(_) | Request::Echo | Request::Health, _)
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
                let patience = rejoin::PATIENCE + self.node.detector.sync_time.allowance();
                timeout(patience, self.commit_floor(raft, caller)).await.ok().flatten()
            }
            (Request::ReadIndex, Some(raft)) => reads::confirm(raft).await.map(Response::ReadIndex),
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
        if term >= node.role.status().term && node.detector.heard(caller.seat) {
            node.role.heard(term, caller.seat);
        }
        let _unanswered = node.signs.appending();
        let result = raft.append_entries(append.try_into().ok()?).await.ok()?;
        Some(Response::Appended(result.into()))
    }

    async fn pre_vote(&self, raft: &Raft, candidacy: Candidacy) -> Option<Response> {
        if self.node.detector.has_leader() || candidacy.last < self.floor() {
            return None;
        }
        election::release_lease(raft).await;
        Some(self.voted(raft.pre_vote(candidacy.into()).await.ok()?))
    }

    async fn vote(&self, raft: &Raft, candidacy: Candidacy) -> Option<Response> {
        if candidacy.last < self.floor() {
            return None;
        }
        if !self.node.detector.has_leader() {
            election::release_lease(raft).await;
        }
        Some(self.voted(raft.vote(candidacy.into()).await.ok()?))
    }

    fn voted(&self, response: VoteResponse<Types>) -> Response {
        if response.vote_granted {
            self.node.detector.await_round();
        }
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
        self.node.detector.await_successor();
        let request = TransferLeaderRequest::new(from.into(), to, last.map(Position::raft));
        raft.handle_transfer_leader(request).await.ok()?.ok().map(|()| Response::Done)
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

    pub fn report(&self, asker: Option<Caller>) -> io::Result<PeerState> {
        let recorded = self.node.roster.recorded();
        // Nothing leaves a replica before the store has it, synced or not.
        Ok(PeerState {
            start: self.start,
            term: folder::highest_term(&self.store)?,
            last: folder::last(&self.store),
            has_lost_writes: self.node.has_former_folder() || self.store.loss().is_some(),
            is_restored: self.node.is_restored.load(Relaxed),
            sound: self.node.role.status().is_sound(),
            knows_asker: asker.is_none_or(|it| {
                recorded.members[usize::from(it.seat)].generation >= it.generation
            }),
            incarnations: recorded.incarnations,
        })
    }
}
