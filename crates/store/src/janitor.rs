//! Makes log segments ready and clears old ones away, off the path of any acknowledgement.
//!
//! A sync is about twice as fast when it changes no file metadata, so segments are written in full
//! beforehand: filled with zeros, or recycled.

use std::sync::Arc;

use host::{Folder, Random};

use crate::segment::Segment;
use crate::{Options, Result};

/// Files that hold nothing, and are removed at start-up.
pub(crate) const BLANK_PREFIX: &str = "blank-";
const BLANKS_MAX: usize = 8;
/// Zeros are synced this often, so that a sync of the log never queues behind many.
const FILL_BYTES: u64 = 2 << 20;
/// Linux caches a file in units as large as the writes that first filled it, and every later sync
/// walks the whole of each unit that it touches.
const FILL_WRITE_BYTES: u64 = 32 << 10;

pub(crate) struct Janitor {
    folder: Arc<dyn Folder>,
    random: Random,
    options: Options,
    blanks: Vec<String>,
}

impl Janitor {
    pub(crate) fn new(folder: Arc<dyn Folder>, random: Random, options: Options) -> Self {
        Self { folder, random, options, blanks: Vec::new() }
    }

    /// An empty segment of about `bytes`.
    pub(crate) fn prepare(&mut self, number: u64, bytes: u64) -> Result<Segment> {
        let bytes = bytes.min(self.options.segment_bytes_max).max(self.options.segment_bytes_min);
        let blank = match self.blanks.pop() {
            Some(blank) => blank,
            None => self.fill(number, bytes)?,
        };
        Segment::create(&*self.folder, &blank, number, self.random.bytes())
    }

    /// Takes the oldest segment out of the log, durably, so that a crash never leaves a hole.
    pub(crate) fn retire(&mut self, segment: Arc<Segment>) -> Result<()> {
        let name = Segment::name(segment.number);
        let full_size = segment.capacity >= self.options.segment_bytes_max;
        let being_read = Arc::strong_count(&segment) > 1;
        if full_size && !being_read && self.blanks.len() < BLANKS_MAX {
            let blank = blank_name(segment.number);
            self.folder.rename(&name, &blank)?;
            self.blanks.push(blank);
        } else {
            self.folder.remove(&name)?;
        }
        Ok(self.folder.sync()?)
    }

    fn fill(&self, number: u64, bytes: u64) -> Result<String> {
        let blank = blank_name(number);
        let file = self.folder.create(&blank)?;
        let zeros = vec![0; bytes.min(FILL_WRITE_BYTES) as usize];
        for offset in (0..bytes).step_by(FILL_WRITE_BYTES as usize) {
            let end = bytes.min(offset + FILL_WRITE_BYTES);
            file.write_at(offset, &zeros[..(end - offset) as usize])?;
            if end == bytes || end.is_multiple_of(FILL_BYTES) {
                file.sync()?;
            }
        }
        Ok(blank)
    }
}

fn blank_name(number: u64) -> String {
    format!("{BLANK_PREFIX}{number}")
}
