//! An order cancels the orders of its own account that it meets. A refused order must change nothing
//! for that account, so it passes over them until it fills or rests.
//!
//! It cancels a relative's too, if its sender could have. Otherwise it fills past them, and cannot rest.
//!
//! A fired order is tried again and again, and no number of such orders may keep it from the makers
//! behind them. So it jumps over all of its family's, to where the book says that they end.

use wire::{Key, OrderChange, OrderId, Price, Refusal, Side};

use super::matcher::Matcher;
use crate::MAKERS_MAX;
use crate::budget::{Budget, READS_MAX, READS_PER_STEP};
use crate::state::account::AccountId;
use crate::state::book::Book;
use crate::state::depth::Maker;
use crate::state::listings::is_within;

/// Who placed or last changed an order.
#[derive(Clone, Copy, Default)]
pub(super) enum Sender {
    #[default]
    Owner,
    Agent(Key),
    /// Nothing records who placed a leg's entry.
    Unknown,
}

/// The orders of its own account that an incoming order has met. By default they go at once.
#[derive(Default)]
pub(super) struct OwnOrders {
    are_spared: bool,
    sender: Sender,
    passed: Vec<Passed>,
    fired: Option<Box<Fired>>,
}

/// What one try of a fired order has done about its family's orders.
struct Fired {
    account: AccountId,
    key: Key,
    side: Side,
    has_jumped: bool,
    reads: u32,
    /// These are apart from its steps for makers, so that cancelling does not slow its fills.
    cancels: Budget,
}

struct Passed {
    maker: Maker,
    stays: bool,
}

impl OwnOrders {
    /// For an order that a trader has just sent, and so may be refused.
    pub fn spared(sender: Sender) -> Self {
        Self { are_spared: true, sender, ..Self::default() }
    }

    /// The steps that a fired order has taken, beyond one for each maker that it met.
    pub fn extra_steps(&self) -> u32 {
        self.fired.as_ref().map_or(0, |it| it.reads / READS_PER_STEP + it.cancels.spent())
    }

    /// The best order on `side` that has not been passed over.
    #[inline(always)]
    pub fn next(&self, book: &Book, side: Side) -> Option<Maker> {
        match (self.passed.last(), &self.fired) {
            (Some(passed), _) => book.depth.after(&passed.maker),
            (None, Some(fired)) if fired.has_jumped => book.best_past_family(&fired.key, side),
            (None, _) => book.depth.best(side),
        }
    }

    /// An order cannot rest across one that stays.
    pub fn require_none_stays(&self) -> Result<(), Refusal> {
        if self.passed.iter().any(|it| it.stays) { Err(Refusal::WouldCross) } else { Ok(()) }
    }

    /// Why the order stops when it has no steps left. A retry would pass over the same orders.
    pub fn out_of_steps(&self) -> Refusal {
        let most = MAKERS_MAX as usize - 1;
        let limit = Refusal::unless_within("own orders in an order's way", self.passed.len(), most);
        limit.err().unwrap_or(Refusal::MarketBusy)
    }
}

