//! The options that name a gateway's JSON API, which is where histories are kept.

use std::path::PathBuf;
use std::time::Duration;

use api::Remote;
use cluster::Site;
use doctor::Finding;
use gateway::HistoryStatus;
use gateway::limits::SURVEY_TIME;
use tokio::sync::oneshot;

use crate::failure::{Failure, Outcome};
use crate::target::DeploymentFile;

#[derive(clap::Args)]
pub struct ApiAddress {
    /// A gateway that keeps history [default: the local cluster's]
    #[arg(long, env = "TIDEWATER_API", value_name = "URL")]
    api: Option<String>,
    /// Trust this PEM certificate for it, instead of the public authorities
    #[arg(long, value_name = "FILE")]
    api_ca: Option<PathBuf>,
}

impl ApiAddress {
    pub fn connect(&self, deployment: &DeploymentFile) -> Outcome<Remote> {
        let why = "there is no local cluster here; name a gateway with --api URL";
        self.find(deployment)?.ok_or_else(|| Failure::bad_input("no_gateway", why))
    }

    fn find(&self, deployment: &DeploymentFile) -> Outcome<Option<Remote>> {
        let local = || {
            let site = Site::open(deployment.path.parent()?).ok()?;
            Some(format!("http://{}", site.gateway().ok()?.http))
        };
        let url = self.api.clone().or_else(local);
        Ok(url.map(|url| Remote::new(&url, self.api_ca.as_deref())).transpose()?)
    }

    /// With no gateway named or local, there are none.
    pub async fn histories(
        &self,
        deployment: &DeploymentFile,
        wait: Duration,
    ) -> Outcome<Histories> {
        let Some(remote) = self.find(deployment)? else { return Ok(Histories(Ok(vec![]))) };
        // A task that blocks would keep the process from ending while the gateway is silent.
        let (sender, answer) = oneshot::channel();
        std::thread::spawn(move || sender.send(remote.history()));
        // The gateway may itself wait for a silent ledger before it answers.
        let cause = match tokio::time::timeout(wait + SURVEY_TIME, answer).await {
            Ok(Ok(Ok(all))) => return Ok(Histories(Ok(all.unwrap_or_default()))),
            Ok(Ok(Err(error))) => error.to_string(),
            _ => "it is silent".to_owned(),
        };
        Ok(Histories(Err(Finding::warning(
            "gateway_down",
            format!("the gateway cannot be read ({cause})"),
            "if it is down, start it before the replicas discard blocks that its history lacks. If \
             it runs, give --api the name on its certificate, and --api-ca a self-signed one",
        ))))
    }
}

/// A gateway's histories, or why they cannot be read.
pub struct Histories(Result<Vec<HistoryStatus>, Finding>);

impl Histories {
    pub fn findings(self, is_stopped: impl Fn(wire::LedgerId) -> bool) -> Vec<Finding> {
        match self.0 {
            Ok(all) => all.iter().flat_map(|it| it.findings(&is_stopped)).collect(),
            Err(finding) => vec![finding],
        }
    }
}
