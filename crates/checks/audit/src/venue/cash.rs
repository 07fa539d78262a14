//! Cash and payouts. Cash enters the venue's books only for a seizure or a deposit, and leaves only
//! for a payout or a late seizure. Everything else moves it between accounts.

use wire::*;

use super::margin::Standing;
use super::{Venue, take_first};
use crate::Check;
use crate::report::{Findings, require};
use crate::wide::{Wide, ZERO, wide};

/// A payout, or a draw on the fund, that was accepted and whose event has not come yet.
pub struct Asked {
    pub account: Key,
    pub to: Key,
    pub asset: AssetId,
    /// The most that it may cost.
    pub value: Usd,
    pub cut_max: Rate,
}

impl Venue {
    /// Notes that this block's events must move an account's cash by `change`.
    pub(super) fn expect_cash(&mut self, account: Key, change: Wide) {
        let due = self.cash_due(account) + change;
        match due {
            ZERO => self.block.cash_due.remove(&account),
            _ => self.block.cash_due.insert(account, due),
        };
    }

    pub(super) fn cash_due(&self, account: Key) -> Wide {
        self.block.cash_due.get(&account).copied().unwrap_or(ZERO)
    }

    pub(super) fn move_cash(
        &mut self,
        account: Key,
        reason: CashReason,
        change: Usd,
        cash: Usd,
        out: &mut Findings,
    ) {
        let change = wide(change);
        let is_trader = account != Key::FUND;
        match reason {
            CashReason::Funding { market } => self.settle_funding(account, market, change, out),
            CashReason::Transfer { with } => self.transfer_cash(account, with, change, out),
            CashReason::Rounding => {
                let allowed = !is_trader && (ZERO..=self.funding_dust).contains(&change);
                require!(out, allowed, NotConserved, "{account} got ${change} for rounding");
                self.funding_dust -= change;
            }
            CashReason::PoolFunded { asset, amount } => {
                self.booked += change;
                self.book_deposit(account, asset, amount, change, out)
            }
            CashReason::BadDebt | CashReason::WriteDown | CashReason::Repayment => {
                self.block.transferred += change;
                match reason {
                    CashReason::BadDebt => self.check_bad_debt(account, change, out),
                    _ if is_trader && self.corrections.is_moving() => {
                        self.correct(account, -change, out)
                    }
                    CashReason::WriteDown if is_trader => self.write_down(account, -change, out),
                    CashReason::Repayment if is_trader => self.repay(account, change, out),
                    _ => {}
                }
            }
            CashReason::Seizure { .. }
            | CashReason::LateSeizure { .. }
            | CashReason::Payout { .. }
            | CashReason::PayoutCut { .. }
            | CashReason::Restated { .. } => {
                self.booked += change;
                self.expect_cash(account, -change);
            }
        }
        self.book_mut(account).cash += change;
        self.follow_proceeds(account, reason, change);
        self.proceeds.note_cash_change(account);
        if matches!(reason, CashReason::WriteDown | CashReason::Restated { .. }) {
            self.note_loss(account, -change);
        }
        self.compare_cash(account, cash, out);
        self.forget_if_empty(account);
    }

    /// Takes the venue's figure from here on, so that one fault is reported once.
    pub(super) fn compare_cash(&mut self, account: Key, said: Usd, out: &mut Findings) {
        let model = std::mem::replace(&mut self.book_mut(account).cash, wide(said));
        require!(
            out,
            model == wide(said),
            NotConserved,
            "{account} has ${said} of cash, and should have ${model}"
        );
    }

    /// Version 2 rounds each payment of funding down, and the model rounds its ends to the nearest.
    pub(super) fn funding_rounding(&self) -> Wide {
        if self.is_v1() { ZERO } else { Wide(2) }
    }

