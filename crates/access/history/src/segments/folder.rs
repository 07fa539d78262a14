//! What operators do with a history's folder: list, verify, back up, restore and drop its segments.
//!
//! None of it writes to the live file, so all of it works while a gateway runs. A backup is laid out
//! as the history's own folder is. Each file is synced before it takes its name.

use std::fs::{self, File};
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};

use rusqlite::{Connection, OpenFlags};
use serde::Serialize;
use sha2::Digest;
use wire::Stamp;

use super::file::Summing;
use super::{FOLDER, Segment, read_catalog, sync_folder};
use crate::extent::Extent;
use crate::writer::{FORMAT, LIVE_FILE, Lock};
use crate::{Error, Period, daily};

const COPY_BYTES: usize = 1 << 20;

/// A history's folder, or a backup of one, as it was when it was opened.
pub struct Folder {
    path: PathBuf,
    deployment: Vec<u8>,
    extent: Extent,
    catalog: Vec<Segment>,
}

#[derive(Clone, Debug, Serialize)]
pub struct SegmentReport {
    pub name: String,
    pub state: SegmentState,
    /// The stamps of its earliest and its latest entry.
    pub start: Stamp,
    pub end: Stamp,
    pub entries: u64,
    pub bytes: u64,
    pub sha256: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SegmentState {
    Present,
    /// It was dropped, and has been put back. A gateway's retention rule leaves it alone.
    Restored,
    Dropped,
    /// It is absent, and was not dropped.
    Missing,
    Damaged,
}

/// What became of the segments that an operation took up.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Outcome {
    pub done: Vec<SegmentReport>,
    /// Those of which it found no sound copy, each in the state of the copy that it needed.
    pub failed: Vec<SegmentReport>,
}

impl Folder {
    pub fn open(path: &Path) -> Result<Self, Error> {
        Self::read(path, &path.join(LIVE_FILE))
    }

