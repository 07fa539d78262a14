//! An account's instructions, up to where they need a market.
//!
//! An order that may rest is recorded as if it had, so that it reserves its margin and holds its
//! client id. If it does only rest, there is nothing to settle.

use ledger::Context;
use smallvec::SmallVec;
use wire::{
    Done, Event, GroupId, Instruction, InstructionResult, Key, MarketId, NewOrder, OrderChange,
    OrderId, OrderRef, Outcome, Price, Refusal, Side, Size, Stamp, Usd,
};

use super::agents::{AgentsAmendment, no_account};
use super::amendment::{Changes, Resize};
use super::backlog::Backlog;
use super::clearing::Grant;
use super::deposits::{check_deposit, check_room};
use super::form::{can_rest, check_form, check_value, limit_for, needs_margin};
use super::incoming::placed;
use super::markets::Markets;
use super::matching::Taken;
use super::options::Sequel;
use super::own_orders::Sender;
use super::requests::{Edit, Incoming, Requests, Source};
use super::scratch::KEPT_MAX;
use crate::MAKERS_ASSURED;
use crate::budget::Budget;
use crate::math::{gap, share_ceil, value_ceil};
use crate::parts::{Shared, Treasury};
use crate::scopes::AccountMut;
use crate::state::account::AccountId;
use crate::state::books::Books;
use crate::state::collections::push_with;
use crate::state::listings::{MarketState, is_within};
use crate::state::open_orders::Slot;
use crate::state::order_options::Tags;
use crate::state::orders::{Order, Purpose, Ticket, limit_of};
use crate::state::stake::Exposure;
use crate::state::stops::Held;

/// The counts as a round begins. An instruction's id and arrival follow them by its place in the block.
pub(crate) struct Round {
    pub ids: u64,
    /// It uses three runs of so many `places`: for held orders that are changed, for orders that go early,
    /// and for all others.
    pub arrivals: u64,
    pub places: u32,
    /// The orders at the venue, with the legs that entries could yet open.
    pub kept: u64,
    /// A later round finds its accounts in the cache.
    pub is_first: bool,
}

/// What a shard of accounts has made of its commands.
#[derive(Default)]
pub(super) struct Admitted {
    pub requests: Requests,
    /// By command. One that waits has the results of its first instructions.
    pub outcomes: Vec<(u32, Outcome)>,
    /// By command: the steps that a `cancel_all` took.
    pub removals: Vec<(u32, u32)>,
    /// In order of account.
    pub grants: Vec<Grant>,
    /// One for each order with options that cannot rest, and so may never be recorded.
    pub sequels: Vec<(AccountId, Sequel)>,
    pub agents_amendments: Vec<AgentsAmendment>,
    pub added_orders: i64,
}

/// Why an instruction does not run now.
pub(super) enum NotNow {
    Refused(Refusal),
    /// It depends on one that is in flight, and waits for the next round.
    Waits,
}

pub(super) type Answer = Result<InstructionResult, NotNow>;

/// What an account has sent to the markets in this round.
#[derive(Default)]
pub(super) struct InFlight {
    pub sent: SmallVec<[Sent; 10]>,
    /// Those where its position or its reserve is likely to change.
    pub unsettled: Markets,
    pub amended: SmallVec<[OrderId; 2]>,
    /// The most margin that those orders could need beyond their reserves.
    claimed: Usd,
    /// The part of that which was spare, and which their markets are given.
    granted: Usd,
    /// More margin than they could free.
    may_free: Usd,
}

pub(super) struct Sent {
    pub market: MarketId,
    pub side: Side,
    /// A held order has none.
    pub price: Option<Price>,
    pub group: Option<GroupId>,
    pub is_early: bool,
    /// Whether it is likely to change a position or a reserve.
    pub is_unsettled: bool,
}

