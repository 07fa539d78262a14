//! The sweep, which closes each bankrupt account at the prices where its solvency ran out.
//!
//! A market's anchor is the last price at which no bankrupt account had a position in it. After
//! marks move, all anchors travel to them together, in a straight line, and stop for each account
//! that fails on the way. So however far prices jump, a market leaves no debt behind.
//!
//! Accounts that fail almost together are closed in one round, and the anchors stop for the first. Each
//! of the others closes its losing positions a little further on, and the rest at the anchors. No
//! counterparty then does worse than at the anchors, so all stay solvent there in any order of closing.
//!
//! Just after an outage, an account's solvency can depend on a price that is still on its way. The
//! sweep waits for that price, since anchors that have moved on cannot go back.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{Anchor, Event, FinePrice, MICRO, MarketId, Pause, Rate, Seizure, Size, Usd};

use super::backstop::{Cause, Closing};
use super::watch::Threshold;
use crate::Venue;
use crate::budget::{Budget, VISITS_PER_STEP};
use crate::math::{
    FINE_UNIT, fine, fine_value_floor, gap, mul_div_ceil, mul_div_floor, value_floor,
};
use crate::parts::Shared;
use crate::restore::shortfalls::Shortfalls;
use crate::scopes::{AccountMut, AccountRef};
use crate::standing::Standing;
use crate::state::account::{AccountId, FUND};
use crate::state::collections::Sorted;
use crate::state::listings::MarketState;
use crate::state::per_account::PerAccount;
use crate::state::pricing::Pricing;
use crate::state::stake::NetPosition;

/// The whole way from the anchors to the marks. It is fine enough to order accounts by micro-dollars.
const WHOLE_WAY: i128 = 10_i128.pow(30);
/// A price has jumped if it moves this far at once. Smaller moves bring few accounts near bankruptcy.
const JUMP: Rate = Rate(50_000);
/// If no more accounts than this hold what has jumped, they are all searched in the price's block.
const SEARCHED_AT_ONCE: u64 = 65_536;
/// Accounts may share a round if no price moves by more than this between their failures. That is about a
/// block's work in a deep crash, and bounds what their counterparties gain or lose by it.
const TOGETHER: Rate = Rate(1_000);
/// The steps that are kept for each position of a round: a trade or two, and its share of a ranking.
const STEPS_PER_POSITION: usize = 2;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sweep {
    /// After a large jump: the next account to search.
    search: Option<u32>,
    /// What is left of the positions that the anchors have stopped for.
    closings: Vec<Closing>,
}

/// What the current sweep keeps about accounts.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Swept {
    /// The bankrupt accounts that have something to close, by how far they get, and the reverse.
    queue: Sorted<(i128, AccountId)>,
    reach: PerAccount<i128>,
    /// The debtors that gain by this move. Their debts count at the anchors until it ends. Accounts
    /// whose claims are to be sealed wait here too.
    pub(super) recovering: Sorted<AccountId>,
    /// The accounts that are bankrupt unless their added units get a price that is awaited.
    awaiting: Sorted<AccountId>,
    /// The accounts that have locked, topped up or extended since prices stopped.
    relocked: Sorted<AccountId>,
    /// What this move had added to the contracts and claims that each holder has given up in it.
    pub(super) realised: PerAccount<Usd>,
}

/// The move in prices or funding that is being swept.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Move {
    /// Whether anything has moved since the last sweep ended.
    pub has_begun: bool,
    /// Whether the sweep has accounts left to find or close.
    pub is_unfinished: bool,
    /// How much of the whole way the anchors have gone.
    progress: i128,
    /// The funding that each long contract has paid in it.
    pub funding: Sorted<MarketId, FinePrice>,
}

/// A share of what is left of the way: `part` ÷ `whole`, from 0 to 1.
#[derive(Clone, Copy)]
struct Fraction {
    part: i128,
    whole: i128,
}

impl Fraction {
    const NONE: Self = Self { part: 0, whole: 1 };
    const ALL: Self = Self { part: 1, whole: 1 };

