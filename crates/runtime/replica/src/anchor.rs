//! Ties the ledger's clock to this machine's boot-time clock, which setting the time does not move.
//!
//! The leader tells every replica its clock once a `pace`. Each keeps a recent reading in its folder,
//! so it can tell how long an outage has lasted whatever the wall clocks say. Across a reboot it misses
//! only the time for which its machine was off.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use host::Host;
use tokio::sync::watch;
use tokio::time::timeout;
use wire::{Protocol, Span, Stamp};

const FILE: &str = "clock";
/// Two machines' clocks may differ by one part in this many. That much is left uncounted, so that a
/// fast clock never puts the ledger ahead.
const DRIFT_ONE_IN: u64 = 1_000;
/// The file is written again once it is this far out, which takes 50 s of drift.
const FILE_ERROR_MAX: Span = Span::millis(50);
/// A reboot loses the time since the last write, so there are this many in a seizure window.
const WRITES_PER_WINDOW: u64 = 64;
/// A short window brings no more than one in this time.
const WRITE_GAP_MIN: Span = Span::millis(250);

/// The clock of `term` had reached `stamp` by `at`, in boot-time microseconds.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Reading {
    term: u64,
    stamp: Stamp,
    at: u64,
    /// Whether this machine has been off since it was heard.
    has_gap: bool,
    /// Whether this process heard it. One from the file is wrong if the ids of its boot mislead.
    #[borsh(skip)]
    is_heard: bool,
}

impl Reading {
    fn earliest_stamp(self, now: u64) -> Stamp {
        let elapsed = now.saturating_sub(self.at);
        self.stamp.after(Span(elapsed - elapsed / DRIFT_ONE_IN))
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Boot {
    id: String,
    machine: Option<String>,
}

impl Boot {
    /// What a reading that was saved in the boot `of` is worth in this one.
    fn adopt(&self, (of, reading): (Self, Reading)) -> Option<Reading> {
        if of.id == self.id {
            return Some(reading);
        }
        // On the same machine, it was made before this boot began.
        (of.machine? == *self.machine.as_ref()?).then_some(Reading {
            at: 0,
            has_gap: true,
            ..reading
        })
    }
}

/// What one replica's boot-time clock says of the ledger's.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Count {
    /// The least that it can read now.
    pub earliest: Stamp,
    /// Whether that leaves out time for which the machine was off.
    pub has_gap: bool,
}

pub struct Anchor {
    host: Host,
    folder: PathBuf,
    boot: Boot,
    latest: watch::Sender<Option<Reading>>,
}

impl Anchor {
    /// Goes on from the reading in `folder`, unless that is damaged or from another machine.
    pub async fn recall(host: &Host, folder: &Path) -> io::Result<Self> {
        let boot = Boot { id: host.clock.boot_id()?, machine: host.clock.machine_id() };
        let (disk, path) = (host.disk.clone(), folder.to_owned());
        let bytes = host.compute(move || disk.folder(&path)?.read(FILE)).await.ok().flatten();
        let saved = bytes.and_then(|bytes| {
            let (bytes, checksum) = bytes.split_last_chunk()?;
            (*checksum == crc32fast::hash(bytes).to_le_bytes()).then_some(())?;
            boot.adopt(borsh::from_slice(bytes).ok()?)
        });
        let latest = watch::Sender::new(saved);
        Ok(Self { host: host.clone(), folder: folder.to_owned(), boot, latest })
    }

    /// The least that the ledger's clock can read now.
    pub fn earliest_stamp(&self) -> Option<Stamp> {
        self.count().map(|it| it.earliest)
    }

    pub fn count(&self) -> Option<Count> {
        let (reading, now) = ((*self.latest.borrow())?, self.host.clock.boot_micros());
        Some(Count { earliest: reading.earliest_stamp(now), has_gap: reading.has_gap })
    }

    /// The earliest stamp, if it needs no other replica to confirm it.
    pub fn certain_stamp(&self) -> Option<Stamp> {
        let is_certain = self.latest.borrow().is_some_and(|it| it.is_heard);
        self.earliest_stamp().filter(|_| is_certain)
    }

    /// The clock of `term` has reached `stamp`. That may have been long ago, if this process has slept.
    pub fn hear(&self, term: u64, stamp: Stamp) {
        let at = self.host.clock.boot_micros();
        let is_better =
            |old: Reading| !old.is_heard || old.term != term || old.earliest_stamp(at) < stamp;
        if self.latest.borrow().is_none_or(is_better) {
            self.latest.send_replace(Some(Reading {
                term,
                stamp,
                at,
                has_gap: false,
                is_heard: true,
            }));
        }
    }

    /// Keeps the file close to the latest reading, for ever.
    pub fn keep(&self, protocol: &Protocol) -> impl Future<Output = ()> + use<> {
        let writer = self.host.worker("clock", (self.host.disk.clone(), self.folder.clone()));
        let (boot, mut latest) = (self.boot.clone(), self.latest.subscribe());
        let gap = Span(protocol.seizure_window.0 / WRITES_PER_WINDOW).max(WRITE_GAP_MIN);
        let (clock, mut saved) = (self.host.clock.clone(), None);
        async move {
            while !matches!(timeout(Duration::from(gap), latest.changed()).await, Ok(Err(_))) {
                let (now, Some(known)) = (clock.boot_micros(), *latest.borrow_and_update()) else {
                    continue;
                };
                let new = Reading { stamp: known.earliest_stamp(now), at: now, ..known };
                let is_close = |old: Reading| {
                    old.earliest_stamp(now).0.abs_diff(new.stamp.0) <= FILE_ERROR_MAX.0
                        && now - old.at < gap.0
                        && old.has_gap == new.has_gap
                };
                if saved.is_some_and(is_close) {
                    continue;
                }
                let mut bytes = wire::encode(&(&boot, new));
                bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
                let written =
                    writer.run(move |(disk, path)| disk.folder(path)?.replace(FILE, &bytes));
                match written.await {
                    Ok(()) => saved = Some(new),
                    // A disk that fails stops the log too, which reports it.
                    Err(error) => tracing::debug!(%error, "the ledger's clock was not noted"),
                }
            }
        }
    }
}
