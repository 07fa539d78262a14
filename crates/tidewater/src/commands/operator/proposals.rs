//! An operator command's way from its first signature to its ledger.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use client::Signer;
use cluster::keys;
use operations::proposal::Proposal;
use operations::{files, reopening};
use serde_json::json;
use wire::{Deployment, Key, Operation, QUORUM, Refusal, Span};

use super::OwnLedger;
use super::changes::Change;
use super::review::Review;
use crate::failure::Outcome;
use crate::output::Output;
use crate::signer_program::SignerProgram;
use crate::target::{DeploymentFile, Target};

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct OperatorKey {
    /// Your operator key
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// A program that signs in place of a key file, such as one for an HSM (docs/signers.md)
    #[arg(long, value_name = "PROGRAM")]
    signer: Option<PathBuf>,
}

impl OperatorKey {
    fn read(&self) -> Outcome<Arc<dyn Signer>> {
        Ok(match (&self.key, &self.signer) {
            (Some(file), _) => Arc::new(keys::read(file)?),
            (_, Some(program)) => Arc::new(SignerProgram::open(program)?),
            _ => unreachable!("clap requires one of them"),
        })
    }
}

/// Draw up a change, sign it first, and write it to a file for two more operators
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidewater operator propose --ledger tidewater --key ann.key --out doge.json list-market DOGE")]
pub struct Propose {
    #[command(flatten)]
    ledger: OwnLedger,
    #[command(flatten)]
    key: OperatorKey,
    /// Where to write the proposal
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// How long it can be submitted, up to 7days
    #[arg(long, value_name = "DURATION", default_value = "24h")]
    life: Span,
    #[command(subcommand)]
    change: Change,
}

/// Print a proposal, and who has signed it. It needs no network
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater operator show doge.json")]
pub struct Show {
    /// The proposal's file
    proposal: PathBuf,
    #[command(flatten)]
    deployment: DeploymentFile,
}

/// Print a proposal with the values that it replaces, and whom it would put in breach
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater operator review doge.json")]
pub struct ReviewFile {
    #[command(flatten)]
    file: Show,
}

/// Add your signature to a proposal's file. It needs no network
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater operator sign doge.json --key bob.key")]
pub struct Sign {
    #[command(flatten)]
    file: Show,
    #[command(flatten)]
    key: OperatorKey,
}

/// Run a proposal that three operators have signed. Anyone may, and twice is the same as once
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidewater operator submit doge.json
  tidewater operator submit doge-bob.json doge-cyd.json    # copies that were signed separately")]
pub struct Submit {
    /// The proposal's file
    proposal: PathBuf,
    /// Other copies of it, whose signatures are added
    copies: Vec<PathBuf>,
    #[command(flatten)]
    target: Target,
}

impl Propose {
    pub async fn run(self, output: Output) -> Outcome {
        files::require_absent(&self.out)?;
        let key = self.key.read()?;
        let (client, ledger) = self.ledger.open()?;
        let operation = self.change.clone().operation(&client, &ledger).await?;
        let proposal = Proposal::draft(&ledger, operation, self.life, &key).await?;
        // A change that ran between those two readings would be in the basis, and yet be undone.
        if self.change.operation(&client, &ledger).await? != *proposal.operation() {
            return Err(Refusal::ProposalOutdated.into());
        }
        files::create(&self.out, &files::to_json(proposal.signed()))?;
        let review = Review::of(&client, &ledger, &proposal).await;
        show(&proposal, &self.out, client.deployment(), Some(review), output)
    }
}

impl Show {
    pub fn run(self, output: Output) -> Outcome {
        let deployment = self.deployment.read()?;
        show(
            &Proposal::read(&self.proposal, &deployment)?,
            &self.proposal,
            &deployment,
            None,
            output,
        )
    }
}

impl ReviewFile {
    pub async fn run(self, output: Output) -> Outcome {
        let (path, client) = (&self.file.proposal, self.file.deployment.connect()?);
        let proposal = Proposal::read(path, client.deployment())?;
        let ledger = client.ledger(proposal.signed().command.ledger)?;
        let review = Review::of(&client, ledger, &proposal).await;
        show(&proposal, path, client.deployment(), Some(review), output)
    }
}

