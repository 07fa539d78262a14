//! Powers over the reserve that outlast the role or the request that gave them.
//!
//! An AccessManager does not log a call that has no delay, and a token keeps what such a call set up. So
//! today's roles do not show who can move the tokens.

use std::collections::{BTreeMap, BTreeSet};

use alloy_sol_types::SolCall;
use chain::abi::AccessManager::AccessManagerEvents as Events;
use chain::abi::Token::{approveCall, transferCall};
use chain::{Address, U256};

use crate::file::seconds;
use crate::reserve::{ADMIN, name};
use crate::{NOTICE, Request, Vault, tampering};

#[derive(Default)]
pub(crate) struct History {
    /// The first admin, whose calls have no delay.
    pub founder: Option<Address>,
    /// The block in which that ended.
    pub founded: Option<u64>,
    /// The block in which each float was first [tampered with](tampering), if it was.
    pub tampered: BTreeMap<Address, u64>,
    /// By token, owner and spender.
    allowances: BTreeSet<[Address; 3]>,
    /// What no later change can undo, with the one contract that it concerns, if there is one.
    faults: BTreeMap<String, Option<Address>>,
}

impl History {
    pub fn note(&mut self, block: u64, event: &Events) {
        match *event {
            Events::RoleGranted(ref it) if it.role == ADMIN => {
                if self.founder.is_none() {
                    self.founder = Some(it.account);
                } else if it.delay < seconds(NOTICE) {
                    let fault = format!("{} has been an admin who gives no notice", it.account);
                    self.faults.insert(fault, None);
                } else if self.founder == Some(it.account) {
                    self.founded.get_or_insert(block);
                }
            }
            Events::RoleRevoked(ref it) if it.role == ADMIN && self.founder == Some(it.account) => {
                self.founded.get_or_insert(block);
            }
            Events::TargetFunctionRoleUpdated(ref it)
                if it.role != ADMIN && it.selector != transferCall::SELECTOR =>
            {
                let (role, selector, target) = (name(it.role), it.selector, it.target);
                let fault = format!("{role} has been allowed to call {selector} on {target}");
                self.faults.insert(fault, Some(target));
            }
            _ => {}
        }
    }

    pub fn note_executed(&mut self, reserve: Address, Request { target, data, .. }: Request) {
        if let Ok(it) = approveCall::abi_decode(&data) {
            self.note_approval([target, reserve, it.spender], it.value);
        } else if !data.starts_with(&transferCall::SELECTOR) {
            let fault = format!("the reserve has called {target} with {:.10}", data.to_string());
            self.faults.insert(fault, Some(target));
        }
    }

    pub fn note_approval(&mut self, parties: [Address; 3], value: U256) {
        match value.is_zero() {
            true => self.allowances.remove(&parties),
            false => self.allowances.insert(parties),
        };
    }

    /// Floats that were replaced before `block` hold nothing that counts.
    pub fn faults(&self, vault: &Vault, block: u64) -> Vec<String> {
        let is_token = |address| vault.tokens.iter().any(|it| it.address == address);
        let lasting = self.faults.iter().filter(|it| it.1.is_none_or(is_token));
        let floats = vault.floats().skip_while(|it| *it != vault.float_at(block));
        let owners = Vec::from_iter(floats.chain([vault.reserve]));
        let standing =
            self.allowances.iter().filter(|it| is_token(it[0]) && owners.contains(&it[1]));
        let describe = |[token, owner, spender]: &[Address; 3]| {
            format!("{spender} has an allowance to take {token} from {owner}")
        };
        let tampered =
            owners.iter().filter_map(|it| Some(tampering::describe(*it, *self.tampered.get(it)?)));
        tampered.chain(lasting.map(|it| it.0.clone())).chain(standing.map(describe)).collect()
    }
}
