//! Typed calls to one node. There is no fallback to another, which could be anyone's.

use std::sync::Arc;
use std::time::Duration;

use alloy_consensus::proofs::{calculate_receipt_root, calculate_transaction_root};
use alloy_consensus::{Header, ReceiptEnvelope, Sealed, Transaction, TxEnvelope};
use alloy_primitives::{Address, B256, Bytes, Log, U64, U128, U256, keccak256};
use alloy_sol_types::SolCall;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use ureq::Agent;
use ureq::http::Uri;

use crate::{Error, Result};

/// Several times the largest block that Ethereum's gas limit allows, as JSON.
const ANSWER_BYTES_MAX: u64 = 128 << 20;
const ANSWER_TIME_MAX: Duration = Duration::from_secs(60);
/// The most blocks that nodes commonly search for logs in one call.
const LOG_BLOCKS_MAX: u64 = 10_000;

/// A block's header, with the hash that was computed from it.
pub type Head = Sealed<Header>;

pub trait Transport: Send + Sync {
    /// Takes a JSON-RPC request, and gives its response.
    fn exchange(&self, request: &Value) -> Result<Value>;
}

#[derive(Clone)]
pub struct Node(Arc<dyn Transport>);

/// What a transaction, or a contract, asks of the contract at `to`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Call {
    pub to: Address,
    pub data: Bytes,
}

/// A transaction in a block.
pub struct Executed {
    pub hash: B256,
    pub to: Option<Address>,
    pub input: Bytes,
    pub logs: Vec<Log>,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Receipt {
    pub transaction_hash: B256,
    pub block_number: U64,
    status: U64,
    pub gas_used: U64,
    pub contract_address: Option<Address>,
    pub logs: Vec<Log>,
}

impl Receipt {
    pub fn succeeded(&self) -> bool {
        !self.status.is_zero()
    }
}

struct Http(Agent, Uri);

impl Transport for Http {
    fn exchange(&self, request: &Value) -> Result<Value> {
        let post = self.0.post(&self.1).content_type("application/json");
        let post = post.config().timeout_global(Some(ANSWER_TIME_MAX)).build();
        let unreachable = |error: ureq::Error| Error::Unreachable(error.to_string());
        let mut answer = post.send(request.to_string()).map_err(unreachable)?;
        let body = answer.body_mut().with_config().limit(ANSWER_BYTES_MAX).read_to_vec();
        serde_json::from_slice(&body.map_err(unreachable)?).map_err(|_| {
            Error::Unreachable(format!("it answered {} with no JSON", answer.status()))
        })
    }
}

impl Call {
    pub fn new(to: Address, call: &impl SolCall) -> Self {
        Self { to, data: call.abi_encode().into() }
    }

    /// The same with `memo` after its arguments, which contracts ignore.
    pub fn with_memo(self, memo: &[u8]) -> Self {
        Self { data: [&self.data[..], memo].concat().into(), ..self }
    }
}

fn parse<T: DeserializeOwned>(what: &str, value: Value) -> Result<T> {
    serde_json::from_value(value).map_err(|error| Error::BadAnswer(format!("{what}: {error}")))
}

fn state_of(at: &Head) -> Value {
    json!({ "blockHash": at.hash() })
}

impl Node {
    pub fn new(transport: Arc<dyn Transport>) -> Self {
        Self(transport)
    }

    pub fn http(agent: Agent, url: Uri) -> Self {
        Self(Arc::new(Http(agent, url)))
    }

