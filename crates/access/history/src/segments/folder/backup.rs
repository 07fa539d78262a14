//! Brings a history's backup up to date. Nothing in it is replaced by a file that has not been
//! synced, read back and found sound.

use std::collections::HashSet;
use std::ops::Range;
use std::path::Path;
use std::{fs, io};

use super::{Folder, Outcome, SegmentState, clear_excuses, create_if_missing, report};
use crate::daily::Existing;
use crate::segments::{FOLDER, Segment, unlisted};
use crate::writer::{LIVE_FILE, Lock};
use crate::{Error, daily, durable};

/// How many of a backup's segments the current pass of scrubbing has found sound. Losing this file
/// only starts the pass again.
const SCRUBBED: &str = ".scrubbed";

impl Folder {
    /// Gives the backup in `target` the segments that it lacks or has damaged, and then a snapshot
    /// of the live file in place of its own. It reads all that the backup has.
    pub fn back_up(&self, target: &Path) -> Result<Outcome, Error> {
        Outcome::of(|outcome| self.back_up_reading(target, None, outcome))
    }

    /// The same for a gateway's upkeep. Of the older copies it reads about `scrub_bytes`, from where
    /// the last round stopped. It never begins again a backup that has gone.
    pub fn keep_backup(&self, target: &Path, scrub_bytes: u64) -> Result<Outcome, Error> {
        self.require_no_other_backup(target)?;
        let outcome = Outcome::of(|it| self.back_up_reading(target, Some(scrub_bytes), it))?;
        self.require_same_backup(target)?;
        self.accept_first_backup(target)?;
        Ok(outcome)
    }

    fn back_up_reading(
        &self,
        target: &Path,
        scrub_bytes: Option<u64>,
        outcome: &mut Outcome,
    ) -> Result<(), Error> {
        let copies = target.join(FOLDER);
        // `segments` may be a link to another disk.
        [&copies, target].into_iter().try_for_each(durable::create_folder)?;
        let _lock = Lock::take(target)?;
        let is_own = target.canonicalize()? == self.path.canonicalize()?;
        if is_own || target.join(format!("{LIVE_FILE}-wal")).exists() {
            return Err(Error::Refused(format!("{} is a gateway's folder", target.display())));
        }
        let has_live_file = target.join(LIVE_FILE).try_exists()?;
        let earlier = match has_live_file.then(|| Self::open(target)).transpose() {
            Err(error) if error.is_damage() && self.accounts_for(target)? => None,
            opened => opened?,
        };
        let (draft, snapshot) = self.snapshot(target)?;
        if earlier.as_ref().is_some_and(|it| !snapshot.continues(it)) {
            fs::remove_file(draft)?;
            return Err(Error::Refused(format!(
                "{} is the backup of another history, or of a later state of this one; give another folder",
                target.display()
            )));
        }
        snapshot.doubt_backup(target, earlier.as_ref())?;
        if let Some(old) = earlier.as_ref().filter(|it| it.backup_id.is_none()) {
            snapshot.mark_lacking(old)?;
        }
        snapshot.mark_backup(target)?;
        let backup = Self::read(target, &draft, |_| Ok(()))?;
        let older = earlier.map_or(vec![], |it| it.catalog);
        let scrubbed = scrub_bytes.map_or(0..older.len(), |it| next_to_scrub(target, &older, it));
        let mut sound_until = scrubbed.end;
        for (at, segment) in snapshot.catalog.iter().enumerate() {
            let is_trusted = at < older.len()
                && !scrubbed.contains(&at)
                && segment.path(&copies).metadata().is_ok_and(|it| it.len() == segment.bytes);
            let copy =
                if is_trusted { SegmentState::Present } else { backup.synced_state(segment)? };
            // The catalog may be lost or have gone back, so it alone does not show what the backup had.
            let is_new = at >= older.len()
                && !segment.tombstone(&copies).exists()
                && !self.note_of_drop(segment, &backup).is_some_and(|it| it.exists());
            // Scrubbing stays at damage that cannot be mended, so that every round reports it.
            if snapshot.update_copy(segment, copy, is_new, &copies, outcome)?
                == SegmentState::Damaged
            {
                sound_until = sound_until.min(at);
            }
        }
        durable::sync(&copies)?;
        self.copy_notes(target)?;
        fs::rename(draft, target.join(LIVE_FILE))?;
        outcome.live_file = true;
        durable::sync(target)?;
        unlisted::set_aside(&copies, &snapshot.catalog)?;
        if scrub_bytes.is_some() || sound_until < scrubbed.end {
            durable::replace(target, SCRUBBED, &sound_until.to_string())?;
        }
        if outcome.failed.is_empty() && outcome.elsewhere.is_empty() {
            self.accept_first_backup(target)?;
        }
        let existing = if scrub_bytes.is_some() { Existing::Trust } else { Existing::Mend };
        daily::copy(&self.path, target, existing, &mut outcome.statements)
    }

