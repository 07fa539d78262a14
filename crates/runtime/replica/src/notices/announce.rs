//! Signs who holds this ledger's seats, and leaves that with each linked ledger.

use std::sync::Arc;
use std::time::Duration;

use client::Client;
use tokio::sync::watch;
use tokio::time::timeout;
use wire::{Attestation, LedgerId, Notice, NoticeBody, ReplicaInfo};

use crate::node::Node;

const ANNOUNCE_EVERY: Duration = Duration::from_secs(5);

/// Announces the `replicas` when they change, and from then on every few seconds.
pub async fn announce(node: Arc<Node>, mut replicas: watch::Receiver<Vec<ReplicaInfo>>) {
    if replicas.wait_for(|all| all.iter().any(|it| it.generation > 0)).await.is_err() {
        return;
    }
    let mut client = Client::new(node.host.clone(), node.config.deployment.clone());
    loop {
        let deployment = node.deployment();
        if deployment.ledgers.len() > client.ledgers().len() {
            client = Client::new(node.host.clone(), deployment);
        }
        let current = replicas.borrow_and_update().clone();
        for peer in client.deployment().peers_of(node.config.ledger) {
            if let Some(notice) = notice_for(&node, peer, current.clone()).await {
                tokio::spawn(timeout(
                    ANNOUNCE_EVERY,
                    client.ledgers()[peer.index()].announce(notice),
                ));
            }
        }
        if let Ok(Err(_)) = timeout(ANNOUNCE_EVERY, replicas.changed()).await {
            return;
        }
    }
}

async fn notice_for(node: &Node, peer: LedgerId, replicas: Vec<ReplicaInfo>) -> Option<Notice> {
    let links = node.head.borrow().as_ref()?.links.clone();
    let link = links.iter().find(|link| link.peer() == peer && !link.is_silent())?;
    let handovers = link.outbox().handovers().to_vec();
    let (config, replica) = (&node.config, node.config.replica);
    // The keys that the peer has, or can reach by these handovers.
    let unsigned = link.outbox().unsigned_handovers().first();
    let keys = unsigned.map_or(*link.outbox().keys(), |handover| handover.keys);
    let ring = config.link_keys.clone();
    let secret = node.host.compute(move || ring.find(keys.0[replica.index()])).await?;
    let body =
        NoticeBody { deployment: config.deployment.id, ledger: config.ledger, replicas, handovers };
    let signer = Attestation { replica, signature: secret.sign(&body.signing_bytes()) };
    Some(Notice { body, signer })
}
