//! Limits on the work in one block.
//!
//! Work is counted in steps. A step is an instruction, a proven message, or one claim, seizure, fill or
//! cancel, and takes a few microseconds. The leader learns one cost for all background steps, so cheaper work
//! counts as part of one.
//!
//! The leader bounds a block's commands and messages
//! as it cuts the block, and writes into it an allowance for background work. That allowance is
//! divided here, so that no task can starve another and what one leaves goes to the next.
//!
//! The leader cannot tell how many makers an order will meet, or how many claims a release will
//! seize, so those have bounds of their own.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Work;

use crate::state::account::AccountId;
use crate::{MAKERS_ASSURED, MAKERS_MAX, Venue};

/// A kind of background work. They are listed in the order in which a block runs them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd)]
pub(crate) enum Task {
    Samples,
    Breaches,
    Stages,
    Revisits,
    Switches,
    Bankruptcies,
    Seizures,
    Liquidations,
    Unwinding,
    Delisting,
    Repayment,
    Collection,
    Calls,
    Triggers,
    Cancels,
}

/// Each task's share of the allowance while all of them are behind.
const WEIGHTS: &[(Task, u64)] = &[
    (Task::Samples, 1),
    (Task::Breaches, 2),
    (Task::Stages, 2),
    (Task::Revisits, 1),
    (Task::Switches, 1),
    (Task::Bankruptcies, 4),
    (Task::Seizures, 4),
    (Task::Liquidations, 2),
    (Task::Unwinding, 1),
    (Task::Delisting, 1),
    (Task::Repayment, 1),
    (Task::Collection, 1),
    (Task::Calls, 1),
    (Task::Triggers, 2),
    (Task::Cancels, 2),
];

/// A task that is behind counts this many times its weight, so little is kept back for idle ones.
const BEHIND_FACTOR: u64 = 16;

/// Bankruptcies get this many steps before they draw on the allowance. Trading waits until all are
/// closed, so an ordinary move in prices must be dealt with in its own block, whatever the leader allows.
/// Once a pause is certain they get none, so that locks and cancels do not wait for long blocks.
const BANKRUPTCY_STEPS: u32 = 4_096;

/// The makers that one account's orders may meet in a block, beyond those that each is assured...
const ACCOUNT_MAKERS_MAX: u32 = MAKERS_MAX;
/// ...and the same for all accounts together.
const BLOCK_MAKERS_MAX: u32 = 4 * ACCOUNT_MAKERS_MAX;

/// The leader prices an order as one that meets a single maker. Once one account's orders have met
/// this many more of those assured in a block, each is assured only that one.
const ACCOUNT_ASSURED_MAX: u32 = MAKERS_MAX;
/// Once all accounts' orders have met this many, that holds for each account that has met any...
const BLOCK_ASSURED_SHARED: u32 = 4 * ACCOUNT_ASSURED_MAX;
/// ...and from this many, for every account.
const BLOCK_ASSURED_MAX: u32 = 2 * BLOCK_ASSURED_SHARED;

/// Reviewing this many accounts, or planning their turns, takes about as long as one fill.
pub(crate) const REVIEWS_PER_STEP: usize = 4;
/// Looking at this many accounts takes about as long as one fill.
pub(crate) const VISITS_PER_STEP: usize = 16;
/// Skipping this many orders of a book takes about as long as one fill.
pub(crate) const READS_PER_STEP: u32 = 64;
/// The most orders that one try of a fired order, or one side of a funding sample, skips.
pub(crate) const READS_MAX: u32 = MAKERS_MAX * READS_PER_STEP;

/// The block's allowance for background work, and the matching that it has done.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Allowance {
    /// A bit for each task that used its whole share when it last ran.
    behind: u32,
    #[borsh(skip)]
    budget: Budget,
    /// The steps that bankruptcies took without drawing on `budget`.
    #[borsh(skip)]
    beyond: u32,
    #[borsh(skip)]
    matching: Matching,
}

