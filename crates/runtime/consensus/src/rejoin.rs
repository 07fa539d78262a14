//! How a replica whose disk may be old, empty or damaged comes back without losing a write.
//!
//! It may have acknowledged entries and cast votes that it no longer remembers. So it stays out of
//! Raft until it has a [`Floor`], a bound on everything that it can have forgotten, from either
//!
//! 1. an entry proposed at its request, and committed in that same term by three other replicas; or
//! 2. two successive rounds of reports from all four others, none of which restarted in between.
//!
//! It takes either only after it has [fenced](crate::incarnation) any earlier process of its seat.
//! It then acknowledges entries, but votes for nobody below the floor, and does not stand until its
//! own log has reached it. `docs/replication.md` gives the trace that breaks each simpler rule.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use store::Store;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::incarnation::{self, Incarnations};
use crate::net::Traffic;
use crate::net::protocol::{Request, Response};
use crate::node::Node;
use crate::raft::{Ballot, encode};
use crate::service::Service;
use crate::{Position, Readiness, SEATS, Seat, folder};

/// The pause between attempts at each source.
pub(crate) const RETRY: Duration = Duration::from_millis(50);
/// How long a peer has to answer.
pub(crate) const PATIENCE: Duration = Duration::from_secs(2);
/// Absent replicas may hold terms that no report shows. If those were used again, the absent could
/// come back and overwrite what was saved meanwhile, or take their own entries for the new ones.
const TERMS_SKIPPED_BY_OVERRIDE: u64 = 1_000_000;

/// Whether an override, or a restore that skips as many terms, lies between the terms `from` and
/// `to`. The history that was given up may have gone on for some terms of its own.
pub(crate) fn has_skipped(from: u64, to: u64) -> bool {
    to.saturating_sub(from) > TERMS_SKIPPED_BY_OVERRIDE / 2
}
const CATCH_UP_CHECK: Duration = Duration::from_millis(10);

/// No forgotten vote is in a later term, and no forgotten entry that can commit is past `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Floor {
    pub term: u64,
    pub last: Option<Position>,
}

/// What every replica tells any other that asks, even while it is in doubt itself.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct PeerState {
    /// Drawn afresh each time the replica opens its disk.
    pub start: u64,
    pub term: u64,
    /// The end of its real log, unsynced entries included. Never its floor.
    pub last: Option<Position>,
    /// Whether it knows that its disk has lost writes, and has not caught up since.
    pub has_lost_writes: bool,
    pub sound: bool,
    /// The term of the last entry that its state machine has taken.
    pub applied_term: u64,
    /// Whether its configuration or disk names the asker as the holder of its seat. Until all four
    /// do, a restart could make them listen to the asker's predecessor again.
    pub knows_asker: bool,
    /// Those that its disk names, so that it has fenced all earlier ones for good.
    pub incarnations: Incarnations,
}

type Round = BTreeMap<Seat, PeerState>;

pub(crate) async fn ask(node: &Node, seat: Seat) -> Option<PeerState> {
    match timeout(PATIENCE, node.peers.call(seat, Traffic::Control, Request::PeerState)).await {
        Ok(Ok(Response::PeerState(report))) => Some(report),
        _ => None,
    }
}

async fn round(node: &Node) -> Round {
    let ask = async |seat| Some((seat, ask(node, seat).await?));
    let mut reports =
        Round::from_iter(join_all(node.peers.seats().map(ask)).await.into_iter().flatten());
    // One that was still starting when the wait for an absent one began must not be named with it.
    let missing = node.peers.seats().filter(|seat| !reports.contains_key(seat));
    let late = join_all(missing.map(|seat| timeout(RETRY, ask(seat)))).await;
    reports.extend(late.into_iter().flatten().flatten());
    reports
}

/// The highest term and, separately, the highest log.
fn highest(reports: &Round) -> Floor {
    Floor {
        term: reports.values().map(|report| report.term).max().unwrap_or(0),
        last: reports.values().filter_map(|report| report.last).max(),
    }
}

