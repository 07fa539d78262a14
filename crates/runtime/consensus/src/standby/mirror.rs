//! A standby's store: the founding state or a snapshot that two replicas have signed, and the committed
//! entries after it.
//!
//! Entries are stored as they arrive and executed afterwards, so slow execution loses nothing. The
//! standby writes its own cuts, and one becomes its snapshot once replicas have signed the same hash.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use host::tls::PublicKey;
use host::{Host, Worker};
use parking_lot::Mutex;
use store::{Header, OnLoss, Snapshot, SnapshotCopy, Store};
use tokio::sync::{Semaphore, watch};
use tokio::time::sleep;

use super::Shipment;
use crate::disk::folder;
use crate::format::{Entry, Record, decode, read_meta};
use crate::node::endorsements::is_endorsed;
use crate::raft::Chain;
use crate::{Cut, Member, Position, SEATS, Saved, Seat, StartError, StateMachine, Tuning};

/// No more is received while this much waits for the disk.
const UNSYNCED_BYTES_MAX: usize = 32 << 20;
/// How much of the log goes to the state machine at a time.
const APPLIED_BYTES_MAX: u64 = 1 << 20;
/// With this much log after its snapshot, a standby cannot keep up. See [`Purpose`].
const UNCHECKED_BYTES_MAX: u64 = 1 << 30;
/// How many signed hashes may wait for execution to reach them.
const HEADERS_MAX: usize = 4096;
/// For [`Purpose::Records`], entries wait this long to be written, or until they have this many bytes. A
/// replica's log on the same disk may have to wait for those.
const LAZY_GAP: Duration = Duration::from_millis(200);
const LAZY_BYTES_MAX: usize = 512 << 10;
/// They are executed in batches this far apart, so that blocks share their wake-ups.
const BATCH_GAP: Duration = Duration::from_millis(30);
/// And its parts, which are rare and large, are written over up to this long.
const RARE_PART_SPREAD: Duration = Duration::from_secs(4);

#[derive(Debug, thiserror::Error)]
pub enum Fault {
    /// The replica that sent the shipment is at fault, and another may do better.
    #[error("{0}")]
    Refused(&'static str),
    #[error("its state after entry {0} is not the one that the replicas signed")]
    Diverged(u64),
    /// The copy can be taken no further, and a new one must be seeded.
    #[error("{0}")]
    Stuck(String),
    /// The copy cannot be restored as it is.
    #[error("{0}")]
    Damaged(String),
    #[error(transparent)]
    Fatal(StartError),
}

impl From<store::Error> for Fault {
    fn from(error: store::Error) -> Self {
        match error {
            store::Error::Damaged(damage) | store::Error::Unreadable(damage) => {
                Self::Damaged(damage)
            }
            store::Error::Disk(error) if error.kind() == io::ErrorKind::NotFound => {
                Self::Damaged(format!("it has been deleted: {error}"))
            }
            error => Self::Fatal(error.into()),
        }
    }
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        match error.downcast::<store::Error>() {
            Ok(error) => error.into(),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                store::Error::from(error).into()
            }
            Err(error) => Self::Fatal(error.into()),
        }
    }
}

/// What a copy is mainly for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// Entries are synced as they arrive. A copy that is far behind in executing is given up for a new
    /// seed, so that the backup stays recent.
    Backup,
    /// Every block is to be executed, so one that is far behind is never given up, and takes no more log
    /// until it has caught up. The replicas hold the log until it is synced, so that is done lazily.
    Records,
}

pub struct Mirror {
    purpose: Purpose,
    /// See [`Purpose`]. Tests lower it.
    pub unchecked_bytes_max: u64,
    /// The bytes of the entries that wait in memory for [`LAZY_GAP`].
    lazy_bytes: AtomicUsize,
    takes_unsigned: AtomicBool,
    /// The next entry to be executed, once a state has been loaded.
    next: watch::Sender<u64>,
    group: String,
    store: Store,
    /// Writes cuts, and the seed that is arriving.
    parts: Worker<Option<(SnapshotCopy, u64)>>,
    unsynced: Arc<Semaphore>,
    /// Those of the replicas' snapshots that no cut has been compared with, oldest first.
    headers: Mutex<VecDeque<Header>>,
    /// Changes with each shipment.
    received: watch::Sender<()>,
    /// Where its snapshot is, once the state machine has had that state.
    checked: Mutex<Option<Position>>,
}

