//! What one trader knows of itself from its feeds, and what it can afford.

use std::collections::VecDeque;
use std::time::Duration;

use wire::{Account, Amount, AssetId, Fill, LedgerId, LienId, Listings, Market, MarketId};
use wire::{AssetPrice, MarketPrice, SecretKey, Side, Size};

use super::open_orders::Handle;
use super::own_lien::OwnLien;
use crate::units::plain;

/// A sensible trader keeps this share of its margin unused.
const CUSHION: f64 = 0.1;

/// The venue's terms and latest prices, in plain dollars.
#[derive(Default)]
pub struct Quotes {
    pub markets: Vec<Quote>,
    assets: Vec<AssetQuote>,
    /// How often they have changed.
    revision: u64,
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
    /// By market.
    pub exposures: Vec<Exposure>,
    /// Their sum, and the revision of the quotes at which it holds. A maker has hundreds.
    risk: Option<(u64, Risk)>,
    pub own_liens: Vec<OwnLien>,
    /// Its free funds on each ledger that it uses.
    pub funds: Vec<Funds>,
    /// Its limit orders, oldest first. Some may be gone.
    pub orders: VecDeque<Handle>,
    /// How many more locks it will send before it has released one.
    pub locks_left: u32,
    /// Until then it takes its orders to be shed, and sends its cancels apart from them.
    pub shed_until: Duration,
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

#[derive(Clone, Copy, Default)]
struct Risk {
    unrealised: f64,
    margin: f64,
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
        Self { markets: markets.collect(), assets: assets.collect(), revision: 0 }
    }

    pub fn reset(&mut self, listings: &Listings) {
        *self = Self { revision: self.revision + 1, ..Self::new(listings) };
    }

    pub fn update(&mut self, markets: &[MarketPrice], assets: &[AssetPrice]) {
        self.revision += 1;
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

impl Risk {
    /// Adds an exposure so many `times`, which may be negative.
    fn add(&mut self, it: &Exposure, quotes: &Quotes, times: f64) {
        let Quote { terms, mark } = &quotes.markets[it.market.index()];
        let [bids, asks] = it.resting;
        let worst = (it.size + bids).0.abs().max((it.size - asks).0.abs());
        self.unrealised += times * (plain(it.size.wide()) * mark - it.cost);
        self.margin += times * plain(worst.into()) * mark * plain(terms.initial_margin.wide());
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
        let (exposures, own_liens, funds, orders, shed_until) = Default::default();
        Self {
            key,
            cash: 0.0,
            risk: None,
            exposures,
            own_liens,
            funds,
            orders,
            locks_left,
            shed_until,
        }
    }

    pub fn standing(&mut self, quotes: &Quotes) -> Standing {
        self.risk.take_if(|(revision, _)| *revision != quotes.revision);
        let (_, Risk { unrealised, margin: used }) = *self.risk.get_or_insert_with(|| {
            let mut risk = Risk::default();
            self.exposures.iter().for_each(|it| risk.add(it, quotes, 1.0));
            (quotes.revision, risk)
        });
        let credit: f64 =
            self.own_liens.iter().map(|it| quotes.credit(it.asset, it.backing())).sum();
        Standing { backing: credit + self.cash + f64::min(unrealised, 0.0), used }
    }

    pub fn exposure(&self, market: MarketId) -> Option<&Exposure> {
        Some(&self.exposures[self.place(market).ok()?])
    }

    /// Notes that its orders on one side of a market grew by `change`.
    pub fn rest(&mut self, quotes: &Quotes, market: MarketId, side: Side, change: Size) {
        self.change(quotes, market, |exposure| exposure.resting[side as usize] += change);
    }

    pub fn filled(&mut self, quotes: &Quotes, fill: &Fill) {
        self.set_cash(fill.cash);
        self.change(quotes, fill.market, |exposure| {
            exposure.size = fill.position;
            exposure.cost += plain((fill.notional + fill.realised).0);
        });
    }

    pub fn set_cash(&mut self, cash: wire::Usd) {
        self.cash = plain(cash.0);
    }

    /// Takes its cash and positions from a snapshot.
    pub fn reset(&mut self, quotes: &Quotes, account: &Account) {
        self.risk = None;
        self.set_cash(account.margin.cash);
        self.exposures.iter_mut().for_each(|it| (it.size, it.cost) = (Size::ZERO, 0.0));
        for position in &account.positions {
            self.change(quotes, position.market, |exposure| {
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

    fn place(&self, market: MarketId) -> Result<usize, usize> {
        self.exposures.binary_search_by_key(&market, |it| it.market)
    }

    fn change(&mut self, quotes: &Quotes, market: MarketId, change: impl FnOnce(&mut Exposure)) {
        let place = self.place(market).unwrap_or_else(|place| {
            self.exposures.insert(place, Exposure { market, ..Exposure::default() });
            place
        });
        let (before, exposure) = (self.exposures[place], &mut self.exposures[place]);
        change(exposure);
        if let Some((_, risk)) = self.risk.as_mut().filter(|(at, _)| *at == quotes.revision) {
            risk.add(&before, quotes, -1.0);
            risk.add(exposure, quotes, 1.0);
        }
        if exposure.size == Size::ZERO && exposure.resting == [Size::ZERO; 2] {
            self.exposures.remove(place);
        }
    }
}

#[cfg(test)]
mod tests {
    use wire::Price;

    use super::*;

    #[test]
    fn the_margin_in_use_follows_orders_and_marks() {
        let quote = |id| Quote { terms: Market::standard(MarketId(id), "M"), mark: 100.0 };
        let mut quotes = Quotes { markets: vec![quote(0), quote(1)], ..Quotes::default() };
        let mut trader = Trader::new(SecretKey::from_seed([1; 32]), 0);
        let mut used_after = |quotes: &Quotes, market, contracts: i64| {
            trader.rest(quotes, MarketId(market), Side::Buy, Size(contracts * 1_000_000));
            trader.standing(quotes).used.round()
        };
        assert_eq!(
            [(1, 2), (0, 3), (1, -1)].map(|it| used_after(&quotes, it.0, it.1)),
            [20.0, 50.0, 40.0]
        );
        quotes.update(&[MarketPrice { market: MarketId(0), price: Price(200_000_000) }], &[]);
        assert_eq!(used_after(&quotes, 1, -1), 60.0);
    }
}