/// Source 1. Waits for as long as there is no leader with a majority.
async fn from_leader(node: &Node) -> Floor {
    let keep_asking = |seat| async move {
        loop {
            let answer = node.peers.call(seat, Traffic::Control, Request::Floor).await;
            if let Ok(Response::Committed(position)) = answer {
                return Floor { term: position.term, last: Some(position) };
            }
            sleep(RETRY).await;
        }
    };
    let mut asking: FuturesUnordered<_> = node.peers.seats().map(keep_asking).collect();
    asking.next().await.expect("there are four other seats")
}

/// Source 2, or else the seats that it waits for.
///
/// One round is not enough: a report may be overtaken by a commit that counts this replica's
/// forgotten acknowledgement, and the committer then be wiped before it reports.
async fn from_reports(service: &Service, is_restored: bool) -> Result<Floor, Vec<Seat>> {
    let node = &service.node;
    let require = |held: &dyn Fn(&Seat) -> bool| {
        let missing: Vec<_> = node.peers.seats().filter(|seat| !held(seat)).collect();
        if missing.is_empty() { Ok(()) } else { Err(missing) }
    };
    // Each reporter speaks for its whole seat only once all have fenced that seat's other processes.
    let known = node.roster.incarnations();
    let first = round(node).await;
    require(&|seat| first.get(seat).is_some_and(|it| it.knows_asker))?;
    require(&|seat| first[seat].incarnations == known)?;
    let second = round(node).await;
    require(&|seat| second.get(seat).is_some_and(|report| report.start == first[seat].start))?;
    require(&|seat| node.roster.is_latest(*seat, Some(known[usize::from(*seat)])))?;
    require_survivors(service, &second)?;
    let floor = highest(&second);
    Ok(if is_restored { skip_past_survivors(floor, &second) } else { floor })
}

/// A restore skips terms from its backup's, but a survivor's log may end in any later term. The
/// group goes on from that log, so the skip must count from there, or the restore would pass
/// unnoticed. If three intact disks have reached that term, none of this is needed: they have lost
/// nothing, or have already gone on from the restore.
fn skip_past_survivors(floor: Floor, reports: &Round) -> Floor {
    let term_of = |last: Option<Position>| last.unwrap_or_default().term;
    let newest = term_of(floor.last);
    let holders = reports.values().filter(|it| !it.has_lost_writes && term_of(it.last) == newest);
    if holders.count() > SEATS / 2 {
        return floor;
    }
    Floor { term: floor.term.max(newest + TERMS_SKIPPED_BY_OVERRIDE), ..floor }
}

/// Refuses, naming the others among them, if a majority of the disks are empty or known to have
/// lost writes. A saved write may then have no holder left, and only an operator may accept that.
fn require_survivors(service: &Service, reports: &Round) -> Result<(), Vec<Seat>> {
    let own = folder::last(&service.store);
    let has_run = highest(reports).last.max(own) > Some(Position::default());
    let is_lost =
        |last: Option<Position>, has_lost_writes| has_lost_writes || has_run && last.is_none();
    let others = reports.iter().filter(|(_, it)| is_lost(it.last, it.has_lost_writes));
    let others: Vec<_> = others.map(|(seat, _)| *seat).collect();
    let lost = others.len() + usize::from(is_lost(own, service.store.loss().is_some()));
    if lost > SEATS / 2 { Err(others) } else { Ok(()) }
}

/// Source 2, or what an operator's override makes do with: the reports of any two others. Raft
/// could elect nobody with fewer, so waiting for them costs nothing.
async fn from_reports_or_override(service: &Service) -> io::Result<Result<Floor, Vec<Seat>>> {
    let is_restored = folder::is_restored(&service.store)?;
    let (node, outcome) = (&service.node, from_reports(service, is_restored).await);
    if outcome.is_err() && folder::is_overridden(node).await? {
        let reports = round(node).await;
        if reports.len() >= 2 {
            let heard: Vec<_> = reports.keys().collect();
            tracing::warn!(?heard, "overridden: a write that only absent replicas hold is lost");
            let floor = highest(&reports);
            return Ok(Ok(Floor { term: floor.term + TERMS_SKIPPED_BY_OVERRIDE, ..floor }));
        }
    }
    Ok(outcome)
}