impl Mirror {
    /// Opens a copy of `group` that has reached the entry `synced`, or with none, a folder for a new
    /// one. A copy that is damaged, ends sooner or is another group's is left as it is.
    pub async fn open(
        host: &Host,
        path: &Path,
        group: String,
        synced: Option<Position>,
        purpose: Purpose,
    ) -> Result<Self, Fault> {
        let (disk, folder) = (host.disk.clone(), path.to_owned());
        let header = host.compute(move || Header::read(&*disk.folder(&folder)?)).await?;
        // Only the state machine can tell whose a state with no hash is.
        if header.is_some_and(|it| it.hash.is_some() && !names_group(&it, &group)) {
            return Err(Fault::Fatal(StartError::ForeignFolder(path.to_owned())));
        }
        let on_loss = synced.map_or(OnLoss::Repair, |it| OnLoss::Refuse { reaching: it.stored() });
        let store = folder::open_with(host, path, None, on_loss).await?.store;
        if purpose == Purpose::Records {
            store.write_no_zeros();
        }
        let (parts, unsynced) = (host.worker("snapshot", None), Semaphore::new(UNSYNCED_BYTES_MAX));
        let (headers, received, checked, next, takes_unsigned) = Default::default();
        let unsynced = unsynced.into();
        Ok(Self {
            purpose,
            unchecked_bytes_max: UNCHECKED_BYTES_MAX,
            lazy_bytes: 0.into(),
            takes_unsigned,
            next,
            group,
            store,
            parts,
            unsynced,
            headers,
            received,
            checked,
        })
    }

    /// Begins a new copy with the state that the group was founded with, in place of a seed.
    pub async fn found(
        &self,
        host: &Host,
        founders: &[Member; SEATS],
        genesis: Vec<u8>,
    ) -> Result<(), Fault> {
        self.mark(0)?;
        self.store.purge(Position::default().stored()).await?;
        Ok(folder::install_founding_state(host, &self.store, founders, genesis).await?)
    }

    /// Its last entry, synced or not, unless it has no snapshot yet.
    pub fn last(&self) -> Option<Position> {
        self.store.snapshot().and(folder::last(&self.store))
    }

    /// The entry after which a replica should ship. That is the one before the last, so that the last
    /// can be compared: replicas that all come back with old disks use the same positions again.
    pub fn resume_after(&self) -> Option<Position> {
        let last = self.last()?;
        let before = last.index.checked_sub(1).and_then(|index| self.store.id_at(index));
        Some(before.or(self.store.purged()).map_or(last, Position::from))
    }

    /// The newest entry of its log that has a block.
    pub async fn last_block(&self) -> Result<Option<crate::Entry>, Fault> {
        let indexes = (0..=self.last().map_or(0, |it| it.index)).rev();
        for index in indexes.take_while(|it| self.store.id_at(*it).is_some()) {
            let entry =
                folder::decode_entries(self.store.read(index..index + 1, u64::MAX).await?)?.pop();
            if let Some(entry) = entry.filter(|it| it.block.is_some()) {
                return Ok(Some(entry));
            }
        }
        Ok(None)
    }

    /// Reads the copy back from its disk, and fails unless a restore would find all that is synced.
    pub async fn verify(&self) -> Result<(), Fault> {
        Ok(self.store.verify().await?)
    }

    /// Has it take its seed on one replica's word, as it takes the log. The first signed hash after it then
    /// checks both. The signers of a backup's snapshot may have lost their seats since.
    pub fn take_unsigned_seed(&self) {
        self.takes_unsigned.store(true, Relaxed);
    }

