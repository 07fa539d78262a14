//! The tables that have rows by the venue's blocks: the fund's fees, and the marks.
//!
//! A reader asks for the last row before some block. The live file has every row from some point on.
//! Sealing leaves it the last rows that it copied, so each segment starts with those of the one before,
//! and an answer never needs two segments.

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::Connection;
use wire::decode;

use super::Segment;
use super::file::scan;
use super::item::{Item, Place};
use crate::Error;
use crate::candles::minute_of;
use crate::chain::{AFTER_ALL_BLOCKS, Chain, block_key};
use crate::fees::FEES;
use crate::marks::MARKS;
use crate::progress::At;
use crate::store::Store;

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Series {
    Fees,
    Marks,
}

impl Series {
    pub const ALL: [Self; 2] = [Self::Fees, Self::Marks];

    pub fn table(self) -> Chain {
        if self == Self::Fees { FEES } else { MARKS }
    }

    /// Deletes the live rows up to `last_sealed`, but for those that the next rows build on.
    pub(super) fn trim(self, batch: &Connection, last_sealed: At) -> Result<(), Error> {
        let kept = if self == Self::Fees { last_sealed } else { (0, minute_of(last_sealed.1)) };
        self.table().remove(batch, &[0], &block_key(kept))
    }

    /// The value of the last row before block `at`.
    pub fn before<T: BorshDeserialize>(self, store: &Store, at: At) -> Result<Option<T>, Error> {
        let key = block_key(at);
        if let Some(value) = self.table().before(store, &key)?.value()? {
            return Ok(Some(value));
        }
        let segment = {
            let catalog = store.segments.catalog.read();
            let starts_before =
                |it: &Segment| self.first_in(it).is_some_and(|it| block_key(it) < key);
            // The segment before has the answer too, unless a restore has undone its last rows.
            let repeats = |number: usize| {
                let older = number.checked_sub(1).map(|it| &catalog[it]);
                older.is_some_and(|it| {
                    key <= block_key((0, it.until)) && it.undone == catalog[number].undone
                })
            };
            let found =
                (0..catalog.len()).rfind(|it| starts_before(&catalog[*it]) && !repeats(*it));
            found.map(|number| catalog[number].clone())
        };
        let Some(segment) = segment else { return Ok(None) };
        store.require_present(&segment)?;
        let just_before = match at {
            (0, stamp) => (u64::MAX, wire::Stamp(stamp.0 - 1)),
            (block, stamp) => (block - 1, stamp),
        };
        match store.segments.up_to(&segment, Place::point(self, just_before))? {
            Some(Item::Point { body, .. }) => Ok(Some(decode(&body)?)),
            _ => Err(segment.damaged("it lacks a row")),
        }
    }

    /// Forgets the blocks after `kept`. If some are sealed, the rows before them come back to the
    /// live file, where they hide the lost ones. `nothing` is a row that stands for no row.
    pub fn cut_back(
        self,
        batch: &Store,
        kept: u64,
        nothing: &impl BorshSerialize,
    ) -> Result<(), Error> {
        let (table, catalog) = (self.table(), batch.segments.catalog.read().clone());
        table.remove_blocks_after(batch, kept)?;
        if catalog.is_empty() || !table.before(batch, &AFTER_ALL_BLOCKS)?.key.is_empty() {
            return Ok(());
        }
        let source = catalog.iter().rfind(|it| self.first_in(it).is_some_and(|at| at.0 <= kept));
        let Some(source) = source else {
            return table.put(batch, &block_key(At::default()), nothing);
        };
        let (path, section) =
            (source.path(&batch.segments.folder), Place::point(self, At::default()).section);
        scan(
            source,
            &path,
            |it| it == section,
            |group| {
                (0..group.places.len()).try_for_each(|row| match group.item(row) {
                    Item::Point { at, body, .. } if at.0 <= kept => {
                        table.put_bytes(batch, &block_key(at), body)
                    }
                    _ => Ok(()),
                })
            },
        )
    }

    fn first_in(self, segment: &Segment) -> Option<At> {
        segment.series_from[self as usize]
    }
}
