//! Open orders, agents, groups and chosen leverages take up room, and many reserve no margin. So an account
//! must be worth a deposit for each, and loses them once most of that is gone. Nothing is charged.

use ledger::Context;
use wire::{OrderChange, Refusal, Usd};

use crate::scopes::AccountMut;
use crate::standing::Standing;
use crate::{ACCOUNT_ORDERS_MAX, VENUE_ORDERS_MAX};

/// For each order, agent, group or chosen leverage. Filling the venue with orders then takes $1.5 million.
const DEPOSIT: Usd = Usd(150_000);
/// Up to this many orders hold no release or payout back, so a forgotten stop keeps nobody here.
const FEW_ORDERS: u32 = 64;

fn deposit(count: usize) -> Usd {
    Usd(DEPOSIT.0 * count as i128)
}

/// What a release or a payout must leave in an account that has `open` orders.
pub(crate) fn order_deposit(open: u32) -> Usd {
    if open > FEW_ORDERS { deposit(open as usize) } else { Usd::ZERO }
}

/// Refuses unless an account may have so many `open` orders, and the venue so many `in_all`.
#[inline]
pub(super) fn check_room(open: usize, in_all: usize) -> Result<(), Refusal> {
    if open <= ACCOUNT_ORDERS_MAX && in_all <= VENUE_ORDERS_MAX {
        return Ok(());
    }
    Refusal::unless_within("open orders", open, ACCOUNT_ORDERS_MAX)?;
    Refusal::unless_within("orders at the venue", in_all, VENUE_ORDERS_MAX)
}

/// Refuses unless an account that is `worth` so much has the deposit for `count` of one kind.
#[inline]
pub(crate) fn check_deposit(count: usize, worth: Usd) -> Result<(), Refusal> {
    let needed = deposit(count);
    if worth < needed { Err(Refusal::MarginShort { needed, available: worth }) } else { Ok(()) }
}

impl AccountMut<'_> {
    /// Takes away what an account has, once it is worth under half the deposit for that. The other
    /// half is so that a small loss cancels nothing. An account that is still trading can lose only
    /// orders. One in breach is left to liquidation, until that has left it nothing but stops.
    pub(crate) fn enforce_deposits(&mut self, context: &mut Context, standing: &Standing) {
        let worth = (standing.accepted_solvency() + standing.benefit()).max(Usd::ZERO);
        let is_short = |count| worth + worth < deposit(count);
        let is_being_closed = || {
            standing.in_breach()
                && (!self.account.positions().is_empty() || self.account.has_unprotective_orders())
        };
        if is_short(self.account.open_orders as usize) && !is_being_closed() {
            self.void_all_orders(context, OrderChange::MarginShort);
        }
        if self.account.is_engaged() {
            return;
        }
        if is_short(self.account.agents.len()) {
            self.account.agents = vec![].into();
        }
        if is_short(
            self.groups_in_use().count().max(self.account.preferences().initial_margins.len()),
        ) {
            let kept = (2 * worth.0 / DEPOSIT.0) as usize;
            self.reset_groups(context, kept);
            self.reset_initial_margins(context, kept);
        }
    }
}
