//! Tasks around one replica: its keys, stopping it safely, and the file that says where it is.

use std::path::PathBuf;
use std::time::Duration;

use cluster::{keys, operators_file};
use doctor::{LedgerFacts, blockers_to_stopping};
use futures::future::join_all;
use operations::{Card, files};
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};
use wire::{KeySet, LedgerId, Query, ReplicaId, ReplicaInfo, Span, View};

use super::OwnLedger;
use super::names::add_listings;
use crate::failure::{Failure, Outcome};
use crate::output::Output;
use crate::target::DeploymentFile;

/// How long one look at the replicas may take, and the pause before the next.
const LOOK: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(200);
/// How long a replacement may take to be confirmed. Notices are repeated every five seconds.
const CONFIRMATION_TIME_MAX: Duration = Duration::from_secs(15);

/// On a replica's machine: add a link key, and write its card for a rotation or a repair
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater operator new-link-key --keys keys --out a0-new.card")]
pub struct NewLinkKey {
    /// The replica's key folder. The replica finds the key there without a restart
    #[arg(long, value_name = "DIR")]
    keys: PathBuf,
    /// Where to write the card
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    deployment: DeploymentFile,
}

/// Wait until a replica can be stopped with the other four in good order
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidewater operator may-stop --ledger saltmarsh --replica 2 && systemctl restart tidewater-replica")]
pub struct MayStop {
    #[command(flatten)]
    ledger: OwnLedger,
    /// The seat, from 0 to 4
    #[arg(long, value_name = "N", value_parser = super::seat())]
    replica: u8,
    /// How long to wait before giving up
    #[arg(long, value_name = "DURATION", default_value = "60s")]
    wait: Span,
}

/// Bring the deployment file up to date with replaced replicas and operators, and with new ledgers, markets and assets
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater operator refresh --deployment deployment.toml")]
pub struct Refresh {
    #[command(flatten)]
    deployment: DeploymentFile,
}

impl NewLinkKey {
    pub fn run(self, output: Output) -> Outcome {
        let (deployment, folder) = (self.deployment.read()?, keys::Folder(self.keys));
        let replicas = deployment.ledgers.iter().flat_map(|ledger| &ledger.replicas);
        let card = Card::with_new_link_key(&folder, replicas, &self.out)?;
        output.show(
            &card,
            format!("The new link key is {}. Share {}.", card.link_key, self.out.display()),
        )
    }
}

impl MayStop {
    pub async fn run(self, output: Output) -> Outcome {
        let ((_, ledger), began) = (self.ledger.open()?, Instant::now());
        let (name, seat) = (ledger.name(), ReplicaId(self.replica));
        loop {
            let blockers = blockers_to_stopping(&LedgerFacts::gather(&ledger, LOOK).await, seat);
            if blockers.is_empty() {
                let text = format!("{name} replica {seat} may be stopped.");
                return output.show(&json!({ "ledger": name, "replica": seat }), text);
            }
            if began.elapsed() >= Duration::from(self.wait) {
                return Err(Failure::new("unsafe_to_stop", blockers.join("; ")));
            }
            sleep(PAUSE).await;
        }
    }
}

impl Refresh {
    pub async fn run(self, output: Output) -> Outcome {
        let client = self.deployment.connect()?;
        let mut deployment = (**client.deployment()).clone();
        let answers = join_all(client.ledgers().iter().map(confirmed_members)).await;
        let venue = timeout(LOOK, client.venue().overview()).await.ok().and_then(Result::ok);
        let (mut replaced, mut skipped, mut silence) = (vec![], vec![], None);
        let mut new_operators = vec![];
        for ((id, info), answer) in (0..).map(LedgerId).zip(&mut deployment.ledgers).zip(answers) {
            if answer.is_err() {
                skipped.push(info.name.clone());
                if venue.as_ref().is_some_and(|it| it.value.has_retired(id)) {
                    continue;
                }
            }
            let Ok((current, operators)) = answer.map_err(|error| silence = Some(error)) else {
                continue;
            };
            if operators != client.deployment().latest_operators(id) {
                deployment.later_operators.insert(info.name.clone(), operators);
                new_operators.push(info.name.clone());
            }
            for (seat, (listed, current)) in info.replicas.iter_mut().zip(current).enumerate() {
                if current.generation > listed.generation {
                    replaced.push(format!(
                        "{} replica {seat} is now at {}",
                        info.name, current.client_address
                    ));
                    *listed = current;
                }
            }
        }
        let listed = add_listings(&client, &mut deployment).await;
        let listed = listed.map_err(|error| silence = Some(error.into())).unwrap_or_default();
        let has_news = !replaced.is_empty() || !listed.is_empty();
        if has_news {
            deployment.check()?;
            files::replace(&self.deployment.path, &deployment.to_toml())?;
        }
        if !new_operators.is_empty() {
            operators_file::write(&self.deployment.path, &deployment)?;
        }
        let mut lines = [&replaced[..], &listed[..]].concat();
        let beside = operators_file::path_beside(&self.deployment.path);
        lines.extend(new_operators.iter().map(|name| {
            format!(
                "{name} has new operators. Keep {} beside every copy of the deployment file.",
                beside.display()
            )
        }));
        lines.extend(skipped.iter().map(|name| {
            format!("{name} was skipped, since it did not confirm its replicas. Its part of the file may be out of date.")
        }));
        if lines.is_empty() && silence.is_none() {
            lines.push("The file is up to date.".to_owned());
        }
        output.show(
            &json!({ "replaced": replaced, "listed": listed, "new_operators": new_operators, "skipped": skipped }),
            lines.join("\n"),
        )?;
        silence.map_or(Ok(()), |it| Err(it.after(has_news || !new_operators.is_empty())))
    }
}

/// A ledger's replicas and its operators, on the word of three replicas.
async fn confirmed_members(ledger: &client::Ledger) -> Outcome<(Vec<ReplicaInfo>, KeySet)> {
    let operators_in = |view| if let View::Ledger(it) = view { Some(it.operators) } else { None };
    Ok((confirmed_replicas(ledger).await?, ledger.agreed(Query::Ledger, operators_in).await?))
}

/// The holders of a ledger's seats, on the word of three replicas.
async fn confirmed_replicas(ledger: &client::Ledger) -> Outcome<Vec<ReplicaInfo>> {
    let listed = ledger.overview().await?.value.replicas;
    timeout(CONFIRMATION_TIME_MAX, ledger.confirm_replicas(&listed)).await.map_err(|_| {
        let why = format!(
            "the leader of {} lists a replacement that three known replicas do not confirm; \
             start the replicas that are down, or get a current file from its operators",
            ledger.name()
        );
        Failure::new("replacement_unconfirmed", why)
    })
}
