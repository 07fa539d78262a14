//! The venue's state, and the order of a block.

use std::{io, thread};

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::{Context, Listed, Rules};
use wire::{
    Action, Change, Command, Deployment, Done, Downtime, Event, Key, LedgerId, Message, Outcome,
    Pause, Query, Refusal, Span, Stamp, VenueTerms, Version, View,
};

use crate::budget::{Allowance, Task};
use crate::collateral::calls::Calls;
use crate::collateral::release::Release;
use crate::collateral::stages::Ageing;
use crate::collateral::statement::Repairs;
use crate::loss::fund::Fund;
use crate::loss::review::Trouble;
use crate::loss::sweep::Sweep;
use crate::loss::watch::Watch;
use crate::loss::write_down::WriteDowns;
use crate::settlement::Settlement;
use crate::state::account::{AccountId, Accounts};
use crate::state::claims::Claims;
use crate::state::links::Links;
use crate::state::listings::Listings;
use crate::state::orders::Orders;
use crate::state::reporting::Reporting;
use crate::trading::Timers;

/// The most room that is kept for the next block's events, which is about 10 MB.
const EVENTS_KEPT_MAX: usize = 1 << 16;

/// The venue's whole state. All but its tables is cheap to clone.
#[derive(Clone, BorshSerialize)]
pub struct Venue {
    /// The stamp of the block being executed, or of the last.
    pub now: Stamp,
    /// The version of the block being executed. Between blocks it may be too new, after a load.
    #[borsh(skip)]
    pub version: Version,
    pub terms: VenueTerms,
    pub links: Links,
    pub listings: Listings,
    pub reporting: Reporting,
    pub accounts: Accounts,
    pub claims: Claims,
    pub repairs: Repairs,
    pub ageing: Ageing,
    pub orders: Orders,
    pub timers: Timers,
    pub trouble: Trouble,
    pub sweep: Sweep,
    pub write_downs: WriteDowns,
    pub pause: Option<Pause>,
    pub fund: Fund,
    pub settlement: Settlement,
    pub calls: Calls,
    pub counts: Counts,
    pub allowance: Allowance,
    #[borsh(skip)]
    pub watch: Watch,
    /// Accounts to review before the block ends.
    #[borsh(skip)]
    pub touched: Vec<AccountId>,
    /// Room for a block's events, which stays in the cache. They are then copied to a list of just
    /// their size, since feeds keep it.
    #[borsh(skip)]
    pub events: Vec<Event>,
}

impl BorshDeserialize for Venue {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        fn read<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<T> {
            T::deserialize_reader(reader)
        }
        let (now, terms, links, listings, reporting) = read(reader)?;
        let accounts: Accounts = read(reader)?;
        Ok(Self {
            now,
            terms,
            links,
            listings,
            reporting,
            claims: Claims::read(reader, accounts.len())?,
            accounts,
            repairs: read(reader)?,
            ageing: read(reader)?,
            orders: read(reader)?,
            timers: read(reader)?,
            trouble: read(reader)?,
            sweep: read(reader)?,
            write_downs: read(reader)?,
            pause: read(reader)?,
            fund: read(reader)?,
            settlement: read(reader)?,
            calls: read(reader)?,
            counts: read(reader)?,
            allowance: read(reader)?,
            version: Version::default(),
            watch: Watch::default(),
            touched: vec![],
            events: vec![],
        })
    }
}

/// `positions` are those open now. The rest count from founding.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Counts {
    pub positions: u64,
    pub breaches: u64,
    pub seizures: u64,
    pub late_seizures: u64,
    /// The ids last given out, which a restore from a backup moves on.
    pub last_seizure: u64,
    pub last_payout: u64,
}

impl Rules for Venue {
    const AWAITS_PROOFS: bool = true;

    fn found(deployment: &Deployment, _: LedgerId) -> Self {
        let collateral_ledgers = deployment.founders() - 1;
        Self {
            now: Stamp(0),
            version: Version::V2,
            terms: deployment.venue.clone(),
            links: Links::new(deployment.protocol, collateral_ledgers),
            listings: Listings::new(&deployment.markets, &deployment.assets),
            reporting: Reporting::default(),
            accounts: Accounts::with_fund(),
            claims: Claims::default(),
            repairs: Repairs::new(collateral_ledgers),
            ageing: Ageing::new(collateral_ledgers),
            orders: Orders::default(),
            timers: Timers::default(),
            trouble: Trouble::default(),
            sweep: Sweep::default(),
            write_downs: WriteDowns::default(),
            pause: None,
            fund: Fund::default(),
            settlement: Settlement::default(),
            calls: Calls::default(),
            counts: Counts::default(),
            allowance: Allowance::default(),
            watch: Watch::default(),
            touched: vec![],
            events: vec![],
        }
    }