pub(super) struct Admission<'a, 'b> {
    pub owner: AccountMut<'b>,
    pub context: &'a mut Context,
    treasury: &'a Treasury,
    pub books: &'a Books,
    round: &'a Round,
    pub out: &'a mut Admitted,
    pub in_flight: InFlight,
    pub source: Source,
    /// How many of the current command's are likely to run in this round, from the current one on.
    instructions_left: usize,
    sender: Sender,
    /// The markets in which the current command replaces quotes.
    pub replacing: Markets,
    /// What backs its new risk, and what it is worth. No instruction changes those before it settles.
    available: Option<Usd>,
    worth: Option<Usd>,
    orders_before: u32,
}

impl InFlight {
    /// In one market, or in any.
    pub fn has_any_in(&self, market: Option<MarketId>) -> bool {
        self.sent.iter().any(|it| market.is_none_or(|market| market == it.market))
    }

    pub fn has_any_of(&self, group: GroupId) -> bool {
        self.sent.iter().any(|it| it.group == Some(group))
    }
}

impl Round {
    #[inline]
    fn arrival_at(&self, run: u64, place: u32) -> u64 {
        self.arrivals + run * u64::from(self.places) + 1 + u64::from(place)
    }

    #[inline]
    pub fn id_at(&self, place: u32) -> OrderId {
        OrderId(self.ids + 1 + u64::from(place))
    }
}

impl From<Refusal> for NotNow {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl Admitted {
    /// Keeps its room. Its outcomes, grants, amendments and sequels must have been taken.
    pub fn emptied(mut self) -> Self {
        if self.requests.edits.capacity().max(self.requests.orders.capacity()) > KEPT_MAX {
            return Self::default();
        }
        self.requests.clear();
        self.removals.clear();
        Self { added_orders: 0, ..self }
    }
}

/// The result of an instruction from a key that has no account.
pub(super) fn answer_stranger(shared: &Shared, instruction: &Instruction) -> InstructionResult {
    let answer = || match *instruction {
        Instruction::CancelAll { market } => {
            market.map(|market| shared.listings.market(market)).transpose()?;
            Ok(InstructionResult::Cancelled { orders: 0 })
        }
        Instruction::CancelGroup { .. } => Ok(InstructionResult::Cancelled { orders: 0 }),
        Instruction::GroupSwitch { .. } | Instruction::ProtectGroup { .. } => Err(no_account()),
        Instruction::Place { order } | Instruction::PlaceWith { order, .. } => {
            let market = shared.listings.market(order.market)?;
            check_form(&order, market)?;
            let notional = value_ceil(order.size, limit_of(order.kind).unwrap_or(market.mark()));
            let needed = share_ceil(notional, market.terms.initial_margin);
            Err(Refusal::MarginShort { needed, available: Usd::ZERO })
        }
        _ => Err(Refusal::UnknownOrder),
    };
    answer().unwrap_or_else(|refusal| InstructionResult::Refused { refusal })
}

impl<'a, 'b> Admission<'a, 'b> {
    #[inline]
    pub fn new(
        owner: AccountMut<'b>,
        context: &'a mut Context,
        treasury: &'a Treasury,
        books: &'a Books,
        round: &'a Round,
        out: &'a mut Admitted,
    ) -> Self {
        let (in_flight, source, sender, replacing, available, worth) = Default::default();
        let orders_before = owner.account.orders().len();
        Self {
            owner,
            context,
            treasury,
            books,
            round,
            out,
            in_flight,
            source,
            instructions_left: 0,
            sender,
            replacing,
            available,
            worth,
            orders_before,
        }
    }

