//! Write-downs, which put a deficit on those who have gains when it arises, and their repayment.
//!
//! Left to the cut on payouts, a deficit would fall on whoever is paid last, newcomers included.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{CashReason, Change, Event, MarketId, Price, Rate, Size, Span, Stamp, Usd};

use super::corrections::Corrections;
use super::fund::Reckoned;
use super::passing::Passing;
use crate::Venue;
use crate::budget::{Budget, VISITS_PER_STEP};
use crate::math::{mul_div_ceil, mul_div_floor, share_floor};
use crate::parts::Shared;
use crate::scopes::Custody;
use crate::state::account::{AccountId, FUND};
use crate::state::collections::Sorted;

/// A loss within this share of the pools is left to the cut on payouts, as it is not worth a pause.
const TOLERATED: Rate = Rate(10_000);
/// So is what rounding can cause, even when the pools are empty.
const ROUNDING_ALLOWANCE: Usd = Usd(32);
/// Write-downs are at least this far apart, so that a slide cannot keep the venue paused.
const SPACING: Span = Span::seconds(60);

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct WriteDowns {
    /// What each account has given and not had back, and the sum of that.
    owed: Sorted<AccountId, Usd>,
    total: Usd,
    /// The next is due `SPACING` after this: when the last began, or later if none was due by then.
    began: Stamp,
    round: Option<Round>,
    repayment: Option<Repayment>,
    pub corrections: Corrections,
    /// [`stored`](crate::stored) saves it.
    #[borsh(skip)]
    pub passing: Passing,
}

/// A write-down goes round all accounts twice: to add up their gains, and to take its share.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Round {
    next: AccountId,
    gains: Usd,
    /// What the second round takes.
    loss: Option<Usd>,
}

impl Round {
    const FIRST: Self = Self { next: AccountId(1), gains: Usd::ZERO, loss: None };
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
enum Repayment {
    Due,
    /// The accounts from `next` on are still to get their shares of `value`, out of `owed`.
    Paying {
        next: AccountId,
        value: Usd,
        owed: Usd,
    },
}

impl WriteDowns {
    pub fn owed_to(&self, id: AccountId) -> Usd {
        self.owed.get(&id).copied().unwrap_or_default()
    }

    pub fn total(&self) -> Usd {
        self.total
    }

    pub fn is_unfinished(&self) -> bool {
        self.round.is_some() || self.corrections.is_unfinished()
    }

    pub fn is_repaying(&self) -> bool {
        self.repayment.is_some()
    }

    /// What is left to pay of a repayment that has begun.
    fn unpaid(&self) -> Usd {
        match self.repayment {
            Some(Repayment::Paying { value, owed, .. }) => value - (owed - self.total),
            _ => Usd::ZERO,
        }
    }

    pub fn make_repayment_due(&mut self) {
        if self.total > Usd::ZERO {
            self.repayment.get_or_insert(Repayment::Due);
        }
    }

    /// Moves a claim to repayment. The fund owes itself nothing.
    pub(super) fn pass(&mut self, from: AccountId, to: AccountId, value: Usd) {
        self.add(from, -value);
        if to != FUND {
            self.add(to, value);
        }
    }

