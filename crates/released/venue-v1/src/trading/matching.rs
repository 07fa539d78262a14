//! Meeting resting orders in price-time order. Both sides are checked again at every fill: a maker
//! that fails is cancelled and matching goes on, and a taker that fails stops.

use crate::Context;
use wire::{FillKind, MarketId, OrderChange, OrderId, Price, Refusal, Side, Size, Usd};

use super::fills::{Deal, Party};
use super::orders::Slot;
use crate::account::{AccountId, FUND};
use crate::budget::Budget;
use crate::listings::is_within;
use crate::math::{magnitude, mul_div_ceil, share_ceil, value_floor};
use crate::{MAKERS_MAX, Venue};

/// An incoming order. Without an `order`, it is the venue's own and closes a position.
pub struct Taker {
    pub id: AccountId,
    pub order: Option<OrderId>,
    pub kind: FillKind,
    pub market: MarketId,
    pub side: Side,
    pub size: Size,
    pub limit: Price,
}

#[derive(Default)]
pub struct Taken {
    pub filled: Size,
    pub notional: Usd,
    /// How many resting orders it filled or cancelled.
    pub met: usize,
    /// Why it stopped, if the book still had more within its limit.
    pub stopped: Option<Refusal>,
}

/// What an order's owner is told when `refusal` takes the order away.
pub(super) fn change_for(refusal: &Refusal) -> OrderChange {
    match refusal {
        Refusal::MarginShort { .. } | Refusal::InLiquidation => OrderChange::MarginShort,
        Refusal::LinkStale { .. } => OrderChange::LinkStale,
        Refusal::PricesStale => OrderChange::PricesStale,
        Refusal::NothingToReduce => OrderChange::NothingToReduce,
        Refusal::OutsideBand { .. } => OrderChange::OutsideBand,
        Refusal::OpenInterestCap => OrderChange::OpenInterestCap,
        _ => OrderChange::Cancelled,
    }
}

impl Venue {
    pub(crate) fn take(
        &mut self,
        context: &mut Context,
        taker: &Taker,
        budget: &mut Budget,
    ) -> Taken {
        let mut taken = Taken::default();
        while taken.filled < taker.size
            && let Some((price, slot)) =
                self.listings[taker.market].book.best(taker.side.opposite())
            && is_within(taker.side, price, taker.limit)
        {
            if !budget.step() {
                let what = "resting orders for one order to meet".to_owned();
                taken.stopped = Some(Refusal::PastLimit { what, limit: MAKERS_MAX.into() });
                break;
            }
            taken.met += 1;
            let deal = match self.offer(taker, taker.size - taken.filled, slot, price) {
                Ok(deal) => deal,
                Err(change) => {
                    self.cancel_order(context, slot, change);
                    continue;
                }
            };
            if let Err(refusal) = self.check_taker(&deal) {
                taken.stopped = Some(refusal);
                break;
            }
            self.settle_deal(context, &deal);
            let order = self.shrink_order(context, slot, deal.size);
            let done = order.order.size == Size::ZERO;
            let change = if done { OrderChange::Filled } else { OrderChange::PartlyFilled };
            self.announce_order(context, deal.maker.id, order, change);
            taken.filled += deal.size;
            taken.notional += deal.notional;
        }
        taken
    }

