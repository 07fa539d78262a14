//! `tidewater relay`.

use std::sync::Arc;
use std::time::Duration;

use client::{Client, LedgerStage, ListedLedger, list_ledgers};
use futures::future::{OptionFuture, join_all};
use host::Host;
use relay::{Carried, Config};
use serde_json::json;
use tokio::time::timeout;
use wire::LedgerId;

use crate::failure::{Failure, Outcome};
use crate::output::{Output, print_aside, table};
use crate::rehearsal::DrillLine;
use crate::service::until_stopped;
use crate::target::{Target, ledger_named};

/// Longer than an election.
const OVERVIEW_WAIT: Duration = Duration::from_secs(3);

/// Carry proofs between ledgers. Anyone may: it needs no keys and keeps no state
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tidewater relay --deployment deployment.toml --metrics 127.0.0.1:9400
  tidewater relay --once --ledger saltmarsh")]
pub struct Relay {
    /// Serve only this collateral ledger's link. May be repeated [default: every link]
    #[arg(long = "ledger", value_name = "NAME")]
    ledgers: Vec<String>,
    /// Deliver what is waiting and the replies to it, say what was carried, and exit
    #[arg(long)]
    pub once: bool,
    /// Serve Prometheus metrics here, over plain HTTP
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "once")]
    metrics: Option<String>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    drill: DrillLine,
}

impl Relay {
    pub async fn run(self, output: Output) -> Outcome {
        let client = self.target.connect()?;
        let mut config = Config::new(client.deployment().clone());
        config.gateway = self.target.gateway;
        let chosen = self.ledgers.iter().map(|name| ledger_named(&config.deployment, name));
        let chosen = chosen.collect::<Outcome<Vec<_>>>()?;
        if chosen.contains(&LedgerId::VENUE) {
            let why =
                "every link has the venue at one end; name the collateral ledger at the other";
            return Err(Failure::bad_input("invalid", why));
        }
        config.ledgers.retain(|ledger| chosen.is_empty() || chosen.contains(ledger));
        if self.once {
            if chosen.is_empty() {
                leave_out_unreachable(&client, &mut config.ledgers).await;
            }
            return once(&client, &config.ledgers, output).await;
        }
        let serving = self.metrics.map(|address| serve_metrics(address, client, &config));
        OptionFuture::from(serving).await.transpose()?;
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

async fn serve_metrics(address: String, client: Client, config: &Config) -> Outcome {
    let listener = Host::real().net.listen(&address).await;
    let listener = listener.map_err(|error| Failure::new("io", format!("{address}: {error}")))?;
    let shared =
        Arc::new((config.metrics.clone(), client.followers(), Vec::from_iter(config.routes())));
    tokio::spawn(replica::serve_metrics(listener, Default::default(), move || {
        let shared = shared.clone();
        async move { shared.0.render(&shared.1, &shared.2).await }
    }));
    Ok(())
}

/// Drops the retired ledgers that seem to be switched off from `homes`. Names those, and any that the
/// file lacks.
async fn leave_out_unreachable(client: &Client, homes: &mut Vec<LedgerId>) {
    let Ok(Ok(venue)) = timeout(OVERVIEW_WAIT, client.venue().overview()).await else { return };
    for ListedLedger { id, name, stage } in list_ledgers(client.deployment(), &venue.value, None) {
        let is_retired = venue.value.has_retired(id);
        match stage {
            LedgerStage::NotInFile => print_aside(format_args!(
                "warning: nothing is carried for {name}, which this deployment file lacks; run \
                 `tidewater operator refresh`"
            )),
            _ if is_retired
                && !answers_through_gateway(&client.ledgers()[id.index()]).await
                && client.seems_gone(id, &venue.value).await =>
            {
                print_aside(format_args!(
                    "note: this leaves out {name}, which is retired and was not reached"
                ));
                homes.retain(|home| *home != id)
            }
            _ => {}
        }
    }
}

async fn answers_through_gateway(home: &client::Ledger) -> bool {
    home.uses_gateway() && matches!(timeout(OVERVIEW_WAIT, home.overview()).await, Ok(Ok(_)))
}

/// A link that fails keeps no other from being carried.
async fn once(client: &Client, homes: &[LedgerId], output: Output) -> Outcome {
    let links = join_all(homes.iter().map(|home| relay::once(client, *home))).await;
    let has_delivered = links.iter().any(|it| it.has_delivered);
    let (carried, outcomes): (Vec<_>, Vec<_>) =
        links.into_iter().map(|it| (it.lanes, it.outcome)).unzip();
    let mut carried = carried.concat();
    carried.retain(|it| it.messages > 0 || it.handovers > 0);
    let name = |id: LedgerId| client.deployment().ledgers[id.index()].name.clone();
    let row = |&Carried { route, messages, handovers }: &Carried| {
        let [lane, messages, handovers] =
            [route.lane.into(), messages, handovers.into()].map(|it: u64| it.to_string());
        [name(route.source), name(route.destination), lane, messages, handovers]
    };
    let text = match carried.is_empty() {
        true if has_delivered => "Messages were delivered, and may not be committed.".to_owned(),
        true => "No messages were carried.".to_owned(),
        false => table(["FROM", "TO", "LANE", "MESSAGES", "KEY CHANGES"], carried.iter().map(row)),
    };
    let note = "Collateral backs new risk only while a relay keeps running.";
    output.show(&json!({ "carried": carried }), format_args!("{text}\n{note}"))?;
    homes.iter().zip(outcomes).try_for_each(|(home, outcome)| {
        outcome.map_err(|error| {
            Failure::new(
                error.code(),
                format!("the link with {} was cut short: {error}", name(*home)),
            )
            .after(has_delivered)
        })
    })
}
