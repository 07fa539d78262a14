//! Streams a snapshot to a replica whose log ends before the leader's begins.
//!
//! It has a connection and a thread of its own and a small window, so it takes bandwidth but never
//! delays a heartbeat or an append, and neither side holds the snapshot in memory.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use store::Store;

use crate::Seat;
use crate::net::protocol::{Request, Response, TransferStep};
use crate::net::{Lane, NoAnswer};
use crate::node::Node;
use crate::raft::{Ballot, Raft, Snapshot, SnapshotFile, SnapshotLabel, decode, encode};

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
    let call = |step| node.peers.call(seat, Lane::Snapshot, Request::Transfer { id, step });

    done(call(TransferStep::Begin(decode(file.meta()).map_err(|_| NoAnswer)?)).await)?;
    tracing::info!(seat, index = file.last().index, bytes = file.size(), "sending a snapshot");
    let (mut size, mut window) = (0, VecDeque::new());
    for number in 0..file.chunks() {
        let bytes = read_piece(node, store, file.clone(), number).await?;
        let offset = size;
        size += bytes.len() as u64;
        window.push_back(call(TransferStep::Piece { offset, bytes }));
        if window.len() == WINDOW_PIECES
            && let Some(oldest) = window.pop_front()
        {
            done(oldest.await)?;
        }
    }
    match call(TransferStep::Install { leader, size }).await? {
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
    node.transfers.run(move |()| file.read_chunk(number)).await.map_err(|damage| {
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
    label: SnapshotLabel,
    file: store::SnapshotWriter,
    size: u64,
}

impl Inbox {
    /// `None` if the step belongs to no transfer under way, and the sender must begin again.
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
            TransferStep::Begin(label) => {
                node.transfers.run(move |()| inbox.begin(&store, id, label)).await
            }
            TransferStep::Piece { offset, bytes } => {
                node.transfers.run(move |()| inbox.write(id, offset, &bytes)).await
            }
            TransferStep::Install { leader, size } => {
                let finished = node.transfers.run(move |()| inbox.finish(id, size)).await?;
                let Some(snapshot) = finished else { return Ok(None) };
                let installed = raft.install_full_snapshot(leader.into(), snapshot).await;
                Ok(installed.ok().map(|answer| Response::Installed(answer.vote.into())))
            }
        }
    }

    fn begin(&self, store: &Store, id: u64, label: SnapshotLabel) -> io::Result<Option<Response>> {
        let Some(last) = label.last else { return Ok(None) };
        let mut slot = self.0.lock();
        *slot = None;
        let file = store.begin_snapshot(last.stored(), encode(&label))?;
        *slot = Some(Arriving { id, label, file, size: 0 });
        Ok(Some(Response::Done))
    }

    fn write(&self, id: u64, offset: u64, bytes: &[u8]) -> io::Result<Option<Response>> {
        let Some(mut arriving) = self.take(id, offset) else { return Ok(None) };
        arriving.file.write_all(bytes)?;
        arriving.size += bytes.len() as u64;
        *self.0.lock() = Some(arriving);
        Ok(Some(Response::Done))
    }

    fn finish(&self, id: u64, size: u64) -> io::Result<Option<Snapshot>> {
        let Some(Arriving { label, file, .. }) = self.take(id, size) else { return Ok(None) };
        let snapshot = SnapshotFile::Received(file.finish()?);
        Ok(Some(Snapshot { meta: label.try_into()?, snapshot }))
    }

    fn take(&self, id: u64, size: u64) -> Option<Arriving> {
        self.0.lock().take_if(|arriving| arriving.id == id && arriving.size == size)
    }
}
