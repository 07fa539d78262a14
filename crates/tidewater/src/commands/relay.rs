//! `tidewater relay`.

use host::Host;
use wire::LedgerId;

use crate::failure::{Failure, Outcome};
use crate::output::Output;
use crate::rehearsal::DrillLine;
use crate::service::until_stopped;
use crate::target::{Target, ledger_named};

/// Carry proofs between ledgers. Anyone may: it needs no keys and keeps no state
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tidewater relay --deployment deployment.toml --ledger saltmarsh"
)]
pub struct Relay {
    /// Serve only this collateral ledger's link. May be repeated [default: every link]
    #[arg(long = "ledger", value_name = "NAME")]
    ledgers: Vec<String>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    drill: DrillLine,
}

impl Relay {
    pub async fn run(self, _: Output) -> Outcome {
        let mut config = relay::Config::new(self.target.deployment.read()?);
        config.gateway = self.target.gateway;
        let chosen = self.ledgers.iter().map(|name| ledger_named(&config.deployment, name));
        let chosen = chosen.collect::<Outcome<Vec<_>>>()?;
        if chosen.contains(&LedgerId::VENUE) {
            let why =
                "every link has the venue at one end; name the collateral ledger at the other";
            return Err(Failure::bad_input("invalid", why));
        }
        config.ledgers.retain(|ledger| chosen.is_empty() || chosen.contains(ledger));
        tracing::info!(links = config.ledgers.len(), "relaying");
        until_stopped(async {
            match self.drill.hooks(&config.deployment).await? {
                Some(hooks) => Ok(hooks.run_relay(Host::real(), config).await?),
                None => Ok(relay::run(Host::real(), config).await?),
            }
        })
        .await
    }
}
