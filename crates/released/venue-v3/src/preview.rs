//! Previews. The action really runs and is then undone, so it cannot differ from the real thing.

use std::collections::BTreeMap;

use ledger::{Context, Reading, Rules};
use wire::Action::{self, PayDebt, Payout, Release, ReleaseWithLimits, Trade};
use wire::{Event, Key, OrderRef, Outcome, Preview, Refusal, View};

use crate::state::account::AccountId;
use crate::{PREVIEW_STEPS_MAX, Venue};

/// The account that a preview of `key`'s action shows.
pub(crate) fn shown<'a>(key: &'a Key, action: &'a Action) -> &'a Key {
    if let Trade { account: Some(owner), .. } = action { owner } else { key }
}

fn view(before: wire::Account, after: wire::Account, outcome: Outcome) -> View {
    let (done, refusal) = (outcome.clone().ok(), outcome.err());
    View::Preview(Box::new(Preview { before, after, done, refusal }))
}

impl Venue {
    pub(crate) fn preview(
        &mut self,
        context: Context,
        key: &Key,
        action: &Action,
    ) -> Result<View, Refusal> {
        let shown = shown(key, action);
        let (outcome, after) =
            self.try_out(context, key, action, |venue, _| venue.account_view(shown))?;
        Ok(view(self.account_view(shown), after, outcome))
    }

    /// The same for the large account `id`. Its orders are read slowly as they were before the action,
    /// and those that the action changed are then replaced.
    pub(crate) fn read_large_preview(
        &mut self,
        context: Context,
        id: AccountId,
        key: &Key,
        action: &Action,
    ) -> Result<Reading<Self>, Refusal> {
        let (outcome, (after, changed)) = self.try_out(context, key, action, |venue, events| {
            let changed = events.iter().filter_map(|event| {
                let Event::Order { order, .. } = event else { return None };
                let slot = venue.orders.find(id, OrderRef::Id(order.id));
                Some((order.id, slot.map(|slot| venue.orders[slot])))
            });
            let changed = BTreeMap::from_iter(changed);
            (venue.account_with_orders(id), changed)
        })?;
        let before = self.account_with_orders(id);
        Ok(self.read_orders_of(id, move |mut orders| {
            let before = before(&orders);
            orders.retain(|order| !changed.contains_key(&order.id));
            orders.extend(changed.into_values().flatten());
            orders.sort_by_key(|order| (order.terms.market, order.arrival));
            view(before, after(&orders), outcome)
        }))
    }

    /// Runs an action, lets `look` see the state and the events that it leaves, and undoes it.
    fn try_out<T>(
        &mut self,
        mut context: Context,
        key: &Key,
        action: &Action,
        look: impl FnOnce(&mut Self, &[Event]) -> T,
    ) -> Result<(Outcome, T), Refusal> {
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
        table::trial(self, Self::tables, |venue| {
            // Whatever this limit cuts short has taken more steps than it, and so is refused.
            venue.allowance.limit_matching(PREVIEW_STEPS_MAX);
            let outcome = venue.act(&mut context, key, action);
            let steps = venue.allowance.matching_steps() as usize;
            Refusal::unless_within("steps in a preview", steps, PREVIEW_STEPS_MAX as usize)?;
            venue.reckon();
            Ok((outcome, look(venue, &context.events)))
        })
    }
}
