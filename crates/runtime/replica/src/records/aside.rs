//! Records of blocks that the ledger has lost. They stay under other names until an operator deletes them.
//!
//! A second restore may return to those blocks, and gaps are then filled from here. So each set of files
//! has a number, and a note of its history.

use std::io;
use std::sync::Arc;

use host::Folder;
use wire::{Coverage, decode};

use super::scribe::{NOTE, read_note};
use super::shelf::{Bookmark, Contents, Segment, segments_in};
use super::{Archive, Gap, READ_BYTES, SUMMARIES, segment};

const ENDING: &str = ".set-aside";

/// What is added to the name of each file in one set.
pub fn suffix(set: u64) -> String {
    format!(".{set}{ENDING}")
}

/// Keeps the records after block `last` in a `set`. Opening the shelf there then costs none.
pub fn keep(folder: &dyn Folder, last: u64, set: u64) -> io::Result<()> {
    for Segment { after, .. } in segments_in(folder, "")?.into_iter().rev() {
        let name = segment::name(after);
        let aside = name.clone() + &suffix(set);
        if after < last {
            return folder
                .read(&name)
                .ok()
                .flatten()
                .map_or(Ok(()), |it| folder.replace(&aside, &it));
        }
        folder.rename(&name, &aside)?;
        folder.sync()?;
    }
    Ok(())
}

impl Archive {
    /// The numbers of the sets that there are. It blocks.
    pub(super) fn sets(&self) -> io::Result<Vec<u64>> {
        let names = [self.folder()?.list()?, self.disk.folder(&self.path.join(SUMMARIES))?.list()?];
        let number = |name: &String| name.strip_suffix(ENDING)?.rsplit_once('.')?.1.parse().ok();
        let mut sets = Vec::from_iter(names.iter().flatten().filter_map(number));
        sets.sort_unstable();
        sets.dedup();
        Ok(sets)
    }

    /// Fills what it can of the gaps from the files that were set aside.
    pub async fn take_back(self: Arc<Self>) -> io::Result<()> {
        let taking = self
            .pruner
            .clone()
            .run(move |()| self.sets()?.into_iter().try_for_each(|set| self.take_back_from(set)));
        taking.await
    }

    fn take_back_from(&self, set: u64) -> io::Result<()> {
        let (folder, own) = (self.folder()?, self.progress.borrow().clone());
        let Some(note) = read_note(&*folder, &(NOTE.to_owned() + &suffix(set)))? else {
            return Ok(());
        };
        let shared = note.lineage.shared_with(&own.lineage);
        if self.gaps().iter().all(|it| it.blocks.after >= shared) {
            return Ok(());
        }
        let records = Contents::named(folder, suffix(set))?;
        let summaries =
            Contents::named(self.disk.folder(&self.path.join(SUMMARIES))?, suffix(set))?;
        for (source, as_summaries) in [(&records, false), (&summaries, true), (&records, true)] {
            let runs = source.held().into_iter().map(|it| (it.after, it.last.min(shared)));
            let coverage = Coverage::new(0, runs.collect(), shared);
            let mut gaps = self.gaps();
            gaps.retain(|it| (it.is_of_summaries, it.era) == (as_summaries, own.era));
            for part in gaps.into_iter().flat_map(|it| it.parts_in(&coverage)) {
                self.copy(source, part, shared)?;
            }
        }
        Ok(())
    }

    /// It stops at any damage, and at the last block that is `shared` with the records.
    fn copy(&self, source: &Contents, gap: Gap, shared: u64) -> io::Result<()> {
        let (mut after, mut bookmark) = (gap.blocks.after, Bookmark::new(gap.blocks.after));
        let batches = std::iter::from_fn(|| source.read(&mut bookmark, READ_BYTES).ok());
        let records = batches.flatten().map_while(|it| decode::<wire::Record>(&it).ok());
        let mut filling = self.filling(gap);
        for record in records.take_while(|it| it.number <= shared) {
            let number = record.number;
            filling.add(after, record);
            if filling.is_full() {
                self.store_now(std::mem::replace(&mut filling, self.filling(gap)))?;
                after = number;
            }
            if number >= gap.blocks.last {
                break;
            }
        }
        self.store_now(filling).map(drop)
    }
}
