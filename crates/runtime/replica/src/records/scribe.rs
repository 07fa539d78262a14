//! Puts what execution has done on the shelf, in order, and forgets nothing until it is synced.
//!
//! A block that is executed again is compared with its record, so loading a state costs no record.
//! Every call blocks.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use host::Folder;
use wire::{BlockInfo, Record, Restore, decode, encode};

use super::lineage::{Lineage, Step};
use super::shelf::{self, Blocks, Bookmark, Draft, Shelf};
use super::{Archive, READ_BYTES, aside, segment, taint};

/// The file of the records' [`Note`].
pub const NOTE: &str = "restores";
/// The filler writes its own drafts meanwhile.
const DRAFT: &str = "executed.draft";

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Note {
    pub lineage: Lineage,
    /// A term since the last of those restores. 0.5.0 follows a restore without noting it.
    term: u64,
}

/// A block that has been executed, or a state that has been loaded.
pub struct Item {
    pub at: BlockInfo,
    pub lineage: Arc<Lineage>,
    pub kind: Kind,
}

pub enum Kind {
    /// The last state was found wrong if some records are not `trusted`.
    Loaded { trusted: Option<u64> },
    /// `stored` is made by [`segment::put`].
    Executed { previous: u64, checksum: u32, stored: Vec<u8> },
}

/// The running ledger's history, as it was after a number of `items` had come.
pub struct Answer {
    pub lineage: Lineage,
    pub term: u64,
    pub items: u64,
}

/// What becomes of the records that are cut off.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    /// They are of a wrong state.
    Delete,
    /// They are set aside, with their lineage, since a second restore may return to them.
    GivenUp,
    /// They are set aside, and no lineage tells their history from the ledger's.
    Foreign,
}

#[derive(Default)]
pub struct Scribe {
    /// `None` before the first state, and after a failure.
    pub shelf: Option<Shelf>,
    /// That of the shelf.
    pub lineage: Lineage,
    /// How often the shelf has been cut back.
    pub cuts: u64,
    /// The items that are not synced. The first `written` of them have been dealt with.
    unsynced: VecDeque<Item>,
    written: usize,
    pub unsynced_bytes: usize,
    /// How many items are synced or dropped, and the last of them.
    pub done: u64,
    pub synced: Option<BlockInfo>,
    /// The last block that was found to be of the shelf's history.
    reached: BlockInfo,
    /// The stored records that follow a block.
    ahead: Option<(u64, Bookmark, VecDeque<Bytes>)>,
    pub answer: Option<Answer>,
    /// Whether it waits for an `answer`.
    pub is_asking: bool,
}

/// What the shelf has after some block.
enum Stored {
    Record(Bytes),
    Gap(Blocks),
    /// It has been summarised, or cannot be read just now.
    Elsewhere,
}

impl Item {
    fn previous(&self) -> u64 {
        match self.kind {
            Kind::Loaded { .. } => self.at.number,
            Kind::Executed { previous, .. } => previous,
        }
    }

    fn stored(&self) -> &[u8] {
        match &self.kind {
            Kind::Loaded { .. } => &[],
            Kind::Executed { stored, .. } => stored,
        }
    }
}

impl Scribe {
    pub fn push(&mut self, item: Item) {
        self.unsynced_bytes += item.stored().len();
        self.unsynced.push_back(item);
    }

    /// How many items it has been given.
    pub fn items(&self) -> u64 {
        self.done + self.unsynced.len() as u64
    }

    /// Whether some records are yet to be dropped as wrong.
    pub fn has_distrust(&self) -> bool {
        self.unsynced.iter().any(|it| matches!(it.kind, Kind::Loaded { trusted: Some(_) }))
    }

    /// Deals with all the items that it can, and `then` does more to the shelf. After a failure it begins
    /// again from the last sync.
    pub fn write(
        &mut self,
        archive: &Archive,
        then: impl FnOnce(&mut Shelf) -> io::Result<()>,
    ) -> io::Result<()> {
        self.is_asking = false;
        let written = self.advance(archive).and_then(|()| self.shelf.as_mut().map_or(Ok(()), then));
        if written.is_err() {
            (self.shelf, self.written, self.ahead) = (None, 0, None);
        } else if self.shelf.as_ref().is_some_and(Shelf::is_synced) {
            for item in self.unsynced.drain(..std::mem::take(&mut self.written)) {
                self.unsynced_bytes -= item.stored().len();
                (self.done, self.synced) = (self.done + 1, Some(item.at));
            }
        }
        written
    }

