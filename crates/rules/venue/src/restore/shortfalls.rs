//! The bad debt that repairs leave.
//!
//! A restore can forget a transfer, a trade or a move, while the other ledger remembers what was paid
//! or lost on the strength of it. One account then owes more than it has, and another has that money
//! again. No state says which other, so nothing leaves the venue until the operators have charged
//! that account, or have accepted the loss for the fund.
//!
//! The venue records what a repair takes from each account, whatever seems to cover it. The record
//! ends only once sure value covers the account's debt, so no price can hide or end a shortfall.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{
    CHARGES_MAX, CashReason, Charge, Height, Key, LedgerId, PAGE_MAX, Refusal, Shortfall,
    ShortfallPage, Usd,
};

use crate::math::worth_floor;
use crate::parts::{Shared, Traders};
use crate::scopes::Custody;
use crate::state::collections::Sorted;
use crate::state::holding::Holding;
use crate::state::links::Phase;
use crate::state::listings::AssetState;
use crate::{CLAIM_VALUE_MIN, Venue};

/// A block stops checking shortfalls once it has found this many that are still uncovered.
const CHECKED_PER_BLOCK: usize = 64;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Shortfalls {
    /// What repairs and charges took from each account, less what others have been charged for it.
    recorded: Sorted<Key, Usd>,
    last_checked: Option<Key>,
    /// The ledgers that the venue was reopened without, until their statements come.
    /// Cash may have been paid there already.
    unrepaired: Vec<LedgerId>,
}

impl Shortfalls {
    pub fn has_debts(&self) -> bool {
        !self.recorded.is_empty()
    }

    fn is_empty(&self) -> bool {
        !self.has_debts() && self.unrepaired.is_empty()
    }

    pub fn require_none(&self) -> Result<(), Refusal> {
        if self.is_empty() { Ok(()) } else { Err(Refusal::AwaitingRepair) }
    }

    pub fn of(&self, account: Key) -> Usd {
        self.recorded.get(&account).copied().unwrap_or_default()
    }

    fn accounts_after(&self, last: Option<Key>) -> impl Iterator<Item = Key> {
        self.recorded.range((last.map_or(Unbounded, Excluded), Unbounded)).map(|(key, _)| *key)
    }

    pub fn await_statements(&mut self, abandoned: &[LedgerId]) {
        for ledger in abandoned {
            if !self.unrepaired.contains(ledger) {
                self.unrepaired.push(*ledger);
            }
        }
    }

    fn add(&mut self, account: Key, change: Usd) {
        self.set(account, self.of(account) + change);
    }

    /// Less than a cent may be only rounding, and holds nothing up.
    fn set(&mut self, account: Key, value: Usd) {
        match value >= CLAIM_VALUE_MIN {
            true => self.recorded.insert(account, value),
            false => self.recorded.remove(&account),
        };
    }
}

impl Traders {
    /// An account's balance, plus what its live claims would raise. Those on a link that awaits a
    /// repair do not count, since their liens may be gone.
    fn surplus(&self, context: &Context, shared: &Shared, account: Key) -> Usd {
        let Some(id) = self.accounts.find(&account) else { return Usd::ZERO };
        let owner = self.account(shared, id);
        let raised = |AssetState { terms, pricing, .. }: &AssetState| {
            let live = shared.links.first_unended(terms.ledger)..Height::NEVER;
            let (tally, _) = owner.claims.tally(id, terms.id, live);
            worth_floor(tally.claimed, pricing.accepted(), terms.conversion_fee)
        };
        let assets = owner.account.holdings.iter().map(|it| owner.asset(it));
        let open = assets.filter(|it| context.require_open(it.terms.ledger).is_ok());
        owner.last_standing().balance + open.map(raised).sum()
    }

    /// The part of the surplus that is sure. Prices in doubt take their worse values. It leaves out
    /// unrealised gains, lapsed claims, units that no report has vouched for, and seizures that may be undone.
    fn sure_surplus(&self, context: &Context, shared: &Shared, account: Key) -> Usd {
        let Some(id) = self.accounts.find(&account) else { return Usd::ZERO };
        let owner = self.account(shared, id);
        let counted = |holding: &Holding| {
            let asset @ AssetState { terms, pricing, .. } = owner.asset(holding);
            if context.require_open(terms.ledger).is_err() {
                return -holding.seized_value();
            }
            let [_, unlapsed, _] = shared.links.thresholds(shared.links.staging(terms.ledger));
            let live = unlapsed.max(shared.links.first_unended(terms.ledger))..Height::NEVER;
            let units = owner.vouched_for(asset, owner.claims.tally(id, terms.id, live).0.claimed);
            let doubtful = holding[Phase::Overdue].seized_value + holding.sealed_cash();
            worth_floor(units, pricing.low().min(pricing.accepted()), terms.conversion_fee)
                - doubtful
        };
        let standing = owner.last_standing();
        let unsure =
            standing.exposure.at_risk.max(standing.exposure.unrealised) + standing.provisional;
        standing.balance - unsure + owner.account.holdings.iter().map(counted).sum()
    }

    fn uncovered(&self, context: &Context, shared: &Shared, account: Key) -> Usd {
        (-self.sure_surplus(context, shared, account)).max(Usd::ZERO)
    }
}