    /// The deal that the order in `slot` can do for up to `wanted`, or why it must be cancelled.
    fn offer(
        &mut self,
        taker: &Taker,
        wanted: Size,
        slot: Slot,
        price: Price,
    ) -> Result<Deal, OrderChange> {
        let (maker, market) = (self.orders[slot], &self.listings[taker.market]);
        if let Some(change) = self.why_void(slot) {
            return Err(change);
        }
        if maker.account == taker.id {
            return Err(OrderChange::SelfTrade);
        }
        if market.is_past_band(maker.terms.side, price) {
            return Err(OrderChange::OutsideBand);
        }
        let mut size = wanted.min(maker.terms.size);
        if maker.terms.reduce_only {
            let position = self.accounts[maker.account].position(taker.market);
            size = size.min(position.reducible(maker.terms.side));
            if size == Size::ZERO {
                return Err(OrderChange::NothingToReduce);
            }
        }
        let notional = value_floor(size, price);
        let maker_fee = share_ceil(notional, market.terms.maker_fee);
        let deal = Deal {
            market: taker.market,
            kind: taker.kind,
            side: taker.side,
            size,
            price,
            notional,
            taker: Party {
                id: taker.id,
                order: taker.order,
                fee: self.taker_fee(taker, size, price),
            },
            maker: Party { id: maker.account, order: Some(maker.id), fee: maker_fee },
        };
        let reserved = !maker.terms.reduce_only;
        let verdict = self.check_fill(&deal, &deal.maker, maker.terms.side, reserved);
        verdict.map(|()| deal).map_err(|refusal| change_for(&refusal))
    }

    fn taker_fee(&mut self, taker: &Taker, size: Size, price: Price) -> Usd {
        let (market, notional) = (&self.listings[taker.market], value_floor(size, price));
        match taker.kind {
            FillKind::Order if taker.id != FUND => share_ceil(notional, market.terms.taker_fee),
            FillKind::Liquidation => {
                let (closed, size) = (value_floor(size, market.mark()), taker.side.signed(size));
                let result = value_floor(size, market.mark()) - value_floor(size, price);
                let standing = self.current_standing(taker.id);
                // The rest of the account keeps its share, as it may close at the same price.
                let spare =
                    self.liquidation_equity(&standing).min(standing.solvency_behind(closed));
                let left = (spare + result).max(Usd::ZERO);
                share_ceil(notional, self.terms.liquidation_fee).min(left)
            }
            _ => Usd::ZERO,
        }
    }

    fn check_taker(&mut self, deal: &Deal) -> Result<(), Refusal> {
        if deal.taker.order.is_none() {
            return Ok(());
        }
        let market = &self.listings[deal.market];
        let growth: Size = (deal.legs().iter())
            .map(|(party, side)| {
                let held = self.accounts[party.id].position(deal.market).size;
                (held + side.signed(deal.size)).max(Size::ZERO) - held.max(Size::ZERO)
            })
            .sum();
        if growth > Size::ZERO && market.open_interest + growth > market.terms.open_interest_cap {
            return Err(Refusal::OpenInterestCap);
        }
        self.check_fill(deal, &deal.taker, deal.side, false)
    }

    /// A fill must leave initial margin covered, or else reduce the position without worsening the
    /// ratio of equity to maintenance margin. `reserved` says whether the order reserves margin.
    fn check_fill(
        &mut self,
        deal: &Deal,
        party: &Party,
        side: Side,
        reserved: bool,
    ) -> Result<(), Refusal> {
        self.restage(party.id);
        let exposure = self.accounts[party.id].exposure(&self.listings);
        let (account, market) = (&self.accounts[party.id], &self.listings[deal.market]);
        let before = account.stake(deal.market);
        let mut after = before;
        let funding = after.position.take_funding(market);
        let realised = after.position.trade(side.signed(deal.size), deal.cost(side));
        if reserved {
            after.quote.reserve(side, -deal.size, deal.price);
        }
        let cash = account.cash + funding + realised - party.fee;
        let then = exposure - before.exposure(market) + after.exposure(market);
        let Err(refusal) = self.check_new_risk(account, cash, &then) else { return Ok(()) };

        if magnitude(deal.size) > before.position.reducible(side) {
            return Err(refusal);
        }
        let standing = self.standing(account);
        let equity = self.liquidation_equity(&standing);
        let equity_then = equity - standing.balance + cash + then.funding + then.unrealised;
        let least = mul_div_ceil(equity.0, then.maintenance.0, exposure.maintenance.0);
        if equity_then.0 >= least { Ok(()) } else { Err(refusal) }
    }
}
