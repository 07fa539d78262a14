//! Checks that the contracts on the chain are the published ones, with the rules that the file promises.

use std::collections::BTreeMap;

use alloy_sol_types::SolCall;
use chain::abi::SAFE_SENTINEL;
use chain::abi::Safe::{getModulesPaginatedCall, getOwnersCall, getThresholdCall};
use chain::abi::Token::transferCall;
use chain::{Address, Head, Node, U256};
use wire::Stamp;

use crate::changes::allow;
use crate::file::{TRUSTEE_DELAY, seconds};
use crate::reserve::{ADMIN, GUARDIAN, OPERATOR, PAYER};
use crate::{Error, NOTICE, Reserve, Result, Vault};

impl Vault {
    /// Each role's members, with the delays of their calls.
    pub(crate) fn members(&self, float: Address) -> BTreeMap<(u64, Address), u32> {
        let mut members = BTreeMap::from([
            ((ADMIN, self.operators), seconds(NOTICE)),
            ((OPERATOR, self.operators), 0),
            ((PAYER, float), seconds(self.delay)),
        ]);
        members.extend(self.trustee.map(|it| ((PAYER, it), seconds(TRUSTEE_DELAY))));
        members.extend(self.guardians.iter().map(|it| ((GUARDIAN, *it), 0)));
        members
    }

    /// `reserve` is as of the block `at`.
    pub fn inspect(&self, node: &Node, reserve: &Reserve, at: &Head) -> Result<()> {
        let float = self.float_at(at.number);
        self.check_origin(node, float, at)?;
        let faults = [self.faults_of_float(node, float, at)?, self.faults_of_reserve(reserve, at)];
        if let faults @ [_, ..] = &faults.concat()[..] {
            return Err(Error::Unsound(faults.join("; ")));
        }
        match reserve.grant_delays[&PAYER].1 {
            opens if at.timestamp < opens => Err(Error::NotReady(format!(
                "the vault opens at {} by the chain's clock, and until then its operators could add a payer at once",
                Stamp(opens.saturating_mul(1_000_000))
            ))),
            _ => Ok(()),
        }
    }

    fn faults_of_float(&self, node: &Node, float: Address, at: &Head) -> Result<Vec<String>> {
        let mut faults = vec![];
        // While a float waits to be replaced, the file has its successor's signers.
        if self.floats().last() == Some(float) {
            let owners = node.read(float, getOwnersCall {}, at)?;
            let strangers = owners.iter().filter(|it| !self.signers.contains(it));
            faults.extend(strangers.map(|it| format!("{it} signs for the float")));
            let missing = self.signers.iter().filter(|it| !owners.contains(it));
            faults.extend(missing.map(|it| format!("{it} does not sign for the float")));
            let threshold = node.read(float, getThresholdCall {}, at)?;
            if threshold != U256::from(self.threshold) {
                faults.push(format!("the float needs {threshold} signatures"));
            }
        }
        let first = getModulesPaginatedCall { start: SAFE_SENTINEL, count: U256::from(1) };
        let modules = node.read(float, first, at)?.modules;
        faults.extend(modules.iter().map(|it| format!("the float has the module {it}")));
        Ok(faults)
    }

    fn faults_of_reserve(&self, reserve: &Reserve, at: &Head) -> Vec<String> {
        let mut faults = vec![];
        let required = self.members(self.float_at(at.number));
        let allowed = [&required, &self.members(self.float_at(u64::MAX))];
        for (member @ (role, account), delay) in &reserve.members {
            if allowed.iter().all(|it| it.get(member) != Some(delay)) {
                faults.push(format!("{account} is {} with a delay of {delay} s", name(*role)));
            }
        }
        let missing = required.keys().filter(|it| !reserve.members.contains_key(it));
        faults.extend(missing.map(|(role, account)| format!("{account} is not {}", name(*role))));

        let transfer = |token: Address| (token, transferCall::SELECTOR);
        for (function, role) in &reserve.functions {
            if *role != PAYER || self.tokens.iter().all(|it| transfer(it.address) != *function) {
                faults.push(format!("{} may call {}", name(*role), function.0));
            }
        }
        for token in self.tokens_at(at.number).iter().map(|it| it.address) {
            if !reserve.functions.contains_key(&transfer(token)) || reserve.closed.contains(&token)
            {
                faults.push(format!("the reserve cannot pay {token}"));
            }
        }
        for request in reserve.requests().filter(|it| it.target == self.reserve) {
            if self.tokens.iter().all(|it| allow(it.address).abi_encode() != request.data[..]) {
                let ready = Stamp(request.ready.saturating_mul(1_000_000));
                faults.push(format!(
                    "{} can change the reserve's rules from {ready}",
                    request.caller
                ));
            }
        }
        if reserve.admins != [(PAYER, OPERATOR)].into()
            || reserve.guardians != [(PAYER, GUARDIAN)].into()
            || reserve.grant_delays.get(&PAYER).map(|it| it.0) != Some(seconds(NOTICE))
        {
            faults
                .push("the rules for adding payers or cancelling requests have changed".to_owned());
        }
        faults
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
