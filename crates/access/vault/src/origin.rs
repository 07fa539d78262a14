//! Checks how the contracts were deployed. The right code is not enough: another constructor, a Safe's
//! set-up call or its first owners, or the founder's own calls could have left a power that no list shows.

use alloy_sol_types::{SolCall, SolEvent};
use chain::abi::AccessManager::{RoleGranted, executeCall};
use chain::abi::Safe::setupCall;
use chain::abi::SafeFactory::{ProxyCreation, createProxyWithNonceCall};
use chain::abi::Token::{Approval, Transfer};
use chain::{Address, Code, Executed, Filter, Head, Log, Node};

use crate::{Error, Reserve, Result, Vault, tampering};

/// `vault create` waits five minutes at most for each of its transactions, and Ethereum makes this many
/// blocks in over three hours.
const FOUNDING_BLOCKS_MAX: u64 = 1_000;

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

    pub(crate) fn check_reserves_origin(&self, node: &Node, reserve: &Reserve) -> Result<()> {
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

    pub(crate) fn check_floats_origin(&self, node: &Node, float: Address, at: &Head) -> Result<()> {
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
                // Its first owners could have planted a key or an allowance. Later blocks are followed.
                return match self.search_for_tampering(node, float, (block, self.start))? {
                    Some(block) => Err(Error::Unsound(tampering::describe(float, block))),
                    None => Ok(()),
                };
            }
        }
        Err(unpublished())
    }
}
