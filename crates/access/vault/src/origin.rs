//! Checks how the contracts were deployed. The right code is not enough: another constructor, a Safe's
//! set-up call or its first owners, or the founder's own calls could have left a power that no list shows.

use alloy_sol_types::{SolCall, SolEvent, SolInterface};
use chain::abi::AccessManager::{RoleGranted, executeCall};
use chain::abi::Safe::{SafeMultiSigTransaction, setupCall, swapOwnerCall};
use chain::abi::SafeFactory::{ProxyCreation, createProxyWithNonceCall};
use chain::abi::SafeOwners::SafeOwnersCalls;
use chain::abi::Token::{Approval, Transfer, transferCall};
use chain::{Address, Code, Executed, Filter, Head, Log, Node, U256};

use crate::{Error, Reserve, Result, Vault};

/// `vault create` waits five minutes at most for each of its transactions, and Ethereum makes this many
/// blocks in over three hours.
const FOUNDING_BLOCKS_MAX: u64 = 1_000;

/// Bounds how many of a float's transactions are in memory.
const PAST_BLOCKS_AT_ONCE: u64 = 10_000;

fn unpublished() -> Error {
    let cause = "the transactions in `deployed_by` did not deploy just the published contracts";
    Error::Unsound(cause.into())
}

fn unanswered(what: &str) -> Error {
    chain::Error::BadAnswer(format!("it does not find {what}")).into()
}

fn has_bytes(all: &[u8], part: &[u8]) -> bool {
    all.windows(part.len()).any(|it| it == part)
}

impl Vault {
    /// Its verdict on a float is the same for ever.
    pub(crate) fn check_origin(&self, node: &Node, reserve: &Reserve) -> Result<()> {
        self.check_reserves_origin(node, reserve)?;
        self.check_floats_origin(node, self.float_at(reserve.at.number), &reserve.at)
    }

    pub(crate) fn has_code(&self, node: &Node, at: &Head, it: (Address, Code)) -> Result<bool> {
        Ok(node.code_hash(it.0, at)? == it.1.deployed_hash(self.chain_id))
    }

    fn check_reserves_origin(&self, node: &Node, reserve: &Reserve) -> Result<()> {
        let deploys = |it: &Executed| {
            // The published constructor logs from its own address only.
            let granted = it.logs.iter().find(|it| it.address == self.reserve)?;
            let bytecode = &it.input[..it.input.len().saturating_sub(32)];
            let is_published = it.to.is_none()
                && self.deployed_by.contains(&it.hash)
                && Code::AccessManager.is_deployed_by(bytecode, self.chain_id);
            RoleGranted::decode_log_data(granted).ok().filter(|_| is_published)
        };
        let first = node.head(self.start)?;
        let founder =
            node.executed(&first)?.iter().find_map(deploys).ok_or_else(unpublished)?.account;
        // A contract as the first admin could call the reserve with no transaction to show it.
        if node.sent(&first, founder, None)?.is_empty() {
            return Err(unpublished());
        }
        if reserve.history.founder != Some(founder) {
            return Err(unanswered("the reserve's first logs"));
        }
        let founded = reserve.history.founded.filter(|it| it - self.start <= FOUNDING_BLOCKS_MAX);
        let cause = format!("its founder {founder} did not give up its power at once");
        let mut head = node.head(founded.ok_or(Error::Unsound(cause))?)?;
        loop {
            self.check_founding_block(node, founder, &head)?;
            if head.number == self.start {
                return Ok(());
            }
            head = node.head_with(head.parent_hash)?;
        }
    }

    /// A founder with delegated code needs no transaction of its own, so the tokens' logs are read too.
    fn check_founding_block(&self, node: &Node, founder: Address, head: &Head) -> Result<()> {
        let addresses = self.tokens.iter().map(|it| it.address).collect();
        let names_reserve = |log: &Log| {
            let (topics, word) = (log.topics(), self.reserve.into_word());
            let usual = [Transfer::SIGNATURE_HASH, Approval::SIGNATURE_HASH];
            !topics.first().is_some_and(|it| usual.contains(it))
                && (topics.contains(&word) || has_bytes(&log.data.data, &word[..]))
        };
        let sent = node.sent(head, founder, Some(self.reserve))?;
        if sent.iter().any(|it| has_bytes(it, &executeCall::SELECTOR))
            || node.logs(head, &[Filter { addresses, topics: vec![] }])?.iter().any(names_reserve)
        {
            let cause = format!("its founder {founder} used the reserve in block {}", head.number);
            return Err(Error::Unsound(cause));
        }
        Ok(())
    }

