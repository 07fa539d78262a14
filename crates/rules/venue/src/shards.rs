//! Running a phase on shards of accounts.
//!
//! A shard is a run of the phase's work, with the rows of the accounts that it names. Runs are cut by
//! their steps, so a busy account gets a shard of its own. Whatever else a shard changes is handed back
//! in order of account, so nothing depends on the cuts.

use std::time::Duration;

use ledger::Context;
use table::Lent;
use wire::{Command, LedgerId, Message};

use crate::Venue;
use crate::notes::{Notes, Queued};
use crate::parts::{AccountTotals, Queues, Shared, Traders};
use crate::scopes::{AccountMut, AccountRef};
use crate::state::account::{Account, AccountId};
use crate::state::claim_rows::ClaimRows;
use crate::warm::ahead;

/// Judging this many accounts takes about as long as fetching a row from memory.
pub(crate) const ACCOUNTS_AHEAD: usize = 3;

/// Few blocks have more events than this for each step, so their list seldom moves.
const EVENTS_PER_STEP: usize = 5;
/// About 10 MB.
const EVENTS_RESERVED_MAX: usize = 1 << 16;

/// A piece of work for one account.
pub(crate) trait ForAccount: Send {
    fn account(&self) -> AccountId;

    /// About how many microseconds it takes. That decides only how work is shared among threads.
    fn steps(&self) -> usize {
        1
    }
}

impl ForAccount for AccountId {
    fn account(&self) -> AccountId {
        *self
    }

    /// Judging an account, whose rows are seldom in the cache.
    fn steps(&self) -> usize {
        2
    }
}

impl<T: Send> ForAccount for (AccountId, T) {
    fn account(&self) -> AccountId {
        self.0
    }
}

/// An account, the steps that its work takes, and the work.
pub(crate) struct Weighed<T>(pub AccountId, pub usize, pub T);

impl<T: Send> ForAccount for Weighed<T> {
    fn account(&self) -> AccountId {
        self.0
    }

    fn steps(&self) -> usize {
        self.1
    }
}

/// The accounts that some of a phase's work names. It must not be asked for any other.
pub(crate) struct Shard<'a, 'rows> {
    pub shared: &'a Shared,
    accounts: &'a mut Lent<'rows, Account>,
    claims: &'a mut dyn ClaimRows,
    queues: &'a Queues,
    notes: &'a mut Notes,
    totals: &'a mut AccountTotals,
}

impl Venue {
    /// Tells the runner about how many steps the block will take, and makes room for their events.
    pub(crate) fn expect_work(
        &self,
        context: &mut Context,
        inbox: &[(LedgerId, Message)],
        commands: &[&Command],
    ) {
        let asked: usize = commands.iter().map(|command| command.action.steps()).sum();
        let background = if self.allowance.is_behind() { context.allowance as usize } else { 0 };
        let steps = asked + inbox.len() + background;
        context.events.reserve(EVENTS_RESERVED_MAX.min(steps * EVENTS_PER_STEP));
        if context.runner.may_split() {
            let gap = Duration::from_micros(context.block.stamp.since(self.shared.now).0);
            context.runner.begin_block(steps, gap);
        }
    }
}

