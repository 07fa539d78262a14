//! Prototype. A write-down that had to wait goes by the balances that accounts had as the wait began.
//!
//! No round of accounts records them. The venue notes the marks, and each account keeps its old balance
//! as it first changes. A mark that was in doubt then counts at its first sure value.

use std::sync::OnceLock;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{CashReason, Event, FillKind, FinePrice, Key, MarketId, Price, Size, Usd};

use crate::Venue;
use crate::math::{fine_value_floor, value_floor};
use crate::parts::Treasury;
use crate::scopes::{AccountMut, AccountRef, Exchange};
use crate::standing::Standing;
use crate::state::account::FUND;
use crate::state::stake::NetPosition;

/// The options that journal/gains-when-a-loss-arises.md compares.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum Rule {
    /// By balances at the write-down. There is no record.
    Present,
    /// By the record, with each share held back from new risk, releases and payouts.
    Record,
    /// The same, and the share also limits closes.
    LimitsCloses,
    /// By the record, but no more than the balance and what fills away from the mark have cost since.
    Capped,
    /// By the record. A fill that leaves a share uncovered passes recorded gain to the other side.
    PassesOn,
    /// The same, but a record answers only for its own loss, and keeps lapsed claims.
    OwnLoss,
    /// At once, by present balances at the last accepted marks. Shares are corrected as marks return.
    Corrected,
    /// The same, with slippage since the record added back to a balance, up to the recorded gain.
    AddsBack,
}

const RULE: Rule = Rule::AddsBack;

/// `WRITE_DOWN_RULE` chooses another by its number, so that one build can compare them all.
pub(crate) fn rule() -> Rule {
    use Rule::*;
    static CHOSEN: OnceLock<Rule> = OnceLock::new();
    *CHOSEN.get_or_init(|| {
        let number = std::env::var("WRITE_DOWN_RULE").ok().and_then(|it| it.parse::<usize>().ok());
        number.map_or(RULE, |it| {
            [Present, Record, LimitsCloses, Capped, PassesOn, OwnLoss, Corrected, AddsBack][it]
        })
    })
}

/// The marks that the open record goes by.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Record {
    /// Counts records, so that an account's part of an earlier one is ignored.
    number: u64,
    marks: Option<Vec<RecordedMark>>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct RecordedMark {
    price: Price,
    funding: FinePrice,
    /// Until it is sure, it follows the mark in force.
    is_sure: bool,
}

/// What the open record has to collect.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Charge {
    /// The part of the fund's loss that it answers for.
    pub loss: Usd,
    pub taken: Usd,
    /// Whether the write-down that is under way goes by the record.
    pub is_running: bool,
    /// Whether one has finished, and left nothing that waits for a mark.
    pub is_spent: bool,
    /// What the one under way has yet to take of the fund's whole loss.
    pub rest: Usd,
    /// The fund's loss in the last block, and what prices in doubt could have added.
    pub last: (Usd, Usd),
}

/// An account's part of a record.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Recorded {
    number: u64,
    /// Without the value of the positions in `unsure`.
    balance: Usd,
    unsure: Vec<(MarketId, Size)>,
    /// What write-downs by this record have taken.
    pub given: Usd,
    /// What fills away from the mark have cost it since.
    pub slippage: Usd,
}

/// A recorded gain, and the part of it that no mark in doubt could undo.
#[derive(Default)]
pub(crate) struct Gain {
    pub whole: Usd,
    pub sure: Usd,
    pub given: Usd,
    pub slippage: Usd,
}

impl Record {
    pub fn is_open(&self) -> bool {
        self.marks.is_some()
    }
}

