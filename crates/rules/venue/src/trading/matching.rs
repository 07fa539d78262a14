//! Meeting resting orders in price-time order. Both sides are checked again at every fill: a maker
//! that fails is cancelled and matching goes on, and a taker that fails stops.

use wire::{FillKind, MarketId, OrderChange, Price, Refusal, Side, Size, Usd};

use super::fills::{Deal, OrderIds, Party};
use super::matcher::{Contested, Matcher};
use super::own_orders::OwnOrders;
use crate::budget::Budget;
use crate::math::value_floor;
use crate::state::account::AccountId;
use crate::state::depth::Maker;
use crate::state::listings::is_within;
use crate::state::orders::Order;

/// A close for a lapse passes over at most this many of its account's own orders.
const OWN_ORDERS_PASSED_MAX: usize = 64;

/// An incoming order. Without an `order`, it is the venue's own and closes a position.
pub(crate) struct Taker {
    pub id: AccountId,
    pub order: Option<OrderIds>,
    pub kind: FillKind,
    pub market: MarketId,
    pub side: Side,
    pub size: Size,
    pub limit: Price,
}

#[derive(Default)]
pub(crate) struct Taken {
    pub filled: Size,
    pub notional: Usd,
    /// Why it stopped, if the book still had more within its limit.
    pub stopped: Option<Refusal>,
}

/// What a resting order can do.
pub(super) struct Offer {
    pub deal: Deal,
    pub is_contested: bool,
}

/// What an order's owner is told when `refusal` takes the order away.
pub(super) fn change_for(refusal: &Refusal) -> OrderChange {
    match refusal {
        Refusal::MarginShort { .. } | Refusal::InLiquidation => OrderChange::MarginShort,
        Refusal::LinkStale { .. } => OrderChange::LinkStale,
        Refusal::PricesStale | Refusal::PriceInDoubt { .. } => OrderChange::PricesStale,
        Refusal::NothingToReduce | Refusal::MarketReduceOnly => OrderChange::NothingToReduce,
        Refusal::OutsideBand { .. } => OrderChange::OutsideBand,
        Refusal::OpenInterestCap => OrderChange::OpenInterestCap,
        Refusal::MarketBusy => OrderChange::MatchLimit,
        Refusal::WouldCross => OrderChange::WouldCross,
        _ => OrderChange::Cancelled,
    }
}

