//! Checks that the contracts on the chain are the published ones, with the rules that the file promises.
//!
//! While a change that the file wants is under notice, both what is in force and what is to come are sound.
//! But whoever can change the rules meanwhile must be in the file.

use std::collections::BTreeMap;

use alloy_sol_types::SolCall;
use chain::abi::SAFE_SENTINEL;
use chain::abi::Safe::{getModulesPaginatedCall, getOwnersCall, getThresholdCall};
use chain::abi::Token::transferCall;
use chain::{Address, Head, Node, U256};
use wire::Stamp;

use crate::changes::Edit;
use crate::file::{TRUSTEE_DELAY, seconds};
use crate::reserve::{ADMIN, GUARDIAN, Member, OPERATOR, PAYER, name};
use crate::{Error, NOTICE, Reserve, Result, Vault};

fn time(seconds: u64) -> Stamp {
    Stamp(seconds.saturating_mul(1_000_000))
}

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

    pub fn inspect(&self, node: &Node, reserve: &Reserve) -> Result<()> {
        self.check_origin(node, reserve).and_then(|()| self.check_rules(node, reserve))
    }

    /// All that can change after the deployment.
    pub(crate) fn check_rules(&self, node: &Node, reserve: &Reserve) -> Result<()> {
        let at = &reserve.at;
        let faults = [
            self.faults_of_float(node, self.float_at(at.number), at)?,
            self.faults_of_members(reserve),
            self.faults_of_rules(reserve),
            reserve.history.faults(self, at.number),
        ];
        if let faults @ [_, ..] = &faults.concat()[..] {
            return Err(Error::Unsound(faults.join("; ")));
        }
        match reserve.grant_delays[&PAYER].1 {
            opens if at.timestamp < opens => Err(Error::NotReady(format!(
                "the vault opens at {} by the chain's clock, and until then its operators could add a payer at once",
                time(opens)
            ))),
            _ => Ok(()),
        }
    }

    fn faults_of_float(&self, node: &Node, float: Address, at: &Head) -> Result<Vec<String>> {
        if !self.runs_published_code(node, float, at)? {
            return Ok(vec!["the float does not run the published code".into()]);
        }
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

    fn faults_of_members(&self, reserve: &Reserve) -> Vec<String> {
        let (mut faults, now) = (vec![], reserve.at.timestamp);
        let required = self.members(self.float_at(reserve.at.number));
        let allowed = [&required, &self.members(self.float_at(u64::MAX))];
        let has_notice = |edit| self.notice(reserve, edit).is_some();
        for (member @ &(role, account), &Member { delay, since }) in &reserve.members {
            let is_like_successor = required.iter().any(|(it, own)| (it.0, *own) == (role, delay));
            let may_leave =
                role == GUARDIAN || role != PAYER && self.outgoing_operators == Some(account);
            let is_leaving =
                may_leave && is_like_successor && has_notice(Edit::Revoke { role, account });
            if !is_leaving && allowed.iter().all(|it| it.get(member) != Some(&delay)) {
                faults.push(format!("{account} is {} with a delay of {delay} s", name(role)));
            }
            if since > now + if role == PAYER { seconds(NOTICE).into() } else { 0 } {
                faults.push(format!("{account} is {} only from {}", name(role), time(since)));
            }
        }
        for (member @ &(role, account), &delay) in &required {
            let is_covered = role != PAYER
                && reserve.members.keys().any(|it| it.0 == role)
                && has_notice(Edit::Grant { role, account, delay });
            if !is_covered && !reserve.members.contains_key(member) {
                faults.push(format!("{account} is not {}", name(role)));
            }
        }
        faults
    }

    fn faults_of_rules(&self, reserve: &Reserve) -> Vec<String> {
        let mut faults = vec![];
        let transfer = |token: Address| (token, transferCall::SELECTOR);
        for (function, role) in &reserve.functions {
            if *role != PAYER || self.tokens.iter().all(|it| transfer(it.address) != *function) {
                faults.push(format!("{} may call {}", name(*role), function.0));
            }
        }
        for token in self.tokens_at(reserve.at.number).iter().map(|it| it.address) {
            let is_coming = self.notice(reserve, Edit::Allow { token }).is_some();
            if !(is_coming || reserve.lets_payers_transfer(token))
                || reserve.closed.contains(&token)
            {
                faults.push(format!("the reserve cannot pay {token}"));
            }
        }
        // A float's requests are the guardians' to judge.
        for it in self.strange_requests(reserve).into_iter().filter(|it| !self.is_float(it.caller))
        {
            let power = match it.target == self.reserve {
                true => "change the reserve's rules".to_owned(),
                false => format!("have the reserve call {}", it.target),
            };
            faults.push(format!("{} can {power} from {}", it.caller, time(it.ready)));
        }
        if reserve.admins != [(PAYER, OPERATOR)].into()
            || reserve.guardians != [(PAYER, GUARDIAN)].into()
            || reserve.grant_delays.iter().any(|(role, it)| *role != PAYER && it.0 > 0)
            || reserve.grant_delays.get(&PAYER).map(|it| it.0) != Some(seconds(NOTICE))
        {
            faults.push(
                "the rules for adding members or cancelling requests have changed".to_owned(),
            );
        }
        faults
    }
}
