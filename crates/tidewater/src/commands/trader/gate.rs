//! Deposits and redemptions: `redeem` for owners, and `gate` for signers and onlookers.

use std::io::Read;
use std::path::PathBuf;

use client::{Client, Ledger};
use serde_json::json;
use wire::stream::CALL_BYTES_MAX;
use wire::*;

use super::{KeyFile, Labels, Signer, names};
use crate::failure::{Failure, Outcome};
use crate::output::{Output, or_dash, table, word};
use crate::target::{Target, ledger_named};

/// Burn free units, and have the custodian or the vault pay them out
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater redeem SALT 250 --to DE89370400440532013000")]
pub struct Redeem {
    /// The asset's name
    pub(super) asset: String,
    /// How much is to be paid out. The gate's fee comes on top
    pub(super) amount: Amount,
    /// Where to pay it, in the form that the custodian or the vault asks for
    #[arg(long, value_name = "DESTINATION")]
    pub(super) to: String,
    /// The highest fee that you accept [default: the present fee]
    #[arg(long, value_name = "AMOUNT")]
    fee_max: Option<Amount>,
    #[command(flatten)]
    pub(super) signer: Signer,
}

impl Redeem {
    pub async fn run(self, output: Output) -> Outcome {
        let (trader, Self { amount, to, .. }) = (self.signer.trader()?.starting_now(), &self);
        let AssetName { id: asset, name, ledger } =
            names::held_asset(trader.client(), &self.asset).await?;
        let fee_max = match self.fee_max {
            Some(fee_max) => fee_max,
            None => {
                let gate = read_gate(trader.client().ledger(ledger)?).await?;
                gate.terms.of(asset).map_or(Amount::ZERO, |it| it.fee)
            }
        };
        let (id, fee) = trader.redeem(asset, *amount, to, fee_max).await?;
        let data = json!({ "id": id, "asset": asset, "amount": amount, "to": to, "fee": fee });
        let fee = if fee == Amount::ZERO { String::new() } else { format!(", for a fee of {fee}") };
        output.show(&data, format!("Redemption {id} will pay {amount} {name} to {to}{fee}."))
    }
}

/// Show a collateral ledger's deposits and redemptions, or report them as one of its gate's signers
#[derive(clap::Args)]
#[command(after_help = "\
docs/gate.md describes the gate.

Example:
  tidewater gate show --ledger saltmarsh")]
pub struct Gate {
    #[command(subcommand)]
    task: Task,
}

#[derive(clap::Subcommand)]
enum Task {
    /// Show the gate's terms, its cursor, its reserves and the slots that wait to be paid
    #[command(after_help = "Example:\n  tidewater gate show --ledger saltmarsh --json")]
    Show {
        #[command(flatten)]
        home: Home,
    },
    /// List the redemptions that have no slot yet, the parked deposits, and the debts from a restore
    #[command(after_help = "Example:\n  tidewater gate backlog --ledger saltmarsh")]
    Backlog {
        /// List only what names this account
        #[arg(long, value_name = "KEY")]
        owner: Option<Key>,
        #[command(flatten)]
        home: Home,
    },
    /// As a signer: report a part of the outside's log. Twice is the same as once
    #[command(
        after_help = "Example:\n  tidewater gate attest report.json --ledger saltmarsh --key signer.key"
    )]
    Attest {
        /// The report as JSON, or - for standard input
        report: PathBuf,
        #[command(flatten)]
        key: KeyFile,
        #[command(flatten)]
        home: Home,
    },
    /// As a signer: store your signature on a slot's payment, for whoever carries it to the outside
    #[command(
        after_help = "Example:\n  tidewater gate endorse slot.json 9f3c --ledger saltmarsh --key signer.key"
    )]
    Endorse {
        /// The slot that you signed, as JSON from `gate show`, or - for standard input
        slot: PathBuf,
        /// The signature, in the form that the outside takes
        signature: String,
        #[command(flatten)]
        key: KeyFile,
        #[command(flatten)]
        home: Home,
    },
    /// Burn your free units to make up a short reserve. They do not come back
    #[command(after_help = "Example:\n  tidewater gate cover SALT 120")]
    Cover {
        /// The asset's name
        asset: String,
        /// How much of it
        amount: Amount,
        #[command(flatten)]
        signer: Signer,
    },
}

