//! The options that say which deployment a command is for, and how to reach it.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use client::{Client, Endpoint, Options, Signer};
use cluster::Site;
use host::Host;
use wire::{Deployment, LedgerId, Span};

use crate::failure::{DEPLOYMENT, Failure, Outcome};

/// A person is waiting, so commands give up sooner than the library does.
pub const DEADLINE: Span = Span::seconds(10);
pub const PATIENCE: Duration = Duration::from_secs(12);
/// An outside signer may need a person's approval, so it gets nearly all that a ledger allows.
const OUTSIDE_DEADLINE: Span = Span::seconds(50);

#[derive(clap::Args)]
pub struct DeploymentFile {
    /// The public deployment file
    #[arg(long = "deployment", value_name = "FILE", display_order = 800)]
    #[arg(env = "TIDEWATER_DEPLOYMENT", default_value = "tidewater-data/deployment.toml")]
    pub path: PathBuf,
}

#[derive(clap::Args)]
pub struct Target {
    #[command(flatten)]
    pub deployment: DeploymentFile,
    /// Go through a gateway's binary stream. Off loopback, its key is needed too
    #[arg(long, env = "TIDEWATER_GATEWAY", value_name = "[KEY@]HOST:PORT", display_order = 801)]
    pub gateway: Option<Endpoint>,
    /// Through a gateway: sign nothing if a ledger's clock is said to be further ahead of this one
    #[arg(long, env = "TIDEWATER_CLOCK_SKEW_MAX", value_name = "DURATION", display_order = 802)]
    #[arg(default_value_t = Options::default().clock_skew_max)]
    clock_skew_max: Span,
    /// Through a gateway: take its word for results and reads
    // See `Options::trusts_gateway` for what it gains, and why it is off.
    #[arg(long, display_order = 803)]
    trusts_gateway: bool,
}

impl DeploymentFile {
    /// Where a local cluster would keep its keys.
    pub fn folder(&self) -> &Path {
        self.path.parent().unwrap_or(Path::new("."))
    }

    /// Reads keys that only a local cluster keeps beside its deployment file.
    pub fn local_secret<T>(&self, read: impl FnOnce(Site) -> cluster::Result<T>) -> Outcome<T> {
        Site::open(self.folder()).and_then(read).map_err(|error| {
            Failure::new("not_local", format!("this works only on a local cluster: {error}"))
        })
    }

    pub fn read(&self) -> Outcome<Deployment> {
        if !self.path.exists() {
            let path = self.path.display();
            let advice = "start a cluster with `tidewater up`, or name its file with --deployment";
            return Err(Failure::bad_input(
                "no_deployment",
                format!("{path} does not exist; {advice}"),
            ));
        }
        let deployment = cluster::read_deployment(&self.path)?;
        DEPLOYMENT.get_or_init(|| deployment.clone());
        Ok(deployment)
    }

    /// A client that talks to the replicas themselves.
    pub fn connect(&self) -> Outcome<Client> {
        self.connect_with(DEADLINE, Options::default())
    }

    fn connect_with(&self, deadline: Span, options: Options) -> Outcome<Client> {
        let options = Options { deadline, patience: PATIENCE, ..options };
        Ok(Client::with_options(Host::real(), self.read()?, options))
    }
}

impl Target {
    pub fn connect(&self) -> Outcome<Client> {
        self.connect_with(Options::default())
    }

    pub fn connect_with(&self, options: Options) -> Outcome<Client> {
        self.connect_until(DEADLINE, options)
    }

    /// A client whose deadlines leave `signer` time to answer.
    pub fn connect_for(&self, signer: &dyn Signer) -> Outcome<Client> {
        let deadline = if signer.secret().is_some() { DEADLINE } else { OUTSIDE_DEADLINE };
        self.connect_until(deadline, Options::default())
    }

    fn connect_until(&self, deadline: Span, options: Options) -> Outcome<Client> {
        self.deployment.connect_with(
            deadline,
            Options {
                gateway: self.gateway.clone(),
                clock_skew_max: self.clock_skew_max,
                trusts_gateway: self.trusts_gateway || options.trusts_gateway,
                ..options
            },
        )
    }
}

pub fn ledger_named(deployment: &Deployment, name: &str) -> Outcome<LedgerId> {
    let names = deployment.ledgers.iter().map(|ledger| ledger.name.as_str());
    deployment.ledger_named(name).ok_or_else(|| unknown("unknown_ledger", "ledger", name, names))
}

/// Says that there is no such `kind` of thing, and what there is.
pub fn unknown<'a>(
    code: &'static str,
    kind: &str,
    name: &str,
    known: impl Iterator<Item = &'a str>,
) -> Failure {
    let known = known.collect::<Vec<_>>().join(", ");
    Failure::bad_input(code, format!("there is no {kind} {name:?}; choose from {known}"))
}

/// Parses `NAME=VALUE`.
pub fn named<T: FromStr<Err: Display>>(text: &str) -> Result<(String, T), String> {
    let (name, value) = text.split_once('=').ok_or("write a name, then = and a value")?;
    Ok((name.to_owned(), value.parse().map_err(|error: T::Err| error.to_string())?))
}

/// Fails if a name is given two values, since one of them would be ignored.
pub fn require_once_each<T>(values: &[(String, T)]) -> Outcome {
    let mut seen = std::collections::BTreeSet::new();
    match values.iter().find(|(name, _)| !seen.insert(name.to_ascii_lowercase())) {
        Some((name, _)) => Err(Failure::bad_input("invalid", format!("{name} is given twice"))),
        None => Ok(()),
    }
}
