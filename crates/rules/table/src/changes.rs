//! Saving the rows that have changed, as they were at one moment, while writes go on.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use runner::Runner;

use crate::bits::{Bits, NO_ROWS};
use crate::hashes::Shape;
use crate::listed::stored_among;
use crate::table::Ticket;
use crate::{EncodedRows, Listed, Refresh, RowHashes};

/// The rows written since the last `Changes` began, and some others to [`Refresh`].
/// So the last few hold every row.
pub struct Changes {
    ticket: Ticket,
    tables: usize,
    /// Until the first step.
    shapes: Option<Vec<Shape<Vec<u8>>>>,
    is_finished: bool,
}

/// What one [`Changes`] holds.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Contents {
    /// For each stored table, how many rows it had and which of them are here.
    pub(crate) tables: Vec<(u32, Bits)>,
    /// For each that may have differences, the rows that are surely whole. It is stored apart, since
    /// earlier formats lack it.
    #[borsh(skip)]
    pub(crate) whole: Vec<Option<Bits>>,
}

impl Contents {
    /// Writes which rows may be [differences](crate::Differences).
    pub fn write_differing(&self, out: &mut impl io::Write) -> io::Result<()> {
        self.whole.serialize(out)
    }

    pub fn read_differing(&mut self, reader: &mut impl io::Read) -> io::Result<()> {
        BorshDeserialize::deserialize_reader(reader).map(|whole| self.whole = whole)
    }

    pub(crate) fn surely_whole(&self, table: usize) -> &Bits {
        let all = || self.tables.get(table).map_or(&NO_ROWS, |(_, rows)| rows);
        self.whole.get(table).and_then(Option::as_ref).unwrap_or_else(all)
    }
}

/// What one step of [`Changes`] copied.
pub struct Batch {
    shapes: Option<Vec<Shape<Vec<u8>>>>,
    buffers: Vec<Buffer>,
}

/// Gives encoded rows. Only a large row is still to be encoded.
pub(crate) type Buffer = Box<dyn FnOnce() -> Vec<u8> + Send>;

impl Changes {
    pub fn begin(tables: Vec<Listed>, refresh: impl Into<Refresh>) -> (Self, Contents) {
        let refresh = refresh.into();
        let (ticket, shapes) = (Ticket::default(), Shape::of(&tables));
        let owed = stored_among(tables).into_iter().zip(0..).zip(&shapes);
        let owed = owed.map(|((table, number), shape)| {
            let chosen = table.owe_changes(&ticket, (number, shape.is_numbered), refresh);
            ((shape.len, chosen.rows), chosen.whole)
        });
        let (tables, whole) = owed.unzip();
        let contents = Contents { tables, whole };
        (Self { ticket, tables: shapes.len(), shapes: Some(shapes), is_finished: false }, contents)
    }

    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// Copies up to `rows` more rows, and hands them over with those that writes have copied.
    pub fn step(&mut self, tables: Vec<Listed>, rows: usize) -> Batch {
        self.step_on(&Runner::default(), tables, rows)
    }

    /// The same, with up to so many `rows` for each of `runner`'s threads.
    pub fn step_on(&mut self, runner: &Runner, tables: Vec<Listed>, rows: usize) -> Batch {
        let mut rows = rows.saturating_mul(runner.threads());
        let tables = stored_among(tables).into_iter().take(self.tables).zip(0..);
        let buffers =
            tables.flat_map(|(it, number)| it.encode(&self.ticket, number, &mut rows, runner));
        let batch = Batch { shapes: self.shapes.take(), buffers: buffers.collect() };
        self.is_finished = rows > 0;
        batch
    }
}

impl Batch {
    /// Writes the rows, and hashes them in place of their older copies.
    pub fn store(self, hashes: &mut RowHashes, out: &mut impl io::Write) -> io::Result<()> {
        self.hash(hashes, |rows, _| out.write_all(rows.bytes()))
    }

    /// Hashes the rows in place of their older copies, and hands them on while they are in the cache,
    /// with whether each differs from that copy.
    pub fn hash(
        self,
        hashes: &mut RowHashes,
        mut hand_on: impl FnMut(EncodedRows, &[bool]) -> io::Result<()>,
    ) -> io::Result<()> {
        if let Some(shapes) = self.shapes {
            hashes.reshape(&shapes);
        }
        self.buffers.into_iter().try_for_each(|buffer| {
            let bytes = buffer();
            hand_on(EncodedRows(&bytes), &hashes.set(&bytes))
        })
    }
}
