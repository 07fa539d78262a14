//! Streams a snapshot to a replica whose log ends before the leader's begins.
//!
//! It has a connection and a thread of its own and a small window, so it takes bandwidth but never
//! delays a heartbeat or an append, and neither side holds the snapshot in memory.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use store::{Manifest, SnapshotCopy, Store};

use crate::Seat;
use crate::format::Ballot;
use crate::net::protocol::{Request, Response, TransferStep};
use crate::net::{NoAnswer, Traffic};
use crate::node::Node;
use crate::node::endorsements::{is_genuine, is_plausible, predates_signatures};
use crate::raft::{Raft, Snapshot, SnapshotFile, labelled};

/// Pieces sent and not yet written by the receiver.
pub(crate) const WINDOW_PIECES: usize = 8;

/// Returns the receiver's vote once it has installed `file`.
pub(crate) async fn send(
    node: &Node,
    store: &Store,
    seat: Seat,
    leader: Ballot,
    file: store::Snapshot,
) -> Result<Ballot, NoAnswer> {
    let _holds_purges = node.sending.clone();
    let id = node.host.random.u64();
    let call = |step| node.peers.call(seat, Traffic::Snapshot, Request::Transfer { id, step });

    done(call(TransferStep::Begin(node.endorsements.manifest_of(&file))).await)?;
    tracing::info!(seat, index = file.last().index, bytes = file.size(), "sending a snapshot");
    let mut window = VecDeque::new();
    for number in 0..file.manifest().pieces() {
        let bytes = read_piece(node, store, file.clone(), number).await?;
        window.push_back(call(TransferStep::Piece { number, bytes }));
        if window.len() == WINDOW_PIECES
            && let Some(oldest) = window.pop_front()
        {
            done(oldest.await)?;
        }
    }
    match call(TransferStep::Install { leader }).await? {
        Response::Installed(ballot) => Ok(ballot),
        _ => Err(NoAnswer),
    }
}

/// Damage stops the store, which then heals.
pub(crate) async fn read_piece(
    node: &Node,
    store: &Store,
    file: store::Snapshot,
    number: u64,
) -> Result<Bytes, NoAnswer> {
    node.transfers.run(move |()| file.read_piece(number)).await.map_err(|damage| {
        store.fail(damage);
        NoAnswer
    })
}

fn done(answer: Result<Response, NoAnswer>) -> Result<(), NoAnswer> {
    matches!(answer?, Response::Done).then_some(()).ok_or(NoAnswer)
}

/// The snapshot that is arriving. A new one displaces it.
#[derive(Clone, Default)]
pub(crate) struct Inbox(Arc<Mutex<Option<Arriving>>>);

struct Arriving {
    id: u64,
    copy: SnapshotCopy,
    pieces: u64,
}

impl Inbox {
    /// `None` if the step belongs to no transfer under way, or the snapshot is refused.
    pub async fn receive(
        &self,
        node: &Node,
        raft: &Raft,
        store: &Store,
        id: u64,
        step: TransferStep,
    ) -> io::Result<Option<Response>> {
        let (inbox, store) = (self.clone(), store.clone());
        match step {
            TransferStep::Begin(manifest)
                if !predates_signatures(node, &store, &manifest.header)
                    && !is_plausible(node, &manifest.header) =>
            {
                Ok(None)
            }
            TransferStep::Begin(manifest) => {
                node.transfers.run(move |()| inbox.begin(&store, id, manifest)).await
            }
            TransferStep::Piece { number, bytes } => {
                node.transfers.run(move |()| inbox.write(id, number, &bytes)).await
            }
            TransferStep::Install { leader } => {
                let finished = node.transfers.run(move |()| inbox.take(id)?.copy.finish()).await;
                let Some(file) = finished else { return Ok(None) };
                if !predates_signatures(node, &store, file.header())
                    && !is_genuine(node, &store, &file).await
                {
                    return Ok(None);
                }
                let snapshot =
                    Snapshot { meta: labelled(&file)?, snapshot: SnapshotFile::Received(file) };
                let installed = raft.install_full_snapshot(leader.into(), snapshot).await;
                Ok(installed.ok().map(|answer| Response::Installed(answer.vote.into())))
            }
        }
    }

    fn begin(&self, store: &Store, id: u64, manifest: Manifest) -> io::Result<Option<Response>> {
        let copy = store.begin_copy(manifest)?;
        *self.0.lock() = Some(Arriving { id, copy, pieces: 0 });
        Ok(Some(Response::Done))
    }

    fn write(&self, id: u64, number: u64, bytes: &[u8]) -> io::Result<Option<Response>> {
        let Some(arriving) = self.take(id).filter(|it| it.pieces == number) else {
            return Ok(None);
        };
        let Some(copy) = arriving.copy.write_piece(bytes)? else { return Ok(None) };
        *self.0.lock() = Some(Arriving { id, copy, pieces: number + 1 });
        Ok(Some(Response::Done))
    }

    fn take(&self, id: u64) -> Option<Arriving> {
        self.0.lock().take_if(|arriving| arriving.id == id)
    }
}
