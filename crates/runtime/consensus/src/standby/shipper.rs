//! Reads what one standby needs next. It holds back no purge, so a slow standby loses its place,
//! unless it is an observer, for which the purged entries are held.

use std::sync::Arc;

use bytes::Bytes;
use store::{Manifest, Snapshot, Store};

use super::Shipment;
use crate::Position;
use crate::format::{Record, encode};
use crate::hold::Start;
use crate::node::Node;
use crate::snapshots::transfer::read_piece;

/// A shipment takes no further entry once it has this many bytes of them.
const ENTRY_BYTES_MAX: u64 = 1 << 20;
/// The first takes one entry. A full one can spend so long in TCP's slow start that a distant standby
/// takes the replica for silent.
const FIRST_ENTRY_BYTES_MAX: u64 = 1;

/// Why a replica sends a standby no more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unshipped {
    /// It is starting, or has yet to reach the standby's last entry.
    NotReady,
    /// It has purged that entry, or a restore has given it up.
    Gone,
}

pub struct Shipped {
    /// For [`Mirror::receive`](super::Mirror::receive).
    pub bytes: Bytes,
    /// Whether it takes the standby's log to the entry that was named as committed.
    pub reaches_end: bool,
}

enum Seed {
    Snapshot(Snapshot),
    Base(Manifest),
}

pub struct Shipper {
    node: Arc<Node>,
    store: Store,
    /// The last entry that the standby has been sent.
    after: Position,
    entry_bytes_max: u64,
    /// The seed and its next piece, until all have been sent.
    seed: Option<(Seed, u64)>,
    /// The snapshot whose header was last sent.
    announced: Option<store::LogId>,
}

impl Shipper {
    pub(crate) fn new(node: Arc<Node>, after: Option<Position>) -> Result<Self, Unshipped> {
        let store = node.store.lock().clone().ok_or(Unshipped::NotReady)?;
        let (after, seed) = match after {
            Some(after) => (after, None),
            None => {
                let signed = store.snapshot().filter(|it| it.header().hash.is_some());
                let file = signed.ok_or(Unshipped::NotReady)?;
                (file.last().into(), Some((Seed::Snapshot(file), 0)))
            }
        };
        let entry_bytes_max = FIRST_ENTRY_BYTES_MAX;
        Ok(Self { node, store, after, entry_bytes_max, seed, announced: None })
    }

    pub(crate) async fn from_base(node: Arc<Node>) -> Result<Self, Unshipped> {
        let store = node.store.lock().clone().ok_or(Unshipped::NotReady)?;
        let own = store.snapshot();
        let start = node.hold.start(&store, own.as_ref()).await.map_err(|_| Unshipped::NotReady)?;
        let (after, seed) = match start.ok_or(Unshipped::Gone)? {
            Start::Base(manifest) => (manifest.header.last, Seed::Base(manifest)),
            Start::Snapshot(file) => (file.last(), Seed::Snapshot(file)),
        };
        Ok(Self { seed: Some((seed, 0)), ..Self::new(node, Some(after.into()))? })
    }

    pub fn is_seeding(&self) -> bool {
        self.seed.is_some()
    }

    /// The next shipment, which goes no further than the entry that is known to be `committed`.
    pub async fn next(&mut self, committed: Position) -> Result<Shipped, Unshipped> {
        // The log after a base is held, and may be far longer than a seed is allowed to take.
        let is_base = matches!(self.seed, Some((Seed::Base(_), _)));
        let entries = if is_base { vec![] } else { self.read_entries(committed).await? };
        self.entry_bytes_max = ENTRY_BYTES_MAX;
        self.after = entries.last().map_or(self.after, |it| it.position);
        let reaches_end = self.after == committed;
        let mut shipment = Shipment { entries, ..Shipment::default() };
        // The log comes first, since the replica keeps the seed and not the log.
        let is_due = |(_, number): &mut (_, u64)| *number == 0 || reaches_end || is_base;
        if let Some((seed, number)) = self.seed.take_if(is_due) {
            let (manifest, piece) = self.read_seed(&seed, number).await?;
            self.seed = (number + 1 < manifest.pieces()).then_some((seed, number + 1));
            (shipment.manifest, shipment.piece) = ((number == 0).then_some(manifest), Some(piece));
        }
        if let Some(file) = self.store.snapshot().filter(|it| Some(it.last()) != self.announced) {
            self.announced = Some(file.last());
            shipment.header = Some(self.node.endorsements.manifest_of(&file).header);
        }
        Ok(Shipped { bytes: encode(&shipment).into(), reaches_end })
    }

    async fn read_seed(&self, seed: &Seed, number: u64) -> Result<(Manifest, Bytes), Unshipped> {
        let node = &self.node;
        match seed {
            Seed::Snapshot(file) => {
                let piece = read_piece(node, &self.store, file.clone(), number).await;
                Ok((node.endorsements.manifest_of(file), piece.map_err(|_| Unshipped::NotReady)?))
            }
            Seed::Base(manifest) => {
                let piece = node.hold.piece(manifest.header.last, number).await;
                let piece = piece.map_err(|_| Unshipped::NotReady)?.ok_or(Unshipped::Gone)?;
                Ok((manifest.clone(), piece))
            }
        }
    }

    async fn read_entries(&self, committed: Position) -> Result<Vec<Record>, Unshipped> {
        let (store, after) = (&self.store, self.after);
        let holds = |at: Position| {
            store.id_at(at.index) == Some(at.stored()) || store.purged() == Some(at.stored())
        };
        // Every entry before a committed one is committed too, and will never be replaced.
        if committed < after || !holds(committed) {
            return Err(Unshipped::NotReady);
        }
        if committed.index < after.index {
            return Err(Unshipped::Gone);
        }
        if holds(after) {
            let read = store.read(after.index + 1..committed.index + 1, self.entry_bytes_max).await;
            let entries = read.map_err(|_| Unshipped::NotReady)?;
            if entries.first().map_or(after == committed, |it| it.id.index == after.index + 1) {
                return Ok(entries.into_iter().map(Record::from).collect());
            }
        }
        let held = self.node.hold.entries_after(after).await.map_err(|_| Unshipped::NotReady)?;
        let mut entries = held.ok_or(Unshipped::Gone)?;
        entries.retain(|it| it.position <= committed);
        if self.entry_bytes_max == FIRST_ENTRY_BYTES_MAX {
            entries.truncate(1);
        }
        Ok(entries)
    }
}
