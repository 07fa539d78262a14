//! What can be proposed. Each change is filled in from the ledger's present state, and checked
//! before anyone is asked to sign it.

use std::path::PathBuf;

use client::{Client, Ledger};
use operations::proposal::VERSIONS_WAIT;
use operations::{Card, files, founding, reopening, repair};
use wire::*;

use super::gate::GateChange;
use super::membership::MembershipChange;
use super::terms::{AssetChange, VenueChange};
use super::{assets, read_cards};
use crate::failure::{Failure, Outcome};
use crate::target::ledger_named;

#[derive(Clone, clap::Subcommand)]
pub enum Change {
    #[command(flatten)]
    AtVenue(VenueChange),
    #[command(flatten)]
    OfAsset(AssetChange),
    #[command(flatten)]
    OfLedgers(MembershipChange),
    #[command(flatten)]
    OfGate(GateChange),
    /// On an asset's own ledger: set its minimum balance, which should be worth at most $1
    #[command(after_help = "Example:\n  tidewater operator propose … minimum-balance FERRO 0.005")]
    MinimumBalance {
        /// The asset's name
        asset: String,
        /// How many units
        amount: Amount,
    },
    /// Sign checkpoints with new keys
    #[command(after_help = "Example:\n  tidewater operator propose … rotate-keys a?-new.card")]
    RotateKeys {
        /// Cards from `new-link-key`. A replica without one keeps its key
        #[arg(required = true)]
        cards: Vec<PathBuf>,
    },
    /// Replace the five operators
    #[command(
        after_help = "Example:\n  tidewater operator propose … operators KEY,KEY,KEY,KEY,KEY"
    )]
    Operators {
        /// Their public keys
        #[arg(value_name = "KEY,…", value_delimiter = ',', required = true)]
        keys: Vec<Key>,
    },
    /// Give a replica's seat to a new machine
    #[command(after_help = "Example:\n  tidewater operator propose … replace-replica 3 a5.card")]
    ReplaceReplica {
        /// The seat, from 0 to 4
        #[arg(value_parser = super::seat())]
        seat: u8,
        /// The new machine's card, from `tidewater init replica`
        card: PathBuf,
    },
    /// At a restored venue: confirm who holds the five seats, so that they may attest trades again
    #[command(
        after_help = "Example:\n  tidewater operator propose … confirm-replicas KEY,KEY,KEY,KEY,KEY"
    )]
    ConfirmReplicas {
        /// The identities on the replicas' cards, from seat 0 to seat 4
        #[arg(value_name = "KEY,…", value_delimiter = ',', required = true)]
        identities: Vec<Key>,
    },
    /// Have the leader hand over
    #[command(after_help = "Example:\n  tidewater operator propose … hand-over 2")]
    HandOver {
        /// The seat that takes over, from 0 to 4
        #[arg(value_parser = super::seat())]
        seat: u8,
    },
    /// Freeze the link with another ledger, until both parties repair it
    #[command(after_help = "Example:\n  tidewater operator propose … suspend-link tidewater")]
    SuspendLink {
        /// The ledger at the other end
        peer: String,
    },
    /// Run this ledger's half of a link's repair
    #[command(
        after_help = "Example:\n  tidewater operator propose … repair-link repair/saltmarsh.json"
    )]
    RepairLink {
        /// The file that `plan-repair` wrote for this ledger
        plan: PathBuf,
    },
    /// Open a restored ledger again, once its links are repaired
    #[command(after_help = "Example:\n  tidewater operator propose … reopen-ledger")]
    ReopenLedger {
        /// Go on without repairing the link with this ledger. The venue then pays and releases nothing
        /// until that repair, or until `accept-shortfalls`
        #[arg(long, value_name = "LEDGER", value_delimiter = ',')]
        abandon: Vec<String>,
        /// Go on while the gate is still spending its slots. Nothing is redeemed until it has recovered, and a lost payment
        /// that turns up later may leave the reserve short
        #[arg(long)]
        without_gate: bool,
    },
    /// Run the next version of the rules, once all five replicas support it. It cannot be undone
    #[command(after_help = "Example:\n  tidewater operator propose … activate 5")]
    Activate {
        /// The version's number
        version: u16,
    },
}

