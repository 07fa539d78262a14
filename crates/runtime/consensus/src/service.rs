//! What lasts for one start of a replica, from opening its disk to closing it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use store::Store;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use crate::disk::folder;
use crate::format::Claim;
use crate::net::reports::PeerState;
use crate::node::Node;
use crate::raft::Raft;
use crate::snapshots::{shortcut, transfer};
use crate::{Member, Position, Seat};

/// The peer at the other end of a connection.
#[derive(Clone, Copy)]
pub(crate) struct Caller {
    pub seat: Seat,
    pub generation: u64,
    pub claim: Claim,
}

pub(crate) struct Service {
    pub node: Arc<Node>,
    pub store: Store,
    /// Empty while the replica is in doubt.
    pub raft: OnceLock<Raft>,
    pub began: Instant,
    pub offers: shortcut::Offers,
    /// Set off when the state is found to hold entries that the group has given up.
    pub given_up: Notify,
    /// Whether its folder was known to be of an earlier incarnation when it began.
    pub was_superseded: bool,
    /// The seats that have dialled it.
    callers: watch::Sender<BTreeSet<Seat>>,
    start: u64,
    floor: Mutex<Option<Position>>,
    pub inbox: transfer::Inbox,
}

impl Service {
    pub fn new(
        node: Arc<Node>,
        store: Store,
        holders: BTreeMap<u64, Member>,
        was_superseded: bool,
    ) -> Self {
        holders.iter().for_each(|(&seat, holder)| node.roster.learn(seat as Seat, holder));
        *node.loss.lock() = store.loss().or(folder::last(&store).is_none().then(Vec::new));
        Self {
            start: node.host.random.u64(),
            began: Instant::now(),
            offers: shortcut::Offers::default(),
            given_up: Notify::new(),
            was_superseded,
            callers: watch::Sender::default(),
            node,
            store,
            raft: OnceLock::new(),
            floor: Mutex::default(),
            inbox: transfer::Inbox::default(),
        }
    }

    /// What this replica's log has yet to reach.
    pub fn floor(&self) -> Option<Position> {
        *self.floor.lock()
    }

    pub fn set_floor(&self, floor: Option<Position>) {
        *self.floor.lock() = floor;
    }

    pub fn note_caller(&self, seat: Seat) {
        self.node.caution.connected();
        self.callers.send_if_modified(|seats| seats.insert(seat));
    }

    /// Waits until this many peers have reached this process at its seat's address.
    pub async fn dialled_by(&self, peers: usize) {
        drop(self.callers.subscribe().wait_for(|seats| seats.len() >= peers).await);
    }

    pub fn report(&self, asker: Option<Caller>) -> io::Result<PeerState> {
        let recorded = self.node.roster.recorded();
        // Nothing leaves a replica before the store has it, synced or not.
        Ok(PeerState {
            start: self.start,
            term: folder::highest_term(&self.store)?,
            last: folder::last(&self.store),
            has_lost_writes: self.node.has_former_folder() || self.store.loss().is_some(),
            is_restored: self.node.is_restored.load(Relaxed),
            sound: self.node.role.status().is_sound(),
            knows_asker: asker.is_none_or(|it| {
                recorded.members[usize::from(it.seat)].generation >= it.generation
            }),
            incarnations: recorded.incarnations,
        })
    }
}
