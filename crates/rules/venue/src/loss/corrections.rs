//! Corrections. A mark in doubt leaves open who should bear a loss, but not the loss. So a write-down goes
//! by the last accepted marks at once, and its shares are worked out again when such a mark returns.
//!
//! A correction moves cash only between the accounts that had a gain or a position in doubt at the
//! write-down. It returns what it collects and no more, so nothing falls on the fund or on a newcomer.
//! It follows the sweep of the returning marks, and the venue is paused until it ends.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use table::{Listed, Table};
use wire::{CashReason, Change, Event, Key, MarketId, Price, Size, Usd};

use super::proceeds::Proceeds;
use crate::budget::{Budget, VISITS_PER_STEP};
use crate::math::{magnitude, mul_div_floor, value_floor};
use crate::scopes::{AccountRef, Custody};
use crate::state::account::AccountId;
use crate::state::listings::Listings;

/// Beyond this many pending write-downs, the two oldest are corrected as one.
const PENDING_MAX: usize = 8;

type Marks = Vec<(MarketId, Price)>;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Corrections {
    /// Oldest first.
    pending: Vec<Pending>,
    last_number: u64,
    /// Whether the write-down under way is the last of those. Unknown until it takes its first share.
    is_noting: Option<bool>,
    /// By account.
    sharers: Table<Option<Box<Sharer>>>,
    correction: Option<Correction>,
}

/// A write-down that went by marks in doubt.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Pending {
    number: u64,
    /// Those that have yet to be corrected, as it took them.
    marks: Marks,
}

/// An account that had a gain or a position in doubt at some pending write-down.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Sharer {
    /// The account may since have closed, and left its row to another.
    key: Key,
    /// Oldest first.
    shares: Vec<Share>,
    /// What the sweep of the returning marks has let it off, as a bankrupt.
    forgiven: Usd,
    /// What the correction under way takes from it so far. A refund is negative.
    change: Usd,
}

/// An account's part in the write-down with this number.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Share {
    number: u64,
    /// Its positions in doubt then. A mark can move and stay in doubt, so a sweep may have closed them since.
    sizes: Vec<(MarketId, Size)>,
    /// Just before it gave, with the marks that have returned since.
    balance: Usd,
    proceeds: Usd,
    /// Less what has been repaid.
    given: Usd,
}

/// What a write-down can take. It takes all gains before any proceeds.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Takeable {
    gains: Usd,
    proceeds: Usd,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Correction {
    returned: Marks,
    pass: Pass,
    next: u32,
}

/// Each pass visits every sharer. The first two run once for each pending write-down, whose place they have.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
enum Pass {
    Add(u8, Sums),
    Share(u8, Sums),
    /// Cuts each change to what can be taken or returned, and adds up both.
    Limit {
        to_take: Usd,
        to_return: Usd,
    },
    Move {
        taking: Portion,
        returning: Portion,
    },
}

/// All shares of one write-down, before and after the returning marks.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Sums {
    given: Usd,
    before: Takeable,
    after: Takeable,
}

/// The `value` that is left to divide, in proportion to changes that sum to `whole`.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Portion {
    pub value: Usd,
    pub whole: Usd,
}

impl Takeable {
    fn add(&mut self, other: Self) {
        self.gains += other.gains;
        self.proceeds += other.proceeds;
    }

    /// The part of a `loss` that falls on `own`, which is a part of this.
    fn due(self, loss: Usd, own: Self) -> Usd {
        let part = |own: Usd, loss: Usd, all: Usd| {
            Usd(mul_div_floor(own.0, loss.0.clamp(0, all.0), all.0.max(1)))
        };
        part(own.gains, loss, self.gains) + part(own.proceeds, loss - self.gains, self.proceeds)
    }
}

impl Share {
    fn takeable(&self, change: Usd) -> Takeable {
        let balance = (self.balance + change).max(Usd::ZERO);
        let proceeds = self.proceeds.min(balance);
        Takeable { gains: balance - proceeds, proceeds }
    }
}

impl Portion {
    /// The last part gets what rounding has left, so that the parts sum to the value.
    pub fn part_for(&mut self, change: Usd) -> Usd {
        let part = Usd(mul_div_floor(change.0, self.value.0, self.whole.0));
        (self.value, self.whole) = (self.value - part, self.whole - change);
        part
    }
}

fn mark_in(marks: &Marks, market: MarketId) -> Option<Price> {
    marks.binary_search_by_key(&market, |it| it.0).ok().map(|place| marks[place].1)
}

