//! What can be proposed. Each change is filled in from the ledger's present state, and checked
//! before anyone is asked to sign it.

use std::path::PathBuf;

use client::{Client, Ledger};
use operations::{Card, files, founding};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use wire::*;

use super::catalog::Catalog;
use super::{assets, read_cards};
use crate::failure::{Failure, Outcome};
use crate::target::{ledger_named, unknown};

#[derive(Clone, clap::Subcommand)]
pub enum Change {
    /// At the venue: list a market, or change its terms
    #[command(
        after_help = "Example:\n  tidewater operator propose … market DOGE tick=0.0001 lot=1"
    )]
    Market {
        /// The market's name
        name: String,
        /// The terms to set, as `show` names them. The rest stay, or start as usual
        #[arg(value_name = "TERM=VALUE")]
        terms: Vec<String>,
    },
    /// List an asset at the venue and then on its own ledger, or change its terms
    #[command(after_help = "\
Example:
  tidewater operator propose --ledger tidewater … asset GOLD haircut=0.3 --home ferrow --issuer KEY
  tidewater operator propose --ledger ferrow … asset GOLD --issuer KEY")]
    Asset {
        /// The asset's name
        name: String,
        /// The terms to set, as `show` names them. The rest stay, or start as a volatile asset's
        #[arg(value_name = "TERM=VALUE")]
        terms: Vec<String>,
        /// For a new asset: the ledger that holds it
        #[arg(long, value_name = "LEDGER", requires = "issuer")]
        home: Option<String>,
        /// For a new asset: the public key that may mint it
        #[arg(long, value_name = "KEY")]
        issuer: Option<Key>,
    },
    /// At the venue: change the reporters or the venue-wide rules
    #[command(after_help = "\
Example:
  tidewater operator propose … terms price_age_max=5s reporters=KEY,KEY,KEY")]
    Terms {
        /// The terms to set, as `show` names them. The rest stay
        #[arg(value_name = "TERM=VALUE", required = true)]
        terms: Vec<String>,
    },
    /// At the venue: pay dollars out of the insurance fund
    #[command(after_help = "Example:\n  tidewater operator propose … draw 5000 SALT --to KEY")]
    Draw {
        /// How many dollars
        value: Usd,
        /// The asset to pay in
        asset: String,
        /// The public key to pay
        #[arg(long, value_name = "KEY")]
        to: Key,
    },
    /// At the venue: set the most units of an asset that it counts
    #[command(after_help = "Example:\n  tidewater operator propose … supply-cap SALT 200000000")]
    SupplyCap {
        /// The asset's name
        asset: String,
        /// How many units. Holders' reserves take half of them
        cap: Amount,
    },
    /// At the venue: end the grace that follows an outage, for links that are not coming back
    #[command(after_help = "Example:\n  tidewater operator propose … end-grace")]
    EndGrace,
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
}

