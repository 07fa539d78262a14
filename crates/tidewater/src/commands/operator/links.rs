//! Looking into a frozen link, and planning its repair.

use std::fs;
use std::path::PathBuf;

use operations::files;
use operations::repair::{self, End, LaneReport};
use serde_json::json;
use wire::Certificate;

use super::read_cards;
use crate::failure::Outcome;
use crate::output::{Output, table, word};
use crate::target::DeploymentFile;

/// Show what froze a link, and compare each lane's two ends
#[derive(clap::Args)]
#[command(after_help = "\
With --json it prints the signed checkpoint itself, which anyone can check against the peer's keys.

Example:
  tidewater operator evidence saltmarsh")]
pub struct Evidence {
    /// The collateral ledger whose link with the venue it is
    ledger: String,
    #[command(flatten)]
    deployment: DeploymentFile,
}

/// Work out both halves of a link's repair. It changes nothing, and either party can repeat it
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tidewater operator plan-repair saltmarsh *-new.card --out repair"
)]
pub struct PlanRepair {
    #[command(flatten)]
    link: Evidence,
    /// A card from `new-link-key` for each of the ten replicas
    #[arg(required = true)]
    cards: Vec<PathBuf>,
    /// A folder for the two halves, each named after its ledger
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

impl Evidence {
    async fn ends(&self) -> Outcome<[End; 2]> {
        let (client, home) = super::open(&self.deployment, &self.ledger)?;
        Ok(End::both(client.venue(), &home).await?)
    }

    pub async fn run(self, output: Output) -> Outcome {
        let [venue, home] = &self.ends().await?;
        let (mut paragraphs, mut frozen, mut lanes) = (vec![], vec![], vec![]);
        for (end, peer) in [(venue, &home.ledger), (home, &venue.ledger)] {
            lanes.extend(repair::compare(&end.ledger, peer).await?);
            let Some(wire::Freeze { evidence: Some(certificate), .. }) = &end.link.frozen else {
                continue;
            };
            let (by, keys) = (end.ledger.name(), end.link.peer_keys);
            paragraphs.push(describe(certificate, by, peer.name()));
            frozen.push(json!({ "by": by, "certificate": certificate, "peer_keys": keys }));
        }
        paragraphs.extend(frozen.is_empty().then(|| "The link is not frozen.".to_owned()));
        let headings = ["FROM", "TO", "LANE", "SENT", "ACKNOWLEDGED", "APPLIED", "VERDICT"];
        paragraphs.push(table(headings, lanes.iter().map(cells)));
        output.show(&json!({ "frozen": frozen, "lanes": lanes }), paragraphs.join("\n\n"))
    }
}

fn describe(
    Certificate { checkpoint, attestations }: &Certificate,
    by: &str,
    peer: &str,
) -> String {
    let signers: Vec<_> = attestations.iter().map(|it| it.replica.to_string()).collect();
    let cursors = checkpoint.cursors.iter().enumerate();
    let cursors: String = cursors
        .map(|(lane, head)| {
            format!("\n  lane {lane}: {} messages, with the root {}", head.size, head.root)
        })
        .collect();
    format!(
        "{by} froze the link. Replicas {} of {peer} signed, at block {}, that they had applied{cursors}\n\
         which is not what {by} sent. Either {by} was restored from a backup, or three keys of one \
         side were stolen.",
        signers.join(", "),
        checkpoint.block,
    )
}

fn cells(report: &LaneReport) -> [String; 7] {
    let LaneReport { from, to, lane, sent, acknowledged, applied, verdict } = report;
    let [sent, acknowledged, applied] = [sent, acknowledged, applied].map(u64::to_string);
    [from.clone(), to.clone(), lane.to_string(), sent, acknowledged, applied, word(verdict)]
}

impl PlanRepair {
    pub async fn run(self, output: Output) -> Outcome {
        files::require_absent(&self.out)?;
        let (cards, ends) = (read_cards(&self.cards)?, self.link.ends().await?);
        let halves = repair::plan(&ends, &cards).await?;
        fs::create_dir_all(&self.out).map_err(cluster::Error::io("create", &self.out))?;
        let (mut effects, mut paths, mut steps) = (vec![], vec![], vec![]);
        for (end, half) in ends.iter().zip(halves) {
            let name = end.ledger.name();
            let path = self.out.join(format!("{name}.json"));
            files::create(&path, &files::to_json(&half.repair))?;
            steps.push(format!(
                "  tidewater operator propose --ledger {name} … repair-link {}",
                path.display()
            ));
            paths.push(path.display().to_string());
            effects.extend(half.effects);
        }
        let summary = match effects.is_empty() {
            true => "Every lane is sound, so the repair only changes the keys".to_owned(),
            false => effects.join(".\n"),
        };
        let text = format!(
            "{summary}.\n\nEach party now signs and submits its half:\n{}",
            steps.join("\n")
        );
        output.show(&json!({ "effects": effects, "files": paths }), text)
    }
}