impl Matcher<'_> {
    /// For one try of a held `order` on `side`, which may cancel so many of its family's.
    pub(super) fn own_orders_of_fired(
        &self,
        account: AccountId,
        order: OrderId,
        side: Side,
        cancels: u32,
    ) -> OwnOrders {
        let (key, cancels) = (self.traders.accounts[account].key, Budget::new(cancels));
        let fired = Fired { account, key, side, has_jumped: false, reads: 0, cancels };
        let sender = self.sender_of_held(account, order);
        OwnOrders { sender, fired: Some(Box::new(fired)), ..OwnOrders::default() }
    }

    fn sender_of_held(&self, account: AccountId, order: OrderId) -> Sender {
        let account = &self.traders.accounts[account];
        match account.options.as_ref().and_then(|it| it.of_agents.agent_of(order)) {
            Some(agent) => Sender::Agent(agent),
            None if account.attachment(order).is_some_and(|it| it.entry.is_some()) => {
                Sender::Unknown
            }
            None => Sender::Owner,
        }
    }

    /// Passes over an order that would be cancelled for `change`, if it is one to spare.
    pub(super) fn pass_own(
        &mut self,
        own: &mut OwnOrders,
        taker: AccountId,
        maker: Maker,
        change: OrderChange,
    ) -> bool {
        // A maker on a dark link keeps its order, and takers fill behind it.
        if change == OrderChange::LinkStale
            && self.require_not_spared(maker.order.account, change).is_ok()
        {
            own.passed.push(Passed { maker, stays: true });
            return true;
        }
        if change != OrderChange::SelfTrade {
            return false;
        }
        if let Some(fired) = &mut own.fired {
            self.jump_over_family(fired, maker);
            return true;
        }
        let stays = !self.may_cancel(own.sender, taker, maker.order.account);
        let passes = stays || own.are_spared;
        own.passed.extend(passes.then_some(Passed { maker, stays }));
        passes
    }

    fn may_cancel(&self, sender: Sender, taker: AccountId, owner: AccountId) -> bool {
        owner == taker
            || match sender {
                Sender::Owner => true,
                Sender::Agent(agent) => self.account(owner).allows(&agent),
                Sender::Unknown => false,
            }
    }

    fn is_of_family(&self, fired: &Fired, maker: &Maker) -> bool {
        self.traders.accounts[maker.order.account].key.is_related_to(&fired.key)
    }

    /// Has the book remember that its family's orders reach `first`, and as far beyond as it may read.
    #[cold]
    fn jump_over_family(&mut self, fired: &mut Fired, first: Maker) {
        let (mut last, before) = (first, fired.reads);
        if !self.book.family_runs.covers(&fired.key, &first) {
            while fired.reads < READS_MAX
                && let Some(next) = self.book.depth.after(&last)
                && self.is_of_family(fired, &next)
            {
                (last, fired.reads) = (next, fired.reads + 1);
            }
        }
        fired.has_jumped = true;
        self.book.family_runs.extend(
            &fired.key,
            &last,
            (fired.reads - before).into(),
            self.shared.now,
        );
    }

    /// Must be called before an order fills or rests at `price`.
    #[inline(always)]
    pub(super) fn cancel_own_orders(&mut self, own: &mut OwnOrders, price: Price) {
        own.are_spared = false;
        if !own.passed.is_empty() || own.fired.is_some() {
            self.cancel_passed(own, price);
        }
    }

    #[inline(never)]
    fn cancel_passed(&mut self, own: &mut OwnOrders, price: Price) {
        for Passed { maker, .. } in own.passed.extract_if(.., |it| !it.stays) {
            self.cancel_order(maker.order.account, &self.order_of(&maker), OrderChange::SelfTrade);
        }
        // Any that are left stay, and the order fills past them.
        _ = self.cancel_jumped(own, price);
    }

    /// Refuses an order that would rest at `price` across one of its family's.
    pub(super) fn check_way_to_rest(
        &mut self,
        own: &mut OwnOrders,
        price: Price,
    ) -> Result<(), Refusal> {
        own.require_none_stays()?;
        self.cancel_jumped(own, price)
    }

    /// Cancels what a fired order has jumped over on its way to `price`, best first. It stops at the
    /// first that its sender may not cancel, or when it has no steps left.
    #[inline]
    fn cancel_jumped(&mut self, own: &mut OwnOrders, price: Price) -> Result<(), Refusal> {
        let Some(fired) = own.fired.as_mut().filter(|it| it.has_jumped) else { return Ok(()) };
        while let Some(maker) = self.book.depth.best(fired.side.opposite())
            && is_within(fired.side, maker.price, price)
            && self.is_of_family(fired, &maker)
        {
            let (owner, order) = (maker.order.account, self.order_of(&maker));
            let void = self.why_void(owner, &order);
            if void.is_none() && !self.may_cancel(own.sender, fired.account, owner) {
                return Err(Refusal::WouldCross);
            }
            if !fired.cancels.step() {
                return Err(Refusal::MarketBusy);
            }
            self.cancel_order(owner, &order, void.unwrap_or(OrderChange::SelfTrade));
        }
        Ok(())
    }
}
