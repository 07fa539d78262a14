//! The actions that `saved new` can draw up. Each takes the arguments of the command of the same name.

use std::path::PathBuf;

use client::{Client, Ledger};
use wire::*;

use super::gate::{read_gate, read_json};
use super::names::{held_asset, listed_asset};
use crate::failure::{Failure, Outcome};
use crate::target::ledger_named;

#[derive(clap::Args)]
pub struct Funds {
    /// The asset's name
    asset: String,
    /// How much of it
    amount: Amount,
}

#[derive(clap::Args)]
pub struct Payment {
    #[command(flatten)]
    funds: Funds,
    /// Who gets them: an address from `keys show`, which detects typos, or a bare key
    #[arg(long, value_name = "KEY")]
    to: Key,
}

#[derive(clap::Args)]
pub struct Redemption {
    #[command(flatten)]
    funds: Funds,
    /// Where to pay it, in the form that the custodian or the vault asks for
    #[arg(long, value_name = "DESTINATION")]
    to: String,
    /// The highest fee that you accept [default: the present fee]
    #[arg(long, value_name = "AMOUNT")]
    fee_max: Option<Amount>,
}

#[derive(clap::Subcommand)]
pub enum Wanted {
    /// Burn free units, and have the vault send their ERC-20 tokens to an address
    #[command(
        after_help = "Example:\n  tidewater saved new pay.json withdraw SALT 250 --to 0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed"
    )]
    Withdraw(Redemption),
    /// Burn free units, and have the custodian pay them out
    #[command(
        after_help = "Example:\n  tidewater saved new pay.json redeem SALT 250 --to DE89370400440532013000"
    )]
    Redeem(Redemption),
    /// Send free funds to another account
    #[command(after_help = "Example:\n  tidewater saved new pay.json transfer SALT 250 --to KEY")]
    Transfer(Payment),
    /// Create units of an asset, as its issuer
    #[command(after_help = "Example:\n  tidewater saved new mint.json mint SALT 10000 --to KEY")]
    Mint(Payment),
    /// Put free funds under a new lien
    #[command(after_help = "Example:\n  tidewater saved new lock.json lock SALT 10000")]
    Lock {
        #[command(flatten)]
        funds: Funds,
        /// How long until it expires, from when the command runs
        #[arg(long, value_name = "DURATION", default_value = "7days")]
        life: Span,
    },
    /// Get collateral back. What you owe is seized first
    #[command(after_help = "Example:\n  tidewater saved new release.json release 1-7 500")]
    Release {
        /// The lien, as `tidewater collateral` lists it
        lien: LienId,
        /// How much [default: all that your margin can spare]
        amount: Option<Amount>,
        /// Refuse the release if more than this would be seized first [default: no limit]
        #[arg(long, value_name = "DOLLARS")]
        seize_max: Option<Usd>,
    },
    /// Take realised gains out of the venue
    #[command(after_help = "Example:\n  tidewater saved new payout.json payout SALT 120.50")]
    Payout {
        /// The asset to be paid in
        asset: String,
        /// How much cash to take, in dollars
        dollars: Usd,
        /// The largest share that you accept losing if the venue is in deficit, such as 0.05
        #[arg(long, value_name = "SHARE", default_value = "0")]
        cut_max: Rate,
    },
    /// Let another key trade for you
    #[command(after_help = "Example:\n  tidewater saved new agent.json agent KEY --life 7days")]
    Agent {
        /// The agent's public key
        agent: Key,
        /// How long it may trade, from when the command runs
        #[arg(long, value_name = "DURATION", required_unless_present = "revoke")]
        life: Option<Span>,
        /// Stop it instead
        #[arg(long, conflicts_with = "life")]
        revoke: bool,
    },
    /// Any action but a trade, in the JSON form of docs/signing.md
    #[command(after_help = "Example:\n  tidewater saved new extend.json action action.json")]
    Action {
        /// The action's file, or - for standard input
        action: PathBuf,
        /// The ledger's name [default: the one that holds its asset or lien, or else the venue]
        #[arg(long, value_name = "NAME")]
        ledger: Option<String>,
    },
}

impl Wanted {
    /// The action, and the ledger that it is for.
    pub async fn resolve(self, client: &Client) -> Outcome<(Action, &Ledger)> {
        let id = async |funds: &Funds| held_asset(client, &funds.asset).await.map(|it| it.id);
        if let Self::Withdraw(Redemption { to, .. }) = &self {
            vault::parse_address(to).map_err(|error| Failure::from(error).of("--to"))?;
        }
        let action = match self {
            Self::Withdraw(it) | Self::Redeem(it) => {
                let AssetName { id: asset, ledger, .. } =
                    held_asset(client, &it.funds.asset).await?;
                let gate = read_gate(client.ledger(ledger)?).await?;
                let fee = gate.terms.of(asset).map_or(Amount::ZERO, |it| it.fee);
                let (amount, fee_max) = (it.funds.amount, it.fee_max.unwrap_or(fee));
                Action::Redeem { asset, amount, to: it.to, fee_max }
            }
            Self::Transfer(Payment { funds, to }) => {
                Action::Transfer { asset: id(&funds).await?, to, amount: funds.amount }
            }
            Self::Mint(Payment { funds, to }) => {
                to.check_genuine()?;
                Action::Mint {
                    asset: id(&funds).await?,
                    grants: vec![Grant { to, amount: funds.amount }],
                }
            }
            Self::Lock { funds, life } => {
                Action::Lock { asset: id(&funds).await?, amount: funds.amount, life }
            }
            Self::Release { lien, amount, seize_max } => {
                Action::ReleaseWithLimits { lien, amount, seize_max, within: None }
            }
            Self::Payout { asset, dollars: value, cut_max } => {
                Action::Payout { asset: listed_asset(client, &asset).await?.id, value, cut_max }
            }
            Self::Agent { agent, life, .. } => Action::ApproveAgent { agent, life },
            Self::Action { action, ledger: Some(name) } => {
                let ledger = client.ledger(ledger_named(client.deployment(), &name)?)?;
                return Ok((read_json(&action)?, ledger));
            }
            Self::Action { action, ledger: None } => read_json(&action)?,
        };
        let ledger = client.ledger_for(&action).await?;
        Ok((action, ledger))
    }
}