    /// Where something that goes from `start` to a negative `end` passes zero.
    fn to_zero(start: i128, end: i128) -> Self {
        match start > end {
            true => Self { part: start.max(0), whole: start - end },
            false => Self::ALL,
        }
    }

    /// The point that far from `from` to `to`, rounded toward `from`.
    fn between(self, from: i128, to: i128) -> i128 {
        from + (to - from).signum() * mul_div_floor((to - from).abs(), self.part, self.whole)
    }
}

impl Sweep {
    pub fn is_searching(&self) -> bool {
        self.search.is_some()
    }
}

impl Swept {
    pub fn is_behind(&self) -> bool {
        !self.queue.is_empty() || !self.awaiting.is_empty()
    }

    fn place(&mut self, id: AccountId, reach: Option<i128>) {
        let old = self.reach.get(id);
        if old != reach {
            *self.reach.entry(id) = reach;
            old.inspect(|old| _ = self.queue.remove(&(*old, id)));
            reach.inspect(|reach| self.queue.add((*reach, id)));
        }
    }

    pub(super) fn realise(&mut self, id: AccountId, gain: Usd) {
        *self.realised.entry(id).get_or_insert_default() += gain;
    }
}

impl AccountRef<'_> {
    /// How far a bankrupt account gets, if it has a position that can be closed.
    fn runs_out(&self, solvency: Usd) -> Option<Fraction> {
        (solvency < Usd::ZERO && self.closable().next().is_some())
            .then(|| Fraction::to_zero((solvency - self.gain_from_anchors()).0, solvency.0))
    }

    fn closable(&self) -> impl Iterator<Item = NetPosition> {
        self.account.positions().nets().filter(|position| self.is_closable(position))
    }

    /// A price in doubt holds a position open, but never in the middle of a move.
    fn is_closable(&self, position: &NetPosition) -> bool {
        let market = &self.shared.listings[position.market];
        !market.pricing.in_doubt() || market.is_moving()
    }

    /// What an account's balance at the marks exceeds its balance at the anchors by.
    pub(super) fn gain_from_anchors(&self) -> Usd {
        if !self.shared.current_move.has_begun {
            return Usd::ZERO;
        }
        self.account.positions().nets().map(|it| self.gain_from_anchor(it)).sum()
    }

    pub(super) fn gain_from_anchor(&self, position: NetPosition) -> Usd {
        let market = &self.shared.listings[position.market];
        value_floor(position.size, market.mark()) - fine_value_floor(position.size, market.anchor)
    }

    /// How far its losing positions can go from the anchors on the solvency that it has there.
    fn losses_borne(&self, solvency: Usd) -> Fraction {
        let (mut at_anchors, mut losses) = (solvency, Usd::ZERO);
        for gain in self.closable().map(|it| self.gain_from_anchor(it)) {
            at_anchors -= gain;
            losses -= gain.min(Usd::ZERO);
        }
        let whole = losses.0.max(1);
        Fraction { part: at_anchors.0.clamp(0, whole), whole }
    }

    /// Announces its bankruptcy, and returns what to close. Losing positions go `further` than the anchors.
    /// With a repair's shortfall all go to the marks, since the operators decide who bears that.
    fn closings(
        &self,
        context: &mut Context,
        shortfalls: &Shortfalls,
        solvency: Usd,
        further: Fraction,
    ) -> Vec<Closing> {
        let has_shortfall = shortfalls.of(self.account.key) > Usd::ZERO;
        let closing = |position: NetPosition| {
            let market = &self.shared.listings[position.market];
            let mut closing = Closing::whole(self.shared, self.id, position, Cause::Loss);
            if has_shortfall {
                closing.price = fine(market.mark());
            } else if closing.cost_each(market).0 > 0 {
                closing.price = FinePrice(further.between(market.anchor.0, fine(market.mark()).0));
            }
            closing
        };
        let closings = Vec::from_iter(self.closable().map(closing));
        self.announce(context, -solvency, &closings);
        closings
    }

    fn announce(&self, context: &mut Context, shortfall: Usd, closings: &[Closing]) {
        let anchors =
            closings.iter().map(|it| Anchor { market: it.market, price: it.price }).collect();
        context.emit(Event::Bankruptcy { account: self.account.key, shortfall, anchors });
    }
}

