//! What operators do with a history's folder: list, verify, back up, restore and drop its segments.
//!
//! None of it writes to the live file, so all of it works while a gateway runs. A backup is laid out
//! as the history's own folder is. Each file is synced and read back before it takes its name.

mod backup;
pub(crate) mod identity;
mod restore;

use std::fs::{self, File};
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};

use rusqlite::{Connection, ErrorCode, OpenFlags, ffi};
use serde::Serialize;
use sha2::Digest;
use wire::Stamp;

use self::identity::{BACKUP_ID, read_id};
use self::restore::RESTORED;
use super::file::Summing;
use super::{FOLDER, Segment, read_catalog};
use crate::durable::sync_and_evict;
use crate::extent::Extent;
use crate::writer::{FORMAT, LIVE_FILE};
use crate::{Error, Period, daily, durable, integrity};

const COPY_BYTES: usize = 1 << 20;

/// A history's folder, or a backup of one, as it was when it was opened.
pub struct Folder {
    path: PathBuf,
    deployment: Vec<u8>,
    extent: Extent,
    catalog: Vec<Segment>,
    is_backup: bool,
    /// Only a backup has one, and not if 0.3.0 was the last to write it.
    backup_id: Option<String>,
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
    /// This backup has never had it, since it had already been dropped against another.
    Elsewhere,
    /// It is absent, and was not dropped from this folder.
    Missing,
    Damaged,
}

/// What became of the segments that an operation took up.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Outcome {
    pub done: Vec<SegmentReport>,
    /// Those of which it found no sound copy, each in the state of the copy that it needed.
    pub failed: Vec<SegmentReport>,
    /// Dropped ones that a backup lacks, and is not known ever to have had.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub elsewhere: Vec<SegmentReport>,
    /// Whether it copied the live file.
    pub live_file: bool,
    /// How many daily statements it copied.
    pub statements: usize,
}

impl Folder {
    pub fn open(path: &Path) -> Result<Self, Error> {
        let live_file = path.join(LIVE_FILE);
        Self::read(path, &live_file, |_| Ok(())).map_err(|error| blame(&live_file, error))
    }

    /// The same once every row of `live_file` has been read and found sound.
    fn read_whole(path: &Path, live_file: &Path) -> Result<Self, Error> {
        let folder = Self::read(path, live_file, integrity::check)?;
        match folder.require_sound_id().is_ok() || folder.fits_a_note()? {
            true => Ok(folder),
            false => Err(Error::Damaged(format!("its deployment is not the one in {BACKUP_ID}"))),
        }
    }

    fn read(
        path: &Path,
        live_file: &Path,
        check: impl FnOnce(&Connection) -> Result<(), Error>,
    ) -> Result<Self, Error> {
        if !live_file.exists() {
            return Err(Error::Refused(format!("{} has no {LIVE_FILE}", path.display())));
        }
        let database = open_to_read(live_file)?;
        let snapshot = database.unchecked_transaction()?;
        match snapshot.pragma_query_value(None, "user_version", |row| row.get(0))? {
            FORMAT => {}
            0 => return Err(Error::Damaged("it is empty".into())),
            1..FORMAT => {
                let advice = "is of an earlier release; start this release's gateway on it first";
                return Err(Error::Refused(format!("{} {advice}", path.display())));
            }
            other => return Err(Error::OtherFormat(other)),
        }
        let deployment =
            snapshot.query_row("SELECT deployment FROM about", [], |row| row.get(0))?;
        let (extent, catalog) = (Extent::load(&snapshot)?, read_catalog(&snapshot)?);
        check(&snapshot)?;
        let backup_id = read_id(&path.join(BACKUP_ID))?;
        // A live file has a write-ahead log from when a gateway first opens it.
        let mode: String = snapshot.pragma_query_value(None, "journal_mode", |row| row.get(0))?;
        let is_history = mode == "wal" || path.join(RESTORED).try_exists()?;
        let is_backup = backup_id.is_some() || !is_history;
        Ok(Self { path: path.to_owned(), deployment, extent, catalog, is_backup, backup_id })
    }

