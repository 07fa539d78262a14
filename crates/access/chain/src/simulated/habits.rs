//! A node of the simulated chain with the limits and faults of real ones.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::rpc::number;
use super::{Blocks, Simulated};
use crate::{Error, Node, Result, Transport};

/// The default is a node with no limit and no fault.
#[derive(Clone, Copy, Debug, Default)]
pub struct Habits {
    /// The most blocks that one search may span, and the most logs that it may find.
    pub search_blocks_max: Option<u64>,
    pub search_logs_max: Option<usize>,
    /// How many calls it serves before its caller must wait.
    pub burst_max: Option<u32>,
    /// For how many blocks it finds a transaction by its hash, and keeps a state.
    pub indexed_blocks: Option<u64>,
    pub state_blocks: Option<u64>,
    /// How often a search reaches a backend that is [`Self::lag_blocks`] behind, and ends there in silence.
    pub lag_percent: u32,
    pub lag_blocks: u64,
    /// How often a block's number is answered by a backend that stopped before the last reorg.
    pub orphan_percent: u32,
    /// How often a block, or its receipts, are answered with null.
    pub null_percent: u32,
    /// Decides which calls meet those faults.
    pub seed: u64,
}

impl Habits {
    /// Each habit but the loss of old states, in about half of the seeds.
    pub fn drawn(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut draw = |most: u32| random.random_bool(0.5).then(|| random.random_range(1..=most));
        Self {
            search_blocks_max: draw(100).map(u64::from),
            search_logs_max: draw(10).map(|it| it as usize),
            burst_max: draw(20),
            indexed_blocks: draw(50).map(|it| u64::from(it) + 16),
            state_blocks: None,
            lag_percent: draw(100).unwrap_or(0),
            lag_blocks: draw(100).map_or(u64::MAX, u64::from),
            orphan_percent: draw(100).unwrap_or(0),
            null_percent: draw(10).unwrap_or(0),
            seed,
        }
    }
}

struct Provider {
    chain: Arc<Simulated>,
    habits: Habits,
    random: Mutex<ChaCha8Rng>,
    /// Since its caller last waited.
    served: Mutex<u32>,
}

impl Simulated {
    pub fn node_with(self: &Arc<Self>, habits: Habits) -> Node {
        let (random, served) = (ChaCha8Rng::seed_from_u64(habits.seed).into(), 0.into());
        Node::new(Arc::new(Provider { chain: self.clone(), habits, random, served }))
    }
}

impl Transport for Provider {
    fn exchange(&self, request: &Value) -> Result<Value> {
        let mut served = self.served.lock();
        if self.habits.burst_max.is_some_and(|it| *served >= it) {
            return Err(Error::Busy("it answered 429".into()));
        }
        *served += 1;
        let mut blocks = self.chain.0.lock();
        let mut response = blocks.answer(request);
        if let Some(result) = response.get_mut("result")
            && let Err(message) = self.spoil(&blocks, request, result)
        {
            response = json!({ "error": { "code": -32000, "message": message } });
        }
        Ok(response)
    }

    fn wait(&self, _: Duration) {
        *self.served.lock() = 0;
    }
}

impl Provider {
    fn spoil(&self, blocks: &Blocks, request: &Value, result: &mut Value) -> Result<(), String> {
        let (habits, latest, params) =
            (self.habits, blocks.all.len() as u64 - 1, &request["params"]);
        let happens = |percent| self.random.lock().random_ratio(percent, 100);
        let is_past = |limit: Option<u64>, block| limit.is_some_and(|it| latest - block > it);
        match request["method"].as_str().unwrap_or_default() {
            "eth_getLogs" => {
                let span = number(&params[0]["toBlock"])? - number(&params[0]["fromBlock"])?;
                let logs = result.as_array_mut().expect("a search gives a list");
                if habits.search_blocks_max.is_some_and(|it| span >= it) {
                    return Err("the range of blocks is too wide".into());
                }
                if habits.search_logs_max.is_some_and(|it| logs.len() > it) {
                    return Err("there are too many results".into());
                }
                if happens(habits.lag_percent) {
                    let known = latest.saturating_sub(habits.lag_blocks);
                    logs.retain(|it| number(&it["blockNumber"]).is_ok_and(|it| it <= known));
                }
            }
            "eth_call" | "eth_getCode"
                if is_past(habits.state_blocks, blocks.block(&params[1])?.head.number) =>
            {
                return Err("missing trie node".into());
            }
            "eth_getTransactionReceipt" => {
                let block = number(&result["blockNumber"]);
                if block.is_ok_and(|it| is_past(habits.indexed_blocks, it)) {
                    *result = Value::Null;
                }
            }
            "eth_getBlockByNumber" | "eth_getBlockByHash" | "eth_getBlockReceipts"
                if happens(habits.null_percent) =>
            {
                *result = Value::Null;
            }
            "eth_getBlockByNumber" if happens(habits.orphan_percent) => {
                let wanted = number(&params[0]).ok();
                if let Some(it) = blocks.orphans.iter().find(|it| Some(it.head.number) == wanted) {
                    *result = it.to_json(false);
                }
            }
            _ => {}
        }
        Ok(())
    }
}
