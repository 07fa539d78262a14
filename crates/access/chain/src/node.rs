//! Typed calls to one node. There is no fallback to another, which could be anyone's.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use alloy_consensus::proofs::{calculate_receipt_root, calculate_transaction_root};
use alloy_consensus::transaction::SignerRecoverable;
use alloy_consensus::{Header, ReceiptEnvelope, Sealed, Transaction, TxEnvelope};
use alloy_primitives::{Address, B256, Bytes, Log, U64, U128, U256, keccak256};
use alloy_sol_types::SolCall;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value, json};
use ureq::Agent;
use ureq::http::Uri;

use crate::search::SPAN_MAX;
use crate::transport::{self, Http, parse};
use crate::{Error, Filter, Result, Transport};

/// Nodes have different limits, and must agree on whether a trial call runs out of gas.
const TRIAL_GAS: u64 = 10_000_000;

/// A block's header, with the hash that was computed from it.
pub type Head = Sealed<Header>;

#[derive(Clone)]
pub struct Node {
    transport: Arc<dyn Transport>,
    pub(crate) span: Arc<AtomicU64>,
}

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

impl Call {
    pub fn new(to: Address, call: &impl SolCall) -> Self {
        Self { to, data: call.abi_encode().into() }
    }

    /// The same with `memo` after its arguments, which contracts ignore.
    pub fn with_memo(self, memo: &[u8]) -> Self {
        Self { data: [&self.data[..], memo].concat().into(), ..self }
    }
}

fn unlike_header(head: &Head, what: &str) -> Error {
    Error::BadAnswer(format!("block {}: its {what} do not match its header", head.number))
}

fn state_of(at: &Head) -> Value {
    json!({ "blockHash": at.hash() })
}

impl Node {
    pub fn new(transport: Arc<dyn Transport>) -> Self {
        Self { transport, span: Arc::new(SPAN_MAX.into()) }
    }

    pub fn http(agent: Agent, url: Uri) -> Self {
        Self::new(Arc::new(Http(agent, url)))
    }

    pub fn ask<T: DeserializeOwned>(&self, method: &str, params: Value) -> Result<T> {
        transport::ask(&*self.transport, method, params)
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

    /// The node's word on which block has that number. A backend that has stopped may name an orphan.
    pub fn head(&self, number: u64) -> Result<Head> {
        let head = self.head_named(&format!("{number:#x}"))?;
        let other = || Error::BadAnswer(format!("it gave another block than {number}"));
        (head.number == number).then_some(head).ok_or_else(other)
    }

    pub fn head_with(&self, hash: B256) -> Result<Head> {
        let head = self.read_head("eth_getBlockByHash", json!(hash))?;
        let other = || Error::BadAnswer(format!("it gave another block than {hash}"));
        (head.hash() == hash).then_some(head).ok_or_else(other)
    }

    fn head_named(&self, name: &str) -> Result<Head> {
        self.read_head("eth_getBlockByNumber", json!(name))
    }

    fn read_head(&self, method: &str, name: Value) -> Result<Head> {
        let block = Value::Object(self.ask::<Map<_, _>>(method, json!([name, false]))?);
        let hash: B256 = parse("a block's hash", block["hash"].clone())?;
        let head = Sealed::new(parse::<Header>("a header", block)?);
        if head.hash() != hash {
            let cause = "its header is false, or has a format that this release does not know";
            return Err(Error::BadAnswer(format!("block {}: {cause}", head.number)));
        }
        Ok(head)
    }

    fn transactions(&self, head: &Head) -> Result<Vec<TxEnvelope>> {
        #[derive(Deserialize)]
        struct Body {
            transactions: Vec<TxEnvelope>,
        }
        let Body { transactions } = self.ask("eth_getBlockByHash", json!([head.hash(), true]))?;
        let is_true = calculate_transaction_root(&transactions) == head.transactions_root;
        is_true.then_some(transactions).ok_or_else(|| unlike_header(head, "transactions"))
    }

    fn receipts(&self, head: &Head) -> Result<Vec<ReceiptEnvelope>> {
        let receipts: Vec<_> = self.ask("eth_getBlockReceipts", json!([head.hash()]))?;
        let is_true = calculate_receipt_root(&receipts) == head.receipts_root;
        is_true.then_some(receipts).ok_or_else(|| unlike_header(head, "receipts"))
    }

    /// All of a block's transactions, with their logs.
    pub fn executed(&self, head: &Head) -> Result<Vec<Executed>> {
        let (transactions, receipts) = (self.transactions(head)?, self.receipts(head)?);
        let join = |(it, receipt): (TxEnvelope, ReceiptEnvelope)| Executed {
            hash: keccak256(alloy_eips::Encodable2718::encoded_2718(&it)),
            to: it.to(),
            input: it.input().clone(),
            logs: receipt.into_logs(),
        };
        Ok(transactions.into_iter().zip(receipts).map(join).collect())
    }

    /// The input of each of a block's transactions that `from` sent to `to`, or with none to deploy.
    pub fn sent(&self, head: &Head, from: Address, to: Option<Address>) -> Result<Vec<Bytes>> {
        let sent = self.transactions(head)?.into_iter().filter(|it| it.to() == to);
        let sent = sent.filter(|it| it.recover_signer().is_ok_and(|it| it == from));
        Ok(sent.map(|it| it.input().clone()).collect())
    }

    /// All of a block's logs that any of `filters` matches.
    pub fn logs(&self, head: &Head, filters: &[Filter]) -> Result<Vec<Log>> {
        if !filters.iter().any(|it| it.may_match(&head.logs_bloom)) {
            return Ok(vec![]);
        }
        let logs = self.receipts(head)?.into_iter().flat_map(ReceiptEnvelope::into_logs);
        Ok(logs.filter(|log| filters.iter().any(|it| it.matches(log))).collect())
    }

    /// What a call would return after the block `at`, or `None` if it would fail.
    pub fn attempt(&self, from: Address, call: &Call, at: &Head) -> Result<Option<Bytes>> {
        let gas = U64::from(TRIAL_GAS);
        let call = json!({ "from": from, "to": call.to, "data": call.data, "gas": gas });
        match self.ask("eth_call", json!([call, state_of(at)])) {
            Err(Error::Reverted(_)) => Ok(None),
            returned => returned.map(Some),
        }
    }

    /// `None` if the contract fails, or returns something else.
    pub fn try_read<C: SolCall>(
        &self,
        contract: Address,
        call: C,
        at: &Head,
    ) -> Result<Option<C::Return>> {
        let returned = self.attempt(Address::ZERO, &Call::new(contract, &call), at)?;
        Ok(returned.and_then(|it| C::abi_decode_returns(&it).ok()))
    }

    pub fn read<C: SolCall>(&self, contract: Address, call: C, at: &Head) -> Result<C::Return> {
        self.try_read(contract, call, at)?.ok_or_else(|| {
            Error::BadAnswer(format!("{contract} has no {} in block {}", C::SIGNATURE, at.number))
        })
    }

    /// `None` while no block has the transaction, and again once the node has dropped it from its index.
    pub fn receipt(&self, hash: B256) -> Result<Option<Receipt>> {
        self.ask("eth_getTransactionReceipt", json!([hash]))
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