    /// Takes commands off `backlog` until it is empty, or the next must wait.
    pub fn run(mut self, backlog: &mut Backlog) {
        loop {
            let outcomes = &mut self.out.outcomes;
            backlog.refuse_strangers(&self.owner.read(), |it, why| outcomes.push((it, Err(why))));
            let Some((next, instructions, done)) = backlog.next_trade() else { break };
            let Ok(replacing) = self.markets_replaced_by(&instructions[done..]) else { break };
            self.replacing = replacing;
            let mut results = Vec::with_capacity(instructions.len());
            // A later round may get through only one instruction.
            let expected = if self.round.is_first { instructions.len() } else { 0 };
            table::prefetch(&results.spare_capacity_mut()[..expected]);
            self.sender = self.sender_for(next.signer);
            for (instruction, index) in instructions.iter().zip(0..).skip(done) {
                self.source = Source { command: next.command, instruction: index };
                self.out.requests.place = next.place + index;
                self.instructions_left = expected.saturating_sub(index as usize);
                match self.instruct(next.signer, instruction, instructions, &mut results) {
                    Ok(()) => {}
                    Err(NotNow::Refused(refusal)) => {
                        results.push(InstructionResult::Refused { refusal })
                    }
                    Err(NotNow::Waits) => break,
                }
            }
            let is_finished = backlog.advance(results.len());
            self.out.outcomes.push((next.command, Ok(Done::Traded { results })));
            if !is_finished {
                break;
            }
        }
        self.out.added_orders += self.added_orders();
        if let InFlight { unsettled, granted, .. } = &self.in_flight
            && !unsettled.is_empty()
        {
            self.out.grants.push(Grant {
                account: self.owner.id,
                markets: unsettled.len(),
                total: *granted,
            });
        }
    }

    fn added_orders(&self) -> i64 {
        i64::from(self.owner.account.orders().len()) - i64::from(self.orders_before)
    }

    #[inline]
    fn arrival(&self, is_early: bool) -> u64 {
        self.round.arrival_at(if is_early { 1 } else { 2 }, self.out.requests.place)
    }

    /// Adds its result to `results`, unless it is refused or waits.
    #[inline(always)]
    fn instruct(
        &mut self,
        signer: &Key,
        instruction: &Instruction,
        command: &[Instruction],
        results: &mut Vec<InstructionResult>,
    ) -> Result<(), NotNow> {
        self.owner.fire_switch_if_due(self.context);
        if self.context.closed && !instruction.cancels() {
            return Err(Refusal::CLOSED.into());
        }
        match *instruction {
            Instruction::Place {
                order: order @ NewOrder { reduce_only: false, trigger: None, .. },
            } if can_rest(&order) => {
                let plain = NewOrder { reduce_only: false, trigger: None, ..order };
                let result = self.place_inline(plain, Tags::default())?;
                push_with(results, || result);
            }
            Instruction::Cancel { order } => {
                let Some(slot) = self.find_open(order)? else {
                    return Err(Refusal::UnknownOrder.into());
                };
                self.cancel(slot, OrderChange::Cancelled);
                push_with(results, || InstructionResult::Cancelled { orders: 1 });
            }
            _ => results.push(self.instruct_otherwise(signer, instruction, command)?),
        }
        Ok(())
    }

    #[inline(never)]
    fn instruct_otherwise(
        &mut self,
        signer: &Key,
        instruction: &Instruction,
        command: &[Instruction],
    ) -> Answer {
        match *instruction {
            Instruction::Place { order } => self.place(order, Tags::default()),
            Instruction::PlaceWith { order, ref options } => {
                self.place_with(signer, order, options)
            }
            Instruction::CancelGroup { group } => self.cancel_group(group, command),
            Instruction::GroupSwitch { group, after } => self.set_group_switch(group, after),
            Instruction::ProtectGroup { group, protection } => {
                self.protect_group(group, protection)
            }
            Instruction::Cancel { .. } => unreachable!("it has a path of its own"),
            Instruction::CancelAll { market } => self.cancel_all(market),
            Instruction::Amend { order, price, size } => {
                self.amend(order, price, size).inspect(|_| self.note_amendment(signer))
            }
            Instruction::Modify { order, price, total, trigger } => self
                .modify(order, Changes { price, total, trigger })
                .inspect(|_| self.note_amendment(signer)),
        }
    }

    /// The account's open order of that name. One that cannot fill is removed, so that its client id is free.
    #[inline(always)]
    pub fn find_open(&mut self, name: OrderRef) -> Result<Option<Slot>, NotNow> {
        let Some(slot) = self.owner.account.orders().find(name) else { return Ok(None) };
        let order = &self.owner.account.orders()[slot];
        if self.must_wait_for(order) {
            return Err(NotNow::Waits);
        }
        let (account, now) = (&self.owner.account, self.owner.shared.now);
        let void = if account.has_void_orders() { account.why_void(order) } else { None };
        debug_assert!(void == account.why_void(order));
        let why = void.or_else(|| account.why_ended(order, now));
        let Some(change) = why else { return Ok(Some(slot)) };
        self.cancel(slot, change);
        Ok(None)
    }

