//! Puts back a history, or some of its segments, from a backup. It can be interrupted and repeated.

use std::fs;
use std::path::Path;

use super::{Folder, Outcome, SegmentState, create_if_missing};
use crate::daily::Existing;
use crate::segments::{FOLDER, Segment, unlisted};
use crate::writer::{LIVE_FILE, Lock, has_live_file};
use crate::{Error, Period, daily, durable};

/// Says that a folder is a history and no backup, though no gateway may have opened it yet.
pub(super) const RESTORED: &str = "history.restored";

impl Folder {
    /// Copies from this backup what the history in `target` lacks. With no `period`, that is each
    /// segment that is missing or damaged. With one, it is those within it, dropped ones included.
    /// A folder with no history first gets the backup's live file.
    pub fn restore(&self, target: &Path, period: Option<Period>) -> Result<Outcome, Error> {
        Outcome::of(|outcome| {
            let folder = target.join(FOLDER);
            [&folder, target].into_iter().try_for_each(durable::create_folder)?;
            if !has_live_file(target)? {
                self.restore_live_file(target, outcome)?;
            }
            let own = Self::open(target)?;
            if own.continues(self) {
                own.accept_first_backup(&self.path)?;
            }
            // The newest come first, since a gateway can serve while the rest are on their way.
            for segment in own.overlapping(period.unwrap_or_default()).rev() {
                let is_wanted = match own.synced_state(segment)? {
                    SegmentState::Present | SegmentState::Restored => false,
                    SegmentState::Dropped => period.is_some(),
                    SegmentState::Elsewhere | SegmentState::Missing | SegmentState::Damaged => true,
                };
                if is_wanted {
                    outcome.add(segment, self.copy(segment, &folder)?);
                    durable::sync(&folder)?;
                }
            }
            own.require_room_for(self, period)?;
            daily::copy(&self.path, target, Existing::Mend, &mut outcome.statements)
        })
    }

    /// Fails if `backup` has something of `period` that this folder's live file knows nothing of.
    fn require_room_for(&self, backup: &Self, period: Option<Period>) -> Result<(), Error> {
        let knows_all = match period {
            // A backup that is being mended may be the older of the two.
            _ if self.is_backup && backup.continues(self) => true,
            Some(period) => backup.overlapping(period).all(|it| self.has(it)),
            None => self.continues(backup),
        };
        if knows_all && self.deployment == backup.deployment {
            return Ok(());
        }
        Err(Error::Refused(format!(
            "{} has entries that the live file in {} lacks, since that is older or of another \
             history; to restore them, stop the gateway and move {LIVE_FILE} away first",
            backup.path.display(),
            self.path.display()
        )))
    }

    fn restore_live_file(&self, target: &Path, outcome: &mut Outcome) -> Result<(), Error> {
        let _lock = Lock::take(target)?;
        let (draft, snapshot) = self.snapshot(target)?;
        let (theirs, own) = (self.path.join(FOLDER), target.join(FOLDER));
        for mark in [Segment::tombstone, Segment::discarded] {
            let mut marked = snapshot.catalog.iter().filter(|it| mark(it, &theirs).exists());
            marked.try_for_each(|it| create_if_missing(&mark(it, &own)))?;
        }
        // The log of the file that was there has its newest rows, and must never be applied to this one.
        let log = target.join(format!("{LIVE_FILE}-wal"));
        if log.try_exists()? {
            let mut names = (1..).map(|it| target.join(format!("replaced-{it}.sqlite-wal")));
            fs::rename(log, names.find(|it| !it.exists()).expect("there is no last number"))?;
        }
        durable::remove_if_there(&target.join(format!("{LIVE_FILE}-shm")))?;
        unlisted::set_aside(&own, &snapshot.catalog)?;
        create_if_missing(&target.join(RESTORED))?;
        self.copy_notes(target)?;
        fs::rename(draft, target.join(LIVE_FILE))?;
        outcome.live_file = true;
        Ok(durable::sync(target)?)
    }
}
