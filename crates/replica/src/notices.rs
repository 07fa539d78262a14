//! Tells linked ledgers where this one's replicas are, and keeps what they say of theirs.
//!
//! That lets a client find a ledger when every replica in its file has been replaced, and so can a
//! replica that has lost its disk. Notices are repeated, so they need no disk, and a ledger that
//! still has its founders sends none.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use client::Client;
use consensus::Standing;
use link::Signers;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;
use wire::{
    Attestation, KEYS, LedgerId, Notice, NoticeBody, QUORUM, Refusal, ReplicaId, ReplicaInfo,
};

use crate::node::Node;

const ANNOUNCE_EVERY: Duration = Duration::from_secs(5);
const LOST_AFTER: Duration = Duration::from_secs(2);

/// A later notice has later keys, or else later holders.
type Age = (u32, u128);

struct Posted {
    notice: Notice,
    age: Age,
    /// The keys that it was checked from. It is void once this ledger accepts others.
    under: Signers,
}

/// The latest notice from each seat of each linked ledger.
#[derive(Default)]
pub struct Noticeboard(Mutex<BTreeMap<(LedgerId, ReplicaId), Posted>>);

impl Noticeboard {
    /// Keeps `notice` if it is good under the keys that this ledger accepts, or their successors.
    pub fn post(&self, node: &Node, notice: Notice) -> Result<(), Refusal> {
        let ledger = notice.body.ledger;
        let signers = peer_signers(node, ledger).ok_or(Refusal::UnknownLedger { ledger })?;
        let generations = notice.body.replicas.iter().map(|it| u128::from(it.generation));
        let age = (signers.check_notice(&notice)?, generations.sum());
        let (mut board, seat) = (self.0.lock(), (ledger, notice.signer.replica));
        if board.get(&seat).is_none_or(|kept| kept.age <= age || kept.under != signers) {
            board.insert(seat, Posted { notice, age, under: signers });
        }
        Ok(())
    }

    pub fn read(&self, node: &Node, ledger: LedgerId) -> Vec<Notice> {
        let (signers, board) = (peer_signers(node, ledger), self.0.lock());
        let seats = board.range((ledger, ReplicaId(0))..=(ledger, ReplicaId(u8::MAX)));
        let current = seats.filter(|(_, posted)| Some(posted.under) == signers);
        current.map(|(_, posted)| posted.notice.clone()).collect()
    }
}

/// Announces the `replicas` when they change, and from then on every few seconds.
pub async fn announce(node: Arc<Node>, mut replicas: watch::Receiver<Vec<ReplicaInfo>>) {
    if replicas.wait_for(|all| all.iter().any(|it| it.generation > 0)).await.is_err() {
        return;
    }
    let client = Client::new(node.host.clone(), node.config.deployment.clone());
    loop {
        let current = replicas.borrow_and_update().clone();
        for peer in node.config.deployment.peers_of(node.config.ledger) {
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

/// The keys that this ledger accepts from `ledger`.
fn peer_signers(node: &Node, ledger: LedgerId) -> Option<Signers> {
    let head = node.head.borrow();
    let inbox = head.as_ref()?.links.iter().find(|link| link.peer() == ledger)?.inbox();
    let deployment = node.config.deployment.id;
    Some(Signers { deployment, ledger, epoch: inbox.epoch(), keys: *inbox.keys() })
}

async fn notice_for(node: &Node, peer: LedgerId, replicas: Vec<ReplicaInfo>) -> Option<Notice> {
    let links = node.head.borrow().as_ref()?.links.clone();
    let handovers = links.iter().find(|link| link.peer() == peer)?.outbox().handovers().to_vec();
    let (config, replica) = (&node.config, node.config.replica);
    let founding = config.deployment.ledgers[config.ledger.index()].link_keys;
    let keys = handovers.last().map_or(Some(founding), |it| it.checkpoint.next_keys)?;
    let ring = config.link_keys.clone();
    let secret = node.host.compute(move || ring.find(keys.0[replica.index()])).await?;
    let body =
        NoticeBody { deployment: config.deployment.id, ledger: config.ledger, replicas, handovers };
    let signer = Attestation { replica, signature: secret.sign(&body.signing_bytes()) };
    Some(Notice { body, signer })
}