impl AccountMut<'_> {
    /// How far it gets and its solvency at the marks, if it is to be closed now. Otherwise it is touched.
    fn confirm_bankruptcy(&mut self) -> Option<(Fraction, Usd)> {
        let solvency = self.current_standing().solvency();
        let account = self.read();
        let fraction =
            account.runs_out(solvency).filter(|_| !account.awaits_price_of_added_units());
        if fraction.is_none() {
            self.touch();
        }
        Some((fraction?, solvency))
    }

    /// Gives the account its place in the queue, or takes it out. `solvency` is at the marks.
    pub(super) fn queue_for_sweep(&mut self, solvency: Usd) {
        let mut fraction = self.read().runs_out(solvency);
        let awaits = fraction.take_if(|_| self.read().awaits_price_of_added_units()).is_some();
        let reach = fraction.map(|it| it.between(self.shared.current_move.progress, WHOLE_WAY));
        self.note(move |queues, id| {
            match awaits {
                true => queues.swept.awaiting.add(id),
                false => _ = queues.swept.awaiting.remove(&id),
            }
            queues.swept.place(id, reach);
        });
    }

    /// A sweep may yet close the account at the anchors, where a loss may rest on its lapsed claims.
    pub(super) fn seal_after_sweep(&mut self) {
        match self.shared.current_move.has_begun {
            true => self.note(|queues, id| queues.swept.recovering.add(id)),
            false => self.seal_lapsed(),
        }
    }

    pub(crate) fn note_lock_in_sweep(&mut self) {
        if self.shared.current_move.is_unfinished {
            self.note(|queues, id| queues.swept.relocked.add(id));
        }
    }

    /// Whether an account's debt may be seized before the sweep ends.
    ///
    /// Units that were added without a price fetch more than they count for, so they must not pay a
    /// debt that the sweep would cut. Nor may anyone who has seen an asset fall since prices stopped
    /// lock it, or extend another lien past it, and pay with it at the old price.
    pub(super) fn can_pay_during_sweep(&self, standing: &Standing) -> bool {
        let mut prices =
            self.account.holdings.iter().map(|it| &self.shared.listings[it.asset].pricing);
        let may_have_chosen = self.queues.swept.relocked.contains_key(&self.id)
            && prices.any(|it| it.accepted_low() < it.price);
        !standing.has_added_units() && !may_have_chosen
    }

    /// Remembers what this move added to the units of a seizure, which decides who is hedged.
    pub(crate) fn count_seizure_in_sweep(&mut self, seizure: &Seizure) {
        let asset = &self.shared.listings[seizure.asset];
        if self.shared.current_move.is_unfinished && asset.pricing.before != asset.pricing.price {
            let gain = asset.gain_in_move(seizure.amount);
            self.note(move |queues, id| queues.swept.realise(id, gain));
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
        let accounts = u64::from(self.traders.accounts.len());
        let affected = match self.shared.listings.assets.iter().any(|it| jumped(&it.pricing)) {
            true => accounts,
            false => (self.shared.listings.markets.iter().filter(|it| jumped(&it.pricing)))
                .map(|it| self.books[it.terms.id].holders.count())
                .sum(),
        };
        self.shared.current_move.has_begun = true;
        self.sweep.search = (affected.min(accounts) > SEARCHED_AT_ONCE).then_some(0);
    }

    /// Whether the sweep can do nothing until a price is reported, or the wait for it ends.
    pub(crate) fn sweep_awaits_a_price(&self) -> bool {
        let first =
            self.traders.queues.swept.awaiting.first().filter(|_| !self.sweep.is_searching());
        first.is_some_and(|id| self.account(id).awaits_price_of_added_units())
    }

    /// Starts or continues a sweep.
    pub(crate) fn sweep_bankrupt(&mut self, context: &mut Context, budget: &mut Budget) {
        if self.shared.pause == Some(Pause::Restored) {
            return;
        }
        self.shared.current_move.is_unfinished =
            !(self.search(context, budget) && self.close_all(context, budget));
        if !self.shared.current_move.is_unfinished && self.shared.current_move.has_begun {
            self.shared.listings.markets.iter_mut().for_each(|it| it.anchor = fine(it.mark()));
            self.shared.listings.pricings().for_each(|pricing| pricing.before = pricing.price);
            (self.sweep, self.shared.current_move) = Default::default();
            self.books.markets.iter_mut().for_each(|it| it.payers = Default::default());
            let recovering = std::mem::take(&mut self.traders.queues.swept).recovering;
            recovering.keys().for_each(|id| self.account_mut(*id).touch());
            self.review_touched(context);
        }
        if !self.shared.current_move.is_unfinished {
            self.shared.current_move.progress = 0;
        }
    }

    /// Continues the search after a large jump, and returns whether every account has been seen.
    fn search(&mut self, context: &mut Context, budget: &mut Budget) -> bool {
        while let Some(next) = self.sweep.search
            && !budget.is_spent()
        {
            // Each account that is found takes a step, and all of them may be.
            let steps = (budget.left() / (1 + VISITS_PER_STEP)).max(16);
            let end = self.traders.accounts.len().min(next + (steps * VISITS_PER_STEP) as u32);
            let before = self.traders.queues.touched.len();
            self.traders.find_past(context, &self.shared, Threshold::Bankruptcy, next..end);
            budget.spend(steps + self.traders.queues.touched.len() - before);
            self.review_touched(context);
            self.sweep.search = (end < self.traders.accounts.len()).then_some(end);
        }
        self.sweep.search.is_none()
    }

    /// Closes accounts in the order that they fail, and returns whether none is left.
    fn close_all(&mut self, context: &mut Context, budget: &mut Budget) -> bool {
        loop {
            let mut closings = std::mem::take(&mut self.sweep.closings);
            while !closings.is_empty() && !budget.is_spent() {
                let borne = self.exchange().close_off_book(context, &mut closings, budget);
                self.custody().pass_on(context, borne, closings.is_empty());
            }
            self.sweep.closings = closings;
            self.review_touched(context);
            if !self.sweep.closings.is_empty() {
                return false;
            }
            while let Some(id) = self.traders.queues.swept.awaiting.first() {
                if self.sweep_awaits_a_price() || !budget.step() {
                    return false;
                }
                self.traders.queues.swept.awaiting.remove(&id);
                self.account_mut(id).touch();
                self.review_touched(context);
            }
            if !self.traders.queues.swept.queue.is_empty()
                && !self.custody().repay_before_bankruptcy(context, budget)
            {
                return false;
            }
            let (trader, fund) =
                (self.traders.queues.swept.queue.first(), self.first_doubled_short());
            if trader.is_none() && fund.is_none() {
                return true;
            }
            if !budget.step() {
                return false;
            }
            match (trader, fund) {
                (_, Some((reach, fraction, market))) if trader.is_none_or(|it| reach < it.0) => {
                    self.shared.move_anchors(fraction);
                    let position = self.traders.accounts[FUND].net(market);
                    self.sweep.closings =
                        vec![Closing::whole(&self.shared, FUND, position, Cause::Loss)];
                    self.account(FUND).announce(context, Usd::ZERO, &self.sweep.closings);
                }
                _ => {
                    let (first, last) =
                        (trader.expect("one of the two fails").1, fund.map(|it| it.0));
                    self.stop_for_traders(context, first, last, budget);
                }
            }
        }
    }

    /// A short has cost the fund all that it was charged for once the price doubles.
    fn first_doubled_short(&self) -> Option<(i128, Fraction, MarketId)> {
        let doubled = |position: NetPosition| {
            let cost = self.traders.accounts[FUND].position(position.market).cost;
            let market: &MarketState = &self.shared.listings[position.market];
            let limit = mul_div_floor(-2 * cost.0, FINE_UNIT, -position.size.wide());
            let (start, end) = (limit - market.anchor.0, limit - fine(market.mark()).0);
            let fraction = Fraction::to_zero(start.max(0), end);
            let reach = || fraction.between(self.shared.current_move.progress, WHOLE_WAY);
            (end < 0).then(|| (reach(), fraction, position.market))
        };
        let fund = self.account(FUND);
        let shorts = fund.account.positions().nets().filter(|it| it.size < Size::ZERO);
        shorts
            .filter(|it| fund.is_closable(it))
            .filter_map(doubled)
            .min_by_key(|(reach, ..)| *reach)
    }

    /// Moves the anchors to where the `first` account fails, and begins to close it and those that fail
    /// just after. None of them gets further than `last`.
    fn stop_for_traders(
        &mut self,
        context: &mut Context,
        first: AccountId,
        last: Option<i128>,
        budget: &mut Budget,
    ) {
        self.traders.queues.swept.place(first, None);
        let Some((fraction, solvency)) = self.account_mut(first).confirm_bankruptcy() else {
            return;
        };
        self.shared.move_anchors(fraction);
        self.note_bankruptcy(first, solvency);
        let mut closings = self.account(first).closings(
            context,
            &self.treasury.shortfalls,
            solvency,
            Fraction::NONE,
        );

        let last = self.shared.end_of_round().min(last.unwrap_or(WHOLE_WAY));
        let (mut positions, mut others) = (closings.len(), vec![]);
        while let Some((reach, id)) = self.traders.queues.swept.queue.first()
            && reach <= last
            && let more = positions + self.traders.accounts[id].positions().len()
            && STEPS_PER_POSITION * more < budget.left()
        {
            self.traders.queues.swept.place(id, None);
            budget.spend(1);
            others.push((id, None));
            positions = more;
        }
        others.sort_unstable_by_key(|(id, _)| *id);
        self.traders.each_account(context, &self.shared, &mut others, |owner, context, own| {
            if let Some((_, solvency)) = owner.confirm_bankruptcy() {
                let (owner, shortfalls) = (owner.read(), &self.treasury.shortfalls);
                let closings =
                    owner.closings(context, shortfalls, solvency, owner.losses_borne(solvency));
                own[0].1 = Some((solvency, closings));
            }
        });
        for (id, (solvency, own)) in others.into_iter().filter_map(|(id, own)| Some((id, own?))) {
            self.note_bankruptcy(id, solvency);
            closings.extend(own);
        }
        self.custody().begin_passing(&closings);
        self.sweep.closings = closings;
    }

    fn note_bankruptcy(&mut self, id: AccountId, solvency: Usd) {
        self.treasury.write_downs.corrections.note_bankruptcy(&self.shared.listings, id, -solvency);
    }
}

impl Shared {
    fn move_anchors(&mut self, fraction: Fraction) {
        self.current_move.progress = fraction.between(self.current_move.progress, WHOLE_WAY);
        for market in &mut self.listings.markets {
            market.anchor = FinePrice(fraction.between(market.anchor.0, fine(market.mark()).0));
        }
    }

    /// The furthest that an account may get, and still share a round that begins at the anchors. One
    /// that gets all the way may gain by every part of it, so it waits until the anchors are there.
    fn end_of_round(&self) -> i128 {
        let left = |market: &MarketState| {
            mul_div_ceil(
                (fine(market.mark()).0 - market.anchor.0).abs(),
                MICRO,
                market.anchor.0.max(1),
            )
        };
        let whole = self.listings.markets.iter().map(left).fold(TOGETHER.wide(), i128::max);
        let progress = self.current_move.progress;
        let end = Fraction { part: TOGETHER.wide(), whole }.between(progress, WHOLE_WAY);
        end.min(WHOLE_WAY - 1).max(progress)
    }
}