    /// Whether an order in flight is this one, or could change it.
    #[inline(always)]
    pub fn must_wait_for(&self, order: &Order) -> bool {
        debug_assert!(!self.in_flight.sent.is_empty() || !self.may_be_changed(order));
        !self.in_flight.sent.is_empty() && self.may_be_changed(order)
    }

    fn may_be_changed(&self, order: &Order) -> bool {
        let NewOrder { market, side, reduce_only, .. } = order.terms;
        // The fill that closes a position ends its exits, and the entries that those protect.
        let protects = Purpose::Exit { side: side.opposite(), is_protective: true };
        let is_entry =
            || order.filled > Size::ZERO && self.owner.account.quote_for(market, protects).open > 0;
        order.arrival >= self.round.arrival_at(1, 0)
            || self.in_flight.amended.contains(&order.id)
            || self.in_flight.unsettled.contains(market) && (reduce_only || is_entry())
    }

    #[inline]
    pub fn cancel(&mut self, slot: Slot, change: OrderChange) {
        self.owner.cancel_order(self.context, &mut self.out.requests, slot, change);
    }

    pub fn announce(&mut self, order: &Ticket, change: OrderChange) {
        self.context.emit(Event::Order {
            account: self.owner.account.key,
            order: order.view(),
            change,
        });
    }

    fn cancel_all(&mut self, market: Option<MarketId>) -> Answer {
        market.map(|market| self.owner.shared.listings.market(market)).transpose()?;
        if self.in_flight.has_any_in(market) {
            return Err(NotNow::Waits);
        }
        let (mut budget, change) = (Budget::new(MAKERS_ASSURED), OrderChange::Cancelled);
        let requests = &mut self.out.requests;
        let orders = self.owner.void_orders(self.context, requests, market, change, &mut budget);
        self.count_removals(&budget);
        Ok(InstructionResult::Cancelled { orders })
    }

    pub fn count_removals(&mut self, budget: &Budget) {
        self.out.removals.push((self.source.command, budget.spent()));
    }

    #[inline(never)]
    pub fn place(&mut self, order: NewOrder, tags: Tags) -> Answer {
        self.place_inline(order, tags)
    }

    /// Inlined where the order is known to be plain, it loses the branches that such an order never takes.
    #[inline(always)]
    fn place_inline(&mut self, order: NewOrder, tags: Tags) -> Answer {
        let market = self.owner.shared.listings.market(order.market)?;
        check_form(&order, market)?;
        self.owner.account.key.require_market(order.market)?;
        self.owner.shared.check_switch(self.owner.account.cancel_at, &order)?;
        if let Some(client_id) = order.client_id
            && let Some(slot) = self.find_open(OrderRef::ClientId(client_id))?
        {
            let market = self.owner.account.orders()[slot].terms.market;
            return Err(self.once_settled(market, Refusal::ClientIdInUse));
        }
        self.owner.make_room(self.context, &mut self.out.requests);
        let id = self.round.id_at(self.out.requests.place);
        let ticket = Ticket { id, order, filled: Size::ZERO, fired: false, tags };
        if order.trigger.is_some() {
            self.check_value(&ticket)?;
            self.check_room(1)?;
            let (arrival, listings) = (self.arrival(false), &self.owner.shared.listings);
            self.owner.account.add_order(&Order::new(ticket, arrival, None), listings);
            self.forward(ticket, None, None, Usd::ZERO, [false; 2]);
        } else {
            self.send(ticket, None)?;
        }
        if let Sender::Agent(agent) = self.sender
            && (order.trigger.is_some() || can_rest(&order))
        {
            self.owner.options().of_agents.set(id, agent);
        }
        Ok(placed(&ticket, &Taken::default()))
    }