    /// Mends a segment's copy, whose state is `copy`, and notes beside it whether the original has
    /// been dropped. Returns the copy's new state.
    fn update_copy(
        &self,
        segment: &Segment,
        mut copy: SegmentState,
        is_new: bool,
        copies: &Path,
        outcome: &mut Outcome,
    ) -> Result<SegmentState, Error> {
        use SegmentState::*;
        let own = self.path.join(FOLDER);
        // A backup that has had the only copy still owes it, however the original was dropped.
        let is_excused =
            || segment.discarded(&own).exists() && (is_new || segment.uncopied(copies).exists());
        match (copy, self.state(segment)) {
            (Present | Restored, _) => clear_excuses(segment, copies)?,
            (Dropped, Dropped) => {}
            (Missing, Dropped) if is_excused() => {
                create_if_missing(&segment.discarded(copies))?;
                copy = Dropped;
            }
            (Missing | Elsewhere, Dropped) if is_new || copy == Elsewhere => {
                create_if_missing(&segment.elsewhere(copies))?;
                outcome.elsewhere.push(report(segment, Elsewhere));
            }
            (Missing, Dropped) if segment.unexplained(copies).exists() => {
                outcome.elsewhere.push(report(segment, Missing));
            }
            (Missing | Damaged, Dropped) => outcome.add(segment, copy),
            _ => {
                let original = self.copy(segment, copies)?;
                outcome.add(segment, original);
                copy = if original == Present { Present } else { copy };
                if is_new && copy == Missing {
                    create_if_missing(&segment.uncopied(copies))?;
                }
            }
        }
        if segment.tombstone(&own).exists() {
            create_if_missing(&segment.tombstone(copies))?;
        } else if self.state(segment) == Present {
            durable::remove_if_there(&segment.tombstone(copies))?;
        }
        Ok(copy)
    }

    /// Marks the segments that a backup from 0.3.0 already lacks.
    fn mark_lacking(&self, old: &Self) -> io::Result<()> {
        let copies = old.path.join(FOLDER);
        for segment in old.catalog.iter().filter(|it| old.state(it) == SegmentState::Missing) {
            match self.state(segment) {
                SegmentState::Dropped => create_if_missing(&segment.unexplained(&copies))?,
                _ => create_if_missing(&segment.uncopied(&copies))?,
            }
        }
        durable::sync(&copies)
    }

    /// Whether `backup` is this history's and no later, as far as can be told without its live file.
    fn accounts_for(&self, backup: &Path) -> io::Result<bool> {
        let copies = backup.join(FOLDER);
        let known = HashSet::<_>::from_iter(self.catalog.iter().map(|it| it.path(&copies)));
        for file in fs::read_dir(&copies)? {
            let path = file?.path();
            if path.extension().is_some_and(|it| it == "parquet") && !known.contains(&path) {
                return Ok(false);
            }
        }
        self.knows_backup(backup)
    }

    /// Whether this history has all that `earlier` had. No two give out the same ids.
    pub(super) fn continues(&self, earlier: &Self) -> bool {
        self.deployment == earlier.deployment
            && self.catalog.starts_with(&earlier.catalog)
            && earlier.extent.ids_after(0).next_back().is_none_or(|id| self.extent.has(id))
    }
}

/// The places in `catalog` of the next segments to read: as many as it takes to make up `bytes`.
fn next_to_scrub(backup: &Path, catalog: &[Segment], bytes: u64) -> Range<usize> {
    let saved = fs::read_to_string(backup.join(SCRUBBED)).ok().and_then(|it| it.parse().ok());
    let start = saved.filter(|it| *it < catalog.len()).unwrap_or(0);
    let sums_before =
        catalog[start..].iter().scan(0, |sum, it| Some(std::mem::replace(sum, *sum + it.bytes)));
    start..start + sums_before.take_while(|sum| *sum < bytes).count()
}
