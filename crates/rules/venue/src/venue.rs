//! The venue's state, and the order of a block.

use std::{io, thread};

use ledger::{Context, Listed, Reading, Rules, Uncounted};
use wire::{
    Action, Command, Deployment, Downtime, Key, LedgerId, Message, Outcome, Pause, Query, Refusal,
    Span, Stamp, View,
};

use crate::budget::{Allowance, Task};
use crate::collateral::release::Release;
use crate::loss::sweep::Sweep;
use crate::parts::{Shared, Traders, Treasury};
use crate::settlement::Settlement;
use crate::state::book::Book;
use crate::state::books::Books;
use crate::state::listings::Listings;
use crate::state::permits::Permits;
use crate::state::reporting::Reporting;
use crate::state::totals::AssetTotals;
use crate::trading::rounds::Pending;
use crate::trading::scratch::Scratch;

/// The venue's whole state. All but its tables is cheap to clone.
#[derive(Clone)]
pub struct Venue {
    pub(crate) shared: Shared,
    pub(crate) traders: Traders,
    pub(crate) books: Books,
    pub(crate) treasury: Treasury,
    pub(crate) reporting: Reporting,
    pub(crate) sweep: Sweep,
    pub(crate) allowance: Allowance,
    pub(crate) scratch: Scratch,
}

impl Rules for Venue {
    const AWAITS_PROOFS: bool = true;

    fn found(deployment: &Deployment, _: LedgerId) -> Self {
        let mut venue = Self {
            shared: Shared::new(deployment),
            traders: Traders::with_fund(),
            books: Books::default(),
            treasury: Treasury::default(),
            reporting: Reporting::default(),
            sweep: Sweep::default(),
            allowance: Allowance::default(),
            scratch: Scratch::default(),
        };
        venue.grow_links();
        venue.grow();
        venue
    }

    fn execute(
        &mut self,
        context: &mut Context,
        inbox: &[(LedgerId, Message)],
        commands: &[&Command],
    ) -> Vec<Outcome> {
        self.shared.version = context.version;
        self.expect_work(context, inbox, commands);

        let before = self.conditions();
        let elapsed = self.keep_time(context);
        let reported = self.set_prices(context, inbox, commands, elapsed);
        let rechecked = self.find_breaches(context, before != self.conditions(), elapsed);
        self.take_proofs(context, inbox);
        self.debug_assert_derived();
        let outcomes = self.with_chores(context, |it, context| {
            it.judge_accounts(context);
            it.bear_losses(context, rechecked);
            it.custody().run_home_releases(context, inbox, rechecked);
            let outcomes = it.run_commands(context, commands, reported);
            it.tidy_up(context);
            outcomes
        });
        self.debug_assert_derived();
        self.treasury.unreturned.end_block(context);
        self.allowance.end_block(&mut context.work);
        context.work.arrears = self.arrears();
        context.runner.end_block();
        // A slow reader keeps many lists, but shrinking one costs about as much as an order.
        if context.events.len() < context.events.capacity() / 2 {
            context.events.shrink_to_fit();
        }
        outcomes
    }

    fn can_time_an_outage(&self) -> bool {
        self.reporting.clocks.are_known(&self.shared.terms.reporters)
    }

    fn time_outage(&mut self, context: &Context, commands: &[&Command]) -> Uncounted {
        self.shared.version = context.version;
        self.read_clocks(context, commands)
    }

    fn query(&self, context: Context, query: &Query) -> Result<View, Refusal> {
        self.view(context, query)
    }

    fn holders(&self) -> Vec<wire::Key> {
        self.traders.accounts.keys().collect()
    }

    fn reporters(&self) -> Vec<Key> {
        self.shared.terms.reporters.clone()
    }

    fn trader(&self, signer: &Key, account: Option<&Key>) -> Option<ledger::Trader> {
        let account = account.unwrap_or(signer);
        self.family_trader(signer, account).or_else(|| self.lone_trader(signer, account))
    }

    /// One more than the whole dollars of the account's credit and cash.
    fn stake(&self, Command { signer, action, .. }: &Command) -> u64 {
        let dollars = |it: ledger::Trader| u64::try_from(it.credit.0 / wire::MICRO + 1);
        let trader = self.trader(signer, Some(action.account(signer)));
        trader.map_or(0, |it| dollars(it).unwrap_or(u64::MAX))
    }

    fn warm_traders(&self, keys: &[Key]) {
        let accounts = &self.traders.accounts;
        accounts.guess_all(keys).into_iter().for_each(|id| accounts.warm_row(id));
    }

    fn read(&mut self, context: Context, query: &Query) -> Reading<Self> {
        self.begin_reading(context, query)
    }

