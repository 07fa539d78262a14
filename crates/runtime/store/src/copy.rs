//! Writes a copy of another store's snapshot, from pieces that stay compressed all the way.

use std::sync::Arc;

use host::Worker;

use crate::janitor::Janitor;
use crate::part::{PartWriter, UNSYNCED_COPY_BYTES_MAX, is_intact};
use crate::shared::Shared;
use crate::{Manifest, Part, Result, Snapshot};

/// A snapshot that is arriving. Its methods block. Dropping it leaves nothing behind.
pub struct SnapshotCopy {
    shared: Arc<Shared>,
    janitor: Worker<Janitor>,
    manifest: Manifest,
    complete: Vec<Part>,
    /// `None` once every part is complete.
    writing: Option<PartWriter>,
}

impl SnapshotCopy {
    pub(crate) fn begin(
        shared: Arc<Shared>,
        janitor: Worker<Janitor>,
        manifest: Manifest,
    ) -> Result<Self> {
        let mut copy = Self { shared, janitor, manifest, complete: Vec::new(), writing: None };
        copy.shared.clone().guard(|| copy.advance())?;
        Ok(copy)
    }

    /// Adds the next of [`Snapshot::read_piece`]. Gives `None` if that is not what `piece` is.
    pub fn write_piece(mut self, piece: &[u8]) -> Result<Option<Self>> {
        let Some(part) = &mut self.writing else { return Ok(None) };
        let chunk = part.chunks.summary.chunks();
        if !is_intact(chunk, piece) {
            return Ok(None);
        }
        let size = self.manifest.parts[self.complete.len()].chunk_size(chunk);
        self.shared.guard(|| part.push(size, piece, UNSYNCED_COPY_BYTES_MAX))?;
        self.shared.clone().guard(|| self.advance())?;
        Ok(Some(self))
    }

    /// The snapshot, ready to install, if the pieces made up exactly what the manifest lists.
    pub fn finish(self) -> Option<Snapshot> {
        let copy = Snapshot::new(self.manifest.header, self.complete);
        (copy.manifest().parts == self.manifest.parts).then_some(copy)
    }

    /// Moves on to the first part that lacks a piece.
    fn advance(&mut self) -> Result<()> {
        while let Some(wanted) = self.manifest.parts.get(self.complete.len()) {
            let create = || PartWriter::create(&self.shared, &self.janitor);
            let part = self.writing.take().map_or_else(create, Ok)?;
            if part.chunks.summary.size < wanted.size {
                self.writing = Some(part);
                break;
            }
            self.complete.push(part.finish()?);
        }
        Ok(())
    }
}
