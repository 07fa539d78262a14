//! The columns of a segment, as Parquet has them. `docs/gateway.md` describes them for analysts.

use std::io::Write;
use std::ops::{Index, IndexMut};
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::{ByteArray, ByteArrayType, DataType, Int64Type};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::SchemaDescriptor;

const TIME: &str = "(TIMESTAMP(MICROS, true))";
const DECIMAL: &str = "(DECIMAL(18, 6))";
const TEXT: &str = "(STRING)";

// Each column has the encoding that came out smallest on a drill's data.
const DELTA: Option<Encoding> = Some(Encoding::DELTA_BINARY_PACKED);
const PLAIN: Option<Encoding> = Some(Encoding::PLAIN);
const DICTIONARY: Option<Encoding> = None;

/// The columns with statistics, by which other tools skip row groups.
const WITH_STATISTICS: [&str; 3] = ["list", "account", "time"];

/// A name, a logical type, and an encoding.
type Column = (&'static str, &'static str, Option<Encoding>);

macro_rules! columns {
    ($set:ident, $table:ident, $count:literal: $($variant:ident $column:expr,)+) => {
        #[derive(Clone, Copy)]
        pub(super) enum $set { $($variant),+ }
        const $table: [Column; $count] = [$($column),+];
    };
}

columns! { Blob, BLOBS, 8:
    List ("list", TEXT, DICTIONARY),
    Account ("account", "", DICTIONARY),
    Kind ("kind", TEXT, DICTIONARY),
    ClientId ("client_id", "", PLAIN),
    Subject ("subject", "", PLAIN),
    Body ("body", "", DICTIONARY),
    // From here on they repeat part of the body for other tools, and are never read back.
    Side ("side", TEXT, DICTIONARY),
    Detail ("detail", TEXT, DICTIONARY),
}
const BLOBS_READ: usize = Blob::Side as usize;

columns! { Int, INTS, 26:
    Id ("id", "", DELTA),
    Time ("time", TIME, PLAIN),
    Ledger ("ledger", "", DICTIONARY),
    Block ("block", "", PLAIN),
    Market ("market", "", DICTIONARY),
    Trade ("trade", "", DELTA),
    Order ("order_id", "", PLAIN),
    Size ("size", DECIMAL, DELTA),
    Price ("price", DECIMAL, PLAIN),
    Filled ("filled", DECIMAL, PLAIN),
    Notional ("notional", DECIMAL, DELTA),
    Fee ("fee", DECIMAL, DELTA),
    Realised ("realised", DECIMAL, PLAIN),
    Position ("position", DECIMAL, DELTA),
    Cash ("cash", DECIMAL, DELTA),
    Amount ("amount", DECIMAL, PLAIN),
    Lien ("lien", "", PLAIN),
    Held ("held", DECIMAL, PLAIN),
    Expiry ("expiry", "", PLAIN),
    Age ("age_micros", "", PLAIN),
    AgeBlocks ("age_blocks", "", PLAIN),
    Proof ("proof", "", DELTA),
    Digest ("digest", "", DELTA),
    Previous ("previous", "", PLAIN),
    PreviousOfKind ("previous_of_kind", "", PLAIN),
    Milestone ("milestone", "", PLAIN),
}

static SCHEMA: LazyLock<SchemaDescriptor> = LazyLock::new(|| {
    let blobs = BLOBS.iter().map(|(name, as_, _)| format!("optional binary {name} {as_};"));
    let ints = INTS.iter().map(|(name, as_, _)| format!("optional int64 {name} {as_};"));
    let schema =
        parse_message_type(&format!("message rows {{ {} }}", String::from_iter(blobs.chain(ints))));
    SchemaDescriptor::new(Arc::new(schema.expect("the schema is fixed")))
});

/// One row.
#[derive(Default)]
pub(super) struct Cells {
    blobs: [Option<ByteArray>; BLOBS.len()],
    ints: [Option<i64>; INTS.len()],
}

/// One row group. A column with no value is empty.
#[derive(Default)]
pub(super) struct Columns {
    blobs: Vec<Vec<Option<ByteArray>>>,
    ints: Vec<Vec<Option<i64>>>,
}

/// Where each column's pages are, from the start of their row group, if it has any value.
pub(super) type Chunks = Vec<Option<(u32, u32)>>;

/// A cell of text, which is not copied.
pub(super) fn text(word: &'static str) -> ByteArray {
    Bytes::from_static(word.as_bytes()).into()
}

pub(super) fn file_writer<W: Write + Send>(out: W) -> Result<SerializedFileWriter<W>> {
    let mut settings = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_statistics_enabled(EnabledStatistics::None)
        .set_offset_index_disabled(true);
    for (name, _, encoding) in BLOBS.into_iter().chain(INTS) {
        if let Some(encoding) = encoding {
            settings = settings
                .set_column_dictionary_enabled(name.into(), false)
                .set_column_encoding(name.into(), encoding);
        }
    }
    for name in WITH_STATISTICS {
        settings = settings.set_column_statistics_enabled(name.into(), EnabledStatistics::Chunk);
    }
    SerializedFileWriter::new(out, SCHEMA.root_schema_ptr(), Arc::new(settings.build()))
}

