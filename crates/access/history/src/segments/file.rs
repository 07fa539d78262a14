//! Segments as SQLite files, sorted as the Parquet ones are. `SEGMENT_BLOCK_ROWS` says how many items
//! share a row. With 1 they are stored plainly, and otherwise each row is compressed with zstd.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use rusqlite::{Connection, OpenFlags, OptionalExtension, params};
use sha2::{Digest, Sha256};
use wire::{decode, encode};

use super::item::{Item, Place, Section};
use super::{Segment, Segments};
use crate::Error;
use crate::seal::{seal, unseal};

static BLOCK_ROWS: LazyLock<usize> =
    LazyLock::new(|| std::env::var("SEGMENT_BLOCK_ROWS").map_or(256, |it| it.parse().unwrap()));

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Extent;

pub(crate) struct Group {
    pub places: Vec<Place>,
    items: Vec<Item>,
}

impl Group {
    pub fn item(&self, row: usize) -> Item {
        self.items[row].clone()
    }

    fn read(key: &Vec<u8>, sealed: &[u8]) -> Result<Self, Error> {
        let bytes: Vec<u8> = unseal("a block", key, sealed)?;
        let bytes = if *BLOCK_ROWS == 1 { bytes } else { zstd::decode_all(&bytes[..])? };
        let items: Vec<Item> = decode(&bytes)?;
        Ok(Self { places: items.iter().map(Item::place).collect(), items })
    }
}

/// The files that are open, each with the block that it read last.
pub(crate) struct Cache(quick_cache::sync::Cache<u64, Arc<Mutex<(Connection, Option<Group>)>>>);

impl Default for Cache {
    fn default() -> Self {
        Self(quick_cache::sync::Cache::new(256))
    }
}

pub(super) struct Summing<W> {
    pub out: W,
    pub whole: Sha256,
}

impl<W> Summing<W> {
    pub fn new(out: W) -> Self {
        Self { out, whole: Sha256::new() }
    }
}

impl<W: Write> Write for Summing<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let count = self.out.write(bytes)?;
        self.whole.update(&bytes[..count]);
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}

fn key_of(place: Place) -> Vec<u8> {
    let mut key = encode(&place);
    key.last_chunk_mut::<8>().unwrap().reverse();
    // Only an account fills the 32 bytes.
    if place.section != Section::Accounts {
        key.drain(9..34);
    }
    key
}

pub(super) struct FileWriter {
    path: PathBuf,
    database: Connection,
    packer: zstd::bulk::Compressor<'static>,
    group: Vec<Item>,
}

impl FileWriter {
    pub fn create(path: &Path) -> io::Result<Self> {
        File::create(path)?;
        let database = Connection::open(path).map_err(io::Error::other)?;
        let columns = match *BLOCK_ROWS {
            1 => "(first BLOB PRIMARY KEY, items BLOB) WITHOUT ROWID",
            _ => "(first BLOB PRIMARY KEY, items BLOB)",
        };
        let start = format!(
            "PRAGMA page_size = 4096; PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF;
            CREATE TABLE blocks {columns}; BEGIN"
        );
        database.execute_batch(&start).map_err(io::Error::other)?;
        let packer = zstd::bulk::Compressor::new(1)?;
        Ok(Self { path: path.to_owned(), database, packer, group: vec![] })
    }

    pub fn add(&mut self, item: Item, _: usize) -> io::Result<()> {
        if self.group.len() == *BLOCK_ROWS
            || self.group.last().is_some_and(|it| it.place().section != item.place().section)
        {
            self.end_group()?;
        }
        self.group.push(item);
        Ok(())
    }

    pub fn finish(mut self, segment: &mut Segment) -> io::Result<()> {
        self.end_group()?;
        self.database.execute_batch("COMMIT").map_err(io::Error::other)?;
        let (mut file, mut sum) = (File::open(&self.path)?, Summing::new(io::sink()));
        segment.bytes = io::copy(&mut file, &mut sum)?;
        segment.sha256 = sum.whole.finalize().into();
        file.sync_all()
    }

    fn end_group(&mut self) -> io::Result<()> {
        let Some(key) = self.group.first().map(|it| key_of(it.place())) else { return Ok(()) };
        let bytes = encode(&std::mem::take(&mut self.group));
        let bytes = if *BLOCK_ROWS == 1 { bytes } else { self.packer.compress(&bytes)? };
        let insert = self.database.prepare_cached("INSERT INTO blocks VALUES (?, ?)");
        let inserted = insert.and_then(|mut it| it.execute(params![key, seal(&key, &bytes)]));
        inserted.map(drop).map_err(io::Error::other)
    }
}

fn open(path: &Path) -> Result<Connection, Error> {
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
    Ok(Connection::open_with_flags(format!("file:{}?immutable=1", path.display()), flags)?)
}

pub(crate) fn scan(
    _: &Segment,
    path: &Path,
    wanted: impl Fn(Section) -> bool,
    mut visit: impl FnMut(&Group) -> Result<(), Error>,
) -> Result<(), Error> {
    let database = open(path)?;
    for row in database.prepare("SELECT * FROM blocks")?.query_map([], |row| row.try_into())? {
        let (key, sealed): (Vec<u8>, Vec<u8>) = row?;
        if wanted(decode(&key[..1])?) {
            visit(&Group::read(&key, &sealed)?)?;
        }
    }
    Ok(())
}

impl Segments {
    pub fn up_to(&self, segment: &Segment, place: Place) -> Result<Option<Item>, Error> {
        let opened = || open(&segment.path(&self.folder)).map(|it| Arc::new(Mutex::new((it, None))));
        let file = self.cache.0.get_or_insert_with(&segment.number, opened)?;
        let (database, last) = &mut *file.lock();
        let has = |it: &Group| it.places[0] <= place && Some(&place) <= it.places.last();
        if !last.as_ref().is_some_and(has) {
            let select = "SELECT * FROM blocks WHERE first <= ? ORDER BY first DESC LIMIT 1";
            let mut select = database.prepare_cached(select)?;
            let row: Option<(Vec<u8>, Vec<u8>)> =
                select.query_row([key_of(place)], |row| row.try_into()).optional()?;
            *last = row.map(|(key, sealed)| Group::read(&key, &sealed)).transpose()?;
        }
        let Some(group) = last.as_ref().filter(|it| it.places[0].section == place.section) else {
            return Ok(None);
        };
        Ok(Some(group.item(group.places.partition_point(|it| *it <= place) - 1)))
    }

    pub fn get(&self, segment: &Segment, place: Place) -> Result<Option<Item>, Error> {
        Ok(self.up_to(segment, place)?.filter(|item| item.place() == place))
    }
}
