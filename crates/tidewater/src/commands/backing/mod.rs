//! `tidewater backing`, with `export` and `verify`.

mod show;
mod vaults;

use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use backing::{Checked, Report, STATEMENT_BYTES_MAX, Statement, Verdict};
use certified::Fault;
use client::Options;
use host::Host;
use jiff::civil::Date;
use serde_json::json;
use wire::stream::Selection;
use wire::{Deployment, Key, Span, Stamp};

use self::vaults::{Vaults, ask_gates};
use super::vault::show::{describe, require_current, require_held};
use crate::api_address::ApiAddress;
use crate::failure::{Failure, Outcome};
use crate::output::{Output, print_aside};
use crate::target::{DeploymentFile, Target};

/// Prove that the venue's credit is backed by liens, and that its winners can be paid
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
#[command(after_help = "\
It exits with 3 if credit is not backed, a vault is short or the evidence is forged, and with 1 if a ledger cannot be
compared or winners are owed more than there is.

Example:
  tidewater backing
  tidewater backing --full --vault vault.toml --node http://127.0.0.1:8545
  tidewater backing export today.backing --full
  tidewater backing verify today.backing --deployment deployment.toml")]
pub struct Backing {
    #[command(subcommand)]
    action: Option<Action>,
    #[command(flatten)]
    scope: Scope,
    #[command(flatten)]
    vaults: Vaults,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Action {
    Export(Export),
    Verify(Verify),
}

#[derive(clap::Args)]
struct Scope {
    /// Compare every claim with its lien, and add up every account. Otherwise only totals are compared
    #[arg(long)]
    full: bool,
    /// Compare only this account's claims with their liens
    #[arg(long, value_name = "KEY", conflicts_with = "full")]
    account: Option<Key>,
    /// Refuse a proof that is older than this by this machine's clock
    #[arg(long, env = "TIDEWATER_PROOF_AGE_MAX", value_name = "DURATION")]
    #[arg(default_value_t = Options::default().proof_age_max)]
    proof_age_max: Span,
}

/// Save a statement, which anyone can verify with only the deployment file
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidewater backing export mine.backing --account KEY
  tidewater backing export january.backing --day 2027-01-31")]
struct Export {
    /// The file to write, which must not exist yet
    file: PathBuf,
    #[command(flatten)]
    scope: Scope,
    /// Fetch the full statement that a gateway's history kept at the end of this day, in UTC
    #[arg(long, value_name = "DATE", conflicts_with = "account")]
    day: Option<Date>,
    #[command(flatten)]
    api: ApiAddress,
    #[command(flatten)]
    target: Target,
}

/// Check a saved statement offline
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater backing verify today.backing --age-max 1h")]
struct Verify {
    file: PathBuf,
    /// Refuse a statement that is older than this
    #[arg(long, value_name = "DURATION")]
    age_max: Option<Span>,
    #[command(flatten)]
    vaults: Vaults,
    #[command(flatten)]
    deployment: DeploymentFile,
}

impl Backing {
    pub async fn run(self, output: Output) -> Outcome {
        match self.action {
            None => {
                let Checked { statement, report, .. } = self.scope.check(&self.target).await?;
                let deployment = self.target.deployment.read()?;
                let vaults = self.vaults.compare(&statement, &deployment);
                let current = vaults.iter().flatten().try_for_each(require_current);
                let gates = ask_gates(&self.target.connect()?, &statement, &report).await;
                conclude(&report, vaults, gates.and(current), &deployment, output)
            }
            Some(Action::Export(export)) => export.run(output).await,
            Some(Action::Verify(verify)) => verify.run(output),
        }
    }
}

impl Scope {
    async fn check(&self, target: &Target) -> Outcome<Checked> {
        let all = if self.full { Selection::All } else { Selection::None };
        let records = self.account.map_or(all, Selection::Owner);
        let options = Options {
            proof_age_max: self.proof_age_max,
            key_memory: Arc::new(crate::seen_keys::OnDisk),
            ..Options::default()
        };
        let client = target.connect_with(options)?.followers();
        let checked =
            backing::check_evidence(&client, records).await?.map_err(|fault| match fault {
                Fault::NoQuorum(_) | Fault::WrongRoot | Fault::WrongMessages(_) => {
                    not_genuine(fault)
                }
                // An old deployment file or a wrong clock can cause these.
                _ => client.venue().unproven(fault).into(),
            })?;
        checked
            .omissions
            .iter()
            .for_each(|why| print_aside(format_args!("note: this leaves out {why}")));
        Ok(checked)
    }
}

impl Export {
    async fn run(self, output: Output) -> Outcome {
        if self.file.exists() {
            return Err(Failure::bad_input(
                "exists",
                format!("{} exists already", self.file.display()),
            ));
        }
        let (bytes, report) = match self.day {
            Some(day) => self.fetch(day)?,
            None => self
                .scope
                .check(&self.target)
                .await
                .map(|it| (it.statement.to_bytes(), it.offline))?,
        };
        cluster::files::write_new(&self.file, &bytes, 0o644)
            .map_err(|it| unusable(&self.file, it))?;
        print_aside(format_args!("Saved {} bytes in {}.", bytes.len(), self.file.display()));
        conclude(&report, Ok(vec![]), Ok(()), &self.target.deployment.read()?, output)
    }