/// Begins an incarnation, and then waits for a floor from either source. Gives `None` if another
/// process takes the seat meanwhile.
pub(crate) async fn find_floor(service: &Service) -> io::Result<Option<Floor>> {
    let node = &service.node;
    node.role.stand(Readiness::InDoubt { waiting_for: node.peers.seats().collect() });
    let has_begun = watch::Sender::new(false);
    let under_a_leader = async {
        incarnation::begin(service).await?;
        has_begun.send_replace(true);
        tokio::select! {
            biased;
            () = node.roster.superseded() => Ok(None),
            floor = from_leader(node) => Ok(Some(floor)),
        }
    };
    // Until the incarnation has begun, this only keeps the status true.
    let cold_start = async {
        let mut begun = has_begun.subscribe();
        loop {
            let counts = *begun.borrow_and_update();
            match from_reports_or_override(service).await? {
                Ok(floor) if floor.last.or(folder::last(&service.store)).is_none() => {
                    node.role.stand(Readiness::Unfounded);
                }
                Ok(floor) if counts => return Ok(Some(floor)),
                Ok(_) => {}
                Err(waiting_for) => node.role.stand(Readiness::InDoubt { waiting_for }),
            }
            drop(timeout(RETRY, begun.changed()).await);
        }
    };
    tokio::select! {
        floor = under_a_leader => floor,
        floor = cold_start => floor,
    }
}

/// Makes a new `floor` binding, before Raft starts. A vote for itself in the floor's term makes this
/// replica refuse lower terms, and cast no new vote in that one. It also displaces a vote for a
/// candidate in that term, which a disk restored from another replica's backup may hold.
pub(crate) async fn adopt(service: &Service, floor: Floor) -> io::Result<()> {
    // A disk that is believed must not forget a replacement that its last one had recorded.
    service.node.roster.all_recorded().await;
    enter_term(&service.node, &service.store, floor.term).await?;
    witness(service, floor).await
}

/// Votes for itself in `term`, unless it is past that or knows its leader. Raft must not be running.
pub(crate) async fn enter_term(node: &Node, store: &Store, term: u64) -> io::Result<()> {
    if folder::ballot(store)?.is_none_or(|it| (it.term, it.elected) <= (term, false)) {
        let seat = node.config.seat.into();
        store.save_vote(encode(&Ballot { term, seat, elected: false })).await?;
    }
    Ok(())
}

async fn witness(service: &Service, floor: Floor) -> io::Result<()> {
    let last = floor.last.map(Position::stored);
    service.store.vouch(Some(store::Floor { term: floor.term, log_id: last })).await?;
    service.set_floor(floor.last);
    Ok(())
}

/// Waits until this replica's synced log reaches its floor, and then lets it stand.
pub(crate) async fn catch_up(service: &Service, floor: Option<Floor>) -> io::Result<()> {
    if let Some(floor) = floor {
        let reached = async {
            while folder::last(&service.store) < service.floor() {
                sleep(CATCH_UP_CHECK).await;
            }
        };
        tokio::select! {
            biased;
            () = reached => {}
            failed = keep_lowering(service, floor) => failed?,
        }
        // This queues behind the writes that reached the floor, so it waits for their sync.
        service.store.vouch(None).await?;
        service.set_floor(None);
    }
    service.store.clear_loss().await?;
    *service.node.loss.lock() = None;
    service.node.role.stand(Readiness::Sound);
    Ok(())
}

/// Repeats source 2, because the only holder of an uncommitted floor may lose its disk.
async fn keep_lowering(service: &Service, mut floor: Floor) -> io::Result<()> {
    let node = &service.node;
    let mut waiting_for = Vec::new();
    loop {
        let position = floor.last.unwrap_or_default();
        node.role.stand(Readiness::CatchingUp { floor: position, waiting_for });
        sleep(4 * RETRY).await;
        waiting_for = match from_reports_or_override(service).await? {
            Ok(Floor { last, .. }) if last < floor.last => {
                floor.last = last;
                witness(service, floor).await?;
                Vec::new()
            }
            outcome => outcome.err().unwrap_or_default(),
        };
    }
}
