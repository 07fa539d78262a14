//! Turns the state machine's cuts into snapshots, once a peer has had the same state.
//!
//! Replicas start from each other's snapshots. If one held a state that had gone wrong, as in faulty
//! memory, those that fetched it would agree with its author and outvote the rest. So each replica
//! announces the hash of its state at each cut, and installs a snapshot only at a cut where a peer's
//! hash is the same. The other cuts are written too, since later snapshots need them.

use std::io;

use store::{Header, Snapshot, Store};
use tokio::sync::mpsc;

use super::compaction::Compaction;
use super::shortcut::Offers;
use crate::format::{Endorsement, SnapshotLabel, SnapshotMeta, encode};
use crate::net::Traffic;
use crate::net::protocol::Request;
use crate::node::Node;
use crate::node::endorsements::Endorsements;
use crate::raft::{Chain, Raft};
use crate::{Cut, Position};

impl Chain {
    async fn write(&mut self, node: &Node, store: &Store, cut: Cut) -> io::Result<()> {
        let Cut { position, hash, needs, bytes, history } = cut;
        let endorsement = Endorsement::sign(&node.config, position, hash);
        let announcement = Request::Cut { position, hash, endorsement };
        node.peers
            .seats()
            .for_each(|it| node.peers.tell(it, Traffic::Control, announcement.clone()));
        let part = self.pacer.finish(&node.snapshots, store, bytes).await?;
        let meta = encode(&(self.label(position), endorsement));
        let header = Header { last: position.stored(), hash: Some(hash), meta };
        self.add(header, part, needs, history);
        Ok(())
    }

    fn label(&self, position: Position) -> SnapshotLabel {
        let last_log_id = Some(position.raft());
        let memberships = self.memberships.borrow();
        let in_force = memberships.iter().rfind(|it| *it.log_id() <= last_log_id);
        let last_membership = in_force.expect("no cut precedes the restored state").clone();
        (&SnapshotMeta { last_log_id, last_membership }).into()
    }

    /// The newest snapshot that a peer agrees with, once the history that it covers is durable.
    async fn take_confirmed(&mut self, peers: &Endorsements) -> Option<Snapshot> {
        let confirm =
            |(place, (own, _)): (_, &(Snapshot, _))| Some((place, peers.add_to(own.header())?));
        let (newest, header) = self.uncompared.iter().enumerate().find_map(confirm)?;
        let (snapshot, history) = self.uncompared.drain(newest..).next()?;
        history.await;
        Some(Snapshot::new(header, snapshot.parts().to_vec()))
    }
}

/// Keeps the cuts of each chain that arrives. It ends only with a failure of the store.
pub(crate) async fn keep(
    node: &Node,
    store: &Store,
    offers: &Offers,
    raft: &Raft,
    mut chains: mpsc::UnboundedReceiver<Chain>,
) -> io::Result<()> {
    let peers = &node.endorsements;
    let mut announced = peers.watch();
    let mut compaction = Compaction::default();
    let Some(mut chain) = chains.recv().await else { return Ok(()) };
    let mut is_first = true;
    loop {
        tokio::select! {
            biased;
            Some(restored) = chains.recv() => chain = restored,
            Some(delivery) = chain.deliveries.recv() => {
                if let Some(cut) = chain.take(delivery, &node.snapshots, store).await? {
                    chain.write(node, store, cut).await?;
                }
            }
            _ = announced.changed() => {}
        }
        let Some(snapshot) = chain.take_confirmed(peers).await else { continue };
        let (index, bytes) = (snapshot.last().index, snapshot.size());
        let manifest_of = |own: &_| peers.manifest_of(own);
        node.hold.before_own_snapshot(store, snapshot.last().into(), manifest_of).await;
        store.install_snapshot(snapshot).await?;
        if std::mem::take(&mut is_first) {
            tracing::info!(index, bytes, "took a snapshot, the first of this start");
        }
        offers.expire();
        compaction.after_snapshot(node, store, raft).await;
    }
}
