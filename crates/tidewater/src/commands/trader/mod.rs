//! A trader's commands, and the key and the client that they share.

pub mod account;
mod arrival;
mod bulk;
pub mod debts;
pub mod explain;
pub mod funds;
pub mod history;
pub mod keeper;
pub mod keys;
pub mod liens;
pub mod markets;
mod names;
pub mod orders;
pub mod past;
pub mod preferences;
mod preview;
mod show;
mod stuck;
mod triggers;

use std::path::PathBuf;
use std::time::Duration;

use client::Trader;
use wire::{Key, SecretKey};

use crate::failure::{Failure, Outcome};
use crate::target::Target;
use names::Labels;

/// How long a command that reads several ledgers waits for a silent one.
const READ_WAIT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct KeyFile {
    /// The file with your secret key
    #[arg(id = "key", long = "key", value_name = "FILE", display_order = 700)]
    #[arg(env = "TIDEWATER_KEY", hide_env_values = true, default_value = "trader.key")]
    path: PathBuf,
}

/// Who signs, and for which deployment.
#[derive(clap::Args)]
pub struct Signer {
    #[command(flatten)]
    key: KeyFile,
    #[command(flatten)]
    target: Target,
}

impl KeyFile {
    fn read(&self) -> Outcome<SecretKey> {
        cluster::keys::require_file_name(&self.path)?;
        if !self.path.exists() {
            let path = self.path.display();
            let advice = "make one with `tidewater keys new`, or name yours with --key";
            return Err(Failure::bad_input("no_key", format!("{path} does not exist; {advice}")));
        }
        Ok(cluster::keys::read(&self.path)?)
    }

    /// `account` if it was given, since reading needs no secret; and otherwise this key's own.
    fn account_or_own(&self, account: Option<Key>) -> Outcome<Key> {
        account.map_or_else(|| Ok(self.read()?.public()), Ok)
    }
}

impl Signer {
    fn trader(&self) -> Outcome<Trader> {
        let key = self.key.read()?;
        Ok(self.target.connect()?.trader(key))
    }
}
