//! An owner's choices: leverage in each market, the level of a margin call, and what is seized first.
//!
//! None of them can weaken the venue. A chosen initial margin is never below the market's, and counts as
//! margin that is reserved, so breaches, lapses and liquidations do not see it.

use ledger::Context;
use wire::{
    Done, Event, Key, MARGIN_CALL_LEVEL_MAX, MarketId, Outcome, Preference, Rate, Refusal, Usd,
};

use crate::parts::Treasury;
use crate::scopes::{AccountMut, Custody};
use crate::state::stake::Exposure;
use crate::state::stake::Quote;
use crate::trading::agents::no_account;
use crate::trading::deposits::check_deposit;

impl Custody<'_> {
    pub(crate) fn prefer(
        &mut self,
        context: &mut Context,
        signer: &Key,
        account: Option<&Key>,
        preference: Preference,
    ) -> Outcome {
        if account.is_some_and(|owner| !signer.owns(owner)) && !preference.is_for_agents() {
            return Err(Refusal::NotAllowed);
        }
        let id = self.traders.authorise(self.shared, signer, account)?.ok_or_else(no_account)?;
        let mut owner = self.traders.account_mut(self.shared, id);
        match preference {
            Preference::InitialMargin { market, rate } => {
                owner.check_initial_margin(self.treasury, market, rate)?
            }
            Preference::MarginCall { level } => Refusal::unless(
                level.is_none_or(|level| Rate::ONE < level && level <= MARGIN_CALL_LEVEL_MAX),
                "a margin call's level must be above 1 and at most 100 times maintenance margin",
            )?,
            Preference::SeizeFirst { asset } => {
                asset.map(|asset| self.shared.listings.asset(asset)).transpose()?;
            }
        }
        owner.change(|owner| owner.choose(context, preference));
        Ok(Done::Accepted)
    }
}

impl AccountMut<'_> {
    /// Refuses a rate that is out of range, or that asks for more margin than the account has.
    fn check_initial_margin(
        &mut self,
        treasury: &Treasury,
        market: MarketId,
        rate: Option<Rate>,
    ) -> Result<(), Refusal> {
        let listings = &self.shared.listings;
        let least = listings.market(market)?.terms.initial_margin;
        let Some(rate) = rate else { return Ok(()) };
        if !(least..=Rate::ONE).contains(&rate) {
            let rule = format!("initial margin in this market must be from {least} to 1");
            return Err(Refusal::invalid(rule));
        }
        let chosen = self.account.preferences();
        if chosen.initial_margin(market).is_none() {
            let count = chosen.initial_margins.len() + 1;
            check_deposit(count, self.current_standing().accepted_solvency())?;
        }
        let quote = self.account.quote(market).with_chosen_margin(Some(rate));
        let reserved =
            |it: Quote| it.reserved(self.account.net(it.market).size, &listings[it.market]);
        let extra = reserved(quote) - reserved(self.account.quote(quote.market));
        if extra <= Usd::ZERO {
            return Ok(());
        }
        let staged = self.staged();
        let now = staged.account.exposure(listings);
        let then = Exposure { reserved: now.reserved + extra, ..now };
        staged.check_initial_margin(treasury, staged.account.cash, &then)
    }

    fn choose(&mut self, context: &mut Context, preference: Preference) {
        if matches!(preference, Preference::MarginCall { .. }) {
            self.forget_margin_call();
        }
        self.account.prefer(preference, &self.shared.listings);
        context.emit(Event::Preferred { account: self.account.key, preference });
    }

    /// Restores the markets' own, but in the first few that are `kept`.
    pub(crate) fn reset_initial_margins(&mut self, context: &mut Context, kept: usize) {
        while let Some([.., last]) = self.account.preferences().initial_margins.get(kept..) {
            self.choose(context, Preference::InitialMargin { market: last.market, rate: None });
        }
    }

    /// For an account that is about to be closed.
    pub(crate) fn reset_preferences(&mut self, context: &mut Context) {
        self.account
            .preferences()
            .clone()
            .choices()
            .for_each(|it| self.choose(context, it.reset()));
    }
}
