//! Makes log segments ready and clears old ones away, off the path of any acknowledgement.
//!
//! A sync is about twice as fast when it changes no file metadata, so segments are written in full
//! beforehand: filled with zeros, or recycled. The filling keeps step with the log. All at once, it
//! would hold up the log's syncs, and on all five replicas at the same moment.

use std::sync::Arc;

use host::{File, Folder, Random};

use crate::segment::Segment;
use crate::{Options, Result, deleted};

/// Files that hold nothing, and are removed at start-up.
pub(crate) const BLANK_PREFIX: &str = "blank-";
const BLANKS_MAX: usize = 8;
/// Zeros are synced this often, so that a sync of the log never queues behind many.
pub(crate) const FILL_BYTES: u64 = 256 << 10;
/// Linux caches a file in units as large as the writes that first filled it. Every later sync walks the
/// whole of each unit that it touches, and the process's I/O counters take all of it for written.
const FILL_WRITE_BYTES: u64 = 4 << 10;

pub(crate) struct Janitor {
    folder: Arc<dyn Folder>,
    random: Random,
    options: Options,
    pub(crate) writes_zeros: bool,
    blanks: Vec<String>,
    filling: Option<Filling>,
}

/// A blank file that is partly filled with zeros.
struct Filling {
    name: String,
    file: Arc<dyn File>,
    filled: u64,
}

impl Janitor {
    pub(crate) fn new(folder: Arc<dyn Folder>, random: Random, options: Options) -> Self {
        Self { folder, random, options, writes_zeros: true, blanks: Vec::new(), filling: None }
    }

    /// An empty segment of at least `bytes`.
    pub(crate) fn prepare(&mut self, number: u64, bytes: u64) -> Result<Segment> {
        self.fill(number, bytes)?;
        let filled = self.filling.take().map(|filling| filling.name);
        let blank =
            filled.or_else(|| self.blanks.pop()).expect("there is a blank, or one is filled");
        Segment::create(&*self.folder, &blank, number, self.random.bytes())
    }

    /// Takes the oldest segment out of the log, durably, so that a crash never leaves a hole.
    pub(crate) fn retire(&mut self, segment: Arc<Segment>) -> Result<()> {
        let name = Segment::name(segment.number);
        let full_size = segment.capacity >= self.options.segment_bytes_max;
        let being_read = Arc::strong_count(&segment) > 1;
        let is_there = !deleted::is_deleted(&*self.folder, &name);
        if is_there && full_size && !being_read && self.blanks.len() < BLANKS_MAX {
            let blank = blank_name(segment.number);
            self.folder.rename(&name, &blank)?;
            self.blanks.push(blank);
        } else {
            deleted::remove(&*self.folder, &name)?;
        }
        Ok(self.folder.sync()?)
    }

    /// Fills the first `bytes` of the blank for segment `number`, unless one can be recycled.
    pub(crate) fn fill(&mut self, number: u64, bytes: u64) -> Result<()> {
        self.blanks.retain(|name| !deleted::is_deleted(&*self.folder, name));
        self.filling.take_if(|it| deleted::is_deleted(&*self.folder, &it.name));
        if self.filling.is_none() && self.blanks.is_empty() {
            let name = blank_name(number);
            self.filling = Some(Filling { file: self.folder.create(&name)?, name, filled: 0 });
        }
        let Some(Filling { file, filled, .. }) = &mut self.filling else { return Ok(()) };
        if !self.writes_zeros {
            return Ok(file.resize(bytes)?);
        }
        let zeros = vec![0; bytes.min(FILL_WRITE_BYTES) as usize];
        while *filled < bytes {
            let end = bytes.min(*filled + FILL_WRITE_BYTES);
            file.write_at(*filled, &zeros[..(end - *filled) as usize])?;
            *filled = end;
            if end == bytes || end.is_multiple_of(FILL_BYTES) {
                file.sync()?;
            }
        }
        Ok(())
    }
}

fn blank_name(number: u64) -> String {
    format!("{BLANK_PREFIX}{number}")
}
