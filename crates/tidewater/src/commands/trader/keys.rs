//! `tidewater keys` and `agent`.

use std::io::IsTerminal;

use serde_json::json;
use tokio::time::timeout;
use wire::{Address, Key, LienFilter, OrderFilter, Refusal, Span};

use super::{KeyFile, READ_WAIT, Signer};
use crate::failure::{Failure, Outcome};
use crate::output::Output;

/// Make a key, or show its public half, which is the name of your account
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater keys new\n  tidewater keys show --key bot.key")]
pub struct Keys {
    verb: KeysVerb,
    #[command(flatten)]
    key: KeyFile,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum KeysVerb {
    /// Draw a key and save it where only you can read it. It never overwrites a file
    New,
    /// Print the public key, and on a terminal its address
    Show,
}

impl Keys {
    pub async fn run(self, output: Output) -> Outcome {
        let public = match self.verb {
            KeysVerb::New if self.key.program.is_some() => {
                return Err(Failure::bad_input(
                    "usage",
                    "a signer makes its key with its own tools",
                ));
            }
            KeysVerb::New => cluster::keys::create(&self.key.path)?.public(),
            KeysVerb::Show => self.key.public()?,
        };
        let file = self.key.program.as_ref().unwrap_or(&self.key.path).display().to_string();
        let mut text = match self.verb {
            KeysVerb::New => format!("Saved a new key in {file}. Its public key is\n{public}"),
            KeysVerb::Show => public.to_string(),
        };
        let address = Address(public).to_string();
        // A script takes the key from the last line.
        if std::io::stdout().is_terminal() {
            text += &format!("\nTo be paid, give this address, which detects typos:\n{address}");
        }
        output.show(&json!({ "key": public, "address": address, "file": file }), text)
    }
}

/// Let another key trade for you. An agent can never move collateral
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidewater agent \"$(tidewater keys show --key bot.key)\" --life 7days
  tidewater order buy BTC 0.01 --key bot.key --account \"$(tidewater keys show)\"")]
pub struct Agent {
    /// The agent's public key
    agent: Key,
    /// How long it may trade
    #[arg(long, value_name = "DURATION", required_unless_present = "revoke")]
    life: Option<Span>,
    /// Stop it at once, and cancel the groups of orders that it is using
    #[arg(long, conflicts_with = "life")]
    revoke: bool,
    #[command(flatten)]
    signer: Signer,
}

impl Agent {
    pub async fn run(self, output: Output) -> Outcome {
        let Self { agent, life, .. } = self;
        let owner = self.signer.trader()?;
        let mut is_stranger = false;
        if self.revoke
            && let Ok(Ok(account)) =
                timeout(READ_WAIT, owner.account_part(OrderFilter::NONE, LienFilter::NONE)).await
        {
            is_stranger = account.agents.iter().all(|it| it.key != agent);
        }
        // It is sent all the same, so that no wrong answer can leave an agent in place.
        owner.approve_agent(agent, life).await?;
        let owner = owner.key();
        if is_stranger {
            let cause = format!(
                "{agent} is no agent of {owner}: it has expired, or another account approved it and the owner's key is needed"
            );
            return Err(Refusal::invalid(cause).into());
        }
        let text = match life {
            Some(life) => format!("{agent} may trade for you for {life}."),
            None => format!("{agent} may no longer trade for {owner}."),
        };
        output.show(&json!({ "agent": agent, "life": life }), text)
    }
}