    fn advance(&mut self, archive: &Archive) -> io::Result<()> {
        if self.shelf.is_none() {
            self.open(archive)?;
        }
        while let Some(item) = self.unsynced.get(self.written).filter(|_| self.shelf.is_some()) {
            let (at, answer) = (item.at, self.answer_for(self.written));
            let step = self.lineage.step((at.number, &item.lineage), answer.map(|it| &it.lineage));
            let term = answer.map_or(at.term, |it| it.term.max(at.term));
            match (step, &item.kind) {
                (_, &Kind::Loaded { trusted: Some(last) }) => {
                    tracing::warn!(last, "dropping the records of a state that was wrong");
                    self.cut_back(archive, last, Fate::Delete)?;
                    // The items before it must not be written again after a failure.
                    self.unsynced.drain(..self.written).for_each(|it| {
                        self.unsynced_bytes -= it.stored().len();
                        self.done += 1;
                    });
                    (self.written, self.unsynced[0].kind) = (0, Kind::Loaded { trusted: None });
                }
                (Step::Ask, _) => {
                    self.is_asking = true;
                    break;
                }
                (Step::Drop, _) => self.written += 1,
                (Step::Follow { lineage, shared }, _) => {
                    let folder = archive.folder()?;
                    if shared < self.shelf().last() {
                        tracing::warn!(shared, "setting aside the records that a restore gave up");
                        self.cut_back(archive, shared, Fate::GivenUp)?;
                    }
                    self.note(&*folder, Note { lineage, term })?;
                }
                (Step::Keep, Kind::Loaded { .. }) => self.load(archive, at)?,
                (Step::Keep, &Kind::Executed { previous, checksum, .. }) => {
                    self.record(archive, previous, (at, checksum))?;
                }
            }
        }
        Ok(())
    }

    fn answer_for(&self, place: usize) -> Option<&Answer> {
        self.answer.as_ref().filter(|it| self.done + (place as u64) < it.items)
    }

    fn shelf(&mut self) -> &mut Shelf {
        self.shelf.as_mut().expect("it is open")
    }

    /// Leaves it closed before the first state, or if it must first ask which history the records are of.
    fn open(&mut self, archive: &Archive) -> io::Result<()> {
        if self.items() == 0 {
            return Ok(());
        }
        let (folder, data) = (archive.folder()?, archive.disk.folder(&archive.data)?);
        if taint::is_noted(&*data)? {
            self.cut_back(archive, 0, Fate::Foreign)?;
            self.shelf = None;
            taint::clear(&*data)?;
        }
        let newest = shelf::newest_record_in(&*folder)?;
        let is_current =
            |note: &Note| newest.as_ref().is_none_or(|it| !Restore::is_between(note.term, it.term));
        match read_note(&*folder, NOTE)?.filter(is_current) {
            Some(note) => self.lineage = note.lineage,
            None => match self.guess(newest) {
                Some(note) => self.note(&*folder, note)?,
                None => {
                    self.is_asking = true;
                    return Ok(());
                }
            },
        }
        // A file that is damaged before the next block stays as it is.
        let is_kept =
            |it: &&Item| self.lineage.step((it.at.number, &it.lineage), None) == Step::Keep;
        let next =
            self.unsynced.front().filter(is_kept).map_or(self.reached.number, Item::previous);
        let last = match shelf::end_of(&*folder)? {
            Some(last) => last,
            None => shelf::end_of(&*archive.disk.folder(&archive.path.join(super::SUMMARIES))?)?
                .unwrap_or(0),
        };
        self.shelf = Some(Shelf::open(folder, archive.bytes_max, last.max(next))?);
        Ok(())
    }

    /// The history of records that have no note, from the `newest` of them. They have followed the restores
    /// that came before it, and a state shows those unless it is from before the last.
    fn guess(&self, newest: Option<Record>) -> Option<Note> {
        let (lineage, term) = match self.unsynced.front() {
            Some(first) => (&*first.lineage, first.at.term),
            None => (&self.lineage, self.reached.term),
        };
        let Some(newest) = newest else { return Some(Note { lineage: lineage.clone(), term }) };
        let (mut lineage, term) = match Restore::is_between(term, newest.term) {
            true => self.answer.as_ref().map(|it| (it.lineage.clone(), it.term))?,
            false => (lineage.clone(), term),
        };
        if Restore::is_between(newest.term, term) {
            lineage.0.retain(|it| it.stamp <= newest.block.stamp);
        }
        Some(Note { lineage, term: newest.term })
    }

    fn note(&mut self, folder: &dyn Folder, note: Note) -> io::Result<()> {
        folder.replace(NOTE, &with_checksum(&note))?;
        self.lineage = note.lineage;
        Ok(())
    }

    /// Durably ends the records and the summaries at block `last`, unless they end sooner.
    fn cut_back(&mut self, archive: &Archive, last: u64, fate: Fate) -> io::Result<()> {
        let last = self.shelf.take().map_or(last, |shelf| last.min(shelf.last()));
        (self.cuts, self.ahead) = (self.cuts + 1, None);
        archive.hide();
        let (folder, next) = (archive.folder()?, archive.sets()?.last().map_or(1, |it| it + 1));
        if fate == Fate::GivenUp {
            let note = Note { lineage: self.lineage.clone(), term: self.reached.term };
            folder.replace(&(NOTE.to_owned() + &aside::suffix(next)), &with_checksum(&note))?;
        }
        let set = (fate != Fate::Delete).then_some(next);
        // The records go last, since they are what shows the need for this.
        archive.cut_summaries(last, self.reached, set)?;
        set.map_or(Ok(()), |set| aside::keep(&*folder, last, set))?;
        self.reached = Some(self.reached).filter(|it| it.number <= last).unwrap_or_default();
        self.shelf = Some(Shelf::open(folder, archive.bytes_max, last)?);
        Ok(())
    }

