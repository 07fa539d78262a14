//! Deploys a vault's contracts.

use std::path::Path;

use alloy_sol_types::{SolCall, SolEvent, SolValue};
use chain::abi::AccessManager::*;
use chain::abi::Safe::setupCall;
use chain::abi::SafeFactory::{ProxyCreation, createProxyWithNonceCall};
use chain::{Address, B256, Bytes, Call, Code, Node, Sender, Simulated, U256};

use crate::changes::Edit;
use crate::file::seconds;
use crate::reserve::{ADMIN, GUARDIAN, OPERATOR, PAYER};
use crate::{Error, LaterFloat, NOTICE, Result, Vault, require};

/// The bytecode that deploys each published contract.
pub struct Contracts {
    safe: Bytes,
    factory: Bytes,
    manager: Bytes,
}

impl Contracts {
    /// Reads them from a `node_modules`, and checks their hashes. A simulated chain needs none.
    pub fn read(chain_id: u64, modules: &Path) -> Result<Self> {
        let read = |code: Code| {
            if chain_id == Simulated::CHAIN_ID {
                return Ok(code.simulated());
            }
            let path = modules.join(code.artifact());
            let published =
                std::fs::read_to_string(&path).ok().and_then(|it| code.published_in(&it));
            published.ok_or_else(|| {
                Error::Invalid(format!(
                    "{} is missing or is another version; run `npm install --ignore-scripts --legacy-peer-deps {}`",
                    path.display(),
                    Code::PACKAGES
                ))
            })
        };
        let [safe, factory, manager] =
            [Code::Safe, Code::SafeFactory, Code::AccessManager].map(read);
        Ok(Self { safe: safe?, factory: factory?, manager: manager? })
    }
}

/// Whoever pays for the deployments. It keeps no power over them.
pub struct Founding<'a> {
    pub node: &'a Node,
    pub sender: &'a Sender,
    pub contracts: &'a Contracts,
}

impl Founding<'_> {
    /// Deploys `plan`, and fills in its `reserve`, `float`, `deployed_by` and first blocks.
    pub fn vault(&self, plan: Vault) -> Result<Vault> {
        plan.check()?;
        let latest = self.node.latest()?;
        plan.tokens.iter().try_for_each(|it| it.check_fit(self.node, &latest))?;
        let ((float, made_float), founder) = (self.float(&plan)?, self.sender.address());
        let bytecode = [&self.contracts.manager[..], &founder.abi_encode()].concat();
        let (reserve, receipt) = self.sender.deploy(&bytecode.into())?;
        let deployed_by = vec![made_float, receipt.transaction_hash];
        let start = receipt.block_number.to();
        let vault = Vault { reserve, float, deployed_by, start, whole_since: Some(start), ..plan };

        let mut calls = vec![];
        // The founder may be the operators, whose calls wait once they have their delay.
        let (admins, others): (Vec<_>, Vec<_>) =
            vault.members(float).into_iter().partition(|((role, _), _)| *role == ADMIN);
        let grant = |((role, account), delay)| grantRoleCall { role, account, delay }.abi_encode();
        calls.extend(others.into_iter().map(grant));
        calls.extend(vault.tokens.iter().map(|it| Edit::Allow { token: it.address }.data().into()));
        calls.extend([
            setRoleGuardianCall { role: PAYER, guardian: GUARDIAN }.abi_encode(),
            setRoleAdminCall { role: PAYER, admin: OPERATOR }.abi_encode(),
            setGrantDelayCall { role: PAYER, delay: seconds(NOTICE) }.abi_encode(),
        ]);
        calls.extend(admins.into_iter().map(grant));
        if founder != vault.operators {
            calls.push(renounceRoleCall { role: ADMIN, account: founder }.abi_encode());
        }
        let calls = calls.into_iter().map(Bytes::from).collect();
        self.sender.run(&Call::new(reserve, &multicallCall { calls }))?;
        Ok(vault)
    }

    /// Deploys a Safe that takes the float's place from the block `since` on, and adds it to `vault`.
    pub fn later_float(&self, vault: &mut Vault, since: u64) -> Result<Address> {
        let mut changed = vault.clone();
        changed.later_floats.push(LaterFloat { address: Address::ZERO, since, handover: true });
        changed.check()?;
        let require_later = || {
            let latest = self.node.latest()?.number;
            require(since > latest, format_args!("a new float must start after block {latest}"))
        };
        require_later()?;
        let (address, made) = self.float(vault)?;
        require_later()?;
        vault.later_floats.push(LaterFloat { address, since, handover: true });
        vault.deployed_by.push(made);
        Ok(address)
    }

    /// Deploys a Safe for the vault's signers, with no module and no fallback handler.
    fn float(&self, vault: &Vault) -> Result<(Address, B256)> {
        let singleton = self.sender.deploy(&self.contracts.safe)?.0;
        let factory = self.sender.deploy(&self.contracts.factory)?.0;
        let setup = setupCall {
            owners: vault.signers.clone(),
            threshold: U256::from(vault.threshold),
            to: Address::ZERO,
            data: Bytes::new(),
            fallbackHandler: Address::ZERO,
            paymentToken: Address::ZERO,
            payment: U256::ZERO,
            paymentReceiver: Address::ZERO,
        };
        let (setup, salt) = (setup.abi_encode().into(), U256::ZERO);
        let create = Call::new(factory, &createProxyWithNonceCall { singleton, setup, salt });
        let receipt = self.sender.run(&create)?;
        let created = receipt.logs.iter().find_map(|it| ProxyCreation::decode_log_data(it).ok());
        let none = || chain::Error::BadAnswer("the factory made no Safe".to_owned());
        Ok((created.ok_or_else(none)?.proxy, receipt.transaction_hash))
    }
}
