//! Reads snapshots of versions 1 and 2, which held the whole state after their header.

use std::sync::Arc;

use host::File;

use crate::part::{CHECKSUM_BYTES, CHUNK_BYTES, Chunks, damaged, is_intact};
use crate::snapshot::NAME;
use crate::{Header, LogId, Result};

/// The header and state of a file whose chunks begin at `start`.
pub(crate) fn read(
    file: Arc<dyn File>,
    version: u32,
    (last, size, meta): (LogId, u64, Vec<u8>),
    start: u64,
) -> Result<(Header, Vec<u8>)> {
    let state = match version {
        1 => read_uncompressed(&*file, start, size)?,
        _ => Chunks::find(NAME, file, start, size)?.plain()?,
    };
    Ok((Header { last, hash: None, meta }, state))
}

/// In version 1 a chunk was its plain bytes and their checksum.
fn read_uncompressed(file: &dyn File, start: u64, size: u64) -> Result<Vec<u8>> {
    let mut stored = vec![0; (file.size()? - start) as usize];
    file.read_at(start, &mut stored)?;
    let (mut state, mut rest) = (Vec::new(), &stored[..]);
    for chunk in 0..size.div_ceil(CHUNK_BYTES as u64) {
        let length = (size as usize - state.len()).min(CHUNK_BYTES);
        let bytes = rest.split_off(..length + CHECKSUM_BYTES).filter(|it| is_intact(chunk, it));
        state.extend(&bytes.ok_or_else(|| damaged(NAME, chunk))?[..length]);
    }
    Ok(state)
}
