//! `tidewater saved`: a command's way through a file, from where it is drawn up to its signer and its ledger.
//!
//! The file is the command as JSON, and once signed it is the body of `POST /v1/commands`.

use std::io::Read;
use std::path::{Path, PathBuf};

use operations::files;
use serde_json::{Value, json};
use wire::stream::CALL_BYTES_MAX;
use wire::*;

use super::saved_actions::Wanted;
use super::{KeyFile, Signer};
use crate::failure::{Failure, Outcome};
use crate::output::Output;
use crate::target::{DeploymentFile, Target};

/// How far the clock of a machine that is kept offline may be behind its ledger's.
const CLOCK_LAG_MAX: Span = Span::hours(1);

/// Save a command to a file, have it signed elsewhere within a day, and submit it
#[derive(clap::Args)]
#[command(after_help = "\
docs/signers.md describes saved commands.

Example:
  tidewater saved new pay.json --by KEY transfer SALT 250 --to OTHER
  tidewater saved sign pay.json --signer ./pkcs11
  tidewater saved submit pay.json")]
pub struct Saved {
    #[command(subcommand)]
    task: Task,
}

#[derive(clap::Subcommand)]
enum Task {
    /// Draw up a command, and write it to a file. With --by, it needs no secret
    #[command(
        after_help = "Example:\n  tidewater saved new pay.json --by KEY transfer SALT 250 --to OTHER"
    )]
    New(Box<New>),
    /// Say in words what a signature on it would stand for. It needs no network
    #[command(after_help = "Example:\n  tidewater saved show pay.json")]
    Show {
        /// The command's file, or the very bytes that a signer is given; - is standard input
        file: PathBuf,
        #[command(flatten)]
        deployment: DeploymentFile,
    },
    /// Add the signature to its file. It needs no network
    #[command(after_help = "Example:\n  tidewater saved sign pay.json --signer ./pkcs11")]
    Sign {
        /// The command's file
        file: PathBuf,
        #[command(flatten)]
        key: KeyFile,
        #[command(flatten)]
        deployment: DeploymentFile,
    },
    /// Run a signed command. Anyone may, and twice is the same as once
    #[command(after_help = "Example:\n  tidewater saved submit pay.json")]
    Submit {
        /// The command's file
        file: PathBuf,
        #[command(flatten)]
        target: Target,
    },
}

#[derive(clap::Args)]
struct New {
    /// Where to write the command
    file: PathBuf,
    /// The public key that will sign it [default: that of --key or --signer]
    #[arg(long, value_name = "KEY")]
    by: Option<Key>,
    /// How long it can be submitted, up to 24h
    #[arg(long, value_name = "DURATION", default_value = "24h")]
    expires_in: Span,
    /// Take the request id and deadline of this saved command, so that only one of the two can run
    #[arg(long, value_name = "FILE", conflicts_with = "expires_in")]
    instead_of: Option<PathBuf>,
    #[command(flatten)]
    signer: Signer,
    #[command(subcommand)]
    wanted: Wanted,
}

impl Saved {
    pub async fn run(self, output: Output) -> Outcome {
        match self.task {
            Task::New(task) => task.run(output).await,
            Task::Show { file, deployment } => {
                let deployment = deployment.read()?;
                let (command, signature) = read(&file, &deployment)?;
                show(&command, signature.is_some(), &deployment, output)
            }
            Task::Sign { file, key, deployment } => {
                let deployment = deployment.read()?;
                if file == Path::new("-") {
                    return Err(bad(&file, "the signature is added to a file, so name one"));
                }
                let (command, _) = read_saved(&file, &deployment)?;
                // A ledger takes it in the day before its deadline, however long ago it was signed.
                let now = Stamp(host::Host::real().clock.wall_micros());
                if command.deadline > now.after(SAVED_DEADLINE_MAX).after(CLOCK_LAG_MAX) {
                    let until = command.deadline;
                    return Err(bad(
                        &file,
                        format_args!(
                            "it could run until {until:.0}, which is over a day away by this machine's clock"
                        ),
                    ));
                }
                let signed = client::sign_command(command, &key.read()?).await?;
                files::replace(&file, &files::to_json(&signed))?;
                show(&signed.command, true, &deployment, output)
            }
            Task::Submit { file, target } => submit(&file, &target, output).await,
        }
    }
}

impl New {
    async fn run(self, output: Output) -> Outcome {
        files::require_absent(&self.file)?;
        let signer = self.by.map_or_else(|| self.signer.key.file.public(), Ok)?;
        let account = self.signer.account_or_own(Some(signer))?;
        Refusal::unless(
            !signer.is_weak() && !signer.is_sub_account(),
            "nobody can sign for that key",
        )?;
        let client = self.signer.target.connect()?;
        let (action, ledger) = self.wanted.resolve(&client).await?;
        let action = match action {
            _ if account == signer => action,
            Action::Lock { asset, amount, life } => {
                Action::FundSubAccount { account, upkeep: Upkeep::Lock { asset, amount, life } }
            }
            Action::TopUp { lien, amount, life } => {
                Action::FundSubAccount { account, upkeep: Upkeep::TopUp { lien, amount, life } }
            }
            action => action.on_behalf_of(account),
        };
        let mut command = ledger.draft_saved(signer, action, self.expires_in).await?;
        if let Some(file) = &self.instead_of {
            let (other, _) = read_saved(file, client.deployment())?;
            if (other.signer, other.ledger) != (signer, command.ledger) {
                return Err(bad(file, "it has another signer or ledger, so both could run"));
            }
            command = Command { action: command.action, ..other };
        }
        files::create(&self.file, &files::to_json(&command))?;
        show(&command, false, client.deployment(), output)
    }
}

