//! Reads records and summaries. A block is said to be gone only if it cannot come any more.

use std::sync::Arc;

use bytes::Bytes;
use wire::Refusal;

use super::shelf::{Blocks, Bookmark, Contents};
use super::{Archive, READ_BYTES};

/// How far one reader of summaries has come, in them and in the records that follow them.
#[derive(Clone, Copy)]
pub struct SummaryBookmark {
    pub(super) summaries: Bookmark,
    pub(super) records: Bookmark,
}

impl SummaryBookmark {
    pub fn new(after: u64) -> Self {
        Self { summaries: Bookmark::new(after), records: Bookmark::new(after) }
    }
}

impl Archive {
    /// The next encoded records after `bookmark`, once there are some.
    pub async fn read(&self, bookmark: &mut Bookmark) -> Result<Vec<Bytes>, Refusal> {
        let read = self.read_records(bookmark).await;
        read.map_err(|refusal| self.unless_awaited(bookmark.after, refusal))
    }

    /// The same, with summaries in place of the records that are gone.
    pub async fn read_summaries(
        &self,
        SummaryBookmark { summaries, records }: &mut SummaryBookmark,
    ) -> Result<Vec<Bytes>, Refusal> {
        let mut read = self.read_records(records).await;
        if let Err(Refusal::RecordsGone { .. }) = read {
            let unopened = || Refusal::unavailable("this server has not opened its summaries");
            let held = self.summaries.lock().clone().ok_or_else(unopened)?;
            if held.contents.last > records.after {
                summaries.after = records.after;
                read = self.read_or_note_damage(held.contents, summaries).await;
                records.after = summaries.after;
            }
        }
        read.map_err(|refusal| match self.unless_awaited(records.after, refusal) {
            // A history skips that far, so it must not pass blocks that can still come.
            Refusal::RecordsGone { oldest } => {
                let starts = self.awaited().into_iter().map(|(after, _)| after);
                Refusal::RecordsGone {
                    oldest: starts.filter(|it| *it > records.after).fold(oldest, u64::min),
                }
            }
            other => other,
        })
    }

    fn unless_awaited(&self, block: u64, refusal: Refusal) -> Refusal {
        let is_gone = matches!(refusal, Refusal::RecordsGone { .. });
        match is_gone && self.awaited().iter().any(|it| (it.0..it.1).contains(&block)) {
            true => Refusal::unavailable("this server may yet copy those records from another"),
            false => refusal,
        }
    }

    async fn read_records(&self, bookmark: &mut Bookmark) -> Result<Vec<Bytes>, Refusal> {
        let mut contents = self.contents.subscribe();
        let newer =
            |held: &Option<Arc<Contents>>| held.as_ref().is_none_or(|it| it.last > bookmark.after);
        let held = contents.wait_for(newer).await.ok().and_then(|held| held.clone());
        let held = held.ok_or_else(|| Refusal::unavailable("this server has no records"))?;
        self.read_or_note_damage(held, bookmark).await
    }

    async fn read_or_note_damage(
        &self,
        held: Arc<Contents>,
        bookmark: &mut Bookmark,
    ) -> Result<Vec<Bytes>, Refusal> {
        let read = self.read_from(held.clone(), bookmark).await;
        let is_in = |blocks: &Blocks| (blocks.after..blocks.last).contains(&bookmark.after);
        if matches!(read, Err(Refusal::RecordsGone { .. })) && held.held().iter().any(is_in) {
            *self.damaged.lock() = Some(bookmark.after);
            return Err(Refusal::unavailable("this server's copy of those records is damaged"));
        }
        read
    }

    async fn read_from(
        &self,
        held: Arc<Contents>,
        bookmark: &mut Bookmark,
    ) -> Result<Vec<Bytes>, Refusal> {
        let mut moved = *bookmark;
        let reading = self.reader.run(move |large| {
            let records = held.read_or_explain(&mut moved, READ_BYTES);
            (records.map(|records| records.into_iter().map(|it| large.share(it)).collect()), moved)
        });
        let records;
        (records, *bookmark) = reading.await;
        records.map_err(|(oldest, error)| match error {
            None => Refusal::RecordsGone { oldest },
            Some(_) => Refusal::unavailable("this server cannot read those records just now"),
        })
    }
}
