//! The sweep, which closes each bankrupt account at the prices where its solvency ran out.
//!
//! A market's anchor is the last price at which no bankrupt account had a position in it. After
//! marks move, all anchors travel to them together, in a straight line, and stop for each account
//! that fails on the way. So however far prices jump, a market leaves no debt behind.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use ledger::stored::{read_flag_and, write_flag_and};
use wire::{Anchor, Event, FinePrice, MICRO, MarketId, Pause, Rate, Side, Size, Usd};

use super::backstop::Closing;
use super::watch::Threshold;
use crate::Venue;
use crate::budget::{Budget, VISITS_PER_STEP};
use crate::math::gap;
use crate::math::{FINE_UNIT, fine, fine_value_floor, magnitude, mul_div_floor, value_floor};
use crate::state::account::{Account, AccountId, FUND};
use crate::state::collections::Sorted;
use crate::state::holders::Place;
use crate::state::listings::MarketState;
use crate::state::pricing::Pricing;
use crate::state::stake::NetPosition;

/// The whole way from the anchors to the marks. It is fine enough to order accounts by micro-dollars.
const WHOLE_WAY: i128 = 10_i128.pow(30);
/// A price has jumped if it moves this far at once. Smaller moves bring few accounts near bankruptcy.
const JUMP: Rate = Rate(50_000);
/// If no more accounts than this hold what has jumped, they are all searched in the price's block.
const SEARCHED_AT_ONCE: u64 = 65_536;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Sweep {
    pub current: Move,
    pub unfinished: bool,
    /// After a large jump: the next account to search.
    pub search: Option<u32>,
    /// How much of the whole way the anchors have gone.
    pub progress: i128,
    /// The bankrupt accounts that have something to close, by how far they get, and the reverse.
    pub queue: Sorted<(i128, AccountId)>,
    pub reach: Sorted<AccountId, i128>,
    /// The account that the anchors have stopped for, and its markets that are left, last first.
    pub closing: Option<(AccountId, Vec<MarketId>)>,
    /// For each side of a market: the holders before this place have given up all their gains.
    pub payers: Sorted<(MarketId, Side), Place>,
    /// The debtors that gain by this move. Their debts count at the anchors until it ends.
    pub recovering: Sorted<AccountId>,
}

/// The move in prices or funding that is being swept.
#[derive(Clone, Default)]
pub struct Move {
    /// Whether anything has moved since the last sweep ended.
    pub has_begun: bool,
    /// What the move had added to the contracts that each holder has given up in it.
    pub realised: Sorted<AccountId, Usd>,
    /// The funding that each long contract has paid in it.
    pub funding: Sorted<MarketId, FinePrice>,
}

impl BorshSerialize for Move {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        write_flag_and(self.has_begun, &(self.realised.clone(), self.funding.clone()), writer)
    }
}

impl BorshDeserialize for Move {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (has_begun, (realised, funding)) = read_flag_and(reader)?;
        Ok(Self { has_begun, realised, funding })
    }
}

/// A share of what is left of the way: `part` ÷ `whole`, from 0 to 1.
#[derive(Clone, Copy)]
pub struct Fraction {
    pub part: i128,
    pub whole: i128,
}

impl Fraction {
    /// Where something that goes from `start` to a negative `end` passes zero.
    fn to_zero(start: i128, end: i128) -> Self {
        match start > end {
            true => Self { part: start.max(0), whole: start - end },
            false => Self { part: 1, whole: 1 },
        }
    }

    /// The point that far from `from` to `to`, rounded toward `from`.
    fn between(self, from: i128, to: i128) -> i128 {
        from + (to - from).signum() * mul_div_floor((to - from).abs(), self.part, self.whole)
    }
}

impl Sweep {
    pub fn is_unfinished(&self) -> bool {
        self.unfinished
    }

    pub fn is_searching(&self) -> bool {
        self.search.is_some()
    }