#[derive(clap::Args)]
struct Home {
    /// The collateral ledger's name
    #[arg(long, value_name = "NAME")]
    ledger: String,
    #[command(flatten)]
    target: Target,
}

impl Home {
    fn open(&self) -> Outcome<(Client, Ledger)> {
        let client = self.target.connect()?;
        let ledger = client.ledger(ledger_named(client.deployment(), &self.ledger)?)?.clone();
        Ok((client, ledger))
    }

    fn open_for(&self, signer: &dyn client::Signer) -> Outcome<Ledger> {
        let client = self.target.connect_for(signer)?;
        Ok(client.ledger(ledger_named(client.deployment(), &self.ledger)?)?.clone())
    }
}

impl Gate {
    pub async fn run(self, output: Output) -> Outcome {
        match self.task {
            Task::Show { home } => {
                let (client, ledger) = home.open()?;
                let gate = read_gate(&ledger).await?;
                let text = describe(&gate, &labels(&client, output).await);
                output.show(&gate, text)
            }
            Task::Backlog { owner, home } => {
                let (client, ledger) = home.open()?;
                let backlog = ledger.gate_backlog(owner).await?.value;
                output.show(&backlog, list(&backlog, &labels(&client, output).await))
            }
            Task::Attest { report, key, home } => {
                let (report, key): (GateReport, _) = (read_json(&report)?, key.read()?);
                let (upto, applied) =
                    (report.upto, home.open_for(&key)?.attest(&key, report).await?);
                let text = match applied {
                    true => format!("The gate has taken the report, and its cursor is {upto}."),
                    false => "The report waits for more signers.".to_owned(),
                };
                output.show(&json!({ "upto": upto, "applied": applied }), text)
            }
            Task::Endorse { slot, signature, key, home } => {
                let (slot, key): (GateSlot, _) = (read_json(&slot)?, key.read()?);
                home.open_for(&key)?.endorse(&key, &slot, &signature).await?;
                output.show(&json!({ "slot": slot.slot }), format!("Endorsed slot {}.", slot.slot))
            }
            Task::Cover { asset, amount, signer } => {
                let trader = signer.trader()?.starting_now();
                let asset = names::held_asset(trader.client(), &asset).await?;
                trader.cover(asset.id, amount).await?;
                let data = json!({ "asset": asset.id, "amount": amount });
                output.show(&data, format!("Burned {amount} {} for the reserve.", asset.name))
            }
        }
    }
}

/// A bridge reads JSON often, and must not wait for the venue to name the assets.
async fn labels(client: &Client, output: Output) -> Labels {
    if output.json { Labels::of_file(client) } else { Labels::read(client).await }
}

pub async fn read_gate(ledger: &Ledger) -> Outcome<Box<GateView>> {
    let none = || Failure::new("no_gate", format!("{} has no gate", ledger.name()));
    ledger.gate_if_any().await?.ok_or_else(none)
}

pub(super) fn read_json<T: serde::de::DeserializeOwned + serde::Serialize>(
    path: &PathBuf,
) -> Outcome<T> {
    let bad = |cause: String| Failure::bad_input("invalid", format!("{}: {cause}", path.display()));
    let source: Box<dyn Read> = match path.to_str() {
        Some("-") => Box::new(std::io::stdin()),
        _ => Box::new(std::fs::File::open(path).map_err(|it| bad(it.to_string()))?),
    };
    let mut text = vec![];
    source.take(CALL_BYTES_MAX as u64).read_to_end(&mut text).map_err(|it| bad(it.to_string()))?;
    api::parse_exactly(&text).map_err(|it| bad(it.to_string()))
}

