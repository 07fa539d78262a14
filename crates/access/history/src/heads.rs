//! Where each list starts.
//!
//! An index by trader would dirty a page for nearly every entry. So entries are only appended,
//! each pointing at the one before it in its list, and all that changes is the list's [`Head`].
//! Heads that moved lately are kept in memory and saved in order of their keys, some with each
//! batch. A restart finds them again by reading the entries since the last whole save began.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use rusqlite::Connection;
use wire::{decode, encode};

use crate::chain::Chain;
use crate::entry::Subject;
use crate::extent::Extent;
use crate::filter::Run;
use crate::lien_heads::LienHead;
use crate::row::{Label, Links, Row};
use crate::seal::{seal, unseal};
use crate::{Error, Kind};

pub(crate) const HEADS: Chain = Chain { table: "heads", key_column: "subject" };

/// Heads are saved after this many entries, which bounds their memory and the work of a restart.
const UNSAVED_ENTRIES_MAX: u64 = 1 << 21;
/// A save is spread over this many entries, so that it slows no batch by much.
pub(crate) const SAVING_ENTRIES: usize = 1 << 20;
/// Saved heads stay in memory too while there are fewer than this in all, which is about 130 MB.
const CACHED_MAX: usize = 900_000;
/// One entry in this many of a list is a milestone. A statement holds that many at a time.
pub(crate) const MILESTONE_EVERY: u32 = 256;

/// The newest end of one list.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Head {
    /// The id of the newest entry of each kind, or 0.
    newest: [u64; Kind::Cash as usize + 1],
    /// The entries since the last milestone.
    run: Run,
}

/// A save that is under way.
pub(crate) struct Saving {
    through: u64,
    /// How many unsaved entries it takes in.
    entries: u64,
    /// The lists that had moved by entry `through` and are not yet saved, with the highest key first.
    left: Vec<Subject>,
    total: usize,
}

/// The heads that have moved since they were saved, and others that are likely to.
#[derive(Default)]
pub(crate) struct Heads {
    known: HashMap<Subject, Head>,
    /// The table takes in every entry up to this one. Some of its heads are newer.
    pub saved: u64,
    /// How many entries there have been since.
    unsaved: u64,
    /// The id of the last entry.
    pub last: u64,
}

impl Head {
    fn read(database: &Connection, subject: Subject) -> Result<Self, Error> {
        let Subject::Lien(lien) = subject else {
            return Ok(HEADS.get(database, &encode(&subject))?.unwrap_or_default());
        };
        let (stored, mut head) = (LienHead::read(database, lien)?, Self::default());
        head.newest[Kind::Lien as usize] = stored.newest;
        (head.run.previous, head.run.length) =
            (stored.milestone.unwrap_or(0), stored.length.into());
        Ok(head)
    }

    pub fn store(&self, batch: &Connection, subject: Subject) -> Result<(), Error> {
        let Subject::Lien(lien) = subject else { return HEADS.put(batch, &encode(&subject), self) };
        let (newest, milestone) = (self.newest(None), Some(self.milestone()).filter(|it| *it != 0));
        let length = self.run.length.try_into().expect("a run ends before it has 256 entries");
        LienHead { newest, milestone, length }.store(batch, lien)
    }

    /// The newest milestone, or 0.
    pub fn milestone(&self) -> u64 {
        self.run.previous
    }

    pub fn newest(&self, kind: Option<Kind>) -> u64 {
        let of_any_kind = || self.newest.into_iter().fold(0, u64::max);
        kind.map_or_else(of_any_kind, |kind| self.newest[kind as usize])
    }

    /// Puts entry `id` at the front of the list, and returns what it must point at. If it is a
    /// milestone, this also returns the run that it ends.
    pub fn push(&mut self, label: &Label, id: u64) -> Result<(Links, Option<Run>), Error> {
        let (previous, milestone) = (self.newest(None), self.run.previous);
        let of_kind = self.newest.get_mut(usize::from(label.kind));
        let of_kind = of_kind.ok_or_else(|| Error::Damaged(format!("entry {id} is of no kind")))?;
        let previous_of_kind = std::mem::replace(of_kind, id);
        self.run.add(label);
        let ended = Some(self.run).filter(|run| run.length == MILESTONE_EVERY);
        self.run = ended.map_or(self.run, |run| run.following(id));
        Ok((Links { previous, previous_of_kind, milestone }, ended))
    }
}

impl Heads {
    /// Also shows `visit` each entry since the last save.
    pub fn recover(
        database: &Connection,
        extent: &Extent,
        mut visit: impl FnMut(&Row) -> Result<(), Error>,
    ) -> Result<Self, Error> {
        let sealed: Vec<u8> =
            database.query_row("SELECT sealed_saved FROM about", [], |row| row.get(0))?;
        let saved = unseal("the index's position", &(), &sealed)?;
        let mut heads = Self { saved, last: saved, ..Self::default() };
        heads.load(database)?;
        for row in extent.rows_after(database, saved) {
            let row @ Row { id, label, .. } = row?;
            visit(&row)?;
            let mut head = heads.get(database, label.subject)?;
            if head.newest(None) < id {
                head.push(&label, id)?;
            }
            heads.advance([(label.subject, head)], id..=id);
        }
        Ok(heads)
    }

