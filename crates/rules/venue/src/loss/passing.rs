//! A bankrupt's claim to repayment passes to those who take its positions, as far as they go without.
//!
//! What a write-down took, the account could otherwise have paid. If it kept the claim, the fund would
//! later repay it the very loss that its counterparties have borne.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{Change, Event, Usd};

use super::backstop::Closing;
use super::corrections::Portion;
use crate::math::fine_value_floor;
use crate::scopes::Custody;
use crate::state::account::AccountId;
use crate::state::collections::Sorted;

/// For each account that the sweep is closing: what it has left to pass on, against the cost left to bear.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Passing(Sorted<AccountId, Portion>);

/// What it cost `holder`, against the mark, to take part of a position from `closed`.
pub(crate) struct Borne {
    pub closed: AccountId,
    pub holder: AccountId,
    pub cost: Usd,
}

impl Custody<'_> {
    /// Works out what each account of a new round passes on. Its winning legs offset its losing ones.
    pub(super) fn begin_passing(&mut self, closings: &[Closing]) {
        let write_downs = &mut self.treasury.write_downs;
        for own in closings.chunk_by(|one, other| one.id == other.id) {
            let claim = write_downs.owed_to(own[0].id);
            if claim == Usd::ZERO {
                continue;
            }
            let costs = own.iter().map(|it| {
                fine_value_floor(it.size, it.cost_each(&self.shared.listings[it.market]))
            });
            let value = claim.min(costs.clone().sum());
            if value > Usd::ZERO && self.shared.version.has(Change::BankruptsPassOnWriteDowns) {
                let whole = costs.map(|it| it.max(Usd::ZERO)).sum();
                write_downs.passing.0.insert(own[0].id, Portion { value, whole });
            }
        }
    }

    /// Follows the trades of a round, which `is_last` if nothing is left to close.
    pub(super) fn pass_on(&mut self, context: &mut Context, trades: Vec<Borne>, is_last: bool) {
        let (write_downs, accounts) = (&mut self.treasury.write_downs, &self.traders.accounts);
        for Borne { closed, holder, cost } in trades {
            let left = write_downs.passing.0.get_mut(&closed).filter(|it| it.whole > Usd::ZERO);
            let value = left.map_or(Usd::ZERO, |it| it.part_for(cost.min(it.whole)));
            if value > Usd::ZERO {
                write_downs.pass(closed, holder, value);
                let (from, to) = (accounts[closed].key, accounts[holder].key);
                context.emit(Event::WriteDownPassed { bankrupt: from, to, value });
            }
        }
        if is_last {
            write_downs.passing = Passing::default();
        }
    }
}
