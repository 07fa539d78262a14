//! The folder `held/`. Every call blocks.
//!
//! Each file is written whole, and ends in a checksum. A run of entries is named after the entry before
//! it, its last entry and its size, so opening the folder reads no file but the base's manifest.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use host::Folder;
use store::{Manifest, Snapshot};

use crate::format::skip::has_skipped;
use crate::format::{Record, decode, encode};
use crate::{HeldBound, Observers, Position};

/// Present once a snapshot has been taken with observers listed.
const STARTED: &str = "started";
const BASE: &str = "base";
/// The observers' reports, while anything is held. Without them, a restart would leave no way to make room.
const REPORTS: &str = "reports";

pub(super) struct Files {
    folder: Arc<dyn Folder>,
    bound: HeldBound,
    /// By the index of the entry before them. There may be gaps between them.
    runs: BTreeMap<u64, Run>,
    run_bytes: u64,
    pub base: Option<Base>,
    pub has_started: bool,
    pub saved: Option<Observers>,
    /// How many runs it has dropped although no observer had their records, until that is counted.
    pub given_up: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Run {
    after: Position,
    last: Position,
    bytes: u64,
}

/// A snapshot that observers can begin from, and miss no block that no replica has a record of.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Base {
    pub manifest: Manifest,
    /// An observer that has synced this entry no longer needs it.
    until: Position,
    bytes: u64,
}

impl Run {
    fn name(self) -> String {
        let Self { after, last, bytes } = self;
        format!("entries-{:020}-{}-{}-{}-{bytes}", after.index, after.term, last.index, last.term)
    }

    fn named(name: &str) -> Option<Self> {
        let numbers = name.strip_prefix("entries-")?.split('-').map(|it| it.parse().ok());
        let [from, from_term, index, term, bytes] = numbers.collect::<Option<Vec<_>>>()?[..] else {
            return None;
        };
        let after = Position { term: from_term, index: from };
        Some(Self { after, last: Position { term, index }, bytes })
    }
}

fn piece_name(number: u64) -> String {
    format!("{BASE}-{number}")
}

impl Files {
    /// Removes whatever a crash left unfinished.
    pub fn open(folder: Arc<dyn Folder>, bound: HeldBound) -> io::Result<Self> {
        let (runs, run_bytes, base, has_started, saved) = Default::default();
        let mut files =
            Self { folder, bound, runs, run_bytes, base, has_started, saved, given_up: 0 };
        (files.base, files.saved) = (files.read_if_sound(BASE)?, files.read_if_sound(REPORTS)?);
        for name in files.folder.list()? {
            let is_of_base = name.starts_with(BASE);
            if let Some(run) = Run::named(&name) {
                files.note(run);
            } else if name.ends_with(".draft") || is_of_base && files.base.is_none() {
                files.remove(&name)?;
            }
            files.has_started |= name == STARTED;
        }
        Ok(files)
    }

    pub fn bytes(&self) -> u64 {
        self.run_bytes + self.base.as_ref().map_or(0, |it| it.bytes)
    }

    pub fn bytes_max(&self) -> io::Result<u64> {
        let room = self.folder.free_bytes()?.saturating_add(self.bytes());
        let HeldBound { bytes, more_bytes } = self.bound;
        Ok(more_bytes.map_or((bytes + room / 10).min(room / 2), |more| bytes + more))
    }

    /// The index of the last entry that it has, or 0.
    pub fn end(&self) -> u64 {
        self.runs.last_key_value().map_or(0, |(_, run)| run.last.index)
    }

    /// The first entry that an observer which has `synced` this far may ask for. It asks for its last
    /// one again, in order to compare it.
    fn first_needed(&self, synced: Position) -> Position {
        let base = self.base.as_ref().filter(|it| synced < it.until);
        base.map_or(synced, |it| synced.min(it.manifest.header.last.into()))
    }