    fn execute(
        &mut self,
        context: &mut Context,
        inbox: &[(LedgerId, Message)],
        commands: &[&Command],
    ) -> Vec<Outcome> {
        self.events.append(&mut context.events);
        std::mem::swap(&mut self.events, &mut context.events);

        let before = self.conditions();
        let elapsed = self.advance(context);
        self.resume(context);

        // Prices first, wherever the reports stand in the block.
        let reported: Vec<_> = (commands.iter())
            .filter(|command| is_report(command))
            .map(|command| self.take_report(context, command))
            .collect();
        self.update_prices(context);
        self.set_default_caps(context);
        self.lower_minimums(context);
        self.refill_outflows(context, elapsed);
        self.settle(context);
        self.run_task(Task::Samples, |venue, budget| venue.take_samples(context, inbox, budget));
        self.accrue_funding(
            context,
            if self.was_stopped(context, elapsed) { Span(0) } else { elapsed },
        );
        let rechecked = self.recheck(before != self.conditions());
        self.run_task(Task::Breaches, Self::continue_round);
        self.survey(elapsed);

        // Then top-ups, before anyone is found in breach.
        inbox.iter().for_each(|(source, message)| self.receive(context, *source, message));
        self.run_task(Task::Stages, |venue, budget| venue.age_claims(context, budget));
        self.run_task(Task::Revisits, Self::revisit_watched);
        self.review_touched(context);
        self.reckon();

        // Then losses, before any order can fill.
        self.run_task(Task::Switches, |venue, budget| venue.fire_switches(context, budget));
        self.run_task(Task::Bankruptcies, |venue, budget| {
            venue.sweep_bankrupt(context, budget);
            venue.write_down(context, budget);
        });
        self.pause_if_unfinished(context);
        if self.pause.is_none() {
            self.work_while_running(context, rechecked);
        }

        self.run_home_releases(context, inbox, rechecked);
        let (mut outcomes, mut reported) =
            (Vec::with_capacity(commands.len()), reported.into_iter());
        outcomes.extend(commands.iter().map(|command| match is_report(command) {
            true => reported.next().expect("an outcome for each report"),
            false => {
                self.require_current(command)?;
                let before = self.allowance.matching_steps();
                let outcome = self.act(context, &command.signer, &command.action);
                if let steps @ 2.. = self.allowance.matching_steps() - before {
                    context.work.matching_by.push((command.signer, command.request, steps));
                }
                outcome
            }
        }));
        self.run_task(Task::Cancels, |venue, budget| venue.remove_void_orders(context, budget));
        self.review_touched(context);
        self.close_empty_accounts();
        self.reckon();
        self.allowance.end_block(&mut context.work);
        let events = context.events.split_off(0);
        self.events = std::mem::replace(&mut context.events, events);
        self.events.shrink_to(EVENTS_KEPT_MAX);
        outcomes
    }

    fn query(&self, _: Context, _: &Query) -> Result<View, Refusal> {
        Err(Refusal::unavailable("the venue is replaying its log for an upgrade"))
    }

    fn tables(&mut self) -> Vec<Listed<'_>> {
        let mut tables = Vec::from(self.accounts.tables());
        tables.extend(self.claims.tables());
        tables.extend(self.orders.tables());
        // These stay last, since there is one more for each ledger that is added.
        tables.extend(self.repairs.all_totals().map(|totals| totals.listed()));
        tables
    }

    fn reindex(&mut self) -> io::Result<()> {
        thread::scope(|scope| {
            let others = [
                scope.spawn(|| self.claims.reindex()),
                scope.spawn(|| self.orders.reindex()),
                scope.spawn(|| self.repairs.all_totals().try_for_each(|totals| totals.reindex())),
            ];
            self.accounts.reindex()?;
            self.listings.index_holders(&self.accounts)?;
            others.into_iter().try_for_each(|it| it.join().expect("indexing never panics"))
        })
    }

    fn counted_rows(&self) -> u32 {
        self.accounts.len()
    }

    fn has_work(&self) -> bool {
        let money_waits = match self.pause {
            Some(Pause::Restored) => false,
            Some(Pause::Sweep | Pause::WriteDown) => true,
            None => {
                let needs_links = self.has_triggers_due()
                    || self.write_downs.is_repaying()
                    || self.calls.is_running();
                self.has_trouble()
                    || self.market_to_empty().is_some()
                    || self.settlement.is_collecting()
                    || needs_links && !self.links.any_awaited()
            }
        };
        money_waits
            || self.has_home_releases_due()
            || self.ageing.is_behind()
            || self.timers.is_behind(self.now)
            || self.fund.survey.is_blind()
    }
}

fn is_report(command: &Command) -> bool {
    matches!(command.action, Action::Report { .. })
}