    pub fn ask<T: DeserializeOwned>(&self, method: &str, params: Value) -> Result<T> {
        let request = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params });
        let mut response = self.0.exchange(&request)?;
        if response["error"].is_null() {
            return parse(method, response.get_mut("result").map(Value::take).unwrap_or_default());
        }
        let error = &response["error"];
        let message = error["message"].as_str().unwrap_or_default().escape_debug().take(300);
        let message = String::from_iter(message);
        // Nodes give code 3 only to a revert that has data.
        match error["code"] == 3 || message.to_lowercase().contains("revert") {
            true => Err(Error::Reverted(message)),
            false => Err(Error::Refused { method: method.to_owned(), message }),
        }
    }

    pub fn chain_id(&self) -> Result<u64> {
        Ok(self.ask::<U64>("eth_chainId", json!([]))?.to())
    }

    pub fn latest(&self) -> Result<Head> {
        self.head_named("latest")
    }

    pub fn finalized(&self) -> Result<Head> {
        self.head_named("finalized")
    }

    pub fn head(&self, number: u64) -> Result<Head> {
        let head = self.head_named(&format!("{number:#x}"))?;
        let other = || Error::BadAnswer(format!("it gave another block than {number}"));
        (head.number == number).then_some(head).ok_or_else(other)
    }

    fn head_named(&self, name: &str) -> Result<Head> {
        let block: Value = self.ask("eth_getBlockByNumber", json!([name, false]))?;
        if block.is_null() {
            return Err(Error::BadAnswer(format!("it has no block {name}")));
        }
        let hash: B256 = parse("a block's hash", block["hash"].clone())?;
        let head = Sealed::new(parse::<Header>("a header", block)?);
        if head.hash() != hash {
            let cause = "its header is false, or has a format that this release does not know";
            return Err(Error::BadAnswer(format!("block {}: {cause}", head.number)));
        }
        Ok(head)
    }

    /// All of a block's transactions, with their logs.
    pub fn executed(&self, head: &Head) -> Result<Vec<Executed>> {
        #[derive(Deserialize)]
        struct Body {
            transactions: Vec<TxEnvelope>,
        }
        let Body { transactions } = self.ask("eth_getBlockByHash", json!([head.hash(), true]))?;
        let receipts: Vec<ReceiptEnvelope> =
            self.ask("eth_getBlockReceipts", json!([head.hash()]))?;
        if calculate_transaction_root(&transactions) != head.transactions_root
            || calculate_receipt_root(&receipts) != head.receipts_root
        {
            let cause = "its transactions or receipts do not match its header";
            return Err(Error::BadAnswer(format!("block {}: {cause}", head.number)));
        }
        let join = |(it, receipt): (TxEnvelope, ReceiptEnvelope)| Executed {
            hash: keccak256(alloy_eips::Encodable2718::encoded_2718(&it)),
            to: it.to(),
            input: it.input().clone(),
            logs: receipt.into_logs(),
        };
        Ok(transactions.into_iter().zip(receipts).map(join).collect())
    }

    /// One contract's logs from block `first` to block `last`, by the node's word.
    pub fn logs(&self, address: Address, first: u64, last: u64) -> Result<Vec<Log>> {
        let mut logs = vec![];
        for from in (first..=last).step_by(LOG_BLOCKS_MAX as usize) {
            let [from, to] = [from, last.min(from + LOG_BLOCKS_MAX - 1)].map(U64::from);
            let filter = json!([{ "address": address, "fromBlock": from, "toBlock": to }]);
            logs.extend(self.ask::<Vec<Log>>("eth_getLogs", filter)?);
        }
        Ok(logs)
    }

    /// What a call would return after the block `at`, or `None` if it would revert.
    pub fn attempt(&self, from: Address, call: &Call, at: &Head) -> Result<Option<Bytes>> {
        let call = json!({ "from": from, "to": call.to, "data": call.data });
        match self.ask("eth_call", json!([call, state_of(at)])) {
            Err(Error::Reverted(_)) => Ok(None),
            returned => returned.map(Some),
        }
    }

    pub fn read<C: SolCall>(&self, contract: Address, call: C, at: &Head) -> Result<C::Return> {
        let returned = self.attempt(Address::ZERO, &Call::new(contract, &call), at)?;
        returned.and_then(|it| C::abi_decode_returns(&it).ok()).ok_or_else(|| {
            Error::BadAnswer(format!("{contract} has no {} in block {}", C::SIGNATURE, at.number))
        })
    }

    /// `None` while no block has the transaction.
    pub fn receipt(&self, hash: B256) -> Result<Option<Receipt>> {
        self.ask("eth_getTransactionReceipt", json!([hash]))
    }

    /// What a transaction calls, unless it deploys a contract, and with what.
    pub fn input(&self, hash: B256) -> Result<Option<(Option<Address>, Bytes)>> {
        let found: Option<TxEnvelope> = self.ask("eth_getTransactionByHash", json!([hash]))?;
        Ok(found.map(|it| (it.to(), it.input().clone())))
    }

    pub fn code_hash(&self, contract: Address, at: &Head) -> Result<B256> {
        Ok(keccak256(self.ask::<Bytes>("eth_getCode", json!([contract, state_of(at)]))?))
    }

    /// What an account has for gas, in wei.
    pub fn ether(&self, account: Address) -> Result<U256> {
        self.ask("eth_getBalance", json!([account, "latest"]))
    }

    /// The account's next nonce after the block `at`, or else after its pending transactions.
    pub(crate) fn nonce(&self, account: Address, at: Option<&Head>) -> Result<u64> {
        let at = at.map_or(json!("pending"), state_of);
        Ok(self.ask::<U64>("eth_getTransactionCount", json!([account, at]))?.to())
    }

    pub(crate) fn tip(&self) -> Result<u128> {
        Ok(self.ask::<U128>("eth_maxPriorityFeePerGas", json!([]))?.to())
    }
}