impl Sign {
    pub async fn run(self, output: Output) -> Outcome {
        let (path, deployment) = (&self.file.proposal, self.file.deployment.read()?);
        let mut proposal = Proposal::read(path, &deployment)?;
        proposal.sign(&self.key.read()?).await?;
        files::replace(path, &files::to_json(proposal.signed()))?;
        show(&proposal, path, &deployment, None, output)
    }
}

impl Submit {
    pub async fn run(self, output: Output) -> Outcome {
        let client = self.target.connect()?;
        let mut proposal = Proposal::read(&self.proposal, client.deployment())?;
        for copy in &self.copies {
            proposal.merge(&Proposal::read(copy, client.deployment())?)?;
        }
        let ledger = client.ledger(proposal.signed().command.ledger)?;
        // A half of another link's repair may have run while this one was being signed.
        if let Operation::RepairLink { repair: half } = proposal.operation() {
            operations::repair::require_epoch_free(&client, ledger.id(), half).await?;
            reopening::require_recovered(ledger).await?;
            if ledger.id() == wire::LedgerId::VENUE {
                let venue = ledger.overview().await?.value;
                operations::repair::require_no_epoch_taken(&client, &venue, half).await?;
            }
        }
        match proposal.operation() {
            Operation::RepairLink { .. } | Operation::SuspendLink { .. } => {
                reopening::require_activated(ledger).await?;
            }
            Operation::Reopen { abandoned, .. } => {
                reopening::require_repaired(&client, ledger, abandoned).await?;
                if let Some(left) = reopening::time_left(ledger).await? {
                    let seconds = left.0.div_ceil(Span::seconds(1).0);
                    eprintln!(
                        "Waiting {seconds} s for commands from before the restore to expire."
                    );
                    reopening::wait_for_old_deadlines(ledger).await?;
                    reopening::require_repaired(&client, ledger, abandoned).await?;
                }
            }
            _ => {}
        }
        let (name, block) = (ledger.name(), proposal.submit(ledger).await?);
        output.show(
            &json!({ "ledger": name, "block": block }),
            format!("{name} ran it in block {block}."),
        )
    }
}

/// Prints everything that a signature on `proposal` stands for.
fn show(
    proposal: &Proposal,
    path: &Path,
    deployment: &Deployment,
    review: Option<Review>,
    output: Output,
) -> Outcome {
    let command = &proposal.signed().command;
    let (ledger, signers) = (&deployment.ledger(command.ledger)?.name, proposal.signers());
    let until = format!("{:.0}", command.deadline);
    let operators = review.as_ref().and_then(|it| it.operators);
    let is_operator = |key: &&Key| operators.is_none_or(|it| it.0.contains(key));
    let mut next = match QUORUM.saturating_sub(signers.iter().filter(is_operator).count()) {
        0 => format!("Run it with `tidewater operator submit {}`.", path.display()),
        1 => "It needs one more signature.".to_owned(),
        more => format!("It needs {more} more signatures."),
    };
    let names: String = signers
        .iter()
        .map(|key| {
            format!("  {key}{}\n", if is_operator(&key) { "" } else { ", who is not an operator" })
        })
        .collect();
    let operation = proposal.operation();
    if let Operation::SetOperators { operators } = operation
        && operators.0.iter().any(|key| !signers.contains(key))
    {
        next = "It needs three of the present operators, and every new one, to sign.".to_owned();
    }
    if review.as_ref().is_some_and(|it| it.is_refused) {
        next = "Propose it again if it is still wanted.".to_owned();
    }
    let text = format!(
        "For {ledger}, until {until}:\n{}\n{}Signed by:\n{names}{next}",
        files::to_json(operation),
        review.as_ref().map(Review::text).unwrap_or_default(),
    );
    let data = json!({ "ledger": ledger, "until": until, "operation": operation, "signers": signers, "review": review });
    output.show(&data, text)
}
