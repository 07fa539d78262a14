//! A signer and a guardian that save their progress. Losing it costs only time.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};

use chain::{Follower, Progress};
use client::At;
use serde::Serialize;
use serde_json::json;
use vault::{Checked, Guardian, Round, Signer, Vault};
use wire::GateView;

use super::rounds::Role;
use super::standby::Standby;
use crate::failure::{Failure, Outcome};

/// A file, and what it has.
struct Saved<T> {
    path: PathBuf,
    value: Option<T>,
    has_failed: bool,
}

impl<T: Clone + PartialEq + Serialize> Saved<T> {
    fn write(&self, value: &T) -> Outcome {
        let (text, path) = (json!(value).to_string(), self.path.display());
        cluster::files::write_over(&self.path, text.as_bytes())
            .map_err(|error| Failure::new("io", format!("{path} cannot be saved: {error}")))
    }

    fn update(&mut self, value: &T) {
        if self.value.as_ref() != Some(value) {
            let failure = self.write(value).err();
            if let Some(failure) = failure.as_ref().filter(|_| !self.has_failed) {
                tracing::warn!("a restart will be slow, since {}", failure.message);
            }
            (self.value, self.has_failed) = (Some(value.clone()), failure.is_some());
        }
    }
}

fn beside(checked: &Path, ending: &str) -> PathBuf {
    let mut name = checked.as_os_str().to_owned();
    name.push(ending);
    name.into()
}

/// A file that cannot be read is made again from the chain.
fn resume(follower: &mut Follower, checked: &Path) -> Saved<Progress> {
    let path = beside(checked, ".logs");
    if let Some(saved) = std::fs::read(&path).ok().and_then(|it| serde_json::from_slice(&it).ok()) {
        follower.resume(saved);
    }
    Saved { path, value: Some(follower.progress().clone()), has_failed: false }
}

fn open_lock(checked: &Path) -> std::io::Result<File> {
    File::options().append(true).create(true).open(beside(checked, ".lock"))
}

pub struct Saving {
    signer: Signer,
    checked: Saved<Checked>,
    logs: Saved<Progress>,
    pub standby: Option<Standby>,
    /// Keeps `--accept` out. Where there is none, nothing can be saved either.
    _lock: Option<File>,
}

impl Saving {
    pub fn new(signer: Signer, vault: &Vault, file: PathBuf) -> Outcome<Self> {
        let lock = open_lock(&file).ok().filter(|it| it.lock_shared().is_ok());
        Self::open(signer, vault, file, lock)
    }

    pub fn accept(
        signer: Signer,
        vault: &Vault,
        file: PathBuf,
        gate: &GateView,
    ) -> Outcome<Checked> {
        let lock = open_lock(&file)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::Error(error) => error.into(),
            TryLockError::WouldBlock => Failure::bad_input(
                "invalid",
                format!(
                    "stop the signer that uses {} first, or it would undo this",
                    file.display()
                ),
            ),
        })?;
        let mut saving = Self::open(signer, vault, file, Some(lock))?;
        saving.signer.accept(gate)?;
        let checked = saving.signer.checked.expect("it has just accepted");
        saving.checked.write(&checked).map(|()| checked)
    }

    fn open(
        mut signer: Signer,
        vault: &Vault,
        path: PathBuf,
        _lock: Option<File>,
    ) -> Outcome<Self> {
        if path.exists() {
            let text = cluster::files::read_config(&path)?;
            let saved: Checked =
                serde_json::from_str(&text).map_err(cluster::files::bad_config(&path))?;
            signer.checked = Some(saved).filter(|it| it.reserve == vault.reserve);
        }
        let logs = resume(&mut signer.follower, &path);
        let checked = Saved { path, value: signer.checked, has_failed: false };
        Ok(Self { signer, checked, logs, standby: None, _lock })
    }
}

impl Role for Saving {
    const NAME: &str = "signer";

    fn round(&mut self, gate: Option<&At<Box<GateView>>>) -> Round {
        let Some(gate) = gate else { return Round::default() };
        self.signer
            .restore_time
            .note(&gate.value, wire::Stamp(host::Host::real().clock.wall_micros()));
        let mut round = self.signer.round(&gate.value, gate.at.stamp);
        self.standby.iter_mut().for_each(|it| it.hold_back(gate, &mut round));
        self.signer.checked.iter().for_each(|it| self.checked.update(it));
        self.logs.update(self.signer.follower.progress());
        round
    }
}

pub struct Guarding {
    guardian: Guardian,
    logs: Saved<Progress>,
}

impl Guarding {
    pub fn new(mut guardian: Guardian, checked: &Path) -> Self {
        Self { logs: resume(&mut guardian.follower, checked), guardian }
    }
}

impl Role for Guarding {
    const NAME: &str = "guardian";

    fn round(&mut self, gate: Option<&At<Box<GateView>>>) -> Round {
        let problems = self.guardian.round(gate.map(|it| (it.at.number, &*it.value)));
        self.logs.update(self.guardian.follower.progress());
        Round { actions: vec![], problems }
    }
}
