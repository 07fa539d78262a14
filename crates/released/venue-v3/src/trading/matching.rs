//! Meeting resting orders in price-time order. Both sides are checked again at every fill: a maker
//! that fails is cancelled and matching goes on, and a taker that fails stops.

use ledger::Context;
use wire::{
    Change, FillKind, MarketId, MarketStatus, OrderChange, Price, Rate, Refusal, Side, Size, Usd,
};

use super::fills::{Deal, OrderIds, Party};
use super::own_orders::OwnOrders;
use crate::Venue;
use crate::budget::Budget;
use crate::margin::Staged;
use crate::math::{magnitude, mul_div_ceil, share_floor, value_floor};
use crate::state::account::AccountId;
use crate::state::listings::is_within;
use crate::state::orders::Slot;

/// Ordinary bids lie a little under the mark. So an account whose worth is unsure may still close
/// this far from it.
pub(crate) const NEAR_MARK: Rate = Rate(2_500);

/// A close for a lapse passes over at most this many of its account's own orders.
const OWN_ORDERS_PASSED_MAX: usize = 64;

/// An incoming order. Without an `order`, it is the venue's own and closes a position.
pub struct Taker {
    pub id: AccountId,
    pub order: Option<OrderIds>,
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
    /// Why it stopped, if the book still had more within its limit.
    pub stopped: Option<Refusal>,
}

/// What a resting order can do.
pub struct Offer {
    pub deal: Deal,
    /// Whether it may fill only because that reduces its owner's position.
    pub only_reduces: bool,
}

/// On what ground a fill is allowed.
#[derive(PartialEq)]
pub enum Ground {
    Margin,
    Reducing,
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

impl Venue {
    pub(crate) fn take(
        &mut self,
        context: &mut Context,
        taker: &Taker,
        budget: &mut Budget,
    ) -> Taken {
        self.take_past(context, taker, &mut OwnOrders::default(), budget)
    }

    pub(super) fn take_past(
        &mut self,
        context: &mut Context,
        taker: &Taker,
        own: &mut OwnOrders,
        budget: &mut Budget,
    ) -> Taken {
        let mut taken = Taken::default();
        while taken.filled < taker.size
            && let Some((price, slot)) = self.next_maker(taker, own)
            && is_within(taker.side, price, taker.limit)
        {
            if !budget.step() {
                taken.stopped = Some(own.out_of_steps());
                break;
            }
            let wanted = taker.size - taken.filled;
            let deal = match self.offer(taker, wanted, slot, price) {
                Ok(Offer { deal, .. }) => deal,
                Err(change) if own.pass((price, slot), change) => continue,
                Err(change) => match self.remove_maker(context, slot, change) {
                    Ok(()) => continue,
                    Err(refusal) => {
                        taken.stopped = Some(refusal);
                        break;
                    }
                },
            };
            if let Err(refusal) = self.check_taker(&deal) {
                taken.stopped = Some(refusal);
                break;
            }
            self.cancel_own_orders(context, own);
            self.settle_deal(context, &deal);
            self.orders[slot].filled += deal.size;
            let order = self.shrink_order(context, slot, deal.size);
            let done = order.order.size == Size::ZERO;
            let change = if done { OrderChange::Filled } else { OrderChange::PartlyFilled };
            self.announce_order(context, deal.maker.id, order, change);
            taken.filled += deal.size;
            taken.notional += deal.notional;
        }
        taken
    }

    /// The best resting order that `taker` may meet. A lapse cancels none of its account's orders.
    fn next_maker(&self, taker: &Taker, own: &OwnOrders) -> Option<(Price, Slot)> {
        let book = &self.listings[taker.market].book;
        let best = own.next(book, &self.orders, taker.side.opposite());
        if taker.kind != FillKind::Lapse || !self.version.has(Change::OwnOrders) {
            return best;
        }
        let makers =
            std::iter::successors(best, |(price, slot)| book.after(&self.orders, *slot, *price));
        let is_open_and_own =
            |slot| self.orders[slot].account == taker.id && self.why_void(slot).is_none();
        makers.take(OWN_ORDERS_PASSED_MAX + 1).find(|(_, slot)| !is_open_and_own(*slot))
    }

    /// Cancels a resting order that could not fill, unless it is spared.
    pub(super) fn remove_maker(
        &mut self,
        context: &mut Context,
        slot: Slot,
        change: OrderChange,
    ) -> Result<(), Refusal> {
        self.require_not_spared(slot, change)?;
        self.set_aside_void_after(slot);
        self.cancel_order(context, slot, change);
        Ok(())
    }

    /// Whether any resting order may be spared now.
    pub(super) fn spares_makers(&self) -> bool {
        self.links.any_awaited()
            || self.links.awaited.has_prices()
            || self.fund.survey.is_blind()
            || self.links.ledgers().any(|ledger| self.links.is_briefly_stale(ledger))
    }

