//! Proposals about markets, assets, prices and the fund. Each is filled in from the present terms.

use std::path::PathBuf;

use client::{Client, Ledger};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use wire::*;

use super::assets;
use super::catalog::Catalog;
use super::changes::{require, require_venue};
use super::markets::Draft;
use super::names::require_old_order;
use super::shortfalls::parse_charge;
use crate::failure::{Failure, Outcome};
use crate::target::{ledger_named, unknown};

/// What only the venue's operators can change.
#[derive(Clone, clap::Subcommand)]
pub enum VenueChange {
    /// At the venue: list a new market
    #[command(
        after_help = "Example:\n  tidewater operator propose … list-market DOGE tick=0.0001 lot=1"
    )]
    ListMarket {
        /// The market's name
        name: String,
        /// The terms to set, as `show` names them. The rest start as usual
        #[arg(value_name = "TERM=VALUE")]
        terms: Vec<String>,
    },
    /// At the venue: change a market's terms
    #[command(
        after_help = "Example:\n  tidewater operator propose … market BTC initial_margin=0.2"
    )]
    Market {
        /// The market's name
        name: String,
        /// The terms to set, as `show` names them. The rest stay
        #[arg(value_name = "TERM=VALUE", required = true)]
        terms: Vec<String>,
    },
    /// At the venue: list, change, halt or reopen up to 256 markets. All of that happens, or none does
    #[command(after_help = "Example:\n  tidewater operator propose … markets listings.txt")]
    Markets {
        /// Each line is a `list-market`, `market`, `halt`, `reduce-only` or `reopen`, with its words
        file: PathBuf,
    },
    /// At the venue: stop all fills in a market, and treat its price as missing
    #[command(after_help = "Example:\n  tidewater operator propose … halt DOGE")]
    Halt {
        /// The market's name
        #[arg(required_unless_present = "all")]
        market: Option<String>,
        /// Halt every market that is listed when the proposal runs
        #[arg(long, conflicts_with = "market")]
        all: bool,
    },
    /// At the venue: let a market take only orders that reduce a position
    #[command(after_help = "Example:\n  tidewater operator propose … reduce-only DOGE")]
    ReduceOnly(InMarket),
    /// At the venue: open a market that is halted or reduce-only
    #[command(after_help = "Example:\n  tidewater operator propose … reopen DOGE")]
    Reopen(InMarket),
    /// At the venue: settle every position in a market at a final price, and close it for good
    #[command(after_help = "Example:\n  tidewater operator propose … delist DOGE 0.18")]
    Delist {
        #[command(flatten)]
        market: InMarket,
        /// The final price, in dollars
        #[arg(value_parser = crate::commands::oracle::parse_price)]
        price: Price,
    },
    /// At the venue: accept a step in a price that is being held as suspect
    #[command(after_help = "Example:\n  tidewater operator propose … confirm-price DOGE 0.01")]
    ConfirmPrice {
        /// A market or an asset. If both have the name, the one whose price is suspect
        name: String,
        /// About the new price. The reported one is accepted if it is within a factor of 2 of this
        #[arg(value_parser = crate::commands::oracle::parse_price)]
        price: Price,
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
    /// At the venue: replace the fee tiers of all markets
    #[command(after_help = "\
Example:
  tidewater operator propose … fee-tiers 5000000:0.0004:0.0001 100000000:0.0003:-0.00002")]
    FeeTiers {
        /// Lowest volume first. A negative maker fee is a rebate. Give none to remove them all
        #[arg(value_name = "VOLUME:TAKER_FEE:MAKER_FEE")]
        tiers: Vec<FeeTier>,
    },
    /// At the venue: set how much of its value the insurance fund may risk in all markets together
    #[command(after_help = "Example:\n  tidewater operator propose … fund-cap 0.3")]
    FundCap {
        /// A share from 0 to 1, for each settlement interval
        total: Rate,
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
    /// At the venue: pay the shortfalls of a repair from the accounts that got the money back
    #[command(
        after_help = "Example:\n  tidewater operator propose … charge-shortfalls DEBTOR:PAYER:2900"
    )]
    ChargeShortfalls {
        /// The two accounts' public keys, and the dollars that go from the payer to the debtor
        #[arg(value_name = "DEBTOR:PAYER:DOLLARS", required = true, value_parser = parse_charge)]
        charges: Vec<Charge>,
    },
    /// At the venue: let the insurance fund bear the shortfalls of a repair
    #[command(after_help = "Example:\n  tidewater operator propose … accept-shortfalls 3000")]
    AcceptShortfalls {
        /// The most dollars that they may come to
        total_max: Usd,
    },
}

#[derive(Clone, clap::Args)]
pub struct InMarket {
    /// The market's name
    market: String,
}

/// What an asset's own ledger and the venue each decide for themselves.
#[derive(Clone, clap::Subcommand)]
pub enum AssetChange {
    /// List a new asset at the venue, and then on its own ledger
    #[command(after_help = "\
Example:
  tidewater operator propose --ledger tidewater … list-asset GOLD haircut=0.3 --home ferrow --issuer KEY
  tidewater operator propose --ledger ferrow … list-asset GOLD --issuer KEY")]
    ListAsset {
        /// The asset's name
        name: String,
        /// The terms to set, as `show` names them. The rest start as a volatile asset's
        #[arg(value_name = "TERM=VALUE")]
        terms: Vec<String>,
        /// At the venue: the ledger that holds it
        #[arg(long, value_name = "LEDGER")]
        home: Option<String>,
        /// The public key that may mint it
        #[arg(long, value_name = "KEY")]
        issuer: Key,
    },
    /// Change an asset's terms: its haircut at the venue, or its issuer on its own ledger
    #[command(after_help = "Example:\n  tidewater operator propose … asset GOLD haircut=0.5")]
    Asset {
        /// The asset's name
        name: String,
        /// The terms to set, as `show` names them. The rest stay
        #[arg(value_name = "TERM=VALUE", required = true)]
        terms: Vec<String>,
    },
}