async fn submit(file: &Path, target: &Target, output: Output) -> Outcome {
    let client = target.connect()?;
    let (command, signature) = read_saved(file, client.deployment())?;
    let signature = signature.ok_or_else(|| bad(file, "it is not signed yet"))?;
    let ledger = client.ledger(command.ledger)?;
    let name = ledger.name();
    if is_closed_to(ledger, &command).await {
        let why = format!(
            "{name} is closed after a restore, so this was not sent; submit it once it is reopened"
        );
        return Err(Failure::new(Refusal::CLOSED.code(), why));
    }
    let receipt = match ledger.submit(Signed { command, signature, cosignatures: vec![] }).await {
        Err(ref error @ client::Error::Unknown { ref signed, .. })
            if ledger.was_restored_since(&signed.command).await == Ok(true) =>
        {
            let advice = "It can no longer run, but may have run before. Check the account before you save another";
            let message = format!("{name} has been restored since this was saved. {advice}");
            return Err(Failure::unknown(error.code(), message));
        }
        receipt => receipt?,
    };
    let refused = |refusal: Refusal| {
        let cause = refusal.to_string();
        let cause = cause.trim_end_matches("; try again");
        Failure::new(
            refusal.code(),
            format_args!(
                "{cause}. That is final for this file, so save a new command if it is still wanted"
            ),
        )
    };
    let (block, done) = (receipt.block, receipt.outcome.map_err(refused)?);
    let made = match &done {
        Done::Redeemed { id, .. } => format!(" It is redemption {id}."),
        Done::Lien { lien } => format!(" The lien is {}.", lien.id),
        Done::Released { amount, .. } => format!(" It released {amount}."),
        _ => String::new(),
    };
    let data = json!({ "ledger": name, "block": block, "done": done });
    output.show(&data, format!("{name} ran it in block {block}.{made}"))
}

/// A closed ledger's refusal would be final, and so would waste the signature.
async fn is_closed_to(ledger: &client::Ledger, command: &Command) -> bool {
    let is_undecided = async || {
        let asked = Query::Outcome { command: command.id() };
        let outcome = ledger.query(asked, stream::Consistency::Linearizable).await;
        outcome.is_ok_and(|it| it.value == View::Outcome(None))
    };
    command.action.while_closed() == WhileClosed::Never
        && ledger.reopening().await.is_ok_and(|it| it.value.is_some())
        && ledger.was_restored_since(command).await == Ok(false)
        && is_undecided().await
}

fn bad(file: &Path, cause: impl std::fmt::Display) -> Failure {
    Failure::bad_input("invalid", format_args!("{}: {cause}", file.display()))
}

/// A command for `deployment`, and its signature if it has one. A wrong signature is refused.
fn read(file: &Path, deployment: &Deployment) -> Outcome<(Command, Option<Signature>)> {
    let source: Box<dyn Read> = match file.to_str() {
        Some("-") => Box::new(std::io::stdin()),
        _ => Box::new(std::fs::File::open(file).map_err(|it| bad(file, it))?),
    };
    let mut bytes = vec![];
    source.take(CALL_BYTES_MAX as u64).read_to_end(&mut bytes).map_err(|it| bad(file, it))?;
    let parse = || {
        let (command, signature): (Command, _) = match bytes.strip_prefix(b"tidewater/command/1\0")
        {
            Some(encoded) => (decode(encoded).map_err(Refusal::invalid)?, None),
            None if api::parse_exactly::<Value>(&bytes)?.get("command").is_some() => {
                let signed = Verified::check(api::parse_exactly(&bytes)?)?.into_signed();
                (signed.command, Some(signed.signature))
            }
            None => (api::parse_exactly(&bytes)?, None),
        };
        if command.deployment != deployment.id {
            return Err(Refusal::WrongDeployment);
        }
        Ok((command, signature))
    };
    parse().map_err(|it| bad(file, it))
}

/// The same, so that a key is never talked into signing a trade or an operators' command here.
fn read_saved(file: &Path, deployment: &Deployment) -> Outcome<(Command, Option<Signature>)> {
    let read = read(file, deployment)?;
    if read.0.is_saved() { Ok(read) } else { Err(bad(file, "it is no saved command")) }
}

fn show(command: &Command, is_signed: bool, deployment: &Deployment, output: Output) -> Outcome {
    let words = client::describe(command, &deployment.names())?;
    let text = format!("{words}\nIt is {}.", if is_signed { "signed" } else { "not signed" });
    output.show(&json!({ "words": words, "command": command, "signed": is_signed }), text)
}