    fn settle_funding(&mut self, account: Key, market: MarketId, paid: Wide, out: &mut Findings) {
        self.funding_dust += self.funding_rounding();
        let (world, book) = (&self.world, self.accounts.entry(account).or_default());
        let accrued = book.change_holding(world, market, |holding| {
            let accrued = world.accrued_funding(holding);
            holding.funding_basis -= accrued;
            accrued
        });
        require!(
            out,
            paid.is_near(accrued, self.funding_rounding().0),
            NotConserved,
            "{account} got ${paid} of funding in market {market}, and ${accrued} had accrued"
        );
    }

    fn book_deposit(
        &mut self,
        account: Key,
        asset: AssetId,
        amount: Amount,
        value: Wide,
        out: &mut Findings,
    ) {
        let home = self.world.home(asset).unwrap_or(LedgerId::VENUE);
        let waiting = self.deposits.entry((home, asset)).or_default();
        let proven = wide(amount) <= *waiting;
        *waiting -= wide(amount).min(*waiting);
        self.stocks.of_mut(asset).add_deposit(wide(amount), self.now.stamp);
        self.require_under_cap(asset, out);
        let worth = self.world.scene.worth(asset, amount);
        require!(
            out,
            proven && account == Key::FUND && (ZERO..=worth).contains(&value),
            NotConserved,
            "{account} got ${value} for {amount} of asset {asset}, worth ${worth}; proven: {proven}"
        );
    }

    pub(super) fn pay_out(&mut self, account: Key, payout: &Payout, out: &mut Findings) {
        let Payout { id, to, asset, amount, .. } = *payout;
        let (value, cut) = (wide(payout.value), wide(payout.cut));
        out.count().payouts += 1;
        if self.return_held(account, payout) {
            return;
        }
        self.patrol.note_payout(asset, self.own_units(asset));
        let asked = take_first(&mut self.block.payouts, |it| {
            (it.account, it.to, it.asset) == (account, to, asset) && value + cut <= wide(it.value)
        });
        require!(out, asked.is_some(), UnbackedPayout, "{account} did not ask for {payout:?}");
        asked.inspect(|asked| self.check_cut(asked, payout, out));
        let worth = self.world.scene.worth(asset, amount);
        require!(
            out,
            worth <= value && cut >= ZERO,
            UnbackedPayout,
            "{payout:?} is worth ${worth}"
        );
        self.require_running("a payout", out);
        self.take_from_pool(payout, out);
        if !self.is_v1() {
            self.repairs.totals.add_paid(to, asset, amount);
        }
        self.expect_cash(account, -(value + cut));
        self.expect_cash(Key::FUND, cut);
        self.require_fresh(Priced::Asset { asset }, "a payout", out);
        if account != Key::FUND {
            let left = self.book(account).cash + self.cash_due(account);
            require!(
                out,
                left >= ZERO,
                UnbackedPayout,
                "payout {id} left {account} with ${left} of cash"
            );
            self.require_withdrawable(account, "a payout", Check::UnbackedPayout, out);
            self.use_credit(account);
        }
        let home = self.world.home(asset).unwrap_or(LedgerId::VENUE);
        self.block.due.push((home, Message::Payout { payout: id, to, asset, amount }));
    }

    /// A release or a payout must leave both initial margin and a share of notional covered.
    pub(super) fn require_withdrawable(
        &mut self,
        account: Key,
        what: &str,
        check: Check,
        out: &mut Findings,
    ) {
        self.note_withdrawal_in_shortage(account, out);
        let share = self.world.terms.withdrawal_margin;
        if self.is_v1() {
            self.require_fresh_marks(account, what, out);
        }
        out.count().margin_checks += 1;
        let chosen = self.chosen_margin(account, self.book(account), |it| it.exposure());
        let needed =
            |it: &Standing| (it.initial_with_orders + chosen).max(it.notional.times(share));
        if let Some(lack) = self.lack(account, self.book(account), needed) {
            lack.report(account, what, check, out);
        }
    }
}
