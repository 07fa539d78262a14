//! Prototype. A write-down waits for no mark. If it went by one in doubt, its shares are worked out again
//! when that mark returns.
//!
//! A correction only moves cash between accounts that had a gain or a position in doubt at the write-down.
//! It returns no more than it collects, so nothing is left to the fund or to anyone who came later.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{CashReason, Key, MarketId, Price, Size, Usd};

use crate::math::{magnitude, mul_div_floor, value_floor};
use crate::scopes::Custody;
use crate::state::account::AccountId;

/// Beyond this many, the two oldest are corrected as one.
const KEPT_MAX: usize = 8;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Corrections {
    /// Oldest first.
    pending: Vec<Pending>,
    /// Whether the last of them is the write-down under way.
    is_noting: bool,
    /// What the sweep of the marks that have returned lets each bankrupt account off.
    forgiven: BTreeMap<AccountId, Usd>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Pending {
    /// The marks that are still in doubt, as it took them.
    marks: Vec<(MarketId, Price)>,
    shares: Vec<Share>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Share {
    id: AccountId,
    key: Key,
    /// Before the write-down, with the marks that have since returned.
    balance: Usd,
    unsure: Vec<(MarketId, Size)>,
    /// Less what has been repaid.
    given: Usd,
}

impl Pending {
    fn absorb(&mut self, earlier: Self) {
        let mut shares = BTreeMap::from_iter(self.shares.drain(..).map(|it| (it.key, it)));
        for old in earlier.shares {
            let (key, given) = (old.key, old.given);
            let add =
                |it: &mut Share| (it.balance, it.given) = (it.balance + given, it.given + given);
            shares.entry(key).and_modify(add).or_insert(Share { unsure: vec![], ..old });
        }
        self.shares = shares.into_values().collect();
    }
}

/// Each one's part of all that they have given, by their balances.
fn dues(shares: &[Share]) -> Vec<Usd> {
    let loss: Usd = shares.iter().map(|it| it.given).sum();
    let each = shares.iter().map(|it| it.balance.max(Usd::ZERO));
    let gains: Usd = each.clone().sum();
    each.map(|gain| gain.min(Usd(mul_div_floor(gain.0, loss.0, gains.0.max(1))))).collect()
}

impl Corrections {
    pub(super) fn note_repayment(&mut self, value: Usd, owed: Usd) {
        for share in self.pending.iter_mut().flat_map(|it| &mut it.shares) {
            share.given -= Usd(mul_div_floor(share.given.0, value.0, owed.0));
        }
    }
}

impl Custody<'_> {
    pub(super) fn begin_noting_shares(&mut self) {
        let in_doubt = self.shared.listings.markets.iter().filter(|it| it.pricing.in_doubt());
        let marks = Vec::from_iter(in_doubt.map(|it| (it.terms.id, it.mark())));
        let Corrections { pending, is_noting, .. } = &mut self.treasury.write_downs.corrections;
        *is_noting = !marks.is_empty();
        if *is_noting {
            pending.push(Pending { marks, shares: vec![] });
            if pending.len() > KEPT_MAX {
                let oldest = pending.remove(0);
                pending[0].absorb(oldest);
            }
        }
    }

    pub(super) fn note_share(&mut self, id: AccountId, balance: Usd, given: Usd) {
        let Corrections { pending, is_noting, .. } = &mut self.treasury.write_downs.corrections;
        let Some(Pending { marks, shares }) = pending.last_mut().filter(|_| *is_noting) else {
            return;
        };
        let account = &self.traders.accounts[id];
        let held = marks.iter().map(|(market, _)| (*market, account.net(*market).size));
        let unsure = Vec::from_iter(held.filter(|(_, size)| *size != Size::ZERO));
        if balance > Usd::ZERO || !unsure.is_empty() {
            shares.push(Share { id, key: account.key, balance, unsure, given });
        }
    }

    /// Runs before the sweep. A share may be all that makes its owner bankrupt.
    pub(crate) fn note_bankrupt_sharers(&mut self) {
        let Corrections { pending, forgiven, .. } = &mut self.treasury.write_downs.corrections;
        let is_back = |it: &(MarketId, Price)| !self.shared.listings[it.0].pricing.in_doubt();
        let due = pending.iter().filter(|it| it.marks.iter().any(is_back));
        for share in due.flat_map(|it| &it.shares).filter(|it| it.given > Usd::ZERO) {
            let shortfall = self.traders.account(self.shared, share.id).last_standing().shortfall();
            if shortfall > forgiven.get(&share.id).copied().unwrap_or_default() {
                forgiven.insert(share.id, shortfall);
            }
        }
    }

    /// Runs after the sweep of the marks that have returned, and before any liquidation or fill at them.
    pub(super) fn correct_write_downs(&mut self, context: &mut Context) {
        let listings = &self.shared.listings;
        let is_back = |market: MarketId| !listings[market].pricing.in_doubt();
        let pending = &mut self.treasury.write_downs.corrections.pending;
        if !pending.iter().flat_map(|it| &it.marks).any(|(market, _)| is_back(*market)) {
            return;
        }
        let (mut pending, mut moved) = (std::mem::take(pending), BTreeMap::new());
        let before = self.treasury.write_downs.total();
        for it in &mut pending {
            let back = Vec::from_iter(it.marks.extract_if(.., |(market, _)| is_back(*market)));
            self.correct(context, &mut it.shares, &back, &mut moved);
        }
        self.treasury.write_downs.corrections.forgiven.clear();
        pending.retain(|it| !it.marks.is_empty());
        self.treasury.write_downs.corrections.pending = pending;
        self.balance_with_fund(context, before, CashReason::WriteDown);
        self.traders.review_touched(context, self.shared);
    }

    /// `moved` has what the corrections of earlier write-downs have just taken from each account.
    fn correct(
        &mut self,
        context: &mut Context,
        shares: &mut [Share],
        back: &[(MarketId, Price)],
        moved: &mut BTreeMap<AccountId, Usd>,
    ) {
        let (mut most, before) = (vec![], dues(shares));
        for share in shares.iter_mut() {
            let (owner, mut won) = (self.account(share.id), Usd::ZERO);
            let taken = moved.get(&share.id).copied().unwrap_or_default();
            for &(market, size) in &share.unsure {
                let Some((_, old)) = back.iter().find(|it| it.0 == market) else { continue };
                let mark = self.shared.listings[market].mark();
                let result = value_floor(size, mark) - value_floor(size, *old);
                share.balance += result;
                // A position that a sweep has closed may have won less.
                let is_whole = magnitude(owner.account.net(market).size) >= magnitude(size);
                won += if is_whole { result } else { result.min(Usd::ZERO) };
            }
            share.balance -= taken;
            let standing = owner.last_standing();
            let gain = standing.balance - self.traders.queues.proceeds.spared(share.id);
            let to_take = gain.max((won - taken).min(owner.sure_solvency(&standing)));
            let to_return = self.treasury.write_downs.owed_to(share.id).min(share.given);
            most.push(match owner.account.key == share.key {
                true => (to_return, to_take.max(Usd::ZERO)),
                false => (Usd::ZERO, Usd::ZERO),
            });
        }
        let mut changes = dues(shares);
        for (place, change) in changes.iter_mut().enumerate() {
            let (to_return, to_take) = most[place];
            *change = (*change - before[place]).clamp(-to_return, to_take);
            // The other side of a bankrupt account has gone without that much already.
            let forgiven = &mut self.treasury.write_downs.corrections.forgiven;
            if let Some(forgiven) = forgiven.get_mut(&shares[place].id) {
                let kept = (-*change).clamp(Usd::ZERO, *forgiven);
                (*change, *forgiven) = (*change + kept, *forgiven - kept);
            }
        }
        let to_take: Usd = changes.iter().map(|it| (*it).max(Usd::ZERO)).sum();
        let to_return: Usd = changes.iter().map(|it| (-*it).max(Usd::ZERO)).sum();
        let matched = to_take.min(to_return);
        for (share, change) in shares.iter_mut().zip(changes) {
            let (change, reason) = match change.0.signum() {
                0 => continue,
                1 => (Usd(mul_div_floor(change.0, matched.0, to_take.0)), CashReason::WriteDown),
                _ => {
                    (-Usd(mul_div_floor(-change.0, matched.0, to_return.0)), CashReason::Repayment)
                }
            };
            share.given += change;
            *moved.entry(share.id).or_default() += change;
            self.change_written_down(context, share.id, change, reason);
        }
    }
}