    /// An order is spared if it may lack only what the venue is about to learn: an awaited link or
    /// price, a link that has just gone stale, or the debts that a survey has yet to count.
    pub(super) fn require_not_spared(
        &self,
        slot: Slot,
        change: OrderChange,
    ) -> Result<(), Refusal> {
        if change == OrderChange::LinkStale {
            let stale = self.briefly_stale_link(self.orders[slot].account);
            stale.map_or(Ok(()), |ledger| Err(Refusal::LinkStale { ledger }))?;
        }
        if matches!(change, OrderChange::LinkStale | OrderChange::PricesStale) {
            self.links.require_none_awaited()?;
            if self.links.awaited.has_prices() {
                return Err(Refusal::PricesStale);
            }
            let cash = self.accounts[self.orders[slot].account].cash;
            let may_get_cash = self.fund.survey.is_blind() && self.cash_share().of(cash) < cash;
            if may_get_cash && self.version.has(Change::AwaitedLinks) {
                let stale = self.stale_link_in_fund().map(|ledger| Refusal::LinkStale { ledger });
                return Err(stale.unwrap_or_else(|| self.doubt_in_fund()));
            }
        }
        Ok(())
    }

    /// The deal that the order in `slot` can do for up to `wanted`, or why it must be cancelled.
    pub(super) fn offer(
        &mut self,
        taker: &Taker,
        wanted: Size,
        slot: Slot,
        price: Price,
    ) -> Result<Offer, OrderChange> {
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
            let position = self.accounts[maker.account].net(taker.market);
            size = size.min(position.reducible(maker.terms.side));
            if size == Size::ZERO {
                return Err(OrderChange::NothingToReduce);
            }
        }
        let notional = value_floor(size, price);
        let (taker_fee, maker_fee) = self.fees(taker, maker.account, size, price);
        let deal = Deal {
            market: taker.market,
            kind: taker.kind,
            side: taker.side,
            size,
            price,
            notional,
            taker: Party { id: taker.id, order: taker.order, fee: taker_fee },
            maker: Party {
                id: maker.account,
                order: Some((maker.id, maker.terms.client_id)),
                fee: maker_fee,
            },
        };
        let reserved = !maker.terms.reduce_only;
        let verdict = self.check_fill(&deal, &deal.maker, maker.terms.side, reserved);
        let ground = verdict.map_err(|refusal| change_for(&refusal))?;
        let must_reduce = ground == Ground::Reducing
            || self.listings[taker.market].status == MarketStatus::ReduceOnly;
        let only_reduces = !reserved || must_reduce && self.version.has(Change::FirmDepth);
        Ok(Offer { deal, only_reduces })
    }

    pub(super) fn check_taker(&mut self, deal: &Deal) -> Result<(), Refusal> {
        if deal.taker.order.is_none() {
            return Ok(());
        }
        let market = &self.listings[deal.market];
        let growth: Size = (deal.legs().iter())
            .map(|(party, side)| {
                let held = self.accounts[party.id].net(deal.market).size;
                (held + side.signed(deal.size)).max(Size::ZERO) - held.max(Size::ZERO)
            })
            .sum();
        if growth > Size::ZERO && market.open_interest + growth > market.terms.open_interest_cap {
            return Err(Refusal::OpenInterestCap);
        }
        self.check_fill(deal, &deal.taker, deal.side, false).map(drop)
    }

    /// A fill must leave initial margin covered, or else reduce the position without giving away
    /// what the rest of the account needs. `reserved` says whether the order reserves margin.
    fn check_fill(
        &mut self,
        deal: &Deal,
        party: &Party,
        side: Side,
        reserved: bool,
    ) -> Result<Ground, Refusal> {
        let staged @ Staged { exposure, .. } = self.staged(party.id);
        let (account, market) = (&self.accounts[party.id], &self.listings[deal.market]);
        let before = account.stake(deal.market);
        let reduces = magnitude(deal.size) <= before.position.net().reducible(side);
        if !reduces && market.status == MarketStatus::ReduceOnly {
            return Err(Refusal::MarketReduceOnly);
        }
        let mut after = before;
        let funding = after.position.take_funding(market);
        let realised = after.position.trade(side.signed(deal.size), deal.cost(side));
        if reserved {
            after.quote.reserve(side, -deal.size, deal.price);
        }
        let cash = account.cash + funding + realised - party.fee;
        let then = exposure - before.exposure(market) + after.exposure(market);
        let Err(refusal) = self.check_new_risk(&staged, cash, &then) else {
            return Ok(Ground::Margin);
        };

        if !reduces {
            return Err(refusal);
        }
        let standing = self.last_standing(account);
        let change = cash + then.funding + then.unrealised - standing.balance;
        let keeps_ratio = |equity: Usd| {
            (equity + change).0
                >= mul_div_ceil(equity.0, then.maintenance.0, exposure.maintenance.0)
        };
        let is_allowed = if self.version.has(Change::CoverAtWorseValues) {
            let size = side.signed(deal.size);
            let loss = value_floor(size, deal.price) - value_floor(size, market.mark());
            let is_near = standing.is_unsure() && loss <= share_floor(deal.notional, NEAR_MARK);
            loss <= Usd::ZERO
                || keeps_ratio(standing.worse_equity())
                || is_near && standing.solvency() + change >= Usd::ZERO
        } else {
            keeps_ratio(standing.excused_equity())
        };
        if is_allowed { Ok(Ground::Reducing) } else { Err(refusal) }
    }
}