    pub fn has_queue(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Notes that funding has moved anchors off their marks.
    pub fn note_funding(&mut self) {
        self.current.has_begun = true;
    }

    pub fn count_funding(&mut self, market: MarketId, per_contract: FinePrice) {
        self.current.funding.entry(market).or_default().0 += per_contract.0;
    }

    fn place(&mut self, id: AccountId, fraction: Option<Fraction>) {
        if let Some(reach) = self.reach.remove(&id) {
            self.queue.remove(&(reach, id));
        }
        if let Some(reach) = fraction.map(|it| it.between(self.progress, WHOLE_WAY)) {
            self.reach.insert(id, reach);
            self.queue.add((reach, id));
        }
    }
}

impl Venue {
    /// Notes that prices have just moved. After a large jump, the sweep does the search itself.
    pub(crate) fn begin_sweep(&mut self) {
        let jumped = |pricing: &Pricing| {
            let before = pricing.before.wide();
            before > 0 && gap(pricing.before, pricing.price).wide() * MICRO >= before * JUMP.wide()
        };
        let accounts = u64::from(self.accounts.len());
        let affected = match self.listings.assets.iter().any(|it| jumped(&it.pricing)) {
            true => accounts,
            false => (self.listings.markets.iter().filter(|it| jumped(&it.pricing)))
                .map(|it| it.holders.count())
                .sum(),
        };
        self.sweep.current.has_begun = true;
        self.sweep.search = (affected.min(accounts) > SEARCHED_AT_ONCE).then_some(0);
    }

    /// Gives an account its place in the queue, or takes it out. `solvency` is at the marks.
    pub(super) fn queue_for_sweep(&mut self, id: AccountId, solvency: Usd) {
        let fraction = self.runs_out(&self.accounts[id], solvency);
        self.sweep.place(id, fraction);
    }

    /// How far a bankrupt account gets, if it has a position that can be closed.
    fn runs_out(&self, account: &Account, solvency: Usd) -> Option<Fraction> {
        (solvency < Usd::ZERO && self.closable(account).next().is_some())
            .then(|| Fraction::to_zero((solvency - self.gain_from_anchors(account)).0, solvency.0))
    }

    /// A price in doubt holds a position open, but never in the middle of a move.
    fn closable(&self, account: &Account) -> impl Iterator<Item = NetPosition> {
        account.positions().nets().filter(|position| {
            let market = &self.listings[position.market];
            !market.pricing.in_doubt() || market.is_moving()
        })
    }

    /// What an account's balance at the marks exceeds its balance at the anchors by.
    pub(super) fn gain_from_anchors(&self, account: &Account) -> Usd {
        if !self.sweep.current.has_begun {
            return Usd::ZERO;
        }
        let gain = |position: NetPosition| {
            let market = &self.listings[position.market];
            value_floor(position.size, market.mark())
                - fine_value_floor(position.size, market.anchor)
        };
        account.positions().nets().map(gain).sum()
    }

    /// Starts or continues a sweep.
    pub(crate) fn sweep_bankrupt(&mut self, context: &mut Context, budget: &mut Budget) {
        if self.pause == Some(Pause::Restored) {
            return;
        }
        self.sweep.unfinished = !(self.search(context, budget) && self.close_all(context, budget));
        if !self.sweep.unfinished && self.sweep.current.has_begun {
            self.listings.markets.iter_mut().for_each(|it| it.anchor = fine(it.mark()));
            self.listings.pricings().for_each(|pricing| pricing.before = pricing.price);
            let recovering = std::mem::take(&mut self.sweep).recovering;
            recovering.keys().for_each(|id| self.touch(*id));
            self.review_touched(context);
        }
        if !self.sweep.unfinished {
            self.sweep.progress = 0;
        }
    }

    /// Continues the search after a large jump, and returns whether every account has been seen.
    fn search(&mut self, context: &mut Context, budget: &mut Budget) -> bool {
        while let Some(next) = self.sweep.search
            && !budget.is_spent()
        {
            let end = self.accounts.len().min(next + (16 * VISITS_PER_STEP) as u32);
            let before = self.touched.len();
            self.find_past(Threshold::Bankruptcy, next..end, usize::MAX);
            budget.spend(16 + self.touched.len() - before);
            self.review_touched(context);
            self.sweep.search = (end < self.accounts.len()).then_some(end);
        }
        self.sweep.search.is_none()
    }

