//! Where each list starts.
//!
//! An index by trader would dirty a page for nearly every entry. So entries are only appended,
//! each pointing at the one before it in its list, and all that changes is the list's [`Head`].
//! Heads that moved lately are kept in memory and saved in order of their keys, some with each
//! batch. A restart finds them again by reading the entries since the last whole save began.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use rusqlite::{Connection, OptionalExtension, params};
use wire::{LienId, decode, encode};

use crate::entry::Subject;
use crate::filter::Run;
use crate::row::{Label, Links, Row};
use crate::seal::{seal, unseal};
use crate::{Error, Kind};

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

/// What the `heads` table holds.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Saved {
    /// It takes in every entry up to this one. Some heads are newer.
    through: u64,
    /// How many heads it has that are not a lien's. A lost one would pass for an empty list.
    counted: u64,
}

/// A save that is under way.
pub(crate) struct Saving {
    through: u64,
    /// The lists that had moved by entry `through` and are not yet saved, with the highest key first.
    left: Vec<Subject>,
    total: usize,
}

/// The heads that have moved since they were saved, and others that are likely to.
#[derive(Default)]
pub(crate) struct Heads {
    known: HashMap<Subject, Head>,
    saved: Saved,
    /// The id of the last entry.
    pub last: u64,
}

impl Head {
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
        mut visit: impl FnMut(&Row) -> Result<(), Error>,
    ) -> Result<Self, Error> {
        let sealed: Vec<u8> =
            database.query_row("SELECT sealed_saved FROM about", [], |row| row.get(0))?;
        let saved: Saved = unseal("the index's position", &(), &sealed)?;
        let mut heads = Self { saved, last: saved.through, ..Self::default() };
        heads.load(database)?;
        let mut unsaved = database.prepare("SELECT * FROM entries WHERE id > ? ORDER BY id")?;
        for row in unsaved.query_and_then([saved.through], Row::read)? {
            let row @ Row { id, label, .. } = row?;
            visit(&row)?;
            let mut head = heads.get(database, label.subject)?;
            if head.newest(None) < id {
                head.push(&label, id)?;
            }
            heads.advance([(label.subject, head)], id);
        }
        Ok(heads)
    }

    /// Checks every saved head but those of liens, which are too many. Their keys start with 1.
    fn load(&mut self, database: &Connection) -> Result<(), Error> {
        let mut select = database.prepare(
            "SELECT * FROM heads WHERE subject < x'01'
             UNION ALL SELECT * FROM heads WHERE subject >= x'02'",
        )?;
        let mut count = 0;
        for row in select.query_map([], |row| row.try_into())? {
            let (key, sealed): (Vec<u8>, Vec<u8>) = row?;
            let subject = decode(&key)?;
            let head = unseal("a list's head", &subject, &sealed)?;
            if self.known.len() < CACHED_MAX {
                self.known.insert(subject, head);
            }
            count += 1;
        }
        match count == self.saved.counted {
            true => Ok(()),
            false => Err(Error::Damaged("a list's head is missing".into())),
        }
    }

    pub fn get(&self, database: &Connection, subject: Subject) -> Result<Head, Error> {
        if let Some(head) = self.known.get(&subject) {
            return Ok(*head);
        }
        let mut select =
            database.prepare_cached("SELECT sealed_head FROM heads WHERE subject = ?")?;
        let saved: Option<Vec<u8>> =
            select.query_row([key(subject)], |row| row.get(0)).optional()?;
        saved.map_or_else(|| Ok(Head::default()), |it| unseal("a list's head", &subject, &it))
    }

    /// Takes in committed entries up to `last`.
    pub fn advance(&mut self, moved: impl IntoIterator<Item = (Subject, Head)>, last: u64) {
        self.known.extend(moved);
        self.last = last;
    }

    pub fn are_due(&self) -> bool {
        self.last - self.saved.through >= UNSAVED_ENTRIES_MAX
    }

    pub fn start_saving(&self) -> Saving {
        let moved = self.known.iter().filter(|(_, head)| head.newest(None) > self.saved.through);
        let mut left: Vec<_> = moved.map(|(subject, _)| *subject).collect();
        left.sort_unstable_by_key(|subject| Reverse(*subject));
        Saving { through: self.last, total: left.len(), left }
    }

    /// Saves the share of heads that goes with `filed` more entries. Give the result to
    /// [`mark_saved`](Self::mark_saved) once that has committed.
    pub fn save(
        &self,
        batch: &Connection,
        saving: &mut Saving,
        filed: usize,
    ) -> Result<Saved, Error> {
        let (mut saved, count) = (self.saved, (saving.total * filed).div_ceil(SAVING_ENTRIES));
        let mut update =
            batch.prepare_cached("UPDATE heads SET sealed_head = ?2 WHERE subject = ?1")?;
        let mut insert = batch.prepare_cached("INSERT INTO heads VALUES (?, ?)")?;
        for subject in saving.left.drain(saving.left.len().saturating_sub(count)..).rev() {
            let row = params![key(subject), seal(&subject, &self.known[&subject])];
            if update.execute(row)? == 0 {
                insert.execute(row)?;
                saved.counted += u64::from(!matches!(subject, Subject::Lien(_)));
            }
        }
        if saving.is_done() {
            saved.through = saving.through;
        }
        batch.execute("UPDATE about SET sealed_saved = ?", [seal(&(), &saved)])?;
        Ok(saved)
    }

    pub fn mark_saved(&mut self, saved: Saved) {
        if std::mem::replace(&mut self.saved, saved).through < saved.through {
            let has_room = self.known.len() < CACHED_MAX;
            self.known.retain(|subject, head| {
                head.newest(None) > saved.through
                    || (has_room && !matches!(subject, Subject::Lien(_)))
            });
        }
    }
}

impl Saving {
    pub fn is_done(&self) -> bool {
        self.left.is_empty()
    }
}

/// A head's key in the table. Liens sort by serial, so that new ones dirty only the last pages.
fn key(subject: Subject) -> Vec<u8> {
    encode(&match subject {
        Subject::Lien(id) => Subject::Lien(LienId { serial: id.serial.swap_bytes(), ..id }),
        other => other,
    })
}

#[cfg(test)]
mod tests {
    use wire::{Key, LedgerId, Stamp};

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
        let (mut filer, ledger, stamp) = (Filer::new(database, heads), LedgerId::VENUE, Stamp(1));
        for subject in (0..10).map(subject) {
            let label = Label { subject, kind: 0, ledger, block: 1, stamp, market: None };
            filer.file(label, vec![]).unwrap();
        }
        let (moved, last) = filer.finish().unwrap();
        heads.advance(moved, last);
    }

    #[test]
    fn a_crash_at_any_step_of_a_save_counts_each_entry_once() {
        let (mut database, mut heads) = (Connection::open_in_memory().unwrap(), Heads::default());
        create(&mut database, &fixtures::deployment(1)).unwrap();
        file(&database, &mut heads);
        let mut saving = heads.start_saving();
        for step in 1..=4 {
            file(&database, &mut heads);
            heads.mark_saved(heads.save(&database, &mut saving, SAVING_ENTRIES / 4).unwrap());
            let recovered = Heads::recover(&database, |_| Ok(())).unwrap();
            assert_eq!(recovered.saved.through, if step == 4 { 10 } else { 0 });
            for (number, heads) in (0..10).flat_map(|it| [(it, &heads), (it, &recovered)]) {
                let head = heads.get(&database, subject(number)).unwrap();
                let newest = u64::from(step * 10 + number + 1);
                assert_eq!((head.newest(None), head.run.length), (newest, u32::from(step) + 1));
            }
        }
    }
}
