//! What one trader knows of itself from its feeds, and what it can afford.

use std::collections::VecDeque;

use wire::{Account, Amount, AssetId, Fill, LedgerId, LienId, Listings, Market, MarketId};
use wire::{AssetPrice, MarketPrice, SecretKey, Side, Size};

use super::own_lien::OwnLien;
use crate::units::plain;

/// A sensible trader keeps this share of its margin unused.
const CUSHION: f64 = 0.1;

/// The venue's terms and latest prices, in plain dollars.
pub struct Quotes {
    pub markets: Vec<Quote>,
    assets: Vec<AssetQuote>,
}

pub struct Quote {
    pub terms: Market,
    pub mark: f64,
}

struct AssetQuote {
    price: f64,
    haircut: f64,
}

pub struct Trader {
    pub key: SecretKey,
    cash: f64,
    pub exposures: Vec<Exposure>,
    pub own_liens: Vec<OwnLien>,
    /// Its free funds on each ledger that it uses.
    pub funds: Vec<Funds>,
    /// The numbers of its limit orders, oldest first. Some may be gone.
    pub orders: VecDeque<u64>,
    /// How many more locks it will send before it has released one.
    pub locks_left: u32,
}

#[derive(Clone, Copy)]
pub struct Funds {
    pub ledger: LedgerId,
    pub asset: AssetId,
    pub free: Amount,
}

/// A trader's position in one market, and the sizes of its orders there.
#[derive(Clone, Copy, Default)]
pub struct Exposure {
    pub market: MarketId,
    pub size: Size,
    cost: f64,
    /// By [`Side`].
    pub resting: [Size; 2],
}

/// A trader's margin, by the venue's rule for new risk.
#[derive(Clone, Copy)]
pub struct Standing {
    pub backing: f64,
    pub used: f64,
}

impl Quotes {
    pub fn new(listings: &Listings) -> Self {
        let markets = listings.markets.iter().map(|listed| Quote {
            terms: listed.market.clone(),
            mark: plain(listed.mark.unwrap_or_default().wide()),
        });
        let assets = listings.assets.iter().map(|listed| AssetQuote {
            price: plain(listed.price.unwrap_or_default().wide()),
            haircut: plain(listed.asset.haircut.wide()),
        });
        Self { markets: markets.collect(), assets: assets.collect() }
    }

    pub fn update(&mut self, markets: &[MarketPrice], assets: &[AssetPrice]) {
        for MarketPrice { market, price } in markets {
            if let Some(quote) = self.markets.get_mut(market.index()) {
                quote.mark = plain(price.wide());
            }
        }
        for AssetPrice { asset, price } in assets {
            if let Some(quote) = self.assets.get_mut(asset.index()) {
                quote.price = plain(price.wide());
            }
        }
    }

    pub fn price(&self, asset: AssetId) -> f64 {
        self.assets[asset.index()].price
    }

    pub fn credit(&self, asset: AssetId, amount: Amount) -> f64 {
        let quote = &self.assets[asset.index()];
        plain(amount.wide()) * quote.price * (1.0 - quote.haircut)
    }
}

impl Standing {
    /// The margin that it would put to more risk, or release.
    pub fn spare(self) -> f64 {
        self.backing * (1.0 - CUSHION) - self.used
    }
}

impl Trader {
    pub fn new(key: SecretKey, locks_left: u32) -> Self {
        let (exposures, own_liens, funds, orders) = Default::default();
        Self { key, cash: 0.0, exposures, own_liens, funds, orders, locks_left }
    }

    pub fn standing(&self, quotes: &Quotes) -> Standing {
        let (mut unrealised, mut used) = (0.0, 0.0);
        for it in &self.exposures {
            let Quote { terms, mark } = &quotes.markets[it.market.index()];
            let [bids, asks] = it.resting;
            let worst = (it.size + bids).0.abs().max((it.size - asks).0.abs());
            unrealised += plain(it.size.wide()) * mark - it.cost;
            used += plain(worst.into()) * mark * plain(terms.initial_margin.wide());
        }
        let credit: f64 =
            self.own_liens.iter().map(|it| quotes.credit(it.asset, it.backing())).sum();
        Standing { backing: credit + self.cash + f64::min(unrealised, 0.0), used }
    }

    pub fn exposure(&self, market: MarketId) -> Exposure {
        self.exposures.iter().find(|it| it.market == market).copied().unwrap_or_default()
    }

    /// Notes that its orders on one side of a market grew by `change`.
    pub fn rest(&mut self, market: MarketId, side: Side, change: Size) {
        self.change(market, |exposure| exposure.resting[side as usize] += change);
    }

    pub fn filled(&mut self, fill: &Fill) {
        self.set_cash(fill.cash);
        self.change(fill.market, |exposure| {
            exposure.size = fill.position;
            exposure.cost += plain((fill.notional + fill.realised).0);
        });
    }

    pub fn set_cash(&mut self, cash: wire::Usd) {
        self.cash = plain(cash.0);
    }

    /// Takes its cash and positions from a snapshot.
    pub fn reset(&mut self, account: &Account) {
        self.set_cash(account.margin.cash);
        self.exposures.iter_mut().for_each(|it| (it.size, it.cost) = (Size::ZERO, 0.0));
        for position in &account.positions {
            self.change(position.market, |exposure| {
                (exposure.size, exposure.cost) = (position.size, plain(position.cost.0));
            });
        }
    }

    /// Its record of a lien, new if it had none.
    pub fn own_lien(&mut self, lien: LienId, asset: AssetId) -> &mut OwnLien {
        let place = self.own_liens.iter().position(|it| it.id == lien).unwrap_or_else(|| {
            self.own_liens.push(OwnLien::new(lien, asset));
            self.own_liens.len() - 1
        });
        &mut self.own_liens[place]
    }

    pub fn known_stake(&mut self, lien: LienId) -> Option<&mut OwnLien> {
        self.own_liens.iter_mut().find(|it| it.id == lien)
    }

    fn change(&mut self, market: MarketId, change: impl FnOnce(&mut Exposure)) {
        let place = self.exposures.iter().position(|it| it.market == market).unwrap_or_else(|| {
            self.exposures.push(Exposure { market, ..Exposure::default() });
            self.exposures.len() - 1
        });
        let exposure = &mut self.exposures[place];
        change(exposure);
        if exposure.size == Size::ZERO && exposure.resting == [Size::ZERO; 2] {
            self.exposures.swap_remove(place);
        }
    }
}
