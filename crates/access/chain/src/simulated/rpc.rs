//! The calls that a [`Node`](crate::Node) makes, and those by which tests steer anvil.

use alloy_consensus::transaction::SignerRecoverable;
use alloy_consensus::{Transaction, TxEnvelope};
use alloy_eips::Decodable2718;
use alloy_primitives::{Address, B256, Bytes, U64, U256};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::state::Run;
use super::{Block, Blocks, Simulated};
use crate::{Filter, GWEI};

type Answer<T = Value> = Result<T, String>;

const MINED_AT_ONCE_MAX: u64 = 10_000;
const POOL_MAX: usize = 1_000;
/// As Ethereum has it.
const TRANSACTION_GAS_MAX: u64 = 1 << 24;

fn parse<T: DeserializeOwned>(value: &Value) -> Answer<T> {
    T::deserialize(value).map_err(|error| format!("invalid params: {error}"))
}

pub(super) fn number(value: &Value) -> Answer<u64> {
    Ok(parse::<U64>(value)?.to())
}

fn quantity(number: u64) -> Value {
    json!(U64::from(number))
}

impl Blocks {
    pub(super) fn answer(&mut self, request: &Value) -> Value {
        let id = &request["id"];
        match self.run(request["method"].as_str().unwrap_or_default(), &request["params"]) {
            Ok(result) => json!({ "jsonrpc": "2.0", "id": id, "result": result }),
            Err(message) => {
                json!({ "jsonrpc": "2.0", "id": id, "error": { "code": -32000, "message": message } })
            }
        }
    }

    fn run(&mut self, method: &str, params: &Value) -> Answer {
        let (first, second) = (&params[0], &params[1]);
        Ok(match method {
            "eth_chainId" => quantity(Simulated::CHAIN_ID),
            "eth_maxPriorityFeePerGas" => quantity(GWEI as u64),
            "eth_getBalance" => json!(U256::from(GWEI * GWEI)),
            "eth_getBlockByNumber" | "eth_getBlockByHash" => {
                self.block(first).map_or(Value::Null, |it| it.to_json(second == true))
            }
            "eth_getBlockReceipts" => json!(self.block(first)?.receipts),
            "eth_getTransactionReceipt" => self.receipt(parse(first)?).unwrap_or_default(),
            "eth_getLogs" => self.logs(first)?,
            "eth_getCode" => json!(self.block(second)?.state.code(parse(first)?)),
            "eth_getTransactionCount" => {
                let sender = parse(first)?;
                let waits =
                    |nonce: &u64| second == "pending" && self.pool.contains_key(&(sender, *nonce));
                json!(
                    (self.block(second)?.state.nonce(sender)..)
                        .find(|it| !waits(it))
                        .map(U64::from)
                )
            }
            "eth_call" => {
                let block = self.block(second)?;
                json!(block.attempt(first, block.head.timestamp)?)
            }
            "eth_estimateGas" => {
                self.latest().attempt(first, self.next_time()).map(|_| quantity(0))?
            }
            "eth_sendRawTransaction" => json!(self.accept(&parse(first)?)?),
            "evm_snapshot" => quantity(self.all.len() as u64),
            _ => self.steer(method, first).map(|()| json!(true))?,
        })
    }

    fn steer(&mut self, method: &str, value: &Value) -> Answer<()> {
        match method {
            "anvil_mine" => {
                let mut blocks = 0..number(value)?.min(MINED_AT_ONCE_MAX);
                blocks.try_for_each(|_| self.mine()).map_err(|it| it.to_string())?;
            }
            "anvil_setBalance" => {}
            "anvil_setNextBlockBaseFeePerGas" => self.base_fee = number(value)?,
            "evm_increaseTime" => self.ahead = self.ahead.saturating_add_unsigned(number(value)?),
            "evm_revert" => self.reorganise(number(value)? as usize),
            "evm_setAutomine" => self.mines_at_once = parse(value)?,
            _ => return Err(format!("the method {method} does not exist")),
        }
        Ok(())
    }

