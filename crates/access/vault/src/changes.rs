//! The difference between what is in force and what the vault's file wants, and the calls by which operators
//! end it. Inspection and guardians accept the notices of exactly these.

use alloy_sol_types::SolCall;
use chain::abi::AccessManager::*;
use chain::abi::Token::transferCall;
use chain::{Address, Bytes, Call};

use crate::file::seconds;
use crate::reserve::{ADMIN, PAYER, name};
use crate::{NOTICE, Request, Reserve, Vault};

#[derive(Debug)]
pub struct Change {
    pub purpose: String,
    pub step: Step,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    /// This call makes the change.
    Make(Call),
    /// This call gives public notice of it.
    Announce(Call),
    /// Its notice ends then, in seconds since 1970.
    Wait(u64),
}

/// One change to the reserve's rules.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Edit {
    Allow { token: Address },
    Grant { role: u64, account: Address, delay: u32 },
    Revoke { role: u64, account: Address },
}

impl Edit {
    pub fn data(self) -> Bytes {
        Bytes::from(match self {
            Self::Allow { token: target } => {
                let selectors = vec![transferCall::SELECTOR.into()];
                setTargetFunctionRoleCall { target, selectors, role: PAYER }.abi_encode()
            }
            Self::Grant { role, account, delay } => {
                grantRoleCall { role, account, delay }.abi_encode()
            }
            Self::Revoke { role, account } => revokeRoleCall { role, account }.abi_encode(),
        })
    }

    fn purpose(self) -> String {
        match self {
            Self::Allow { token } => format!("let payers transfer {token}"),
            Self::Grant { role, account, .. } => format!("make {account} {}", name(role)),
            Self::Revoke { role, account } => format!("remove {account} as {}", name(role)),
        }
    }

    /// The reserve itself makes a new payer wait.
    fn needs_notice(self) -> bool {
        !matches!(self, Self::Grant { role: PAYER, .. } | Self::Revoke { role: PAYER, .. })
    }
}

impl Vault {
    /// The call that takes away the float's access to the reserve at once, with all that it has requested.
    pub fn stop_float(&self, block: u64) -> Call {
        let data = Edit::Revoke { role: PAYER, account: self.float_at(block) }.data();
        Call { to: self.reserve, data }
    }

    fn edits(&self, reserve: &Reserve) -> Vec<Edit> {
        let wanted = self.members(self.float_at(u64::MAX));
        let tokens = self.tokens.iter().map(|it| it.address);
        let tokens = tokens.filter(|it| !reserve.lets_payers_transfer(*it));
        let mut edits = Vec::from_iter(tokens.map(|token| Edit::Allow { token }));
        for (&(role, account), &delay) in &wanted {
            if reserve.members.get(&(role, account)).map(|it| it.delay) != Some(delay) {
                edits.push(Edit::Grant { role, account, delay });
            }
        }
        // Backwards, so that an admin removes itself last.
        let unwanted = reserve.members.keys().rev().filter(|it| !wanted.contains_key(it));
        edits.extend(unwanted.map(|&(role, account)| Edit::Revoke { role, account }));
        edits
    }

    /// The request that gives notice of `edit`. One that is put off for longer could stand for ever.
    pub(crate) fn notice<'a>(&self, reserve: &'a Reserve, edit: Edit) -> Option<&'a Request> {
        let (data, latest) = (edit.data(), reserve.at.timestamp + u64::from(seconds(NOTICE)));
        reserve.requests().find(|it| {
            (it.target, &it.data) == (self.reserve, &data)
                && it.ready <= latest
                && reserve.members.contains_key(&(ADMIN, it.caller))
        })
    }

    /// The requests that could run, and are neither a sound float's refill nor notice of a change that the
    /// file wants.
    pub(crate) fn strange_requests<'a>(&self, reserve: &'a Reserve) -> Vec<&'a Request> {
        let notices = self.edits(reserve).into_iter().filter(|it| it.needs_notice());
        let notices = Vec::from_iter(notices.filter_map(|it| Some(self.notice(reserve, it)?.id)));
        let float = self.float_at(reserve.at.number);
        let wanted = self.members(self.float_at(u64::MAX));
        // Anyone else would first need a role, which takes a notice that is a fault in itself.
        let members = Vec::from_iter(reserve.members.keys().chain(wanted.keys()).map(|it| it.1));
        let is_refill =
            |it: &Request| it.refill(self, float).is_some() && !reserve.distrusts(float);
        let strange = |it: &&Request| !is_refill(it) && !notices.contains(&it.id);
        reserve.requests().filter(|it| members.contains(&it.caller)).filter(strange).collect()
    }

    /// What the reserve's present operators must send, in this order.
    pub fn changes(&self, reserve: &Reserve) -> Vec<Change> {
        let mut changes = vec![];
        // Guardians cancel the payers', of which there may be any number, of any size.
        let is_admins = |it: &&Request| reserve.members.contains_key(&(ADMIN, it.caller));
        for it in self.strange_requests(reserve).into_iter().filter(is_admins) {
            let purpose = format!("cancel the request of {} to call {}", it.caller, it.target);
            changes.push(Change { purpose, step: Step::Make(it.cancellation(self)) });
        }
        let (target, now) = (self.reserve, reserve.at.timestamp);
        // Nobody is removed before all successors can take over.
        let mut successors_ready = now;
        for edit in self.edits(reserve) {
            let (data, when) = (edit.data(), Default::default());
            let notice = self.notice(reserve, edit).map(|it| it.ready);
            let mut ready = notice.unwrap_or(now + u64::from(seconds(NOTICE)));
            match edit {
                Edit::Grant { .. } if edit.needs_notice() => {
                    successors_ready = successors_ready.max(ready);
                }
                Edit::Revoke { .. } => ready = ready.max(successors_ready),
                _ => {}
            }
            let step = if !edit.needs_notice() || ready <= now {
                Step::Make(Call { to: target, data })
            } else if notice.is_some() {
                Step::Wait(ready)
            } else {
                Step::Announce(Call::new(target, &scheduleCall { target, data, when }))
            };
            changes.push(Change { purpose: edit.purpose(), step });
        }
        changes
    }
}
