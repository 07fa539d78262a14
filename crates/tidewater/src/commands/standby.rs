//! `tidewater standby`.

use std::path::PathBuf;
use std::sync::Arc;

use host::Host;
use replica::standby::{Config, run};
use wire::LedgerId;

use crate::arithmetic::require_overflow_checks;
use crate::failure::{Failure, Outcome};
use crate::output::Output;
use crate::service::until_stopped;
use crate::target::{DeploymentFile, ledger_named};

/// At another site: follow a ledger without voting, and keep a folder that can be restored
#[derive(clap::Args)]
#[command(after_help = "\
It needs no keys. `operator restore` and `operator backup` take its folder, running or stopped.

Example:
  tidewater standby --ledger saltmarsh --data standby --metrics 127.0.0.1:7102")]
pub struct Standby {
    /// The ledger to follow
    #[arg(long, value_name = "NAME")]
    ledger: String,
    /// The folder for its copy. It holds no secrets
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Serve Prometheus metrics here, over plain HTTP
    #[arg(long, value_name = "HOST:PORT")]
    metrics: Option<String>,
    #[command(flatten)]
    deployment: DeploymentFile,
}

impl Standby {
    pub async fn run(self, _: Output) -> Outcome {
        require_overflow_checks()?;
        let deployment = Arc::new(self.deployment.read()?);
        let ledger = ledger_named(&deployment, &self.ledger)?;
        let config = Config { deployment, ledger, folder: self.data, metrics: self.metrics };
        until_stopped(async {
            Err(Failure::from(match ledger {
                LedgerId::VENUE => run::<venues::Versioned>(Host::real(), config).await,
                _ => run::<collateral::Collateral>(Host::real(), config).await,
            }))
        })
        .await
    }
}