impl Venue {
    /// Opens a record once the fund has or may have a large loss, and closes it when that is over.
    pub(crate) fn follow_record(&mut self) {
        let markets = &self.shared.listings.markets;
        for (mark, market) in self.shared.record.marks.iter_mut().flatten().zip(markets) {
            if !mark.is_sure {
                (mark.price, mark.is_sure) = (market.mark(), !market.pricing.in_doubt());
            }
        }
        if matches!(rule(), Rule::Present | Rule::Corrected)
            || self.shared.current_move.is_unfinished
            || self.treasury.write_downs.is_unfinished()
        {
            return;
        }
        let fund = self.custody().reckon();
        let (net, unpriced) = (-fund.value - fund.uncharged, fund.unpriced());
        let (loss, tolerated) = (net.max(Usd::ZERO), super::write_down::tolerated(&fund));
        let (record, charge) = (&mut self.shared.record, &mut self.treasury.write_downs.charge);
        let is_needed = net + unpriced > tolerated;
        if rule() == Rule::OwnLoss {
            // Only a loss that was in doubt a block ago is the record's.
            let confirmed = (loss - charge.last.0).min(charge.last.1 - unpriced).max(Usd::ZERO);
            charge.loss = (charge.loss + confirmed).min(loss);
            if !is_needed || charge.loss + unpriced <= tolerated {
                record.marks = None;
            }
        } else {
            charge.loss = loss;
            if !is_needed || charge.is_spent {
                record.marks = None;
            }
        }
        if is_needed && !record.is_open() {
            let marks = self.shared.listings.markets.iter().map(|it| RecordedMark {
                price: it.mark(),
                funding: it.funding.index,
                is_sure: !it.pricing.in_doubt(),
            });
            *record = Record { number: record.number + 1, marks: Some(marks.collect()) };
            *charge = Charge { loss, ..Charge::default() };
        }
        charge.last = (loss, unpriced);
    }
}

impl AccountRef<'_> {
    fn kept_record(&self) -> Option<&Recorded> {
        self.account.recorded.as_deref().filter(|it| it.number == self.shared.record.number)
    }

    /// Its part of the open record, if it has not changed since that was opened.
    fn fresh_record(&self, marks: &[RecordedMark], spared: Usd) -> Recorded {
        let (mut balance, mut unsure) = (self.account.cash - spared, vec![]);
        for position in self.account.positions().iter() {
            let mark = marks[position.market.index()];
            let funding = FinePrice(position.funded_to.0 - mark.funding.0);
            balance += fine_value_floor(position.size, funding) - position.cost;
            match mark.is_sure {
                true => balance += value_floor(position.size, mark.price),
                false => unsure.push((position.market, position.size)),
            }
        }
        let number = self.shared.record.number;
        Recorded { number, balance, unsure, given: Usd::ZERO, slippage: Usd::ZERO }
    }

    /// `spared` is the part of its present balance that is no gain.
    pub(crate) fn recorded_gain(&self, spared: Usd) -> Gain {
        let Some(marks) = &self.shared.record.marks else { return Gain::default() };
        let recorded =
            self.kept_record().cloned().unwrap_or_else(|| self.fresh_record(marks, spared));
        let (mut balance, mut unseen) = (recorded.balance, Usd::ZERO);
        for &(market, size) in &recorded.unsure {
            let mark = marks[market.index()];
            balance += value_floor(size, mark.price);
            if !mark.is_sure {
                unseen += self.unseen_loss_of(NetPosition { market, size });
            }
        }
        let [whole, sure] = [balance, balance - unseen].map(|it| it.max(Usd::ZERO));
        Gain { whole, sure, given: recorded.given, slippage: recorded.slippage }
    }

    /// Its gain, with what it has given away since the record was opened.
    pub(crate) fn gain_with_slippage(&self, spared: Usd) -> Usd {
        let (Gain { whole, slippage, .. }, standing) =
            (self.recorded_gain(spared), self.last_standing());
        let balance = standing.balance - spared;
        let added = whole.min(balance + slippage).min(self.sure_solvency(&standing));
        balance.max(added).max(Usd::ZERO)
    }

    /// The most that a write-down by the open record could take, at the worse values.
    pub(crate) fn share_held_back(&self, treasury: &Treasury) -> Usd {
        let Gain { sure, given, .. } = self.recorded_gain(Usd::ZERO);
        let gain = match rule() {
            Rule::AddsBack => self.gain_with_slippage(Usd::ZERO),
            _ => (sure - given).max(Usd::ZERO),
        };
        gain - treasury.cash_share().of(gain)
    }

    /// The recorded gain that it no longer has, for which its lapsed claims stay.
    pub(crate) fn spent_recorded_gain(&self, standing: &Standing) -> Usd {
        if rule() != Rule::OwnLoss || !self.shared.record.is_open() {
            return Usd::ZERO;
        }
        let Gain { sure, given, .. } = self.recorded_gain(Usd::ZERO);
        (sure - given - standing.balance.max(Usd::ZERO)).max(Usd::ZERO)
    }
}