impl Change {
    pub async fn operation(self, client: &Client, ledger: &Ledger) -> Outcome<Operation> {
        if matches!(
            self,
            Self::Market { .. }
                | Self::Terms { .. }
                | Self::Draw { .. }
                | Self::SupplyCap { .. }
                | Self::EndGrace
        ) {
            let venue = client.venue().name();
            require(Refusal::unless(
                ledger.id() == LedgerId::VENUE,
                format_args!("only {venue} can do that"),
            ))?;
        }
        let listings = async || client.venue().listings().await.map(|listings| listings.value);
        let view = ledger.overview().await?.value;
        Ok(match self {
            Self::Market { name, terms } => {
                let catalog = Catalog::from(listings().await?);
                let new = |_| Market::standard(MarketId(catalog.markets.len() as u16), &name);
                let market: Market =
                    amend(catalog.market(&name).cloned().unwrap_or_else(new), &terms)?;
                require(market.check())?;
                Operation::SetMarket { market }
            }
            Self::Asset { name, terms, home, issuer } => {
                let asset = match (ledger.id(), home, issuer) {
                    (LedgerId::VENUE, None, None) => {
                        Catalog::from(listings().await?).asset(&name)?.clone()
                    }
                    (LedgerId::VENUE, Some(home), Some(issuer)) => {
                        let catalog = Catalog::from(listings().await?);
                        let is_new = catalog.asset(&name).is_err();
                        require(Refusal::unless(is_new, "--home is for an asset's first listing"))?;
                        let id = AssetId(catalog.assets.len() as u16);
                        let home = ledger_named(client.deployment(), &home)?;
                        Asset::volatile(id, &name, home, issuer)
                    }
                    (LedgerId::VENUE, ..) | (_, Some(_), _) => {
                        let rule = "a new asset takes --home and --issuer at the venue, and only --issuer on its own ledger";
                        return Err(Failure::bad_input("invalid", rule));
                    }
                    (_, None, Some(issuer)) => assets::new(client, ledger, &name, issuer).await?,
                    (_, None, None) => assets::held(ledger, &name).await?,
                };
                let asset = amend(asset, &terms)?;
                require(asset.check())?;
                Operation::SetAsset { asset }
            }
            Self::Terms { terms } => {
                let terms = amend(listings().await?.terms, &terms)?;
                require(terms.check())?;
                Operation::SetTerms { terms }
            }
            Self::Draw { value, asset, to } => {
                let asset = Catalog::from(listings().await?).asset(&asset)?.id;
                Operation::DrawFund { asset, value, to }
            }
            Self::SupplyCap { asset, cap } => {
                let asset = Catalog::from(listings().await?).asset(&asset)?.id;
                Operation::SetSupplyCap { asset, cap }
            }
            Self::EndGrace => Operation::EndGrace,
            Self::MinimumBalance { asset, amount } => {
                let asset = Catalog::from(listings().await?).asset(&asset)?.clone();
                let elsewhere = format_args!("{} lives on another ledger", asset.name);
                require(Refusal::unless(asset.ledger == ledger.id(), elsewhere))?;
                Operation::SetMinimumBalance { asset: asset.id, amount }
            }
            Self::RotateKeys { cards } => {
                let keys = wire::latest_keys(&view.links);
                Operation::RotateKeys { keys: Card::seat_keys(&read_cards(&cards)?, &view, keys)? }
            }
            Self::Operators { keys } => {
                Operation::SetOperators { operators: founding::key_set("operators", keys)? }
            }
            Self::ReplaceReplica { seat, card } => {
                files::read_toml::<Card>(&card)?.replacing(&view, ReplicaId(seat))?
            }
            Self::HandOver { seat } => Operation::HandOver { to: ReplicaId(seat) },
            Self::SuspendLink { peer: name } => {
                let peer = ledger_named(client.deployment(), &name)?;
                let is_linked = view.links.iter().any(|link| link.peer == peer);
                require(Refusal::unless(
                    is_linked,
                    format_args!("{} has no link with {name}", ledger.name()),
                ))?;
                Operation::SuspendLink { peer }
            }
            Self::RepairLink { plan } => {
                let repair: Box<Repair> = files::read_json(&plan)?;
                let is_ours = view.links.iter().any(|link| link.peer == repair.peer);
                require(Refusal::unless(is_ours, "that is the other ledger's half of the repair"))?;
                Operation::RepairLink { repair }
            }
        })
    }
}

/// `value` with each `TERM=VALUE` set. What identifies it cannot be set.
fn amend<T: Serialize + DeserializeOwned>(value: T, terms: &[String]) -> Outcome<T> {
    let Ok(Value::Object(mut fields)) = serde_json::to_value(&value) else {
        unreachable!("terms are JSON objects")
    };
    let is_term = |name: &&str| !["id", "name", "ledger"].contains(name);
    let known: Vec<_> =
        fields.keys().map(String::as_str).filter(is_term).map(str::to_owned).collect();
    terms.iter().try_fold(value, |_, term| {
        let (name, text) = term.split_once('=').unwrap_or((term, ""));
        let field = fields.get_mut(name).filter(|_| is_term(&name));
        let field = field
            .ok_or_else(|| unknown("invalid", "term", name, known.iter().map(String::as_str)))?;
        *field = if field.is_array() { text.split(',').collect() } else { text.into() };
        serde_json::from_value(fields.clone().into())
            .map_err(|error| Failure::bad_input("invalid", format!("{name}: {error}")))
    })
}

fn require(check: Result<(), Refusal>) -> Outcome {
    Ok(check.map_err(operations::Error::Invalid)?)
}