    pub(super) fn block(&self, name: &Value) -> Answer<&Block> {
        let (name, last) = (name.get("blockHash").unwrap_or(name), self.all.len() - 1);
        let number = match name.as_str() {
            Some("latest" | "pending") => Some(last),
            Some("finalized") => Some(last.saturating_sub(Simulated::FINALITY as usize)),
            Some(hash) if hash.len() == 66 => self.numbers.get(&parse::<B256>(name)?).copied(),
            _ => Some(number(name)? as usize),
        };
        number.and_then(|it| self.all.get(it)).ok_or_else(|| "header not found".to_owned())
    }

    fn receipt(&self, hash: B256) -> Option<Value> {
        self.all.iter().find_map(|block| {
            let place = block.transactions.iter().position(|it| *it.tx_hash() == hash)?;
            let mut receipt = json!(block.receipts[place]);
            receipt["transactionHash"] = json!(hash);
            receipt["blockNumber"] = quantity(block.head.number);
            receipt["gasUsed"] = quantity(0);
            receipt["contractAddress"] = json!(block.created[place]);
            Some(receipt)
        })
    }

    fn logs(&self, query: &Value) -> Answer {
        let addresses = parse(&query["address"]).or_else(|_| parse(&json!([query["address"]])))?;
        let topics = parse::<Option<_>>(&query["topics"])?.unwrap_or_default();
        let filter = Filter { addresses, topics };
        let (first, last) = (number(&query["fromBlock"])?, number(&query["toBlock"])?);
        let blocks = self.all.get(first as usize..=last as usize).ok_or("invalid block range")?;
        let mut found = vec![];
        for block in blocks {
            let logs = block.receipts.iter().flat_map(|it| it.logs());
            for mut log in logs.filter(|it| filter.matches(it)).map(|it| json!(it)) {
                log["blockNumber"] = quantity(block.head.number);
                found.push(log);
            }
        }
        Ok(found.into())
    }

    fn accept(&mut self, signed: &Bytes) -> Answer<B256> {
        let it = TxEnvelope::decode_2718_exact(signed).map_err(|it| it.to_string())?;
        let (sender, hash) = (it.recover_signer().map_err(|it| it.to_string())?, *it.tx_hash());
        let outbids = |old: &TxEnvelope| it.max_fee_per_gas() / 11 >= old.max_fee_per_gas() / 10;
        let refusal = if it.chain_id() != Some(Simulated::CHAIN_ID) {
            "invalid chain id"
        } else if it.gas_limit() > TRANSACTION_GAS_MAX {
            "transaction gas limit too high"
        } else if it.nonce() < self.latest().state.nonce(sender) {
            "nonce too low"
        } else if !self.pool.get(&(sender, it.nonce())).is_none_or(outbids) {
            "replacement transaction underpriced"
        } else if self.pool.len() >= POOL_MAX {
            "the pool is full"
        } else {
            self.pool.insert((sender, it.nonce()), it);
            if self.mines_at_once {
                self.mine().map_err(|it| it.to_string())?;
            }
            return Ok(hash);
        };
        Err(refusal.to_owned())
    }
}

impl Block {
    pub(super) fn to_json(&self, is_full: bool) -> Value {
        let mut block = json!(self.head.inner());
        block["hash"] = json!(self.head.hash());
        block["transactions"] = match is_full {
            true => json!(self.transactions),
            false => json!(Vec::from_iter(self.transactions.iter().map(|it| it.tx_hash()))),
        };
        block
    }

    fn attempt(&self, call: &Value, time: u64) -> Answer<Bytes> {
        let (from, data): (Option<Address>, Bytes) = (parse(&call["from"])?, parse(&call["data"])?);
        let mut run = Run::new(&self.state, time);
        let returned = match parse(&call["to"])? {
            Some(to) => run.call(from.unwrap_or_default(), to, &data),
            None => run.deploy(Address::ZERO, &data).map(|()| vec![]),
        };
        let halt = if run.met_invalid_opcode { "invalid opcode" } else { "execution reverted" };
        returned.map(Bytes::from).ok_or_else(|| halt.to_owned())
    }
}
