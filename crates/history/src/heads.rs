//! Where each list starts.
//!
//! An index by trader would dirty a page for nearly every entry. So entries are only appended,
//! each pointing at the one before it in its list, and all that changes is the list's [`Head`].
//! Heads that moved lately are kept in memory and saved in bulk; a restart finds them again by
//! reading the entries since the last save.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Connection, OptionalExtension, params};
use wire::{Refusal, decode, encode};

use crate::entry::Subject;
use crate::{Error, Kind};

/// Heads are saved after this many entries, which bounds their memory and the work of a restart.
const UNSAVED_ENTRIES_MAX: u64 = 1 << 20;

/// The id of a list's newest entry of each kind. Ids start at 1, so 0 stands for none.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Head([u64; Kind::Cash as usize + 1]);

/// The heads that have moved since they were saved.
#[derive(Default)]
pub(crate) struct Heads {
    moved: HashMap<Subject, Head>,
    saved_through: u64,
    /// The id of the last entry.
    pub last: u64,
}

impl Head {
    pub fn newest(&self, kind: Option<Kind>) -> u64 {
        kind.map_or_else(|| self.0.into_iter().fold(0, u64::max), |kind| self.0[kind as usize])
    }

    pub fn set(&mut self, kind: Kind, id: u64) {
        self.0[kind as usize] = id;
    }
}

impl Heads {
    pub fn recover(database: &Connection) -> Result<Self, Error> {
        let saved_through =
            database.query_row("SELECT heads_through FROM about", [], |row| row.get(0))?;
        let mut heads = Self { moved: HashMap::new(), saved_through, last: saved_through };
        let mut unsaved =
            database.prepare("SELECT id, subject, kind FROM entries WHERE id > ? ORDER BY id")?;
        for row in unsaved.query_map([saved_through], |row| row.try_into())? {
            let (id, subject, kind): (u64, Vec<u8>, usize) = row?;
            let subject = decode(&subject)?;
            let mut head = heads.get(database, subject)?;
            *head.0.get_mut(kind).ok_or_else(|| Refusal::out_of_range("kind"))? = id;
            heads.advance([(subject, head)], id);
        }
        Ok(heads)
    }

    pub fn get(&self, database: &Connection, subject: Subject) -> Result<Head, Error> {
        if let Some(head) = self.moved.get(&subject) {
            return Ok(*head);
        }
        let mut select = database.prepare_cached("SELECT head FROM heads WHERE subject = ?")?;
        let saved: Option<Vec<u8>> =
            select.query_row([encode(&subject)], |row| row.get(0)).optional()?;
        Ok(saved.map(|bytes| decode(&bytes)).transpose()?.unwrap_or_default())
    }

    /// Takes in committed entries up to `last`.
    pub fn advance(&mut self, moved: impl IntoIterator<Item = (Subject, Head)>, last: u64) {
        self.moved.extend(moved);
        self.last = last;
    }

    pub fn are_due(&self) -> bool {
        self.last - self.saved_through >= UNSAVED_ENTRIES_MAX
    }

    /// Saves the heads that moved, and returns what should take their place in memory.
    pub fn save(&self, database: &mut Connection) -> Result<Self, Error> {
        let batch = database.transaction()?;
        let mut rows: Vec<_> =
            self.moved.iter().map(|(subject, head)| (encode(subject), head)).collect();
        rows.sort_unstable_by(|one, other| one.0.cmp(&other.0));
        for (subject, head) in rows {
            batch
                .prepare_cached("REPLACE INTO heads VALUES (?, ?)")?
                .execute(params![subject, encode(head)])?;
        }
        batch.execute("UPDATE about SET heads_through = ?", [self.last])?;
        batch.commit()?;
        Ok(Self { moved: HashMap::new(), saved_through: self.last, last: self.last })
    }
}
