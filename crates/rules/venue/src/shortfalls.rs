//! The bad debt that repairs leave.
//!
//! A restore can forget a transfer, a trade or a move, while the other ledger remembers what was paid
//! or lost on the strength of it. One account then owes more than it has, and another has that money
//! again. No state says which other, so nothing leaves the venue until the operators have charged
//! that account, or have accepted the loss for the fund.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{
    CHARGES_MAX, CashReason, Change, Charge, Height, Key, LedgerId, PAGE_MAX, Refusal, Shortfall,
    ShortfallPage, Usd,
};

use crate::math::worth_floor;
use crate::parts::{Shared, Traders};
use crate::scopes::Custody;
use crate::state::collections::Sorted;
use crate::state::listings::AssetState;
use crate::{CLAIM_VALUE_MIN, Venue};

/// How many shortfalls one block checks for having been covered.
const CHECKED_PER_BLOCK: usize = 64;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Shortfalls {
    /// What repairs added to each account's bad debt, less what has been charged for it.
    recorded: Sorted<Key, Usd>,
    last_checked: Option<Key>,
    /// The links with no statement since the venue was restored. Cash may have been paid there already.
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

    fn of(&self, account: Key) -> Usd {
        self.recorded.get(&account).copied().unwrap_or_default()
    }

    fn accounts_after(&self, last: Option<Key>) -> impl Iterator<Item = Key> {
        self.recorded.range((last.map_or(Unbounded, Excluded), Unbounded)).map(|(key, _)| *key)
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
            let live = shared.links.bound(terms.ledger).proven.plus(1)..Height::NEVER;
            let (tally, _) = owner.claims.tally(id, terms.id, live);
            worth_floor(tally.claimed, pricing.accepted(), terms.conversion_fee)
        };
        let assets = owner.account.holdings.iter().map(|it| owner.asset(it));
        let open = assets.filter(|it| context.require_open(it.terms.ledger).is_ok());
        owner.last_standing().balance + open.map(raised).sum()
    }

    fn uncovered(&self, context: &Context, shared: &Shared, account: Key) -> Usd {
        (-self.surplus(context, shared, account)).max(Usd::ZERO)
    }
}

impl Custody<'_> {
    /// Runs `restate`, and records what it adds to the bad debt of `accounts`. It may also cover what
    /// the repair of another link left.
    pub(crate) fn record_shortfalls(
        &mut self,
        context: &mut Context,
        ledger: LedgerId,
        mut accounts: BTreeSet<Key>,
        restate: impl FnOnce(&mut Self, &mut Context),
    ) {
        if !self.shared.has(Change::RepairNamesLosses) {
            return restate(self, context);
        }
        self.treasury.shortfalls.unrepaired.retain(|it| *it != ledger);
        accounts.remove(&Key::FUND);
        accounts.extend(self.treasury.shortfalls.accounts_after(None));
        let before = Vec::from_iter(accounts.iter().map(|it| self.uncovered(context, *it)));
        restate(self, context);
        for (account, before) in accounts.into_iter().zip(before) {
            let after = self.uncovered(context, account);
            let shortfalls = &mut self.treasury.shortfalls;
            shortfalls.set(account, after.min(shortfalls.of(account) + after - before));
        }
    }

    /// Notes a restore, and ends the shortfalls that are now covered, as by a new lock.
    pub(crate) fn update_shortfalls(&mut self, context: &Context) {
        if context.begins_hold() && self.shared.has(Change::RepairNamesLosses) {
            let closed =
                self.shared.links.ledgers().filter(|it| context.require_open(*it).is_err());
            self.treasury.shortfalls.unrepaired = closed.filter(|it| !self.has_left(*it)).collect();
        }
        let shortfalls = &mut self.treasury.shortfalls;
        let next = Vec::from_iter(
            shortfalls.accounts_after(shortfalls.last_checked).take(CHECKED_PER_BLOCK),
        );
        shortfalls.last_checked = next.get(CHECKED_PER_BLOCK - 1).copied();
        for account in next {
            if self.uncovered(context, account) < CLAIM_VALUE_MIN {
                self.treasury.shortfalls.set(account, Usd::ZERO);
            }
        }
    }

    /// No debtor may get more than its shortfall, and no payer may be left with one.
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
            }
            let shortfalls = &mut self.treasury.shortfalls;
            shortfalls.set(debtor, shortfalls.of(debtor) - value);
        }
    }

    /// Whether a ledger is retired, with nothing there to pay out.
    fn has_left(&self, ledger: LedgerId) -> bool {
        let mut own = self.treasury.listed(self.shared).filter(|(it, _)| it.terms.ledger == ledger);
        self.shared.links.bound(ledger).is_retired() && own.all(|(_, totals)| totals.held() == 0)
    }

    fn uncovered(&self, context: &Context, account: Key) -> Usd {
        self.traders.uncovered(context, self.shared, account)
    }
}

impl Venue {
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
        shortfalls.accounts_after(last).map(|account| {
            let uncovered = self.traders.uncovered(context, &self.shared, account);
            Shortfall { account, value: shortfalls.of(account).min(uncovered) }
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
        let total: Usd = self.shortfalls_after(context, None).map(|it| it.value).sum();
        let cause =
            format_args!("the shortfalls come to ${total}, which is more than ${total_max}");
        Refusal::unless(total <= total_max, cause)?;
        self.treasury.shortfalls = Shortfalls::default();
        Ok(())
    }
}