    /// Where the seed is that a `shipment` begins, if it begins one.
    pub fn seed_in(shipment: &[u8]) -> Option<Position> {
        Some(decode::<Shipment>(shipment).ok()?.manifest?.header.last.into())
    }

    /// The entries of a `shipment` that have blocks.
    pub fn blocks_in(shipment: &[u8]) -> impl DoubleEndedIterator<Item = crate::Entry> + use<> {
        let entries = decode::<Shipment>(shipment).unwrap_or_default().entries.into_iter();
        entries.flat_map(Entry::try_from).map(crate::Entry::from).filter(|it| it.block.is_some())
    }

    /// Waits until all of its log has gone to the state machine, if every block is to be executed.
    pub async fn drain(&self) {
        if let Some(last) = self.last().filter(|_| self.purpose == Purpose::Records) {
            drop(self.next.subscribe().wait_for(|next| *next > last.index).await);
        }
    }

    /// Whether a seed has begun to arrive, and is not yet whole.
    pub fn has_partial_seed(&self) -> bool {
        self.store.last().is_some() && self.store.snapshot().is_none()
    }

    /// The last entry after which its state had a hash that two replicas signed.
    pub fn checked(&self) -> Option<Position> {
        *self.checked.lock()
    }

    /// About how much [`verify`](Self::verify) reads.
    pub fn bytes(&self) -> u64 {
        self.store.bytes_from(0) + self.store.snapshot().map_or(0, |it| it.size())
    }

    /// How much log a restore would have to execute.
    pub fn unchecked_bytes(&self) -> u64 {
        self.store.bytes_from(self.store.snapshot().map_or(0, |it| it.last().index + 1))
    }

    /// Stores a shipment, and calls `synced` on the log's thread once its entries are on disk. `holders`
    /// has each seat's key. Returns false if it brought a hash that two of those have not signed.
    pub async fn receive(
        &self,
        shipment: &[u8],
        holders: &[PublicKey; SEATS],
        synced: impl FnOnce() + Send + 'static,
    ) -> Result<bool, Fault> {
        let seat_of = |key: &PublicKey| Some(holders.iter().position(|it| it == key)? as Seat);
        let is_signed = |header: &Header| is_endorsed(&self.group, header, seat_of);
        let Shipment { manifest, piece, entries, header } =
            decode(shipment).map_err(|_| Fault::Refused("it sent something unreadable"))?;
        if let Some(manifest) = manifest {
            let is_own =
                manifest.header.hash.is_none() || names_group(&manifest.header, &self.group);
            let is_trusted = is_own && self.takes_unsigned.load(Relaxed);
            if self.store.last().is_some() || !(is_trusted || is_signed(&manifest.header)) {
                return Err(Fault::Refused("two known replicas have not signed its snapshot"));
            }
            self.mark(manifest.header.last.term)?;
            self.store.purge(manifest.header.last).await?;
            let (store, pieces) = (self.store.clone(), manifest.pieces());
            let begun = move |seed: &mut Option<_>| {
                store.begin_copy(manifest).map(|copy| *seed = Some((copy, pieces)))
            };
            self.parts.run(begun).await?;
        }
        self.append(entries, synced).await?;
        if let Some(piece) = piece
            && let Some(file) = self.parts.run(move |seed| add_piece(seed, &piece)).await?
        {
            self.store.install_snapshot(file).await?;
        }
        let is_known = header.as_ref().is_none_or(is_signed);
        if let Some(header) = header.filter(|_| is_known) {
            let mut headers = self.headers.lock();
            headers.push_back(header);
            if headers.len() > HEADERS_MAX {
                headers.pop_front();
            }
        }
        self.received.send_replace(());
        self.keep_within_bound().await.map(|()| is_known)
    }

    async fn keep_within_bound(&self) -> Result<(), Fault> {
        let has_room = |next: &u64| self.store.bytes_from(*next) <= self.unchecked_bytes_max;
        match self.purpose {
            _ if self.checked().is_none() => {}
            Purpose::Records => drop(self.next.subscribe().wait_for(has_room).await),
            Purpose::Backup if self.unchecked_bytes() > self.unchecked_bytes_max => {
                return Err(Fault::Stuck("its execution cannot keep up".into()));
            }
            Purpose::Backup => {}
        }
        Ok(())
    }

