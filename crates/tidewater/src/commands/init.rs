//! `tidewater init`: the steps of founding a deployment among separate parties.

use std::path::{Path, PathBuf};

use cluster::keys;
use operations::founding::{self, Charter, VenueCharter};
use operations::{Card, files};
use serde_json::json;
use wire::*;

use super::operator::read_cards;
use crate::failure::Outcome;
use crate::output::Output;
use crate::target::DeploymentFile;

/// Set up a real deployment, whose parties exchange only public keys and addresses
#[derive(clap::Args)]
#[command(after_help = "\
docs/deployment.md has the whole procedure. For a cluster on one machine, use `tidewater up`.

Example:
  tidewater init replica --keys keys --host a0.example.net --out a0.card")]
pub struct Init {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// On a replica's machine: make its keys, and write its public card
    #[command(after_help = "\
Example:
  tidewater init replica --keys keys --host a0.example.net --out a0.card")]
    Replica {
        /// The folder for its secret keys
        #[arg(long, value_name = "DIR")]
        keys: PathBuf,
        /// The name or address at which everyone reaches it
        #[arg(long)]
        host: String,
        /// The port for its peers. The next is for clients, and the one after for metrics
        #[arg(long, default_value_t = 7100)]
        port: u16,
        /// Where to write its card
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// On an observer's or a feed server's machine: make its key, and write its public card
    #[command(after_help = "\
Example:
  tidewater init server --keys keys --host o0.example.net --out observer-0.card")]
    Server {
        /// The folder for its secret key
        #[arg(long, value_name = "DIR")]
        keys: PathBuf,
        /// The name or address at which everyone reaches it
        #[arg(long)]
        host: String,
        /// The port for its clients. The next is for metrics
        #[arg(long, default_value_t = 7111)]
        port: u16,
        /// Where to write its card
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Write the charter of a collateral ledger. One that joins after the founding names no assets
    #[command(after_help = "\
Example:
  tidewater init ledger saltmarsh a?.card --operators $OPERATORS --stable SALT --issuer $ISSUER --out saltmarsh.toml")]
    Ledger {
        #[command(flatten)]
        party: Party,
        /// A stablecoin that it holds
        #[arg(long, value_name = "NAME", requires = "issuer")]
        stable: Vec<String>,
        /// A volatile asset that it holds
        #[arg(long, value_name = "NAME", requires = "issuer")]
        volatile: Vec<String>,
        /// The public key that may mint its assets
        #[arg(long, value_name = "KEY")]
        issuer: Option<Key>,
    },
    /// Write the charter of the venue
    #[command(after_help = "\
Example:
  tidewater init venue tidewater v?.card --operators $OPERATORS --reporters $REPORTERS --markets BTC,ETH --out venue.toml")]
    Venue {
        #[command(flatten)]
        party: Party,
        /// The public keys that report prices
        #[arg(long, value_name = "KEY,…", value_delimiter = ',', required = true)]
        reporters: Vec<Key>,
        /// Markets to list on the usual terms
        #[arg(long, value_name = "NAME,…", value_delimiter = ',')]
        markets: Vec<String>,
    },
    /// Join every party's charter into the deployment file
    #[command(after_help = "\
Example:
  tidewater init deployment venue.toml saltmarsh.toml ferrow.toml --out deployment.toml")]
    Deployment {
        /// The venue's charter, and each collateral ledger's
        #[arg(required = true)]
        charters: Vec<PathBuf>,
        /// Where to write the deployment
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Print a deployment file's fingerprint, with which a client can fetch it from any gateway
    #[command(after_help = "Example:\n  tidewater init fingerprint --deployment deployment.toml")]
    Fingerprint {
        #[command(flatten)]
        deployment: DeploymentFile,
    },
    /// Check that the deployment is made of these charters, and print its fingerprint
    #[command(after_help = "\
Example:
  tidewater init check tidewater.toml saltmarsh.toml --deployment deployment.toml")]
    Check {
        /// Your own copies of every party's charter, as that party sent it
        #[arg(required = true)]
        charters: Vec<PathBuf>,
        #[command(flatten)]
        deployment: DeploymentFile,
    },
}

#[derive(clap::Args)]
struct Party {
    /// The ledger's name
    name: String,
    /// The cards of its five replicas, for seats 0 to 4
    #[arg(required = true)]
    cards: Vec<PathBuf>,
    /// The public keys of its five operators
    #[arg(long, value_name = "KEY,…", value_delimiter = ',', required = true)]
    operators: Vec<Key>,
    /// Where to write the charter
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

impl Init {
    pub async fn run(self, output: Output) -> Outcome {
        match self.step {
            Step::Replica { keys, host, port, out } => {
                let folder = keys::Folder(keys);
                let card = Card::for_new_replica(&folder, &host, port, &out)?;
                let (keys, out) = (folder.0.display(), out.display());
                output.show(&card, format!("The secret keys stay in {keys}. Share {out}."))
            }
            Step::Server { keys, host, port, out } => {
                let folder = keys::Folder(keys);
                let card = operations::servers::make_card(&folder, &host, port, &out)?;
                let (keys, out) = (folder.0.display(), out.display());
                output.show(&card, format!("The secret key stays in {keys}. Share {out}."))
            }
            Step::Ledger { party, issuer: None, .. } => party.write(None, vec![], output),
            Step::Ledger { party, stable, volatile, issuer: Some(issuer) } => {
                let (id, ledger) = (AssetId(0), LedgerId(1));
                let stable = stable.iter().map(|name| Asset::stable(id, name, ledger, issuer));
                let volatile =
                    volatile.iter().map(|name| Asset::volatile(id, name, ledger, issuer));
                party.write(None, stable.chain(volatile).collect(), output)
            }
            Step::Venue { party, reporters, markets } => {
                let markets =
                    (0..).zip(&markets).map(|(id, it)| Market::standard(MarketId(id), it));
                let venue = VenueCharter {
                    overtime: None,
                    protocol: Protocol::default(),
                    terms: VenueTerms { reporters, ..VenueTerms::default() },
                    markets: markets.collect(),
                };
                party.write(Some(venue), vec![], output)
            }
            Step::Deployment { charters, out } => {
                let charters = charters.iter().map(|path| files::read_toml(path));
                let id = DeploymentId(host::Random::from_system().bytes());
                let deployment = founding::join(id, charters.collect::<Result<_, _>>()?)?;
                files::create(&out, &deployment.to_toml())?;
                show_fingerprint(&deployment, &out, "Send it to every party.", output)
            }
            Step::Fingerprint { deployment: file } => {
                let deployment = file.read()?;
                output.show(&fingerprint_data(&deployment), founding::fingerprint(&deployment))
            }
            Step::Check { charters, deployment: file } => {
                let deployment = file.read()?;
                let charters = charters.iter().map(|path| files::read_toml(path));
                let charters: Vec<Charter> = charters.collect::<Result<_, _>>()?;
                founding::check(&deployment, &charters)?;
                let names: Vec<_> = charters.iter().map(|it| it.ledger.name.as_str()).collect();
                let next = format!(
                    "It carries each charter ({}). Found once every party reads out the same one.",
                    names.join(", "),
                );
                show_fingerprint(&deployment, &file.path, &next, output)
            }
        }
    }
}

impl Party {
    fn write(self, venue: Option<VenueCharter>, assets: Vec<Asset>, output: Output) -> Outcome {
        files::require_absent(&self.out)?;
        let ledger = founding::ledger(&self.name, &read_cards(&self.cards)?, self.operators)?;
        let charter = Charter { venue, ledger, assets };
        charter.check()?;
        files::create_toml(&self.out, &charter)?;
        let out = self.out.display();
        output.show(&charter, format!("Wrote {out}. Look over its terms, and then share it."))
    }
}

fn show_fingerprint(deployment: &Deployment, path: &Path, next: &str, output: Output) -> Outcome {
    let fingerprint = founding::fingerprint(deployment);
    let text = format!("The fingerprint of {} is\n{fingerprint}\n{next}", path.display());
    output.show(&fingerprint_data(deployment), text)
}

fn fingerprint_data(deployment: &Deployment) -> serde_json::Value {
    json!({ "deployment": deployment.id, "fingerprint": founding::fingerprint(deployment) })
}