impl Change {
    pub async fn operation(self, client: &Client, ledger: &Ledger) -> Outcome<Operation> {
        let view = ledger.overview().await?.value;
        Ok(match self {
            Self::AtVenue(change) => change.operation(client, ledger).await?,
            Self::OfAsset(change) => change.operation(client, ledger).await?,
            Self::OfGate(change) => change.operation(ledger).await?,
            Self::OfLedgers(change) => {
                require_venue(client, ledger)?;
                change.operation(client, &view)?
            }
            Self::MinimumBalance { asset, amount } => Operation::SetMinimumBalance {
                asset: assets::held(ledger, &asset).await?.id,
                amount,
            },
            Self::RotateKeys { cards } => {
                let current =
                    ledger.link_keys().await?.value.latest.ok_or(Refusal::AwaitingRepair)?;
                let keys = Card::seat_keys(&read_cards(&cards)?, &view, current)?;
                // The ledger refuses retired keys, but kept no founding keys under version 1.
                let founding = client.deployment().ledgers[ledger.id().index()].link_keys.0;
                let returns = |key: &Key| founding.contains(key) && !current.0.contains(key);
                require(Refusal::unless(
                    !keys.0.iter().any(returns),
                    "a card holds a founding link key, which is retired",
                ))?;
                Operation::RotateKeys { keys }
            }
            Self::Operators { keys } => {
                Operation::SetOperators { operators: founding::key_set("operators", keys)? }
            }
            Self::ReplaceReplica { seat, card } => {
                let listed = &client.deployment().ledgers[ledger.id().index()];
                files::read_toml::<Card>(&card)?.replacing(&view, listed, ReplicaId(seat))?
            }
            Self::ConfirmReplicas { identities } => {
                require_venue(client, ledger)?;
                let identities = founding::key_set("identities", identities)?;
                require(require_holders(&view.replicas, &identities))?;
                Operation::ConfirmReplicas { identities }
            }
            Self::HandOver { seat } => Operation::HandOver { to: ReplicaId(seat) },
            Self::Activate { version } => {
                let known =
                    Version::try_from(version).map_err(|it| Failure::bad_input("invalid", it))?;
                let active = ledger.survey_versions(VERSIONS_WAIT).await.active;
                let active = active.unwrap_or(Version::LAST_AUTOMATIC.number());
                let cause = format_args!("{} already runs version {active}", ledger.name());
                require(Refusal::unless(version > active, cause))?;
                Operation::Activate { version: known }
            }
            Self::SuspendLink { peer: name } => {
                let peer = ledger_named(client.deployment(), &name)?;
                let is_linked = view.links.iter().any(|link| link.peer == peer);
                require(Refusal::unless(
                    is_linked,
                    format_args!("{} has no link with {name}", ledger.name()),
                ))?;
                reopening::require_activated(ledger).await?;
                Operation::SuspendLink { peer }
            }
            Self::RepairLink { plan } => {
                let half = repair::read_half(&plan, ledger, &view)?;
                repair::require_unretired([ledger, client.ledger(half.peer)?], &half).await?;
                repair::require_epoch_free(client, ledger.id(), &half).await?;
                repair::require_no_epoch_taken(client, &view, &half).await?;
                reopening::require_activated(ledger).await?;
                reopening::require_recovered(ledger).await?;
                Operation::RepairLink { repair: Box::new(half) }
            }
            Self::ReopenLedger { abandon, without_gate } => {
                let named = abandon.iter().map(|name| ledger_named(client.deployment(), name));
                let mut abandoned: Vec<_> = named.collect::<Result<_, _>>()?;
                let name = ledger.name();
                let cause = format_args!("{name} has no link with itself");
                require(Refusal::unless(!abandoned.contains(&ledger.id()), cause))?;
                if without_gate {
                    let cause = format_args!("{name} has no gate");
                    require(Refusal::unless(ledger.gate_if_any().await?.is_some(), cause))?;
                    abandoned.push(ledger.id());
                }
                reopening::plan(client, ledger, abandoned).await?
            }
        })
    }
}

pub(super) fn require_venue(client: &Client, ledger: &Ledger) -> Outcome {
    let elsewhere = format_args!("only {} can do that", client.venue().name());
    require(Refusal::unless(ledger.id() == LedgerId::VENUE, elsewhere))
}

pub(super) fn require(check: Result<(), Refusal>) -> Outcome {
    Ok(check.map_err(operations::Error::Invalid)?)
}