impl Venue {
    /// Moves to the block's stamp and bounds, and returns how long it is since the last block.
    fn advance(&mut self, context: &mut Context) -> Span {
        if self.now == Stamp(0) {
            self.now = context.block.stamp;
            self.settlement = Settlement::starting(self.now);
        }
        let elapsed = context.block.stamp.since(self.now);
        (self.now, self.version) = (context.block.stamp, context.version);
        self.allowance.begin_block(context.allowance);
        if context.upgraded_from.is_some() {
            self.fund.survey.restart();
        }
        if context.restored {
            self.skip_lost_ids();
        }
        if context.peers.len() > self.links.ledgers().count() {
            self.links.grow(context.peers.len());
            self.repairs.grow(context.peers.len());
            self.ageing.grow(context.peers.len());
        }
        self.repairs.begin(context);
        self.links.advance(context, elapsed, self.pause == Some(Pause::Restored));
        self.forget_prices_after_outage(elapsed);
        if elapsed > self.terms.price_age_max && self.version.has(Change::OldReports) {
            self.reporting.ages.came_back = self.now;
        }
        if context.downtime != Downtime::Measured {
            self.reporting.ages.lose_time(&self.terms.reporters, self.now);
            self.run_out_switches(context.downtime);
        }
        if self.was_stopped(context, elapsed) {
            self.settlement.skip(elapsed);
        }
        elapsed
    }

    /// What calls for another look at the accounts when it changes.
    fn conditions(&self) -> impl PartialEq + use<> {
        (self.listings.epoch, self.links.in_grace(), self.links.any_awaited(), self.pause)
    }

    /// Whether nobody could trade in the time since the last block, which then costs no funding.
    fn was_stopped(&self, context: &Context, elapsed: Span) -> bool {
        context.held || self.links.is_jump(elapsed)
    }

    /// The background work that a pause holds up.
    fn work_while_running(&mut self, context: &mut Context, rechecked: bool) {
        self.work_off_trouble(context);
        // The tasks that ask whether links are fresh would take an awaited one for lost.
        let links_known = !self.links.any_awaited();
        if rechecked && links_known {
            self.run_task(Task::Unwinding, |venue, budget| venue.unwind_fund(context, budget));
        }
        self.run_task(Task::Delisting, |venue, budget| {
            venue.empty_delisted_markets(context, budget)
        });
        if links_known {
            self.run_task(Task::Repayment, |venue, budget| venue.repay(context, budget));
        }
        self.run_task(Task::Collection, |venue, budget| venue.collect_debts(context, budget));
        if links_known {
            self.run_task(Task::Calls, |venue, budget| venue.continue_calls(context, budget));
            self.reckon();
            self.run_task(Task::Triggers, |venue, budget| venue.fire_triggers(context, budget));
        }
    }

    /// Other ledgers and traders may know ids that a backup does not, and the result of a forgotten
    /// seizure must never settle a new one. Fewer than one a microsecond were ever handed out.
    fn skip_lost_ids(&mut self) {
        let Counts { last_seizure, last_payout, .. } = &mut self.counts;
        for last in [last_seizure, last_payout, &mut self.orders.count, &mut self.orders.trades] {
            *last = self.now.0.max(*last);
        }
    }

    pub(crate) fn act(&mut self, context: &mut Context, signer: &Key, action: &Action) -> Outcome {
        match action {
            Action::Trade { account, instructions } => {
                let id = self.authorise(signer, account.as_ref())?;
                let results = instructions.iter().map(|it| self.instruct(context, id, it));
                Ok(Done::Traded { results: results.collect() })
            }
            &Action::Release { lien, amount } => {
                self.release(context, signer, Release { lien, amount, seize_max: None })
            }
            &Action::ReleaseWithLimits { lien, amount, seize_max, .. } => {
                self.release(context, signer, Release { lien, amount, seize_max })
            }
            &Action::PayDebt { lien, value } => self.pay_debt(context, signer, lien, value),
            Action::Payout { asset, value, cut_max } => {
                self.pay_out(context, signer, *asset, *value, *cut_max)
            }
            Action::DeadMansSwitch { account, after } => {
                let id = self.authorise(signer, account.as_ref())?;
                self.set_switch(context, id, *after)
            }
            Action::ApproveAgent { agent, life } => self.approve_agent(signer, *agent, *life),
            Action::Report { markets, assets } => self.report(signer, markets, assets),
            Action::Operate { operation } | Action::Propose { operation, .. } => {
                self.operate(context, operation)
            }
            Action::Mint { .. }
            | Action::Transfer { .. }
            | Action::Lock { .. }
            | Action::TopUp { .. }
            | Action::Extend { .. }
            | Action::ApproveKeeper { .. }
            | Action::Keep { .. }
            | Action::FundPool { .. } => Err(Refusal::WrongLedger),
            _ => Err(Refusal::NotAllowed),
        }
    }
}
