//! Start-up: decides whether the disk can be believed, and leaves it consistent either way.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::thread;

use host::{File, Folder, Host};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::batch::Mark;
use crate::janitor::{BLANK_PREFIX, Janitor};
use crate::repair::Repair;
use crate::replay::Replay;
use crate::segment::Segment;
use crate::shared::{Change, Shared, View};
use crate::snapshot::{self, Checked};
use crate::witness::{Testimony, Witness};
use crate::writer::Writer;
use crate::{Condition, Doubt, Error, FileKind, LogId, Options, Recovery, Result, loss, part};

/// Snapshots of versions 1 and 2 were written under this name.
const DRAFT_PREFIX: &str = "snapshot-draft-";
/// A running store leaves fewer files behind than this.
const LEFTOVERS_OPEN_MAX: usize = 16;

/// What a start does with a folder that has lost writes.
#[derive(Clone, Copy)]
pub enum OnLoss {
    /// It keeps what precedes the damage and sets the rest aside, for a store that peers can heal.
    Repair,
    /// The same, but if a read failed, the folder stays as it is until the log is next changed or
    /// vouched for, since that error may pass. No snapshot may be installed before then.
    RepairWhenWritten,
    /// It fails with [`Error::Damaged`], and changes nothing. To end before `reaching` is a loss too.
    Refuse { reaching: LogId },
}

/// Blocks until the store's first write of this start is synced.
pub(crate) fn recover(
    host: &Host,
    path: &Path,
    owner: Option<&[u8]>,
    options: Options,
    on_loss: OnLoss,
) -> Result<(Writer, Recovery)> {
    let folder = host.disk.folder(path)?;
    let lock = folder.lock().map_err(|error| match error.kind() {
        ErrorKind::WouldBlock => Error::InUse(path.to_owned()),
        _ => error.into(),
    })?;
    let mut witness = Witness::new(host.disk.witness_folder(path)?);
    if let Some(owner) = owner {
        witness.claim(&*host.disk, owner)?;
    }
    let testimony = witness.read()?;
    let doubted = witness.read_doubted(&*folder)?;

    let mut found = Found::survey(&*folder, testimony.map(|it| it.mark).or(doubted))?;
    if let OnLoss::Refuse { reaching } = on_loss {
        found.require_intact(found.last() >= Some(reaching))?;
    }
    let recovery = found.judge(testimony, doubted);
    let is_postponed = found.is_unreadable && matches!(on_loss, OnLoss::RepairWhenWritten);
    let janitor = || Janitor::new(folder.clone(), host.random.clone(), options);
    let (mut repair, janitor) = (found.plan(&recovery, janitor()), janitor());
    // A tool's start always begins a segment, since that is how a backup shows that it was read.
    let resumes_at =
        found.replay.resumes_at().filter(|_| owner.is_some() && recovery.damage.is_none());
    repair.next_segment.take_if(|_| resumes_at.is_some());
    let leftovers = found.remove_leftovers(&*folder, options)?;
    found.replay.sync_last_write()?;
    let Found { replay: Replay { index, state, segments, mark, .. }, snapshot, names, .. } = found;

    let last_part = names.iter().filter_map(|name| part::number_in(name)).max().unwrap_or(0);
    let view = View {
        index,
        state: state.clone(),
        snapshot: None,
        queue: Vec::new(),
        is_queue_due: false,
        waiting_since: Default::default(),
        last_part,
    };
    let shared = Arc::new(Shared {
        loss: Mutex::new(loss::read(&*folder)?.or(is_postponed.then(Vec::new))),
        folder,
        options,
        view: Mutex::new(view),
        mark: Mutex::new(mark.unwrap_or_default()),
        segments: Mutex::default(),
        spare: Mutex::new(None),
        failure: watch::Sender::new(None),
        clock: host.clock.clone(),
        lock: Mutex::new(Some(lock)),
        repair: Mutex::new(Some(repair)),
    });
    let janitor = host.worker("log-janitor", janitor);
    let snapshot = snapshot.map(|checked| checked.adopt(&shared, &janitor)).transpose()?;
    shared.view.lock().snapshot = snapshot;
    let (offset, checked_at) = (resumes_at.unwrap_or(0), host.clock.boot_micros());
    let mut writer =
        Writer { shared, janitor, witness, segments, offset, ordered: 0, state, checked_at };
    let mut first_write = Vec::from_iter(resumes_at.map(|_| Change::Nonce(host.random.u64())));
    match recovery.condition {
        Condition::Sound { floor } => first_write.push(Change::Vouch(floor)),
        Condition::InDoubt(_) => writer.witness.doubt()?,
    }
    if !is_postponed {
        writer.start(first_write)?;
    }
    if !leftovers.is_empty() {
        writer.janitor.submit(move |_| drop(leftovers));
    }
    Ok((writer, recovery))
}

