//! How a replica whose disk may be old, empty or damaged comes back without losing a write.
//!
//! It may have acknowledged entries and cast votes that it no longer remembers. So it stays out of
//! Raft until it has a [`Floor`], a bound on everything that it can have forgotten, from either
//!
//! 1. an entry proposed at its request, and committed in that same term by three other replicas; or
//! 2. two successive rounds of reports from all four others, none of which restarted in between.
//!
//! It takes either only after it has [fenced](fencing) any earlier process of its seat.
//! It then acknowledges entries, but votes for nobody below the floor, and does not stand until its
//! own log has reached it. `journal/rejoining.md` gives the trace that breaks each simpler rule.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::fencing;
use super::lineage::survivors_at_risk;
use crate::disk::folder;
use crate::format::skip::{has_skipped, next_term};
use crate::net::Traffic;
use crate::net::protocol::{Request, Response};
use crate::net::reports::{
    PeerState, Reports, highest_log, highest_term, lost_majority, needs_skip,
};
use crate::node::{Node, files};
use crate::service::Service;
use crate::{Position, Readiness, Seat};

/// The pause between attempts at each source.
pub(crate) const RETRY: Duration = Duration::from_millis(50);
/// How long a peer has to answer.
pub(crate) const PATIENCE: Duration = Duration::from_secs(2);
/// How long a restored group's first leader has to spread its first entry.
const FIRST_ENTRY_WAIT: Duration = Duration::from_secs(5);
const CATCH_UP_CHECK: Duration = Duration::from_millis(10);

/// No forgotten vote is in a later term, and no forgotten entry that can commit is past `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Floor {
    pub term: u64,
    pub last: Option<Position>,
}

pub(crate) async fn ask(node: &Node, seat: Seat) -> Option<PeerState> {
    match timeout(PATIENCE, node.peers.call(seat, Traffic::Control, Request::PeerState)).await {
        Ok(Ok(Response::PeerState(report))) => Some(report),
        _ => None,
    }
}