/// Strangers choose these texts, and a terminal must not obey them.
fn quoted(text: &str) -> String {
    text.escape_debug().to_string()
}

fn describe(gate: &GateView, labels: &Labels) -> String {
    let GateView { terms, progress, .. } = gate;
    let phase = match progress.phase {
        GatePhase::Open => "Open".to_owned(),
        GatePhase::Unconfirmed => "Restored: its operators must propose `gate` again".to_owned(),
        GatePhase::Reading => "Restored: its signers must report the log to its end".to_owned(),
        GatePhase::Spending { until } => format!("Restored: every slot below {until} must be used"),
        GatePhase::Recovered => "Recovered: the ledger can be repaired and reopened".to_owned(),
    };
    let summary = format!(
        "{phase}.\nIts cursor is {}, after {} deposits, and its next slot is {}. A report needs {} of {} \
         signers, and {} have sent one.",
        progress.cursor,
        progress.deposits,
        progress.next_slot,
        terms.threshold,
        terms.signers.len(),
        gate.votes.len()
    );
    let books = gate.books.iter().map(|it| {
        let of = terms.of(it.asset);
        let [reserve, owed, short, unpaid, parked] =
            [it.reserve, it.owed, it.short(), it.unpaid, it.parked].map(|it| it.to_string());
        let [allowance, minimum, fee] =
            [of.map(|it| it.allowance), of.map(|it| it.minimum), of.map(|it| it.fee)].map(or_dash);
        [labels.asset_name(it.asset), reserve, owed, short, unpaid, parked, allowance, minimum, fee]
    });
    let headings =
        ["ASSET", "RESERVE", "OWED", "SHORT", "UNPAID", "PARKED", "ALLOWANCE", "MINIMUM", "FEE"];
    let slots = gate.slots.iter().map(|it| {
        let purpose = match &it.purpose {
            SlotPurpose::Empty => "nothing".to_owned(),
            SlotPurpose::Call { call } => format!("call {}", quoted(call)),
            SlotPurpose::Pay { redemption: Redemption { id, asset, amount, to, .. } } => {
                format!("redemption {id}: {amount} {} to {to}", labels.asset_name(*asset))
            }
        };
        [it.slot.to_string(), purpose, it.endorsements.len().to_string()]
    });
    let slots = (!gate.slots.is_empty()).then(|| table(["SLOT", "FOR", "ENDORSED BY"], slots));
    Vec::from_iter([summary, table(headings, books)].into_iter().chain(slots)).join("\n\n")
}

fn list(GateBacklog { queued, parked, debts }: &GateBacklog, labels: &Labels) -> String {
    let units = |amount: Amount, asset| format!("{amount} {}", labels.asset_name(asset));
    let mut tables = vec![];
    if !queued.is_empty() {
        let row = |it: &Redemption| {
            [it.id.to_string(), units(it.amount, it.asset), it.owner.to_string(), it.to.clone()]
        };
        tables.push(table(["REDEMPTION", "AMOUNT", "OWNER", "TO"], queued.iter().map(row)));
    }
    if !parked.is_empty() {
        let row = |it: &ParkedDeposit| {
            let [to, reference] = [&it.to, &it.reference].map(|it| quoted(it));
            [it.deposit.to_string(), units(it.amount, it.asset), word(&it.cause), to, reference]
        };
        let headings = ["PARKED DEPOSIT", "AMOUNT", "CAUSE", "FOR", "REFERENCE"];
        tables.push(table(headings, parked.iter().map(row)));
    }
    if !debts.is_empty() {
        let row = |it: &GateDebt| [it.owner.to_string(), units(it.amount, it.asset)];
        tables.push(table(["DEBTOR", "AMOUNT"], debts.iter().map(row)));
    }
    if tables.is_empty() { "Nothing waits at the gate.".to_owned() } else { tables.join("\n\n") }
}
