//! A Safe that makes plain calls under its owners' ECDSA signatures, and its factory.

use alloy_primitives::{Address, Bytes, U256, keccak256};
use alloy_sol_types::{SolCall, SolInterface, SolValue};

use super::Simulated;
use super::state::{Run, require};
use crate::abi::SAFE_SENTINEL;
use crate::abi::Safe::{
    ExecutionFailure, ExecutionSuccess, SafeCalls, SafeMultiSigTransaction, execTransactionCall,
    setupCall,
};
use crate::abi::SafeFactory::{ProxyCreation, createProxyWithNonceCall};
use crate::abi::Token::transferCall;
use crate::{Code, recover};

#[derive(Clone)]
pub struct Safe {
    singleton: Address,
    owners: Vec<Address>,
    threshold: usize,
    nonce: u64,
}

impl Run {
    pub fn call_factory(&mut self, at: Address, data: &[u8]) -> Option<Vec<u8>> {
        let createProxyWithNonceCall { singleton, setup, .. } = SolCall::abi_decode(data).ok()?;
        let setupCall { owners, threshold, .. } = SolCall::abi_decode(&setup).ok()?;
        let threshold = threshold.saturating_to();
        require((1..=owners.len()).contains(&threshold))?;
        let proxy = at.create2(keccak256(data), keccak256(Code::SafeProxy.simulated()));
        self.state.install(proxy, Code::SafeProxy)?;
        self.state.safes.insert(proxy, Safe { singleton, owners, threshold, nonce: 0 });
        self.emit(at, ProxyCreation { proxy, singleton });
        Some(proxy.abi_encode())
    }

    pub fn call_safe(&mut self, from: Address, at: Address, data: &[u8]) -> Option<Vec<u8>> {
        let safe = self.state.safes.get_mut(&at)?;
        Some(match SafeCalls::abi_decode(data).ok()? {
            SafeCalls::setup(_) => return None,
            SafeCalls::nonce(_) => safe.nonce.abi_encode(),
            SafeCalls::masterCopy(_) => safe.singleton.abi_encode(),
            SafeCalls::getStorageAt(_) => Bytes::from([0; 32]).abi_encode(),
            SafeCalls::getOwners(_) => safe.owners.abi_encode(),
            SafeCalls::getThreshold(_) => U256::from(safe.threshold).abi_encode(),
            SafeCalls::getModulesPaginated(_) => {
                (Vec::<Address>::new(), SAFE_SENTINEL).abi_encode_params()
            }
            SafeCalls::swapOwner(it) => {
                let place = safe.owners.iter().position(|owner| *owner == it.old)?;
                let previous = place.checked_sub(1).map_or(SAFE_SENTINEL, |it| safe.owners[it]);
                require(from == at && previous == it.previous && !safe.owners.contains(&it.next))?;
                safe.owners[place] = it.next;
                vec![]
            }
            SafeCalls::execTransaction(it) => self.execute_as_safe(from, at, it)?.abi_encode(),
        })
    }

    fn execute_as_safe(
        &mut self,
        from: Address,
        at: Address,
        it: execTransactionCall,
    ) -> Option<bool> {
        let safe = self.state.safes.get_mut(&at)?;
        let digest = it.digest(Simulated::CHAIN_ID, at, safe.nonce);
        let signatures = it.signatures.get(..65 * safe.threshold)?.chunks(65);
        let signers: Vec<_> =
            signatures.map(|it| Some(recover(digest, it)?.0)).collect::<Option<_>>()?;
        require(signers.is_sorted_by(|one, next| one < next))?;
        require(signers.iter().all(|it| safe.owners.contains(it)))?;
        // It runs no other contract's code as its own.
        require(it.value.is_zero() && (it.operation == 0 || self.state.code(it.to).is_empty()))?;
        let safe = self.state.safes.get_mut(&at)?;
        let additional = (safe.nonce, from, safe.threshold as u64).abi_encode();
        safe.nonce += 1;
        let started = SafeMultiSigTransaction {
            to: it.to,
            value: it.value,
            data: it.data.clone(),
            operation: it.operation,
            safeTxGas: it.safeTxGas,
            baseGas: it.baseGas,
            gasPrice: it.gasPrice,
            gasToken: it.gasToken,
            refundReceiver: it.refundReceiver,
            signatures: it.signatures,
            additionalInfo: additional.into(),
        };
        self.emit(at, started);
        let succeeded = self.call(at, it.to, &it.data).is_some();
        let payment = it.baseGas.checked_mul(it.gasPrice)?;
        if !payment.is_zero() {
            let refund = transferCall { to: it.refundReceiver, value: payment };
            self.call(at, it.gasToken, &refund.abi_encode())?;
        }
        match succeeded {
            true => self.emit(at, ExecutionSuccess { txHash: digest, payment }),
            false => self.emit(at, ExecutionFailure { txHash: digest, payment }),
        }
        require(succeeded || !it.safeTxGas.is_zero()).map(|()| succeeded)
    }
}