    /// The segments that overlap `period`, oldest first.
    pub fn list(&self, period: Period) -> Vec<SegmentReport> {
        self.overlapping(period).map(|it| report(it, self.state(it))).collect()
    }

    /// The same, once each file that is there has been read and compared with its checksum. It fails
    /// if any row of the live file is damaged or missing, or a daily statement is.
    pub fn verify(&self, period: Period) -> Result<Vec<SegmentReport>, Error> {
        self.verify_live_file()?.require_sound_id()?;
        self.require_matching_ids()?;
        daily::verify(&self.path)?;
        self.overlapping(period).map(|it| Ok(report(it, self.verified_state(it)?))).collect()
    }

    /// Returns the folder as it is now.
    fn verify_live_file(&self) -> Result<Self, Error> {
        let live_file = self.path.join(LIVE_FILE);
        Self::read_whole(&self.path, &live_file).map_err(|error| blame(&live_file, error))
    }

    /// Deletes the segments that lie wholly within `period`, and whose state is `wanted`. If there is
    /// a `backup`, one goes only once its copy and the live file there have been synced, read back
    /// and found sound.
    pub fn drop_segments(
        &self,
        period: Period,
        backup: Option<&Self>,
        wanted: impl Fn(SegmentState) -> bool,
    ) -> Result<Outcome, Error> {
        Outcome::of(|outcome| self.drop_each(period, backup, wanted, outcome))
    }

    fn drop_each(
        &self,
        period: Period,
        backup: Option<&Self>,
        wanted: impl Fn(SegmentState) -> bool,
        outcome: &mut Outcome,
    ) -> Result<(), Error> {
        let folder = self.path.join(FOLDER);
        let within = || {
            self.catalog.iter().filter(|it| period.contains(it.start) && period.contains(it.end))
        };
        let is_due = |state| state != SegmentState::Dropped && wanted(state);
        let states = Vec::from_iter(within().map(|it| self.state(it)));
        let backup = backup.filter(|_| states.iter().copied().any(is_due));
        let backup = backup.map(|it| self.rely_on(it)).transpose()?;
        for (segment, state) in within().zip(states) {
            let (tombstone, discarded) = (segment.tombstone(&folder), segment.discarded(&folder));
            if is_due(state) {
                let copy = match &backup {
                    Some(it) if it.has(segment) && !it.links_to(self, segment) => {
                        it.synced_state(segment)?
                    }
                    Some(_) => SegmentState::Missing,
                    None => SegmentState::Present,
                };
                if !matches!(copy, SegmentState::Present | SegmentState::Restored) {
                    let is_damaged = copy == SegmentState::Damaged;
                    outcome.add(segment, if is_damaged { copy } else { SegmentState::Missing });
                    continue;
                }
                if let Some(note) = backup.as_ref().and_then(|it| self.note_of_drop(segment, it)) {
                    create_if_missing(&note)?;
                }
                // A repeat passes over a dropped segment, so this mark must be right by then.
                if backup.is_none() || self.is_backup {
                    create_if_missing(&discarded).and_then(|()| durable::sync(&folder))?;
                } else if discarded.try_exists()? {
                    fs::remove_file(&discarded).and_then(|()| durable::sync(&folder))?;
                }
                // The file becomes its tombstone in one step, so it is never missing or restored.
                match state {
                    SegmentState::Elsewhere | SegmentState::Missing => {
                        create_if_missing(&tombstone)?
                    }
                    _ => fs::rename(self.source(segment), &tombstone)?,
                }
                outcome.done.push(report(segment, SegmentState::Dropped));
                durable::sync(&folder)?;
            }
            if tombstone.metadata().is_ok_and(|it| it.len() > 0) {
                // A new file takes its place, since a reader or a hard link may share the old one.
                let empty = folder.join(".tombstone");
                File::create(&empty)?;
                fs::rename(empty, tombstone)?;
            }
        }
        Ok(())
    }

