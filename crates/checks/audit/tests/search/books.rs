//! The venue's views after one block, and the sums that the manual defines on them.
//!
//! Sums are in floating-point dollars, so that they share no arithmetic with the venue.

use std::collections::BTreeMap;

use fixtures::Solo;
use wire::*;

pub struct Books {
    pub accounts: BTreeMap<Key, Account>,
    pub fund: Account,
    pub risk: Risk,
    pub listings: Listings,
    /// Views do not say this, so it is taken from events.
    pub in_grace: bool,
}

/// Millionths as whole units.
pub fn real(millionths: i128) -> f64 {
    millionths as f64 / 1e6
}

impl Books {
    pub fn read(venue: &Solo<venue::Versioned>, traders: &[Key]) -> Self {
        let ask = |query| venue.ledger.query(&query).unwrap();
        let account = |account| match ask(Query::Account { account }) {
            View::Account(it) => *it,
            other => panic!("{other:?}"),
        };
        let (View::Risk(risk), View::Listings(listings)) = (ask(Query::Risk), ask(Query::Listings))
        else {
            panic!("the wrong views")
        };
        let accounts = traders.iter().map(|key| (*key, account(*key))).collect();
        Self { accounts, fund: account(Key::FUND), risk: *risk, listings, in_grace: false }
    }

    pub fn mark(&self, market: MarketId) -> f64 {
        real(self.listings.markets[market.index()].mark.unwrap_or_default().wide())
    }

    pub fn price(&self, asset: AssetId) -> f64 {
        real(self.listings.assets[asset.index()].price.unwrap_or_default().wide())
    }

    pub fn market(&self, market: MarketId) -> &Market {
        &self.listings.markets[market.index()].market
    }

    pub fn asset(&self, asset: AssetId) -> &Asset {
        &self.listings.assets[asset.index()].asset
    }

    pub fn worth(&self, asset: AssetId, amount: Amount) -> f64 {
        real(amount.wide()) * self.price(asset)
    }

    pub fn credit(&self, asset: AssetId, amount: Amount) -> f64 {
        self.worth(asset, amount) * (1.0 - real(self.asset(asset).haircut.wide()))
    }

    /// What seizing `amount` would raise.
    pub fn fetch(&self, asset: AssetId, amount: Amount) -> f64 {
        self.worth(asset, amount) * (1.0 - real(self.asset(asset).conversion_fee.wide()))
    }

    pub fn solvency(&self, account: &Account) -> f64 {
        let claims = account.claims.iter().filter(|it| it.stage != Stage::Pending);
        real(account.margin.balance.0)
            + claims.map(|it| self.fetch(it.asset, it.amount)).sum::<f64>()
    }

    pub fn shortfall(&self, account: &Account) -> f64 {
        (-self.solvency(account)).max(0.0)
    }

    /// What the pools and the seizures in flight are worth.
    pub fn pooled(&self) -> f64 {
        self.risk
            .assets
            .iter()
            .map(|it| self.worth(it.asset, it.pool + it.seizures_in_flight))
            .sum()
    }

    /// What the venue would have left if it collected all that it can, and paid every trader.
    pub fn surplus(&self) -> f64 {
        let due = |it: &Account| real(it.margin.balance.0) + self.shortfall(it);
        self.pooled() - self.accounts.values().map(due).sum::<f64>()
    }
}

pub fn holding(account: &Account, asset: AssetId) -> Amount {
    account.claims.iter().filter(|it| it.asset == asset).map(|it| it.amount).sum()
}
