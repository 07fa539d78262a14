//! Whether a float's logs can be believed.
//!
//! Its owners can make a Safe run other code, and then log anything. But the published code logs each
//! transaction before it runs it, so the first such step cannot be hidden. From that block on the float is
//! *tampered with*, for good: its tokens count as lost, and it gets no refill and no payment to make.

use alloy_sol_types::{SolCall, SolEvent, SolInterface};
use chain::abi::SAFE_GUARD_SLOT;
use chain::abi::Safe::{
    SafeModuleTransaction, SafeMultiSigTransaction, getStorageAtCall, masterCopyCall, swapOwnerCall,
};
use chain::abi::SafeOwners::SafeOwnersCalls;
use chain::abi::Token::transferCall;
use chain::{Address, B256, Code, Executed, Filter, Head, Log, Node, U256};

use crate::{Result, Vault};

/// A Safe logs one of these before each call that it makes.
const STARTS: [B256; 2] =
    [SafeMultiSigTransaction::SIGNATURE_HASH, SafeModuleTransaction::SIGNATURE_HASH];

/// Bounds how many of a float's transactions are in memory.
const BLOCKS_AT_ONCE: u64 = 10_000;

pub(crate) fn transactions_of(floats: impl IntoIterator<Item = Address>) -> Filter {
    Filter { addresses: floats.into_iter().collect(), topics: vec![STARTS.into()] }
}

pub(crate) fn is_transaction(log: &Log) -> bool {
    log.topics().first().is_some_and(|it| STARTS.contains(it))
}

/// Whether it logs a transaction of a kind that leaves nobody a power over the float but its owners.
/// Past blocks are read by this, so it depends on nothing in the file that can change.
pub(crate) fn is_routine(reserve: Address, log: &Log) -> bool {
    SafeMultiSigTransaction::decode_log_data(log).is_ok_and(|it| {
        let is_usual_call = if it.to == log.address {
            it.data.starts_with(&swapOwnerCall::SELECTOR)
                || SafeOwnersCalls::abi_decode(&it.data).is_ok()
        } else {
            [Address::ZERO, reserve].contains(&it.to)
                || it.data.is_empty()
                || it.data.starts_with(&transferCall::SELECTOR)
        };
        // A Safe can refund gas in any token, and that transfer would pass for the payment.
        is_usual_call && it.operation == 0 && it.gasPrice.is_zero()
    })
}

pub(crate) fn describe(float: Address, block: u64) -> String {
    format!("the float {float} made a call in block {block} that no signer makes, so replace it")
}

impl Vault {
    pub(crate) fn runs_published_code(
        &self,
        node: &Node,
        float: Address,
        at: &Head,
    ) -> Result<bool> {
        // The proxy itself answers this.
        let singleton = node.try_read(float, masterCopyCall {}, at)?.unwrap_or_default();
        Ok(self.has_code(node, at, (float, Code::SafeProxy))?
            && self.has_code(node, at, (singleton, Code::Safe))?)
    }

    /// Whether `float` made just the calls that it logged in a block, with no other code running between.
    /// That can be so although it was tampered with earlier, and a payment that was signed then runs truly.
    pub(crate) fn logged_truly(
        &self,
        node: &Node,
        float: Address,
        (head, executed): (&Head, &[Executed]),
    ) -> Result<bool> {
        let mut logs = executed.iter().flat_map(|it| &it.logs).filter(|it| it.address == float);
        if logs.any(|it| is_transaction(it) && !is_routine(self.reserve, it)) {
            return Ok(false);
        }
        let before = node.head_with(head.parent_hash)?;
        let guard = getStorageAtCall { slot: SAFE_GUARD_SLOT, count: U256::from(1) };
        Ok(self.runs_published_code(node, float, &before)?
            && node.read(float, guard, &before)?.iter().all(|it| *it == 0))
    }

    /// The first block from `first` to `last` in which `float` was tampered with, by the node's index.
    pub(crate) fn search_for_tampering(
        &self,
        node: &Node,
        float: Address,
        (first, last): (u64, u64),
    ) -> Result<Option<u64>> {
        let filter = transactions_of([float]);
        for first in (first..=last).step_by(BLOCKS_AT_ONCE as usize) {
            let found = node.search(&filter, first, last.min(first + BLOCKS_AT_ONCE - 1))?;
            if let Some((block, _)) = found.iter().find(|it| !is_routine(self.reserve, &it.1)) {
                return Ok(Some(*block));
            }
        }
        Ok(None)
    }
}
