//! Checks how the contracts were deployed. The right code is not enough: another constructor, or a Safe's
//! set-up call, could have planted a role or an owner that no log and no list shows.

use alloy_sol_types::{SolCall, SolEvent};
use chain::abi::Safe::{masterCopyCall, setupCall};
use chain::abi::SafeFactory::{ProxyCreation, createProxyWithNonceCall};
use chain::{Address, Code, Head, Node};

use crate::{Error, Result, Vault};

impl Vault {
    pub(crate) fn check_origin(&self, node: &Node, float: Address, at: &Head) -> Result<()> {
        let is = |address, code: Code| -> Result<bool> {
            Ok(node.code_hash(address, at)? == code.deployed_hash(self.chain_id))
        };
        let (mut has_reserve, mut has_float) = (false, false);
        for &hash in &self.deployed_by {
            let Some((receipt, (to, input))) = node.receipt(hash)?.zip(node.input(hash)?) else {
                continue;
            };
            let Some(factory) = to else {
                let bytecode = &input[..input.len().saturating_sub(32)];
                // Logs are read from the start on, and none may be missed.
                has_reserve |= receipt.contract_address == Some(self.reserve)
                    && receipt.block_number.to::<u64>() >= self.start
                    && Code::AccessManager.is_deployed_by(bytecode, self.chain_id);
                continue;
            };
            let create = createProxyWithNonceCall::abi_decode(&input).ok();
            let setup = create.and_then(|it| setupCall::abi_decode(&it.setup).ok());
            let logs = receipt.logs.iter().filter(|it| it.address == factory);
            let mut made = logs.filter_map(|it| ProxyCreation::decode_log_data(it).ok());
            if let Some(made) = made.find(|it| it.proxy == float) {
                has_float |= setup
                    .is_some_and(|it| it.to.is_zero() && it.fallbackHandler.is_zero())
                    && is(factory, Code::SafeFactory)?
                    && is(made.singleton, Code::Safe)?;
            }
        }
        let is_published = has_reserve
            && has_float
            && is(self.reserve, Code::AccessManager)?
            && is(float, Code::SafeProxy)?
            && is(node.read(float, masterCopyCall {}, at)?, Code::Safe)?;
        let cause = "the transactions in `deployed_by` did not deploy just the published contracts";
        if is_published { Ok(()) } else { Err(Error::Unsound(cause.into())) }
    }
}