    /// Closes accounts in the order that they fail, and returns whether none is left.
    fn close_all(&mut self, context: &mut Context, budget: &mut Budget) -> bool {
        loop {
            if let Some((id, markets)) = self.sweep.closing.take() {
                self.sweep.closing = self.close_positions(context, id, markets, budget);
                self.review_touched(context);
                if self.sweep.closing.is_some() {
                    return false;
                }
            }
            let (trader, fund) = (self.sweep.queue.first(), self.first_doubled_short());
            if trader.is_none() && fund.is_none() {
                return true;
            }
            if !budget.step() {
                return false;
            }
            match (trader, fund) {
                (_, Some((reach, fraction, market))) if trader.is_none_or(|it| reach < it.0) => {
                    self.stop_for(context, FUND, fraction, vec![market], Usd::ZERO);
                }
                _ => self.stop_for_trader(context, trader.expect("one of the two fails").1),
            }
        }
    }

    /// A short has cost the fund all that it was charged for once the price doubles.
    fn first_doubled_short(&self) -> Option<(i128, Fraction, MarketId)> {
        let doubled = |position: NetPosition| {
            let cost = self.accounts[FUND].position(position.market).cost;
            let market: &MarketState = &self.listings[position.market];
            let limit = mul_div_floor(-2 * cost.0, FINE_UNIT, -position.size.wide());
            let (start, end) = (limit - market.anchor.0, limit - fine(market.mark()).0);
            let fraction = Fraction::to_zero(start.max(0), end);
            let reach = || fraction.between(self.sweep.progress, WHOLE_WAY);
            (end < 0).then(|| (reach(), fraction, position.market))
        };
        let shorts = self.closable(&self.accounts[FUND]).filter(|it| it.size < Size::ZERO);
        shorts.filter_map(doubled).min_by_key(|(reach, ..)| *reach)
    }

    fn stop_for_trader(&mut self, context: &mut Context, id: AccountId) {
        self.sweep.place(id, None);
        let solvency = self.current_standing(id).solvency();
        let account = &self.accounts[id];
        if let Some(fraction) = self.runs_out(account, solvency) {
            let markets = self.closable(account).map(|it| it.market).collect();
            self.stop_for(context, id, fraction, markets, -solvency);
        } else {
            self.touch(id);
            self.review_touched(context);
        }
    }

    /// Moves the anchors on by `fraction`, to where `id` is closed in `markets`.
    fn stop_for(
        &mut self,
        context: &mut Context,
        id: AccountId,
        fraction: Fraction,
        mut markets: Vec<MarketId>,
        shortfall: Usd,
    ) {
        self.sweep.progress = fraction.between(self.sweep.progress, WHOLE_WAY);
        for market in &mut self.listings.markets {
            market.anchor = FinePrice(fraction.between(market.anchor.0, fine(market.mark()).0));
        }
        let anchor =
            |market: &MarketId| Anchor { market: *market, price: self.listings[*market].anchor };
        let anchors = markets.iter().map(anchor).collect();
        context.emit(Event::Bankruptcy { account: self.accounts[id].key, shortfall, anchors });
        markets.reverse();
        self.sweep.closing = Some((id, markets));
    }

    /// Returns what is left to close when the budget runs out.
    fn close_positions(
        &mut self,
        context: &mut Context,
        id: AccountId,
        mut markets: Vec<MarketId>,
        budget: &mut Budget,
    ) -> Option<(AccountId, Vec<MarketId>)> {
        while let Some(&market) = markets.last() {
            let position = self.accounts[id].net(market);
            if position.size == Size::ZERO {
                markets.pop();
            } else if budget.is_spent() {
                return Some((id, markets));
            } else {
                let closing = Closing::new(id, &position, false);
                self.close_off_book(context, &closing, magnitude(position.size), budget);
            }
        }
        None
    }
}