    fn read_part(&mut self, query: &Query) -> Option<Reading<Self>> {
        self.read_without_orders(query)
    }

    fn tables(&mut self) -> Vec<Listed<'_>> {
        let mut tables = Vec::from(self.traders.accounts.tables());
        // Accounts are most of a cut, and most of their bytes would be zeros.
        tables[0].shorten();
        tables.extend(self.traders.claims.tables());
        tables.push(self.treasury.write_downs.corrections.listed());
        // These stay last, since there is one more for each ledger that is added.
        let fixed = tables.len();
        tables.extend(self.treasury.repairs.all_totals().map(|totals| totals.listed()));
        tables[fixed..].iter_mut().for_each(|it| it.is_added = true);
        tables
    }

    fn reindex(&mut self) -> io::Result<()> {
        let Listings { markets, assets, .. } = &self.shared.listings;
        let by_market = [self.books.markets.len(), self.traders.totals.funding_dust.len()];
        let is_whole =
            by_market == [markets.len(); 2] && self.treasury.assets.len() == assets.len();
        table::require(is_whole, "the venue's parts differ in their markets or assets")?;
        self.traders.claims.rare.provisional = self.treasury.index_provisional();
        self.traders.count_reserved_legs();
        thread::scope(|scope| {
            let others = [
                scope.spawn(|| self.traders.claims.reindex()),
                scope.spawn(|| {
                    self.treasury.repairs.all_totals().try_for_each(|totals| totals.reindex())
                }),
            ];
            self.traders.accounts.reindex()?;
            self.books.index(&self.traders.accounts)?;
            others.into_iter().try_for_each(|it| it.join().expect("indexing never panics"))
        })
    }

    fn prepare(&mut self) {
        self.shared.listings.copy_marks();
        self.traders.arm_all(&self.shared);
    }

    fn drop_indexes(&mut self) {
        self.books.drop_indexes();
        self.treasury.repairs.all_totals().for_each(|totals| totals.drop_index());
    }

    fn counted_rows(&self) -> u32 {
        self.traders.accounts.len()
    }

    fn sources(&self) -> &'static [certified::Source] {
        crate::records::SOURCES
    }

    fn totals(&self) -> certified::Totals {
        certified::Totals::Venue(self.certified_totals())
    }

    fn has_work(&self) -> bool {
        let Self { shared, traders: Traders { queues, .. }, books, treasury, .. } = self;
        let money_waits = match shared.pause {
            Some(Pause::Restored) => false,
            Some(Pause::Sweep) => {
                !self.sweep_awaits_a_price() || queues.trouble.may_have_debts_to_seize()
            }
            Some(Pause::WriteDown) => true,
            None => {
                let needs_links = books.has_triggers_due(shared)
                    || treasury.write_downs.is_repaying()
                    || treasury.calls.is_running();
                queues.trouble.is_behind()
                    || queues.swept.is_behind()
                    || treasury.has_held_units_to_settle(shared)
                    || books.market_to_empty(shared).is_some()
                    || treasury.settlement.is_collecting()
                    || needs_links && shared.permits().rely_on_links
            }
        };
        money_waits
            || treasury.has_home_releases_due(shared, &self.traders)
            || queues.ageing.is_behind()
            || !queues.voiding.is_empty()
            || queues.switches.due(shared.now).is_some()
            || queues.alarms.due(shared.now).is_some()
            || queues.trails.is_behind()
            || treasury.settlement.unsampled > 0
            || treasury.fund.survey.is_blind()
    }
}

/// The phases of a block, in order.
impl Venue {
    /// Returns how long it is since the last block.
    fn keep_time(&mut self, context: &mut Context) -> Span {
        let elapsed = self.advance(context);
        self.resume(context);
        elapsed
    }

    /// Takes the reports, wherever they stand in the block, and does all else that changes what a
    /// position or a claim is worth. Returns their outcomes.
    fn set_prices(
        &mut self,
        context: &mut Context,
        inbox: &[(LedgerId, Message)],
        commands: &[&Command],
        elapsed: Span,
    ) -> Vec<Outcome> {
        let reports = commands.iter().filter(|command| command.action.is_report());
        let reported = reports.map(|command| self.take_report(context, command)).collect();
        self.shared.follow_reserves(context, inbox);
        self.update_prices(context);
        self.custody().set_default_caps(context);
        self.treasury.lower_minimums(context, &self.shared);
        self.treasury.refill_outflows(context, &self.shared, elapsed);
        self.settle(context, elapsed);
        self.run_task(Task::Samples, |it, budget| it.take_samples(context, inbox, budget));
        let open = if self.was_stopped(context, elapsed) { Span(0) } else { elapsed };
        self.accrue_funding(context, open);
        reported
    }

