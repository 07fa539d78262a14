//! `tidewater keeper run`. It keeps no state that matters, so it may be stopped at any time.

use std::collections::BTreeMap;

use client::Trader;
use tokio::time::sleep;
use wire::Key;

use super::alerts::Alerts;
use super::plan::Cover;
use super::renewals::Renewals;
use super::report::Report;
use super::top_ups::TopUps;
use crate::commands::trader::Signer;
use crate::failure::{Failure, Outcome};
use crate::output::Output;
use crate::service::until_stopped;

/// As the keeper: renew the owner's liens in time, and top up its margin from its free funds
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater keeper run OWNER --key keeper.key --below 2 --to 3")]
pub struct Run {
    /// The accounts that approved this key, such as a parent and its sub-accounts
    #[arg(value_name = "OWNER", required = true)]
    owners: Vec<Key>,
    #[command(flatten)]
    cover: Cover,
    /// Look once and exit. If anything needs the owner's attention the status is 1, or 4 after it has acted
    #[arg(long)]
    pub once: bool,
    /// Post margin calls, expiry warnings and the keeper's own warnings here, as JSON
    #[arg(long, value_name = "URL", env = "TIDEWATER_WEBHOOK", hide_env_values = true)]
    webhook: Option<String>,
    #[command(flatten)]
    signer: Signer,
}

impl Run {
    pub async fn run(self, output: Output) -> Outcome {
        if self.cover.to < self.cover.below {
            return Err(Failure::bad_input("invalid", "--to must be at least --below"));
        }
        let mut accounts = BTreeMap::new();
        for owner in &self.owners {
            let owner = self.signer.account_or_own(Some(*owner))?;
            let alerts = self.webhook.as_ref().map(|url| Alerts::start(url, owner)).transpose()?;
            accounts.insert(owner, alerts);
        }
        let keeper = self.signer.trader()?;
        let each = accounts
            .into_iter()
            .map(|(owner, alerts)| self.serve(keeper.clone().as_agent_of(owner), alerts, output));
        let all = async {
            let outcomes = futures::future::join_all(each).await;
            let has_acted = outcomes.iter().any(|(has_acted, _)| *has_acted);
            Failure::require_none(outcomes.into_iter().flat_map(|(_, troubles)| troubles))
                .map_err(|it| it.after(has_acted))
        };
        if self.once { all.await } else { until_stopped(all).await }
    }

    /// Keeps one account. Returns whether it acted, and what it could not put right.
    async fn serve(
        &self,
        trader: Trader,
        alerts: Option<Alerts>,
        output: Output,
    ) -> (bool, Vec<Failure>) {
        let report = Report::new(output, alerts, self.once);
        let top_ups = TopUps::new(&trader, self.cover, &report);
        let renewals = Renewals { trader: &trader, report: &report };
        if self.once {
            let unmet = top_ups.run(true).await;
            renewals.look().await;
            report.warn(unmet);
        } else {
            let renewing = async {
                loop {
                    sleep(renewals.look().await).await;
                }
            };
            tokio::join!(top_ups.run(false), renewing, report.follow(trader.client()));
        }
        report.finish().await
    }
}