impl VenueChange {
    pub async fn operation(self, client: &Client, ledger: &Ledger) -> Outcome<Operation> {
        require_venue(client, ledger)?;
        let listings = ledger.listings().await?.value;
        let catalog = Catalog::from(listings.clone());
        let mut draft = Draft { client, catalog: Catalog::from(listings.clone()) };
        let id = |it: InMarket| catalog.market(&it.market).map(|market| market.id);
        Ok(match self {
            Self::ListMarket { name, terms } => draft.list(&name, &terms)?.operation(),
            Self::Market { name, terms } => draft.amend(&name, &terms)?.operation(),
            Self::Markets { file } => draft.read(&file)?,
            Self::Halt { market: None, .. } => Operation::HaltAll,
            Self::Halt { market: Some(name), .. } => {
                draft.set_status(&name, MarketStatus::Halted)?.operation()
            }
            Self::ReduceOnly(it) => {
                draft.set_status(&it.market, MarketStatus::ReduceOnly)?.operation()
            }
            Self::Reopen(it) => draft.set_status(&it.market, MarketStatus::Open)?.operation(),
            Self::Delist { market, price } => Operation::Delist { market: id(market)?, price },
            Self::ConfirmPrice { name, price } => {
                Operation::ConfirmPrice { of: suspect(&listings, &name)?, price }
            }
            Self::Terms { terms } => {
                let terms = amend(listings.terms, &terms)?;
                require(terms.check_for(wire::Version::CURRENT))?;
                Operation::SetTerms { terms }
            }
            Self::FeeTiers { tiers } => {
                require(check_fee_tiers(&tiers))?;
                Operation::SetFeeTiers { tiers }
            }
            Self::FundCap { total } => {
                require(check_fund_cap(total))?;
                Operation::SetFundCap { total }
            }
            Self::Draw { value, asset, to } => {
                Operation::DrawFund { asset: catalog.asset(&asset)?.id, value, to }
            }
            Self::SupplyCap { asset, cap } => {
                Operation::SetSupplyCap { asset: catalog.asset(&asset)?.id, cap }
            }
            Self::EndGrace => Operation::EndGrace,
            Self::ChargeShortfalls { charges } => {
                require(Refusal::unless_within("charges", charges.len(), CHARGES_MAX))?;
                Operation::ChargeShortfalls { charges }
            }
            Self::AcceptShortfalls { total_max } => Operation::AcceptShortfalls { total_max },
        })
    }
}

impl AssetChange {
    pub async fn operation(self, client: &Client, ledger: &Ledger) -> Outcome<Operation> {
        let catalog = async || client.venue().listings().await.map(|it| Catalog::from(it.value));
        let (asset, terms) = match (self, ledger.id()) {
            (Self::Asset { name, terms }, LedgerId::VENUE) => {
                (catalog().await?.asset(&name)?.clone(), terms)
            }
            (Self::Asset { name, terms }, _) => (assets::held(ledger, &name).await?, terms),
            (Self::ListAsset { name, terms, home: Some(home), issuer }, LedgerId::VENUE) => {
                let (catalog, home) = (catalog().await?, ledger_named(client.deployment(), &home)?);
                require_new(catalog.asset(&name).is_err(), &name, "asset")?;
                let asset =
                    Asset::volatile(AssetId(catalog.assets.len() as u16), &name, home, issuer);
                let assets = catalog.assets.iter().chain([&asset]).map(Into::into).collect();
                require_old_order(client, &Names { markets: vec![], assets })?;
                assets::require_listable(client, &asset).await?;
                (asset, terms)
            }
            (Self::ListAsset { .. }, LedgerId::VENUE)
            | (Self::ListAsset { home: Some(_), .. }, _) => {
                let rule = "--home is needed at the venue, and only there";
                return Err(Failure::bad_input("invalid", rule));
            }
            (Self::ListAsset { name, terms, issuer, .. }, _) => {
                (assets::new(client, ledger, &name, issuer).await?, terms)
            }
        };
        let amended = amend(asset.clone(), &terms)?;
        require(amended.check())?;
        assets::require_obeyed(client, ledger, &asset, &amended).await?;
        Ok(Operation::SetAsset { asset: amended })
    }
}

pub(super) fn require_new(is_new: bool, name: &str, command: &str) -> Outcome {
    let cause = format_args!("{name} is listed already; propose `{command}` to change its terms");
    require(Refusal::unless(is_new, cause))
}

/// The market or asset called `name` whose price is being held.
fn suspect(listings: &Listings, name: &str) -> Outcome<Priced> {
    let found = listings.suspects().find(|(it, ..)| it.eq_ignore_ascii_case(name));
    let absent = || Failure::bad_input("invalid", format!("no price called {name:?} is suspect"));
    // A restored venue's hold shows a price that has moved as old, even if it is also suspect.
    let mut old = listings.assets.iter().filter(|it| it.doubt == Some(Doubt::Old));
    let old = old.find(|it| it.asset.name.eq_ignore_ascii_case(name));
    found
        .map(|(_, of, _)| of)
        .or(old.map(|it| Priced::Asset { asset: it.asset.id }))
        .ok_or_else(absent)
}

/// `value` with each `TERM=VALUE` set. What identifies it cannot be set.
pub(super) fn amend<T: Serialize + DeserializeOwned>(value: T, terms: &[String]) -> Outcome<T> {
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
