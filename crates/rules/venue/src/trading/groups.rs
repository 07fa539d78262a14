//! Groups of an account's orders, which are cancelled together: on request, by their own dead-man's
//! switch, by their [`protection`](super::protection), or when an agent that used them is revoked.
//!
//! Cancelling a group takes constant time, and none of its orders can fill after that. But margin is
//! reserved by market and not by group, so each order keeps its reserve until it is removed.

use ledger::Context;
use wire::{
    Event, GroupId, INSTRUCTIONS_MAX, Instruction, InstructionResult, Key, NewOrder, OrderChange,
    OrderId, OrderRef, Refusal, Span,
};

use super::admission::{Admission, Answer, NotNow};
use super::deposits::check_deposit;
use super::requests::Requests;
use super::switches::check_delay;
use crate::budget::Budget;
use crate::scopes::AccountMut;
use crate::state::account::Account;
use crate::state::order_options::Group;
use crate::{AGENTS_MAX, GROUPS_MAX, MAKERS_ASSURED};

/// A group remembers this many agents, so that one whose approval has ended can still be revoked.
const GROUP_AGENTS_MAX: usize = 2 * AGENTS_MAX;

/// The result of an instruction that only changes a group's settings.
pub(super) const NOTHING_CANCELLED: InstructionResult = InstructionResult::Cancelled { orders: 0 };

impl Account {
    pub(super) fn groups(&self) -> &[Group] {
        self.options.as_ref().map_or(&[], |it| &it.groups)
    }

    pub(super) fn group(&self, id: GroupId) -> Option<&Group> {
        self.options.as_ref()?.group(id)
    }

    /// How many of a group's orders are void, and have yet to be removed or cancelled with it.
    fn void_members(&self, id: GroupId) -> u32 {
        let group = self.group(id).filter(|_| self.orders().len() > self.open_orders);
        let members = group.into_iter().flat_map(Group::open_members);
        members.filter_map(|id| self.why_void(self.orders().get(id)?)).count() as u32
    }
}

impl Admission<'_, '_> {
    pub(super) fn check_joining(
        &mut self,
        group: GroupId,
        order: &NewOrder,
    ) -> Result<(), Refusal> {
        Refusal::unless(
            !(order.reduce_only && order.trigger.is_some()),
            "a reduce-only stop or take-profit must outlive any group, so it cannot be in one",
        )?;
        self.use_group(group, true)?;
        match self.owner.account.group(group) {
            Some(it) if self.owner.shared.now < it.frozen_until => {
                Err(Refusal::GroupFrozen { group })
            }
            kept => self.owner.shared.check_switch(kept.and_then(|it| it.cancel_at), order),
        }
    }

    /// Must come before a group is added to or set. Its switch may be due, and behind many others.
    /// A new one that `is_kept` afterwards needs room and a deposit.
    pub(super) fn use_group(&mut self, group: GroupId, is_kept: bool) -> Result<(), Refusal> {
        self.owner.fire_group_switch_if_due(self.context, group);
        if !is_kept || self.owner.groups_in_use().any(|it| it.id == group) {
            return Ok(());
        }
        let count = self.owner.groups_in_use().count() + 1;
        Refusal::unless_within("groups", count, GROUPS_MAX)?;
        check_deposit(count, self.worth())
    }

    /// A `command` removes at once about as many orders as it could place, shared among its groups.
    pub(super) fn cancel_group(&mut self, group: GroupId, command: &[Instruction]) -> Answer {
        if self.in_flight.has_any_of(group) {
            return Err(NotNow::Waits);
        }
        let sharing = command.iter().filter(|it| matches!(it, Instruction::CancelGroup { .. }));
        let mut budget =
            Budget::new(MAKERS_ASSURED.max((INSTRUCTIONS_MAX / sharing.count()) as u32));
        let void = self.owner.account.void_members(group);
        let orders = self.owner.cancel_group(self.context, group, OrderChange::Cancelled) - void;
        if !self.owner.remove_members(self.context, &mut self.out.requests, group, &mut budget) {
            self.owner.note(|queues, id| queues.voiding.add(id));
        }
        self.count_removals(&budget);
        Ok(InstructionResult::Cancelled { orders })
    }