    fn add(&mut self, id: AccountId, change: Usd) {
        self.total += change;
        match self.owed_to(id) + change {
            Usd::ZERO => self.owed.remove(&id),
            owed => self.owed.insert(id, owed),
        };
    }
}

fn tolerated(fund: &Reckoned) -> Usd {
    share_floor(fund.pooled, TOLERATED) + ROUNDING_ALLOWANCE
}

/// The fund's loss, if it is large enough to write down.
fn loss_to_write_down(fund: &Reckoned) -> Option<Usd> {
    Some(-fund.value - fund.uncharged).filter(|loss| *loss > tolerated(fund))
}

impl Shared {
    /// Whether a price is about to come into force, which may undo a loss.
    fn awaits_a_price(&self) -> bool {
        self.awaited_prices.any() || self.old_prices.any_waiting(&self.listings)
    }
}

impl Venue {
    /// Starts or continues a correction or a write-down, once the sweep has ended.
    pub(crate) fn share_losses(&mut self, context: &mut Context, budget: &mut Budget) {
        if context.closed || self.shared.current_move.is_unfinished {
            self.custody().reckon();
        } else if self.treasury.write_downs.round.is_some()
            || self.custody().correct_write_downs(context, budget)
        {
            let Self { shared, traders, books, treasury, allowance, .. } = self;
            let unsure = || {
                let markets = shared.listings.markets.iter().filter(|it| it.pricing.in_doubt());
                let open = markets.filter(|it| books[it.terms.id].open_interest > Size::ZERO);
                open.map(|it| (it.terms.id, it.mark())).collect()
            };
            Custody { shared, traders, treasury, allowance }.write_down(context, unsure, budget);
        }
    }
}

impl Custody<'_> {
    /// `unsure` lists the marks in doubt that anyone's balance rests on.
    fn write_down(
        &mut self,
        context: &mut Context,
        unsure: impl Fn() -> Vec<(MarketId, Price)>,
        budget: &mut Budget,
    ) {
        let fund = &self.reckon();
        let is_due = loss_to_write_down(fund).is_some() && self.may_write_down();
        let write_downs = &mut self.treasury.write_downs;
        if !is_due {
            write_downs.began =
                Stamp(self.shared.now.0.saturating_sub(SPACING.0)).max(write_downs.began);
        } else if self.shared.pause.is_none() && self.shared.now.since(write_downs.began) >= SPACING
        {
            self.traders.queues.proceeds.are_taken = false;
            (write_downs.began, write_downs.round) = (self.shared.now, Some(Round::FIRST));
            write_downs.repayment = None;
            write_downs.corrections.begin_write_down();
        }
        // Only a write-down that version 5 began can be this far without having looked.
        if write_downs.round.is_some_and(|it| it.loss.is_some()) {
            write_downs.corrections.look_for_doubts(&unsure);
        }
        let before = write_downs.total;
        while let Some(round) = self.treasury.write_downs.round
            && budget.step()
        {
            let next = self.continue_write_down(context, fund, round, budget);
            self.treasury.write_downs.round = next;
            if next.is_some_and(|it| it.loss.is_some()) {
                self.treasury.write_downs.corrections.look_for_doubts(&unsure);
            }
            // The fund must have the gains before it is known what proceeds have to give.
            if round.loss.is_some() && next.is_some_and(|it| it.loss.is_none()) {
                break;
            }
        }
        self.balance_with_fund(context, before, CashReason::WriteDown);
    }

    /// A loss may yet be made good by a price, by what waits on a link, by held units that the venue keeps, or
    /// by the operators' charges. Newcomers go on trading in a grace, so a link is not awaited for all of one.
    fn may_write_down(&self) -> bool {
        let permits = self.shared.permits();
        let links_had_time = permits.settle
            || permits.act_on_lapses
                && self.shared.version.has(Change::GracesDelayWriteDownsBriefly);
        links_had_time
            && !self.shared.awaits_a_price()
            && !self.treasury.shortfalls.has_debts()
            && !self.treasury.has_held_units_to_settle(self.shared)
            && self.promised_repayment() == Usd::ZERO
    }

    /// What the fund must still repay, whatever becomes of its value.
    pub(crate) fn promised_repayment(&self) -> Usd {
        self.treasury.write_downs.unpaid()
    }