/// Reads an open store's folder from the disk, as a start would. It must run on the janitor's thread,
/// so that no file is replaced or removed meanwhile.
pub(crate) fn verify(Shared { folder, mark, .. }: &Shared) -> Result<()> {
    let evict = || {
        let mut names = folder.list()?.into_iter().filter(|name| FileKind::of(name).is_some());
        names.try_for_each(|name| folder.open(&name)?.evict())
    };
    evict()?;
    let check = |synced: Mark| {
        let found = Found::survey(&**folder, Some(synced))?;
        found.require_intact(found.replay.holds_witnessed)
    };
    // Writes during the reading can look like damage, so they wait for a second look.
    let synced = *mark.lock();
    check(synced).or_else(|_| {
        let paused = mark.lock();
        check(*paused)
    })?;
    // Reading has cached the log in large units, which would make each later write costly.
    Ok(evict()?)
}

/// Whether a start would now meet no read error.
pub(crate) fn is_readable(folder: &dyn Folder) -> bool {
    Found::survey(folder, None).is_ok_and(|found| !found.is_unreadable)
}

/// The contents of the data folder.
struct Found {
    names: Vec<String>,
    replay: Replay,
    snapshot: Option<Checked>,
    snapshot_damage: Option<String>,
    /// Whether any of the damage is a read error.
    is_unreadable: bool,
}

impl Found {
    fn survey(folder: &dyn Folder, witnessed: Option<Mark>) -> Result<Self> {
        let names = folder.list()?;
        let numbers: Vec<u64> = names.iter().filter_map(|name| Segment::number_in(name)).collect();
        let (replay, checked) = thread::scope(|scope| {
            let checking = scope.spawn(|| Checked::open(folder));
            let replay = Replay::run(folder, &numbers, witnessed);
            (replay, checking.join().expect("checking never panics"))
        });
        let replay = replay?;
        let is_unreadable = replay.is_unreadable || matches!(checked, Err(Error::Unreadable(_)));
        let (snapshot, snapshot_damage) = match checked {
            Err(Error::Damaged(damage) | Error::Unreadable(damage)) => (None, Some(damage)),
            opened => (opened?, None),
        };
        Ok(Self { names, replay, snapshot, snapshot_damage, is_unreadable })
    }

    fn judge(&self, testimony: Option<Testimony>, doubted: Option<Mark>) -> Recovery {
        let damage = self.damage();
        // Starts in doubt may have freed the segment that held that write.
        let is_held =
            |mark: Mark| self.replay.holds_witnessed || self.replay.first_write > Some(mark.writes);
        let condition = match testimony {
            _ if damage.is_some() => Condition::InDoubt(Doubt::Damaged),
            None if doubted.is_none_or(is_held) => Condition::InDoubt(Doubt::NoWitness),
            None => Condition::InDoubt(Doubt::OldDisk),
            Some(_) if !self.replay.holds_witnessed => Condition::InDoubt(Doubt::OldDisk),
            Some(testimony) => Condition::Sound { floor: testimony.floor },
        };
        // A start's first write names the snapshot that it found, so another shows later work.
        let snapshot = self.snapshot.as_ref().map(|snapshot| snapshot.header.last);
        let was_idle = self.replay.ends_at_start && self.replay.state.snapshot == snapshot;
        Recovery { condition, damage, torn_write: self.replay.ends_in_torn_write(), was_idle }
    }