    /// The blocks that may have deployed `float`. Nodes drop old transactions from their index of hashes,
    /// and their index of logs may have gaps.
    fn blocks_of_deployment(&self, node: &Node, float: Address, at: &Head) -> Result<Vec<u64>> {
        for &hash in &self.deployed_by {
            let names_float = |it: &Log| it.topics().get(1) == Some(&float.into_word());
            if let Some(it) = node.receipt(hash)?.filter(|it| it.logs.iter().any(names_float)) {
                return Ok(vec![it.block_number.to()]);
            }
        }
        let later = self.later_floats.iter().find(|it| it.address == float);
        let topics = vec![vec![ProxyCreation::SIGNATURE_HASH], vec![float.into_word()]];
        let filter = Filter { addresses: vec![], topics };
        let last = later.map_or(self.start, |it| it.since).min(at.number);
        let found = node.search(&filter, self.start.saturating_sub(FOUNDING_BLOCKS_MAX), last)?;
        if !found.is_empty() {
            return Ok(found.iter().map(|it| it.0).collect());
        }
        for block in (last.saturating_sub(FOUNDING_BLOCKS_MAX)..=last).rev() {
            if !node.logs(&node.head(block)?, std::slice::from_ref(&filter))?.is_empty() {
                return Ok(vec![block]);
            }
        }
        Err(unanswered("the transaction that deployed the float"))
    }

    fn check_floats_origin(&self, node: &Node, float: Address, at: &Head) -> Result<()> {
        let deploys = |it: &Executed| {
            let factory = it.to.filter(|_| self.deployed_by.contains(&it.hash))?;
            let create = createProxyWithNonceCall::abi_decode(&it.input).ok()?;
            let logs = it.logs.iter().filter(|it| it.address == factory);
            let mut made = logs.filter_map(|it| ProxyCreation::decode_log_data(it).ok());
            let singleton = made.find(|it| it.proxy == float)?.singleton;
            Some((factory, singleton, setupCall::abi_decode(&create.setup).ok()?))
        };
        for block in self.blocks_of_deployment(node, float, at)? {
            let executed = node.executed(&node.head(block)?)?;
            if let Some((factory, singleton, setup)) = executed.iter().find_map(deploys)
                && setup.to.is_zero()
                && setup.fallbackHandler.is_zero()
                && self.has_code(node, at, (factory, Code::SafeFactory))?
                && self.has_code(node, at, (singleton, Code::Safe))?
            {
                let has_always_been_theirs = setup.threshold >= U256::from(self.threshold)
                    && setup.owners.iter().all(|it| self.signers.contains(it));
                return match has_always_been_theirs {
                    true => Ok(()),
                    false => self.check_past(node, float, block, at),
                };
            }
        }
        Err(unpublished())
    }

    /// Other owners, or fewer, could have planted a key or an allowance, so the float must have run only the
    /// calls that signers make, and changes of owner.
    fn check_past(&self, node: &Node, float: Address, first: u64, at: &Head) -> Result<()> {
        let topics = vec![vec![SafeMultiSigTransaction::SIGNATURE_HASH]];
        let filter = Filter { addresses: vec![float], topics };
        let is_usual = |log: &Log| {
            SafeMultiSigTransaction::decode_log_data(log).is_ok_and(|it| {
                let is_token = self.tokens.iter().any(|token| token.address == it.to);
                let changes_owners = it.data.starts_with(&swapOwnerCall::SELECTOR)
                    || SafeOwnersCalls::abi_decode(&it.data).is_ok();
                it.operation == 0
                    && (!is_token || it.data.starts_with(&transferCall::SELECTOR))
                    && (it.to != float || changes_owners)
            })
        };
        for first in (first..=at.number).step_by(PAST_BLOCKS_AT_ONCE as usize) {
            let found =
                node.search(&filter, first, at.number.min(first + PAST_BLOCKS_AT_ONCE - 1))?;
            if let Some((block, _)) = found.iter().find(|it| !is_usual(&it.1)) {
                let cause = format!("the float made a call in block {block} that no signer makes");
                return Err(Error::Unsound(cause));
            }
        }
        Ok(())
    }
}
