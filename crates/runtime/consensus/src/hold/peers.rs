//! Copies held entries between replicas, backwards from the oldest that one has.
//!
//! A replica that loses its disk, or takes a peer's snapshot, lacks entries that its peers hold. Without
//! this, disks that are lost one after another while the observers are away would cost those blocks' records.

use bytes::Bytes;
use store::Store;

use super::{Hold, RUN_BYTES_MAX, purged};
use crate::Position;
use crate::format::{Record, decode, encode};

impl Hold {
    /// The newest entry that it lacks, if an observer may need that.
    pub async fn lacking(&self, store: &Store) -> Option<Position> {
        let purged = Position::from(store.purged()?);
        let is_needed = |it: &Position| self.observers.borrow().need_entries_through(*it);
        Some(purged).filter(is_needed)?;
        self.with_files(move |files| Ok(files.start_of(purged))).await.ok().filter(is_needed)
    }

    /// Some entries that end with `last`, which has committed, for [`take_earlier`](Self::take_earlier).
    pub async fn entries_through(&self, store: &Store, last: Position) -> Option<Bytes> {
        if store.id_at(last.index) != Some(last.stored()) {
            let held = self.with_files(move |files| files.entries_through(last)).await;
            return Some(encode(&held.ok()??).into());
        }
        let fits = |first: &u64| {
            store.bytes_from(*first).saturating_sub(store.bytes_from(last.index)) <= RUN_BYTES_MAX
        };
        let first = (purged(store) + 1..=last.index).rev().take_while(fits).last()?;
        let after = store
            .id_at(first - 1)
            .or(store.purged())
            .map_or_else(Position::default, Position::from);
        let entries = store.read(first..last.index + 1, u64::MAX).await.ok()?;
        Some(encode(&(after, Vec::from_iter(entries.into_iter().map(Record::from)))).into())
    }

    /// Keeps a peer's entries if they end with the one that it is [`lacking`](Self::lacking), and says if it has.
    pub async fn take_earlier(&self, store: &Store, bytes: &[u8]) -> bool {
        let Ok((after, entries)) = decode::<(Position, Vec<Record>)>(bytes) else { return false };
        let positions =
            Vec::from_iter([after].into_iter().chain(entries.iter().map(|it| it.position)));
        let follows = |pair: &[Position]| {
            pair[0].index.checked_add(1) == Some(pair[1].index) && pair[0] < pair[1]
        };
        let Some(purged) =
            store.purged().filter(|_| !entries.is_empty() && positions.windows(2).all(follows))
        else {
            return false;
        };
        let adding = self.with_files(move |files| {
            Ok(positions.last() == Some(&files.start_of(purged.into()))
                && files.add_earlier(after, entries)?)
        });
        adding.await.unwrap_or(false)
    }
}
