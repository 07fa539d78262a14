//! A trader's commands, and what they share: a key, a client, and names for markets and assets.

pub mod account;
pub mod funds;
pub mod history;
pub mod keys;
pub mod liens;
pub mod markets;
pub mod orders;
mod show;

use std::path::PathBuf;
use std::time::Duration;

use client::{Client, Trader};
use wire::{Asset, AssetId, Key, Market, MarketId, SecretKey};

use crate::failure::{Failure, Outcome};
use crate::target::{Target, unknown};

/// How long a command that reads several ledgers waits for a silent one.
const READ_WAIT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct KeyFile {
    /// The file with your secret key
    #[arg(id = "key", long = "key", value_name = "FILE", display_order = 700)]
    #[arg(env = "TIDEWATER_KEY", default_value = "trader.key")]
    path: PathBuf,
}

/// Who signs, and for which deployment.
#[derive(clap::Args)]
pub struct Signer {
    #[command(flatten)]
    key: KeyFile,
    #[command(flatten)]
    target: Target,
}

/// The markets and assets that can be named.
pub struct Catalog {
    pub markets: Vec<Market>,
    pub assets: Vec<Asset>,
}

impl KeyFile {
    fn read(&self) -> Outcome<SecretKey> {
        if !self.path.exists() {
            let path = self.path.display();
            let advice = "make one with `tidewater keys new`, or name yours with --key";
            return Err(Failure::bad_input("no_key", format!("{path} does not exist; {advice}")));
        }
        Ok(cluster::keys::read(&self.path)?)
    }

    /// `account` if it was given, since reading needs no secret; and otherwise this key's own.
    fn account_or_own(&self, account: Option<Key>) -> Outcome<Key> {
        account.map_or_else(|| Ok(self.read()?.public()), Ok)
    }
}

impl Signer {
    fn trader(&self) -> Outcome<Trader> {
        let key = self.key.read()?;
        Ok(self.target.connect()?.trader(key))
    }

    async fn open(&self) -> Outcome<(Trader, Catalog)> {
        let trader = self.trader()?;
        let catalog = Catalog::read(trader.client()).await;
        Ok((trader, catalog))
    }
}

impl From<wire::Listings> for Catalog {
    fn from(listings: wire::Listings) -> Self {
        Self {
            markets: listings.markets.into_iter().map(|it| it.market).collect(),
            assets: listings.assets.into_iter().map(|it| it.asset).collect(),
        }
    }
}

impl Catalog {
    /// What the venue lists now. If it is silent, what it was founded with, so that collateral can
    /// still be moved on its own ledger.
    pub async fn read(client: &Client) -> Self {
        match tokio::time::timeout(READ_WAIT, client.venue().listings()).await {
            Ok(Ok(listings)) => listings.value.into(),
            _ => {
                let founding = client.deployment();
                Self { markets: founding.markets.clone(), assets: founding.assets.clone() }
            }
        }
    }

    pub fn market(&self, name: &str) -> Outcome<&Market> {
        let names = self.markets.iter().map(|it| it.name.as_str());
        let found = self.markets.iter().find(|it| it.name.eq_ignore_ascii_case(name));
        found.ok_or_else(|| unknown("unknown_market", "market", name, names))
    }

    pub fn asset(&self, name: &str) -> Outcome<&Asset> {
        let names = self.assets.iter().map(|it| it.name.as_str());
        let found = self.assets.iter().find(|it| it.name.eq_ignore_ascii_case(name));
        found.ok_or_else(|| unknown("unknown_asset", "asset", name, names))
    }

    fn market_name(&self, id: MarketId) -> String {
        let found = self.markets.iter().find(|it| it.id == id);
        found.map_or_else(|| format!("market {id}"), |it| it.name.clone())
    }

    fn asset_name(&self, id: AssetId) -> String {
        let found = self.assets.iter().find(|it| it.id == id);
        found.map_or_else(|| format!("asset {id}"), |it| it.name.clone())
    }
}
