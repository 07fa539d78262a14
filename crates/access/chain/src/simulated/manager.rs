//! An AccessManager: roles, their delays, and requests that wait.

use std::collections::BTreeMap;

use alloy_primitives::aliases::U48;
use alloy_primitives::{Address, B256};
use alloy_sol_types::{SolInterface, SolValue};

use super::state::{Run, require};
use crate::abi::AccessManager::{AccessManagerCalls as Calls, *};
use crate::abi::{REQUEST_LIFE, request_id};

const ADMIN: u64 = 0;
/// How long a role's new delay for grants takes to come into force.
const SETBACK: u64 = 5 * 86_400;

#[derive(Clone, Default)]
pub struct Manager {
    members: BTreeMap<(u64, Address), Delay>,
    roles: BTreeMap<u64, Role>,
    functions: BTreeMap<(Address, [u8; 4]), u64>,
    /// When each request is ready.
    requests: BTreeMap<B256, u64>,
}

#[derive(Clone, Copy, Default)]
struct Delay {
    seconds: u32,
    since: u64,
}

#[derive(Clone, Copy, Default)]
struct Role {
    admin: u64,
    guardian: u64,
    grant: Delay,
}

impl Delay {
    fn at(&self, time: u64) -> Option<u64> {
        (self.since <= time).then_some(self.seconds.into())
    }
}

impl Manager {
    fn role(&mut self, role: u64) -> &mut Role {
        self.roles.entry(role).or_default()
    }

    /// The delay of a member's calls, if it is one.
    fn delay(&self, role: u64, account: Address, time: u64) -> Option<u64> {
        self.members.get(&(role, account))?.at(time)
    }

    fn role_of_function(&self, target: Address, data: &[u8]) -> Option<u64> {
        Some(self.functions.get(&(target, *data.first_chunk()?)).copied().unwrap_or(ADMIN))
    }

    fn role_needed(&mut self, at: Address, target: Address, data: &[u8]) -> Option<u64> {
        match Calls::abi_decode(data) {
            Ok(Calls::grantRole(grantRoleCall { role, .. }))
            | Ok(Calls::revokeRole(revokeRoleCall { role, .. }))
                if target == at =>
            {
                Some(self.role(role).admin)
            }
            _ => self.role_of_function(target, data),
        }
    }
}

impl Run {
    fn manager(&mut self, at: Address) -> &mut Manager {
        self.state.managers.entry(at).or_default()
    }

    pub fn found_manager(&mut self, at: Address, admin: Address) {
        self.grant(at, grantRoleCall { role: ADMIN, account: admin, delay: 0 });
    }

    pub fn call_manager(&mut self, from: Address, at: Address, data: &[u8]) -> Option<Vec<u8>> {
        let time = self.time;
        match Calls::abi_decode(data).ok()? {
            Calls::hasRole(it) => {
                let delay = self.manager(at).delay(it.role, it.account, time);
                return Some((delay.is_some(), delay.unwrap_or(0)).abi_encode_params());
            }
            Calls::multicall(it) => {
                it.calls.iter().try_for_each(|data| self.call(from, at, data).map(drop))?;
            }
            Calls::renounceRole(it) => {
                require(it.account == from)?;
                self.revoke(at, it.role, from);
            }
            Calls::schedule(scheduleCall { target, data, when }) => {
                let (id, manager) = (request_id(from, target, &data), self.manager(at));
                let role = manager.role_needed(at, target, &data)?;
                let earliest = time + manager.delay(role, from, time).filter(|it| *it > 0)?;
                let ready = if when.is_zero() { earliest } else { when.to() };
                let earlier = manager.requests.insert(id, ready);
                require(ready >= earliest && earlier.is_none_or(|it| it + REQUEST_LIFE <= time))?;
                let ready = U48::saturating_from(ready);
                self.emit(
                    at,
                    OperationScheduled { id, nonce: 0, ready, caller: from, target, data },
                );
            }
            Calls::execute(executeCall { target, data }) => {
                self.authorise(at, from, target, &data)?;
                self.call(at, target, &data)?;
            }
            Calls::cancel(cancelCall { caller, target, data }) => {
                let (id, manager) = (request_id(caller, target, &data), self.manager(at));
                let role = manager.role_of_function(target, &data)?;
                let roles = [ADMIN, manager.role(role).guardian];
                require(
                    from == caller
                        || roles.iter().any(|it| manager.delay(*it, from, time).is_some()),
                )?;
                manager.requests.remove(&id)?;
                self.emit(at, OperationCanceled { id, nonce: 0 });
            }
            call => {
                // It calls itself only from `execute`, which has checked.
                if from != at {
                    self.authorise(at, from, at, data)?;
                }
                self.administer(at, call)?;
            }
        }
        Some(vec![])
    }

    /// Uses up the caller's request, if its role has a delay.
    fn authorise(
        &mut self,
        at: Address,
        from: Address,
        target: Address,
        data: &[u8],
    ) -> Option<()> {
        let (id, time, manager) = (request_id(from, target, data), self.time, self.manager(at));
        let role = manager.role_needed(at, target, data)?;
        if manager.delay(role, from, time)? > 0 {
            let ready = manager.requests.remove(&id)?;
            require((ready..ready + REQUEST_LIFE).contains(&time))?;
            self.emit(at, OperationExecuted { id, nonce: 0 });
        }
        Some(())
    }

    fn administer(&mut self, at: Address, call: Calls) -> Option<()> {
        match call {
            Calls::grantRole(it) => self.grant(at, it),
            Calls::revokeRole(it) => self.revoke(at, it.role, it.account),
            Calls::setRoleAdmin(setRoleAdminCall { role, admin }) => {
                self.manager(at).role(role).admin = admin;
                self.emit(at, RoleAdminChanged { role, admin });
            }
            Calls::setRoleGuardian(setRoleGuardianCall { role, guardian }) => {
                self.manager(at).role(role).guardian = guardian;
                self.emit(at, RoleGuardianChanged { role, guardian });
            }
            Calls::setGrantDelay(setGrantDelayCall { role, delay }) => {
                let since = self.time + SETBACK;
                self.manager(at).role(role).grant = Delay { seconds: delay, since };
                self.emit(
                    at,
                    RoleGrantDelayChanged { role, delay, since: U48::saturating_from(since) },
                );
            }
            Calls::setTargetFunctionRole(setTargetFunctionRoleCall { target, selectors, role }) => {
                for selector in selectors {
                    self.manager(at).functions.insert((target, selector.0), role);
                    self.emit(at, TargetFunctionRoleUpdated { target, selector, role });
                }
            }
            _ => return None,
        }
        Some(())
    }

    fn grant(&mut self, at: Address, grantRoleCall { role, account, delay }: grantRoleCall) {
        let (time, manager) = (self.time, self.manager(at));
        let since = time + manager.role(role).grant.at(time).unwrap_or(0);
        let earlier = manager.members.get(&(role, account)).copied();
        // A member whose delay changes keeps its first day, and the log does not repeat that.
        let member = Delay { seconds: delay, since: earlier.map_or(since, |it| it.since) };
        manager.members.insert((role, account), member);
        let since = if earlier.is_some() { time } else { since };
        let since = U48::saturating_from(since);
        self.emit(at, RoleGranted { role, account, delay, since, isNew: earlier.is_none() });
    }

    fn revoke(&mut self, at: Address, role: u64, account: Address) {
        if self.manager(at).members.remove(&(role, account)).is_some() {
            self.emit(at, RoleRevoked { role, account });
        }
    }
}