    /// Holds an order again, with new terms. It still ends with a position that closes in this round.
    pub fn hold_again(&mut self, ticket: Ticket, retry_at: Option<Stamp>) {
        let arrival = self.round.arrival_at(0, self.out.requests.place);
        let order = Order::new(ticket, arrival, retry_at);
        self.owner.account.add_order(&order, &self.owner.shared.listings);
        self.out.requests.edit(
            order.terms.market,
            Edit::Hold(Held::key_of(self.owner.id, &order), Held::of(&order)),
        );
    }

    /// Checks a well-formed order as if `replaced` were gone, and sends it to its market. The market
    /// cuts a reduce-only one to the position that it finds.
    #[inline(always)]
    pub fn send(
        &mut self,
        ticket: Ticket,
        replaces: Option<(&Order, Resize)>,
    ) -> Result<(), NotNow> {
        let (shared, order) = (self.owner.shared, &ticket.order);
        let market = &shared.listings[order.market];
        let limit = limit_for(order, market)?;
        let best = self.books[order.market].depth.best_price(order.side.opposite());
        let may_fill = !can_rest(order) || best.is_some_and(|it| is_within(order.side, it, limit));
        let (replaced, amends) = replaces.unzip();
        let (mut spare, mut extra) = (Usd::ZERO, None);
        if !order.reduce_only {
            self.check_value(&ticket)?;
            (spare, extra) = self.check_margin(order, limit, replaced)?;
        }
        let is_recorded = replaced.is_none() && can_rest(order);
        let (mut claim, is_early) = (Usd::ZERO, self.may_go_early(order, limit));
        if is_recorded {
            self.check_room(1)?;
            let arrival = self.arrival(is_early);
            if !order.reduce_only {
                self.owner.account.expect_orders(self.instructions_left);
            }
            let order = Order::new(ticket, arrival, None);
            self.owner.account.add_valued_order(&order, extra, &shared.listings);
        } else {
            let rate = self.owner.account.quote(order.market).initial_margin(market);
            claim = margin_bound(order, limit, replaced, (market, rate));
        }
        if may_fill || !is_recorded {
            let old_size = replaced.map_or(Size::ZERO, |old| old.terms.size);
            let account = &self.owner.account;
            let offsets = account.net(order.market).reducible(order.side) > Size::ZERO
                || account.quote(order.market).size(order.side.opposite()) > Size::ZERO;
            if offsets || can_rest(order) {
                self.in_flight.may_free += value_ceil(order.size.max(old_size), market.mark());
            }
            self.in_flight.unsettled.push(order.market);
            self.in_flight.amended.extend(replaced.map(|old| old.id));
            self.in_flight.claimed += claim;
        }
        self.forward(
            ticket,
            Some(limit),
            amends,
            claim.min(spare).max(Usd::ZERO),
            [may_fill, is_early],
        );
        Ok(())
    }

    #[inline(always)]
    fn forward(
        &mut self,
        ticket: Ticket,
        price: Option<Price>,
        amends: Option<Resize>,
        grant: Usd,
        [may_fill, is_early]: [bool; 2],
    ) {
        let (NewOrder { market, side, .. }, is_unsettled) =
            (ticket.order, may_fill || amends.is_some());
        let group = ticket.tags.group;
        self.in_flight.sent.push(Sent { market, side, price, group, is_early, is_unsettled });
        if ticket.tags.any() && !can_rest(&ticket.order) {
            self.out.sequels.push((self.owner.id, Sequel::Left(ticket)));
        }
        self.in_flight.granted += grant;
        let (arrival, head_start) =
            (self.arrival(false), if is_early { self.round.places } else { 0 });
        self.out.requests.send((self.source.command, market), [may_fill, is_early], || Incoming {
            account: self.owner.id,
            key: self.owner.account.key,
            ticket,
            limit: price.unwrap_or_default(),
            arrival,
            head_start,
            amends,
            grant,
            source: self.source,
            sender: self.sender,
            progress: None,
        });
    }

    #[inline(always)]
    pub fn check_value(&self, ticket: &Ticket) -> Result<(), NotNow> {
        let market = ticket.order.market;
        let verdict = check_value(self.owner.shared, ticket, || self.owner.account.net(market));
        verdict.map_err(|refusal| self.once_settled(market, refusal))
    }

