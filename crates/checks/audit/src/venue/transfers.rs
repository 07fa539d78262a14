//! Cash that moves between the accounts of one parent. It must be cash that a payout could have taken
//! in full, or the family could dodge its share of a loss.

use wire::*;

use super::{Venue, take_first};
use crate::Check;
use crate::report::{Findings, require};
use crate::wide::{Wide, ZERO, wide};

impl Venue {
    /// Checks one side of a transfer, before it is booked. The sender's comes first.
    pub(super) fn transfer_cash(
        &mut self,
        account: Key,
        with: Key,
        change: Wide,
        out: &mut Findings,
    ) {
        if change > ZERO {
            return self.expect_cash(account, -change);
        }
        let value = -change;
        self.expect_cash(with, value);
        self.require_running("a transfer", out);
        if self.take_charge(account, with, value, out) {
            return;
        }
        let asked = take_first(&mut self.block.transfers, |it| *it == (account, with, value));
        require!(out, asked.is_some(), Unauthorised, "{account} did not send ${value} to {with}");

        self.expect_cash(account, change);
        let book = self.book(account);
        let unconfirmed: Wide = book.seizures.iter().map(|(it, _)| wide(it.value)).sum();
        let left = book.cash + self.cash_due(account) - unconfirmed;
        require!(
            out,
            left >= ZERO,
            UnbackedPayout,
            "a transfer left {account} ${left} of sure cash"
        );
        let kept = self.kept_for_corrections(account);
        require!(
            out,
            kept == ZERO || left >= kept,
            WrongWriteDown,
            "a transfer left {account} ${left}, and a correction could take ${kept}"
        );
        self.require_withdrawable(account, "a transfer", Check::UnbackedPayout, out);
        self.use_credit(account);
        self.expect_cash(account, value);

        if self.now.stamp >= self.next_valuation {
            let fund = self.sample_fund();
            let deficit = fund.deficit();
            let is_whole = deficit <= fund.rounding;
            require!(
                out,
                is_whole,
                UnbackedPayout,
                "{account} sent cash in a deficit of ${deficit}"
            );
        }
    }
}
