//! What one account has in one market, and what that needs in margin.

use std::ops::{Add, Sub};

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{MarketId, Price, Side, Size, Usd};

use crate::collections::PerMarket;
use crate::listings::MarketState;
use crate::math::{magnitude, mul_div_ceil, share_ceil, value_ceil, value_floor};
use crate::trading::orders::Chain;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Position {
    pub market: MarketId,
    /// Its place among the market's holders.
    pub rank: u32,
    pub size: Size,
    /// Negative for a short.
    pub cost: Usd,
    /// The market's funding index when funding was last moved to cash.
    pub funded_to: Usd,
}

/// An account's open orders in one market.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Quote {
    pub market: MarketId,
    pub orders: Chain,
    /// The bids and the asks that reserve margin: those on the book that are not reduce-only.
    pub sizes: [Size; 2],
    pub notionals: [Usd; 2],
}

#[derive(Clone, Copy)]
pub struct Stake {
    pub position: Position,
    pub quote: Quote,
}

/// Sums over one stake or over a whole account, at the current marks.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Exposure {
    pub unrealised: Usd,
    /// Accrued to the account, and not yet in its cash.
    pub funding: Usd,
    pub notional: Usd,
    pub maintenance: Usd,
    /// The initial margin of positions alone.
    pub initial: Usd,
    /// What resting orders need on top of that.
    pub reserved: Usd,
    /// The part of `notional` whose mark is too old.
    pub unpriced: Usd,
}

impl PerMarket for Position {
    fn market(&self) -> MarketId {
        self.market
    }

    fn is_empty(&self) -> bool {
        self.size == Size::ZERO
    }
}

impl PerMarket for Quote {
    fn market(&self) -> MarketId {
        self.market
    }

    fn is_empty(&self) -> bool {
        self.orders.first.is_none()
    }
}

impl Position {
    /// The side that would close it.
    pub fn closing_side(&self) -> Side {
        if self.size > Size::ZERO { Side::Sell } else { Side::Buy }
    }

    /// How much of it an order on `side` could close.
    pub fn reducible(&self, side: Side) -> Size {
        (-side.signed(self.size)).max(Size::ZERO)
    }

    #[inline]
    pub fn accrued_funding(&self, market: &MarketState) -> Usd {
        if self.funded_to == market.funding.index {
            return Usd::ZERO;
        }
        let lots = self.size.0 / market.terms.lot.0;
        Usd((self.funded_to - market.funding.index).0 * i128::from(lots))
    }

    /// Returns the accrued funding, which the caller moves to cash.
    pub fn take_funding(&mut self, market: &MarketState) -> Usd {
        let accrued = self.accrued_funding(market);
        self.funded_to = market.funding.index;
        accrued
    }

    /// Adds `size` at a cost of `notional`, both signed, and returns the result that it realises.
    pub fn trade(&mut self, size: Size, notional: Usd) -> Usd {
        let (held, traded) = (magnitude(self.size).wide(), magnitude(size).wide());
        let mut realised = Usd::ZERO;
        if self.size.0.signum() == -size.0.signum() {
            let closed = held.min(traded);
            let paid = mul_div_ceil(notional.0, closed, traded);
            realised = -Usd(paid + mul_div_ceil(self.cost.0, closed, held));
        }
        self.size += size;
        self.cost += notional + realised;
        realised
    }

    #[inline(always)]
    pub fn exposure(&self, market: &MarketState) -> Exposure {
        let notional = value_ceil(magnitude(self.size), market.mark());
        Exposure {
            unrealised: value_floor(self.size, market.mark()) - self.cost,
            funding: self.accrued_funding(market),
            notional,
            maintenance: share_ceil(notional, market.terms.maintenance_margin),
            initial: share_ceil(notional, market.terms.initial_margin),
            reserved: Usd::ZERO,
            unpriced: if market.feed.fresh { Usd::ZERO } else { notional },
        }
    }
}

impl Quote {
    pub fn empty(market: MarketId) -> Self {
        Self { market, ..Self::default() }
    }

    pub fn size(&self, side: Side) -> Size {
        self.sizes[side as usize]
    }

    /// Counts `size` more at `price`, or less if it is negative.
    pub fn reserve(&mut self, side: Side, size: Size, price: Price) {
        let notional = value_ceil(magnitude(size), price);
        self.sizes[side as usize] += size;
        self.notionals[side as usize] += if size > Size::ZERO { notional } else { -notional };
    }

    /// What `position` would need beyond its own initial margin if all bids, or all asks, filled.
    pub fn reserved(&self, position: Size, market: &MarketState) -> Usd {
        let (mark, terms) = (market.mark(), &market.terms);
        let initial = |size| share_ceil(value_ceil(magnitude(size), mark), terms.initial_margin);
        let if_filled = |side: Side| {
            let (size, notional) = (side.signed(self.size(side)), self.notionals[side as usize]);
            let cost = if side == Side::Buy { notional } else { -notional };
            let loss = (cost - value_floor(size, mark)).max(Usd::ZERO);
            let fees = share_ceil(notional, terms.taker_fee.max(terms.maker_fee));
            initial(position + size) + fees + loss
        };
        let sides = [Side::Buy, Side::Sell].into_iter().filter(|it| self.size(*it) > Size::ZERO);
        let worst = sides.map(if_filled).max();
        worst.map_or(Usd::ZERO, |worst| (worst - initial(position)).max(Usd::ZERO))
    }
}

impl Stake {
    pub fn exposure(&self, market: &MarketState) -> Exposure {
        let reserved = self.quote.reserved(self.position.size, market);
        Exposure { reserved, ..self.position.exposure(market) }
    }
}

impl Exposure {
    /// What positions and resting orders need together.
    pub fn required(&self) -> Usd {
        self.initial + self.reserved
    }

    /// `cash` with its funding, less any unrealised loss.
    pub fn net_cash(&self, cash: Usd) -> Usd {
        cash + self.funding + self.unrealised.min(Usd::ZERO)
    }
}

macro_rules! fieldwise {
    ($operator:ident, $method:ident) => {
        impl $operator for Exposure {
            type Output = Self;

            #[inline]
            fn $method(self, other: Self) -> Self {
                Self {
                    unrealised: self.unrealised.$method(other.unrealised),
                    funding: self.funding.$method(other.funding),
                    notional: self.notional.$method(other.notional),
                    maintenance: self.maintenance.$method(other.maintenance),
                    initial: self.initial.$method(other.initial),
                    reserved: self.reserved.$method(other.reserved),
                    unpriced: self.unpriced.$method(other.unpriced),
                }
            }
        }
    };
}

fieldwise!(Add, add);
fieldwise!(Sub, sub);