    /// Lists the accounts that those prices may have put in breach. Returns whether it began afresh.
    fn find_breaches(&mut self, context: &Context, changed: bool, elapsed: Span) -> bool {
        let rechecked = self.recheck(context, changed);
        self.run_task(Task::Breaches, |it, budget| {
            it.traders.continue_round(context, &it.shared, budget)
        });
        self.custody().survey(elapsed);
        rechecked
    }

    /// Top-ups count before anyone is judged.
    fn take_proofs(&mut self, context: &mut Context, inbox: &[(LedgerId, Message)]) {
        self.receive_all(context, inbox);
        self.run_task(Task::Stages, |it, budget| it.custody().age_claims(context, budget));
    }

    fn judge_accounts(&mut self, context: &mut Context) {
        self.run_task(Task::Revisits, |it, budget| {
            it.traders.revisit_watched(&it.shared, budget);
            it.traders.renew_margin_calls(&it.shared, budget);
        });
        self.review_touched(context);
        self.custody().reckon();
        self.update_shortfalls(context);
    }

    /// Losses come before any order can fill.
    fn bear_losses(&mut self, context: &mut Context, rechecked: bool) {
        self.run_task(Task::Switches, |it, budget| {
            it.traders.fire_switches(context, &it.shared, budget);
            it.exchange().serve_alarms(context, budget);
        });
        self.run_task(Task::Bankruptcies, |it, budget| {
            it.sweep_bankrupt(context, budget);
            it.share_losses(context, budget);
        });
        self.pause_if_unfinished(context);
        if self.shared.pause.is_none() {
            self.work_while_running(context, rechecked);
        } else if self.is_sweeping() {
            self.seize_queued(context);
        }
    }

    /// Follows up on what the commands have changed.
    fn tidy_up(&mut self, context: &mut Context) {
        self.run_task(Task::Cancels, |it, budget| {
            // Neither can starve the other.
            let half = budget.left().div_ceil(2) as u32;
            budget.lend(half, |half| it.exchange().move_trailing_stops(context, half));
            it.exchange().remove_void_orders(context, budget);
            it.exchange().move_trailing_stops(context, budget);
        });
        self.review_touched(context);
        self.custody().drop_lost_proceeds();
        self.custody().close_empty_accounts();
        self.custody().reckon();
    }
}

impl Venue {
    /// Moves to the block's stamp and bounds, and returns how long it is since the last block.
    fn advance(&mut self, context: &mut Context) -> Span {
        if self.shared.now == Stamp(0) {
            self.shared.now = context.block.stamp;
            self.treasury.settlement = Settlement::starting(self.shared.now);
        }
        let elapsed = context.block.stamp.since(self.shared.now);
        self.shared.now = context.block.stamp;
        self.allowance.begin_block(context.allowance);
        if context.restored {
            self.skip_lost_ids();
        }
        if context.peers.len() > self.shared.links.ledgers().count() {
            self.shared.links.grow(context.peers.len());
            self.grow_links();
        }
        self.begin_statements(context);
        self.treasury.shortfalls.await_statements(&context.abandoned);
        self.shared.links.advance(
            context,
            elapsed,
            self.shared.is_closed(),
            &self.reporting.clocks,
        );
        self.shared.forget_prices_after_outage(elapsed);
        self.reporting.follow_term(&context.block, context.downtime);
        if context.downtime != Downtime::Measured {
            self.traders.run_out_switches(&self.shared, context.downtime);
        }
        if self.was_stopped(context, elapsed) {
            self.treasury.settlement.skip(elapsed);
        }
        elapsed
    }

    /// Gives the other parts an entry for each link that is new.
    fn grow_links(&mut self) {
        let links = self.shared.links.ledgers().count();
        self.traders.queues.ageing.grow(links);
        self.treasury.repairs.grow(links);
    }

    /// The same for each market and asset.
    pub(crate) fn grow(&mut self) {
        let listings = &self.shared.listings;
        self.traders.totals.funding_dust.resize(listings.markets.len(), 0);
        self.books.markets.resize_with(listings.markets.len(), Book::default);
        self.treasury.assets.resize_with(listings.assets.len(), AssetTotals::default);
    }

    /// What calls for another look at the accounts when it changes.
    fn conditions(&self) -> impl PartialEq + use<> {
        let Permits { settle, close_by_force, .. } = *self.shared.permits();
        (self.shared.listings.epoch, settle, close_by_force, self.shared.pause)
    }

    /// Whether nobody could trade in the time since the last block, which then costs no funding.
    fn was_stopped(&self, context: &Context, elapsed: Span) -> bool {
        context.closed || self.shared.links.is_jump(elapsed)
    }

