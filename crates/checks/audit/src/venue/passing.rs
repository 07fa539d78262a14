//! From version 7, those who take a bankrupt's positions at a loss get as much of its claim to repayment.

use std::collections::BTreeMap;

use wire::*;

use super::Venue;
use crate::report::{Findings, require};
use crate::wide::{Wide, ZERO, wide};

/// The most that rounding adds to the cost of a position or a fill.
const ROUNDING: Wide = Wide(3);

/// It lasts for one sweep, and is neither saved nor exported.
#[derive(Default)]
pub struct Passing {
    bankrupt: BTreeMap<Key, Due>,
    /// What each counterparty has paid beyond the marks, and has no claim for.
    borne: BTreeMap<Key, Wide>,
}

struct Due {
    left: Wide,
    /// The cost of its losing positions that nobody has borne yet.
    unborne: Wide,
    rounding: Wide,
}

impl Passing {
    pub fn require_all_passed(&self, out: &mut Findings) {
        for (account, &Due { left, unborne, rounding }) in &self.bankrupt {
            require!(
                out,
                left <= unborne + rounding,
                WrongWriteDown,
                "bankrupt {account} keeps a claim to ${left} that others have gone without"
            );
        }
    }
}

impl Venue {
    pub(super) fn expect_passing(&mut self, account: Key, anchors: &[Anchor], out: &mut Findings) {
        if account == Key::FUND || !self.version.has(Change::BankruptsPassOnWriteDowns) {
            return;
        }
        self.require_all_repaid(out);
        let claim = self.write_downs.given_by(account);
        if claim > ZERO {
            let size = |market| self.book(account).holding(market).size;
            let costs = anchors
                .iter()
                .map(|it| self.beyond_mark(it.market, size(it.market), Wide(it.price.0)));
            let due = Due {
                left: claim.min(costs.clone().sum()).max(ZERO),
                unborne: costs.map(|it| it.max(ZERO)).sum(),
                rounding: ROUNDING * Wide(anchors.len() as i128),
            };
            self.sweep.passing.bankrupt.insert(account, due);
        }
    }

    /// Follows one side of a trade off the book. The side that `is_closed` gains what the other pays.
    pub(super) fn note_cost_of_close(&mut self, account: Key, fill: &Fill, is_closed: bool) {
        if self.write_downs.given.is_empty() {
            return;
        }
        let cost = wide(fill.notional) - wide(fill.size).times(self.world.scene.mark(fill.market));
        let Passing { bankrupt, borne } = &mut self.sweep.passing;
        if !is_closed {
            *borne.entry(account).or_default() += cost.max(ZERO) + ROUNDING;
        } else if let Some(due) = bankrupt.get_mut(&account) {
            due.unborne += cost.min(ZERO);
            due.rounding += ROUNDING;
        }
    }

    pub(super) fn pass_on(&mut self, from: Key, to: Key, value: Usd, out: &mut Findings) {
        let (value, began_unseen) = (wide(value), self.sweep.began_unseen());
        let Passing { bankrupt, borne } = &mut self.sweep.passing;
        let is_due = bankrupt.get_mut(&from).map_or(began_unseen, |due| {
            due.left -= value;
            due.left >= -due.rounding
        });
        let borne = borne.entry(to).or_default();
        *borne -= value;
        let given = &mut self.write_downs.given;
        let kept = given.remove(&from).unwrap_or(ZERO) - value;
        require!(
            out,
            is_due && value > ZERO && kept >= ZERO && *borne >= ZERO,
            WrongWriteDown,
            "{from} passed a claim to ${value} to {to}, which is more than it cost them"
        );
        given.extend((kept > ZERO).then_some((from, kept)));
        if to != Key::FUND {
            *given.entry(to).or_default() += value;
        }
    }
}
