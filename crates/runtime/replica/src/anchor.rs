//! Ties the ledger's clock to this machine's boot-time clock, which nobody can set.
//!
//! The leader tells every replica its clock once a `pace`. Each keeps a recent reading in its folder,
//! so it can tell how long an outage has lasted whatever the wall clocks say, until its machine reboots.

use std::io;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use host::Host;
use tokio::sync::watch;
use wire::{Span, Stamp};

const FILE: &str = "clock";
/// Two machines' clocks may differ by one part in this many. That much is left uncounted, so that a
/// fast clock never puts the ledger ahead.
const DRIFT_ONE_IN: u64 = 1_000;
/// The file is written again once it is this far out, which takes 50 s of drift.
const FILE_ERROR_MAX: Span = Span::millis(50);

/// The clock of `term` had reached `stamp` by `at`, in boot-time microseconds.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Reading {
    term: u64,
    stamp: Stamp,
    at: u64,
}

impl Reading {
    fn earliest_stamp(self, now: u64) -> Stamp {
        let elapsed = now.saturating_sub(self.at);
        self.stamp.after(Span(elapsed - elapsed / DRIFT_ONE_IN))
    }
}

pub struct Anchor {
    host: Host,
    folder: PathBuf,
    boot_id: String,
    latest: watch::Sender<Option<Reading>>,
}

impl Anchor {
    /// Goes on from the reading in `folder`, unless that is damaged or from another boot or machine.
    pub async fn recall(host: &Host, folder: &Path) -> io::Result<Self> {
        let (boot_id, disk, path) = (host.clock.boot_id()?, host.disk.clone(), folder.to_owned());
        let bytes = host.compute(move || disk.folder(&path)?.read(FILE)).await.ok().flatten();
        let saved = bytes.and_then(|bytes| {
            let (bytes, checksum) = bytes.split_last_chunk()?;
            (*checksum == crc32fast::hash(bytes).to_le_bytes()).then_some(())?;
            borsh::from_slice::<(String, Reading)>(bytes).ok().filter(|(of, _)| *of == boot_id)
        });
        let latest = watch::Sender::new(saved.map(|(_, reading)| reading));
        Ok(Self { host: host.clone(), folder: folder.to_owned(), boot_id, latest })
    }

    /// The least that the ledger's clock can read now.
    pub fn earliest_stamp(&self) -> Option<Stamp> {
        self.latest.borrow().map(|it| it.earliest_stamp(self.host.clock.boot_micros()))
    }

    /// The clock of `term` has reached `stamp`. That may have been long ago, if this process has slept.
    pub fn hear(&self, term: u64, stamp: Stamp) {
        let at = self.host.clock.boot_micros();
        let is_better = |old: Reading| old.term != term || old.earliest_stamp(at) < stamp;
        if self.latest.borrow().is_none_or(is_better) {
            self.latest.send_replace(Some(Reading { term, stamp, at }));
        }
    }

    /// Keeps the file close to the latest reading, for ever.
    pub fn keep(&self) -> impl Future<Output = ()> + use<> {
        let writer = self.host.worker("clock", (self.host.disk.clone(), self.folder.clone()));
        let (boot_id, mut latest) = (self.boot_id.clone(), self.latest.subscribe());
        let mut saved = *latest.borrow();
        async move {
            while latest.changed().await.is_ok() {
                let Some(new) = *latest.borrow_and_update() else { continue };
                let error = |old: Reading| old.earliest_stamp(new.at).0.abs_diff(new.stamp.0);
                if saved.is_some_and(|old| error(old) <= FILE_ERROR_MAX.0) {
                    continue;
                }
                let mut bytes = wire::encode(&(&boot_id, new));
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
