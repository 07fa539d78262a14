//! The venue's views after one block, and the sums that the manual defines on them.
//!
//! Sums are in floating-point dollars, so that they share no arithmetic with the venue.

use std::collections::BTreeMap;

use fixtures::Solo;
use wire::*;

#[derive(Clone)]
pub struct Books {
    pub accounts: BTreeMap<Key, Account>,
    pub fund: Account,
    pub risk: Risk,
    pub listings: Listings,
    pub links: Vec<LinkView>,
    pub held: Vec<HeldSeizure>,
    /// Views say neither of these, so the judge works them out. A link is awaited for this much
    /// longer whenever it is not fresh.
    pub awaited: BTreeMap<LedgerId, Span>,
    /// How much longer each link can be down and still be awaited after an election.
    pub awaitable: BTreeMap<LedgerId, Span>,
    pub in_grace: bool,
    /// The heights of overtime that the deployment promises, whatever the venue counts on.
    pub overtime: u64,
}

/// Millionths as whole units.
pub fn real(millionths: i128) -> f64 {
    millionths as f64 / 1e6
}

impl Books {
    pub fn read(venue: &Solo<venues::Versioned>, traders: &[Key]) -> Self {
        let ask = |query| venue.ledger.query(&query).unwrap();
        let account = |account| match ask(Query::Account { account }) {
            View::Account(it) => *it,
            other => panic!("{other:?}"),
        };
        let (View::Risk(risk), View::Listings(listings), View::Ledger(overview)) =
            (ask(Query::Risk), ask(Query::Listings), ask(Query::Ledger))
        else {
            panic!("the wrong views")
        };
        let accounts = traders.iter().map(|key| (*key, account(*key))).collect();
        let (links, awaited, awaitable) = (overview.links, BTreeMap::new(), BTreeMap::new());
        let fund = account(Key::FUND);
        // The founding state is of version 3, which refuses this.
        let held = match venue.ledger.query(&Query::HeldSeizures { after: None }) {
            Ok(View::HeldSeizures(held)) => held,
            _ => vec![],
        };
        Self {
            accounts,
            fund,
            risk: *risk,
            listings,
            links,
            held,
            awaited,
            awaitable,
            in_grace: false,
            overtime: 0,
        }
    }

    pub fn bound(&self, ledger: LedgerId) -> Bound {
        self.links[ledger.index() - 1].bound.unwrap_or_default()
    }

    /// Whether a link is neither fresh, nor waiting for its first echo after an election.
    pub fn is_down(&self, ledger: LedgerId) -> bool {
        !self.bound(ledger).fresh && !self.awaited.contains_key(&ledger)
    }

    pub fn is_any_awaited(&self) -> bool {
        self.awaited.keys().any(|it| !self.bound(*it).fresh)
    }

    /// Works out which links are awaited, `passed` after the books `before`.
    pub fn await_links(
        &mut self,
        before: &Self,
        passed: Span,
        is_new_term: bool,
        protocol: Protocol,
    ) {
        let longest = protocol.stale_after;
        let is_interrupted = is_new_term || passed.0 > longest.0 / 2;
        let used = if is_interrupted { passed.0.min(longest.0 / 4) } else { passed.0 };
        let tenth = protocol.seizure_window.0 / 10;
        for link in &self.links {
            let Bound { proven, upper, fresh } = before.bound(link.peer);
            let awaitable = before.awaitable.get(&link.peer).map_or(0, |it| it.0);
            let lag =
                proven.plus(2).until(upper.unwrap_or_default()).saturating_mul(protocol.pace.0);
            let whole = longest.0 + (3 * lag.min(longest.0)).min(tenth);
            let left = match before.awaited.get(&link.peer) {
                _ if is_interrupted && fresh => whole,
                None if is_interrupted && awaitable > 0 => longest.0.min(tenth),
                left => left.map_or(0, |left| left.0.saturating_sub(used)),
            };
            let awaitable = match before.is_down(link.peer) {
                _ if self.bound(link.peer).fresh => (2 * longest.0).min(tenth),
                true if is_interrupted => 0,
                true => awaitable.saturating_sub(passed.0),
                false => awaitable,
            };
            self.awaitable.insert(link.peer, Span(awaitable));
            self.awaited.extend((left > 0).then_some((link.peer, Span(left))));
        }
    }

    /// How many heights a claim's lien surely has left before its end.
    pub fn heights_left(&self, claim: &Claim) -> u64 {
        self.bound(claim.lien.ledger).upper.unwrap_or_default().for_ends().until(self.end(claim))
    }

    pub fn end(&self, claim: &Claim) -> Height {
        claim.expiry.plus(self.overtime)
    }

    pub fn doubt(&self, of: Priced) -> Option<Doubt> {
        match of {
            Priced::Market { market } => self.listings.markets[market.index()].doubt,
            Priced::Asset { asset } => self.listings.assets[asset.index()].doubt,
        }
    }

    pub fn has_doubt(&self, account: &Account) -> bool {
        let markets = account.positions.iter().map(|it| Priced::Market { market: it.market });
        let assets = account.claims.iter().map(|it| Priced::Asset { asset: it.asset });
        markets.chain(assets).any(|of| self.doubt(of).is_some())
    }

    pub fn is_delisted(&self, market: MarketId) -> bool {
        self.listings.markets[market.index()].status == MarketStatus::Delisted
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

    /// What the pools and the seizures in flight are worth, with the held units that their debts require.
    pub fn pooled(&self) -> f64 {
        let own = self.risk.assets.iter().map(|it| self.worth(it.asset, self.own_units(it)));
        let required = self.held.iter().map(|it| {
            let needed =
                real(it.raised.0) / (1.0 - real(self.asset(it.asset).conversion_fee.wide()));
            (needed - self.worth(it.asset, it.paid)).clamp(0.0, self.worth(it.asset, it.amount))
        });
        own.chain(required).sum()
    }

    /// The units in a pool and on their way to it, without those that are held for their owners.
    pub fn own_units(&self, risk: &AssetRisk) -> Amount {
        let held = self.held.iter();
        risk.pool + risk.seizures_in_flight
            - held.filter(|it| it.asset == risk.asset).map(|it| it.amount).sum()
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
