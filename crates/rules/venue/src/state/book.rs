//! What trading changes in one market: its orders in price-time order, those that it holds for a
//! trigger, and who holds its positions.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Key, OrderId, Side, Size, Usd};

use super::account::AccountId;
use super::depth::{Depth, Maker};
use super::family_runs::FamilyRuns;
use super::holders::{Holders, Payers};
use super::stake::Position;
use super::stops::Stops;
use super::trades::Trades;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Book {
    pub depth: Depth,
    pub stops: Stops,
    pub open_interest: Size,
    #[borsh(skip)]
    pub holders: Holders,
    /// Since the last sweep ended.
    pub payers: Payers,
    pub trades: Trades,
    /// What the fund held here at the last settlement, and has taken over since.
    pub fund_risk: Usd,
    pub family_runs: FamilyRuns,
}

impl Book {
    /// Whether it has no positions and no orders.
    pub fn is_empty(&self) -> bool {
        self.open_interest == Size::ZERO && self.any_order().is_none()
    }

    /// Follows a fill that has changed an account's position.
    #[inline]
    pub fn follow(&mut self, id: AccountId, before: &Position, after: &Position) {
        self.holders.replace(id, before, after);
        self.open_interest += after.size.max(Size::ZERO) - before.size.max(Size::ZERO);
    }

    /// The best order on `side` that is not known to be of `member`'s family.
    pub fn best_past_family(&self, member: &Key, side: Side) -> Option<Maker> {
        match self.family_runs.resume_at(member, side) {
            Some((price, arrival)) => self.depth.first_from(side, price, arrival),
            None => self.depth.best(side),
        }
    }

    /// Any order that is resting or held here, and its owner.
    pub fn any_order(&self) -> Option<(AccountId, OrderId)> {
        let resting = [Side::Buy, Side::Sell].into_iter().find_map(|side| self.depth.best(side));
        resting.map(|it| (it.order.account, it.order.id)).or_else(|| self.stops.any_order())
    }
}
