//! Markets and assets by name. The file gives the founders, and the venue's replicas the rest.

use client::Client;
use tokio::time::timeout;
use wire::{AssetId, AssetName, ListedAsset, MarketId, Names};

use super::READ_WAIT;
use crate::failure::{Failure, Outcome};
use crate::target::unknown;

/// The market called `name`.
pub async fn market(client: &Client, name: &str) -> Outcome<MarketId> {
    let find = |names: &Names| {
        let found = names.markets.iter().find(|it| it.name.eq_ignore_ascii_case(name));
        let known = names.markets.iter().map(|it| it.name.as_str());
        found.map(|it| it.id).ok_or_else(|| unknown("unknown_market", "market", name, known))
    };
    listed(client, name, find).await
}

/// The asset called `name`, for a command at the venue.
pub async fn listed_asset(client: &Client, name: &str) -> Outcome<AssetName> {
    let find = |names: &Names| {
        let found = names.assets.iter().find(|it| it.name.eq_ignore_ascii_case(name));
        found.cloned().ok_or_else(|| unknown_asset(names, name))
    };
    listed(client, name, find).await
}

/// The asset called `name`, for a command on its own ledger. The venue need not be up.
pub async fn held_asset(client: &Client, name: &str) -> Outcome<AssetName> {
    let found = client.find_asset(|it| it.name.eq_ignore_ascii_case(name)).await;
    let found = found.map_err(|error| unconfirmed(name, error))?;
    found.ok_or_else(|| unknown_asset(&client.names(), name))
}

async fn listed<T>(client: &Client, name: &str, find: impl Fn(&Names) -> Outcome<T>) -> Outcome<T> {
    let confirm = async || client.confirm_names().await.map_err(|error| unconfirmed(name, error));
    let Ok(found) = find(&client.names()) else { return find(&confirm().await?) };
    // The founders keep their numbers, but a restored venue may have given the others out again.
    if find(&client.deployment().founding_names()).is_ok() {
        return Ok(found);
    }
    let listed = Names::from(&client.venue().listings().await?.value);
    match client.names().conflict_with(&listed) {
        Some(_) => find(&confirm().await?),
        None => Ok(found),
    }
}

fn unknown_asset(names: &Names, name: &str) -> Failure {
    unknown("unknown_asset", "asset", name, names.assets.iter().map(|it| it.name.as_str()))
}

fn unconfirmed(name: &str, error: client::Error) -> Failure {
    let message = format!(
        "the deployment file does not list {name:?} as the venue does, and {error}. If it was listed later, use a \
         file that `tidewater operator refresh` has brought up to date"
    );
    Failure::new(error.code(), message)
}

/// Names to print. Reading them does not change what the client means by a number.
pub struct Labels {
    names: Names,
    /// The venue's assets whose prices are not in doubt.
    pub priced_assets: Vec<ListedAsset>,
}

impl Labels {
    /// The names in the deployment file.
    pub fn of_file(client: &Client) -> Self {
        Self { names: client.names(), priced_assets: vec![] }
    }

    /// The names in the deployment file, and any later ones if the venue answers.
    pub async fn read(client: &Client) -> Self {
        let mut names = client.names();
        let Ok(Ok(listings)) = timeout(READ_WAIT, client.venue().listings()).await else {
            return Self::of_file(client);
        };
        let listed = Names::from(&listings.value);
        match names.conflict_with(&listed) {
            None => names.extend_from(listed),
            // A restore has given a number out again.
            Some(_) => names = listed,
        }
        let priced_assets =
            listings.value.assets.into_iter().filter(|it| it.doubt.is_none()).collect();
        Self { names, priced_assets }
    }

    /// The market called `name`, to read from.
    pub async fn market(client: &Client, name: &str) -> Outcome<MarketId> {
        let Self { names, .. } = Self::read(client).await;
        match names.markets.iter().find(|it| it.name.eq_ignore_ascii_case(name)) {
            Some(found) => Ok(found.id),
            None => market(client, name).await,
        }
    }

    pub fn market_name(&self, id: MarketId) -> String {
        let found = self.names.markets.get(id.index());
        found.map_or_else(|| format!("market {id}"), |it| it.name.clone())
    }

    pub fn asset_name(&self, id: AssetId) -> String {
        let found = self.names.assets.get(id.index());
        found.map_or_else(|| format!("asset {id}"), |it| it.name.clone())
    }
}
