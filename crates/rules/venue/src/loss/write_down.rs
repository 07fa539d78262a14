//! Write-downs, which put a deficit on those who have gains when it arises, and their repayment.
//!
//! Left to the cut on payouts, a deficit would fall on whoever is paid last, newcomers included.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{CashReason, Event, Rate, Span, Stamp, Usd};

use super::corrections::Corrections;
use super::fund::Reckoned;
use super::record::{Charge, Gain, Rule, rule};
use crate::Venue;
use crate::budget::{Budget, VISITS_PER_STEP};
use crate::math::{gap, mul_div_ceil, mul_div_floor, share_floor, value_ceil};
use crate::parts::Shared;
use crate::scopes::{AccountRef, Custody};
use crate::state::account::{AccountId, FUND};
use crate::state::collections::Sorted;
use crate::state::listings::MarketState;
use crate::state::stake::{Exposure, NetPosition};

/// A loss within this share of the pools is left to the cut on payouts, as it is not worth a pause.
const TOLERATED: Rate = Rate(10_000);
/// So is what rounding can cause, even when the pools are empty.
const ROUNDING_ALLOWANCE: Usd = Usd(32);
/// Write-downs are at least this far apart, so that a slide cannot keep the venue paused.
const SPACING: Span = Span::seconds(60);
/// How long one that is due waits for a mark in doubt. A true jump is accepted within that time, and
/// a longer wait would leave the loss to newcomers.
const MARK_WAIT: Span = Span::seconds(80);

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct WriteDowns {
    /// What each account has given and not had back, and the sum of that.
    owed: Sorted<AccountId, Usd>,
    total: Usd,
    /// The next is due `SPACING` after this: when the last began, or later if none was due by then.
    began: Stamp,
    round: Option<Round>,
    repayment: Option<Repayment>,
    /// [`stored`](crate::stored) saves it.
    #[borsh(skip)]
    pub charge: Charge,
    /// Those that went by marks in doubt. [`stored`](crate::stored) saves them.
    #[borsh(skip)]
    pub corrections: Corrections,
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
        self.round.is_some()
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

    fn add(&mut self, id: AccountId, change: Usd) {
        self.total += change;
        match self.owed_to(id) + change {
            Usd::ZERO => self.owed.remove(&id),
            owed => self.owed.insert(id, owed),
        };
    }
}

pub(super) fn tolerated(fund: &Reckoned) -> Usd {
    share_floor(fund.pooled, TOLERATED) + ROUNDING_ALLOWANCE
}

/// The fund's loss, if it is large enough to write down.
fn loss_to_write_down(fund: &Reckoned) -> Option<Usd> {
    Some(-fund.value - fund.uncharged).filter(|loss| *loss > tolerated(fund))
}

/// What a write-down knows of the prices that decide who has gains.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum GainPrices {
    /// What holders would lose at the worse values of the marks that are suspect or old, and may stay so.
    AtStake(Usd),
    /// A price is about to come into force.
    Awaited,
}

impl Venue {
    pub(crate) fn gain_prices(&self) -> GainPrices {
        let Shared { listings, awaited_prices, old_prices, .. } = &self.shared;
        let in_doubt =
            listings.markets.iter().filter(|it| it.pricing.in_doubt() && it.takes_reports());
        let at_stake = |MarketState { terms, pricing, .. }: &MarketState| {
            value_ceil(self.books[terms.id].open_interest, gap(pricing.low(), pricing.high()))
        };
        if awaited_prices.any() || old_prices.any_waiting(listings) {
            GainPrices::Awaited
        } else {
            GainPrices::AtStake(in_doubt.map(at_stake).sum())
        }
    }
}

impl AccountRef<'_> {
    /// What it may have lost at the marks in doubt. Each is taken as reported, or else at its worse value.
    fn unseen_loss(&self) -> Usd {
        self.account.positions().nets().map(|it| self.unseen_loss_of(it)).sum()
    }

    pub(super) fn unseen_loss_of(&self, position: NetPosition) -> Usd {
        let (listed, mut exposure) = (&self.shared.listings[position.market], Exposure::default());
        if listed.pricing.is_reported_in_halt(self.shared.now, &self.shared.terms) {
            return self.reported_loss(position);
        }
        position.add_to(&mut exposure, listed);
        exposure.at_risk
    }
}

