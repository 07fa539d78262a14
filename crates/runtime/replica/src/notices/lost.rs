//! How a replica finds peers that were all replaced without its knowledge.
//!
//! Retired keys can sign anything, so notices are checked from the latest keys on its disk. The
//! founding keys serve only a replica that has no state at all, never one that is still loading.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use client::{Client, Connection, KnownKeys};
use consensus::{Readiness, Seat};
use futures::future::join_all;
use ledger::{Gate, Mandates};
use link::Signers;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use wire::stream::{Consistency, Request, Response};
use wire::{KEYS, LedgerView, QUORUM, Query, ReplicaInfo, View};

use crate::config::member;
use crate::node::Node;
use crate::peers::Note;

const LOST_AFTER: Duration = Duration::from_secs(2);
const ASK_EVERY: Duration = Duration::from_millis(500);
const ANSWER_TIME_MAX: Duration = Duration::from_secs(2);
/// Enough to try several linked ledgers, since each ask picks one.
const ASKS_MAX: u64 = 8;
/// How many listed replicas must bear out the operators' signatures. One may be a replaced machine.
const CORROBORATORS_MIN: usize = 2;
/// The file that holds a data folder's state. The store renames one that is damaged.
const SNAPSHOT_FILE: &str = "snapshot";

/// Asks where its peers are now, whenever this replica has been without a leader for a while.
pub async fn find_peers(node: Arc<Node>) {
    let client = Client::new(node.host.clone(), node.config.deployment.clone());
    let mut status = node.status.clone();
    while status.wait_for(|status| status.leader.is_none()).await.is_ok() {
        if timeout(LOST_AFTER, status.wait_for(|status| status.leader.is_some())).await.is_err() {
            // A doubted disk may know only retired keys, so three peers' word comes before a notice.
            // Fewer may be replaced replicas that are as lost as this one. So may all that a replica
            // with no state knows, since it has only its deployment file to go by.
            let has_peers = matches!(&node.status.borrow().readiness,
                Readiness::InDoubt { waiting_for } if KEYS - 1 - waiting_for.len() >= QUORUM);
            if (!has_peers || is_stateless(&node).await)
                && let Some(known) = latest_keys(&node).await
            {
                let own = &client.ledgers()[node.config.ledger.index()];
                node.seat(&own.announced_replicas(known).await);
            }
        }
    }
}

/// Finds out who its peers are now, whenever this replica does not know who signed a snapshot.
///
/// One peer's word cannot tell a true replacement from a false one. It takes the operators'
/// signatures, which any peer may bring, or else notices, for replacements from before version 3.
pub async fn find_signers(node: Arc<Node>, answers: watch::Sender<BTreeMap<Seat, Mandates>>) {
    let client = Client::new(node.host.clone(), node.config.deployment.clone());
    let (own, consensus) = (&client.ledgers()[node.config.ledger.index()], &node.consensus);
    loop {
        consensus.refused_a_snapshot().await;
        for asked in 1_u64.. {
            Note::AskMandates.broadcast(&node);
            let by_operators = async {
                sleep(ASK_EVERY).await;
                trust_mandates(&node, answers.send_replace(BTreeMap::new())).await;
            };
            let by_notices = async {
                let Some(known) = latest_keys(&node).await else { return };
                let replicas = (0..).zip(own.announced_replicas(known).await);
                replicas.for_each(|(seat, replica)| consensus.trust(seat, &member(&replica)));
            };
            tokio::join!(by_operators, by_notices);
            if timeout(LOST_AFTER, consensus.refused_a_snapshot()).await.is_err() {
                break;
            }
            if asked == ASKS_MAX {
                tracing::error!(
                    "nothing proves who signed its peers' snapshot, so this replica waits; \
                     restart it with the newest deployment file"
                );
            }
        }
    }
}

/// Checks them from the latest operators on this replica's disk, unless that has yet to be loaded.
/// With no state, it starts from the latest that `operator refresh` has recorded.
///
/// Those may have been replaced since, and their keys can sign anything. So each other replica in the
/// file that answers must name the holder too, or have operators from whom the mandate follows, and two
/// must answer.
async fn trust_mandates(node: &Node, answers: BTreeMap<Seat, Mandates>) {
    let own = node.head.borrow().as_ref().map(|head| head.gate);
    let gate = match own {
        Some(gate) => gate,
        None if is_stateless(node).await => {
            let (deployment, ledger) = (&node.config.deployment, node.config.ledger);
            Gate {
                operators: deployment.latest_operators(ledger),
                ..Gate::founding(deployment, ledger)
            }
        }
        None => return,
    };
    let views = views_of_listed_peers(node).await;
    if views.len() < CORROBORATORS_MIN {
        return;
    }
    let proven = move |mandates: &Mandates| {
        let mut holders = mandates.holders(gate);
        for view in &views {
            let theirs = mandates.holders(Gate { operators: view.operators, ..gate });
            holders
                .retain(|it| view.replicas.get(it.0.index()) == Some(&it.1) || theirs.contains(it));
        }
        holders
    };
    let check = move || Vec::from_iter(answers.values().flat_map(proven));
    for (seat, holder) in node.host.compute(check).await {
        node.consensus.trust(seat.0, &member(&holder));
    }
}

/// It asks them as a client would, since one peer can point replication away from the others.
async fn views_of_listed_peers(node: &Node) -> Vec<LedgerView> {
    let (deployment, ledger) = (&node.config.deployment, node.config.ledger);
    let request = Request::Query { query: Query::Ledger, consistency: Consistency::Committed };
    let ask = async |peer: &ReplicaInfo| {
        let connection = Connection::open(&node.host, &peer.into(), deployment.id, ledger).await;
        match connection.ok()?.call(&request).await? {
            Response::View { view: View::Ledger(view), .. } => Some(*view),
            _ => None,
        }
    };
    let listed = deployment.ledgers[ledger.index()].replicas.iter();
    let peers = listed.filter(|it| it.identity != node.config.identity.public());
    let asked = Vec::from_iter(peers.map(|peer| timeout(ANSWER_TIME_MAX, ask(peer))));
    join_all(asked).await.into_iter().flatten().flatten().collect()
}

/// This ledger's latest keys by this replica's disk, or `None` while that has yet to be loaded.
async fn latest_keys(node: &Node) -> Option<KnownKeys> {
    let (deployment, ledger) = (&node.config.deployment, node.config.ledger);
    let head = node.head.borrow().clone();
    let Some(head) = head else {
        return is_stateless(node).await.then(|| KnownKeys::founding(deployment, ledger));
    };
    let latest =
        head.links.iter().map(|link| link.view(&head.block)).max_by_key(|it| it.own_epoch)?;
    let signers = Signers {
        deployment: deployment.id,
        ledger,
        epoch: latest.own_epoch,
        keys: latest.own_keys,
    };
    Some(KnownKeys { signers, operators: head.gate.operators })
}

/// Whether the data folder is known to hold no state.
async fn is_stateless(node: &Node) -> bool {
    let (disk, path) = (node.host.disk.clone(), node.config.folder.clone());
    let names = node.host.compute(move || disk.folder(&path)?.list()).await;
    names.is_ok_and(|names| names.iter().all(|name| name != SNAPSHOT_FILE))
}
