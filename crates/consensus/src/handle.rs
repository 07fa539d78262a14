//! The public face of one replica's part in replication.
#![allow(unused_variables, clippy::unimplemented)]

use bytes::Bytes;
use host::Host;
use tokio::sync::{mpsc, watch};

use crate::{Config, Frozen, Member, Progress, Refusal, SEATS, Seat};
use crate::{StartError, StateMachine, Status};

/// Writes a new group's first state into an empty folder. Each of the five founders does this once,
/// with the same `genesis`, and the group starts when all five have been up together.
///
/// Founding a lost folder again by mistake does no harm: it is taken for an old disk.
pub async fn found(host: &Host, config: &Config, genesis: Frozen) -> Result<(), StartError> {
    unimplemented!()
}

/// A small message from another replica of the group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Note {
    pub from: Seat,
    pub bytes: Bytes,
}

/// A running replica. Cheap to clone; it stops when the last clone is dropped.
#[derive(Clone)]
pub struct Consensus {}

impl Consensus {
    /// Opens the folder, binds the port and returns. The rest happens in the background, as
    /// [`status`](Self::status) shows. An empty folder never founds a group: it is filled by peers.
    pub async fn start(
        host: Host,
        config: Config,
        machine: impl StateMachine,
    ) -> Result<(Self, mpsc::Receiver<Note>), StartError> {
        unimplemented!()
    }

    pub fn status(&self) -> watch::Receiver<Status> {
        unimplemented!()
    }

    pub fn progress(&self) -> Progress {
        unimplemented!()
    }

    /// The current holder of each seat.
    pub fn members(&self) -> [Member; SEATS] {
        unimplemented!()
    }

    /// Queues `block` for the log, without waiting for earlier ones. The caller bounds how many
    /// are in flight.
    ///
    /// The block is appended in `term` or not at all, and the blocks of a term that commit are a
    /// prefix of those accepted here. So either it reaches [`StateMachine::apply`], or
    /// [`Status::leading`] changes and its fate is known once an entry of a later term is applied.
    pub fn propose(&self, term: u64, block: Bytes) -> Result<(), Refusal> {
        unimplemented!()
    }

    /// An index at or past every entry committed before this call. A read is linearizable once the
    /// state machine has executed up to it, counting entries without a block.
    ///
    /// Works on any replica, and trusts no clock. Concurrent calls share one round of heartbeats.
    pub async fn read_barrier(&self) -> Result<u64, Refusal> {
        unimplemented!()
    }

    /// Sends a note, which is dropped if `to` is out of reach. Notes never wait behind blocks.
    pub fn send(&self, to: Seat, note: Bytes) {
        unimplemented!()
    }

    /// Sends a note to the other four replicas.
    pub fn broadcast(&self, note: Bytes) {
        unimplemented!()
    }

    /// Stops leading in favour of `to`, or else of the best-placed replica, and returns that seat.
    pub async fn hand_over(&self, to: Option<Seat>) -> Result<Seat, Refusal> {
        unimplemented!()
    }

    /// Gives `seat` to `member`, unless that generation or a later one already holds it. Call it on
    /// every replica once the decision has committed; repeating it is harmless. The old holder
    /// stops, and the new one rejoins as any empty disk does.
    pub fn replace(&self, seat: Seat, member: Member) {
        unimplemented!()
    }

    /// Discards this replica's state and log, and fetches them from its peers. It counts as an
    /// empty disk meanwhile, so call it only when three other replicas agree against this one.
    pub fn rebuild(&self) {
        unimplemented!()
    }

    /// Stops, and waits until the folder and the port are free.
    pub async fn stop(&self) {
        unimplemented!()
    }
}
