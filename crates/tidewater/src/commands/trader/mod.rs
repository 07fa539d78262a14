//! A trader's commands, and the key and the client that they share.

pub mod account;
mod arrival;
mod bulk;
mod credit;
pub mod debts;
pub mod explain;
pub mod funds;
pub mod gate;
pub mod history;
pub mod keeper;
pub mod keys;
pub mod liens;
pub mod markets;
mod member;
pub mod names;
mod next_report;
pub mod order_options;
pub mod orders;
pub mod past;
pub mod preferences;
mod preview;
pub mod saved;
mod saved_actions;
mod show;
mod stuck;
pub mod sub_accounts;
pub mod tokens;
mod triggers;

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use client::Trader;
use wire::Key;

use crate::failure::{Failure, Outcome};
use crate::signer_program::SignerProgram;
use crate::target::{DeploymentFile, Target};
use member::Member;
use names::Labels;

/// How long a command that reads several ledgers waits for a silent one.
const READ_WAIT: Duration = Duration::from_secs(3);
const KEY_FILE: &str = "trader.key";

#[derive(clap::Args)]
pub struct KeyFile {
    /// The file with your secret key
    #[arg(id = "key", long = "key", value_name = "FILE", display_order = 700)]
    #[arg(env = "TIDEWATER_KEY", hide_env_values = true, default_value = KEY_FILE)]
    path: PathBuf,
    /// A program that signs in place of a key file, such as one for an HSM (docs/signers.md)
    #[arg(id = "signer", long = "signer", value_name = "PROGRAM", display_order = 701)]
    program: Option<PathBuf>,
    /// The program is asked for its key only once.
    #[arg(skip)]
    opened: OnceLock<Arc<SignerProgram>>,
}

/// A key, and which of its accounts is meant.
#[derive(clap::Args)]
pub struct Owner {
    #[command(flatten)]
    file: KeyFile,
    /// Use a sub-account: a number, or for an isolated one MARKET or MARKET:NUMBER
    #[arg(long, value_name = "NAME", display_order = 702)]
    sub: Option<Member>,
}

/// Who signs, and for which deployment.
#[derive(clap::Args)]
pub struct Signer {
    #[command(flatten)]
    key: Owner,
    #[command(flatten)]
    target: Target,
}

impl KeyFile {
    fn read(&self) -> Outcome<Arc<dyn client::Signer>> {
        if let Some(program) = &self.program {
            let usual = std::env::var_os("TIDEWATER_KEY").unwrap_or(KEY_FILE.into());
            if self.path != usual {
                return Err(Failure::bad_input("usage", "give --key or --signer, and not both"));
            }
            if self.opened.get().is_none() {
                _ = self.opened.set(SignerProgram::open(program)?.into());
            }
            return Ok(self.opened.get().expect("it was just set").clone());
        }
        cluster::keys::require_file_name(&self.path)?;
        if !self.path.exists() {
            let path = self.path.display();
            let advice = "make one with `tidewater keys new`, or name yours with --key";
            return Err(Failure::bad_input("no_key", format!("{path} does not exist; {advice}")));
        }
        Ok(Arc::new(cluster::keys::read(&self.path)?))
    }

    fn public(&self) -> Outcome<Key> {
        Ok(self.read()?.public())
    }
}

impl Owner {
    /// `account` if it was given, since reading needs no secret; and otherwise this key's own. With
    /// `--sub`, it is that one's sub-account.
    fn account_or_own(&self, account: Option<Key>, deployment: &DeploymentFile) -> Outcome<Key> {
        let parent = account.map_or_else(|| self.file.public(), Ok)?;
        self.sub.as_ref().unwrap_or(&Member::Main).key(parent, |name| {
            let markets = deployment.read()?.names().markets;
            let found = markets.iter().find(|it| it.name.eq_ignore_ascii_case(name));
            found.map(|it| it.id).ok_or_else(|| {
                let why = format!(
                    "the deployment file has no market {name:?}. If it was listed later, give --sub \
                     the key that `tidewater sub-account key` prints"
                );
                Failure::bad_input("unknown_market", why)
            })
        })
    }
}

impl Signer {
    fn account_or_own(&self, account: Option<Key>) -> Outcome<Key> {
        self.key.account_or_own(account, &self.target.deployment)
    }

    fn trader(&self) -> Outcome<Trader> {
        self.trader_for(None)
    }

    /// With an `account`, it is the agent or keeper of that one, or of its sub-account.
    fn trader_for(&self, account: Option<Key>) -> Outcome<Trader> {
        let key = self.key.file.read()?;
        let principal = self.account_or_own(account.or(Some(key.public())))?;
        let trader = self.target.connect_for(&key)?.trader(key);
        let is_own = account.is_none() && principal == trader.key();
        Ok(if is_own { trader } else { trader.as_agent_of(principal) })
    }
}
