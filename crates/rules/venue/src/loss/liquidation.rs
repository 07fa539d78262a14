//! Liquidation and lapses, a step at a time. Each step touches its account, and the review that
//! follows decides whether another is needed, so no more is taken than cures the trouble.

use ledger::Context;
use wire::{MarketId, SeizureReason, Size, Usd};

use super::closing::{Close, Goal};
use super::rounds::Turn;
use crate::Venue;
use crate::budget::{Budget, Task};
use crate::scopes::AccountRef;
use crate::standing::Standing;
use crate::state::account::AccountId;

/// With more accounts than this in breach, the book is plainly not coping, and none waits for it.
const WAITING_MAX: u64 = 1_000;
/// The steps that are kept for each close of a round. Most take one.
const STEPS_PER_TURN: usize = 2;

/// What the venue must do next about an account.
#[derive(Clone, Copy)]
pub(super) enum Need {
    Seize,
    CancelOrders,
    /// One step of a liquidation. One that a lapse caused does not wait for the book.
    Liquidate {
        lapsed: bool,
    },
    /// Close this much of one position for a lapse.
    Close(MarketId, Size),
    DropLapsed,
}

impl AccountRef<'_> {
    pub(super) fn need(&self, standing: &Standing) -> Option<Need> {
        let seizure = self.reason_to_seize(standing).map(|_| Need::Seize);
        let last = || self.plan_last_seizure(standing).map(|_| Need::Seize);
        seizure.or_else(last).or_else(|| self.need_after_seizing(standing))
    }

    pub(super) fn reason_to_seize(&self, standing: &Standing) -> Option<SeizureReason> {
        let equity =
            if standing.has_lapsed { standing.lenient_equity() } else { standing.equity() };
        if standing.sure_debt() == Usd::ZERO {
            None
        } else if standing.has_lapsed {
            Some(SeizureReason::Lapse)
        } else {
            let is_due = standing.fetch > Usd::ZERO && standing.is_surely_short(equity);
            (is_due && !self.defers_debt(standing)).then_some(SeizureReason::Breach)
        }
    }

    pub(super) fn need_after_seizing(&self, standing: &Standing) -> Option<Need> {
        let can_go_on = |need: &Need| {
            matches!(need, Need::CancelOrders) || self.shared.permits().close_by_force
        };
        self.remedy(standing).filter(can_go_on)
    }

    fn remedy(&self, standing: &Standing) -> Option<Need> {
        let short_with_lapsed = standing.is_surely_short(standing.lenient_equity());
        let is_urgent = short_with_lapsed && standing.is_deep(standing.lenient_equity());
        if !self.shared.permits().act_on_lapses && !is_urgent {
            return None; // Its top-up may be waiting on a link.
        }
        let is_short = standing.is_surely_short(standing.excused_equity());
        // Credit that was never used makes no liquidation a lapse's.
        let equity = || standing.excused_equity() + standing.overdue + self.lost_credit();
        let short_anyway = is_short && (short_with_lapsed || standing.is_surely_short(equity()));
        if !short_anyway && let Some((market, size)) = self.lapse_close(standing) {
            return Some(Need::Close(market, size));
        }
        if !is_short {
            return self.can_drop_lapsed(standing).then_some(Need::DropLapsed);
        }
        // Outages can renew this wait without end, so it counts no lien that may have expired.
        if !self.shared.permits().liquidate_early && !standing.is_deep(standing.excused_equity()) {
            return None;
        }
        if self.account.positions().is_empty() || standing.shortfall() > Usd::ZERO {
            return (self.account.open_orders > 0).then_some(Need::CancelOrders);
        }
        Some(Need::Liquidate { lapsed: self.has_lapse() && !short_anyway })
    }
}

impl Venue {
    pub(crate) fn work_off_trouble(&mut self, context: &mut Context) {
        if self.treasury.has_held_units_to_settle(&self.shared) {
            self.run_task(Task::Seizures, |it, budget| {
                it.custody().settle_held_units(context, budget)
            });
        }
        self.seize_queued(context);
        self.run_task(Task::Liquidations, |venue, budget| venue.serve(context, budget));
    }

    pub(crate) fn seize_queued(&mut self, context: &mut Context) {
        self.run_task(Task::Seizures, |it, budget| it.custody().seize_queued(context, budget));
    }

