//! Gives [`Leadership`](crate::leadership::Leadership) its clock, and carries out what it decides.

use std::pin::pin;

use futures::future::{Fuse, FusedFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use openraft::raft::TransferLeaderRequest;
use store::Store;
use tokio::time::{Instant, sleep_until};

use super::checks;
use crate::Seat;
use crate::disk::folder;
use crate::format::NOBODY;
use crate::leadership::{Action, Event, Fault, Observation};
use crate::net::Traffic;
use crate::net::protocol::Request;
use crate::node::Node;
use crate::raft::Raft;
use crate::recovery::rollback;

/// Runs for as long as Raft does. The replica `began` to load its state before that.
pub(crate) async fn run(node: &Node, store: &Store, raft: &Raft, began: Instant) {
    node.note(Event::Started { began });
    let (mut status, mut won) = (node.role.watch(), None);
    let mut calls = FuturesUnordered::new();
    let (mut standing, mut survey) = (pin!(Fuse::terminated()), pin!(Fuse::terminated()));
    loop {
        let (now, seen) = (Instant::now(), observe(node));
        if std::mem::replace(&mut won, seen.won) != seen.won {
            calls.clear();
        }
        let actions = node.leadership.lock().step(now, &seen);
        for action in actions {
            match action {
                Action::ForgetLeader(leader) => {
                    tracing::info!(leader, "the leader has hung up or fallen silent");
                    node.role.lost(leader);
                }
                Action::Stand if standing.is_terminated() => {
                    standing.set(stand(node, store, raft).fuse())
                }
                // The last attempt still waits for the disk.
                Action::Stand => {}
                Action::StepDown { term, successor, fault } => {
                    if Fault::LASTING.contains(&fault) {
                        tracing::warn!(
                            term,
                            successor,
                            "this leader is giving up its place: {fault}"
                        );
                    }
                    step_down(node, raft, term, successor).await;
                }
                Action::Pulse { is_last } => node.peers.seats().for_each(|seat| {
                    node.peers.tell(seat, Traffic::Control, Request::Pulse { is_last });
                }),
                Action::Survey { asks_reach } => {
                    survey.set(checks::survey(node, asks_reach).fuse())
                }
                Action::Probe(seat) => calls.push(checks::probe(node, seat).boxed()),
                Action::Trial { seat, bytes, within } => {
                    calls.push(checks::trial(node, seat, bytes, within).boxed());
                }
                Action::Ping => calls.push(checks::ping_all(node).boxed()),
            }
        }
        let deadline = node.leadership.lock().deadline();
        tokio::select! {
            biased;
            () = &mut standing, if !standing.is_terminated() => {}
            () = &mut survey, if !survey.is_terminated() => {}
            Some(()) = calls.next() => {}
            _ = status.changed() => {}
            () = node.step_sooner.notified() => {}
            () = sleep_until(deadline) => {}
        }
        if deadline.max(now).elapsed() > node.config.tuning.silence {
            node.sync_time.was_paused(now);
        }
    }
}

fn observe(node: &Node) -> Observation {
    let (won, status) = (node.role.won(), node.role.status().clone());
    Observation {
        won,
        may_propose: status.leading.is_some(),
        is_sound: status.is_sound(),
        syncs: node.sync_time.allowance(),
        pace: node.signs.pace().unwrap_or_default(),
        progress: won.map(|_| node.progress()).unwrap_or_default(),
        vitals: won.and_then(|_| node.signs.vitals()),
        usage: node.host.meter.usage(),
    }
}

/// Asks for pre-votes, and for votes if a majority grants them.
async fn stand(node: &Node, store: &Store, raft: &Raft) {
    if rollback::must_defer(node, folder::last(store)).await {
        return;
    }
    release_lease(raft).await;
    if !raft.is_leader() {
        return drop(raft.trigger().elect(true).await);
    }
    // Its handover came to nothing. `openraft` still counts it as the leader, and lets it stand only
    // through the library's own election timer, so that is switched on for one check.
    raft.runtime_config().elect(true);
    drop(raft.trigger().tick().await);
    drop(raft.with_raft_state(|_| ()).await);
    raft.runtime_config().elect(false);
}

pub(crate) async fn step_down(node: &Node, raft: &Raft, term: u64, successor: Seat) {
    if node.role.resign(term) {
        tracing::info!(term, successor, "stepping down");
        node.note(Event::SteppedDown);
        node.fanout.reset();
        drop(raft.trigger().transfer_leader(successor.into()).await);
    }
}

/// Frees `openraft` from its own, slower promise to stay loyal to the leader. Reads use no lease,
/// so nothing relies on that promise. A handover to nobody is its way to say so.
pub(crate) async fn release_lease(raft: &Raft) {
    if let Ok(vote) = raft.with_raft_state(|state| *state.vote_ref()).await {
        drop(raft.handle_transfer_leader(TransferLeaderRequest::new(vote, NOBODY, None)).await);
    }
}