impl AccountMut<'_> {
    /// Must come before any change to its cash or positions.
    #[inline]
    pub(crate) fn keep_record(&mut self) -> Option<&mut Recorded> {
        let marks = self.shared.record.marks.as_ref().filter(|_| self.id != FUND)?;
        if self.read().kept_record().is_none() {
            let recorded = self.read().fresh_record(marks, self.queues.proceeds.spared(self.id));
            self.account.recorded = Some(Box::new(recorded));
        }
        self.account.recorded.as_deref_mut()
    }

    /// A payout has borne its cut, and cash that is taken back was never a gain.
    pub(crate) fn correct_record(&mut self, change: Usd, reason: CashReason) {
        use CashReason::{LateSeizure, Payout, PayoutCut, Restated, Transfer};
        if let LateSeizure { .. }
        | Payout { .. }
        | PayoutCut { .. }
        | Restated { .. }
        | Transfer { .. } = reason
        {
            self.add_to_record(change.min(Usd::ZERO));
        }
        // A repayment that has begun is finished, and must not treat its last accounts better.
        if reason == CashReason::Repayment {
            self.add_to_record(change);
        }
    }

    pub(crate) fn add_to_record(&mut self, change: Usd) {
        if let Some(recorded) = self.keep_record() {
            recorded.balance += change;
        }
    }
}

/// What one side of a trade on the book has lost to the other, against the mark.
pub(crate) struct Slip {
    from: Key,
    to: Key,
    value: Usd,
}

impl Exchange<'_> {
    /// `events` begin with a trade.
    pub(crate) fn slip_in(&self, events: &[Event]) -> Option<Slip> {
        let [_, Event::Fill { account: taker, fill }, Event::Fill { account: maker, .. }, ..] =
            events
        else {
            unreachable!("a trade is followed by its fills")
        };
        let loss = fill.notional - value_floor(fill.size, self.shared.listings[fill.market].mark());
        let (from, to) = if loss > Usd::ZERO { (*taker, *maker) } else { (*maker, *taker) };
        (fill.kind == FillKind::Order && loss != Usd::ZERO).then(|| Slip {
            from,
            to,
            value: loss.max(-loss),
        })
    }

    pub(crate) fn follow_slips(&mut self, slips: Vec<Slip>) {
        for Slip { from, to, value } in slips {
            let [Some(from), Some(to)] = [from, to].map(|it| self.traders.accounts.find(&it))
            else {
                continue;
            };
            if let Some(recorded) = self.account_mut(from).keep_record() {
                recorded.slippage += value;
            }
            let loser = self.account(from);
            let solvency = loser.sure_solvency(&loser.last_standing()).max(Usd::ZERO);
            if matches!(rule(), Rule::PassesOn | Rule::OwnLoss)
                && to != FUND
                && loser.share_held_back(self.treasury) > solvency
            {
                let Gain { sure, given, .. } = loser.recorded_gain(Usd::ZERO);
                let moved = value.min(sure - given);
                // A recorded debt must not absorb it.
                let mut winner = self.account_mut(to);
                winner.keep_record();
                let recorded = winner.account.recorded.as_mut().expect("a record is open");
                if recorded.unsure.is_empty() {
                    recorded.balance = recorded.balance.max(Usd::ZERO);
                }
                recorded.balance += moved;
                self.account_mut(from).add_to_record(-moved);
            }
        }
    }
}
