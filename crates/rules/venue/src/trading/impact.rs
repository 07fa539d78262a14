//! The impact price: what a taker of [`IMPACT_NOTIONAL`] would get, worked out without trading.
//!
//! Each order is filled on trial, so the next is judged by the position, margin and protection that
//! its account would have left. The trial fills are undone before the market's pass ends.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use wire::{Key, MICRO, OrderChange, Price, Side, Size, Usd};

use super::fills::Deal;
use super::matcher::Matcher;
use super::matching::Offer;
use crate::MAKERS_MAX;
use crate::budget::{Budget, READS_MAX, READS_PER_STEP};
use crate::funding::Sampling;
use crate::math::mul_div_ceil;
use crate::state::account::{AccountId, FUND};
use crate::state::listings::is_within;
use crate::state::orders::Order;
use crate::state::stake::Stake;

/// The premium goes by the average price of an order this large.
const IMPACT_NOTIONAL: Usd = Usd::whole(6_000);
/// An order is dust if it would fill for less than this, which is the default minimum value.
const DUST: Usd = Usd::whole(10);
/// If all the orders that a sample may check fall short of the notional, at least this many are dust.
const DUST_IN_THE_WAY: usize = MAKERS_MAX as usize - (IMPACT_NOTIONAL.0 / DUST.0) as usize;

/// Dust used up a sample's steps. Some of it has been cancelled, so the next try gets further.
pub(crate) struct Obstructed;

#[derive(Default)]
struct Trial {
    /// The stake and cash of each account before its first trial fill.
    before: BTreeMap<AccountId, (Stake, Usd)>,
    /// Each account's dust, with what it would be told of the cancellation.
    dust: BTreeMap<AccountId, Vec<(Order, OrderChange)>>,
    is_out_of_steps: bool,
}

impl Matcher<'_> {
    /// The average price of the best [`IMPACT_NOTIONAL`] that could fill on `side`, if there is that
    /// much. It looks only if the best price is beyond the mark, as no other gives a premium.
    /// The market's pass must have no real fills.
    pub(crate) fn impact_price(
        &mut self,
        side: Side,
        sampling: Sampling,
        topping_up: &BTreeSet<Key>,
        budget: &mut Budget,
    ) -> Result<Option<Price>, Obstructed> {
        let mut trial = Trial::default();
        let price = self.take_on_trial(side, sampling, topping_up, &mut trial, budget);
        for (id, before) in trial.before {
            let participant = self.participant_mut(id);
            (participant.stake, participant.cash) = before;
            participant.cash_events.clear();
        }
        self.sheet.tallies.clear();
        let count = trial.dust.values().map(Vec::len).sum::<usize>();
        if !trial.is_out_of_steps || count < DUST_IN_THE_WAY {
            return Ok(price);
        }
        // Those with the most dust lose it first, so that a bystander keeps its few small orders.
        let mut dust = Vec::from_iter(trial.dust);
        dust.sort_by_key(|(_, orders)| Reverse(orders.len()));
        let orders = dust.iter().flat_map(|(id, own)| own.iter().rev().map(move |it| (*id, it)));
        for (id, (order, change)) in orders.take(count / 2) {
            self.cancel_order(id, order, *change);
            budget.spend(1);
        }
        Err(Obstructed)
    }

    fn take_on_trial(
        &mut self,
        side: Side,
        sampling: Sampling,
        topping_up: &BTreeSet<Key>,
        trial: &mut Trial,
        budget: &mut Budget,
    ) -> Option<Price> {
        let (mark, lot) = (self.market.mark(), self.market.terms.lot);
        let mut next = self.book.depth.best(side).filter(|it| !is_within(side, it.price, mark));
        let (mut left, mut size, mut cost) = (IMPACT_NOTIONAL.0 * MICRO, 0, 0);
        let (last, mut skipped) = (self.last_arrival_to_count(sampling), 0);
        for _ in 0..MAKERS_MAX {
            while let Some(late) = next.filter(|it| it.order.arrival > last && skipped < READS_MAX)
            {
                (next, skipped) = (self.book.depth.after(&late), skipped + 1);
                budget.spend(usize::from(skipped.is_multiple_of(READS_PER_STEP)));
            }
            let maker = next.filter(|it| it.order.arrival <= last)?;
            budget.spend(1);
            next = self.book.depth.after(&maker);
            let (price, owner, order) = (maker.price, maker.order.account, self.order_of(&maker));
            let needed = mul_div_ceil(left, 1, price.wide());
            let wanted = Size(needed.min(Size::MAX.wide()) as i64).max(lot);
            // The fund has no resting orders, so it stands for any other account.
            let Offer { deal, .. } = match self.fillable(FUND, &maker, &order, wanted) {
                Ok(offer) => offer,
                Err(change) => {
                    let is_cancelled = sampling.cancels
                        && !trial.before.contains_key(&owner)
                        && !self.may_recover(owner, change, topping_up);
                    if is_cancelled {
                        self.cancel_order(owner, &order, change);
                    } else {
                        // No taker gets past an order that is spared.
                        self.require_not_spared(owner, change).ok()?;
                        trial.dust.entry(owner).or_default().push((order, change));
                    }
                    continue;
                }
            };
            self.fill_on_trial(&deal, &order, trial);
            let part = deal.size.wide().min(needed);
            (size, cost) = (size + part, cost + part * price.wide());
            left -= part * price.wide();
            if left <= 0 {
                return Some(Price((cost / size) as u64));
            }
        }
        trial.is_out_of_steps = true;
        None
    }

    /// Takers run in a block's first round, unless they wait for their own orders. So an order from a
    /// later round, which the next block may cancel ahead of its takers, has not been on offer yet.
    fn last_arrival_to_count(&self, sampling: Sampling) -> u64 {
        let limits = [sampling.arrived_by, self.traders.queues.first_round_ended];
        limits.into_iter().flatten().min().unwrap_or(u64::MAX)
    }

    /// Whether what keeps an order from filling may be about to pass. Nobody has asked to trade, so it can stay.
    fn may_recover(&self, id: AccountId, change: OrderChange, topping_up: &BTreeSet<Key>) -> bool {
        match change {
            OrderChange::LinkStale | OrderChange::PricesStale => true,
            // This block's messages have yet to be applied.
            OrderChange::MarginShort => topping_up.contains(&self.traders.accounts[id].key),
            _ => false,
        }
    }

    /// Changes all that the maker's later orders are judged by, and announces nothing.
    fn fill_on_trial(&mut self, deal: &Deal, order: &Order, trial: &mut Trial) {
        let (id, side, market) = (deal.maker.id, order.terms.side, self.market);
        let participant = self.participant_mut(id);
        trial.before.entry(id).or_insert((participant.stake, participant.cash));
        let Stake { position, quote } = &mut participant.stake;
        participant.cash += position.take_funding(market) - deal.maker.fee;
        participant.cash += position.trade(side.signed(deal.size), deal.cost(side));
        quote.discount(order);
        quote.count(&order.with_size(order.terms.size - deal.size));
        // This marks it as having filled, though there is no such event.
        participant.cash_events.push(0);
        if let Some(group) = order.tags.group {
            self.tally_fill(deal, group);
        }
        if deal.notional < DUST {
            trial.dust.entry(id).or_default().push((*order, OrderChange::MatchLimit));
        }
    }
}
