//! Signs who holds this ledger's seats, and leaves that with each linked ledger.

use std::sync::Arc;
use std::time::Duration;

use client::{Client, Ledger};
use host::Host;
use link::Signers;
use tokio::sync::watch;
use tokio::time::timeout;
use wire::{Attestation, KeySet, LedgerId, Notice, NoticeBody, ReplicaId, ReplicaInfo};

use crate::config::KeyRing;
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
                tokio::spawn(leave_with(
                    node.config.link_keys.clone(),
                    client.ledgers()[peer.index()].clone(),
                    notice,
                ));
            }
        }
        if let Ok(Err(_)) = timeout(ANNOUNCE_EVERY, replicas.changed()).await {
            return;
        }
    }
}

/// Between a repair's halves, the `peer` accepts other keys than this ledger uses. If this replica
/// holds its one of those, it signs the same list with that.
async fn leave_with(ring: Arc<dyn KeyRing>, peer: Ledger, notice: Notice) -> Option<()> {
    peer.announce(notice.clone(), ANNOUNCE_EVERY).await.then_some(())?;
    let NoticeBody { deployment, ledger, .. } = notice.body;
    let overview = timeout(ANNOUNCE_EVERY, peer.separate().overview()).await.ok()?.ok()?.value;
    let link = overview.links.iter().find(|link| link.peer == ledger)?;
    let accepted = Signers { deployment, ledger, epoch: link.peer_epoch, keys: link.peer_keys };
    accepted.check_notice(&notice).err()?;
    let body = NoticeBody { handovers: vec![], ..notice.body };
    let notice = sign(peer.host(), ring, accepted.keys, notice.signer.replica, body).await?;
    peer.announce(notice, ANNOUNCE_EVERY).await;
    Some(())
}

async fn notice_for(node: &Node, peer: LedgerId, replicas: Vec<ReplicaInfo>) -> Option<Notice> {
    let links = node.head.borrow().as_ref()?.links.clone();
    let link = links.iter().find(|link| link.peer() == peer && !link.is_silent())?;
    let handovers = link.outbox().handovers().to_vec();
    let (config, replica) = (&node.config, node.config.replica);
    // The keys that the peer has, or can reach by these handovers.
    let unsigned = link.outbox().unsigned_handovers().first();
    let keys = unsigned.map_or(*link.outbox().keys(), |handover| handover.keys);
    let body =
        NoticeBody { deployment: config.deployment.id, ledger: config.ledger, replicas, handovers };
    sign(&node.host, config.link_keys.clone(), keys, replica, body).await
}

async fn sign(
    host: &Host,
    ring: Arc<dyn KeyRing>,
    keys: KeySet,
    replica: ReplicaId,
    body: NoticeBody,
) -> Option<Notice> {
    let secret = host.compute(move || ring.find(keys.0[replica.index()])).await?;
    let signer = Attestation { replica, signature: secret.sign(&body.signing_bytes()) };
    Some(Notice { body, signer })
}