    fn last(&self) -> Option<LogId> {
        self.replay.index.last().max(self.snapshot.as_ref().map(|it| it.header.last))
    }

    fn require_intact(&self, has_its_end: bool) -> Result<()> {
        let cut = || (!has_its_end).then(|| "the end of the log is missing".to_owned());
        self.damage().or_else(cut).map_or(Ok(()), |damage| Err(Error::Damaged(damage)))
    }

    fn damage(&self) -> Option<String> {
        let state = &self.replay.state;
        let missing = if !self.replay.is_whole() {
            Some(format!("{} is missing or damaged", Segment::name(state.oldest_segment)))
        } else if self.snapshot.is_some() && self.replay.segments.is_empty() {
            // A store writes its log before it takes any snapshot.
            Some("the log is missing".to_owned())
        } else if !self.snapshot_reaches(state.snapshot.max(state.purged)) {
            Some("the snapshot is missing, or older than the log says".to_owned())
        } else {
            None
        };
        self.replay.damage.clone().or(self.snapshot_damage.clone()).or(missing)
    }

    fn snapshot_reaches(&self, id: Option<crate::LogId>) -> bool {
        self.snapshot.as_ref().map(|snapshot| snapshot.header.last.index) >= id.map(|id| id.index)
    }

    /// Settles what the store will hold, and returns what must be done with the other files.
    fn plan(&mut self, recovery: &Recovery, janitor: Janitor) -> Repair {
        let next_segment = self.replay.segments.back().map_or(1, |used| used.segment.number + 1);
        self.reconcile();
        let broken = self.replay.segments.back().filter(|_| self.replay.damage.is_some());
        Repair {
            condition: recovery.condition,
            broken: broken.map(|used| Segment::name(used.segment.number)),
            unusable: self.names.iter().rev().filter(|it| self.is_unusable(it)).cloned().collect(),
            next_segment: Some(next_segment),
            janitor,
        }
    }

    /// Freeing a file takes milliseconds, and more on a disk that discards, and happens only once it is closed.
    /// So they are returned open, unless the start may need their space.
    fn remove_leftovers(
        &self,
        folder: &dyn Folder,
        options: Options,
    ) -> Result<Vec<Arc<dyn File>>> {
        let has_room = folder.free_bytes().is_ok_and(|free| free > options.segment_bytes_max);
        let mut open = vec![];
        for name in self.names.iter().filter(|name| self.is_leftover(name)) {
            if has_room && open.len() < LEFTOVERS_OPEN_MAX {
                open.extend(folder.open(name).ok());
            }
            folder.remove(name)?;
        }
        Ok(open)
    }

    /// Whether a file was unfinished or no longer needed when the store last stopped.
    fn is_leftover(&self, name: &str) -> bool {
        match part::number_in(name) {
            Some(number) => self.snapshot.as_ref().is_some_and(|snapshot| !snapshot.lists(number)),
            None => name.starts_with(BLANK_PREFIX) || name.starts_with(DRAFT_PREFIX),
        }
    }

    fn is_unusable(&self, name: &str) -> bool {
        match Segment::number_in(name) {
            Some(number) => self.replay.segments.iter().all(|used| used.segment.number != number),
            None if name == snapshot::NAME || part::number_in(name).is_some() => {
                self.snapshot.is_none()
            }
            None => false,
        }
    }

    /// Gives up the log if it no longer joins up with the snapshot. The vote goes into the new one.
    fn reconcile(&mut self) {
        let snapshot = self.snapshot.as_ref().map(|snapshot| snapshot.header.last);
        self.replay.state.snapshot = snapshot;
        let Replay { state, index, is_unreadable, .. } = &self.replay;
        let is_joined = |at: LogId| state.purged == Some(at) || index.id_at(at.index) == Some(at);
        let is_cut_short = *is_unreadable && !snapshot.is_none_or(is_joined);
        if is_cut_short || !self.replay.is_whole() || !self.snapshot_reaches(state.purged) {
            self.replay.state.purged = snapshot;
            self.replay.index.truncate(0);
            self.replay.segments.clear();
        }
    }
}
