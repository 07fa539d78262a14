//! Gives each seat one vote, however many folders and processes it has had.
//!
//! A witness speaks for one folder in one place, and nothing stops the process that runs there when
//! another is started elsewhere. But the other starts in doubt, and before it asks for a floor it has
//! three peers record a new [`Incarnation`] of its seat. Any majority that includes the old process
//! includes one of those three, and they *fence* it without its help:
//!
//! - Every greeting names the incarnation that its sender *claims*, and no request or answer counts
//!   unless that is the latest one known.
//! - A replica greets again before it sends anything else after recording news. So a candidate or a
//!   leader hears of the news before it counts that replica.
//! - A candidate's [`Tally`](crate::net::Tally) is void once it holds the vote of a fenced process.
//!
//! Once it has a floor, three peers also record that it is [admitted](admit). A folder of any earlier
//! incarnation is then known to lack writes.
//!
//! What a leader counted before it heard lies below the new floor. `tests/consensus/model.rs` checks
//! the rule, and that it needs each of its parts.

use std::io;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use super::rejoin::{self, RETRY};
use crate::format::Incarnation;
use crate::net::Traffic;
use crate::net::protocol::{Request, Response};
use crate::node::{Node, files};
use crate::service::Service;
use crate::{Readiness, Seat};

/// Any two of a replica's four peers include one of these.
const RECORDERS: usize = 3;
/// One peer may still have an old address for the seat, and an override has only two.
const DIALLERS: usize = 2;

/// Begins a new incarnation, and waits until it is on this replica's disk and three others.
pub(crate) async fn begin(service: &Service) -> io::Result<()> {
    let node = &*service.node;
    let (roster, seat) = (&node.roster, node.config.seat);
    // Two processes would otherwise take the seat from each other for as long as both ran.
    if service.was_superseded {
        tracing::info!("waiting for peers to dial this process, in case another holds its seat");
        service.dialled_by(DIALLERS).await;
    }
    // A stray process must not fence the seat's own while too few peers are up to let it take over.
    tokio::select! {
        biased;
        () = service.dialled_by(1) => {}
        () = roster.greeted_by(RECORDERS) => {}
    }
    loop {
        let generation = roster.own_generation().await;
        // The clock puts it above an earlier attempt that only an absent peer has recorded.
        let after_latest = roster.incarnation(seat).number.saturating_add(1);
        let number = after_latest.max(node.host.clock.wall_micros());
        let new = Incarnation { generation, number, nonce: node.host.random.u64() };
        roster.learn_incarnation(seat, new);
        roster.claim(Some(new));
        // A peer may be replaced by a process that rejoins before the other two have heard. One that
        // does so after the second round learns it from them.
        let rounds = async {
            round(node).await?;
            round(node).await
        };
        tokio::select! {
            biased;
            () = roster.fenced(seat, Some(new)) => continue,
            recorded = rounds => recorded?,
        }
        roster.become_incarnation(new).await;
        return Ok(());
    }
}

/// Has this replica's disk and three others record that its incarnation may acknowledge entries.
pub(crate) async fn admit(service: &Service) -> io::Result<()> {
    let node = &*service.node;
    if node.has_former_folder() {
        service.store.note_loss().await?;
        *node.loss.lock() = service.store.loss();
    }
    node.roster.admit().await;
    let show_absent = async {
        loop {
            sleep(RETRY).await;
            let present = rejoin::round(node).await;
            let waiting_for = node.peers.seats().filter(|it| !present.contains_key(it)).collect();
            node.role.stand(Readiness::InDoubt { waiting_for });
        }
    };
    tokio::select! {
        biased;
        recorded = round(node) => recorded,
        never = show_absent => never,
    }
}

/// Waits until enough peers have recorded this replica's greeting. An override makes do with one fewer.
async fn round(node: &Node) -> io::Result<()> {
    let mut asking: FuturesUnordered<_> =
        node.peers.seats().map(|seat| have_recorded(node, seat)).collect();
    for _ in 1..RECORDERS {
        asking.next().await;
    }
    while timeout(RETRY, asking.next()).await.is_err() && !files::is_overridden(node).await? {}
    Ok(())
}

/// The greeting before the answer also teaches this replica what its lost disk had recorded.
async fn have_recorded(node: &Node, peer: Seat) {
    let ask = || node.peers.call(peer, Traffic::Control, Request::Record);
    while !matches!(ask().await, Ok(Response::Done)) {
        sleep(RETRY).await;
    }
}