    /// Visits the next few accounts, and returns what is left to do.
    fn continue_write_down(
        &mut self,
        context: &mut Context,
        fund: &Reckoned,
        mut round: Round,
        budget: &mut Budget,
    ) -> Option<Round> {
        let end = self.traders.accounts.len().min(round.next.0 + VISITS_PER_STEP as u32);
        for id in (round.next.0..end).map(AccountId) {
            let (owner, proceeds) =
                (self.traders.account(self.shared, id), &self.traders.queues.proceeds);
            let balance = owner.last_standing().balance;
            let gain = (balance - proceeds.spared(id)).max(Usd::ZERO);
            let Some(loss) = round.loss else {
                round.gains += gain;
                continue;
            };
            let part = gain.min(Usd(mul_div_ceil(gain.0, loss.0, round.gains.0)));
            self.treasury.write_downs.corrections.note_share(owner, proceeds, balance, part);
            self.change_written_down(context, id, part, CashReason::WriteDown);
            budget.spend(usize::from(gain > Usd::ZERO));
        }
        if end < self.traders.accounts.len() {
            return Some(Round { next: AccountId(end), ..round });
        }
        let Round { gains, loss: None, .. } = round else {
            return (round.loss > Some(round.gains)).then(|| self.turn_to_proceeds())?;
        };
        // A deposit may have arrived during the first round, or an outage may have begun a grace.
        let loss = loss_to_write_down(fund).filter(|_| self.may_write_down())?;
        if gains == Usd::ZERO {
            return self.turn_to_proceeds();
        }
        context.emit(Event::WriteDown { loss, gains });
        Some(Round { next: AccountId(1), gains, loss: Some(loss) })
    }

    /// Starts again, for the part of a loss that gains cannot cover.
    fn turn_to_proceeds(&mut self) -> Option<Round> {
        self.traders.queues.proceeds.begin_taking().then_some(Round::FIRST)
    }

    /// Continues a repayment that has begun, and returns whether none is left.
    pub(super) fn finish_repayment(&mut self, context: &mut Context, budget: &mut Budget) -> bool {
        let has_begun =
            |it: &Self| matches!(it.treasury.write_downs.repayment, Some(Repayment::Paying { .. }));
        if has_begun(self) {
            self.repay(context, budget);
        }
        !has_begun(self)
    }

    /// The same before a bankruptcy, which could pass a claim between the paid and the unpaid.
    pub(super) fn repay_before_bankruptcy(
        &mut self,
        context: &mut Context,
        budget: &mut Budget,
    ) -> bool {
        !self.shared.version.has(Change::BankruptsPassOnWriteDowns)
            || self.finish_repayment(context, budget)
    }

    /// Starts or continues a repayment. One that has begun is finished, so that all get the same share.
    pub(crate) fn repay(&mut self, context: &mut Context, budget: &mut Budget) {
        let Some(repayment) = self.treasury.write_downs.repayment.take() else { return };
        let before = self.treasury.write_downs.total;
        let spare = self.reckon().drawable() - self.awaiting_write_off();
        let (mut next, value, owed) = match repayment {
            Repayment::Paying { next, value, owed } => (next, value, owed),
            Repayment::Due if spare <= Usd::ZERO => return,
            Repayment::Due => {
                context.emit(Event::Repayment { value: spare.min(before), owed: before });
                (FUND, spare.min(before), before)
            }
        };
        while let Some((&id, given)) = self.treasury.write_downs.owed.get_next(&next) {
            let part = Usd(mul_div_floor(given.0, value.0, owed.0));
            if !budget.step() {
                self.treasury.write_downs.repayment = Some(Repayment::Paying { next, value, owed });
                break;
            }
            self.treasury.write_downs.corrections.note_repayment(id, value, owed);
            self.change_written_down(context, id, -part, CashReason::Repayment);
            next = AccountId(id.0 + 1);
        }
        self.balance_with_fund(context, before, CashReason::Repayment);
    }

    pub(super) fn change_written_down(
        &mut self,
        context: &mut Context,
        id: AccountId,
        change: Usd,
        reason: CashReason,
    ) {
        if change != Usd::ZERO {
            self.treasury.write_downs.add(id, change);
            self.move_cash(context, id, -change, reason);
        }
    }

    /// Moves to the fund what accounts have given since the total was `before`, or the reverse.
    pub(super) fn balance_with_fund(
        &mut self,
        context: &mut Context,
        before: Usd,
        reason: CashReason,
    ) {
        if self.treasury.write_downs.total != before {
            self.move_cash(context, FUND, self.treasury.write_downs.total - before, reason);
            self.traders.review_touched(context, self.shared);
            self.reckon();
        }
    }
}