    async fn append(
        &self,
        mut records: Vec<Record>,
        synced: impl FnOnce() + Send + 'static,
    ) -> Result<(), Fault> {
        let mut last = folder::last(&self.store).ok_or(Fault::Refused("it sent no snapshot"))?;
        if records.first().is_some_and(|it| it.position.index == last.index) {
            let Record { position, payload } = records.remove(0);
            let own = self.store.read(last.index..last.index + 1, u64::MAX).await?.pop();
            if position != last || own.is_some_and(|it| it.payload != payload) {
                return Err(Fault::Stuck(format!(
                    "the replicas have another entry {}",
                    last.index
                )));
            }
        }
        for record in &records {
            let Position { term, index } = record.position;
            if index != last.index + 1
                || term < last.term
                || Entry::try_from(record.clone()).is_err()
            {
                return Err(Fault::Refused("its entries do not continue the log"));
            }
            last = record.position;
        }
        let bytes: usize = records.iter().map(|it| it.payload.len()).sum();
        let room = self.unsynced.clone().acquire_many_owned(bytes.min(UNSYNCED_BYTES_MAX) as u32);
        let room = room.await.expect("it is never closed");
        self.mark(last.term)?;
        let entry = |it: Record| store::Entry { id: it.position.stored(), payload: it.payload };
        let entries = records.into_iter().map(entry).collect();
        let synced = move |result: store::Result<()>| {
            drop(room);
            if result.is_ok() {
                synced();
            }
        };
        let may_wait = self.purpose == Purpose::Records && self.checked().is_some();
        if may_wait && self.lazy_bytes.fetch_add(bytes, Relaxed) + bytes < LAZY_BYTES_MAX {
            self.store.append_lazily(entries, synced);
        } else {
            self.lazy_bytes.store(0, Relaxed);
            self.store.append(entries, synced);
        }
        Ok(())
    }

    /// Writes the entries that were appended lazily.
    async fn keep_syncing(&self) -> Result<Infallible, Fault> {
        let mut received = self.received.subscribe();
        loop {
            sleep(LAZY_GAP).await;
            self.lazy_bytes.store(0, Relaxed);
            received.mark_unchanged();
            self.store.flush().await?;
            drop(received.changed().await);
        }
    }

    /// Keeps the mark of a backup in the log's last term, in case the folder is put in place by hand.
    fn mark(&self, term: u64) -> io::Result<()> {
        if folder::ballot(&self.store)?.is_none_or(|it| it.term < term) {
            drop(folder::vote_for_nobody(&self.store, term));
        }
        Ok(())
    }

    /// Loads the snapshot into `machine` once there is one, and then executes and checks all that arrives.
    pub async fn execute(&self, machine: &mut impl StateMachine) -> Fault {
        let executing = async {
            let mut received = self.received.subscribe();
            let may_load = |_: &()| self.store.snapshot().is_some();
            drop(received.wait_for(may_load).await);
            let file = self.store.snapshot().expect("a store keeps its snapshot");
            let (mut chain, cuts) = Chain::new(&file, watch::channel(vec![]).1);
            if self.purpose == Purpose::Records {
                chain.pacer.spread = RARE_PART_SPREAD;
            }
            let (saved, position) = (Saved::from(&file), Position::from(file.last()));
            drop(file);
            machine.restore(saved, cuts).await.map_err(|error| match error.kind() {
                io::ErrorKind::InvalidData => Fault::Diverged(position.index),
                _ => error.into(),
            })?;
            *self.checked.lock() = Some(position);
            tokio::select! {
                ended = self.apply(machine, position.index + 1) => ended,
                ended = self.keep_cuts(chain) => ended,
                ended = self.keep_syncing(), if self.purpose == Purpose::Records => ended,
            }
        };
        tokio::select! {
            error = self.store.failed() => error.into(),
            Err(fault) = executing => fault,
        }
    }

