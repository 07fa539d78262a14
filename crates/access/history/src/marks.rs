//! Every market's mark at every time, and the candles that are made from those rows.
//!
//! A row holds the marks that one block moved. The first row of each minute holds all that are
//! known, so a reader never goes back further than that.
//!
//! The table notes the last block that it took in. If the next does not follow on, every mark is
//! unknown until it moves. That covers gaps, the files of earlier releases, and blocks that 0.2.0
//! stored in a file of format 3 that had the table already.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::Connection;
use wire::{Event, MarketId, Price, Record, Stamp, Version};

use crate::Error;
use crate::candles::{Candles, MARK_CANDLES, minute_of};
use crate::chain::{AFTER_ALL_BLOCKS, Chain, block_key};
use crate::progress::{At, Progress};
use crate::segments::series::Series;
use crate::store::Store;

pub(crate) const MARKS: Chain = Chain { table: "marks", key_column: "block" };

const END_OF_TIME: At = (u64::MAX, Stamp(u64::MAX));

pub(crate) type Marks = BTreeMap<MarketId, Price>;

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct MarksRow {
    at: At,
    /// Whether it holds every known mark, and not only those that moved.
    is_full: bool,
    marks: Marks,
}

/// How far the table has followed the venue. It is stored as the table's last row.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Cursor {
    through: At,
    /// How many of the venue's runs of undone blocks have been removed.
    undone: u64,
}

impl MarksRow {
    /// The last row before block `at`. No mark is known before the first, or in an absent segment.
    fn before(store: &Store, at: At) -> Result<Self, Error> {
        let row = match Series::Marks.before(store, at) {
            Err(Error::Absent(_)) => None,
            row => row?,
        };
        Ok(row.unwrap_or_else(|| Self::unknown_from(At::default())))
    }

    fn newest(store: &Store) -> Result<Self, Error> {
        Self::before(store, END_OF_TIME)
    }

    fn unknown_from(at: At) -> Self {
        Self { at, is_full: true, marks: Marks::new() }
    }

    fn store(&self, batch: &Connection) -> Result<(), Error> {
        MARKS.put(batch, &block_key(self.at), self)
    }

    fn add_to(&self, candles: &mut Candles) {
        self.marks.iter().for_each(|(market, mark)| candles.add_mark(self.at.1, *market, *mark));
    }
}

impl Cursor {
    fn read(database: &Connection) -> Result<Self, Error> {
        let cursor = MARKS.get(database, &AFTER_ALL_BLOCKS)?;
        cursor.ok_or_else(|| Error::Damaged("the end of the marks is missing".into()))
    }

    fn store(&self, batch: &Connection) -> Result<(), Error> {
        MARKS.put(batch, &AFTER_ALL_BLOCKS, self)
    }

    /// Makes every mark unknown from the next block on.
    fn forget_marks(&self, batch: &Store) -> Result<(), Error> {
        let (block, stamp) = self.through;
        match MarksRow::newest(batch)?.marks.is_empty() {
            true => Ok(()),
            false => MarksRow::unknown_from((block + 1, stamp)).store(batch),
        }
    }
}

/// Adds the tables to a file that lacks them.
pub(crate) fn create(batch: &Connection) -> Result<(), Error> {
    if batch.table_exists(None, MARKS.table)? {
        return Ok(());
    }
    batch.execute("CREATE TABLE marks (block BLOB PRIMARY KEY, sealed_marks BLOB NOT NULL)", [])?;
    batch.execute("CREATE TABLE mark_candles (place BLOB PRIMARY KEY, sealed_candle BLOB NOT NULL) WITHOUT ROWID", [])?;
    MARKS.begin(batch)?;
    MARK_CANDLES.begin(batch)?;
    Cursor::default().store(batch)
}

/// Takes in the venue's next records.
pub(crate) fn store(batch: &Store, records: &[&Record]) -> Result<(), Error> {
    if records.is_empty() {
        return Ok(());
    }
    let mut cursor = Cursor::read(batch)?;
    let mut candles = Candles::new(MARK_CANDLES);
    for record in records {
        let at = (record.number, record.block.stamp);
        // Before version 4 a summary may be by a release that left the marks out.
        let may_lack_marks =
            record.term == Record::SUMMARY_TERM && record.block.version <= Version::V3;
        if may_lack_marks || record.effects.previous > cursor.through.0 {
            cursor.forget_marks(batch)?;
        }
        let moved = moved_in(record);
        if !moved.is_empty() && !may_lack_marks {
            let is_full = minute_of(MarksRow::newest(batch)?.at.1) != minute_of(at.1);
            let mut marks = if is_full { gather(batch, END_OF_TIME)? } else { Marks::new() };
            marks.extend(moved);
            let row = MarksRow { at, is_full, marks };
            row.add_to(&mut candles);
            row.store(batch)?;
        }
        cursor.through = at;
    }
    candles.store(batch)?;
    cursor.store(batch)
}

fn moved_in(record: &Record) -> Marks {
    let moves = record.effects.events.iter().flat_map(|event| match event {
        Event::Prices { markets, .. } => markets.as_slice(),
        _ => &[],
    });
    moves.map(|it| (it.market, it.price)).collect()
}

/// Removes the blocks that restores of the `venue` have undone since the last call. Returns the block
/// after which that has left the marks unknown, if it has.
pub(crate) fn cut_back(batch: &Store, venue: &Progress) -> Result<Option<At>, Error> {
    let (mut cursor, mut unknown) = (Cursor::read(batch)?, None);
    let new = venue.undone.iter().skip(cursor.undone as usize);
    let Some(kept) = new.map(|it| it.blocks.after).min() else { return Ok(None) };
    cursor.undone = venue.undone.len() as u64;
    if kept < cursor.through.0 {
        unknown = Series::Marks.cut_back(batch, kept, MarksRow::unknown_from)?;
        cursor.through = (kept, MarksRow::newest(batch)?.at.1);
        remake_candles(batch, minute_of(cursor.through.1))?;
    }
    // The last blocks that were kept are a gap if they too may have been lost.
    if unknown.is_some() || venue.gaps_between(kept.saturating_sub(1), kept).is_some() {
        cursor.forget_marks(batch)?;
    }
    cursor.store(batch).map(|()| unknown)
}

/// Replaces the candles from `minute` on by those of the rows that are left.
fn remake_candles(batch: &Connection, minute: Stamp) -> Result<(), Error> {
    let mut candles = Candles::cut_back(MARK_CANDLES, batch, minute)?;
    let mut next = MARKS.before(batch, &block_key((0, minute)))?.next;
    while let Some(key) = next.filter(|key| *key != AFTER_ALL_BLOCKS) {
        let link = MARKS.up_to(batch, &key)?;
        link.value::<MarksRow>()?.inspect(|row| row.add_to(&mut candles));
        next = link.next;
    }
    candles.store(batch)
}

/// The marks that are known to have been in force just before block `at`.
pub(crate) fn before(store: &Store, at: At) -> Result<Marks, Error> {
    let snapshot = store.unchecked_transaction()?;
    let (block, stamp) = Cursor::read(&snapshot)?.through;
    match block_key(at) <= block_key((block + 1, stamp)) {
        true => gather(store, at),
        false => Ok(Marks::new()),
    }
}

fn gather(store: &Store, before: At) -> Result<Marks, Error> {
    let (mut marks, mut row) = (Marks::new(), MarksRow::before(store, before)?);
    loop {
        for (market, mark) in row.marks {
            marks.entry(market).or_insert(mark);
        }
        if row.is_full {
            return Ok(marks);
        }
        row = MarksRow::before(store, row.at)?;
    }
}