    fn read(path: &Path, live_file: &Path) -> Result<Self, Error> {
        if !live_file.exists() {
            return Err(Error::Refused(format!("{} has no {LIVE_FILE}", path.display())));
        }
        let database = Connection::open_with_flags(live_file, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
        let snapshot = database.unchecked_transaction()?;
        match snapshot.pragma_query_value(None, "user_version", |row| row.get(0))? {
            FORMAT => {}
            ..FORMAT => {
                let advice = "is of an earlier release; start this release's gateway on it first";
                return Err(Error::Refused(format!("{} {advice}", path.display())));
            }
            other => return Err(Error::OtherFormat(other)),
        }
        let deployment =
            snapshot.query_row("SELECT deployment FROM about", [], |row| row.get(0))?;
        let (extent, catalog) = (Extent::load(&snapshot)?, read_catalog(&snapshot)?);
        Ok(Self { path: path.to_owned(), deployment, extent, catalog })
    }

    /// The segments that overlap `period`, oldest first.
    pub fn list(&self, period: Period) -> Vec<SegmentReport> {
        self.overlapping(period).map(|it| report(it, self.state(it))).collect()
    }

    /// The same, once each file that is there has been read and compared with its checksum.
    pub fn verify(&self, period: Period) -> Result<Vec<SegmentReport>, Error> {
        self.overlapping(period).map(|it| Ok(report(it, self.verified_state(it)?))).collect()
    }

    /// Brings the backup in `target` up to date: it gains the segments that it lacks, and then a
    /// snapshot of the live file in place of its own.
    pub fn back_up(&self, target: &Path) -> Result<Outcome, Error> {
        let copies = target.join(FOLDER);
        fs::create_dir_all(&copies)?;
        let _lock = Lock::take(target)?;
        let is_own = target.canonicalize()? == self.path.canonicalize()?;
        if is_own || target.join(format!("{LIVE_FILE}-wal")).exists() {
            return Err(Error::Refused(format!("{} is a gateway's folder", target.display())));
        }
        let earlier = target.join(LIVE_FILE).exists().then(|| Self::open(target)).transpose()?;
        let (draft, snapshot) = self.snapshot(target)?;
        if earlier.is_some_and(|it| !snapshot.continues(&it)) {
            fs::remove_file(draft)?;
            return Err(Error::Refused(format!(
                "{} is the backup of another history, or of a later state of this one; give another folder",
                target.display()
            )));
        }
        let mut outcome = Outcome::default();
        for segment in &snapshot.catalog {
            let (state, copy) = (snapshot.state(segment), segment.path(&copies));
            if matches!(state, SegmentState::Dropped | SegmentState::Restored) {
                create_if_missing(&segment.tombstone(&copies))?;
            }
            let is_copied = copy.metadata().is_ok_and(|it| it.len() == segment.bytes);
            if !is_copied && state != SegmentState::Dropped {
                outcome.add(segment, snapshot.copy(segment, &copy)?);
            }
        }
        sync_folder(&copies)?;
        daily::copy_missing(&self.path, target)?;
        fs::rename(draft, target.join(LIVE_FILE))?;
        sync_folder(target)?;
        Ok(outcome)
    }

    /// Copies from this backup what the history in `target` lacks. With no `period`, that is each
    /// segment that is missing or damaged. With one, it is those within it, dropped ones included.
    /// A folder with no history first gets the backup's live file.
    pub fn restore(&self, target: &Path, period: Option<Period>) -> Result<Outcome, Error> {
        let folder = target.join(FOLDER);
        fs::create_dir_all(&folder)?;
        if !target.join(LIVE_FILE).exists() {
            self.restore_live_file(target)?;
        }
        let (own, mut outcome) = (Self::open(target)?, Outcome::default());
        if own.deployment == self.deployment {
            daily::copy_missing(&self.path, target)?;
        }
        // The newest come first, since a gateway can serve while the rest are on their way.
        for segment in own.overlapping(period.unwrap_or_default()).rev() {
            let is_wanted = match own.verified_state(segment)? {
                SegmentState::Present | SegmentState::Restored => false,
                SegmentState::Dropped => period.is_some(),
                SegmentState::Missing | SegmentState::Damaged => true,
            };
            if is_wanted {
                outcome.add(segment, self.copy(segment, &segment.path(&folder))?);
                sync_folder(&folder)?;
            }
        }
        Ok(outcome)
    }

    /// Deletes the segments that lie wholly within `period`, and whose state is `wanted`. If there is
    /// a `backup`, one goes only once its copy there has been read and found sound.
    pub fn drop_segments(
        &self,
        period: Period,
        backup: Option<&Self>,
        wanted: impl Fn(SegmentState) -> bool,
    ) -> Result<Outcome, Error> {
        let (folder, mut outcome) = (self.path.join(FOLDER), Outcome::default());
        if let Some(backup) = backup
            && backup.path.join(FOLDER).canonicalize()? == folder.canonicalize()?
        {
            return Err(Error::Refused("a history is not its own backup".into()));
        }
        for segment in
            self.catalog.iter().filter(|it| period.contains(it.start) && period.contains(it.end))
        {
            let (state, tombstone) = (self.state(segment), segment.tombstone(&folder));
            if state != SegmentState::Dropped && wanted(state) {
                let copy = match backup {
                    Some(it) if it.has(segment) => it.verified_state(segment)?,
                    Some(_) => SegmentState::Missing,
                    None => SegmentState::Present,
                };
                if !matches!(copy, SegmentState::Present | SegmentState::Restored) {
                    let is_damaged = copy == SegmentState::Damaged;
                    outcome.add(segment, if is_damaged { copy } else { SegmentState::Missing });
                    continue;
                }
                // The file becomes its tombstone in one step, so it is never missing or restored.
                match state {
                    SegmentState::Missing => create_if_missing(&tombstone)?,
                    _ => fs::rename(self.source(segment), &tombstone)?,
                }
                sync_folder(&folder)?;
                outcome.done.push(report(segment, SegmentState::Dropped));
            }
            if tombstone.metadata().is_ok_and(|it| it.len() > 0) {
                // A new file takes its place, since a reader or a hard link may share the old one.
                let empty = folder.join(".tombstone");
                File::create(&empty)?;
                fs::rename(empty, tombstone)?;
            }
        }
        Ok(outcome)
    }

    fn overlapping(&self, period: Period) -> impl DoubleEndedIterator<Item = &Segment> {
        self.catalog.iter().filter(move |it| it.overlaps(period))
    }

    fn has(&self, segment: &Segment) -> bool {
        self.catalog.get(segment.number as usize - 1) == Some(segment)
    }

    /// Whether this history has all that `earlier` had. No two give out the same ids.
    fn continues(&self, earlier: &Self) -> bool {
        self.deployment == earlier.deployment
            && self.catalog.starts_with(&earlier.catalog)
            && earlier.extent.ids_after(0).next_back().is_none_or(|id| self.extent.has(id))
    }

    /// A segment's file, which may not have its name yet.
    fn source(&self, segment: &Segment) -> PathBuf {
        let folder = self.path.join(FOLDER);
        Some(segment.pending(&folder)).filter(|it| it.exists()).unwrap_or(segment.path(&folder))
    }

    fn open_file(&self, segment: &Segment) -> io::Result<Option<File>> {
        let named = || File::open(segment.path(&self.path.join(FOLDER)));
        match File::open(self.source(segment)).or_else(|_| named()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            file => file.map(Some),
        }
    }

    fn state(&self, segment: &Segment) -> SegmentState {
        let is_there = !matches!(self.open_file(segment), Ok(None));
        match (is_there, segment.tombstone(&self.path.join(FOLDER)).exists()) {
            (true, false) => SegmentState::Present,
            (true, true) => SegmentState::Restored,
            (false, true) => SegmentState::Dropped,
            (false, false) => SegmentState::Missing,
        }
    }

    fn verified_state(&self, segment: &Segment) -> io::Result<SegmentState> {
        let Some(file) = self.open_file(segment)? else { return Ok(self.state(segment)) };
        // A file that the disk cannot read is damaged too.
        let is_sound = pour(file, io::sink(), segment).unwrap_or(false);
        Ok(if is_sound { self.state(segment) } else { SegmentState::Damaged })
    }

    /// Copies a segment if it is sound, and returns the state of the original.
    fn copy(&self, segment: &Segment, to: &Path) -> io::Result<SegmentState> {
        let Some(original) = self.open_file(segment)? else { return Ok(SegmentState::Missing) };
        let draft = to.with_file_name(format!(".{}.copying", segment.name()));
        let file = File::create(&draft)?;
        let is_sound = pour(original, &file, segment);
        if !matches!(is_sound, Ok(true)) {
            fs::remove_file(draft)?;
            return is_sound.map(|_| SegmentState::Damaged);
        }
        file.sync_all()?;
        fs::rename(draft, to).map(|()| SegmentState::Present)
    }

    /// Copies the live file, as of one transaction, into a draft in `target`.
    fn snapshot(&self, target: &Path) -> Result<(PathBuf, Self), Error> {
        let draft = target.join(".history.copying");
        // SQLite would play back the journal of a copy that was interrupted.
        _ = fs::remove_file(target.join(".history.copying-journal"));
        let file = File::create(&draft)?;
        let flags = OpenFlags::SQLITE_OPEN_READ_ONLY;
        let name =
            draft.to_str().ok_or_else(|| io::Error::other("the folder's name is not UTF-8"))?;
        Connection::open_with_flags(self.path.join(LIVE_FILE), flags)?
            .execute("VACUUM INTO ?", [name])?;
        file.sync_all()?;
        Self::read(&self.path, &draft).map(|snapshot| (draft, snapshot))
    }

    fn restore_live_file(&self, target: &Path) -> Result<(), Error> {
        let _lock = Lock::take(target)?;
        let (draft, snapshot) = self.snapshot(target)?;
        let (theirs, own) = (self.path.join(FOLDER), target.join(FOLDER));
        for segment in snapshot.catalog.iter().filter(|it| it.tombstone(&theirs).exists()) {
            create_if_missing(&segment.tombstone(&own))?;
        }
        // The log of the file that was there must never be applied to this one.
        for log in ["wal", "shm"].map(|it| target.join(format!("{LIVE_FILE}-{it}"))) {
            if log.exists() {
                fs::remove_file(log)?;
            }
        }
        sync_folder(&own)?;
        sync_folder(target)?;
        fs::rename(draft, target.join(LIVE_FILE))?;
        Ok(sync_folder(target)?)
    }
}

impl Outcome {
    fn add(&mut self, segment: &Segment, original: SegmentState) {
        let list =
            if original == SegmentState::Present { &mut self.done } else { &mut self.failed };
        list.push(report(segment, original));
    }
}

fn report(segment: &Segment, state: SegmentState) -> SegmentReport {
    let Segment { start, end, entries, bytes, .. } = *segment;
    let (name, sha256) = (segment.name(), hex::encode(segment.sha256));
    SegmentReport { name, state, start, end, entries, bytes, sha256 }
}

/// Copies a file, and says whether it is that of `segment`.
fn pour(from: File, to: impl io::Write, segment: &Segment) -> io::Result<bool> {
    let mut to = Summing::new(to);
    io::copy(&mut BufReader::with_capacity(COPY_BYTES, from), &mut to)?;
    Ok(to.whole.finalize()[..] == segment.sha256)
}

fn create_if_missing(path: &Path) -> io::Result<()> {
    if path.exists() { Ok(()) } else { File::create(path).map(drop) }
}
