//! Running forced closes, many accounts at a time and before any trader's order.
//!
//! Each account of a round has planned its closes, and has no order on a book. So nothing else can change it
//! before its close, and a forced close never spends what its owner is spending elsewhere. An account that
//! others beat to the bids plans again at once, and ends off the book if it may not wait.

use ledger::Context;
use wire::{FeeTier, FillKind, MarketId, Price, Rate, Refusal, Side, Size, Usd};

use super::closing::{Close, Goal};
use crate::budget::Budget;
use crate::math::magnitude;
use crate::scopes::Exchange;
use crate::shards::ForAccount;
use crate::sorting::sort_by_number;
use crate::state::account::{AccountId, FUND};
use crate::state::listings::MarketState;
use crate::trading::fees::Rates;
use crate::trading::lookahead::Demand;
use crate::trading::matcher::{Contested, Matcher};
use crate::trading::matching::{Taken, Taker};
use crate::trading::pass::Job;

/// About how long a forced order takes, for sharing markets among threads. See [`Job::steps`].
const ORDER_STEPS: usize = 12;

/// Routing this many forced orders, and settling their accounts or planning again, takes as long as a fill.
const ORDERS_PER_STEP: usize = 2;

/// An account's turn to be closed.
pub(super) struct Turn {
    pub id: AccountId,
    pub goal: Goal,
    pub close: Option<Close>,
    /// Its initial margin, if what the close frees of that counts toward a lapse.
    pub initial: Option<Usd>,
    /// Whether it is a liquidation that may wait for the book.
    pub may_wait: bool,
}

impl ForAccount for Turn {
    fn account(&self) -> AccountId {
        self.id
    }
}

/// One market's orders in a round.
struct ForcedOrders<'a> {
    takers: &'a [Taker],
    /// Their places among `takers`, and what each has taken.
    orders: &'a mut [(usize, Taken)],
    done: usize,
    budget: Budget,
}

impl ForcedOrders<'_> {
    /// Each order may spend all the budget but a step for each that follows, and is sure of one.
    fn run(&mut self, matcher: &mut Matcher) -> Result<(), Contested> {
        while let [(place, taken), later @ ..] = &mut self.orders[self.done..] {
            let mut own = Budget::new(self.budget.left().saturating_sub(later.len()).max(1) as u32);
            let result = matcher.take(&self.takers[*place], taken, &mut own);
            self.budget.spend(own.spent() as usize);
            result?;
            self.done += 1;
        }
        Ok(())
    }
}

impl Job for ForcedOrders<'_> {
    fn market(&self) -> MarketId {
        self.takers[self.orders[0].0].market
    }

    fn steps(&self) -> u16 {
        (ORDER_STEPS * self.orders.len()).try_into().unwrap_or(u16::MAX)
    }

    fn list_demands(&self, demands: &mut Vec<Demand>) {
        demands.extend(self.orders[self.done..].iter().map(|(place, _)| {
            let Taker { id: account, market, side, size, limit, .. } = self.takers[*place];
            Demand { account, market, side, size, limit }
        }));
    }
}