impl Matcher<'_> {
    /// Adds what `taker` can fill to `taken`, and so goes on from where it was contested.
    pub(crate) fn take(
        &mut self,
        taker: &Taker,
        taken: &mut Taken,
        budget: &mut Budget,
    ) -> Result<(), Contested> {
        self.take_past(taker, &mut OwnOrders::default(), taken, budget)
    }

    pub(super) fn take_past(
        &mut self,
        taker: &Taker,
        own: &mut OwnOrders,
        taken: &mut Taken,
        budget: &mut Budget,
    ) -> Result<(), Contested> {
        while taken.stopped.is_none()
            && taken.filled < taker.size
            && let Some(maker) = self.next_maker(taker, own)
            && is_within(taker.side, maker.price, taker.limit)
        {
            if budget.is_spent() {
                if taker.order.is_some() && !self.is_alone() {
                    return Err(Contested);
                }
                taken.stopped = Some(own.out_of_steps());
                break;
            }
            let wanted = taker.size - taken.filled;
            if !self.sheet.lookahead.reach(self.traders, self.shared, taker.market, maker.order.id)
            {
                self.traders.warm_next_maker(self.book, &maker, wanted);
                self.traders.warm_stake(self.shared, maker.order.account, self.id());
            }
            let order = self.order_of(&maker);
            match self.offer(taker, wanted, &maker, &order) {
                Ok(Offer { deal, is_contested }) => match self.check_taker(&deal) {
                    Ok(is_taker_contested) if is_contested || is_taker_contested => {
                        return Err(Contested);
                    }
                    Ok(_) => {
                        self.cancel_own_orders(own, deal.price);
                        budget.spend(self.fill_maker(&deal, &order));
                        taken.filled += deal.size;
                        taken.notional += deal.notional;
                    }
                    Err(refusal) => taken.stopped = Some(refusal),
                },
                Err(change) if self.pass_own(own, taker.id, maker, change) => {}
                Err(change) => taken.stopped = self.remove_maker(&maker, &order, change).err(),
            }
            budget.spend(1);
        }
        Ok(())
    }

    /// Makes a trade with a resting `order`. Returns how many other orders that removed.
    fn fill_maker(&mut self, deal: &Deal, order: &Order) -> usize {
        let places = self.fill_both_sides(deal);
        let left = order.terms.size - deal.size;
        let after = Order { filled: order.filled + deal.size, ..order.with_size(left) };
        self.shrink_order(deal.maker.id, order, after);
        let change =
            if left == Size::ZERO { OrderChange::Filled } else { OrderChange::PartlyFilled };
        self.announce_order(deal.maker.id, after.view(), change);
        if let Some(group) = order.tags.group {
            self.count_fill(deal, group);
        }
        self.end_exits(deal, places)
    }

    /// The best resting order that `taker` may meet. A lapse cancels none of its account's orders.
    #[inline]
    fn next_maker(&self, taker: &Taker, own: &OwnOrders) -> Option<Maker> {
        let best = own.next(self.book, taker.side.opposite());
        if taker.kind != FillKind::Lapse {
            return best;
        }
        let makers = std::iter::successors(best, |maker| self.book.depth.after(maker));
        let is_open_and_own = |maker: &Maker| {
            maker.order.account == taker.id
                && self.why_void(taker.id, &self.order_of(maker)).is_none()
        };
        makers.take(OWN_ORDERS_PASSED_MAX + 1).find(|maker| !is_open_and_own(maker))
    }

    /// Cancels a resting order that could not fill, unless it is spared.
    pub(super) fn remove_maker(
        &mut self,
        maker: &Maker,
        order: &Order,
        change: OrderChange,
    ) -> Result<(), Refusal> {
        self.require_not_spared(maker.order.account, change)?;
        self.cancel_order(maker.order.account, order, change);
        self.set_aside_void_after(maker);
        Ok(())
    }

    /// Whether any resting order may be spared now.
    pub(super) fn spares_makers(&self) -> bool {
        !self.shared.permits().cancel_any_maker
            || self.shared.awaited_prices.any()
            || self.treasury.fund.survey.is_blind()
    }

    /// An order is spared if it may lack only what the venue is about to learn: an awaited link or
    /// price, a link that has just gone stale, or the debts that a survey has yet to count.
    pub(super) fn require_not_spared(
        &self,
        owner: AccountId,
        change: OrderChange,
    ) -> Result<(), Refusal> {
        if change == OrderChange::LinkStale {
            let stale = self.account(owner).briefly_stale_link(self.treasury);
            stale.map_or(Ok(()), |ledger| Err(Refusal::LinkStale { ledger }))?;
        }
        if matches!(change, OrderChange::LinkStale | OrderChange::PricesStale) {
            self.shared.permits().require_none_awaited()?;
            if self.shared.awaited_prices.any() {
                return Err(Refusal::PricesStale);
            }
            let cash =
                self.participant(owner).map_or(self.traders.accounts[owner].cash, |it| it.cash);
            let may_get_cash =
                self.treasury.fund.survey.is_blind() && self.treasury.cash_share().of(cash) < cash;
            if may_get_cash {
                let stale = self
                    .treasury
                    .stale_link_in_fund(self.shared)
                    .map(|ledger| Refusal::LinkStale { ledger });
                return Err(stale.unwrap_or_else(|| self.treasury.doubt_in_fund(self.shared)));
            }
        }
        Ok(())
    }

    /// The deal that a resting `order` can do for up to `wanted`, or why it must be cancelled.
    #[inline(always)]
    pub(super) fn offer(
        &mut self,
        taker: &Taker,
        wanted: Size,
        maker: &Maker,
        order: &Order,
    ) -> Result<Offer, OrderChange> {
        let (owner, side, price) = (maker.order.account, maker.side, maker.price);
        if let Some(change) = self.why_void(owner, order) {
            return Err(change);
        }
        let key = |id| &self.traders.accounts[id].key;
        if owner == taker.id
            || taker.kind == FillKind::Order && key(owner).is_related_to(key(taker.id))
        {
            return Err(OrderChange::SelfTrade);
        }
        if self.market.is_past_band(side, price) {
            return Err(OrderChange::OutsideBand);
        }
        let mut size = wanted.min(order.terms.size);
        if order.terms.reduce_only {
            size = size.min(self.net(owner).reducible(side));
            if size == Size::ZERO {
                return Err(OrderChange::NothingToReduce);
            }
        }
        let (taker_fee, maker_fee) = self.fees(taker, owner, size, price);
        let deal = Deal {
            market: taker.market,
            kind: taker.kind,
            side: taker.side,
            size,
            price,
            notional: value_floor(size, price),
            taker: Party { id: taker.id, order: taker.order, fee: taker_fee },
            maker: Party {
                id: owner,
                order: Some((order.id, order.terms.client_id)),
                fee: maker_fee,
            },
        };
        let is_reserved = !order.terms.reduce_only;
        let is_contested =
            self.clear(&deal, &deal.maker, side, is_reserved).map_err(|it| change_for(&it))?;
        let may_trip = order.tags.group.is_some_and(|it| self.may_trip_with_others(&deal, it));
        Ok(Offer { deal, is_contested: is_contested || may_trip })
    }

    /// Returns whether the taker's side of `deal` is contested.
    #[inline(always)]
    pub(super) fn check_taker(&mut self, deal: &Deal) -> Result<bool, Refusal> {
        if deal.taker.order.is_none() {
            return Ok(false);
        }
        if self.check_takers_group(deal)? {
            return Ok(true);
        }
        let room = self.market.terms.open_interest_cap - self.book.open_interest;
        let growth = deal.legs().into_iter().map(|(party, side)| {
            let held = self.net(party.id).size;
            (held + side.signed(deal.size)).max(Size::ZERO) - held.max(Size::ZERO)
        });
        if deal.size > room && growth.sum::<Size>() > room.max(Size::ZERO) {
            return Err(Refusal::OpenInterestCap);
        }
        self.clear(deal, &deal.taker, deal.side, false)
    }
}