    fn fetch(&self, day: Date) -> Outcome<(Vec<u8>, Report)> {
        let deployment = &self.target.deployment;
        let file = self.api.connect(deployment)?.reader(&format!("/v1/backing/days/{day}"))?;
        let bytes = read_bounded(file)?;
        let report = verify(&bytes, &deployment.read()?)?.1;
        // The gateway chose the statement, and could give any day's.
        let next = day.tomorrow().map(|it| it.to_string()).unwrap_or_default();
        if !report.as_of.to_string().starts_with(&next) || report.form != backing::Form::Full {
            let why = format!("the gateway gave another statement than that of {day}");
            return Err(Failure::promise_broken(why));
        }
        Ok((bytes, report))
    }
}

impl Verify {
    fn run(self, output: Output) -> Outcome {
        let bytes = std::fs::File::open(&self.file).and_then(read_bounded);
        let bytes = bytes.map_err(|why| unusable(&self.file, why))?;
        let (deployment, began) = (self.deployment.read()?, Instant::now());
        let (statement, report) = verify(&bytes, &deployment)?;
        let milliseconds = began.elapsed().as_secs_f64() * 1e3;
        print_aside(format_args!("Checked {} bytes in {milliseconds:.2} ms.", bytes.len()));
        if let Some(limit) = self.age_max {
            let too_old =
                |why| Failure::new("too_old", format!("the statement is genuine, but {why}"));
            certified::require_recent(report.as_of, now(), limit).map_err(too_old)?;
        }
        conclude(&report, self.vaults.compare(&statement, &deployment), Ok(()), &deployment, output)
    }
}

fn now() -> Stamp {
    Stamp(Host::real().clock.wall_micros())
}

fn unusable(file: &Path, why: std::io::Error) -> Failure {
    Failure::bad_input("io", format!("{}: {why}", file.display()))
}

fn read_bounded(source: impl Read) -> std::io::Result<Vec<u8>> {
    let mut bytes = vec![];
    match source.take(STATEMENT_BYTES_MAX + 1).read_to_end(&mut bytes)? as u64 {
        ..=STATEMENT_BYTES_MAX => Ok(bytes),
        _ => Err(std::io::Error::other("it is larger than a statement's limit of 2 GiB")),
    }
}

fn verify(bytes: &[u8], deployment: &Deployment) -> Outcome<(Statement, Report)> {
    match Statement::from_bytes(bytes) {
        Err(why) if !Statement::is_format_of(bytes) => Err(Failure::bad_input("malformed", why)),
        read => read
            .and_then(|it| it.verify(deployment).map(|report| (it, report)))
            .map_err(not_genuine),
    }
}

fn not_genuine(why: Fault) -> Failure {
    Failure {
        code: "not_genuine",
        ..Failure::promise_broken(format_args!("the statement is not genuine: {why}"))
    }
}

/// Prints the report, and fails unless all is backed.
fn conclude(
    report: &Report,
    vaults: Outcome<Vec<vault::Backing>>,
    gates: Outcome,
    deployment: &Deployment,
    output: Output,
) -> Outcome {
    let age = Span::millis(now().since(report.as_of).0 / 1_000);
    let mut data = json!(report);
    data["age_ms"] = json!(age.0 / 1_000);
    let names = deployment.names();
    let held = vaults.iter().flatten().try_for_each(|it| require_held(&names, it));
    let reserves = held.and(gates);
    let is_short = reserves.as_ref().is_err_and(|it| it.code == "reserve_short");
    // Liens back nothing unless their units are backed in turn.
    let mut headline = show::headline(report);
    if is_short && report.verdict != Verdict::Unbacked {
        headline = "NOT BACKED: a reserve holds less than its ledger owes.";
        data["verdict"] = json!(Verdict::Unbacked);
    } else if report.verdict == Verdict::Backed && (reserves.is_err() || vaults.is_err()) {
        headline = "Unproven: the liens are there, but a reserve could not be compared.";
        data["verdict"] = json!(Verdict::Unproven);
    }
    let mut text = show::report(report, headline, age);
    if let Ok(vaults @ [_, ..]) = vaults.as_deref() {
        data["vaults"] = json!(vaults);
        vaults.iter().for_each(|it| text += &format!("\n\n{}", describe(&names, it)));
    }
    output.show(&data, text)?;
    match report.verdict {
        _ if is_short => reserves,
        Verdict::Backed => vaults.and(reserves),
        Verdict::Deficit => {
            Err(Failure::new("deficit", "winners are owed more than can be collected"))
        }
        Verdict::Unproven => Err(Failure::new("unproven", "a ledger could not be compared")),
        Verdict::Unbacked => Err(Failure {
            code: "unbacked",
            ..Failure::promise_broken("the venue counts on collateral that is not there")
        }),
    }
}