    /// Adds the entries that follow `after`, which are not empty, unless it has some of them.
    pub fn add(&mut self, after: Position, entries: &[Record], to: &Observers) -> io::Result<()> {
        if after.index < self.end() {
            return Ok(());
        }
        let contents = with_checksum(&entries);
        let run = Run { after, last: entries[entries.len() - 1].position, bytes: size(&contents) };
        self.save(to)?;
        self.make_room(run.bytes, to, after.index)?;
        self.write(&run.name(), &contents)?;
        self.note(run);
        Ok(())
    }

    /// The entry after which it has all, up to a log that begins after `purged`.
    pub fn start_of(&self, purged: Position) -> Position {
        let before = |it: &Position| self.run_with(it.index).map(|run| run.after);
        std::iter::successors(Some(purged), before).last().unwrap_or(purged)
    }

    fn run_with(&self, index: u64) -> Option<Run> {
        self.runs
            .range(..index)
            .next_back()
            .map(|(_, run)| *run)
            .filter(|it| index <= it.last.index)
    }

    /// Some entries that end with `last`, and the one before them.
    pub fn entries_through(&self, last: Position) -> io::Result<Option<(Position, Vec<Record>)>> {
        let Some(run) = self.run_with(last.index) else { return Ok(None) };
        let mut entries: Vec<Record> = self.read(&run.name())?;
        entries.retain(|it| it.position.index <= last.index);
        Ok(entries.last().is_some_and(|it| it.position == last).then_some((run.after, entries)))
    }

    /// Adds a peer's entries, which end where a run or the log begins. Returns false if there is no room.
    pub fn add_earlier(
        &mut self,
        mut after: Position,
        mut entries: Vec<Record>,
    ) -> io::Result<bool> {
        let last = entries[entries.len() - 1].position;
        let own = self.runs.range(..last.index).next_back().map_or(0, |(_, run)| run.last.index);
        let known = entries.partition_point(|it| it.position.index <= own);
        after = entries.drain(..known).next_back().map_or(after, |it| it.position);
        let contents = with_checksum(&entries);
        let run = Run { after, last, bytes: size(&contents) };
        let fits = self.bytes() + run.bytes <= self.bytes_max()?;
        if fits {
            self.write(&run.name(), &contents)?;
            self.note(run);
        }
        Ok(fits)
    }

    /// The next entries, if it has `after` and those that follow it.
    pub fn entries_after(&self, after: Position) -> io::Result<Option<Vec<Record>>> {
        let run = self.runs.range(..=after.index).next_back().map(|(_, run)| *run);
        let Some(run) = run.filter(|it| after.index < it.last.index) else { return Ok(None) };
        let mut entries: Vec<Record> = self.read(&run.name())?;
        let passed = entries.partition_point(|it| it.position.index <= after.index);
        let previous = entries.drain(..passed).next_back().map_or(run.after, |it| it.position);
        Ok(Some(entries).filter(|it| previous == after && !it.is_empty()))
    }

    /// Begins a new base, with no pieces. The log is `purged` through that index.
    pub fn begin_base(&mut self, of: &Snapshot, to: &Observers, purged: u64) -> io::Result<()> {
        self.remove_base()?;
        self.make_room(of.size(), to, purged)
    }

    /// Returns the size of its file.
    pub fn add_piece(&self, number: u64, piece: &Bytes) -> io::Result<u64> {
        let contents = with_checksum(piece);
        self.write(&piece_name(number), &contents).map(|()| size(&contents))
    }

    pub fn finish_base(
        &mut self,
        manifest: Manifest,
        until: Position,
        bytes: u64,
    ) -> io::Result<()> {
        let base = Base { manifest, until, bytes };
        self.write(BASE, &with_checksum(&base))?;
        self.base = Some(base);
        Ok(())
    }

    /// The base, if the entries here lead from it to a log that is purged through this index.
    pub fn base_that_leads_to(&self, purged: u64) -> Option<&Base> {
        self.base
            .as_ref()
            .filter(|it| self.reach(it.manifest.header.last.index, purged) == u64::MAX)
    }

