//! Looking into a frozen link, planning its repair, and reading what that found.

use std::path::PathBuf;

use client::Client;
use operations::files;
use operations::repair::{self, End};
use serde_json::json;
use wire::{
    Certificate, Difference, FreezeCause, Key, LedgerId, Statement, StatementPage, Subject, Usd,
};

use super::{read_cards, shortfalls};
use crate::failure::Outcome;
use crate::output::{Output, table};
use crate::target::{DeploymentFile, ledger_named};

/// Which link a task is for.
#[derive(clap::Args)]
struct Link {
    /// The collateral ledger whose link with the venue it is
    ledger: String,
    #[command(flatten)]
    deployment: DeploymentFile,
}

/// Show why a link is frozen, and how much cash its repair would move
#[derive(clap::Args)]
#[command(after_help = "\
With --json it prints any signed checkpoints that froze it, which anyone can check against the peer's keys.

Example:
  tidewater operator evidence saltmarsh")]
pub struct Evidence {
    #[command(flatten)]
    link: Link,
}

/// Work out both halves of a link's repair. It changes nothing, and either party can repeat it
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidewater operator plan-repair saltmarsh *-new.card --cash-max 5000 --out repair")]
pub struct PlanRepair {
    #[command(flatten)]
    link: Link,
    /// A card from `new-link-key` for each of the ten replicas
    #[arg(required = true)]
    cards: Vec<PathBuf>,
    /// The most dollars of cash that the ledger's statement may move at the venue
    #[arg(long, value_name = "DOLLARS", default_value = "0")]
    cash_max: Usd,
    /// A folder for the two halves, each named after its ledger
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

/// List what a link's last repair found lost, with each account and amount
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater operator differences saltmarsh")]
pub struct Differences {
    #[command(flatten)]
    link: Link,
}

impl Link {
    async fn ends(&self) -> Outcome<[End; 2]> {
        let (client, home) = super::open(&self.deployment, &self.ledger)?;
        Ok(End::both(client.venue(), &home).await?)
    }
}

impl Evidence {
    pub async fn run(self, output: Output) -> Outcome {
        let ends = self.link.ends().await?;
        let [venue, home] = &ends;
        let (mut lines, mut frozen) = (vec![], vec![]);
        for (end, peer) in [(venue, home), (home, venue)] {
            let (by, peer_keys) = (end.ledger.name(), end.link.peer_keys);
            let conflict = end.conflict().await?;
            lines.push(describe(end, peer, conflict.as_ref()));
            let conflicts_with = conflict.map(|it| it.accepted);
            frozen.extend(end.link.frozen.iter().map(|freeze| {
                let (cause, certificate) = (freeze.cause, &freeze.evidence);
                json!({ "by": by, "cause": cause, "certificate": certificate, "conflicts_with": conflicts_with, "peer_keys": peer_keys })
            }));
        }
        let (at_stake, line) = match repair::cash_at_stake(&ends).await {
            Ok(cash) => (
                Some(cash),
                format!("At present prices, a repair would move at most ${cash} of cash."),
            ),
            Err(operations::Error::Invalid(why)) => {
                (None, format!("It cannot be repaired yet: {why}."))
            }
            Err(error) => return Err(error.into()),
        };
        lines.push(line);
        output.show(&json!({ "frozen": frozen, "cash_at_stake": at_stake }), lines.join("\n"))
    }
}

fn describe(end: &End, peer: &End, conflict: Option<&wire::Conflict>) -> String {
    let (name, peer_name) = (end.ledger.name(), peer.ledger.name());
    let Some(freeze) = &end.link.frozen else {
        // A restore can take the peer back to before a repair that ended long ago.
        let went_back =
            peer.link.frozen.as_ref().is_some_and(|it| it.cause == FreezeCause::Restored);
        return if end.is_at_odds_with(peer) {
            format!(
                "{name} and {peer_name} ran halves of different plans. Start again, with new cards."
            )
        } else if end.link.lane_epoch > peer.link.lane_epoch && (end.link.restating || !went_back) {
            format!("{name} has run its half of a repair, and {peer_name} has not.")
        } else if end.link.restating {
            format!(
                "{name} has run its half of a repair, and waits for a relay to bring the statement."
            )
        } else {
            format!("{name} has not frozen its end.")
        };
    };
    let why = match (freeze.cause, &freeze.evidence) {
        (FreezeCause::Contradiction, _) if let Some(it) = conflict => two_histories(it, peer_name),
        (FreezeCause::Contradiction, Some(evidence)) => contradiction(evidence, name, peer_name),
        (FreezeCause::Contradiction, None) => format!("{peer_name} contradicted it"),
        (FreezeCause::Peer, _) => format!("{peer_name} froze it first"),
        (FreezeCause::Suspended, _) => "its operators suspended it".to_owned(),
        (FreezeCause::Restored, _) => "it was restored or overridden".to_owned(),
        (FreezeCause::PastLimit, _) => {
            format!(
                "the statement of {peer_name} would have moved more cash than the repair allowed, or the venue had no price for part of it"
            )
        }
    };
    format!("{name} froze the link, because {why}.")
}

fn two_histories(wire::Conflict { accepted, refused }: &wire::Conflict, peer: &str) -> String {
    let has_signed = |it: &_| refused.attestations.iter().any(|other| other.replica == *it);
    let both = accepted.attestations.iter().map(|it| it.replica).filter(has_signed);
    format!(
        "{peer} signed two histories, at blocks {} and {}. These replicas signed both: {}",
        accepted.checkpoint.block,
        refused.checkpoint.block,
        Vec::from_iter(both.map(|it| it.to_string())).join(", ")
    )
}

fn contradiction(evidence: &Certificate, name: &str, peer: &str) -> String {
    let signers = Vec::from_iter(evidence.attestations.iter().map(|it| it.replica.to_string()));
    let signed = match evidence.checkpoint.next_keys {
        Some(_) => format!("a handover that conflicts with what {name} has"),
        None => format!("that they had applied messages which {name} never sent"),
    };
    format!(
        "replicas {} of {peer} signed, at block {}, {signed}. Three link keys of one side may have \
         been stolen",
        signers.join(", "),
        evidence.checkpoint.block
    )
}

impl PlanRepair {
    pub async fn run(self, output: Output) -> Outcome {
        files::require_absent(&self.out)?;
        let (cards, ends) = (read_cards(&self.cards)?, self.link.ends().await?);
        let halves = repair::plan(&ends, &cards, self.cash_max).await?;
        let (at_stake, limit) = (repair::cash_at_stake(&ends).await?, self.cash_max);
        cluster::files::create_folder(&self.out)?;
        let mut text =
            format!("It would move at most ${at_stake} of cash, and may move ${limit}.\n");
        if at_stake > limit {
            text += "Past that limit the link freezes again, and needs ten more keys. To raise it, \
                     plan again with --cash-max.\n";
        }
        text += "\nEach party now signs and submits its half:";
        let mut paths = vec![];
        for (end, half) in ends.iter().zip(halves) {
            let name = end.ledger.name();
            let path = self.out.join(format!("{name}.json"));
            repair::write_half(&path, &end.ledger, &half)?;
            let path = path.display().to_string();
            text += &format!("\n  tidewater operator propose --ledger {name} … repair-link {path}");
            paths.push(path);
        }
        output.show(&json!({ "cash_at_stake": at_stake, "cash_max": limit, "files": paths }), text)
    }
}

impl Differences {
    pub async fn run(self, output: Output) -> Outcome {
        let client = self.link.deployment.connect()?;
        let ledger = ledger_named(client.deployment(), &self.link.ledger)?;
        let page = repair::last_statement(client.venue(), ledger).await?;
        let StatementPage { statement: Some(statement), differences } = &page else {
            return output.show(&page, "No repair of this link has ended.");
        };
        let mut text = summarise(statement);
        if !differences.is_empty() {
            text += &format!("\n\n{}", tabulate(&client, ledger, differences).await?);
        }
        if let Some(list) =
            shortfalls::describe(&client, &repair::shortfalls(client.venue()).await?)
        {
            text += &format!("\n\n{list}");
        }
        output.show(&page, text)
    }
}

fn summarise(statement: &Statement) -> String {
    let Statement { cash_moved, cash_max, .. } = statement;
    match (statement.applied, statement.agreed) {
        (false, _) if cash_moved <= cash_max => "The statement was not applied, because it differs in an \
             asset that the venue has not listed for this ledger, or has no sure price for. List the asset, \
             report or confirm its price, and repair the link again."
            .to_owned(),
        (false, _) => format!(
            "The statement was not applied: it would move ${cash_moved}, and the limit was \
             ${cash_max}. If these differences are true, repair the link again with a higher limit."
        ),
        (true, true) => {
            "The statement agreed with the venue's books, so nothing was corrected.".to_owned()
        }
        (true, false) => format!("The statement was applied, and moved ${cash_moved} of cash."),
    }
}

async fn tabulate(
    client: &Client,
    ledger: LedgerId,
    differences: &[Difference],
) -> Outcome<String> {
    let assets = client.venue().listings().await?.value.assets;
    let cells = |it: &Difference| {
        let account = if it.account == Key::FUND { "fund".into() } else { it.account.to_string() };
        let asset = assets.get(it.asset.index()).filter(|listed| listed.asset.ledger == ledger);
        let asset = asset.map_or_else(|| format!("asset {}", it.asset), |it| it.asset.name.clone());
        let subject = match it.subject {
            Subject::Claim { lien } if it.stated >= it.booked => format!("extension of {lien}"),
            Subject::Claim { lien } => format!("claim on {lien}"),
            Subject::Seized => "total seized".to_owned(),
            Subject::Paid => "total paid".to_owned(),
            Subject::Pool => "pool".to_owned(),
        };
        let [booked, stated] = [it.booked, it.stated].map(|amount| amount.to_string());
        [account, asset, subject, booked, stated, it.cash.to_string()]
    };
    let headings = ["ACCOUNT", "ASSET", "WHAT", "BOOKED", "STATED", "CASH"];
    Ok(table(headings, differences.iter().map(cells)))
}
