//! What the leader and the risk service ask of the state, outside any block.

use ledger::Trader;
use wire::{Height, Key, LedgerId, MarketId, Price, SeizureId, Usd};

use crate::Venue;

impl Venue {
    /// What the reporters last said of a market's price, whether or not it is the mark.
    pub fn last_reported(&self, market: MarketId) -> Option<Price> {
        self.shared.listings.market(market).ok()?.pricing.last_reported()
    }

    /// The expiry of the lien that an unconfirmed seizure is on.
    pub fn expiry_under(&self, ledger: LedgerId, seizure: SeizureId) -> Option<Height> {
        Some(self.traders.claims.seized_place(ledger, seizure)?.expiry)
    }

    /// An account that has no relatives, if `signer` may trade for it.
    pub(crate) fn lone_trader(&self, signer: &Key, account: &Key) -> Option<Trader> {
        let id = self.traders.accounts.find(account)?;
        let account = &self.traders.accounts[id];
        let mut agents = account.agents.iter().filter(|it| self.shared.now < it.until);
        let credits = account.holdings.iter().map(|holding| {
            let [backing, ..] = holding.tallies();
            self.shared.listings[holding.asset].credit(backing.claimed)
        });
        (account.key == *signer || agents.any(|it| it.key == *signer)).then(|| Trader {
            account: id.0,
            credit: credits.sum::<Usd>() + account.cash.max(Usd::ZERO),
            has_positions: !account.positions().is_empty(),
        })
    }
}