/// Adds a row group.
pub(super) fn write<W: Write + Send>(
    file: &mut SerializedFileWriter<W>,
    rows: &[Cells],
) -> Result<Chunks> {
    let start = file.bytes_written() as u64;
    let (mut group, mut are_used) = (file.next_row_group()?, vec![]);
    for column in 0..BLOBS.len() {
        let cells = rows.iter().map(|row| row.blobs[column].clone());
        are_used.push(write_column::<ByteArrayType, W>(&mut group, cells)?);
    }
    for column in 0..INTS.len() {
        let cells = rows.iter().map(|row| row.ints[column]);
        are_used.push(write_column::<Int64Type, W>(&mut group, cells)?);
    }
    let written = group.close()?;
    let ranges = written.columns().iter().map(ColumnChunkMetaData::byte_range);
    let chunks = ranges.map(|(offset, length)| ((offset - start) as u32, length as u32));
    Ok(chunks.zip(are_used).map(|(chunk, is_used)| is_used.then_some(chunk)).collect())
}

/// Says whether the column has any value.
fn write_column<T: DataType, W: Write + Send>(
    group: &mut SerializedRowGroupWriter<W>,
    cells: impl Iterator<Item = Option<T::T>>,
) -> Result<bool> {
    let mut levels = vec![];
    let values = Vec::from_iter(cells.inspect(|it| levels.push(it.is_some().into())).flatten());
    let mut column = group.next_column()?.expect("the schema has every column");
    column.typed::<T>().write_batch(&values, Some(&levels), None)?;
    column.close().map(|()| !values.is_empty())
}

impl Columns {
    /// Decodes a row group from its own bytes, with no need of the file's footer.
    pub fn read(bytes: Bytes, chunks: &Chunks, rows: usize) -> Result<Self> {
        let (bytes, mut columns) = (Arc::new(bytes), Self::default());
        for column in 0..BLOBS_READ {
            columns.blobs.push(read_column::<ByteArrayType>(&bytes, chunks, column, rows)?);
        }
        for column in BLOBS.len()..BLOBS.len() + INTS.len() {
            columns.ints.push(read_column::<Int64Type>(&bytes, chunks, column, rows)?);
        }
        Ok(columns)
    }

    pub fn blob(&self, column: Blob, row: usize) -> Option<&[u8]> {
        self.blobs[column as usize].get(row)?.as_ref().map(ByteArray::data)
    }

    pub fn int(&self, column: Int, row: usize) -> Option<i64> {
        *self.ints[column as usize].get(row)?
    }

    pub fn cells(&self, row: usize) -> Cells {
        let mut cells = Cells::default();
        for (cell, column) in cells.blobs.iter_mut().zip(&self.blobs) {
            *cell = column.get(row).cloned().flatten();
        }
        for (cell, column) in cells.ints.iter_mut().zip(&self.ints) {
            *cell = column.get(row).copied().flatten();
        }
        cells
    }
}

fn read_column<T: DataType>(
    bytes: &Arc<Bytes>,
    chunks: &Chunks,
    column: usize,
    rows: usize,
) -> Result<Vec<Option<T::T>>> {
    let Some(&Some((offset, length))) = chunks.get(column) else { return Ok(vec![]) };
    let chunk = ColumnChunkMetaData::builder(SCHEMA.column(column))
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_data_page_offset(offset.into())
        .set_total_compressed_size(length.into())
        .build()?;
    let pages = SerializedPageReader::new(bytes.clone(), &chunk, rows, None)?;
    let mut reader = ColumnReaderImpl::<T>::new(SCHEMA.column(column), Box::new(pages));
    let (mut levels, mut values) = (vec![], vec![]);
    if reader.read_records(rows, Some(&mut levels), None, &mut values)?.0 != rows {
        return Err(ParquetError::General("a column is short".into()));
    }
    let mut values = values.into_iter();
    Ok(levels.iter().map(|level| if *level == 0 { None } else { values.next() }).collect())
}

macro_rules! index_by {
    ($set:ty, $field:ident, $value:ty) => {
        impl Index<$set> for Cells {
            type Output = Option<$value>;

            fn index(&self, column: $set) -> &Option<$value> {
                &self.$field[column as usize]
            }
        }

        impl IndexMut<$set> for Cells {
            fn index_mut(&mut self, column: $set) -> &mut Option<$value> {
                &mut self.$field[column as usize]
            }
        }
    };
}

index_by!(Blob, blobs, ByteArray);
index_by!(Int, ints, i64);
