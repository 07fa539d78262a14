//! Compares each snapshot with a peer's state before it is kept.
//!
//! Replicas start from each other's snapshots. If one held a state that had gone wrong, as in faulty
//! memory, those that fetched it would agree with its author and outvote the rest. So the author
//! names an entry a little ahead, a peer freezes its own state at that same entry, and the snapshot
//! is installed only if their checksums match. Every snapshot on a disk has passed this test.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use store::SnapshotDraft;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use crate::net::Lane;
use crate::net::protocol::{Request, Response};
use crate::raft::SnapshotLabel;
use crate::service::Service;
use crate::{Frozen, Seat, folder};

/// How much longer than the author a peer may take, beyond the time that the writing took.
const PATIENCE: Duration = Duration::from_secs(2);
/// The pause after a mismatch, which the next try is likely to repeat.
const MISMATCH_REST: Duration = Duration::from_secs(1);

/// The state after one entry.
pub(crate) struct Copy {
    pub label: SnapshotLabel,
    /// See [`StateMachine::save_history`](crate::StateMachine::save_history).
    pub save_history: BoxFuture<'static, ()>,
    pub state: Frozen,
}

/// A snapshot that is written and not yet installed.
pub(crate) struct Written {
    pub label: SnapshotLabel,
    pub draft: SnapshotDraft,
}

/// Passes copies out of the state machine, and the snapshot that is made of one back to it.
#[derive(Default)]
pub(crate) struct Freezer {
    orders: Mutex<Orders>,
    pub compared: Mutex<Option<Written>>,
}

#[derive(Default)]
struct Orders {
    /// The last entry that has gone to the state machine.
    reached: u64,
    /// The entry that each seat waits for.
    waiting: BTreeMap<Seat, (u64, oneshot::Sender<Copy>)>,
}

impl Freezer {
    /// The state after entry `index`, unless that has passed, or `seat` goes on to ask for another.
    fn order(&self, seat: Seat, index: u64) -> impl Future<Output = Option<Copy>> + use<> {
        let ((sender, copy), mut orders) = (oneshot::channel(), self.orders.lock());
        if index > orders.reached {
            orders.waiting.insert(seat, (index, sender));
        }
        async { copy.await.ok() }
    }

    /// The state machine is at entry `index`. Returns those who want it frozen there.
    pub fn reach(&self, index: u64) -> Vec<oneshot::Sender<Copy>> {
        let mut orders = self.orders.lock();
        orders.reached = index;
        let due = orders.waiting.extract_if(.., |_, (wanted, _)| *wanted <= index);
        let wanted = due.filter(|(_, (wanted, sender))| *wanted == index && !sender.is_closed());
        wanted.map(|(_, (_, sender))| sender).collect()
    }
}

/// Writes the state after entry `index`, and returns it if the state of `peer` is the same there.
pub(crate) async fn write(service: &Service, peer: Seat, index: u64) -> Option<Written> {
    let node = &service.node;
    let copy = service.freezer.order(node.config.seat, index);
    let asked = node.peers.call(peer, Lane::Control, Request::Checksum { index });
    let (done, was_done) = oneshot::channel();
    let own = async {
        let (Copy { label, save_history, state }, began) = (copy.await.ok_or(())?, Instant::now());
        save_history.await;
        let (sender, checksum) = oneshot::channel();
        let summed: Frozen = Box::new(|file| {
            _ = sender.send(write_summed(state, file)?);
            Ok(())
        });
        // A failure of the disk also stops the store, so it need not be told apart here.
        let draft = folder::write_draft(&service.store, &node.snapshots, &label, summed).await;
        _ = done.send(began.elapsed());
        Ok((Written { label, draft: draft.map_err(drop)? }, checksum.await.map_err(drop)?))
    };
    let theirs = async {
        let mut asked = std::pin::pin!(asked);
        let answer = tokio::select! {
            answer = &mut asked => answer,
            Ok(took) = was_done => timeout(PATIENCE + took, asked).await.map_err(drop)?,
        };
        if let Ok(Response::Checksum(theirs)) = answer { Ok(theirs) } else { Err(()) }
    };
    let ((written, own), theirs) = tokio::try_join!(own, theirs).ok()?;
    if own != theirs {
        tracing::error!(peer, index, "a peer's state differs, so this snapshot is not kept");
        sleep(MISMATCH_REST).await;
        return None;
    }
    Some(written)
}

/// The checksum of this replica's state after entry `index`, for the snapshot of `author`.
pub(crate) async fn checksum(service: &Service, author: Seat, index: u64) -> Option<u32> {
    let Copy { state, .. } = service.freezer.order(author, index).await?;
    service.node.checksums.run(|()| write_summed(state, &mut io::sink()).ok()).await
}

fn write_summed(state: Frozen, file: &mut dyn Write) -> io::Result<u32> {
    let mut summing = Summing { file, sum: crc32fast::Hasher::new() };
    state(&mut summing)?;
    Ok(summing.sum.finalize())
}

struct Summing<'a> {
    file: &'a mut dyn Write,
    sum: crc32fast::Hasher,
}

impl Write for Summing<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = self.file.write(bytes)?;
        self.sum.update(&bytes[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}
