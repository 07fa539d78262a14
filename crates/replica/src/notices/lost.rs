//! How a replica finds peers that were all replaced without its knowledge.

use std::sync::Arc;
use std::time::Duration;

use client::Client;
use consensus::Standing;
use link::Signers;
use tokio::time::timeout;
use wire::{KEYS, QUORUM};

use crate::node::Node;

const LOST_AFTER: Duration = Duration::from_secs(2);

/// Asks where its peers are now, whenever this replica has been without a leader for a while.
pub async fn find_peers(node: Arc<Node>) {
    let client = Client::new(node.host.clone(), node.config.deployment.clone());
    let mut status = node.status.clone();
    while status.wait_for(|status| status.leader.is_none()).await.is_ok() {
        if timeout(LOST_AFTER, status.wait_for(|status| status.leader.is_some())).await.is_err() {
            // A doubted disk may know only retired keys, so three peers' word comes before a notice.
            // Fewer may be replaced replicas that are as lost as this one.
            let has_peers = matches!(&node.status.borrow().standing,
                Standing::InDoubt { waiting_for } if KEYS - 1 - waiting_for.len() >= QUORUM);
            if !has_peers {
                let own = &client.ledgers()[node.config.ledger.index()];
                node.seat(&own.announced_replicas(own_signers(&node)).await);
            }
        }
    }
}

fn own_signers(node: &Node) -> Option<Signers> {
    let head = node.head.borrow().clone()?;
    let latest =
        head.links.iter().map(|link| link.view(&head.block)).max_by_key(|it| it.own_epoch)?;
    let (deployment, ledger) = (node.config.deployment.id, node.config.ledger);
    Some(Signers { deployment, ledger, epoch: latest.own_epoch, keys: latest.own_keys })
}
