//! The caller's state machine and the store's snapshots, as `openraft`'s state machine.

use std::io;
use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use host::Host;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::StoredMembershipOf;
use openraft::{EntryPayload, RaftSnapshotBuilder, StoredMembership};
use store::Store;
use tokio::sync::{Mutex, Notify, OwnedMutexGuard, mpsc, watch};
use tokio::time::Instant;

use super::{Chain, Role, Snapshot};
use crate::format::skip::has_skipped;
use crate::format::{LogId, SnapshotMeta, Types, read_meta};
use crate::hold::Hold;
use crate::{Disowned, Entry, Position, Saved, StateMachine};

/// The state machine outlives each run of Raft, and passes from one to the next.
pub(crate) type SharedMachine = Arc<Mutex<dyn StateMachine>>;

pub(crate) enum SnapshotFile {
    /// Installed in some store.
    Current(store::Snapshot),
    /// From the leader, complete and synced.
    Received(store::Snapshot),
}

/// A snapshot passed its checksums, but does not hold the state that was compared.
#[derive(Debug, thiserror::Error)]
#[error("the snapshot does not hold the state that its hash names: {0}")]
pub(crate) struct WrongState(io::Error);

impl WrongState {
    pub fn caused(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|cause| cause.is::<Self>())
    }
}

pub(crate) struct State {
    /// Held throughout, so that a run of Raft starts only once the last has let go.
    machine: OwnedMutexGuard<dyn StateMachine>,
    store: Store,
    hold: Arc<Hold>,
    role: Arc<Role>,
    host: Host,
    rebuild: Arc<Notify>,
    chains: mpsc::UnboundedSender<Chain>,
    /// For the current chain to label its snapshots with.
    memberships: watch::Sender<Vec<StoredMembershipOf<Types>>>,
    applied: SnapshotMeta,
}

impl State {
    /// It must be [restored](Self::restore) before Raft starts. Each restore begins a chain.
    pub fn new(
        machine: OwnedMutexGuard<dyn StateMachine>,
        (store, hold): (Store, Arc<Hold>),
        role: Arc<Role>,
        host: Host,
        rebuild: Arc<Notify>,
    ) -> (Self, mpsc::UnboundedReceiver<Chain>) {
        let (chains, begun) = mpsc::unbounded_channel();
        let (memberships, applied) = Default::default();
        (Self { machine, store, hold, role, host, rebuild, chains, memberships, applied }, begun)
    }

    /// Restores the machine from the store's snapshot, unless there is none or that has been done.
    pub async fn restore(&mut self) -> io::Result<()> {
        let restored = self.applied.last_log_id.map(|id| Position::from(id).stored());
        match self.store.snapshot().filter(|file| Some(file.last()) != restored) {
            Some(file) => self.load(file).await,
            None => Ok(()),
        }
    }

    /// Installs a peer's snapshot in the store.
    pub async fn accept(&mut self, file: store::Snapshot) -> io::Result<()> {
        if self.disowns_for(file.last().into()) {
            self.machine.disown(Disowned::GivenUp).await?;
            self.hold.disown().await?;
        } else {
            self.hold.before_peers_snapshot(&self.store, file.last().into()).await;
        }
        Ok(self.store.install_snapshot(file).await?)
    }

    /// Whether accepting a snapshot that ends at `last` would drop what the machine keeps of its past.
    /// With no log between the two, nothing shows whether the old one's entries were given up.
    pub fn disowns_for(&self, last: Position) -> bool {
        self.store.snapshot().is_some_and(|own| has_skipped(own.last().term, last.term))
    }

