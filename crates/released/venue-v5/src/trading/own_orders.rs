//! An order cancels the orders of its own account that it meets. A refused order must change nothing
//! for that account, so it passes over them until it fills or rests.
//!
//! It cancels a relative's too, if its sender could have. Otherwise it fills past them, and cannot rest.

use wire::{Change, Key, OrderChange, OrderId, Refusal, Side};

use super::matcher::Matcher;
use crate::MAKERS_MAX;
use crate::state::account::AccountId;
use crate::state::depth::{Depth, Maker};

/// Who placed or last changed an order.
#[derive(Clone, Copy, Default)]
pub enum Sender {
    #[default]
    Owner,
    Agent(Key),
    /// Nothing records who placed a leg's entry.
    Unknown,
}

/// The orders of its own account that an incoming order has met. By default they go at once.
#[derive(Default)]
pub struct OwnOrders {
    pub are_spared: bool,
    pub sender: Sender,
    pub passed: Vec<Passed>,
}

pub struct Passed {
    pub maker: Maker,
    pub stays: bool,
}

impl OwnOrders {
    pub fn of(sender: Sender) -> Self {
        Self { sender, ..Self::default() }
    }

    /// For an order that a trader has just sent, and so may be refused.
    pub fn spared(sender: Sender) -> Self {
        Self { are_spared: true, ..Self::of(sender) }
    }

    /// The best order on `side` that has not been passed over.
    #[inline]
    pub fn next(&self, depth: &Depth, side: Side) -> Option<Maker> {
        match self.passed.last() {
            None => depth.best(side),
            Some(passed) => depth.after(&passed.maker),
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
    pub fn sender_of_held(&self, account: AccountId, order: OrderId) -> Sender {
        let account = &self.traders.accounts[account];
        match account.options.as_ref().and_then(|it| it.of_agents.agent_of(order)) {
            _ if !self.shared.has(Change::AgentsSpareRelatives) => Sender::Owner,
            Some(agent) => Sender::Agent(agent),
            None if account.attachment(order).is_some_and(|it| it.entry.is_some()) => {
                Sender::Unknown
            }
            None => Sender::Owner,
        }
    }

    /// Passes over an order that would be cancelled for `change`, if it is one to spare.
    pub fn pass_own(
        &self,
        own: &mut OwnOrders,
        taker: AccountId,
        maker: Maker,
        change: OrderChange,
    ) -> bool {
        if change != OrderChange::SelfTrade {
            return false;
        }
        let owner = maker.order.account;
        let stays = owner != taker
            && match own.sender {
                Sender::Owner => false,
                Sender::Agent(agent) => !self.account(owner).allows(&agent),
                Sender::Unknown => true,
            };
        let passes = stays || own.are_spared;
        own.passed.extend(passes.then_some(Passed { maker, stays }));
        passes
    }

    /// Must be called before an order fills or rests.
    #[inline]
    pub fn cancel_own_orders(&mut self, own: &mut OwnOrders) {
        own.are_spared = false;
        for Passed { maker, .. } in own.passed.extract_if(.., |it| !it.stays) {
            self.cancel_order(maker.order.account, &self.order_of(&maker), OrderChange::SelfTrade);
        }
    }
}
