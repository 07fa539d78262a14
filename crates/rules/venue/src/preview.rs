//! Previews. The action really runs and is then undone, so it cannot differ from the real thing.

use ledger::{Context, Rules};
use wire::Action::{self, PayDebt, Payout, Release, ReleaseWithLimits, Trade};
use wire::{Key, Preview, Refusal};

use crate::{PREVIEW_LISTED_MAX, PREVIEW_STEPS_MAX, Venue};

impl Venue {
    pub(crate) fn preview(
        &mut self,
        mut context: Context,
        key: &Key,
        action: &Action,
    ) -> Result<Preview, Refusal> {
        Refusal::unless(
            matches!(
                action,
                Trade { .. }
                    | Release { .. }
                    | ReleaseWithLimits { .. }
                    | Payout { .. }
                    | PayDebt { .. }
            ) && *key != Key::FUND,
            "only a trader's orders, releases, payments and payouts can be previewed",
        )?;
        action.check_size()?;
        let shown = if let Trade { account: Some(owner), .. } = action { owner } else { key };
        let large =
            self.accounts.find(shown).filter(|id| self.has_more_than(*id, PREVIEW_LISTED_MAX));
        let view = |venue: &Self| match large {
            Some(id) => venue.account_summary(id),
            None => venue.account_view(shown),
        };
        table::trial(self, Self::tables, |venue| {
            let before = view(venue);
            // Whatever this limit cuts short has taken more steps than it, and so is refused.
            venue.allowance.limit_matching(PREVIEW_STEPS_MAX);
            let outcome = venue.act(&mut context, key, action);
            let steps = venue.allowance.matching_steps() as usize;
            Refusal::unless_within("steps in a preview", steps, PREVIEW_STEPS_MAX as usize)?;
            venue.reckon();
            Ok(Preview {
                before,
                after: view(venue),
                done: outcome.clone().ok(),
                refusal: outcome.err(),
            })
        })
    }
}
