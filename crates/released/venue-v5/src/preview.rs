//! Previews. The action really runs and is then undone, so it cannot differ from the real thing.

use ledger::{Context, Reading, Rules};
use wire::Action::{self, PayDebt, Payout, Release, ReleaseWithLimits, Trade, TransferCash};
use wire::{Key, Outcome, Preview, Refusal, View};

use crate::state::account::AccountId;
use crate::trading::rounds::Pending;
use crate::{PREVIEW_STEPS_MAX, Venue};

fn view(before: wire::Account, after: wire::Account, outcome: Outcome) -> View {
    let (done, refusal) = (outcome.clone().ok(), outcome.err());
    View::Preview(Box::new(Preview { before, after, done, refusal }))
}

impl Venue {
    pub fn preview(
        &mut self,
        context: Context,
        key: &Key,
        action: &Action,
    ) -> Result<View, Refusal> {
        let shown = action.account(key);
        let (outcome, after) =
            self.try_out(context, key, action, |venue| venue.account_view(shown))?;
        Ok(view(self.account_view(shown), after, outcome))
    }

    /// The same for the large account `id`, whose views are made on another thread.
    pub fn read_large_preview(
        &mut self,
        context: Context,
        id: AccountId,
        key: &Key,
        action: &Action,
    ) -> Result<Reading<Self>, Refusal> {
        let (outcome, after) =
            self.try_out(context, key, action, |venue| venue.later_view_of(id))?;
        let before = self.later_view_of(id);
        Ok(Reading::later(move || Ok(view(before(), after(), outcome))))
    }

    /// Runs an action, lets `look` see the state that it leaves, and undoes it.
    fn try_out<T>(
        &mut self,
        mut context: Context,
        key: &Key,
        action: &Action,
        look: impl FnOnce(&mut Self) -> T,
    ) -> Result<(Outcome, T), Refusal> {
        Refusal::unless(
            matches!(
                action.inner(),
                Trade { .. }
                    | Release { .. }
                    | ReleaseWithLimits { .. }
                    | Payout { .. }
                    | PayDebt { .. }
                    | TransferCash { .. }
            ) && *key != Key::FUND,
            "only a trader's orders, releases, payments and payouts can be previewed",
        )?;
        action.check_size()?;
        table::trial(self, Self::tables, |venue| {
            // Whatever this limit cuts short has taken more steps than it, and so is refused.
            venue.allowance.limit_matching(PREVIEW_STEPS_MAX);
            let mut block = [Pending::new(key, action)];
            venue.run_in_rounds(&mut context, &mut block);
            let outcome = block[0].outcome.take().expect("it has run");
            let steps = venue.allowance.matching_steps() as usize;
            Refusal::unless_within("steps in a preview", steps, PREVIEW_STEPS_MAX as usize)?;
            venue.custody().reckon();
            Ok((outcome, look(venue)))
        })
    }
}