impl Sharer {
    /// What each of its positions has won between a write-down and the `returned` marks.
    fn results<'a>(
        &'a self,
        pending: &'a Pending,
        returned: &'a Marks,
    ) -> impl Iterator<Item = (MarketId, Size, Usd)> + 'a {
        let share = self.shares.iter().filter(|it| it.number == pending.number);
        share.flat_map(|it| &it.sizes).filter_map(|&(market, size)| {
            let (new, old) = (mark_in(returned, market)?, mark_in(&pending.marks, market)?);
            Some((market, size, value_floor(size, new) - value_floor(size, old)))
        })
    }

    /// The place of its share in a write-down, and how far its balance was from the true one. That
    /// allows for the corrections of earlier write-downs.
    fn error_in(&self, pending: &Pending, returned: &Marks) -> Option<(usize, Usd)> {
        let place = self.shares.iter().position(|it| it.number == pending.number)?;
        let won: Usd = self.results(pending, returned).map(|(.., result)| result).sum();
        Some((place, won - self.change))
    }

    /// Counts its share in a write-down before the one numbered `oldest` as a share in that.
    fn merge_into(&mut self, oldest: u64) {
        match &mut self.shares[..] {
            [first, ..] if first.number >= oldest => {}
            [first, next, ..] if next.number == oldest => {
                next.balance += first.given;
                next.given += first.given;
                self.shares.remove(0);
            }
            [first, ..] => first.number = oldest,
            [] => {}
        }
    }
}

impl Corrections {
    pub fn listed(&mut self) -> Listed<'_> {
        Listed::stored(&mut self.sharers)
    }

    pub(super) fn is_unfinished(&self) -> bool {
        self.correction.is_some()
    }

    pub(super) fn begin_write_down(&mut self) {
        self.is_noting = None;
    }

    /// Makes the write-down under way pending, if it has not looked yet and finds `marks` in doubt.
    pub(super) fn look_for_doubts(&mut self, marks: impl Fn() -> Marks) {
        let Some(marks) = self.is_noting.is_none().then(marks) else { return };
        if *self.is_noting.insert(!marks.is_empty()) {
            self.last_number += 1;
            self.pending.push(Pending { number: self.last_number, marks });
            self.pending.drain(..self.pending.len().saturating_sub(PENDING_MAX));
        }
    }

    /// Notes what `owner` is about to give of its `balance`. A write-down calls this for every account.
    pub(super) fn note_share(
        &mut self,
        owner: AccountRef,
        proceeds: &Proceeds,
        balance: Usd,
        given: Usd,
    ) {
        let (Some(true), Some(newest)) = (self.is_noting, self.pending.last()) else { return };
        let (number, oldest) = (newest.number, self.pending[0].number);
        let held = owner.account.positions().nets().map(|it| (it.market, it.size));
        let sizes = Vec::from_iter(held.filter(|it| mark_in(&newest.marks, it.0).is_some()));
        let key = owner.account.key;
        if let Some(sharer) = self.sharer_mut(owner.id) {
            sharer.merge_into(oldest);
        }
        if balance <= Usd::ZERO && sizes.is_empty() {
            return;
        }
        while self.sharers.len() <= owner.id.0 {
            self.sharers.push(None);
        }
        let row = &mut self.sharers[owner.id.0];
        row.take_if(|it| it.key != key);
        let (forgiven, change) = Default::default();
        let new = || Box::new(Sharer { key, shares: vec![], forgiven, change });
        let sharer = row.get_or_insert_with(new);
        match sharer.shares.last_mut().filter(|it| it.number == number) {
            Some(share) => share.given += given,
            None => sharer.shares.push(Share {
                number,
                sizes,
                balance,
                proceeds: proceeds.of(owner.id),
                given,
            }),
        }
    }

    /// Notes that an account gets back `value` ÷ `owed` of all that it has given.
    pub(super) fn note_repayment(&mut self, id: AccountId, value: Usd, owed: Usd) {
        for share in self.sharer_mut(id).into_iter().flat_map(|it| &mut it.shares) {
            share.given -= Usd(mul_div_floor(share.given.0, value.0, owed.0));
        }
    }

    /// Notes that a sweep closes an account which is `shortfall` short at the marks.
    pub(super) fn note_bankruptcy(&mut self, listings: &Listings, id: AccountId, shortfall: Usd) {
        if self.sharer(id).is_some() && self.returned(listings).next().is_some() {
            let sharer = self.sharer_mut(id).expect("it is a sharer");
            sharer.forgiven = sharer.forgiven.max(shortfall);
        }
    }

    /// The markets of pending write-downs whose marks are no longer in doubt.
    fn returned(&self, listings: &Listings) -> impl Iterator<Item = MarketId> {
        let markets = self.pending.iter().flat_map(|it| &it.marks).map(|(market, _)| *market);
        markets.filter(|market| !listings[*market].pricing.in_doubt())
    }

    fn sharer(&self, id: AccountId) -> Option<&Sharer> {
        (id.0 < self.sharers.len()).then(|| self.sharers[id.0].as_deref())?
    }

    /// It leaves an empty row unwritten, and so out of the next cut.
    fn sharer_mut(&mut self, id: AccountId) -> Option<&mut Sharer> {
        self.sharer(id)?;
        self.sharers[id.0].as_deref_mut()
    }

    fn begin_correction(&self, listings: &Listings) -> Option<Correction> {
        let mut returned =
            Vec::from_iter(self.returned(listings).map(|it| (it, listings[it].mark())));
        returned.sort_unstable();
        returned.dedup();
        let has_returned =
            |it: &Pending| it.marks.iter().any(|it| mark_in(&returned, it.0).is_some());
        let first = self.pending.iter().position(has_returned)?;
        Some(Correction { returned, pass: Pass::Add(first as u8, Sums::default()), next: 0 })
    }

    fn add_up(&self, id: AccountId, place: u8, returned: &Marks, sums: &mut Sums) -> Option<()> {
        let sharer = self.sharer(id)?;
        let (own, error) = sharer.error_in(&self.pending[usize::from(place)], returned)?;
        let share = &sharer.shares[own];
        sums.given += share.given;
        sums.before.add(share.takeable(Usd::ZERO));
        sums.after.add(share.takeable(error));
        Some(())
    }

    fn share_again(
        &mut self,
        id: AccountId,
        place: u8,
        returned: &Marks,
        sums: &Sums,
    ) -> Option<()> {
        let (own, error) =
            self.sharer(id)?.error_in(&self.pending[usize::from(place)], returned)?;
        let sharer = self.sharer_mut(id)?;
        let share = &mut sharer.shares[own];
        let change = sums.after.due(sums.given, share.takeable(error))
            - sums.before.due(sums.given, share.takeable(Usd::ZERO));
        share.balance += error;
        share.given += change;
        sharer.change += change;
        Some(())
    }

    /// Takes an account's change, and drops all that it has for the `returned` marks alone.
    fn take_change(&mut self, id: AccountId, returned: &Marks) -> Usd {
        let row = &mut self.sharers[id.0];
        let Some(sharer) = row else { return Usd::ZERO };
        sharer.shares.retain(|own| self.pending.iter().any(|it| it.number == own.number));
        for share in &mut sharer.shares {
            share.sizes.retain(|it| mark_in(returned, it.0).is_none());
        }
        sharer.forgiven = Usd::ZERO;
        let change = std::mem::take(&mut sharer.change);
        row.take_if(|it| it.shares.is_empty());
        change
    }
}

