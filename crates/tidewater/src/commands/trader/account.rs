//! Commands that read one account: `account` and `collateral`.

use client::{AccountChange, Reading};
use serde_json::json;
use wire::Key;

use super::debts::settlement_note;
use super::{Labels, READ_WAIT, Signer, show, stuck};
use crate::failure::{Failure, Outcome};
use crate::output::{Output, print_aside};
use crate::printer::{Printer, reader_gone};
use crate::service::until_stopped;

/// How many liens `collateral` lists, unless it is asked for all.
const LIENS_SHOWN: usize = 20;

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
        let key = self.signer.account_or_own(self.account)?;
        let client = self.signer.target.connect()?;
        let (labels, read) = tokio::join!(Labels::read(&client), client.venue().account(key));
        let client::At { at, value: account } = read?;
        if !self.follow {
            let text = show::account(&account, &labels) + &settlement_note(&client, &account).await;
            return output.show(&json!({ "at": at, "account": account }), text);
        }
        let (mut follower, printer) = (client.follow(key), Printer::for_results(output));
        let follow = async {
            loop {
                let AccountChange { at, account, events, events_lost } = follower.next().await?;
                let text = format!("Block {}\n{}\n", at.number, show::account(&account, &labels));
                let data = json!({ "at": at, "account": account, "events": events, "events_lost": events_lost });
                if !printer.show(&data, text).await? {
                    return printer.finish().await;
                }
            }
        };
        until_stopped(async {
            tokio::select! {
                outcome = follow => outcome,
                () = reader_gone() => Ok(()),
            }
        })
        .await
    }
}

/// Where is my collateral? Totals, and each lien's amount, credit, stage, time left and anything in flight
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater collateral")]
pub struct Collateral {
    /// Whose collateral [default: your own]
    account: Option<Key>,
    /// List every lien, and not only the 20 that expire first. JSON always has them all
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    signer: Signer,
}

impl Collateral {
    pub async fn run(self, output: Output) -> Outcome {
        let key = self.signer.account_or_own(self.account)?;
        let client = self.signer.target.connect()?;
        let all = client::whereabouts(&client, key, READ_WAIT);
        let (labels, all, lanes, family) = tokio::join!(
            Labels::read(&client),
            all,
            stuck::survey(&client),
            family_note(&client, key)
        );
        let text =
            show::whereabouts(&all, &labels, if self.all { usize::MAX } else { LIENS_SHOWN });
        output.show(&all, text + family + &stuck::advice(&client, &all, &lanes))?;
        require_answers(&all.ledgers)
    }
}

/// Says so if the venue knows of sub-accounts, whose collateral is not their parent's.
async fn family_note(client: &client::Client, parent: Key) -> &'static str {
    let venue = client.venue();
    match venue.within(READ_WAIT, venue.sub_accounts(parent, None)).await {
        Ok(Ok(listed)) if !listed.value.is_empty() => {
            "\n\nThis leaves out its sub-accounts, which `tidewater sub-account list` shows."
        }
        _ => "",
    }
}

/// Fails if a ledger did not answer. One that is retired and seems to be off is only named.
pub(super) fn require_answers(ledgers: &[Reading]) -> Outcome {
    for Reading { name, .. } in ledgers.iter().filter(|it| it.is_left_out()) {
        print_aside(format_args!(
            "note: this leaves out {name}, which is retired and was not reached"
        ));
    }
    match ledgers.iter().find_map(|reading| reading.error.as_ref()) {
        Some(error) => Err(Failure::new("unreachable", format!("this is incomplete: {error}"))),
        None => Ok(()),
    }
}
