//! Putting rows together from a whole copy and the [differences](crate::Differences) after it.

use std::collections::BTreeMap;
use std::io;

use borsh::BorshSerialize;
use parking_lot::Mutex;

use crate::differences::{DIFFERENCE, apply};
use crate::encoded::{Header, rows_in};
use crate::in_parallel;
use crate::table::CHUNK;

/// Rows are put together a chunk at a time, which stays in the cache, on up to this many threads.
const THREADS_MAX: usize = 16;

/// Rows and differences from one saved [`Changes`](crate::Changes), by table and chunk.
#[derive(Default)]
pub(crate) struct Copies(BTreeMap<(u16, u32), Vec<u8>>);

impl Copies {
    /// Where to add the row with this `header`.
    pub fn place_for(&mut self, header: &Header) -> &mut Vec<u8> {
        self.0.entry((header.table & !DIFFERENCE, header.row / CHUNK as u32)).or_default()
    }
}

/// Hands on batches of the rows that the `saved` copies, oldest first, come to.
pub(crate) fn rebuild(
    saved: Vec<Copies>,
    hand_on: impl Fn(Vec<u8>) -> io::Result<()> + Sync,
) -> io::Result<()> {
    let mut chunks = BTreeMap::<_, Vec<_>>::new();
    for (chunk, copies) in saved.into_iter().flat_map(|it| it.0) {
        chunks.entry(chunk).or_default().push(copies);
    }
    let (threads, chunks) = (chunks.len().min(THREADS_MAX), Mutex::new(chunks));
    let results = in_parallel(0..threads, |_| {
        let mut rows = vec![vec![]; CHUNK];
        std::iter::from_fn(|| chunks.lock().pop_first())
            .try_for_each(|(chunk, saved)| hand_on(rebuild_chunk(chunk, &saved, &mut rows)?))
    });
    results.into_iter().collect()
}

/// `rows` is only room to work in.
fn rebuild_chunk(
    (table, chunk): (u16, u32),
    saved: &[Vec<u8>],
    rows: &mut [Vec<u8>],
) -> io::Result<Vec<u8>> {
    let (mut is_found, mut new) = ([false; CHUNK], vec![]);
    for (header, encoded) in saved.iter().flat_map(|it| rows_in(it)) {
        let place = header.row as usize % CHUNK;
        if header.table & DIFFERENCE == 0 {
            is_found[place] = true;
            encoded.clone_into(&mut rows[place]);
        } else {
            crate::require(is_found[place], "a difference has no row before it")?;
            apply(&rows[place], encoded, &mut new)?;
            std::mem::swap(&mut rows[place], &mut new);
        }
    }
    let mut batch = vec![];
    for (place, encoded) in rows.iter().enumerate().filter(|(place, _)| is_found[*place]) {
        let (row, length) = (chunk * CHUNK as u32 + place as u32, encoded.len().try_into());
        Header { table, row, length: length.map_err(io::Error::other)? }.serialize(&mut batch)?;
        batch.extend_from_slice(encoded);
    }
    Ok(batch)
}