impl Custody<'_> {
    /// Starts or continues a write-down.
    pub(crate) fn write_down(
        &mut self,
        context: &mut Context,
        prices: GainPrices,
        budget: &mut Budget,
    ) {
        if context.closed || self.shared.current_move.is_unfinished {
            self.reckon();
            return;
        }
        if !self.treasury.write_downs.is_unfinished() {
            self.correct_write_downs(context);
        }
        let fund = &self.reckon();
        let awaits_prices = prices == GainPrices::Awaited;
        let is_due = loss_to_write_down(fund).is_some() && !awaits_prices && self.may_write_down();
        if !is_due {
            let began = &mut self.treasury.write_downs.began;
            *began = Stamp(self.shared.now.0.saturating_sub(SPACING.0)).max(*began);
        }
        let wait = match prices {
            GainPrices::AtStake(value) if value > tolerated(fund) && rule() < Rule::Corrected => {
                MARK_WAIT
            }
            _ => Span(0),
        };
        if self.shared.pause.is_none()
            && is_due
            && self.shared.now.since(self.treasury.write_downs.began.after(wait)) >= SPACING
        {
            self.traders.queues.proceeds.are_taken = false;
            self.traders.queues.proceeds.gains_remain = false;
            let write_downs = &mut self.treasury.write_downs;
            (write_downs.began, write_downs.round) = (self.shared.now, Some(Round::FIRST));
            write_downs.repayment = None;
            write_downs.charge.is_running = self.shared.record.is_open()
                && write_downs.charge.loss > Usd::ZERO
                && rule() < Rule::Corrected;
            write_downs.charge.is_spent |= rule() == Rule::AddsBack;
        }
        let before = self.treasury.write_downs.total;
        while let Some(round) = self.treasury.write_downs.round
            && budget.step()
        {
            self.treasury.write_downs.round = match self.treasury.write_downs.charge.is_running {
                true => self.continue_by_record(context, fund, round, awaits_prices, budget),
                false => self.continue_write_down(context, fund, round, awaits_prices, budget),
            };
            // The fund must have the gains before it is known what proceeds have to give.
            if round.loss.is_some()
                && self.treasury.write_downs.round.is_some_and(|it| it.loss.is_none())
            {
                break;
            }
        }
        self.balance_with_fund(context, before, CashReason::WriteDown);
        let write_downs = &mut self.treasury.write_downs;
        write_downs.charge.last.0 -= write_downs.total - before;
    }

    /// A loss may yet be made good by what waits on a link, by held units that the venue keeps, or
    /// by the operators' charges.
    fn may_write_down(&self) -> bool {
        self.shared.permits().settle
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
        awaits_prices: bool,
        budget: &mut Budget,
    ) -> Option<Round> {
        let end = self.traders.accounts.len().min(round.next.0 + VISITS_PER_STEP as u32);
        for id in (round.next.0..end).map(AccountId) {
            let spared = self.traders.queues.proceeds.spared(id);
            let balance = self.account(id).last_standing().balance - spared;
            let gain = match rule() {
                Rule::AddsBack => self.account(id).gain_with_slippage(spared),
                _ => balance.max(Usd::ZERO),
            };
            match round.loss {
                None => round.gains += gain,
                Some(loss) if rule() >= Rule::Corrected => {
                    let part = gain.min(Usd(mul_div_ceil(gain.0, loss.0, round.gains.0)));
                    self.note_share(id, if gain > Usd::ZERO { gain } else { balance }, part);
                    self.change_written_down(context, id, part, CashReason::WriteDown);
                    budget.spend(usize::from(gain > Usd::ZERO));
                }
                Some(loss) if gain > Usd::ZERO => {
                    let sure = (gain - self.account(id).unseen_loss()).max(Usd::ZERO);
                    self.traders.queues.proceeds.gains_remain |= sure < gain;
                    let part = sure.min(Usd(mul_div_ceil(gain.0, loss.0, round.gains.0)));
                    self.change_written_down(context, id, part, CashReason::WriteDown);
                    self.account_mut(id).add_to_record(-part);
                    budget.spend(1);
                }
                Some(_) => {}
            }
        }
        if end < self.traders.accounts.len() {
            return Some(Round { next: AccountId(end), ..round });
        }
        let Round { gains, loss: None, .. } = round else {
            return (round.loss > Some(round.gains)).then(|| self.turn_to_proceeds())?;
        };
        // A deposit may have arrived during the first round, or an outage may have begun a grace.
        let loss = loss_to_write_down(fund).filter(|_| !awaits_prices && self.may_write_down())?;
        let loss = Some(loss - self.loss_left_to_record()).filter(|it| *it > tolerated(fund))?;
        if gains == Usd::ZERO {
            return self.turn_to_proceeds();
        }
        context.emit(Event::WriteDown { loss, gains });
        if rule() >= Rule::Corrected {
            self.begin_noting_shares();
        }
        Some(Round { next: AccountId(1), gains, loss: Some(loss) })
    }

    /// What the open record has yet to collect from gains that rest on marks in doubt.
    fn loss_left_to_record(&self) -> Usd {
        if self.shared.record.is_open() && rule() < Rule::Corrected {
            self.treasury.write_downs.charge.loss
        } else {
            Usd::ZERO
        }
    }

    /// The same by recorded gains. What their owners cannot pay then falls on present balances.
    fn continue_by_record(
        &mut self,
        context: &mut Context,
        fund: &Reckoned,
        mut round: Round,
        awaits_prices: bool,
        budget: &mut Budget,
    ) -> Option<Round> {
        let end = self.traders.accounts.len().min(round.next.0 + VISITS_PER_STEP as u32);
        for id in (round.next.0..end).map(AccountId) {
            let (owner, spared) = (self.account(id), self.traders.queues.proceeds.spared(id));
            let Gain { whole, sure, given, slippage } = owner.recorded_gain(spared);
            match round.loss {
                None => round.gains += whole,
                Some(loss) if whole > Usd::ZERO => {
                    let standing = owner.last_standing();
                    let solvency = owner.sure_solvency(&standing);
                    let left = standing.balance - spared - owner.unseen_loss();
                    let payable = match rule() {
                        Rule::Capped => solvency.min(left + slippage).max(left),
                        _ => solvency.max(left),
                    };
                    let share = whole.min(Usd(mul_div_ceil(whole.0, loss.0, round.gains.0)));
                    let charge = &mut self.treasury.write_downs.charge;
                    let part = (share.min(sure) - given).min(payable).max(Usd::ZERO);
                    charge.is_spent &= sure >= share;
                    charge.loss = (charge.loss - part).max(Usd::ZERO);
                    (charge.taken, charge.rest) = (charge.taken + part, charge.rest - part);
                    if let Some(recorded) = self.account_mut(id).keep_record() {
                        recorded.given += part;
                    }
                    self.change_written_down(context, id, part, CashReason::WriteDown);
                    budget.spend(1);
                }
                Some(_) => {}
            }
        }
        if end < self.traders.accounts.len() {
            return Some(Round { next: AccountId(end), ..round });
        }
        let may_begin = !awaits_prices && self.may_write_down();
        let charge = &mut self.treasury.write_downs.charge;
        if round.loss.is_none() {
            let Some(whole) = loss_to_write_down(fund).filter(|_| may_begin) else {
                charge.is_running = false;
                return None;
            };
            (charge.loss, charge.rest, charge.is_spent) = (charge.loss.min(whole), whole, true);
            if round.gains > Usd::ZERO {
                context.emit(Event::WriteDown { loss: charge.loss, gains: round.gains });
                let loss = Some(charge.loss + charge.taken);
                return Some(Round { next: AccountId(1), gains: round.gains, loss });
            }
        }
        charge.is_running = false;
        if charge.is_spent {
            charge.loss = Usd::ZERO;
        }
        (charge.rest - charge.loss > tolerated(fund)).then_some(Round::FIRST)
    }

    /// Starts again, for the part of a loss that gains cannot cover.
    fn turn_to_proceeds(&mut self) -> Option<Round> {
        self.traders.queues.proceeds.begin_taking().then_some(Round::FIRST)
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
                self.treasury.write_downs.corrections.note_repayment(spare.min(before), before);
                (FUND, spare.min(before), before)
            }
        };
        while let Some((&id, given)) = self.treasury.write_downs.owed.get_next(&next) {
            let part = Usd(mul_div_floor(given.0, value.0, owed.0));
            if !budget.step() {
                self.treasury.write_downs.repayment = Some(Repayment::Paying { next, value, owed });
                break;
            }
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
