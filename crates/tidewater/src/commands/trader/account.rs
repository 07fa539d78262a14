//! Commands that read one account: `account` and `collateral`.

use client::AccountChange;
use serde_json::json;
use wire::Key;

use super::{Labels, READ_WAIT, Signer, show, stuck};
use crate::failure::{Failure, Outcome};
use crate::output::Output;
use crate::service::until_stopped;

/// Show margin, positions and open orders at the venue
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater account\n  tidewater account --follow --json")]
pub struct Account {
    /// Whose account [default: your own]
    account: Option<Key>,
    /// Print it again whenever it changes
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    signer: Signer,
}

impl Account {
    pub async fn run(self, output: Output) -> Outcome {
        let key = self.signer.key.account_or_own(self.account)?;
        let client = self.signer.target.connect()?;
        let (labels, read) = tokio::join!(Labels::read(&client), client.venue().account(key));
        let client::At { at, value: account } = read?;
        if !self.follow {
            return output
                .show(&json!({ "at": at, "account": account }), show::account(&account, &labels));
        }
        let mut follower = client.follow(key);
        until_stopped(async {
            loop {
                let AccountChange { at, account, events } = follower.next().await?;
                let text = format!("Block {}\n{}\n", at.number, show::account(&account, &labels));
                output.show(&json!({ "at": at, "account": account, "events": events }), text)?;
            }
        })
        .await
    }
}

/// Where is my collateral? Each lien's amount, credit, stage, time left and anything in flight
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater collateral")]
pub struct Collateral {
    /// Whose collateral [default: your own]
    account: Option<Key>,
    #[command(flatten)]
    signer: Signer,
}

impl Collateral {
    pub async fn run(self, output: Output) -> Outcome {
        let key = self.signer.key.account_or_own(self.account)?;
        let client = self.signer.target.connect()?;
        let all = client::whereabouts(&client, key, READ_WAIT);
        let (labels, all, lanes) = tokio::join!(Labels::read(&client), all, stuck::survey(&client));
        output
            .show(&all, show::whereabouts(&all, &labels) + &stuck::advice(&client, &all, &lanes))?;
        match all.ledgers.iter().find_map(|reading| reading.error.as_ref()) {
            Some(error) => Err(Failure::new("unreachable", format!("this is incomplete: {error}"))),
            None => Ok(()),
        }
    }
}