    /// How far entries lead from the index `from`. They have no end if they meet the log.
    fn reach(&self, from: u64, purged: u64) -> u64 {
        let mut reached = from;
        while reached < purged {
            match self.runs.range(..=reached).next_back() {
                Some((_, run)) if run.last.index > reached => reached = run.last.index,
                _ => return reached,
            }
        }
        u64::MAX
    }

    /// Keeps such a base `until` a later entry, and returns whether there is one.
    pub fn extend_base(&mut self, purged: u64, until: Position) -> io::Result<bool> {
        let Some(base) = self.base_that_leads_to(purged).cloned() else { return Ok(false) };
        self.finish_base(base.manifest, until, base.bytes).map(|()| true)
    }

    /// The base, unless a gap keeps an observer from getting past its last restore. That one would
    /// return to it for ever.
    pub fn usable_base(&self, purged: u64) -> Option<&Base> {
        let Base { manifest, until, .. } = self.base.as_ref()?;
        let is_before_restore = has_skipped(manifest.header.last.term, until.term);
        self.base_that_leads_to(if is_before_restore { purged.min(until.index) } else { 0 })
    }

    /// A piece of the base, unless that no longer ends at `last`. A damaged base is removed, or an
    /// observer would begin it again for ever.
    pub fn piece(&mut self, last: store::LogId, number: u64) -> io::Result<Option<Bytes>> {
        let base = self.base.as_ref().filter(|it| it.manifest.header.last == last);
        let piece = base.map(|_| self.read(&piece_name(number))).transpose();
        if piece.as_ref().is_err_and(is_lost) {
            self.remove_base()?;
        }
        piece
    }

    pub fn mark_started(&mut self) -> io::Result<()> {
        if !self.has_started {
            self.write(STARTED, b"")?;
            self.has_started = true;
        }
        Ok(())
    }

    /// Has the next snapshot become the base, as after a first start, unless there is one.
    pub fn start_again(&mut self) -> io::Result<()> {
        if self.has_started && self.base.is_none() {
            self.remove(STARTED)?;
            self.has_started = false;
        }
        Ok(())
    }

    /// Removes what every observer has passed.
    pub fn release(&mut self, observers: &Observers) -> io::Result<()> {
        let Some(passed) = observers.passed() else { return Ok(()) };
        let is_spent = |files: &Self| files.oldest_before(files.first_needed(passed)).is_some();
        if self.base.as_ref().is_some_and(|it| it.until <= passed) {
            self.remove_base()?;
        }
        let is_outdated = self.saved.as_ref().is_some_and(|it| observers.has_less_than(it));
        // A full disk must not keep this from freeing it, and no reports are better than old ones.
        if (is_spent(self) || is_outdated) && self.save(observers).is_err() {
            self.forget_reports()?;
        }
        while let Some(run) = self.oldest_before(self.first_needed(passed)) {
            self.remove_run(run)?;
        }
        if self.bytes() == 0 { self.forget_reports() } else { Ok(()) }
    }

    /// Durably removes all entries and the base.
    pub fn clear(&mut self) -> io::Result<()> {
        self.forget_reports()?;
        self.remove_base()?;
        while let Some(run) = self.oldest_before(Position::END) {
            self.remove_run(run)?;
        }
        self.folder.sync()
    }

