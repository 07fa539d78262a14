//! The caller's state machine and the store's snapshots, as `openraft`'s state machine.

use std::io;
use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use host::Worker;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::StoredMembershipOf;
use openraft::{EntryPayload, RaftSnapshotBuilder, StoredMembership};
use store::Store;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::Instant;

use super::{LogId, Snapshot, SnapshotLabel, SnapshotMeta, Types, decode};
use crate::crosscheck::{Copy, Freezer, Written};
use crate::role::Role;
use crate::{Entry, Position, StateMachine, folder};

/// The state machine outlives each run of Raft, and passes from one to the next.
pub(crate) type SharedMachine = Arc<Mutex<dyn StateMachine>>;

pub(crate) enum SnapshotFile {
    /// Installed in some store.
    Current(store::Snapshot),
    /// From the leader, complete and synced.
    Received(store::SnapshotDraft),
}

pub(crate) struct State {
    /// Held throughout, so that a run of Raft starts only once the last has let go.
    machine: OwnedMutexGuard<dyn StateMachine>,
    store: Store,
    role: Arc<Role>,
    writer: Worker<()>,
    freezer: Arc<Freezer>,
    applied: SnapshotMeta,
}

impl State {
    /// It must be [restored](Self::restore) before Raft starts.
    pub fn new(
        machine: OwnedMutexGuard<dyn StateMachine>,
        store: Store,
        role: Arc<Role>,
        writer: Worker<()>,
        freezer: Arc<Freezer>,
    ) -> Self {
        Self { machine, store, role, writer, freezer, applied: SnapshotMeta::default() }
    }

    /// Restores the machine from the store's snapshot, unless there is none or that has been done.
    pub async fn restore(&mut self) -> io::Result<()> {
        let restored = self.applied.last_log_id.map(|id| Position::from(id).stored());
        match self.store.snapshot().filter(|file| Some(file.last()) != restored) {
            Some(file) => self.load(file).await,
            None => Ok(()),
        }
    }

    pub async fn history_end(&self) -> Option<u64> {
        self.machine.history_end().await
    }

    async fn load(&mut self, file: store::Snapshot) -> io::Result<()> {
        let began = Instant::now();
        self.machine.restore(file.last().into(), Box::new(file.reader())).await?;
        tracing::info!(index = file.last().index, took = ?began.elapsed(), "loaded a snapshot");
        self.freezer.reach(file.last().index);
        self.applied = labelled(file)?.meta;
        Ok(())
    }

    async fn deliver(&mut self, entries: Vec<Entry>) {
        if let Some(term) = entries.last().map(|entry| entry.position.term) {
            self.machine.apply(entries).await;
            self.role.applied(term);
        }
    }

    async fn copy(&mut self) -> Copy {
        let state = self.machine.freeze().await;
        Copy { label: (&self.applied).into(), save_history: self.machine.save_history(), state }
    }
}

fn labelled(file: store::Snapshot) -> io::Result<Snapshot> {
    let meta = decode::<SnapshotLabel>(file.meta())?.try_into()?;
    Ok(Snapshot { meta, snapshot: SnapshotFile::Current(file) })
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
            }
            self.applied.last_log_id = Some(entry.log_id);
            let index = entry.log_id.index;
            entries.push(Entry::from(entry));
            if let Some(responder) = responder {
                responder.send(());
            }
            for order in self.freezer.reach(index) {
                self.deliver(std::mem::take(&mut entries)).await;
                _ = order.send(self.copy().await);
            }
        }
        self.deliver(entries).await;
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Builder {
        let compared = self.freezer.compared.lock().take();
        // `openraft`'s conformance suite asks for snapshots of its own accord, and has no peers.
        #[cfg(test)]
        let compared = match compared {
            Some(compared) => Some(compared),
            None => {
                let Copy { label, state, .. } = self.copy().await;
                let draft = folder::write_draft(&self.store, &self.writer, &label, state).await;
                draft.ok().map(|draft| Written { label, draft })
            }
        };
        Builder { compared, store: self.store.clone() }
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMeta,
        file: SnapshotFile,
    ) -> io::Result<()> {
        let draft = match file {
            SnapshotFile::Current(file) => {
                let copy = folder::copy_of(file);
                folder::write_draft(&self.store, &self.writer, &meta.into(), copy).await?
            }
            SnapshotFile::Received(draft) => draft,
        };
        let file = self.store.install_snapshot(draft).await?;
        self.load(file).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        self.store.snapshot().map(labelled).transpose()
    }
}

/// Installs the snapshot that has been written and compared.
pub(crate) struct Builder {
    compared: Option<Written>,
    store: Store,
}

impl RaftSnapshotBuilder<Types> for Builder {
    type SnapshotData = SnapshotFile;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let Written { label, draft } =
            self.compared.take().ok_or_else(|| io::Error::other("no snapshot is ready"))?;
        let file = self.store.install_snapshot(draft).await?;
        // Not `file`'s label: a newer snapshot may have arrived, which is not yet restored.
        Ok(Snapshot { meta: label.try_into()?, snapshot: SnapshotFile::Current(file) })
    }
}