pub(crate) async fn round(node: &Node) -> Reports {
    let ask = async |seat| Some((seat, ask(node, seat).await?));
    let mut reports =
        Reports::from_iter(join_all(node.peers.seats().map(ask)).await.into_iter().flatten());
    // One that was still starting when the wait for an absent one began must not be named with it.
    let missing = node.peers.seats().filter(|seat| !reports.contains_key(seat));
    let late = join_all(missing.map(|seat| timeout(RETRY, ask(seat)))).await;
    reports.extend(late.into_iter().flatten().flatten());
    reports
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

/// Source 2 with the reports of all five, or else the seats that it waits for.
///
/// One round is not enough: a report may be overtaken by a commit that counts this replica's
/// forgotten acknowledgement, and the committer then be wiped before it reports.
async fn from_reports(
    service: &Service,
    mut own: PeerState,
) -> Result<(Floor, Reports), Vec<Seat>> {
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
    // Any one peer may know that another's folder is a former one. The next greeting tells that other.
    node.roster.all_recorded().await;
    own.has_lost_writes |= node.has_former_folder();
    let second = round(node).await;
    require(&|seat| second.get(seat).is_some_and(|report| report.start == first[seat].start))?;
    require(&|seat| node.roster.is_latest(*seat, Some(known[usize::from(*seat)])))?;

    let (last, seat) = (highest_log(&second), node.config.seat);
    let all = Reports::from_iter(second.into_iter().chain([(seat, own)]));
    let strangers = survivors_at_risk(service, &all).await;
    if let Some(survivors) = &strangers
        && !node.has_warned_of_backup.swap(true, Relaxed)
    {
        tracing::error!(
            ?survivors,
            "the backup may be of another history than the survivors', so it will not overwrite \
             them; restore a survivor's backup, or empty their folders if they are out of date"
        );
    }
    if let Some(seats) = lost_majority(&all).or(strangers) {
        return Err(seats.into_iter().filter(|other| *other != seat).collect());
    }
    Ok((Floor { term: highest_term(&all), last }, all))
}

/// Source 2, with more terms skipped if a restore could otherwise pass unnoticed.
///
/// A log that is a restore ahead of this one may be a survivor's, or may have the first entry of this
/// very restore. A second skip would then count as another restore. So it waits to see whether that
/// entry spreads, and `waiting` has the entry's term and when the wait began.
async fn from_cold_start(
    service: &Service,
    own: PeerState,
    waiting: &mut Option<(u64, Instant)>,
) -> Result<Floor, Vec<Seat>> {
    let (floor, all) = from_reports(service, own).await?;
    if !needs_skip(&all) {
        return Ok(floor);
    }
    let newest = highest_log(&all).unwrap_or_default().term;
    waiting.take_if(|(term, _)| *term != newest);
    let (_, since) = waiting.get_or_insert((newest, Instant::now()));
    if has_skipped(own.last_term(), newest) && since.elapsed() < FIRST_ENTRY_WAIT {
        return Err(Vec::new());
    }
    Ok(Floor { term: next_term(&service.node.host, floor.term), ..floor })
}

/// What an operator's override makes do with: the reports of any two others. Raft could elect nobody
/// with fewer, so waiting for them costs nothing.
async fn from_override(service: &Service, own: PeerState) -> io::Result<Option<Floor>> {
    let node = &service.node;
    if !files::is_overridden(node).await? {
        return Ok(None);
    }
    let mut reports = round(node).await;
    let (heard, last) = (reports.len(), highest_log(&reports));
    reports.insert(node.config.seat, own);
    let may_go_on = heard >= 2 && survivors_at_risk(service, &reports).await.is_none();
    Ok(may_go_on.then(|| Floor { term: next_term(&node.host, highest_term(&reports)), last }))
}

fn warn_of_override() {
    tracing::warn!("overridden: a write that only absent replicas hold is lost");
}

/// Begins an incarnation, and then waits for a floor from either source. Gives `None` if another
/// process takes the seat meanwhile.
pub(crate) async fn find_floor(service: &Service) -> io::Result<Option<Floor>> {
    let node = &service.node;
    node.role.stand(Readiness::InDoubt { waiting_for: node.peers.seats().collect() });
    let has_begun = watch::Sender::new(false);
    let under_a_leader = async {
        fencing::begin(service).await?;
        has_begun.send_replace(true);
        let _waiting = node.signs.awaiting_floor();
        tokio::select! {
            biased;
            () = node.roster.superseded() => Ok(None),
            floor = from_leader(node) => io::Result::Ok(Some(floor)),
        }
    };
    // Until the incarnation has begun, this only keeps the status true.
    let cold_start = async {
        let (mut begun, mut waiting) = (has_begun.subscribe(), None);
        loop {
            let (counts, own) = (*begun.borrow_and_update(), service.report(None)?);
            let mut outcome = from_cold_start(service, own, &mut waiting).await;
            if counts
                && outcome.is_err()
                && let Some(floor) = from_override(service, own).await?
            {
                warn_of_override();
                outcome = Ok(floor);
            }
            match outcome {
                Ok(floor) if floor.last.or(own.last).is_none() => {
                    node.role.stand(Readiness::Unfounded)
                }
                Ok(floor) if counts => return io::Result::Ok(Some(floor)),
                Ok(_) => {}
                Err(waiting_for) => node.role.stand(Readiness::InDoubt { waiting_for }),
            }
            drop(timeout(RETRY, begun.changed()).await);
        }
    };
    let floor = tokio::select! {
        floor = under_a_leader => floor?,
        floor = cold_start => floor?,
    };
    tokio::select! {
        biased;
        () = node.roster.superseded() => Ok(None),
        admitted = fencing::admit(service) => admitted.map(|()| floor),
    }
}

/// Makes a new `floor` binding, before Raft starts. A vote for itself in the floor's term makes this
/// replica refuse lower terms, and cast no new vote in that one. It also displaces a vote for a
/// candidate in that term, which a disk restored from another replica's backup may hold.
pub(crate) async fn adopt(service: &Service, floor: Floor) -> io::Result<()> {
    // A disk that is believed must not forget a replacement that its last one had recorded.
    service.node.roster.all_recorded().await;
    // An empty disk would pass for an intact one as soon as it had fetched a snapshot.
    if folder::last(&service.store).is_none() && floor.last > Some(Position::default()) {
        service.store.note_loss().await?;
    }
    folder::enter_term(&service.store, service.node.config.seat, floor.term).await?;
    witness(service, floor).await?;
    // Files that could not be read have only now been set aside.
    if let Some(files) = service.store.loss() {
        *service.node.loss.lock() = Some(files);
    }
    Ok(())
}

async fn witness(service: &Service, floor: Floor) -> io::Result<()> {
    let last = floor.last.map(Position::stored);
    service.store.vouch(Some(store::Floor { term: floor.term, log_id: last })).await?;
    service.set_floor(floor.last);
    Ok(())
}

/// Waits until this replica's synced log reaches its floor, and then lets it stand. Or else gives the
/// floor of an override, whose term can be entered only while Raft is stopped.
pub(crate) async fn catch_up(service: &Service, floor: Option<Floor>) -> io::Result<Option<Floor>> {
    if let Some(floor) = floor {
        let reached = async {
            while folder::last(&service.store) < service.floor() {
                sleep(CATCH_UP_CHECK).await;
            }
        };
        tokio::select! {
            biased;
            () = reached => {}
            overridden = keep_lowering(service, floor) => return overridden.map(Some),
        }
        // This queues behind the writes that reached the floor, so it waits for their sync.
        service.store.vouch(None).await?;
        service.set_floor(None);
    }
    service.store.clear_loss().await?;
    *service.node.loss.lock() = None;
    files::end_restore(&service.node).await?;
    service.node.role.stand(Readiness::Sound);
    Ok(None)
}

/// Repeats source 2, because the only holder of an uncommitted floor may lose its disk. It ends when
/// an override would lower the floor.
async fn keep_lowering(service: &Service, mut floor: Floor) -> io::Result<Floor> {
    let node = &service.node;
    let mut waiting_for = Vec::new();
    loop {
        let position = floor.last.unwrap_or_default();
        node.role.stand(Readiness::CatchingUp { floor: position, waiting_for });
        sleep(4 * RETRY).await;
        waiting_for = match from_reports(service, service.report(None)?).await {
            Ok((Floor { last, .. }, _)) if last < floor.last => {
                floor.last = last;
                witness(service, floor).await?;
                Vec::new()
            }
            Ok(_) => Vec::new(),
            Err(missing) => match from_override(service, service.report(None)?).await? {
                Some(lower) if lower.last < floor.last => {
                    warn_of_override();
                    return Ok(lower);
                }
                _ => missing,
            },
        };
    }
}
