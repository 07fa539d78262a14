//! The latest link keys that this user has seen each ledger sign with, kept from one command to the next.

use std::env;
use std::path::PathBuf;

use client::{KeyMemory, SeenKeys};
use wire::{DeploymentId, LedgerId};

/// A file for each ledger. Without one, a linked ledger must confirm the keys, as at first contact.
#[derive(Debug)]
pub struct OnDisk;

fn path(deployment: DeploymentId, ledger: LedgerId) -> Option<PathBuf> {
    let chosen = env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty()).map(PathBuf::from);
    let state = chosen.or_else(|| Some(env::home_dir()?.join(".local/state")))?;
    Some(state.join(format!("tidewater/keys/{deployment}-{ledger}.json")))
}

impl KeyMemory for OnDisk {
    fn recall(&self, deployment: DeploymentId, ledger: LedgerId) -> Option<SeenKeys> {
        serde_json::from_slice(&std::fs::read(path(deployment, ledger)?).ok()?).ok()
    }

    fn remember(&self, deployment: DeploymentId, ledger: LedgerId, seen: SeenKeys) {
        let Some(path) = path(deployment, ledger) else { return };
        let saved = host::create_durably(cluster::files::parent(&path), 0o700)
            .and_then(|()| cluster::files::write_over(&path, &serde_json::to_vec(&seen)?));
        if let Err(error) = saved {
            tracing::debug!(%error, "the next command will need a linked ledger to confirm these keys");
        }
    }
}
