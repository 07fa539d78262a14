//! A command that replaces an account's quotes leaves no gap for a taker.
//!
//! Its cancels run before all orders of their round. So its new quotes in those markets run next, ahead
//! of their turns, unless they would trade. A taker then meets the new quotes, wherever it is in the block.

use wire::{Instruction, NewOrder, Price};

use super::admission::{Admission, NotNow};
use super::form::can_rest;
use super::markets::Markets;
use crate::state::listings::is_within;

impl Admission<'_, '_> {
    /// The markets in which a command both removes and adds quotes. It waits whole if an earlier
    /// command could otherwise make it stop between the two.
    pub(super) fn markets_replaced_by(&self, command: &[Instruction]) -> Result<Markets, NotNow> {
        let (mut removed, mut quoted, mut may_stop) =
            (Markets::default(), Markets::default(), false);
        if command.len() < 2
            || command.iter().all(|it| matches!(it, Instruction::Cancel { .. }))
            || command.iter().all(|it| matches!(it, Instruction::Place { .. }))
        {
            return Ok(removed);
        }
        let account = &self.owner.account;
        for instruction in command {
            let price = match *instruction {
                Instruction::Place { ref order } | Instruction::PlaceWith { ref order, .. } => {
                    if can_rest(order) && order.trigger.is_none() {
                        quoted.push(order.market);
                    }
                    continue;
                }
                Instruction::CancelAll { market } => {
                    may_stop |= self.in_flight.has_any_in(market);
                    let covered =
                        account.quotes().filter(|it| market.is_none_or(|id| id == it.market));
                    removed.extend(covered.filter(|it| it.open > 0).map(|it| it.market));
                    continue;
                }
                Instruction::CancelGroup { group } => {
                    may_stop |= self.in_flight.has_any_of(group);
                    // Finding the group's own markets would take a look at each of its orders.
                    if account.group(group).is_some_and(|it| it.has_open_orders()) {
                        removed
                            .extend(account.quotes().filter(|it| it.open > 0).map(|it| it.market));
                    }
                    continue;
                }
                Instruction::GroupSwitch { .. } | Instruction::ProtectGroup { .. } => continue,
                Instruction::Cancel { .. } => None,
                Instruction::Amend { price, .. } => Some(price),
                Instruction::Modify { price, .. } => price,
            };
            let Some(slot) = instruction.order().and_then(|name| account.orders().find(name))
            else {
                continue;
            };
            let order = &account.orders()[slot];
            may_stop |= self.must_wait_for(order);
            match order.resting_price() {
                Some(old) if price.is_some_and(|new| new != old) => quoted.push(order.terms.market),
                Some(_) => removed.push(order.terms.market),
                None => {}
            }
        }
        let mut replaced = Markets::default();
        replaced.extend(removed.among(&quoted));
        let is_unsettled = replaced.among(&self.in_flight.unsettled).next().is_some();
        if !replaced.is_empty() && may_stop || is_unsettled {
            return Err(NotNow::Waits);
        }
        Ok(replaced)
    }

    /// Whether an order of the current command may run ahead of its turn. It must make no difference to
    /// those that its account has sent before it.
    #[inline]
    pub(super) fn may_go_early(&self, order: &NewOrder, limit: Price) -> bool {
        self.replacing.contains(order.market) && can_rest(order) && {
            let mut earlier = self.in_flight.sent.iter().filter(|it| it.market == order.market);
            earlier.all(|it| match it.price {
                _ if it.is_unsettled && (!it.is_early || order.reduce_only) => false,
                Some(price) if it.side != order.side => !is_within(order.side, price, limit),
                price => it.is_early || price != Some(limit),
            })
        }
    }
}
