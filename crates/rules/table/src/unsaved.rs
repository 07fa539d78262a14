//! Changed rows that were copied only to be hashed. They wait for the next changes that are saved.

use foldhash::HashMap;

use crate::encoded::{HEADER_BYTES, rows_in};
use crate::{Contents, EncodedRows};

/// The newest copy of each, with its header, by table and row.
#[derive(Default)]
pub struct Unsaved(HashMap<(u16, u32), Vec<u8>>);

/// In order of table and row.
pub struct UnsavedRows(Vec<((u16, u32), Vec<u8>)>);

impl UnsavedRows {
    pub fn iter(&self) -> impl Iterator<Item = EncodedRows<'_>> {
        self.0.iter().map(|(_, row)| EncodedRows(row))
    }
}

impl Unsaved {
    pub fn keep(&mut self, rows: EncodedRows) {
        let mut rest = rows.0;
        for (header, encoded) in rows_in(rows.0) {
            let whole = rest.split_off(..HEADER_BYTES + encoded.len()).expect("it was just read");
            whole.clone_into(self.0.entry((header.table, header.row)).or_default());
        }
    }

    /// Adds the rows that `contents` lacks to it, and returns them. It has newer copies of the others.
    pub fn add_to(&mut self, Contents { tables, .. }: &mut Contents) -> UnsavedRows {
        let mut kept = Vec::from_iter(std::mem::take(&mut self.0));
        kept.retain(|&((table, row), _)| {
            let Some((len, rows)) = tables.get_mut(usize::from(table)) else { return false };
            let is_lacking = row < *len && !rows.contains(row);
            if is_lacking {
                rows.grow(*len);
                rows.insert(row);
            }
            is_lacking
        });
        kept.sort_unstable_by_key(|(place, _)| *place);
        UnsavedRows(kept)
    }
}
