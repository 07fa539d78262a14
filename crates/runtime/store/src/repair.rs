//! What a start does to the folder before its first write.
//!
//! A loss is noted before anything is repaired, so a crash in the middle of a repair hides nothing.
//! Damaged files are set aside, not destroyed. After damage or a torn write, the log resumes in a new
//! segment, so nothing is ever repaired in place.

use crate::janitor::Janitor;
use crate::segment::Segment;
use crate::shared::Shared;
use crate::{Condition, Doubt, Result, loss};

pub(crate) struct Repair {
    pub(crate) condition: Condition,
    /// The segment whose intact part stays in use, if the log is damaged.
    pub(crate) broken: Option<String>,
    /// The files that will not be used, newest first.
    pub(crate) unusable: Vec<String>,
    /// Absent if the log goes on in its last one.
    pub(crate) next_segment: Option<u64>,
    pub(crate) janitor: Janitor,
}

impl Repair {
    /// Returns any new segment to write to. Blocks.
    pub(crate) fn run(mut self, shared: &Shared) -> Result<Option<Segment>> {
        let folder = &*shared.folder;
        if let Condition::InDoubt(Doubt::OldDisk | Doubt::Damaged) = self.condition {
            loss::note(folder)?;
        }
        if let Some(broken) = &self.broken {
            loss::set_copy_aside(folder, broken)?;
        }
        for name in &self.unusable {
            match self.condition {
                Condition::InDoubt(Doubt::Damaged) => loss::set_aside(folder, name)?,
                _ => folder.remove(name)?,
            }
        }
        folder.sync()?;
        *shared.loss.lock() = loss::read(folder)?;
        let bytes = shared.options.segment_bytes_min;
        self.next_segment.map(|number| self.janitor.prepare(number, bytes)).transpose()
    }
}
