//! The venue's state, and the order of a block.

use crate::Context;
use crate::Message;
use borsh::{BorshDeserialize, BorshSerialize};
use wire::v1::Event;
use wire::{
    Action, CashReason, Command, Deployment, Done, Key, LedgerId, Outcome, Refusal, Span, Stamp,
    Usd, VenueTerms,
};

use crate::account::{AccountId, Accounts};
use crate::collateral::claims::Claims;
use crate::collateral::stages::Sweeps;
use crate::links::Links;
use crate::listings::Listings;
use crate::loss::fund::Fund;
use crate::loss::review::Trouble;
use crate::loss::watch::Watch;
use crate::oracle::Feed;
use crate::settlement::Settlement;
use crate::trading::orders::Orders;
use crate::trading::timers::Timers;

/// The venue's whole state. A clone is a cheap freeze.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Venue {
    /// The stamp of the block being executed, or of the last.
    pub now: Stamp,
    pub terms: VenueTerms,
    pub links: Links,
    pub listings: Listings,
    pub prices_moved: Stamp,
    pub accounts: Accounts,
    pub claims: Claims,
    pub sweeps: Sweeps,
    pub orders: Orders,
    pub timers: Timers,
    pub trouble: Trouble,
    pub fund: Fund,
    pub settlement: Settlement,
    pub counts: Counts,
    #[borsh(skip)]
    pub watch: Watch,
    /// Accounts to review before the block ends.
    #[borsh(skip)]
    pub touched: Vec<AccountId>,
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

impl Venue {
    pub fn found(deployment: &Deployment) -> Self {
        let collateral_ledgers = deployment.ledgers.len() - 1;
        Self {
            now: Stamp(0),
            terms: deployment.venue.clone(),
            links: Links::new(deployment.protocol, collateral_ledgers),
            listings: Listings::new(&deployment.markets, &deployment.assets),
            prices_moved: Stamp(0),
            accounts: Accounts::with_fund(),
            claims: Claims::default(),
            sweeps: Sweeps::new(collateral_ledgers),
            orders: Orders::default(),
            timers: Timers::default(),
            trouble: Trouble::default(),
            fund: Fund::default(),
            settlement: Settlement::default(),
            counts: Counts::default(),
            watch: Watch::default(),
            touched: vec![],
        }
    }

    pub fn execute(
        &mut self,
        context: &mut Context,
        inbox: &[(LedgerId, Message)],
        commands: &[&Command],
    ) -> Vec<Outcome> {
        let (epoch, was_in_grace) = (self.listings.epoch, self.links.in_grace());
        let elapsed = self.advance(context);

        // Prices first, wherever the reports stand in the block.
        let reported: Vec<_> = (commands.iter())
            .filter(|command| is_report(command))
            .map(|command| self.act(context, &command.signer, &command.action))
            .collect();
        self.update_prices(context);
        self.settle(context);
        let changed = self.listings.epoch != epoch || self.links.in_grace() != was_in_grace;
        let rechecked = self.recheck(changed);
        self.survey(elapsed);

        // Then top-ups, before anyone is found in breach.
        inbox.iter().for_each(|(source, message)| self.receive(context, *source, message));
        self.sweep_stages(context);
        self.revisit_watched();
        self.review_touched(context);
        self.reckon();

        // Then losses, before any order can fill.
        self.fire_switches(context);
        self.work_off_trouble(context);
        if rechecked {
            self.unwind_fund(context);
        }
        self.collect_debts(context, elapsed);
        self.reckon();
        self.fire_triggers(context);

        let mut reported = reported.into_iter();
        let outcomes = (commands.iter())
            .map(|command| match is_report(command) {
                true => reported.next().expect("an outcome for each report"),
                false => {
                    self.require_current(command)?;
                    self.act(context, &command.signer, &command.action)
                }
            })
            .collect();
        self.review_touched(context);
        self.reckon();
        outcomes
    }
}

fn is_report(command: &Command) -> bool {
    matches!(command.action, Action::Report { .. })
}

impl Venue {
    /// Moves to the block's stamp and bounds, and returns how long it is since the last block.
    fn advance(&mut self, context: &Context) -> Span {
        if self.now == Stamp(0) {
            self.now = context.block.stamp;
            self.settlement = Settlement::starting(self.now);
        }
        let elapsed = context.block.stamp.since(self.now);
        self.now = context.block.stamp;
        if context.restored {
            self.skip_lost_ids();
        }
        self.links.advance(&context.peers, elapsed);
        if self.links.is_jump(elapsed) {
            self.listings.feeds().for_each(Feed::forget);
            self.settlement.skip(elapsed);
        }
        elapsed
    }

    /// Other ledgers and traders may know ids that a backup does not, and the result of a forgotten
    /// seizure must never settle a new one. Fewer than one a microsecond were ever handed out.
    fn skip_lost_ids(&mut self) {
        let Counts { last_seizure, last_payout, .. } = &mut self.counts;
        for last in [last_seizure, last_payout, &mut self.orders.count] {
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
            Action::Release { lien, amount } => {
                let amount = self.release(context, signer, *lien, *amount)?;
                Ok(Done::Dropped { lien: *lien, amount })
            }
            Action::Payout { asset, value, cut_max } => {
                self.pay_out(context, signer, *asset, *value, *cut_max)
            }
            Action::DeadMansSwitch { account, after } => {
                let id = self.authorise(signer, account.as_ref())?;
                self.set_switch(id, *after)
            }
            Action::ApproveAgent { agent, life } => self.approve_agent(signer, *agent, *life),
            Action::Report { markets, assets } => self.report(signer, markets, assets),
            Action::Operate { operation } => self.operate(context, operation),
            _ => Err(Refusal::WrongLedger),
        }
    }

    /// Changes an account's cash other than by a fill. The caller touches the account.
    pub(crate) fn move_cash(
        &mut self,
        context: &mut Context,
        id: AccountId,
        change: Usd,
        reason: CashReason,
    ) {
        let account = &mut self.accounts[id];
        account.cash += change;
        context.emit(Event::Cash { account: account.key, reason, change, cash: account.cash });
    }
}