impl Traders {
    /// Does `work` on runs of `items`, which are in order of account, and returns the results in
    /// order. All the items of one account are in the same run.
    pub(crate) fn in_shards<T: ForAccount, R: Send>(
        &mut self,
        context: &mut Context,
        shared: &Shared,
        mut items: &mut [T],
        work: impl Fn(&mut Shard, &mut Context, &mut [T]) -> R + Sync,
    ) -> Vec<R> {
        debug_assert!(items.is_sorted_by_key(T::account));
        if items.is_empty() {
            return vec![];
        }
        self.claims.cover(self.accounts.len());
        self.queues.watch.cover(self.accounts.len());
        let Self { accounts, claims, queues, totals, .. } = self;
        let runs =
            context.runner.split(items, T::steps, |one, next| one.account() == next.account());
        if runs.len() == 1 {
            let (mut rows, mut notes) = (accounts.rows().lend(1), Notes::with_room(items.len()));
            let (own_rows, own_notes) = (&mut rows, &mut notes);
            let mut shard =
                Shard { shared, accounts: own_rows, claims, queues, notes: own_notes, totals };
            let result = work(&mut shard, context, items);
            let writes = rows.writes();
            accounts.rows().take_back(writes);
            notes.apply(queues);
            return vec![result];
        }

        let (mut rows, mut claim_rows) =
            (accounts.rows().lend(runs.len()), claims.lend(runs.len()));
        let shards = runs.into_iter().map(|run| {
            let items = items.split_off_mut(..run.len()).expect("the runs cover the items");
            let end = items[run.len() - 1].account().0 + 1;
            (items, rows.split_before(end), claim_rows.split_before(end))
        });
        let before = totals.for_shard();
        let done = context.in_shards(shards.collect(), |context, (items, mut rows, mut claims)| {
            let (mut notes, mut totals) = (Notes::with_room(items.len()), before.clone());
            let mut shard = Shard {
                shared,
                accounts: &mut rows,
                claims: &mut claims,
                queues,
                notes: &mut notes,
                totals: &mut totals,
            };
            let result = work(&mut shard, context, items);
            (rows.writes(), claims.writes(), notes, totals, result)
        });
        let mut results = Vec::with_capacity(done.len());
        for (rows, claim_rows, notes, after, result) in done {
            accounts.rows().take_back(rows);
            claims.take_back(claim_rows);
            notes.apply(queues);
            totals.follow_shard(&before, &after);
            results.push(result);
        }
        results
    }

    /// Does `work` once for each account that `items` name, with its items. They are in order of account.
    pub(crate) fn each_account<T: ForAccount>(
        &mut self,
        context: &mut Context,
        shared: &Shared,
        items: &mut [T],
        work: impl Fn(&mut AccountMut, &mut Context, &mut [T]) + Sync,
    ) {
        self.in_shards(context, shared, items, |shard, context, items| {
            shard.each_account(items, Shard::warm, |owner, items| work(owner, context, items));
        });
    }
}

impl Shard<'_, '_> {
    #[inline]
    pub fn account(&self, id: AccountId) -> AccountRef<'_> {
        AccountRef { shared: self.shared, id, account: &self.accounts[id.0], claims: self.claims }
    }

    #[inline]
    pub fn account_mut(&mut self, id: AccountId) -> AccountMut<'_> {
        let Self { shared, accounts, claims, queues, notes, totals } = self;
        let (account, queues) = (&mut accounts[id.0], Queued::Later(queues, notes));
        AccountMut { shared, id, account, claims: *claims, queues, totals }
    }

    /// Does `work` once for each account that `items` name. Meanwhile `warm` fetches the next few, in two stages.
    pub fn each_account<T: ForAccount>(
        &mut self,
        items: &mut [T],
        warm: impl Fn(&Self, usize, AccountId),
        mut work: impl FnMut(&mut AccountMut, &mut [T]),
    ) {
        let mut start = 0;
        for place in 0..items.len() {
            ahead(place, items.len(), 2, ACCOUNTS_AHEAD, |stage, it| {
                warm(self, stage, items[it].account())
            });
            let id = items[place].account();
            if items.get(place + 1).is_none_or(|next| next.account() != id) {
                work(&mut self.account_mut(id), &mut items[start..=place]);
                start = place + 1;
            }
        }
    }

    #[inline(always)]
    pub fn warm_row(&self, id: AccountId) {
        self.accounts.warm(id.0);
    }

    /// Warms what a cut must copy before the account is written, after [`warm_row`](Self::warm_row).
    #[inline]
    pub fn warm_owed(&self, id: AccountId) {
        self.accounts.warm_owed(id.0);
    }

    /// One stage of fetching what judging an account and changing its claims will read.
    #[inline]
    pub fn warm_with_claims(&self, stage: usize, id: AccountId) {
        self.warm(stage, id);
        self.claims.warm_stage(stage, id);
    }

    /// One stage of fetching what judging an account will read.
    #[inline(always)]
    pub fn warm(&self, stage: usize, id: AccountId) {
        if stage == 0 {
            self.queues.watch.warm(id);
            self.warm_row(id);
        } else {
            self.accounts[id.0].warm_standing(&self.shared.listings);
            self.warm_owed(id);
        }
    }
}
