//! The records and summaries that a replica kept under 0.4.0. It only reads them, so that observers can
//! copy them, and deletes each file once two observers have its blocks.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use host::{Disk, Host, Worker};
use wire::{Kept, OBSERVERS_MIN, Record, Refusal};

use super::ancestry::Ancestry;
use super::large::LargeRecords;
use super::shelf::{Contents, newest_record_in};
use super::{READ_BYTES, SummaryBookmark, segment, taint};
use crate::execute::Head;

pub struct Inherited(Worker<Files>);

struct Files {
    open: Box<dyn Fn() -> io::Result<Shelves> + Send>,
    /// `None` until they have been opened.
    shelves: Option<Shelves>,
    large: LargeRecords,
}

struct Shelves {
    records: Contents,
    summaries: Contents,
    /// `None` if there is none, or they were found to be wrong before the upgrade.
    newest: Option<Record>,
}

/// What a replica has after some block.
pub enum Found {
    /// It is empty while the reader's place is being looked for.
    Next(Vec<Bytes>),
    /// Nothing before the blocks that follow this one.
    Later(u64),
    Nothing,
}

impl Inherited {
    pub fn new(host: &Host, data: &Path) -> Self {
        let (disk, data) = (host.disk.clone(), data.to_owned());
        let open = Box::new(move || Shelves::open(&*disk, &data));
        Self(host.worker("old-records", Files { open, shelves: None, large: Default::default() }))
    }

    /// Reads on from `bookmark`, among the blocks that led to `head`. Summaries stand in for records that
    /// are gone if the reader `takes_summaries`.
    pub async fn read(
        &self,
        bookmark: &mut SummaryBookmark,
        takes_summaries: bool,
        head: &Head,
    ) -> Result<Found, Refusal> {
        let (mut moved, ancestry) =
            (*bookmark, Ancestry { last: head.block, restores: head.restores.clone() });
        let reading = self.0.run(move |files| {
            let mut found = files.shelves()?.read(&mut moved, takes_summaries, &ancestry)?;
            if let Found::Next(records) = &mut found {
                records.iter_mut().for_each(|it| *it = files.large.share(std::mem::take(it)));
            }
            io::Result::Ok((found, moved))
        });
        let found;
        (found, *bookmark) = reading.await.map_err(Refusal::unavailable)?;
        Ok(found)
    }

    /// Deletes the files whose blocks are in two of the `reports`, and returns the size of the rest.
    pub async fn delete_copied(&self, reports: Vec<Kept>) -> io::Result<u64> {
        let is_copied = move |after, last| {
            let covers = |range: &(u64, u64)| range.0 <= after && last <= range.1;
            reports.iter().filter(|it| it.records.iter().any(covers)).count() >= OBSERVERS_MIN
        };
        let deleting = self.0.run(move |files| {
            let Shelves { records, summaries, .. } = files.shelves()?;
            summaries.delete_files(&is_copied)?;
            // The newest record shows which history the other files are of, so it goes last.
            let (is_last, end) =
                (summaries.segments.is_empty() && records.segments.len() == 1, records.last);
            records
                .delete_files(|after, last| (is_last || last < end) && is_copied(after, last))?;
            Ok(records.bytes() + summaries.bytes())
        });
        deleting.await
    }

    /// Waits until the folder will not be changed again by what has been asked so far.
    pub async fn close(self: Arc<Self>) {
        self.0.run(|_| ()).await;
    }
}

impl Files {
    fn shelves(&mut self) -> io::Result<&mut Shelves> {
        let shelves = self.shelves.take().map_or_else(&self.open, Ok)?;
        Ok(self.shelves.insert(shelves))
    }
}

impl Shelves {
    fn open(disk: &dyn Disk, data: &Path) -> io::Result<Self> {
        let folder = disk.folder(&data.join("records"))?;
        let is_wrong = taint::is_noted(&*disk.folder(data)?)?;
        Ok(Self {
            newest: newest_record_in(&*folder)?.filter(|_| !is_wrong),
            records: Contents::of(folder)?,
            summaries: Contents::of(disk.folder(&data.join("records/summaries"))?)?,
        })
    }

    /// The last block that is both here and among those that led to a state.
    fn last_shared(&self, ancestry: &Ancestry) -> Option<u64> {
        let (newest, executed) = (self.newest.as_ref()?, ancestry.last.number);
        match ancestry.kept_of(newest) {
            Some(kept) => Some(kept),
            None if executed < newest.number => Some(executed),
            None => (!ancestry.excludes(newest)).then_some(newest.number),
        }
    }

    fn read(
        &self,
        SummaryBookmark { summaries, records }: &mut SummaryBookmark,
        takes_summaries: bool,
        ancestry: &Ancestry,
    ) -> io::Result<Found> {
        let (after, last) = (records.after, self.last_shared(ancestry).unwrap_or(0));
        let mut oldest = last;
        summaries.after = after;
        let sources = [(&self.records, *records, false), (&self.summaries, *summaries, true)];
        for (contents, mut bookmark, are_summaries) in sources {
            if contents.last.min(last) <= after || are_summaries && !takes_summaries {
                continue;
            }
            match contents.read_or_explain(&mut bookmark, READ_BYTES) {
                Ok(mut read) => {
                    let number = |it: &Bytes| segment::number_of(it);
                    read.retain(|it| number(it) <= Some(last));
                    if read.is_empty() && bookmark.after > last {
                        return Ok(Found::Nothing);
                    }
                    *if are_summaries { &mut *summaries } else { &mut *records } = bookmark;
                    records.after = read.last().and_then(number).unwrap_or(after);
                    return Ok(Found::Next(read));
                }
                Err((next, None)) if next < contents.last => oldest = oldest.min(next),
                Err((_, None)) => {}
                Err((_, Some(error))) => return Err(error),
            }
        }
        Ok(if oldest < last { Found::Later(oldest) } else { Found::Nothing })
    }
}
