//! A part that goes to the disk in small slices, so that its caller can pause between them.
//!
//! A sync of the log waits for whatever the disk has been given. Each slice is given to it at once, with
//! no sync of its own, since that would also commit the file system's journal.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::part::PartWriter;
use crate::shared::Shared;
use crate::{Packed, Part, Result};

/// A disk writes this in well under a millisecond. See journal/pacing-snapshots.md.
pub const SLICE_BYTES: u64 = 256 << 10;
/// Bounds what queues at a disk that is slower than the slices come.
const UNSYNCED_BYTES_MAX: u64 = 2 << 20;

pub struct PartDraft {
    shared: Arc<Shared>,
    writer: PartWriter,
    /// The chunks that are not in the file yet.
    waiting: VecDeque<(usize, Vec<u8>)>,
    /// The disk has been given the file up to here.
    started: u64,
}

impl PartDraft {
    pub(crate) fn new(shared: Arc<Shared>, writer: PartWriter) -> Self {
        Self { shared, writer, waiting: VecDeque::new(), started: 0 }
    }

    /// Takes what one [`Packer`](crate::Packer) has made next.
    pub fn add(&mut self, contents: Packed) {
        self.waiting.extend(contents.0);
    }

    /// Whether enough has been added for a whole slice.
    pub fn has_slice(&self) -> bool {
        let waiting: usize = self.waiting.iter().map(|(_, stored)| stored.len()).sum();
        self.writer.chunks.end() + waiting as u64 >= self.started + SLICE_BYTES
    }

    /// Starts writing the next slice, which it must [have](Self::has_slice). Blocks.
    pub fn write_slice(&mut self) -> Result<()> {
        let Self { shared, writer, waiting, started } = self;
        shared.guard(|| {
            while writer.chunks.end() < *started + SLICE_BYTES
                && let Some((size, stored)) = waiting.pop_front()
            {
                writer.sync_if_over(UNSYNCED_BYTES_MAX)?;
                writer.push(size, &stored, u64::MAX)?;
            }
            writer.chunks.file.start_writeback(*started, SLICE_BYTES);
            *started += SLICE_BYTES;
            Ok(())
        })
    }

    /// Writes all that is left, and syncs it. Blocks.
    pub fn finish(self) -> Result<Part> {
        self.shared.guard(|| self.writer.fill(Packed(self.waiting.into())))
    }
}