#[derive(Clone, Default)]
struct Matching {
    steps: u32,
    /// The makers met beyond those assured, in all and by each account.
    extra: u32,
    extra_by_account: BTreeMap<AccountId, u32>,
    /// The assured makers that orders met after their first, in all and by each account.
    assured: u32,
    assured_by_account: BTreeMap<AccountId, u32>,
}

impl Allowance {
    pub fn begin_block(&mut self, steps: u32) {
        self.budget = Budget::new(steps);
    }

    /// Adds the block's steps to `work`.
    pub fn end_block(&mut self, work: &mut Work) {
        work.background = self.budget.spent + std::mem::take(&mut self.beyond);
        work.matching = std::mem::take(&mut self.matching).steps;
    }

    /// Whether any task used its whole share in the last block.
    pub fn is_behind(&self) -> bool {
        self.behind != 0
    }

    /// Charges for work that could not wait, which leaves the tasks that much less.
    pub fn take_first(&mut self, steps: usize) {
        self.budget.spend(steps);
    }

    /// Keeps little back for the tasks that a pause holds up, however far behind they are.
    pub fn pause(&mut self) {
        let held = Task::Liquidations..=Task::Triggers;
        WEIGHTS.iter().filter(|it| held.contains(&it.0)).for_each(|it| self.behind &= !bit(it.0));
    }

    /// Leaves orders and releases only `steps` beyond those assured.
    pub fn limit_matching(&mut self, steps: u32) {
        self.matching.extra = BLOCK_MAKERS_MAX - steps;
    }

    /// The resting orders that were met or removed, and the claims that releases seized.
    pub fn matching_steps(&self) -> u32 {
        self.matching.steps
    }

    /// Counts the resting orders that an instruction met or removed.
    pub fn count_matching(&mut self, steps: u32) {
        self.matching.steps += steps;
    }

    /// The makers that an account's next order may meet, or the claims that its release may seize.
    pub fn budget_for(&self, id: AccountId) -> Budget {
        let own = self.matching.extra_by_account.get(&id).copied().unwrap_or(0);
        let extra = ACCOUNT_MAKERS_MAX
            .saturating_sub(own)
            .min(BLOCK_MAKERS_MAX.saturating_sub(self.matching.extra));
        Budget::new(MAKERS_MAX.min(self.assured_to(id) + extra))
    }

    /// How many more assured makers orders may meet, before any account is assured fewer for that.
    pub fn assured_left(&self) -> u32 {
        BLOCK_ASSURED_SHARED.saturating_sub(self.matching.assured)
    }

    pub fn assured_to(&self, id: AccountId) -> u32 {
        let used = self.matching.assured_by_account.get(&id).copied().unwrap_or(0);
        let shared = if used == 0 { BLOCK_ASSURED_MAX } else { BLOCK_ASSURED_SHARED };
        if used < ACCOUNT_ASSURED_MAX && self.matching.assured < shared {
            MAKERS_ASSURED
        } else {
            1
        }
    }

    /// Counts what was spent of a [`budget_for`](Self::budget_for) the account.
    pub fn charge_account(&mut self, id: AccountId, budget: &Budget) {
        self.count_matching(budget.spent);
        if budget.spent <= 1 {
            return;
        }
        let assured = self.assured_to(id);
        if let met @ 2.. = budget.spent.min(assured) {
            self.matching.assured += met - 1;
            *self.matching.assured_by_account.entry(id).or_default() += met - 1;
        }
        if let extra @ 1.. = budget.spent.saturating_sub(assured) {
            self.matching.extra += extra;
            *self.matching.extra_by_account.entry(id).or_default() += extra;
        }
    }

    /// What `task` may spend, leaving the tasks after it their shares. It is never zero.
    fn share(&self, task: Task) -> Budget {
        let mut rest = WEIGHTS.iter().skip_while(|(it, _)| *it != task);
        let own = rest.next().expect("every task has a weight").1 * BEHIND_FACTOR;
        let later = rest.map(|(it, weight)| match self.behind & bit(*it) {
            0 => *weight,
            _ => weight * BEHIND_FACTOR,
        });
        let steps = self.budget.left() as u64 * own / (own + later.sum::<u64>());
        Budget::new(steps.max(1) as u32)
    }