    /// Gives up the oldest of what can go with no loss of a record. Blocks that have none are kept in
    /// preference to later ones, which could not be executed without them.
    fn make_room(&mut self, bytes: u64, observers: &Observers, purged: u64) -> io::Result<()> {
        let bytes_max = self.bytes_max()?;
        while self.bytes() + bytes > bytes_max {
            let base =
                self.base.as_ref().map(|it| (Position::from(it.manifest.header.last), it.until));
            // Finding the reach takes a step for each file, and is seldom needed.
            let holds = |after, rule: &dyn Fn(u64) -> bool| {
                rule(u64::MAX) || rule(self.reach(after, purged))
            };
            let is_recorded = |(from, until): (Position, Position)| {
                holds(from.index, &|reach| observers.have_recorded(from.index, until, reach))
            };
            let may_drop = |&Run { after, last, .. }: &Run| {
                holds(after.index, &|reach| observers.may_drop(after.index, last, reach))
            };
            let oldest = self.oldest_before(base.map_or(Position::END, |(from, _)| from));
            match (base.is_some_and(is_recorded), oldest.filter(may_drop)) {
                (true, _) => self.remove_base()?,
                (false, Some(run)) => {
                    self.given_up += u64::from(!is_recorded((run.after, run.last)));
                    self.remove_run(run)?;
                }
                (false, None) => {
                    // A bound that follows the free space may be low only for a moment.
                    let kind = match self.bound.more_bytes {
                        Some(_) => io::ErrorKind::QuotaExceeded,
                        None => io::ErrorKind::StorageFull,
                    };
                    return Err(io::Error::new(kind, "it has reached its bound"));
                }
            }
        }
        Ok(())
    }

    fn oldest_before(&self, needed: Position) -> Option<Run> {
        self.runs.values().next().copied().filter(|it| it.last < needed)
    }

    fn remove_run(&mut self, run: Run) -> io::Result<()> {
        self.remove(&run.name())?;
        self.runs.remove(&run.after.index);
        self.run_bytes -= run.bytes;
        Ok(())
    }

    fn save(&mut self, observers: &Observers) -> io::Result<()> {
        if self.saved.as_ref() != Some(observers) {
            self.write(REPORTS, &with_checksum(observers))?;
            self.saved = Some(observers.clone());
        }
        Ok(())
    }

    fn forget_reports(&mut self) -> io::Result<()> {
        if self.saved.is_some() {
            self.remove(REPORTS)?;
            self.folder.sync()?;
            self.saved = None;
        }
        Ok(())
    }

    /// The manifest goes first, since its name sorts first.
    pub fn remove_base(&mut self) -> io::Result<()> {
        self.base = None;
        let names = self.folder.list()?;
        names.iter().filter(|it| it.starts_with(BASE)).try_for_each(|it| self.remove(it))?;
        self.folder.sync()
    }

    fn note(&mut self, run: Run) {
        let replaced = self.runs.insert(run.after.index, run);
        self.run_bytes = self.run_bytes + run.bytes - replaced.map_or(0, |it| it.bytes);
    }

    /// A write that fails leaves nothing behind, since the disk may be full.
    fn write(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        let written = self.folder.replace(name, contents);
        written.inspect_err(|_| drop(self.folder.remove(&format!("{name}.draft"))))
    }

    fn read<T: BorshDeserialize>(&self, name: &str) -> io::Result<T> {
        let contents = self.folder.read(name)?.ok_or(io::ErrorKind::NotFound)?;
        match contents.split_last_chunk() {
            Some((value, sum)) if crc32fast::hash(value).to_le_bytes() == *sum => decode(value),
            _ => Err(io::Error::new(io::ErrorKind::InvalidData, format!("{name} is damaged"))),
        }
    }

    fn read_if_sound<T: BorshDeserialize>(&self, name: &str) -> io::Result<Option<T>> {
        match self.read(name) {
            Err(error) if is_lost(&error) => Ok(None),
            read => read.map(Some),
        }
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        match self.folder.remove(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }
}

/// Whether no later try could read the file.
pub(super) fn is_lost(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidData)
        || error.get_ref().is_some_and(|it| it.is::<host::Unreadable>())
}

fn with_checksum(value: &impl BorshSerialize) -> Vec<u8> {
    let mut contents = encode(value);
    contents.extend(crc32fast::hash(&contents).to_le_bytes());
    contents
}

fn size(contents: &[u8]) -> u64 {
    contents.len() as u64
}
