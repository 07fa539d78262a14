//! Open orders and agents take up the venue's room, and many reserve no margin. So an account must
//! be worth a deposit for each, and loses them once most of that is gone. Nothing is charged.

use ledger::Context;
use wire::{OrderChange, Refusal, Usd};

use crate::budget::Budget;
use crate::standing::Standing;
use crate::state::account::AccountId;
use crate::{ACCOUNT_ORDERS_MAX, VENUE_ORDERS_MAX, Venue};

/// For each order or agent. Filling the venue with orders then takes $1.5 million.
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

impl Venue {
    /// Refuses unless the account may have one more open order.
    pub(super) fn check_room(&mut self, id: AccountId) -> Result<(), Refusal> {
        let open = self.accounts[id].open_orders as usize + 1;
        Refusal::unless_within("open orders", open, ACCOUNT_ORDERS_MAX)?;
        Refusal::unless_within("orders at the venue", self.orders.len() + 1, VENUE_ORDERS_MAX)?;
        self.check_deposit(id, open)
    }

    /// Refuses unless the account is worth the deposit for `count` orders, or for that many agents.
    pub(super) fn check_deposit(&mut self, id: AccountId, count: usize) -> Result<(), Refusal> {
        let (needed, available) = (deposit(count), self.current_standing(id).accepted_solvency());
        if available < needed { Err(Refusal::MarginShort { needed, available }) } else { Ok(()) }
    }

    /// Takes away the orders or agents of an account that is worth under half their deposit. The
    /// other half is so that a small loss cancels nothing. An account that is still trading keeps its
    /// agents, and one in breach is left to liquidation.
    pub(crate) fn enforce_deposits(
        &mut self,
        context: &mut Context,
        id: AccountId,
        standing: &Standing,
    ) {
        let worth = (standing.accepted_solvency() + standing.benefit()).max(Usd::ZERO);
        let is_short = |count| worth + worth < deposit(count);
        if is_short(self.accounts[id].open_orders as usize) && !standing.in_breach() {
            self.void_orders(context, id, None, OrderChange::MarginShort, &mut Budget::new(0));
        }
        if is_short(self.accounts[id].agents.len()) && !self.accounts[id].is_engaged() {
            self.accounts[id].agents = vec![];
        }
    }
}