    /// Reads the saved heads but those of liens, which are too many and have their own table.
    fn load(&mut self, database: &Connection) -> Result<(), Error> {
        for row in HEADS.from(database, &[0])? {
            let (key, head) = row?;
            if self.known.len() < CACHED_MAX {
                self.known.insert(decode(&key)?, head);
            }
        }
        Ok(())
    }

    pub fn get(&self, database: &Connection, subject: Subject) -> Result<Head, Error> {
        match self.known.get(&subject) {
            Some(head) => Ok(*head),
            None => Head::read(database, subject),
        }
    }

    /// Takes in the entries `filed`, which have committed.
    pub fn advance(
        &mut self,
        moved: impl IntoIterator<Item = (Subject, Head)>,
        filed: RangeInclusive<u64>,
    ) {
        self.known.extend(moved);
        self.last = filed.clone().next_back().unwrap_or(self.last);
        self.unsaved += filed.count() as u64;
    }

    pub fn are_due(&self) -> bool {
        self.unsaved >= UNSAVED_ENTRIES_MAX
    }

    pub fn start_saving(&self) -> Saving {
        let moved = self.known.iter().filter(|(_, head)| head.newest(None) > self.saved);
        let mut left: Vec<_> = moved.map(|(subject, _)| *subject).collect();
        left.sort_unstable_by_key(|subject| Reverse(*subject));
        Saving { through: self.last, entries: self.unsaved, total: left.len(), left }
    }

    /// Saves the share of heads that goes with `filed` more entries. When the last share has
    /// committed, call [`mark_saved`](Self::mark_saved).
    pub fn save(&self, batch: &Connection, saving: &mut Saving, filed: usize) -> Result<(), Error> {
        let count = (saving.total * filed).div_ceil(SAVING_ENTRIES);
        for subject in saving.left.drain(saving.left.len().saturating_sub(count)..).rev() {
            self.known[&subject].store(batch, subject)?;
        }
        if saving.is_done() {
            batch.execute("UPDATE about SET sealed_saved = ?", [seal(&(), &saving.through)])?;
        }
        Ok(())
    }

    pub fn mark_saved(&mut self, Saving { through, entries, .. }: Saving) {
        (self.saved, self.unsaved) = (through, self.unsaved - entries);
        let has_room = self.known.len() < CACHED_MAX;
        self.known.retain(|subject, head| {
            head.newest(None) > through || (has_room && !subject.is_lien())
        });
    }
}

impl Saving {
    pub fn is_done(&self) -> bool {
        self.left.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use wire::{Key, LedgerId, LienId, Stamp};

    use super::*;
    use crate::filer::Filer;
    use crate::writer::create;

    fn subject(number: u8) -> Subject {
        match number % 2 {
            0 => Subject::Account(Key([number; 32])),
            _ => Subject::Lien(LienId { ledger: LedgerId(1), serial: number.into() }),
        }
    }

    /// Files an entry in each of ten lists.
    fn file(database: &Connection, heads: &mut Heads) {
        let (mut filer, ledger, stamp) =
            (Filer::new(database, heads, 0), LedgerId::VENUE, Stamp(1));
        for subject in (0..10).map(subject) {
            let label = Label { subject, kind: 0, ledger, block: 1, stamp, market: None };
            filer.file(label, vec![]).unwrap();
        }
        let (moved, filed) = filer.finish().unwrap();
        heads.advance(moved, filed);
    }

    #[test]
    fn a_crash_at_any_step_of_a_save_counts_each_entry_once() {
        let (mut database, mut heads) = (Connection::open_in_memory().unwrap(), Heads::default());
        create(&mut database, &fixtures::deployment(1)).unwrap();
        file(&database, &mut heads);
        let mut saving = heads.start_saving();
        for step in 1..=4 {
            file(&database, &mut heads);
            heads.save(&database, &mut saving, SAVING_ENTRIES / 4).unwrap();
            let mut extent = Extent::default();
            extent.add(1..=heads.last);
            let recovered = Heads::recover(&database, &extent, |_| Ok(())).unwrap();
            assert_eq!(recovered.saved, if step == 4 { 10 } else { 0 });
            for (number, heads) in (0..10).flat_map(|it| [(it, &heads), (it, &recovered)]) {
                let head = heads.get(&database, subject(number)).unwrap();
                let newest = u64::from(step * 10 + number + 1);
                assert_eq!((head.newest(None), head.run.length), (newest, u32::from(step) + 1));
            }
        }
    }
}