impl Custody<'_> {
    /// Runs `restate`, and records what it takes from `accounts`. It may also give back what
    /// the repair of another link took.
    pub(crate) fn record_shortfalls(
        &mut self,
        context: &mut Context,
        ledger: LedgerId,
        mut accounts: BTreeSet<Key>,
        restate: impl FnOnce(&mut Self, &mut Context),
    ) {
        self.treasury.shortfalls.unrepaired.retain(|it| *it != ledger);
        accounts.remove(&Key::FUND);
        accounts.extend(self.treasury.shortfalls.accounts_after(None));
        // A claim whose price is old has no sure value, yet losing it is a loss.
        let worth = |it: &Self, context: &Context, account| {
            [Traders::surplus, Traders::sure_surplus]
                .map(|of| of(it.traders, context, it.shared, account))
        };
        let before = Vec::from_iter(accounts.iter().map(|it| worth(self, context, *it)));
        restate(self, context);
        for (account, [whole, sure]) in accounts.into_iter().zip(before) {
            let [whole_left, sure_left] = worth(self, context, account);
            self.treasury.shortfalls.add(account, (whole - whole_left).max(sure - sure_left));
        }
    }

    /// Ends the shortfalls that are now covered, as by a new lock.
    fn end_covered_shortfalls(&mut self, context: &Context) {
        let (mut last, mut left) = (self.treasury.shortfalls.last_checked, CHECKED_PER_BLOCK);
        while left > 0 {
            last = self.treasury.shortfalls.accounts_after(last).next();
            let Some(account) = last else { break };
            match self.uncovered(context, account) < CLAIM_VALUE_MIN {
                true => self.treasury.shortfalls.set(account, Usd::ZERO),
                false => left -= 1,
            }
        }
        self.treasury.shortfalls.last_checked = last;
    }

    /// No debtor may get more than its shortfall, and no payer may give more than it has. One that
    /// pays out of unsure value has the shortfall in turn.
    pub(crate) fn check_charges(
        &self,
        context: &Context,
        charges: &[Charge],
    ) -> Result<(), Refusal> {
        self.shared.require_running()?;
        Refusal::unless_within("charges", charges.len(), CHARGES_MAX)?;
        let (mut owed, mut spare) = (BTreeMap::new(), BTreeMap::new());
        for &Charge { debtor, payer, value } in charges {
            Refusal::unless(value > Usd::ZERO, "a charge must be more than zero")?;
            Refusal::unless(payer != Key::FUND, "the fund pays only by accepting the shortfalls")?;
            let left = owed.entry(debtor).or_insert_with(|| {
                self.treasury.shortfalls.of(debtor).min(self.uncovered(context, debtor))
            });
            let cause = format_args!("the shortfall of {debtor} is only ${left}");
            Refusal::unless(value <= *left, cause)?;
            *left -= value;
            let left = spare.entry(payer).or_insert_with(|| {
                self.traders.surplus(context, self.shared, payer).max(Usd::ZERO)
            });
            Refusal::unless(value <= *left, format_args!("{payer} can pay only ${left}"))?;
            *left -= value;
        }
        Ok(())
    }

    pub(crate) fn charge(&mut self, context: &mut Context, charges: &[Charge]) {
        for &Charge { debtor, payer, value } in charges {
            for (account, with, change) in [(payer, debtor, -value), (debtor, payer, value)] {
                let id = self.traders.accounts.find(&account).expect("the charges were checked");
                self.move_cash(context, id, change, CashReason::Transfer { with });
                self.treasury.shortfalls.add(account, -change);
            }
        }
    }

    fn uncovered(&self, context: &Context, account: Key) -> Usd {
        self.traders.uncovered(context, self.shared, account)
    }
}

impl Venue {
    /// Works out what holds up withdrawals. A pause keeps prices out of force, so it ends no shortfall.
    pub(crate) fn update_shortfalls(&mut self, context: &Context) {
        if self.shared.pause.is_none() {
            self.custody().end_covered_shortfalls(context);
        }
        // A closed link carries no drop, and its repair claims the lien again.
        let is_held = !self.treasury.shortfalls.is_empty();
        let keeps = |ledger: &LedgerId| is_held && context.require_open(*ledger).is_ok();
        self.shared.keeps_lapsed_on = self.shared.links.ledgers().filter(keeps).collect();
    }

    pub(crate) fn shortfall_page(&self, context: &Context, after: Option<Key>) -> ShortfallPage {
        ShortfallPage {
            shortfalls: self.shortfalls_after(context, after).take(PAGE_MAX).collect(),
            unrepaired: self.treasury.shortfalls.unrepaired.clone(),
        }
    }

    /// Each shortfall after the account `last`, less what has been covered since.
    fn shortfalls_after(
        &self,
        context: &Context,
        last: Option<Key>,
    ) -> impl Iterator<Item = Shortfall> {
        let shortfalls = &self.treasury.shortfalls;
        shortfalls.accounts_after(last).filter_map(|account| {
            let uncovered = self.traders.uncovered(context, &self.shared, account);
            let value = shortfalls.of(account).min(uncovered);
            (value >= CLAIM_VALUE_MIN).then_some(Shortfall { account, value })
        })
    }

    /// The debts stay on their accounts, and count against the fund like any other bad debt.
    pub(crate) fn accept_shortfalls(
        &mut self,
        context: &Context,
        total_max: Usd,
    ) -> Result<(), Refusal> {
        self.shared.require_running()?;
        Refusal::unless(!self.treasury.shortfalls.is_empty(), "there is no shortfall to accept")?;
        // A state that was converted from version 5 may await a ledger that it has no link with.
        for &ledger in &self.treasury.shortfalls.unrepaired {
            let cause = format_args!("the venue has forgotten ledger {ledger}; add it again first");
            Refusal::unless(context.peer(ledger).is_some(), cause)?;
        }
        let total: Usd = self.shortfalls_after(context, None).map(|it| it.value).sum();
        let cause =
            format_args!("the shortfalls come to ${total}, which is more than ${total_max}");
        Refusal::unless(total <= total_max, cause)?;
        self.treasury.shortfalls = Shortfalls::default();
        Ok(())
    }
}
