//! The reserve's roles and requests, from its logs. An AccessManager logs every change of either.

use std::collections::{BTreeMap, BTreeSet};

use alloy_sol_types::{SolCall, SolEventInterface};
use chain::abi::AccessManager::{AccessManagerEvents as Events, cancelCall};
use chain::abi::REQUEST_LIFE;
use chain::abi::Token::transferCall;
use chain::{Address, B256, Bytes, Call, Head, Node};
use serde::Serialize;
use wire::Amount;

use crate::{Result, Token, Vault};

/// Changes any rule, after [`NOTICE`](crate::NOTICE).
pub(crate) const ADMIN: u64 = 0;
/// Calls `transfer` on the vault's tokens, after a delay.
pub(crate) const PAYER: u64 = 1;
/// Cancels payers' requests.
pub(crate) const GUARDIAN: u64 = 2;
/// Removes a payer at once, and adds one after [`NOTICE`](crate::NOTICE).
pub(crate) const OPERATOR: u64 = 3;

#[derive(Clone, Default)]
pub struct Reserve {
    /// The block after the last that was read.
    next: u64,
    /// The delay of each member's calls, in seconds.
    pub(crate) members: BTreeMap<(u64, Address), u32>,
    pub(crate) admins: BTreeMap<u64, u64>,
    pub(crate) guardians: BTreeMap<u64, u64>,
    /// How long a role's new members wait, and from when that holds.
    pub(crate) grant_delays: BTreeMap<u64, (u32, u64)>,
    pub(crate) functions: BTreeMap<(Address, [u8; 4]), u64>,
    pub(crate) closed: BTreeSet<Address>,
    requests: BTreeMap<B256, Request>,
}

/// A call that the reserve will make, unless it is cancelled first.
#[derive(Clone, Debug, Serialize)]
pub struct Request {
    pub id: B256,
    pub caller: Address,
    pub target: Address,
    pub data: Bytes,
    /// In seconds since 1970.
    pub ready: u64,
}

impl Request {
    /// What it asks for, if it is exactly a refill of `float`.
    pub fn refill<'a>(&self, vault: &'a Vault, float: Address) -> Option<(&'a Token, Amount)> {
        let token = vault.tokens.iter().find(|it| it.address == self.target)?;
        let amount = token.amount_floor(transferCall::abi_decode(&self.data).ok()?.value);
        (self.caller == float && token.transfer(float, amount).data == self.data)
            .then_some((token, amount))
    }

    pub(crate) fn cancellation(&self, vault: &Vault) -> Call {
        let (caller, target, data) = (self.caller, self.target, self.data.clone());
        Call::new(vault.reserve, &cancelCall { caller, target, data })
    }
}

impl Reserve {
    /// As it was after the block `at`.
    pub fn read(vault: &Vault, node: &Node, at: &Head) -> Result<Self> {
        let mut reserve = Self::default();
        reserve.advance(vault, node, at).map(|()| reserve)
    }

    /// Reads on to `at`. What it has read so far must be final, or else it must not be kept.
    pub(crate) fn advance(&mut self, vault: &Vault, node: &Node, at: &Head) -> Result<()> {
        if self.next > at.number + 1 {
            *self = Self::default();
        }
        let logs = node.logs(vault.reserve, self.next.max(vault.start), at.number)?;
        let events = logs.iter().filter_map(|it| Events::decode_log(it).ok());
        events.for_each(|it| self.apply(it.data));
        self.requests.retain(|_, it| at.timestamp < it.ready + REQUEST_LIFE);
        self.next = at.number + 1;
        Ok(())
    }

    pub fn requests(&self) -> impl Iterator<Item = &Request> {
        self.requests.values()
    }

    fn apply(&mut self, event: Events) {
        match event {
            Events::OperationScheduled(it) => {
                let (id, caller, target, ready) = (it.id, it.caller, it.target, it.ready.to());
                self.requests.insert(id, Request { id, caller, target, data: it.data, ready });
            }
            Events::OperationExecuted(it) => _ = self.requests.remove(&it.id),
            Events::OperationCanceled(it) => _ = self.requests.remove(&it.id),
            Events::RoleGranted(it) => _ = self.members.insert((it.role, it.account), it.delay),
            Events::RoleRevoked(it) => _ = self.members.remove(&(it.role, it.account)),
            Events::RoleAdminChanged(it) => _ = self.admins.insert(it.role, it.admin),
            Events::RoleGuardianChanged(it) => _ = self.guardians.insert(it.role, it.guardian),
            Events::RoleGrantDelayChanged(it) => {
                self.grant_delays.insert(it.role, (it.delay, it.since.to()));
            }
            Events::TargetClosed(it) if it.closed => _ = self.closed.insert(it.target),
            Events::TargetClosed(it) => _ = self.closed.remove(&it.target),
            Events::TargetFunctionRoleUpdated(it) => {
                self.functions.insert((it.target, it.selector.0), it.role);
                self.functions.retain(|_, role| *role != ADMIN);
            }
        }
    }
}