    /// Runs rounds of the accounts that need closing.
    fn serve(&mut self, context: &mut Context, budget: &mut Budget) {
        let (mut warm, mut is_empty) = (0, false);
        while !budget.is_spent() && !is_empty {
            // Only those who make it a crowd lose their wait for the book.
            let most = match self.traders.queues.trouble.in_breach.saturating_sub(WAITING_MAX) {
                0 => usize::MAX,
                excess => excess as usize,
            };
            let (mut turns, mut alone) = (vec![], None);
            let mut served = 0;
            while budget.left() > STEPS_PER_TURN * turns.len()
                && turns.len() < most
                && alone.is_none()
            {
                let queue = &mut self.traders.queues.trouble.closing;
                let ahead = (warm == 0).then(|| queue.ahead(budget.left()));
                let Some(id) = queue.pop() else { break };
                if let Some(ahead) = ahead {
                    self.traders.accounts.warm(&ahead, &self.shared.listings);
                    warm = ahead.len();
                }
                (warm, served) = (warm - 1, served + 1);
                let before = budget.left();
                match self.attend(context, id, budget) {
                    Some(_) if self.traders.accounts[id].open_orders > 0 && !turns.is_empty() => {
                        alone = Some(id)
                    }
                    Some(turn) if self.traders.accounts[id].open_orders > 0 => {
                        turns.push(turn);
                        break;
                    }
                    Some(turn) => turns.push(turn),
                    None if budget.left() == before => budget.spend(1),
                    // The step may have been cut short before it changed anything.
                    None if budget.is_spent() => self.account_mut(id).touch(),
                    None => {}
                }
            }
            is_empty = served == 0;
            self.run_round(context, turns, budget);
            if let Some(id) = alone {
                let turn = self.attend(context, id, budget);
                self.run_round(context, Vec::from_iter(turn), budget);
            }
        }
    }

    fn run_round(&mut self, context: &mut Context, turns: Vec<Turn>, budget: &mut Budget) {
        let least = budget.spent() as usize + turns.len();
        self.exchange().take_turns(context, turns, budget);
        budget.spend(least.saturating_sub(budget.spent() as usize));
        self.review_touched(context);
    }

    /// Seizes what an account surely owes, if that is due. Returns whether it took anything.
    fn seize_debt(
        &mut self,
        context: &mut Context,
        id: AccountId,
        standing: &Standing,
        budget: &mut Budget,
    ) -> bool {
        let Some(reason) = self.account(id).reason_to_seize(standing) else { return false };
        let plan = self.custody().seize(context, id, standing.sure_debt(), reason, budget);
        !plan.seizures.is_empty()
    }

    fn attend(
        &mut self,
        context: &mut Context,
        id: AccountId,
        budget: &mut Budget,
    ) -> Option<Turn> {
        if let Some(closing) = self.account(id).delisted_position() {
            let goal = Goal::Free { market: closing.market, size: closing.size, has_tried: true };
            return Some(Turn { id, goal, close: Some(Close::OffBook(closing)), initial: None });
        }
        let standing = self.account_mut(id).current_standing();
        if self.seize_debt(context, id, &standing, budget) {
            return None;
        }
        if let Some(mut plan) = self.account(id).plan_last_seizure(&standing) {
            budget.spend(1);
            self.custody().issue_seizures(context, id, &mut plan);
            return None;
        }
        let mut goal = match self.account(id).need_after_seizing(&standing)? {
            Need::Liquidate { lapsed } => {
                self.exchange().clear_orders(context, id, budget);
                let is_hurried = lapsed || self.traders.queues.trouble.in_breach > WAITING_MAX;
                Goal::Liquidate { lapsed, is_hurried, tried: None }
            }
            Need::Close(market, size) => Goal::Free { market, size, has_tried: false },
            Need::CancelOrders => {
                self.exchange().clear_orders(context, id, budget);
                return None;
            }
            Need::DropLapsed => {
                self.custody().drop_lapsed(context, id, budget);
                return None;
            }
            Need::Seize => return None,
        };
        let account = self.account(id);
        let close = Some(account.next_close(&self.books, &standing, &mut goal)?);
        let initial = (account.margin_to_free() > Usd::ZERO).then_some(standing.exposure.initial);
        Some(Turn { id, goal, close, initial })
    }
}
