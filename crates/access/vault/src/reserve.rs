//! What is in force at a block: the reserve's roles, tokens and requests, from its logs. An AccessManager
//! logs every change of these. The vault's file only says what is wanted.

use std::collections::{BTreeMap, BTreeSet};

use alloy_sol_types::{SolCall, SolEvent, SolEventInterface};
use chain::abi::AccessManager::{AccessManagerEvents as Events, cancelCall};
use chain::abi::REQUEST_LIFE;
use chain::abi::Token::{Approval, transferCall};
use chain::{Address, B256, Bytes, Call, Filter, Follower, Head, Node};
use serde::Serialize;
use wire::Amount;

use crate::history::History;
use crate::{Error, Result, Token, Vault, tampering};

/// Changes any rule, after [`NOTICE`](crate::NOTICE).
pub(crate) const ADMIN: u64 = 0;
/// Calls `transfer` on the vault's tokens, after a delay.
pub(crate) const PAYER: u64 = 1;
/// Cancels payers' requests.
pub(crate) const GUARDIAN: u64 = 2;
/// Removes a payer at once, and adds one after [`NOTICE`](crate::NOTICE).
pub(crate) const OPERATOR: u64 = 3;

/// How many final blocks a server checks against their headers before it does its other work again.
pub(crate) const CHECKED_IN_A_ROUND: u64 = 256;
/// A command cannot read every block, so it goes by the node's index for all before this many final ones.
const CHECKED_BY_A_COMMAND: u64 = 64;

pub struct Reserve {
    /// The block after which it was so.
    pub at: Head,
    pub(crate) members: BTreeMap<(u64, Address), Member>,
    pub(crate) admins: BTreeMap<u64, u64>,
    pub(crate) guardians: BTreeMap<u64, u64>,
    /// How long a role's new members wait, and from when that holds.
    pub(crate) grant_delays: BTreeMap<u64, (u32, u64)>,
    pub(crate) functions: BTreeMap<(Address, [u8; 4]), u64>,
    pub(crate) closed: BTreeSet<Address>,
    requests: BTreeMap<B256, Request>,
    pub(crate) history: History,
}

#[derive(Clone, Copy)]
pub(crate) struct Member {
    /// How long its calls wait, in seconds.
    pub delay: u32,
    /// When it holds the role with that delay, in seconds since 1970.
    pub since: u64,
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

impl Vault {
    /// It keeps the logs that a [`Reserve`] is made from.
    pub(crate) fn follower(&self, node: &Node) -> Follower {
        let owners = self.floats().chain([self.reserve]).map(|it| it.into_word()).collect();
        let approvals = Filter {
            addresses: self.tokens.iter().map(|it| it.address).collect(),
            topics: vec![vec![Approval::SIGNATURE_HASH], owners],
        };
        let own = Filter { addresses: vec![self.reserve], topics: vec![] };
        let (calls, reserve) = (tampering::transactions_of(self.floats()), self.reserve);
        Follower::new(node.clone(), self.start, vec![own, approvals, calls])
            .keeping(move |log| !tampering::is_routine(reserve, log))
    }
}

pub(crate) fn require_checked(follower: &Follower) -> Result<()> {
    match follower.unchecked() {
        0 => Ok(()),
        left => {
            Err(Error::NotReady(format!("{left} of the vault's blocks have yet to be checked")))
        }
    }
}

impl Reserve {
    /// As it is after the latest block.
    pub fn read(vault: &Vault, node: &Node) -> Result<Self> {
        let mut follower = vault.follower(node);
        follower.advance()?;
        follower.check(CHECKED_BY_A_COMMAND)?;
        while !follower.has_searched_all() {
            follower.search()?;
        }
        let latest = follower.read_tail()?;
        Ok(Self::after(&follower, &latest))
    }

    pub(crate) fn after(follower: &Follower, at: &Head) -> Self {
        let (members, admins, guardians, grant_delays, functions, closed, requests, history) =
            Default::default();
        let mut reserve = Self {
            at: at.clone(),
            members,
            admins,
            guardians,
            grant_delays,
            functions,
            closed,
            requests,
            history,
        };
        for (block, log) in follower.logs(at.number) {
            if tampering::is_transaction(log) {
                reserve.history.tampered.entry(log.address).or_insert(block);
            } else if let Ok(it) = Approval::decode_log_data(log) {
                reserve.history.note_approval([log.address, it.owner, it.spender], it.value);
            } else if let Ok(it) = Events::decode_log(log) {
                reserve.history.note(block, &it.data);
                reserve.apply(log.address, it.data);
            }
        }
        reserve.requests.retain(|_, it| at.timestamp < it.ready + REQUEST_LIFE);
        reserve
    }

    /// Whether `float` has been [tampered with](tampering).
    pub(crate) fn distrusts(&self, float: Address) -> bool {
        self.history.tampered.contains_key(&float)
    }

    pub fn lets_payers_transfer(&self, token: Address) -> bool {
        self.functions.get(&(token, transferCall::SELECTOR)) == Some(&PAYER)
    }

    pub fn requests(&self) -> impl Iterator<Item = &Request> {
        self.requests.values()
    }

    fn apply(&mut self, own: Address, event: Events) {
        match event {
            Events::OperationScheduled(it) => {
                let (id, caller, target, ready) = (it.id, it.caller, it.target, it.ready.to());
                self.requests.insert(id, Request { id, caller, target, data: it.data, ready });
            }
            Events::OperationExecuted(it) => {
                let executed = self.requests.remove(&it.id);
                executed.into_iter().for_each(|it| self.history.note_executed(own, it));
            }
            Events::OperationCanceled(it) => _ = self.requests.remove(&it.id),
            Events::RoleGranted(it) => {
                // The log of a new delay does not repeat when the member starts.
                let starts = self.members.get(&(it.role, it.account)).map_or(0, |it| it.since);
                let member = Member { delay: it.delay, since: starts.max(it.since.to()) };
                self.members.insert((it.role, it.account), member);
            }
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

pub(crate) fn name(role: u64) -> String {
    match role {
        ADMIN => "an admin".to_owned(),
        PAYER => "a payer".to_owned(),
        GUARDIAN => "a guardian".to_owned(),
        OPERATOR => "an operator".to_owned(),
        _ => format!("a member of role {role}"),
    }
}
