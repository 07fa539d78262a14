//! Sends a wallet's transactions. Nothing else may use that wallet meanwhile.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, B256, Bytes, U64, keccak256};
use serde_json::json;

use crate::transport::has_any;
use crate::{Call, Error, Head, Node, Receipt, Result, Wallet};

pub const GWEI: u128 = 1_000_000_000;
/// How long one transaction is waited for.
const INCLUSION_WAIT: Duration = Duration::from_secs(300);
const INCLUSION_POLL: Duration = Duration::from_millis(250);
/// A transaction that has waited this many blocks is sent again, with a higher fee.
const RESEND_BLOCKS: u64 = 3;

// Nodes share no codes for their refusals, and each has its own words.
const NONCE_TAKEN: [&str; 4] = ["already", "known transaction", "replace", "nonce too low"];
const UNAFFORDABLE: [&str; 3] = ["insufficient", "underpriced", "base fee"];

pub struct Sender {
    node: Node,
    wallet: Wallet,
    chain_id: u64,
    /// In wei for each unit of gas.
    gas_price_max: u128,
    /// What has not been seen in a block yet, by nonce.
    sent: BTreeMap<u64, Sent>,
    has_run: AtomicBool,
}

struct Sent {
    call: Call,
    block: u64,
    fees: Fees,
}

#[derive(Clone, Copy)]
struct Fees {
    most: u128,
    tip: u128,
}

impl Sender {
    pub fn new(node: Node, wallet: Wallet, chain_id: u64, gas_price_max: u128) -> Self {
        Self { node, wallet, chain_id, gas_price_max, sent: BTreeMap::new(), has_run: false.into() }
    }

    pub fn address(&self) -> Address {
        self.wallet.address()
    }

    /// Whether [`Self::run`] or [`Self::deploy`] has succeeded yet.
    pub fn has_run(&self) -> bool {
        self.has_run.load(Ordering::Relaxed)
    }

    /// Runs one call, and waits until a block has it. It runs at most once, since only the same signed
    /// bytes are sent again.
    pub fn run(&self, call: &Call) -> Result<Receipt> {
        self.transact(Some(call.to), &call.data)
    }

    /// The same for the bytecode that deploys a contract.
    pub fn deploy(&self, bytecode: &Bytes) -> Result<(Address, Receipt)> {
        let receipt = self.transact(None, bytecode)?;
        let none = || Error::BadAnswer("a deployment made no contract".to_owned());
        Ok((receipt.contract_address.ok_or_else(none)?, receipt))
    }

    fn transact(&self, to: Option<Address>, data: &Bytes) -> Result<Receipt> {
        let trial = json!([{ "from": self.address(), "to": to, "data": data }]);
        let gas = self.node.ask::<U64>("eth_estimateGas", trial)?.to::<u64>().saturating_mul(5) / 4;
        let (nonce, fees) =
            (self.node.nonce(self.address(), None)?, self.fees(&self.node.latest()?)?);
        let signed = self.sign(nonce, to, data, gas, fees);
        let (hash, deadline) = (keccak256(&signed), Instant::now() + INCLUSION_WAIT);
        let mut is_sent = match self.send(&signed) {
            // After any other error, a proxy in front of the node may have passed it on.
            Err(Error::Refused { method, message }) if has_any(&message, &UNAFFORDABLE) => {
                return Err(Error::Refused { method, message });
            }
            sent => sent.is_ok(),
        };
        while Instant::now() < deadline {
            match self.node.receipt(hash) {
                Ok(Some(it)) if it.succeeded() => {
                    self.has_run.store(true, Ordering::Relaxed);
                    return Ok(it);
                }
                Ok(Some(_)) => return Err(Error::Reverted(format!("transaction {hash} failed"))),
                _ => is_sent = is_sent || self.send(&signed).is_ok(),
            }
            sleep(INCLUSION_POLL);
        }
        Err(Error::Unknown { hash, nonce })
    }

    /// Makes `calls` the wallet's next transactions after the block `latest`, and returns how many it
    /// sent. Repeat it with whatever is still to be done. A call may run twice, so the second must fail.
    pub fn pursue(
        &mut self,
        latest: &Head,
        calls: &[Call],
        gas: fn(&Call) -> u64,
    ) -> Result<usize> {
        if calls.is_empty() {
            return Ok(0);
        }
        let (first, usual) = (self.node.nonce(self.address(), Some(latest))?, self.fees(latest)?);
        self.sent.retain(|nonce, _| *nonce >= first);
        let mut count = 0;
        for (nonce, call) in (first..).zip(calls) {
            let fees = match self.sent.get(&nonce) {
                None => usual,
                Some(it)
                    if it.call == *call && latest.number.abs_diff(it.block) < RESEND_BLOCKS =>
                {
                    continue;
                }
                // Nodes replace a transaction only for a tenth more.
                Some(Sent { fees: Fees { most, tip }, .. }) => self.capped(Fees {
                    most: usual.most.max(most + most / 8 + 1),
                    tip: usual.tip.max(tip + tip / 8 + 1),
                }),
            };
            match self.send(&self.sign(nonce, Some(call.to), &call.data, gas(call), fees)) {
                Ok(_) => count += 1,
                // The node has one from before a restart. The next resend outbids it.
                Err(Error::Refused { message, .. }) if has_any(&message, &NONCE_TAKEN) => {}
                Err(error) => return Err(error),
            }
            self.sent.insert(nonce, Sent { call: call.clone(), block: latest.number, fees });
        }
        Ok(count)
    }

    /// Enough for the base fee to double.
    fn fees(&self, latest: &Head) -> Result<Fees> {
        let base = u128::from(latest.base_fee_per_gas.unwrap_or_default());
        if base > self.gas_price_max {
            return Err(Error::GasTooDear(base.div_ceil(GWEI)));
        }
        let tip = self.node.tip()?;
        Ok(self.capped(Fees { most: tip.saturating_add(2 * base), tip }))
    }

    fn capped(&self, Fees { most, tip }: Fees) -> Fees {
        let most = most.min(self.gas_price_max);
        Fees { most, tip: tip.min(most) }
    }

    fn sign(&self, nonce: u64, to: Option<Address>, data: &Bytes, gas: u64, fees: Fees) -> Bytes {
        let transaction = TxEip1559 {
            chain_id: self.chain_id,
            nonce,
            gas_limit: gas,
            max_fee_per_gas: fees.most,
            max_priority_fee_per_gas: fees.tip,
            to: to.into(),
            input: data.clone(),
            ..TxEip1559::default()
        };
        let signature = self.wallet.sign(transaction.signature_hash());
        TxEnvelope::from(transaction.into_signed(signature)).encoded_2718().into()
    }

    fn send(&self, signed: &Bytes) -> Result<B256> {
        self.node.ask("eth_sendRawTransaction", json!([signed]))
    }
}
