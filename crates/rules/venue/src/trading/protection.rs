//! Market maker protection. The fill that takes a group to its limit is its last, in any market.
//!
//! Markets that match side by side each get an equal share of what is left under the limit, as they do
//! of spare margin. A fill that reaches its market's share is contested, and so is counted alone.

use ledger::Context;
use wire::{Event, GroupId, MarketId, OrderChange, Protection, Refusal, Span, Stamp, Usd};

use super::admission::{Admission, Answer};
use super::fills::Deal;
use super::groups::NOTHING_CANCELLED;
use super::matcher::{Company, Matcher};
use crate::SWITCH_DELAY_MAX;
use crate::scopes::AccountMut;
use crate::state::account::AccountId;
use crate::state::order_options::Tally;

/// The fills of protected groups in a pass, and whether each group has tripped.
pub(super) type Tallies = std::collections::BTreeMap<(MarketId, AccountId, GroupId), (Tally, bool)>;

fn check_protection(
    &Protection { window, gross_max, net_max, freeze }: &Protection,
) -> Result<(), Refusal> {
    Refusal::unless(
        [window, freeze.unwrap_or(window)]
            .iter()
            .all(|it| (Span(1)..=SWITCH_DELAY_MAX).contains(it)),
        "a protection's window and freeze must be positive and at most 366 days",
    )?;
    Refusal::unless(
        gross_max.min(net_max.unwrap_or(gross_max)) > Usd::ZERO,
        "a protection's limits must be positive",
    )
}

impl Admission<'_, '_> {
    pub(super) fn protect_group(
        &mut self,
        group: GroupId,
        protection: Option<Protection>,
    ) -> Answer {
        protection.as_ref().map_or(Ok(()), check_protection)?;
        self.use_group(group, protection.is_some())?;
        self.owner.protect_group(self.context, group, protection);
        Ok(NOTHING_CANCELLED)
    }
}

impl Matcher<'_> {
    /// Whether a fill in this market and pass has tripped the group's protection.
    #[inline]
    pub(super) fn has_tripped(&self, id: AccountId, group: Option<GroupId>) -> bool {
        group.is_some_and(|group| {
            self.sheet.tallies.get(&(self.id(), id, group)).is_some_and(|(_, tripped)| *tripped)
        })
    }

    /// Refuses an order whose group has tripped since it was admitted.
    #[inline]
    pub(super) fn require_unfrozen(
        &self,
        id: AccountId,
        group: Option<GroupId>,
    ) -> Result<(), Refusal> {
        let Some(group) = group else { return Ok(()) };
        let kept = self.traders.accounts[id].group(group);
        if kept.is_some_and(|it| self.shared.now < it.frozen_until)
            || self.has_tripped(id, Some(group))
        {
            return Err(Refusal::GroupFrozen { group });
        }
        Ok(())
    }

    /// Refuses a taker whose group has tripped, and returns whether another market could yet trip it.
    #[inline]
    pub(super) fn check_takers_group(&self, deal: &Deal) -> Result<bool, Refusal> {
        let mut groups = self.traders.accounts[deal.taker.id].groups().iter();
        if let Some((order, _)) = deal.taker.order
            && let Some(group) = groups.find(|it| it.protection.is_some() && it.contains(order))
        {
            self.require_unfrozen(deal.taker.id, Some(group.id))?;
            return Ok(!self.is_alone());
        }
        Ok(false)
    }

    /// If the maker's group is protected: its limits, its tally as the pass began, and this market's with `deal`.
    fn tally_with(&self, deal: &Deal, group: GroupId) -> Option<(Protection, Tally, Tally)> {
        let kept = self.traders.accounts[deal.maker.id].group(group)?;
        let limits = kept.protection?;
        let fill = Tally { gross: deal.notional, net: deal.cost(deal.side.opposite()) };
        let earlier = self.sheet.tallies.get(&(deal.market, deal.maker.id, group));
        Some((limits, kept.tally(self.shared.now), earlier.map_or(fill, |it| it.0.plus(fill))))
    }

    /// Whether `deal` could trip its maker's group together with other markets' fills.
    pub(super) fn may_trip_with_others(&self, deal: &Deal, group: GroupId) -> bool {
        let Company::Shared { markets, .. } = self.company else { return false };
        let count = markets.min(self.traders.accounts[deal.maker.id].quote_count()) as i128;
        count > 1
            && self.tally_with(deal, group).is_some_and(|(limits, before, here)| {
                let gross = before.gross + Usd(here.gross.0 * count);
                Tally { gross, net: Usd(before.net.0.abs() + here.net.0.abs() * count) }
                    .reaches(&limits)
            })
    }

    /// Adds `deal` to the tally of its maker's group, and returns whether that trips the group.
    pub(super) fn tally_fill(&mut self, deal: &Deal, group: GroupId) -> bool {
        let Some((limits, before, here)) = self.tally_with(deal, group) else { return false };
        let trips = before.plus(here).reaches(&limits);
        self.sheet.tallies.insert((deal.market, deal.maker.id, group), (here, trips));
        trips
    }

    pub(super) fn count_fill(&mut self, deal: &Deal, group: GroupId) {
        if self.tally_fill(deal, group) {
            let (account, change) =
                (self.traders.accounts[deal.maker.id].key, OrderChange::Protection);
            self.sheet.events.push(Event::GroupCancelled { account, group, change });
        }
    }
}

impl AccountMut<'_> {
    /// Also ends any freeze, and begins the count afresh.
    pub(super) fn protect_group(
        &mut self,
        context: &mut Context,
        group: GroupId,
        protection: Option<Protection>,
    ) {
        let kept = self.options().group_mut(group);
        (kept.protection, kept.window, kept.frozen_until) =
            (protection, Default::default(), Stamp(0));
        self.drop_unused_options();
        context.emit(Event::GroupProtected { account: self.account.key, group, protection });
    }

    /// Takes over what one market has counted.
    pub(super) fn add_to_tally(&mut self, group: GroupId, fills: Tally, has_tripped: bool) {
        let now = self.shared.now;
        let group = self.options().group_mut(group);
        let limits = group.protection.expect("only a protected group's fills are counted");
        let end = if now < group.window.0 { group.window.0 } else { now.after(limits.window) };
        group.window = (end, group.tally(now).plus(fills));
        if has_tripped {
            group.window = Default::default();
            group.frozen_until = limits.freeze.map_or(Stamp(u64::MAX), |freeze| now.after(freeze));
            group.cancel(OrderChange::Protection);
            self.note(|queues, id| queues.voiding.add(id));
        }
    }
}
