//! Liquidation and lapses, a step at a time. Each step touches its account, and the review that
//! follows decides whether another is needed, so no more is taken than cures the trouble.

use ledger::Context;
use wire::{Change, MarketId, SeizureReason, Size, Usd};

use crate::Venue;
use crate::budget::{Budget, Task};
use crate::standing::Standing;
use crate::state::account::AccountId;

/// What the venue must do next about an account.
#[derive(Clone, Copy)]
pub enum Need {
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

impl Venue {
    pub(super) fn need(&self, id: AccountId, standing: &Standing) -> Option<Need> {
        let seizure = self.reason_to_seize(standing).map(|_| Need::Seize);
        let last = || self.plan_last_seizure(id, standing).map(|_| Need::Seize);
        seizure.or_else(last).or_else(|| self.need_after_seizing(id, standing))
    }

    fn reason_to_seize(&self, standing: &Standing) -> Option<SeizureReason> {
        // A sure debt needs no wait for the marks, and just after an outage no old price is used.
        let waits =
            standing.in_doubt && self.links.follows_outage() && !self.version.has(Change::SureDebt);
        let lapsed = standing.has_lapsed && !waits;
        let equity =
            if standing.has_lapsed { standing.lenient_equity() } else { standing.equity() };
        if self.seizable_debt(standing) == Usd::ZERO {
            None
        } else if lapsed {
            Some(SeizureReason::Lapse)
        } else {
            (standing.fetch > Usd::ZERO && standing.is_surely_short(equity))
                .then_some(SeizureReason::Breach)
        }
    }

    fn need_after_seizing(&self, id: AccountId, standing: &Standing) -> Option<Need> {
        // Makers cannot fill until their links are heard, and the bounds may yet go back.
        let can_go_on =
            |need: &Need| matches!(need, Need::CancelOrders) || !self.links.any_awaited();
        self.remedy(id, standing).filter(can_go_on)
    }

    fn remedy(&self, id: AccountId, standing: &Standing) -> Option<Need> {
        let account = &self.accounts[id];
        let short_with_lapsed = standing.is_surely_short(standing.lenient_equity());
        if self.links.in_grace()
            && self.links.follows_outage()
            && !(short_with_lapsed && self.is_deep(standing, standing.lenient_equity()))
        {
            return None; // Its top-up may be waiting on a link.
        }
        let is_short = standing.is_surely_short(standing.excused_equity());
        // Credit that was never used makes no liquidation a lapse's.
        let counts_use = self.version.has(Change::UsedCredit);
        let short_anyway = match counts_use {
            true => {
                let equity = || standing.excused_equity() + standing.overdue + self.lost_credit(id);
                is_short && (short_with_lapsed || standing.is_surely_short(equity()))
            }
            false => short_with_lapsed,
        };
        if !short_anyway && let Some((market, size)) = self.lapse_close(id, standing) {
            return Some(Need::Close(market, size));
        }
        if !is_short {
            return self.can_drop_lapsed(id, standing).then_some(Need::DropLapsed);
        }
        // Outages can renew this wait without end, so it counts no lien that may have expired.
        if self.links.awaits_top_ups() && !self.is_deep(standing, standing.excused_equity()) {
            return None;
        }
        if account.positions().is_empty() || standing.shortfall() > Usd::ZERO {
            return (account.open_orders > 0).then_some(Need::CancelOrders);
        }
        Some(Need::Liquidate { lapsed: self.has_lapse(id) && !(counts_use && short_anyway) })
    }

    /// Whether `equity` is so far below maintenance margin that nothing can be waited for.
    pub(super) fn is_deep(&self, standing: &Standing, mut equity: Usd) -> bool {
        if self.version.has(Change::BenefitOfDoubt) {
            equity += standing.benefit();
        }
        3 * equity.0 < 2 * standing.exposure.maintenance.0
    }

    pub(crate) fn work_off_trouble(&mut self, context: &mut Context) {
        for task in [Task::Seizures, Task::Liquidations] {
            self.run_task(task, |venue, budget| venue.serve(context, task, budget));
        }
    }

    fn serve(&mut self, context: &mut Context, task: Task, budget: &mut Budget) {
        let seizing = task == Task::Seizures;
        while !budget.is_spent() {
            let queue = if seizing { &mut self.trouble.seizing } else { &mut self.trouble.closing };
            let Some(id) = queue.pop() else { return };
            let before = budget.left();
            self.attend(context, id, budget);
            let was_free = budget.left() == before;
            budget.spend(usize::from(was_free));
            if budget.is_spent() && !(was_free && self.version.has(Change::BoundedWork)) {
                // The step may have been cut short before it changed anything.
                self.touch(id);
            }
            self.review_touched(context);
        }
    }

    fn attend(&mut self, context: &mut Context, id: AccountId, budget: &mut Budget) {
        if self.close_delisted_first(context, id) {
            return;
        }
        let standing = self.current_standing(id);
        if let Some(reason) = self.reason_to_seize(&standing)
            && self.seize(context, id, self.seizable_debt(&standing), reason, budget)
        {
            return;
        }
        if let Some(plan) = self.plan_last_seizure(id, &standing) {
            budget.spend(1);
            return self.issue_seizures(context, id, &plan);
        }
        match self.need_after_seizing(id, &standing) {
            Some(Need::CancelOrders) => self.clear_orders(context, id, budget),
            Some(Need::Liquidate { lapsed }) => {
                self.count_freed(id, |it| it.liquidate(context, id, &standing, lapsed, budget));
            }
            Some(Need::Close(market, size)) => {
                self.count_freed(id, |it| it.close_for_lapse(context, id, market, size, budget));
            }
            Some(Need::DropLapsed) => self.drop_lapsed(context, id, budget),
            Some(Need::Seize) | None => {}
        }
    }
}
