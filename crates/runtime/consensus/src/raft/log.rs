//! The store, as `openraft`'s log.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::Arc;

use openraft::storage::{IOFlushed, LogState, RaftLogStorage};
use openraft::{EntryPayload, RaftLogReader};
use store::Store;

use super::Role;
use crate::disk::{SyncTime, folder};
use crate::fanout::Fanout;
use crate::format::{Ballot, Entry, LogId, Record, Types, Vote, encode};
use crate::{Position, Preview};

/// The entries in one append request, unless a single entry is larger.
const REQUEST_BYTES_MAX: u64 = 1 << 20;

#[derive(Clone)]
pub(crate) struct Log {
    pub store: Store,
    pub role: Arc<Role>,
    pub fanout: Arc<Fanout>,
    pub preview: Arc<Preview>,
    pub sync_time: SyncTime,
}

impl Log {
    async fn read(&self, range: Range<u64>, bytes_max: u64) -> io::Result<Vec<Entry>> {
        let entries = self.store.read(range, bytes_max).await?.into_iter();
        entries.map(|it| Record::from(it).try_into()).collect()
    }

    /// Previews the last block that the log has after its snapshot. Elections may have added entries behind it.
    pub async fn preview_last_block(&self) -> io::Result<()> {
        let after = |id: Option<store::LogId>| id.map_or(0, |it| it.index + 1);
        let saved = self.store.snapshot().map(|it| it.last());
        for index in (after(saved).max(after(self.store.purged()))..after(self.store.last())).rev()
        {
            if let Some(Entry { log_id, payload: EntryPayload::Normal(block) }) =
                self.read(index..index + 1, u64::MAX).await?.pop()
            {
                (self.preview)(&[(log_id.into(), block.bytes())]);
                break;
            }
        }
        Ok(())
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let start = match range.start_bound() {
            Bound::Included(&index) => index,
            Bound::Excluded(&index) => index.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(&index) => index.saturating_add(1),
            Bound::Excluded(&index) => index,
            Bound::Unbounded => u64::MAX,
        };
        self.read(start..end, u64::MAX).await
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        self.read(start..end, REQUEST_BYTES_MAX).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(folder::ballot(&self.store)?.map(Vote::from))
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let raft = |id| Position::from(id).raft();
        Ok(LogState {
            last_purged_log_id: self.store.purged().map(raft),
            last_log_id: self.store.last().map(raft),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let ballot = Ballot::from(*vote);
        self.role.voted(ballot);
        self.fanout.reset();
        let timed = self.sync_time.begin();
        Ok(self.store.save_vote(encode(&ballot)).await.map(|()| timed())?)
    }

    async fn append<I>(&mut self, entries: I, synced: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
        I::IntoIter: Send,
    {
        let mut blocks = vec![];
        let stored = entries.into_iter().map(|entry| {
            if let EntryPayload::Normal(block) = &entry.payload {
                blocks.push((entry.log_id.into(), block.bytes()));
            }
            let Record { position, payload } = entry.into();
            store::Entry { id: position.stored(), payload }
        });
        let stored = Vec::from_iter(stored);
        let led = self.role.won().and(stored.last()).map(|it| (self.fanout.clone(), it.id.index));
        led.iter().for_each(|(fanout, index)| fanout.appended(*index));
        let timed = self.sync_time.begin();
        self.store.append(stored, |result| {
            timed();
            synced.io_completed(result.map_err(Into::into));
            led.into_iter().for_each(|(fanout, index)| fanout.synced(index));
        });
        // The write has begun, so the time that this takes overlaps the sync.
        (self.preview)(&blocks);
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        Ok(self.store.truncate(last.map_or(0, |id| id.index + 1)).await?)
    }

    /// Does not wait, because heartbeats would wait too. Later writes queue behind the purge, and
    /// a failure poisons the store.
    async fn purge(&mut self, upto: LogId) -> io::Result<()> {
        drop(self.store.purge(Position::from(upto).stored()));
        Ok(())
    }
}
