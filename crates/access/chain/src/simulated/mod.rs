//! A chain in memory, for local clusters and tests. It has real headers, signatures and receipts, but
//! no EVM and no gas: its contracts are models, which tests hold to the published ones on anvil.

mod file;
mod habits;
mod manager;
mod rpc;
mod safe;
mod state;
mod token;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use alloy_consensus::proofs::{calculate_receipt_root, calculate_transaction_root};
use alloy_consensus::{Header, Receipt, ReceiptEnvelope, Sealed, Transaction, TxEnvelope};
use alloy_primitives::{Address, B256, Bytes, logs_bloom};
use axum::routing::post;
use axum::{Json, Router};
use parking_lot::Mutex;
use serde_json::Value;

use self::file::Line;
pub use self::habits::Habits;
use self::state::{Run, State};
use crate::{GWEI, Head, Node, Transport};

pub struct Simulated(Mutex<Blocks>);

struct Block {
    head: Head,
    transactions: Vec<TxEnvelope>,
    receipts: Vec<ReceiptEnvelope>,
    /// The address of each transaction's new contract.
    created: Vec<Option<Address>>,
    state: Arc<State>,
}

struct Blocks {
    all: Vec<Block>,
    numbers: HashMap<B256, usize>,
    /// The blocks that the last reorg took out, which a backend that stopped then would still have.
    orphans: Vec<Block>,
    /// The transactions that wait for a block, by sender and nonce.
    pool: BTreeMap<(Address, u64), TxEnvelope>,
    /// Whether each transaction gets a block at once.
    mines_at_once: bool,
    base_fee: u64,
    /// How many seconds its clock is ahead of this machine's.
    ahead: i64,
    /// Sets a block apart from the one that a reorg took out.
    reorgs: u64,
    file: Option<std::fs::File>,
}

fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

impl Simulated {
    /// "tide" in ASCII, which no public chain has.
    pub const CHAIN_ID: u64 = 0x7469_6465;
    /// A block is final once this many follow it.
    pub const FINALITY: u64 = 4;

    pub fn new() -> Arc<Self> {
        let head = Sealed::new(Header::default());
        let (transactions, receipts, created, state) = Default::default();
        Arc::new(Self(Mutex::new(Blocks {
            numbers: [(head.hash(), 0)].into(),
            all: vec![Block { head, transactions, receipts, created, state }],
            orphans: vec![],
            pool: BTreeMap::new(),
            mines_at_once: true,
            base_fee: GWEI as u64,
            ahead: 0,
            reorgs: 0,
            file: None,
        })))
    }

    /// What deploys a [`TestToken`](crate::abi::TestToken), if the number of its decimals follows.
    pub fn token_bytecode() -> Bytes {
        Bytes::from_static(state::TOKEN)
    }

    /// Moves the clock that dates its blocks. No block is dated before its parent.
    pub fn shift_clock(&self, seconds: i64) {
        self.0.lock().ahead += seconds;
    }

    pub fn node(self: &Arc<Self>) -> Node {
        Node::new(self.clone())
    }

    /// Answers JSON-RPC over HTTP, for ever. Anyone who reaches it can mint tokens and rewrite blocks.
    pub async fn serve(self: Arc<Self>, listener: tokio::net::TcpListener) -> std::io::Result<()> {
        let answer = async move |Json(request): Json<Value>| Json(self.0.lock().answer(&request));
        axum::serve(listener, Router::new().route("/", post(answer))).await
    }
}

impl Transport for Simulated {
    fn exchange(&self, request: &Value) -> crate::Result<Value> {
        Ok(self.0.lock().answer(request))
    }

    fn wait(&self, _: Duration) {}
}

impl Blocks {
    fn latest(&self) -> &Block {
        self.all.last().expect("the first block stays")
    }

    fn next_time(&self) -> u64 {
        now().saturating_add_signed(self.ahead).max(self.latest().head.timestamp)
    }

    /// Takes from the pool what pays the base fee and has no gap before its nonce.
    fn mine(&mut self) -> std::io::Result<()> {
        let (mut state, mut taken) = (self.latest().state.clone(), vec![]);
        self.pool.retain(|&(sender, nonce), it| {
            let is_next =
                nonce == state.nonce(sender) && it.max_fee_per_gas() >= self.base_fee.into();
            if is_next {
                Arc::make_mut(&mut state).nonces.insert(sender, nonce + 1);
                taken.push((sender, it.clone()));
            }
            !is_next
        });
        let line = Line {
            number: self.all.len(),
            timestamp: self.next_time(),
            base_fee: self.base_fee,
            reorgs: self.reorgs,
            transactions: taken,
        };
        self.save(&line).map(|()| self.append(line))
    }

    fn append(&mut self, Line { timestamp, base_fee, reorgs, transactions: taken, .. }: Line) {
        let mut state = self.latest().state.clone();
        let (mut transactions, mut receipts, mut created) = (vec![], vec![], vec![]);
        for (sender, it) in taken {
            let mut run = Run::new(&state, timestamp);
            run.state.nonces.insert(sender, it.nonce() + 1);
            let address = it.to().is_none().then(|| sender.create(it.nonce()));
            let status = match address {
                Some(address) => run.deploy(address, it.input()).is_some(),
                None => run.call(sender, it.to().unwrap_or_default(), it.input()).is_some(),
            };
            let receipt = Receipt { status: status.into(), cumulative_gas_used: 0, logs: run.logs };
            state = Arc::new(run.state);
            receipts.push(ReceiptEnvelope::from_typed(it.tx_type(), receipt.with_bloom()));
            transactions.push(it);
            created.push(address);
        }
        let head = Sealed::new(Header {
            parent_hash: self.latest().head.hash(),
            number: self.all.len() as u64,
            timestamp,
            transactions_root: calculate_transaction_root(&transactions),
            receipts_root: calculate_receipt_root(&receipts),
            logs_bloom: logs_bloom(receipts.iter().flat_map(|it| it.logs())),
            base_fee_per_gas: Some(base_fee),
            nonce: reorgs.into(),
            ..Header::default()
        });
        self.numbers.insert(head.hash(), self.all.len());
        self.all.push(Block { head, transactions, receipts, created, state });
    }

    /// Takes out every block after the first `count`, with their transactions.
    fn reorganise(&mut self, count: usize) {
        self.orphans = self.all.split_off(count.clamp(1, self.all.len()));
        self.numbers.retain(|_, number| *number < self.all.len());
        self.reorgs += 1;
    }
}