    /// Makes sure that all of `backup` but its segments' bytes would serve for a restore after a
    /// power cut. Returns it as it is now.
    fn rely_on(&self, backup: &Self) -> Result<Self, Error> {
        let copies = backup.path.join(FOLDER);
        if copies.canonicalize()? == self.path.join(FOLDER).canonicalize()? {
            return Err(Error::Refused("a history is not its own backup".into()));
        }
        self.require_same_backup(&backup.path)?;
        sync_and_evict(&File::open(backup.path.join(LIVE_FILE))?)?;
        let backup = backup.verify_live_file()?;
        [&copies, &backup.path].into_iter().try_for_each(|it| durable::sync_with_parents(it))?;
        self.accept_first_backup(&backup.path)?;
        Ok(backup)
    }

    /// Whether its file of `segment` is only a symbolic link to that of `other`.
    fn links_to(&self, other: &Self, segment: &Segment) -> bool {
        let [own, theirs] = [self, other].map(|it| it.source(segment));
        !theirs.is_symlink() && own.canonicalize().ok() == theirs.canonicalize().ok()
    }

    fn overlapping(&self, period: Period) -> impl DoubleEndedIterator<Item = &Segment> {
        self.catalog.iter().filter(move |it| it.overlaps(period))
    }

    fn has(&self, segment: &Segment) -> bool {
        self.catalog.get(segment.number as usize - 1) == Some(segment)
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
        let folder = self.path.join(FOLDER);
        // A backup's tombstones are its gateway's, and mark the very segments that it must have.
        let is_dropped = match self.is_backup {
            true => !is_there && segment.discarded(&folder).exists(),
            false => segment.tombstone(&folder).exists(),
        };
        match (is_there, is_dropped) {
            (true, false) => SegmentState::Present,
            (true, true) => SegmentState::Restored,
            (false, true) => SegmentState::Dropped,
            (false, false) if self.is_backup && segment.elsewhere(&folder).exists() => {
                SegmentState::Elsewhere
            }
            (false, false) => SegmentState::Missing,
        }
    }

    fn verified_state(&self, segment: &Segment) -> io::Result<SegmentState> {
        let Some(file) = self.open_file(segment)? else { return Ok(self.state(segment)) };
        Ok(if is_sound(&file, segment)? { self.state(segment) } else { SegmentState::Damaged })
    }

    /// The same once its bytes are on the disk, where another tool that copied it may not have put them.
    fn synced_state(&self, segment: &Segment) -> io::Result<SegmentState> {
        self.open_file(segment)?.map_or(Ok(()), |file| durable::sync_file(&file))?;
        self.verified_state(segment)
    }

    /// Copies a segment into `folder` if it is sound, and returns the state of the original.
    fn copy(&self, segment: &Segment, folder: &Path) -> io::Result<SegmentState> {
        let Some(original) = self.open_file(segment)? else { return Ok(SegmentState::Missing) };
        let (draft, to) =
            (folder.join(format!(".{}.copying", segment.name())), segment.path(folder));
        let file = File::create(&draft)?;
        let is_copied = pour(&original, &file, segment).and_then(|is_original_sound| {
            durable::sync_file(&file)?;
            match is_original_sound && !is_sound(&File::open(&draft)?, segment)? {
                true => Err(durable::misread(&to)),
                false => Ok(is_original_sound),
            }
        });
        if !matches!(is_copied, Ok(true)) {
            fs::remove_file(draft)?;
            return is_copied.map(|_| SegmentState::Damaged);
        }
        fs::rename(draft, to)?;
        clear_excuses(segment, folder).map(|()| SegmentState::Present)
    }

