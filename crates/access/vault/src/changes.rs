//! The calls by which operators bring the reserve into line with the vault's file.

use alloy_sol_types::SolCall;
use chain::abi::AccessManager::*;
use chain::abi::Token::transferCall;
use chain::abi::request_id;
use chain::{Address, Call, Head};

use crate::inspect::name;
use crate::reserve::{ADMIN, PAYER};
use crate::{Reserve, Vault};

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

pub(crate) fn allow(target: Address) -> setTargetFunctionRoleCall {
    setTargetFunctionRoleCall {
        target,
        selectors: vec![transferCall::SELECTOR.into()],
        role: PAYER,
    }
}

impl Vault {
    /// The call that takes away the float's access to the reserve at once, with all that it has requested.
    pub fn stop_float(&self, at: &Head) -> Call {
        Call::new(self.reserve, &revokeRoleCall { role: PAYER, account: self.float_at(at.number) })
    }

    /// What the reserve's present operators must send, in this order. `reserve` is as of the block `at`.
    pub fn changes(&self, reserve: &Reserve, at: &Head) -> Vec<Change> {
        let wanted = self.members(self.float_at(u64::MAX));
        let mut changes = vec![];
        for token in self.tokens.iter().map(|it| it.address) {
            if !reserve.functions.contains_key(&(token, transferCall::SELECTOR)) {
                changes.push((
                    ADMIN,
                    format!("let payers transfer {token}"),
                    allow(token).abi_encode(),
                ));
            }
        }
        for (&(role, account), &delay) in &wanted {
            if reserve.members.get(&(role, account)) != Some(&delay) {
                let call = grantRoleCall { role, account, delay }.abi_encode();
                changes.push((role, format!("make {account} {}", name(role)), call));
            }
        }
        // Backwards, so that an admin removes itself last.
        for &(role, account) in reserve.members.keys().rev().filter(|it| !wanted.contains_key(it)) {
            let call = revokeRoleCall { role, account }.abi_encode();
            changes.push((role, format!("remove {account} as {}", name(role)), call));
        }

        let admins =
            Vec::from_iter(reserve.members.keys().filter(|it| it.0 == ADMIN).map(|it| it.1));
        let step = |role, data: Vec<u8>| {
            let is_for_it = |id| admins.iter().any(|it| id == request_id(*it, self.reserve, &data));
            let ready = reserve.requests().find(|it| is_for_it(it.id)).map(|it| it.ready);
            let (target, data) = (self.reserve, data.into());
            match ready {
                Some(ready) if at.timestamp < ready => Step::Wait(ready),
                // The reserve itself makes a new payer wait.
                None if role != PAYER => Step::Announce(Call::new(
                    target,
                    &scheduleCall { target, data, when: Default::default() },
                )),
                _ => Step::Make(Call { to: target, data }),
            }
        };
        changes
            .into_iter()
            .map(|(role, purpose, data)| Change { purpose, step: step(role, data) })
            .collect()
    }
}