    /// The background work that a pause holds up.
    fn work_while_running(&mut self, context: &mut Context, rechecked: bool) {
        self.work_off_trouble(context);
        let Permits { rely_on_links, .. } = *self.shared.permits();
        if rechecked && rely_on_links {
            self.run_task(Task::Unwinding, |it, budget| it.exchange().unwind_fund(context, budget));
        }
        self.run_task(Task::Delisting, |it, budget| {
            it.exchange().empty_delisted_markets(context, budget)
        });
        if rely_on_links {
            self.run_task(Task::Repayment, |it, budget| it.custody().repay(context, budget));
        }
        self.run_task(Task::Collection, |it, budget| it.custody().collect_debts(context, budget));
        if rely_on_links {
            self.run_task(Task::Calls, |it, budget| it.custody().continue_calls(context, budget));
        }
        if rely_on_links {
            self.custody().reckon();
            self.run_task(Task::Triggers, |it, budget| {
                it.exchange().fire_triggers(context, budget)
            });
        }
    }

    /// The reports among `commands` have run already, with the outcomes `reported`. An operators' command
    /// may change what orders are judged by, so it runs between those before it and those after.
    fn run_commands(
        &mut self,
        context: &mut Context,
        commands: &[&Command],
        reported: Vec<Outcome>,
    ) -> Vec<Outcome> {
        let (mut reported, mut start) = (reported.into_iter(), 0);
        let mut all =
            Vec::from_iter(commands.iter().map(|it| Pending::new(&it.signer, &it.action)));
        for (place, command) in commands.iter().enumerate() {
            if command.action.is_report() {
                all[place].outcome = reported.next();
            } else if let Some(operation) = command.action.operation() {
                self.run_in_rounds(context, &mut all[start..place]);
                let is_current = self.require_current(context, command);
                all[place].outcome =
                    Some(is_current.and_then(|()| self.operate(context, operation)));
                self.debug_assert_derived();
                start = place + 1;
            }
        }
        self.run_in_rounds(context, &mut all[start..]);
        let outcomes =
            all.into_iter().zip(commands).map(|(Pending { outcome, steps, .. }, command)| {
                if steps > 1 {
                    context.work.matching_by.push((command.signer, command.request, steps));
                }
                outcome.expect("every command has run")
            });
        outcomes.collect()
    }

    /// Runs a trader's command that is not a trade.
    pub(crate) fn act(&mut self, context: &mut Context, signer: &Key, action: &Action) -> Outcome {
        match action {
            &Action::Release { lien, amount } => self.custody().release(
                context,
                signer,
                Release { lien, amount: amount.into(), seize_max: None },
            ),
            &Action::ReleaseWithLimits { lien, amount, seize_max, .. } => self.custody().release(
                context,
                signer,
                Release { lien, amount: amount.into(), seize_max },
            ),
            &Action::PayDebt { lien, value } => {
                self.custody().pay_debt(context, signer, lien, value)
            }
            Action::Payout { asset, value, cut_max } => {
                self.custody().pay_out(context, signer, *asset, *value, *cut_max)
            }
            Action::DeadMansSwitch { account, after } => {
                let id = self.traders.authorise(&self.shared, signer, account.as_ref())?;
                self.traders.set_switch(context, &self.shared, id, *after)
            }
            Action::ApproveAgent { agent, life } => {
                self.traders.approve_agent(context, &self.shared, signer, *agent, *life)
            }
            Action::ActFor { account, action } => {
                signer.require_parent_of(account)?;
                self.act(context, account, action)
            }
            &Action::TransferCash { from, to, value } => {
                signer.require_owner_of_both(&from, &to)?;
                self.custody().transfer_cash(context, from, to, value)
            }
            Action::Prefer { account, preference } => {
                self.custody().prefer(context, signer, account.as_ref(), *preference)
            }
            Action::Trade { .. }
            | Action::Report { .. }
            | Action::TimedReport { .. }
            | Action::Revoke { .. }
            | Action::Operate { .. }
            | Action::Propose { .. } => unreachable!("each has its own place in a block"),
            Action::Mint { .. }
            | Action::Transfer { .. }
            | Action::Lock { .. }
            | Action::TopUp { .. }
            | Action::Extend { .. }
            | Action::ApproveKeeper { .. }
            | Action::Keep { .. }
            | Action::FundSubAccount { .. }
            | Action::MoveCollateral { .. }
            | Action::Attest { .. }
            | Action::Redeem { .. }
            | Action::Endorse { .. }
            | Action::Cover { .. }
            | Action::FundPool { .. } => Err(Refusal::WrongLedger),
        }
    }
}