    /// Copies the live file, as of one transaction, into a draft in `target`, and checks every row of that.
    fn snapshot(&self, target: &Path) -> Result<(PathBuf, Self), Error> {
        let draft = target.join(".history.copying");
        // SQLite would play back the journal of a copy that was interrupted.
        _ = fs::remove_file(target.join(".history.copying-journal"));
        let file = File::create(&draft)?;
        let live_file = self.path.join(LIVE_FILE);
        let name =
            draft.to_str().ok_or_else(|| io::Error::other("the folder's name is not UTF-8"))?;
        let copy = || {
            open_to_read(&live_file)?.execute("VACUUM INTO ?", [name])?;
            sync_and_evict(&file)?;
            Self::read_whole(&self.path, &draft)
        };
        let error = match copy() {
            Ok(snapshot) => return Ok((draft, Self { is_backup: self.is_backup, ..snapshot })),
            Err(error) => blame(&live_file, error),
        };
        fs::remove_file(&draft)?;
        // The fault may lie with either disk.
        match error.is_damage() {
            true => self.verify_live_file().and(Err(durable::misread(&draft).into())),
            false => Err(error),
        }
    }
}

impl Outcome {
    /// Runs an operation. If that fails once it has copied or dropped anything, the error says so.
    fn of(operation: impl FnOnce(&mut Self) -> Result<(), Error>) -> Result<Self, Error> {
        let mut outcome = Self::default();
        match operation(&mut outcome) {
            Err(error) if outcome.has_changed() => Err(Error::InPart(Box::new(error))),
            result => result.map(|()| outcome),
        }
    }

    pub fn has_changed(&self) -> bool {
        !self.done.is_empty() || self.live_file || self.statements > 0
    }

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

/// A reader needs a `-shm` file, for which a full disk has no room. No gateway is running if there is
/// none, so the reader then locks the live file and does without it.
fn open_to_read(live_file: &Path) -> rusqlite::Result<Connection> {
    let shared = Connection::open_with_flags(live_file, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    match shared.pragma_query(None, "user_version", |_| Ok(())) {
        Err(rusqlite::Error::SqliteFailure(it, _))
            if it.extended_code.get() == ffi::SQLITE_IOERR_SHMSIZE =>
        {
            drop(shared);
            let sole = Connection::open_with_flags(live_file, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
            sole.pragma_update(None, "locking_mode", "EXCLUSIVE").map(|()| sole)
        }
        read => read.map(|()| shared),
    }
}

/// Names the live file in an error that shows it to be damaged.
fn blame(live_file: &Path, error: Error) -> Error {
    let why = match error {
        Error::Damaged(why) => why,
        Error::Database(it) if it.sqlite_error_code() == Some(ErrorCode::NotADatabase) => {
            it.to_string()
        }
        other => return other,
    };
    Error::LiveFileDamaged { path: live_file.to_owned(), why }
}

/// Whether the disk has the bytes of `segment` in `file`. One that it cannot read is damaged too.
pub(super) fn is_sound(file: &File, segment: &Segment) -> io::Result<bool> {
    durable::false_if_damaged(durable::evict(file).and_then(|()| pour(file, io::sink(), segment)))
}

/// Copies a file, and says whether it is that of `segment`.
fn pour(from: &File, to: impl io::Write, segment: &Segment) -> io::Result<bool> {
    let mut to = Summing::new(to);
    io::copy(&mut BufReader::with_capacity(COPY_BYTES, from), &mut to)?;
    Ok(to.whole.finalize()[..] == segment.sha256)
}

/// Removes the marks that say why `folder` lacks a segment, once it has it.
fn clear_excuses(segment: &Segment, folder: &Path) -> io::Result<()> {
    let marks = [Segment::elsewhere, Segment::discarded, Segment::unexplained, Segment::uncopied];
    marks.into_iter().try_for_each(|mark| durable::remove_if_there(&mark(segment, folder)))
}

fn create_if_missing(path: &Path) -> io::Result<()> {
    if path.exists() { Ok(()) } else { File::create(path).map(drop) }
}