impl Custody<'_> {
    /// Starts or continues a correction, and returns whether none is left.
    pub(super) fn correct_write_downs(
        &mut self,
        context: &mut Context,
        budget: &mut Budget,
    ) -> bool {
        let corrections = &mut self.treasury.write_downs.corrections;
        let under_way = corrections.correction.take();
        let Some(mut it) =
            under_way.or_else(|| corrections.begin_correction(&self.shared.listings))
        else {
            return true;
        };
        // It would pay some by their old claims and the rest by their new ones.
        let may_go_on = self.finish_repayment(context, budget);
        let (before, mut is_finished) = (self.treasury.write_downs.total(), false);
        while may_go_on && !is_finished && budget.step() {
            let rows = self.treasury.write_downs.corrections.sharers.len();
            let end = rows.min(it.next + VISITS_PER_STEP as u32);
            for id in (it.next..end).map(AccountId) {
                if self.treasury.write_downs.corrections.sharer(id).is_some() {
                    self.visit_sharer(context, id, &mut it, budget);
                }
            }
            it.next = if end < rows { end } else { 0 };
            is_finished = end == rows && self.end_pass(context, &mut it);
        }
        self.treasury.write_downs.corrections.correction = (!is_finished).then_some(it);
        self.balance_with_fund(context, before, CashReason::WriteDown);
        self.traders.review_touched(context, self.shared);
        is_finished
    }

    fn visit_sharer(
        &mut self,
        context: &mut Context,
        id: AccountId,
        Correction { returned, pass, .. }: &mut Correction,
        budget: &mut Budget,
    ) {
        let corrections = &mut self.treasury.write_downs.corrections;
        match pass {
            Pass::Add(place, sums) => _ = corrections.add_up(id, *place, returned, sums),
            Pass::Share(place, sums) => _ = corrections.share_again(id, *place, returned, sums),
            Pass::Limit { to_take, to_return } => {
                let change = self.limited_change(id, returned);
                *to_take += change.max(Usd::ZERO);
                *to_return -= change.min(Usd::ZERO);
                let sharer = self.treasury.write_downs.corrections.sharer_mut(id);
                sharer.expect("only sharers are visited").change = change;
            }
            Pass::Move { taking, returning } => {
                let change = corrections.take_change(id, returned);
                let (change, reason) = match change.0.signum() {
                    0 => return,
                    1 => (taking.part_for(change), CashReason::WriteDown),
                    _ => (-returning.part_for(-change), CashReason::Repayment),
                };
                self.change_written_down(context, id, change, reason);
                budget.spend(1);
            }
        }
    }

    /// The most of an account's gain that a pending correction could take. A relative would owe none of it.
    pub(crate) fn kept_for_corrections(&self, id: AccountId) -> Usd {
        let (owner, write_downs) = (self.account(id), &self.treasury.write_downs);
        let sharer = write_downs.corrections.sharer(id).filter(|it| it.key == owner.account.key);
        let left = |it: &Share| it.takeable(Usd::ZERO).gains - it.given;
        let Some(left) = sharer.and_then(|it| it.shares.iter().map(left).max()) else {
            return Usd::ZERO;
        };
        let gain = owner.last_standing().balance - self.traders.queues.proceeds.of(id);
        let kept = left.min(gain).min(write_downs.total() - write_downs.owed_to(id));
        let applies =
            kept > Usd::ZERO && self.shared.version.has(Change::TransfersAwaitCorrections);
        if applies { kept } else { Usd::ZERO }
    }

    /// An account gives no more than its present gain, or what the returning marks have just won it. So it
    /// cannot escape by passing that on beforehand.
    fn limited_change(&self, id: AccountId, returned: &Marks) -> Usd {
        let (owner, write_downs) = (self.account(id), &self.treasury.write_downs);
        let sharer = write_downs.corrections.sharer(id).filter(|it| it.key == owner.account.key);
        let (Some(sharer), Some(newest)) = (sharer, write_downs.corrections.pending.last()) else {
            return Usd::ZERO;
        };
        if sharer.change <= Usd::ZERO {
            // The other side of a bankrupt has gone without what was forgiven, and must not pay it too.
            let (due, claim) = (-sharer.change, write_downs.owed_to(id));
            let refund = match self.shared.version.has(Change::BankruptsPassOnWriteDowns) {
                true => (due - sharer.forgiven).min(claim),
                false => due.min(claim) - sharer.forgiven,
            };
            return -refund.max(Usd::ZERO);
        }
        // A position that the sweep has cut may have won less.
        let won = |(market, size, result): (MarketId, Size, Usd)| {
            let is_whole = magnitude(owner.account.net(market).size) >= magnitude(size);
            if is_whole { result } else { result.min(Usd::ZERO) }
        };
        let won: Usd = sharer.results(newest, returned).map(won).sum();
        let standing = owner.last_standing();
        let gain = standing.balance - self.traders.queues.proceeds.of(id);
        sharer.change.min(gain.max(won.min(owner.sure_solvency(&standing)))).max(Usd::ZERO)
    }

    /// Moves on to the next pass, and returns whether that was the last.
    fn end_pass(&mut self, context: &mut Context, correction: &mut Correction) -> bool {
        let pending = &mut self.treasury.write_downs.corrections.pending;
        correction.pass = match correction.pass {
            Pass::Add(place, sums) => Pass::Share(place, sums),
            Pass::Share(place, _) if usize::from(place) + 1 < pending.len() => {
                Pass::Add(place + 1, Sums::default())
            }
            Pass::Share(..) => Pass::Limit { to_take: Usd::ZERO, to_return: Usd::ZERO },
            Pass::Limit { to_take, to_return } => {
                let (returned, value) = (&correction.returned, to_take.min(to_return));
                let markets = returned.iter().map(|(market, _)| *market).collect();
                context.emit(Event::Correction { markets, value });
                pending.retain_mut(|it| {
                    it.marks.retain(|it| mark_in(returned, it.0).is_none());
                    !it.marks.is_empty()
                });
                let [taking, returning] =
                    [to_take, to_return].map(|whole| Portion { value, whole });
                Pass::Move { taking, returning }
            }
            Pass::Move { .. } => return true,
        };
        false
    }
}