    pub(super) fn set_group_switch(&mut self, group: GroupId, after: Option<Span>) -> Answer {
        check_delay(after)?;
        self.use_group(group, after.is_some())?;
        self.owner.move_alarm(Some(group), after.map(|after| self.owner.shared.now.after(after)));
        Ok(NOTHING_CANCELLED)
    }
}

impl AccountMut<'_> {
    /// Leaves out those that are kept only because their switch has just run out.
    pub(super) fn groups_in_use(&self) -> impl Iterator<Item = &Group> {
        self.account.groups().iter().filter(|it| {
            it.has_members()
                || it.protection.is_some()
                || it.cancel_at.is_none_or(|at| self.shared.now < at)
        })
    }

    pub(super) fn join_group(&mut self, group: GroupId, order: OrderId, signer: &Key) {
        let is_agent = !signer.owns(&self.account.key);
        let joined = self.options().group_mut(group);
        joined.join(order);
        if is_agent && !joined.agents.contains(signer) {
            let mut agents = std::mem::take(&mut joined.agents);
            let is_approved = |key: &Key| self.account.agents.iter().any(|it| it.key == *key);
            if agents.len() >= GROUP_AGENTS_MAX
                && let Some(oldest) = agents.iter().position(|key| !is_approved(key))
            {
                agents.remove(oldest);
            }
            agents.push(*signer);
            self.options().group_mut(group).agents = agents;
        }
    }

    pub(super) fn cancel_groups_of(&mut self, context: &mut Context, agent: &Key) {
        let used = self.account.groups().iter().filter(|it| it.agents.contains(agent));
        for group in Vec::from_iter(used.map(|it| it.id)) {
            if self.cancel_group(context, group, OrderChange::Cancelled) > 0 {
                self.note(|queues, id| queues.voiding.add(id));
            }
        }
    }

    /// Returns how many orders that ended. The caller must have them removed.
    fn cancel_group(&mut self, context: &mut Context, group: GroupId, change: OrderChange) -> u32 {
        if !self.account.group(group).is_some_and(Group::has_open_orders) {
            return 0;
        }
        context.emit(Event::GroupCancelled { account: self.account.key, group, change });
        self.options().group_mut(group).cancel(change)
    }

    pub(super) fn fire_group_switch_if_due(&mut self, context: &mut Context, group: GroupId) {
        let cancel_at = self.account.group(group).and_then(|it| it.cancel_at);
        if let Some(at) = cancel_at.filter(|at| *at <= self.shared.now) {
            let until = self.shared.refuses_until(at);
            self.queue_alarm(Some(group), until.and(Some(at)), until);
            if self.cancel_group(context, group, OrderChange::DeadMansSwitch) > 0 {
                self.note(|queues, id| queues.voiding.add(id));
            }
        }
    }

    /// Ends the switches and protections of its groups, but for the first few that are `kept`.
    pub(super) fn reset_groups(&mut self, context: &mut Context, kept: usize) {
        let extra = self.groups_in_use().skip(kept).filter(|it| it.has_settings());
        for group in Vec::from_iter(extra.map(|it| it.id)) {
            self.move_alarm(Some(group), None);
            self.protect_group(context, group, None);
        }
    }

    /// Removes the orders of its cancelled groups, and returns whether the last of them is gone.
    pub(super) fn remove_cancelled_groups(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        budget: &mut Budget,
    ) -> bool {
        let groups = self.account.groups().iter();
        let cancelled = groups.filter(|it| it.first_cancelled().is_some()).map(|it| it.id);
        Vec::from_iter(cancelled)
            .into_iter()
            .all(|group| self.remove_members(context, requests, group, budget))
    }

    /// The same for one group.
    fn remove_members(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        group: GroupId,
        budget: &mut Budget,
    ) -> bool {
        while let Some((id, change)) = self.account.group(group).and_then(Group::first_cancelled) {
            if !budget.step() {
                return false;
            }
            let slot = self.account.orders().find(OrderRef::Id(id)).expect("it has each member");
            let void = self.account.why_void(&self.account.orders()[slot]);
            self.cancel_order(context, requests, slot, void.unwrap_or(change));
        }
        true
    }
}
