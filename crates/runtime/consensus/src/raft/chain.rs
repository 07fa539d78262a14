//! The cuts that a restored state has made, on their way to becoming snapshots.

use std::collections::VecDeque;

use futures::future::BoxFuture;
use host::Worker;
use openraft::type_config::alias::StoredMembershipOf;
use store::{Header, Part, Snapshot, Store};
use tokio::sync::{mpsc, watch};

use super::pacing::Pacer;
use crate::format::Types;
use crate::machine::Delivery;
use crate::{Cut, Cuts};

/// How many written cuts may wait for a slower peer to reach them.
const UNCOMPARED_MAX: usize = 8;

type Membership = StoredMembershipOf<Types>;

/// The cuts of one state, from when it is restored until it is replaced.
pub(crate) struct Chain {
    pub deliveries: mpsc::UnboundedReceiver<Delivery>,
    pub pacer: Pacer,
    /// Each that has been in force since the state was restored, oldest first.
    pub memberships: watch::Receiver<Vec<Membership>>,
    /// What the newest cut needs, and that cut.
    pub parts: Vec<Part>,
    pub uncompared: VecDeque<(Snapshot, BoxFuture<'static, ()>)>,
}

impl Chain {
    /// Goes on from `restored`. Also returns where the state machine puts its cuts.
    pub fn new(restored: &Snapshot, memberships: watch::Receiver<Vec<Membership>>) -> (Self, Cuts) {
        let (cuts, deliveries) = Cuts::new();
        let parts = restored.parts().to_vec();
        let (pacer, uncompared) = Default::default();
        (Self { deliveries, pacer, memberships, parts, uncompared }, cuts)
    }

    /// Writes a `delivery` of bytes on the `worker`'s thread, or returns the cut that they belong to.
    pub async fn take<S: Send + 'static>(
        &mut self,
        delivery: Delivery,
        worker: &Worker<S>,
        store: &Store,
    ) -> store::Result<Option<Cut>> {
        match delivery {
            Delivery::Bytes(bytes) => self.pacer.write(worker, store, bytes).await.map(|()| None),
            Delivery::Cut(cut, _room) => Ok(Some(cut)),
        }
    }

    /// Adds a cut that has been written as `part`, and `needs` that many earlier ones.
    pub fn add(
        &mut self,
        header: Header,
        part: Part,
        needs: usize,
        history: BoxFuture<'static, ()>,
    ) {
        let unneeded = self.parts.len().checked_sub(needs).expect("a cut needs only earlier cuts");
        self.parts.drain(..unneeded);
        self.parts.push(part);
        self.uncompared.truncate(UNCOMPARED_MAX - 1);
        self.uncompared.push_front((Snapshot::new(header, self.parts.clone()), history));
    }
}
