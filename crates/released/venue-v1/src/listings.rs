//! Markets and assets: their terms, prices and totals.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{
    Amount, Asset, AssetId, MICRO, Market, MarketId, Price, Rate, Refusal, Side, Size, Usd,
};

use crate::collateral::expiries::Expiries;
use crate::funding::Funding;
use crate::loss::holders::Holders;
use crate::math::{clamp_unsigned, mul_div_ceil, worth_floor};
use crate::oracle::Feed;
use crate::trading::book::Book;
use crate::trading::fills::Trade;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Listings {
    pub markets: Vec<MarketState>,
    pub assets: Vec<AssetState>,
    /// Rises whenever a price, its freshness, funding or a term changes. It starts at one.
    pub epoch: u64,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct MarketState {
    pub terms: Market,
    pub feed: Feed,
    pub funding: Funding,
    pub open_interest: Size,
    pub book: Book,
    pub holders: Holders,
    /// The latest trades, oldest first.
    pub trades: VecDeque<Trade>,
    /// What the fund has put at risk here since the last settlement.
    pub fund_risk: Usd,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct AssetState {
    pub terms: Asset,
    pub feed: Feed,
    pub claimed: Amount,
    /// The part of `claimed` that gives credit, as last announced.
    pub credited: Amount,
    /// `claimed`, by coarse expiry.
    pub expiries: Expiries,
    /// What is proven to be in the pool, less the payouts issued.
    pub pool: Amount,
    /// Seizures whose result has not arrived.
    pub in_flight: Amount,
}

impl Listings {
    pub fn new(markets: &[Market], assets: &[Asset]) -> Self {
        Self {
            markets: markets.iter().map(MarketState::new).collect(),
            assets: assets.iter().map(AssetState::new).collect(),
            epoch: 1,
        }
    }

    pub fn market(&self, market: MarketId) -> Result<&MarketState, Refusal> {
        self.markets.get(market.index()).ok_or(Refusal::UnknownMarket { market })
    }

    pub fn asset(&self, asset: AssetId) -> Result<&AssetState, Refusal> {
        self.assets.get(asset.index()).ok_or(Refusal::UnknownAsset { asset })
    }

    pub fn feeds(&mut self) -> impl Iterator<Item = &mut Feed> {
        let markets = self.markets.iter_mut().map(|market| &mut market.feed);
        markets.chain(self.assets.iter_mut().map(|asset| &mut asset.feed))
    }
}

impl MarketState {
    pub fn new(terms: &Market) -> Self {
        Self {
            terms: terms.clone(),
            feed: Feed::default(),
            funding: Funding::default(),
            open_interest: Size::ZERO,
            book: Book::default(),
            holders: Holders::default(),
            trades: VecDeque::new(),
            fund_risk: Usd::ZERO,
        }
    }

    pub fn mark(&self) -> Price {
        self.feed.price
    }

    /// The worst price for `side` that is within both `slippage` and the band of the mark.
    pub fn worst_price(&self, side: Side, slippage: Rate) -> Price {
        let room = self.mark().wide() * slippage.min(self.terms.band).wide() / MICRO;
        self.beyond_mark(side, room)
    }

    /// The price that is `distance` worse than the mark for `side`, or better if that is negative.
    pub fn beyond_mark(&self, side: Side, distance: i128) -> Price {
        let price = match side {
            Side::Buy => self.mark().wide().saturating_add(distance),
            Side::Sell => self.mark().wide().saturating_sub(distance),
        };
        Price(clamp_unsigned(price)).clamp(Price(1), Price::MAX)
    }

    /// Whether `price` is worse for `side` than any fill may be.
    pub fn is_past_band(&self, side: Side, price: Price) -> bool {
        !is_within(side, price, self.worst_price(side, Rate::ONE))
    }
}

/// Whether `price` is no worse for `side` than `limit`.
pub(crate) fn is_within(side: Side, price: Price, limit: Price) -> bool {
    match side {
        Side::Buy => price <= limit,
        Side::Sell => price >= limit,
    }
}

impl AssetState {
    pub fn new(terms: &Asset) -> Self {
        Self {
            terms: terms.clone(),
            feed: Feed::default(),
            claimed: Amount::ZERO,
            credited: Amount::ZERO,
            expiries: Expiries::default(),
            pool: Amount::ZERO,
            in_flight: Amount::ZERO,
        }
    }

    pub fn haircut(&self) -> Rate {
        self.terms.haircut
    }

    /// The credit that `amount` gives.
    pub fn credit(&self, amount: Amount) -> Usd {
        worth_floor(amount, self.feed.price, self.haircut())
    }

    /// The cash that seizing `amount` raises.
    pub fn fetch(&self, amount: Amount) -> Usd {
        worth_floor(amount, self.feed.price, self.terms.conversion_fee)
    }

    /// What `amount` is worth in the pool.
    pub fn worth(&self, amount: Amount) -> Usd {
        worth_floor(amount, self.feed.price, Rate::ZERO)
    }

    /// What `amount` was last worth, rounded up, if that price is too old. An asset that never had
    /// a price gives no credit, and so holds nothing up.
    pub fn unpriced(&self, amount: Amount) -> Usd {
        match self.feed.fresh {
            true => Usd::ZERO,
            false => Usd(mul_div_ceil(amount.wide(), self.feed.price.wide(), MICRO)),
        }
    }

    /// Whether `more` can be counted. Only a ledger that lies about its supply gets near the limit.
    pub fn has_room_for(&self, more: Amount) -> bool {
        let total = self.claimed.wide() + self.pool.wide() + self.in_flight.wide() + more.wide();
        total <= 8 * Amount::MAX.wide()
    }
}

macro_rules! indexed_by {
    ($id:ty, $list:ident, $state:ty) => {
        impl Index<$id> for Listings {
            type Output = $state;

            #[inline]
            fn index(&self, id: $id) -> &$state {
                &self.$list[id.index()]
            }
        }

        impl IndexMut<$id> for Listings {
            #[inline]
            fn index_mut(&mut self, id: $id) -> &mut $state {
                &mut self.$list[id.index()]
            }
        }
    };
}

indexed_by!(MarketId, markets, MarketState);
indexed_by!(AssetId, assets, AssetState);