    async fn apply(
        &self,
        machine: &mut impl StateMachine,
        mut next: u64,
    ) -> Result<Infallible, Fault> {
        let mut received = self.received.subscribe();
        loop {
            self.next.send_replace(next);
            let stored = self.store.read(next..u64::MAX, APPLIED_BYTES_MAX).await?;
            next += stored.len() as u64;
            if stored.is_empty() {
                drop(received.changed().await);
                continue;
            }
            let is_all = self.store.id_at(next).is_none();
            let rest = (is_all && self.purpose == Purpose::Records).then(|| sleep(BATCH_GAP));
            machine.apply(folder::decode_entries(stored)?).await;
            OptionFuture::from(rest).await;
        }
    }

    async fn keep_cuts(&self, mut chain: Chain) -> Result<Infallible, Fault> {
        let mut received = self.received.subscribe();
        loop {
            tokio::select! {
                Some(delivery) = chain.deliveries.recv() => {
                    let taken = chain.take(delivery, &self.parts, &self.store).await?;
                    let Some(Cut { position, hash, needs, bytes, history }) = taken else { continue };
                    let part = chain.pacer.finish(&self.parts, &self.store, bytes).await?;
                    let header = Header { last: position.stored(), hash: Some(hash), meta: vec![] };
                    chain.add(header, part, needs, history);
                }
                _ = received.changed() => {}
            }
            let Some((file, history)) = self.take_signed(&mut chain)? else { continue };
            history.await;
            // A log that ended before its snapshot could not be continued after a crash.
            self.store.flush().await?;
            let last = file.last();
            self.store.install_snapshot(file).await?;
            *self.checked.lock() = Some(last.into());
            // Purges are rare, since each can spoil a copy that is being made of the folder.
            if self.store.bytes_from(0) >= Tuning::default().log_kept_bytes {
                self.store.purge(last).await?;
            }
        }
    }

    /// The newest cut whose hash the replicas have signed, under their header, and what it must wait for.
    fn take_signed(
        &self,
        chain: &mut Chain,
    ) -> Result<Option<(Snapshot, BoxFuture<'static, ()>)>, Fault> {
        let mut headers = self.headers.lock();
        let matched = chain.uncompared.iter().enumerate().find_map(|(place, (own, _))| {
            Some((place, headers.iter().find(|it| it.last == own.last())?.clone()))
        });
        let Some((place, signed)) = matched else { return Ok(None) };
        headers.retain(|it| it.last > signed.last);
        let (own, history) = chain.uncompared.drain(place..).next().expect("it was just found");
        match own.header().hash == signed.hash {
            true => Ok(Some((Snapshot::new(signed, own.parts().to_vec()), history))),
            false => Err(Fault::Diverged(signed.last.index)),
        }
    }

    /// Finishes its writes, and unlocks the folder.
    pub async fn close(&self) {
        self.parts.run(|seed| *seed = None).await;
        // A failure of the disk has been reported by then, or is found when the folder is next opened.
        drop(self.store.close().await);
    }
}

/// Whether some key has signed `header` for `group`.
fn names_group(header: &Header, group: &str) -> bool {
    header.hash.zip(read_meta(&header.meta).ok()).is_some_and(|(hash, (_, endorsements))| {
        endorsements.iter().any(|it| it.is_for(group, header.last.into(), hash))
    })
}

/// Returns the snapshot after its last piece. `seed` has the number of pieces that are left.
fn add_piece(
    seed: &mut Option<(SnapshotCopy, u64)>,
    piece: &[u8],
) -> Result<Option<Snapshot>, Fault> {
    let damaged = || Fault::Refused("its snapshot arrived damaged");
    let (copy, left) = seed.take().ok_or_else(damaged)?;
    let copy = copy.write_piece(piece)?.ok_or_else(damaged)?;
    if left > 1 {
        *seed = Some((copy, left - 1));
        return Ok(None);
    }
    copy.finish().map(Some).ok_or_else(damaged)
}