    fn load(&mut self, archive: &Archive, at: BlockInfo) -> io::Result<()> {
        let is_own =
            |it: Record| (it.number, it.term, it.block.stamp) == (at.number, at.term, at.stamp);
        if let Some(before) = at.number.checked_sub(1).filter(|it| *it < self.shelf().last())
            && let Stored::Record(stored) = self.stored_after(before)?
            && decode(&stored).is_ok_and(|it| !is_own(it))
        {
            // Nothing shows where the two parted.
            tracing::warn!("the records are of blocks that the ledger went on without");
            taint::note(&*archive.disk.folder(&archive.data)?)?;
            self.cut_back(archive, 0, Fate::Foreign)?;
            taint::clear(&*archive.disk.folder(&archive.data)?)?;
        }
        if self.shelf().last() < at.number {
            self.shelf().sync()?;
            self.shelf = Some(Shelf::open(archive.folder()?, archive.bytes_max, at.number)?);
        }
        (self.reached, self.written) = (at, self.written + 1);
        Ok(())
    }

    /// Deals with the next block, which follows `previous`, and perhaps with those after it.
    fn record(
        &mut self,
        archive: &Archive,
        previous: u64,
        (at, checksum): (BlockInfo, u32),
    ) -> io::Result<()> {
        if previous >= self.shelf().last() {
            let (blocks, stored) = self.take_run(u64::MAX);
            return self.shelf().append(blocks.after, blocks.last, &stored);
        }
        match self.stored_after(previous)? {
            Stored::Gap(gap) if at.number <= gap.last => {
                let (blocks, stored) = self.take_run(gap.last);
                let draft = Draft::write(&*archive.folder()?, DRAFT, blocks, &stored)?;
                return self.shelf().insert(draft, gap);
            }
            Stored::Record(stored) if segment::checksum(at.number, &stored) == checksum => {}
            Stored::Elsewhere => {}
            _ => {
                tracing::warn!(previous, "setting aside the records that execution contradicts");
                return self.cut_back(archive, previous, Fate::Foreign);
            }
        }
        (self.reached, self.written) = (at, self.written + 1);
        Ok(())
    }

    /// Takes the next block, and those of the shelf's history that follow it up to block `last`.
    fn take_run(&mut self, last: u64) -> (Blocks, Vec<u8>) {
        let after = self.unsynced[self.written].previous();
        let (mut blocks, mut stored) = (Blocks { after, last: after }, vec![]);
        while let Some(item @ Item { kind: Kind::Executed { .. }, .. }) =
            self.unsynced.get(self.written)
            && item.previous() == blocks.last
            && item.at.number <= last
            && self.lineage.step((item.at.number, &item.lineage), None) == Step::Keep
        {
            stored.extend_from_slice(item.stored());
            (blocks.last, self.reached, self.written) = (item.at.number, item.at, self.written + 1);
        }
        (blocks, stored)
    }

    /// `block` is before the shelf's last. Damage that this finds becomes a gap.
    fn stored_after(&mut self, block: u64) -> io::Result<Stored> {
        let ahead = self.ahead.take().filter(|it| it.0 == block);
        let (_, mut bookmark, mut records) =
            ahead.unwrap_or((block, Bookmark::new(block), VecDeque::new()));
        while records.is_empty() {
            match self.shelf().contents().read_or_explain(&mut bookmark, READ_BYTES) {
                Ok(read) => records = read.into(),
                Err((_, Some(_))) => return Ok(Stored::Elsewhere),
                Err((_, None)) => {
                    self.shelf().examine(block)?;
                    let mut gaps = self.shelf().contents().gaps().into_iter();
                    let gap = gaps.find(|it| (it.after..it.last).contains(&block));
                    return Ok(gap.map_or(Stored::Elsewhere, Stored::Gap));
                }
            }
        }
        let record = records.pop_front().expect("there is one");
        self.ahead = segment::number_of(&record).map(|number| (number, bookmark, records));
        Ok(Stored::Record(record))
    }
}

fn with_checksum(note: &Note) -> Vec<u8> {
    encode(&(note, crc32fast::hash(&encode(note))))
}

/// A damaged one is as good as none.
pub fn read_note(folder: &dyn Folder, name: &str) -> io::Result<Option<Note>> {
    let Some(bytes) = folder.read(name)? else { return Ok(None) };
    let note = decode::<(Note, u32)>(&bytes).ok().map(|(note, _)| note);
    Ok(note.filter(|it| with_checksum(it) == bytes))
}