impl Exchange<'_> {
    /// Gives each account its turn, and leaves it reviewed or touched unless it must wait for the book. They
    /// are in order of account.
    pub(super) fn take_turns(
        &mut self,
        context: &mut Context,
        mut turns: Vec<Turn>,
        budget: &mut Budget,
    ) {
        turns.retain(|it| !(it.may_wait && self.stop_awaits_a_maker(it.id)));
        // What a close frees toward a lapse must be counted before its account is reviewed.
        let (mut off_book, reviews) = (vec![], turns.iter().all(|it| it.initial.is_none()));
        while !turns.is_empty() {
            let mut takers = vec![];
            turns.retain_mut(|turn| match turn.close.take() {
                Some(Close::OnBook(taker)) => {
                    takers.push(taker);
                    true
                }
                Some(Close::OffBook(closings)) => {
                    off_book.push((turn.id, turn.initial, closings));
                    false
                }
                None => false,
            });
            let mut answers = self.close_on_book(context, &takers, reviews, budget).into_iter();
            turns.retain(|turn| {
                let is_done = answers.next().expect("an answer for each order");
                self.count_freed(turn.id, turn.initial.filter(|_| is_done));
                !is_done
            });
            self.traders.each_account(context, self.shared, &mut turns, |owner, _, turn| {
                let standing = owner.current_standing();
                turn[0].close = owner.read().next_close(self.books, &standing, &mut turn[0].goal);
            });
        }

        let (mut closings, mut spare) = (vec![], budget.left().saturating_sub(off_book.len()));
        for (_, _, own) in &off_book {
            let further = spare.min(own.len() - 1);
            closings.extend(&own[..=further]);
            spare -= further;
        }
        self.close_and_review(context, &mut closings, reviews, budget);
        // One that the budget has cut short is judged again.
        closings.iter().for_each(|it| self.account_mut(it.id).touch());
        off_book.into_iter().for_each(|(id, initial, _)| self.count_freed(id, initial));
    }

    fn count_freed(&mut self, id: AccountId, initial: Option<Usd>) {
        if let Some(initial) = initial {
            self.account_mut(id).count_freed(initial);
        }
    }

    /// Returns for each order whether the book took any of it, or may yet do so. Each market gets a share
    /// of `budget` by the number of its orders.
    fn close_on_book(
        &mut self,
        context: &mut Context,
        takers: &[Taker],
        reviews: bool,
        budget: &mut Budget,
    ) -> Vec<bool> {
        let mut places = Vec::from_iter(0..takers.len());
        sort_by_number(&mut places, |place| takers[*place].market.0);
        let mut orders = Vec::from_iter(places.into_iter().map(|place| (place, Taken::default())));
        let markets =
            orders.chunk_by_mut(|one, other| takers[one.0].market == takers[other.0].market);
        let mut jobs = Vec::from_iter(markets.map(|orders| {
            let budget = Budget::new((budget.left() * orders.len() / takers.len()) as u32);
            ForcedOrders { takers, orders, done: 0, budget }
        }));
        self.match_markets(context, &mut jobs, reviews, |matcher, job| job.run(matcher));
        budget.spend(takers.len() / ORDERS_PER_STEP);
        jobs.iter().for_each(|job| budget.spend(job.budget.spent() as usize));

        let mut is_done = vec![false; takers.len()];
        for (place, Taken { filled, stopped, .. }) in orders {
            is_done[place] = filled > Size::ZERO || stopped.is_some();
            // One that only ran out of steps is judged again. One that met a spared maker waits.
            if filled == Size::ZERO && stopped == Some(Refusal::MarketBusy) {
                self.account_mut(takers[place].id).touch();
            }
        }
        is_done
    }

    /// Offers the fund's positions to the book.
    pub(crate) fn unwind_fund(&mut self, context: &mut Context, budget: &mut Budget) {
        let offers = self.traders.accounts[FUND].positions().nets().filter_map(|position| {
            let (market, side) = (&self.shared.listings[position.market], position.closing_side());
            let limit = unwinding_limit(market, side, &self.shared.listings.fee_tiers);
            let (kind, size) = (FillKind::Order, magnitude(position.size));
            let taker =
                Taker { id: FUND, order: None, kind, market: position.market, side, size, limit };
            (market.is_open() && taker.finds_a_maker(&self.books[position.market])).then_some(taker)
        });
        let takers = Vec::from_iter(offers.take(budget.left()));
        self.close_on_book(context, &takers, false, budget);
    }
}

/// The fund gives away no more than the lowest fees of opening a position and of buying it back.
/// Otherwise two traders in a thin market could hand it one at the mark, and take it off the fund
/// for less. It pays no fee here, so its maker gets no rebate.
fn unwinding_limit(market: &MarketState, side: Side, tiers: &[FeeTier]) -> Price {
    let Rates { taker, maker } = Rates::of(&market.terms, tiers.last());
    market.worst_price(side, (taker + maker).max(Rate::ZERO) + maker.max(Rate::ZERO))
}
