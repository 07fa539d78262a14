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
            let is_passed_over = |it: usize| store.is_absent(&catalog[it]) && repeats(it);
            let found =
                (0..catalog.len()).rfind(|it| starts_before(&catalog[*it]) && !is_passed_over(*it));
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
    /// live file, where they hide the lost ones. `nothing` makes a row that stands for no row.
    /// If rows that it needs are in an absent segment, it returns the block after which it lacks them.
    pub fn cut_back<T: BorshSerialize>(
        self,
        batch: &Store,
        kept: u64,
        nothing: impl Fn(At) -> T,
    ) -> Result<Option<At>, Error> {
        let (table, catalog) = (self.table(), batch.segments.catalog.read().clone());
        table.remove_blocks_after(batch, kept)?;
        if catalog.is_empty() || !table.before(batch, &AFTER_ALL_BLOCKS)?.key.is_empty() {
            return Ok(None);
        }
        let hide_from = |at| table.put(batch, &block_key(at), &nothing(at));
        let mut firsts =
            catalog.iter().enumerate().filter_map(|(n, it)| Some((n, self.first_in(it)?)));
        let Some((number, first)) = firsts.rfind(|(_, at)| at.0 <= kept) else {
            return hide_from(At::default()).map(|()| None);
        };
        let source = &catalog[number];
        if !batch.is_absent(source) {
            return self.unseal(batch, source, kept).map(|_| None);
        }
        let repeats = |it: &Segment| it.undone == source.undone && self.first_in(it).is_some();
        match catalog[..number].last().filter(|it| !batch.is_absent(it) && repeats(it)) {
            Some(older) => {
                let last = self.unseal(batch, older, kept)?;
                Ok((last < kept).then_some((last, older.until)))
            }
            None => {
                hide_from(first).map(|()| Some((first.0.saturating_sub(1), minute_of(first.1))))
            }
        }
    }

    /// Copies a segment's rows up to block `kept` into the live file. Returns the block of its last row.
    fn unseal(self, batch: &Store, source: &Segment, kept: u64) -> Result<u64, Error> {
        let (path, section) =
            (source.path(&batch.segments.folder), Place::point(self, At::default()).section);
        let mut last = 0;
        scan(
            source,
            &path,
            |it| it == section,
            |group| {
                for row in 0..group.places.len() {
                    let Item::Point { at, body, .. } = group.item(row) else { continue };
                    last = at.0;
                    if at.0 <= kept {
                        self.table().put_bytes(batch, &block_key(at), body)?;
                    }
                }
                Ok(())
            },
        )?;
        Ok(last)
    }

    fn first_in(self, segment: &Segment) -> Option<At> {
        segment.series_from[self as usize]
    }
}