    async fn load(&mut self, file: store::Snapshot) -> io::Result<()> {
        let (began, meta) = (Instant::now(), labelled(&file)?);
        let (saved, has_hash) = (Saved::from(&file), file.header().hash.is_some());
        self.memberships = watch::Sender::new(vec![meta.last_membership.clone()]);
        let (chain, cuts) = Chain::new(&file, self.memberships.subscribe());
        let restored = self.machine.restore(saved, cuts).await;
        restored.map_err(|error| match error.downcast::<store::Error>() {
            Ok(damage) => {
                self.store.fail(damage.clone());
                damage.into()
            }
            Err(error) if error.kind() == io::ErrorKind::InvalidData && has_hash => {
                tracing::error!(%error, "the snapshot is wrong, and must be fetched again");
                io::Error::other(WrongState(error))
            }
            Err(error) => error,
        })?;
        let (index, bytes, took) = (file.last().index, file.size(), began.elapsed());
        tracing::info!(index, bytes, ?took, "loaded a snapshot");
        drop(self.chains.send(chain));
        self.applied = meta;
        Ok(())
    }
}

pub(crate) fn labelled(file: &store::Snapshot) -> io::Result<SnapshotMeta> {
    read_meta(&file.header().meta)?.0.try_into()
}

fn current(store: &Store) -> io::Result<Option<Snapshot>> {
    let Some(file) = store.snapshot() else { return Ok(None) };
    Ok(Some(Snapshot { meta: labelled(&file)?, snapshot: SnapshotFile::Current(file) }))
}

/// Blocks.
fn copy_into(store: &Store, file: &store::Snapshot) -> io::Result<store::Snapshot> {
    let manifest = file.manifest();
    let mut copy = store.begin_copy(manifest.clone())?;
    for number in 0..manifest.pieces() {
        copy = copy.write_piece(&file.read_piece(number)?)?.ok_or(io::ErrorKind::InvalidData)?;
    }
    Ok(copy.finish().ok_or(io::ErrorKind::InvalidData)?)
}

impl RaftStateMachine<Types> for State {
    type SnapshotData = SnapshotFile;
    type SnapshotBuilder = Builder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        Ok((self.applied.last_log_id, self.applied.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut committed: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut entries = Vec::new();
        while let Some((entry, responder)) = committed.try_next().await? {
            if let EntryPayload::Membership(members) = &entry.payload {
                self.applied.last_membership =
                    StoredMembership::new(Some(entry.log_id), members.clone());
                self.memberships.send_modify(|all| all.push(self.applied.last_membership.clone()));
            }
            self.applied.last_log_id = Some(entry.log_id);
            entries.push(Entry::from(entry));
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        if let Some(term) = entries.last().map(|entry| entry.position.term) {
            self.machine.apply(entries).await;
            self.role.applied(term);
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Builder {
        // `openraft`'s conformance suite asks for snapshots of its own accord, and has no peers.
        #[cfg(test)]
        {
            let label = crate::format::SnapshotLabel::from(&self.applied);
            let (last, meta) =
                (label.last.unwrap_or_default().stored(), crate::format::encode(&label));
            let file = store::Snapshot::new(store::Header { last, hash: None, meta }, Vec::new());
            self.store.install_snapshot(file).await.unwrap();
        }
        // Taken here, between installations, so that it is never one that has yet to be restored.
        Builder(current(&self.store).transpose())
    }

    async fn install_snapshot(&mut self, _: &SnapshotMeta, file: SnapshotFile) -> io::Result<()> {
        let file = match file {
            SnapshotFile::Current(file) => {
                let store = self.store.clone();
                self.host.compute(move || copy_into(&store, &file)).await?
            }
            SnapshotFile::Received(file) => file,
        };
        self.accept(file.clone()).await?;
        let loaded = self.load(file).await;
        // Raft keeps only the text of an error.
        if loaded.as_ref().is_err_and(WrongState::caused) {
            self.rebuild.notify_one();
        }
        loaded
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        current(&self.store)
    }
}

/// Shows Raft a snapshot that [`crate::snapshots::cuts`] has installed.
pub(crate) struct Builder(Option<io::Result<Snapshot>>);

impl RaftSnapshotBuilder<Types> for Builder {
    type SnapshotData = SnapshotFile;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        self.0.take().unwrap_or_else(|| Err(io::Error::other("there is no snapshot")))
    }
}
