//! Exposes a disk that is old although its witness vouches for it.
//!
//! A witness speaks for one folder in one place. If the replica then runs from another folder, as
//! another user, in a container or on another machine, the first witness never hears of it. But the
//! replica starts in doubt there, and before it takes part it has three peers record a new
//! [`Incarnation`] of its seat. Any majority that includes the replica includes one of those three,
//! and every connection begins with a greeting that lists the incarnations. So the first folder
//! learns that it is out of date before its vote or its acknowledgement can count.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use crate::net::Traffic;
use crate::net::protocol::{Request, Response};
use crate::node::Node;
use crate::rejoin::RETRY;
use crate::{SEATS, Seat, folder};

/// Any two of a replica's four peers include one of these.
const RECORDERS: usize = 3;

/// One unbroken history of a seat's disk. Each rejoin begins a higher one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Incarnation {
    number: u64,
    /// Random, so that two rejoins which know nothing of each other still differ.
    nonce: u64,
}

/// The latest that is known of each seat.
pub(crate) type Incarnations = [Incarnation; SEATS];

/// Begins a new incarnation, and waits until it is on this replica's disk and three others.
pub(crate) async fn begin(node: &Node) -> io::Result<()> {
    let (roster, seat) = (&node.roster, node.config.seat);
    loop {
        // The clock puts it above an earlier attempt that only an absent peer has recorded.
        let after_latest = roster.incarnation(seat).number.saturating_add(1);
        let number = after_latest.max(node.host.clock.wall_micros());
        let new = Incarnation { number, nonce: node.host.random.u64() };
        roster.learn_incarnation(seat, new);
        // A peer may lose its disk after its answer, and rejoin before the other two have heard.
        // One that does so after the second round learns it from them.
        round(node, new).await?;
        round(node, new).await?;
        if roster.incarnation(seat) == new {
            roster.become_incarnation(new).await;
            return Ok(());
        }
    }
}

/// Waits until enough peers have recorded `new`. An override makes do with one fewer.
async fn round(node: &Node, new: Incarnation) -> io::Result<()> {
    let mut asking: FuturesUnordered<_> =
        node.peers.seats().map(|seat| have_recorded(node, seat, new)).collect();
    for _ in 1..RECORDERS {
        asking.next().await;
    }
    while timeout(RETRY, asking.next()).await.is_err() && !folder::is_overridden(node).await? {}
    Ok(())
}

/// The answer also teaches this replica the incarnations that its lost disk had recorded.
async fn have_recorded(node: &Node, peer: Seat, new: Incarnation) {
    loop {
        match node.peers.call(peer, Traffic::Control, Request::Record(new)).await {
            Ok(Response::Recorded(all)) => return node.roster.learn_incarnations(&all),
            _ => sleep(RETRY).await,
        }
    }
}