    fn charge(&mut self, task: Task, share: &Budget) {
        self.budget.spend(share.spent as usize);
        self.behind &= !bit(task);
        self.behind |= if share.is_spent() { bit(task) } else { 0 };
    }
}

fn bit(task: Task) -> u32 {
    1 << task as u32
}

impl Venue {
    /// Runs `work` on `task`'s share of the allowance.
    pub(crate) fn run_task(&mut self, task: Task, work: impl FnOnce(&mut Self, &mut Budget)) {
        let share = self.allowance.share(task);
        let can_avoid_pause = self.shared.pause.is_none() && !self.sweep.is_searching();
        let extra =
            if task == Task::Bankruptcies && can_avoid_pause { BANKRUPTCY_STEPS } else { 0 };
        let mut budget = Budget::new(share.steps.saturating_add(extra));
        work(self, &mut budget);
        self.allowance.beyond += budget.spent.min(extra);
        self.allowance.charge(task, &Budget { spent: budget.spent.saturating_sub(extra), ..share });
    }
}

/// A number of steps. Work that cannot stop halfway may overdraw it, and is counted in full.
#[derive(Clone, Default)]
pub(crate) struct Budget {
    steps: u32,
    spent: u32,
}

impl Budget {
    pub const fn new(steps: u32) -> Self {
        Self { steps, spent: 0 }
    }

    pub fn left(&self) -> usize {
        self.steps.saturating_sub(self.spent) as usize
    }

    pub fn spent(&self) -> u32 {
        self.spent
    }

    /// Runs `work` on at most `most` of the steps that are left.
    pub fn lend<T>(&mut self, most: u32, work: impl FnOnce(&mut Self) -> T) -> T {
        let mut part = Self::new(most.min(self.left() as u32));
        let result = work(&mut part);
        self.spend(part.spent as usize);
        result
    }

    pub fn is_spent(&self) -> bool {
        self.spent >= self.steps
    }

    pub fn spend(&mut self, steps: usize) {
        self.spent = self.spent.saturating_add(steps.try_into().unwrap_or(u32::MAX));
    }

    /// Charges a round of all accounts for judging the one at `place`.
    pub fn spend_on_visit(&mut self, place: u32) {
        self.spend(usize::from(place.is_multiple_of(VISITS_PER_STEP as u32)));
    }

    /// Spends one step, if there is one.
    pub fn step(&mut self) -> bool {
        let any = !self.is_spent();
        self.spent += u32::from(any);
        any
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The steps that each of the `busy` tasks takes in the second of two blocks.
    fn shares(steps: u32, busy: &[Task]) -> Vec<u32> {
        let (mut allowance, mut taken) = (Allowance::default(), vec![]);
        for _ in 0..2 {
            allowance.begin_block(steps);
            taken.clear();
            for (task, _) in WEIGHTS {
                let mut share = allowance.share(*task);
                if busy.contains(task) {
                    share.spend(share.left());
                    taken.push(share.spent);
                }
                allowance.charge(*task, &share);
            }
        }
        taken
    }

    #[test]
    fn a_task_that_is_alone_gets_most_of_the_allowance() {
        for (task, _) in WEIGHTS {
            assert!((333..=1_000).contains(&shares(1_000, &[*task])[0]));
        }
    }

    #[test]
    fn a_sweep_does_not_share_with_the_liquidations_that_it_holds_up() {
        let mut allowance = Allowance { behind: bit(Task::Liquidations), ..Allowance::default() };
        allowance.begin_block(1_000);
        allowance.pause();
        assert_eq!(
            [allowance.share(Task::Bankruptcies).steps],
            *shares(1_000, &[Task::Bankruptcies])
        );
    }

    #[test]
    fn busy_tasks_divide_the_allowance_by_weight_and_none_gets_nothing() {
        let (all, weights): (Vec<_>, Vec<_>) = WEIGHTS.iter().copied().unzip();
        let steps = 10 * weights.iter().sum::<u64>() as u32;
        assert_eq!(shares(steps, &all), Vec::from_iter(weights.iter().map(|it| 10 * *it as u32)));
        assert_eq!(shares(0, &all), vec![1; all.len()]);
    }
}