    /// A refusal that goes by what it has in `market` must wait for the orders that may change that.
    fn once_settled(&self, market: MarketId, refusal: Refusal) -> NotNow {
        if self.in_flight.unsettled.contains(market) { NotNow::Waits } else { refusal.into() }
    }

    /// Returns the margin that no earlier order may need and what this one adds to the reserve, unless it only reduces.
    #[inline(always)]
    fn check_margin(
        &mut self,
        order: &NewOrder,
        limit: Price,
        replaced: Option<&Order>,
    ) -> Result<(Usd, Option<Usd>), NotNow> {
        let listings = &self.owner.shared.listings;
        let (market, account) = (&listings[order.market], &self.owner.account);
        let (before, position) = (account.quote(order.market), account.net(order.market));
        let mut quote = before;
        replaced.inspect(|old| quote.discount(old));
        let needs = needs_margin(order, limit, &mut quote, position, market);
        let is_unsettled = self.in_flight.unsettled.contains(order.market);
        if !needs.map_err(|it| self.once_settled(order.market, it))? && !is_unsettled {
            return Ok((Usd::ZERO, None));
        }
        let extra = quote.reserved(position.size, market) - before.reserved(position.size, market);
        let available = self.available.unwrap_or_else(|| self.find_available());
        let spare = available - self.owner.account.required(listings) - extra;
        if spare >= self.in_flight.claimed {
            return Ok((spare + extra - self.in_flight.claimed, Some(extra)));
        }
        if is_unsettled || spare + self.in_flight.may_free >= Usd::ZERO {
            return Err(NotNow::Waits);
        }
        Err(self.why_short(extra).into())
    }

    #[inline(never)]
    fn find_available(&mut self) -> Usd {
        let staged = self.owner.staged();
        let exposure = staged.account.exposure(&staged.shared.listings);
        *self.available.insert(staged.available(self.treasury, &exposure))
    }

    /// The refusal of an order that would reserve `extra`, which is more than the account has.
    #[inline(never)]
    fn why_short(&mut self, extra: Usd) -> Refusal {
        let staged = self.owner.staged();
        let exposure = staged.account.exposure(&staged.shared.listings);
        let then = Exposure { reserved: exposure.reserved + extra, ..exposure };
        staged.check_new_risk(self.treasury, staged.account.cash, &then).expect_err("it is short")
    }

    /// Refuses unless the account may have so many `more` open orders.
    #[inline(always)]
    pub fn check_room(&mut self, more: usize) -> Result<(), Refusal> {
        let open = self.owner.account.orders_with_legs() as usize + more;
        check_room(
            open,
            self.round.kept.saturating_add_signed(self.added_orders()) as usize + more,
        )?;
        // What backs new risk is never more than the account is worth, and is often known already.
        if self.available.is_some_and(|available| check_deposit(open, available).is_ok()) {
            debug_assert!(
                self.available <= Some(self.owner.current_standing().accepted_solvency())
            );
            return Ok(());
        }
        check_deposit(open, self.worth())
    }

    #[inline]
    pub fn worth(&mut self) -> Usd {
        *self.worth.get_or_insert_with(|| self.owner.current_standing().accepted_solvency())
    }
}

/// The most margin that an order could need, in place of any that it has `replaced`. Its account's
/// other orders are left out, since later ones may undo what they offset.
fn margin_bound(
    order: &NewOrder,
    limit: Price,
    replaced: Option<&Order>,
    (market, initial_margin): (&MarketState, wire::Rate),
) -> Usd {
    let old = replaced.and_then(|old| Some((old.terms.size, old.resting_price()?)));
    let (old_size, old_price) = old.unwrap_or((Size::ZERO, limit));
    let (added, terms) = ((order.size - old_size).max(Size::ZERO), &market.terms);
    let moved = value_ceil(order.size, gap(limit, old_price));
    let rate = initial_margin + terms.taker_fee.max(terms.maker_fee);
    share_ceil(value_ceil(added, limit.max(market.mark())) + moved, rate)
        + value_ceil(added, gap(limit, market.mark()))
        + moved
}
