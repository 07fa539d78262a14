//! The chain, the ledger and the vault's servers, which a story drives one round at a time.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use alloy_primitives::keccak256;
use alloy_sol_types::{SolCall, SolValue};
use chain::abi::Safe::{execTransactionCall, nonceCall};
use chain::abi::TestToken::setBalanceCall;
use chain::abi::Token::transferCall;
use chain::{Address, Bytes, Call, GWEI, Habits, Node, Sender, Simulated, U256, Wallet};
use collateral::Collateral;
use fixtures::{Solo, deployment, gate_terms, key};
use serde_json::{Value, json};
use tidewater_vault::*;
use wire::{
    Action, Amount, Asset, AssetId, GateAsset, GateBacklog, GateTerms, GateView, Holdings, Key,
    LedgerId, Operation, Outcome, Query, SecretKey, Span, Stamp, View,
};

use crate::anvil::{self, Anvil};

pub const HOME: LedgerId = LedgerId(1);
pub const USD: AssetId = AssetId(0);
/// It has no token until [`World::add_token`].
pub const EUR: AssetId = AssetId(1);
pub const HOUR: u64 = 3_600;
pub const DAY: u64 = 24 * HOUR;
/// What each person's wallet starts with.
pub const WEALTH: u64 = 1_000_000;
pub const PEOPLE: [&str; 2] = ["ann", "bob"];
pub const CARRIER: usize = 5;
pub const GUARDIAN: usize = 6;
const STRIDE: u64 = 4;

pub fn usd(whole: u64) -> Amount {
    Amount::whole(whole)
}

pub fn wallet(name: &str) -> Wallet {
    Wallet::from_secret(keccak256(name).0).unwrap()
}

pub fn address(name: &str) -> Address {
    wallet(name).address()
}

pub fn account(name: &str) -> Key {
    SecretKey::from_phrase(name).public()
}

pub fn signer_key(seat: usize) -> SecretKey {
    key("signer", HOME, seat)
}

pub struct Chain {
    pub node: Node,
    id: u64,
    token_bytecode: Bytes,
    modules: PathBuf,
    anvil: Option<Anvil>,
    simulated: Option<Arc<Simulated>>,
}

impl Chain {
    pub fn simulated() -> Self {
        let (chain, token_bytecode) = (Simulated::new(), Simulated::token_bytecode());
        let (node, id, modules) = (chain.node(), Simulated::CHAIN_ID, PathBuf::new());
        Self { node, id, token_bytecode, modules, anvil: None, simulated: Some(chain) }
    }

    pub fn anvil() -> Self {
        let (anvil, agent) = (Anvil::start(), ureq::Agent::config_builder().proxy(None).build());
        let node = Node::http(agent.into(), anvil.url.parse().unwrap());
        let (token_bytecode, modules) = (anvil::token_bytecode(), anvil::installed("node_modules"));
        Self {
            id: node.chain_id().unwrap(),
            node,
            token_bytecode,
            modules,
            anvil: Some(anvil),
            simulated: None,
        }
    }

    pub fn node_with(&self, habits: Habits) -> Node {
        self.simulated.as_ref().expect("anvil has no habits").node_with(habits)
    }

    pub fn steer(&self, method: &str, value: Value) -> Value {
        if self.anvil.is_some() && ["evm_snapshot", "evm_revert"].contains(&method) {
            self.wait_for_miner();
        }
        self.node.ask(method, if value.is_null() { json!([]) } else { json!([value]) }).unwrap()
    }

    /// Anvil mines after it has answered, and loses a block if it is taken back meanwhile.
    fn wait_for_miner(&self) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while self.steer("txpool_status", Value::Null)["pending"] != "0x0" {
            assert!(Instant::now() < deadline, "anvil does not mine");
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    pub fn mine(&self, blocks: u64) {
        self.steer("anvil_mine", json!(blocks));
    }

    pub fn pass(&self, seconds: u64) {
        self.steer("evm_increaseTime", json!(seconds));
        self.mine(1);
    }

    /// It has ether.
    pub fn sender(&self, name: &str) -> Sender {
        self.sender_at(&self.node, name)
    }

    pub fn sender_at(&self, node: &Node, name: &str) -> Sender {
        let ether = json!([address(name), U256::from(GWEI * GWEI * 1_000)]);
        self.node.ask::<Value>("anvil_setBalance", ether).unwrap();
        Sender::new(node.clone(), wallet(name), self.id, 1_000 * GWEI)
    }

    pub fn deploy_token(&self, decimals: u16) -> Address {
        let bytecode = [&self.token_bytecode[..], &decimals.abi_encode()].concat();
        self.sender("issuer").deploy(&bytecode.into()).unwrap().0
    }

    pub fn found<T>(&self, deploy: impl FnOnce(Founding) -> Result<T>) -> T {
        self.found_at(&self.node, deploy).unwrap()
    }

    pub fn found_at<T>(
        &self,
        node: &Node,
        deploy: impl FnOnce(Founding) -> Result<T>,
    ) -> Result<T> {
        let contracts = Contracts::read(self.id, &self.modules).unwrap();
        deploy(Founding { node, sender: &self.sender_at(node, "founder"), contracts: &contracts })
    }
}

pub struct World {
    pub chain: Chain,
    pub vault: Vault,
    pub home: Solo<Collateral>,
    /// What each server gets when it starts: the signers in order, and then the [`CARRIER`] and the [`GUARDIAN`].
    pub nodes: [Node; 7],
    /// `None` while one is down.
    pub signers: Vec<Option<Signer>>,
    pub carrier: Option<Carrier>,
    pub guardian: Option<Guardian>,
    /// The codes of what the signers and the guardian met in the last round.
    pub problems: BTreeSet<&'static str>,
    /// As the guardian sees it.
    pub ledger_block: u64,
}

impl World {
    /// The vault has just been deployed. Its token has 18 decimals, and its float is to hold 100.
    pub fn unopened(chain: Chain) -> Self {
        let mut deployment = deployment(1);
        deployment.assets.push(Asset::volatile(EUR, "EUR", HOME, key("issuer", HOME, 0).public()));
        let token = Token {
            asset: USD,
            address: chain.deploy_token(18),
            decimals: 18,
            float: usd(100),
            since: 0,
        };
        let plan = Vault {
            deployment: deployment.id,
            ledger: HOME,
            chain_id: chain.id,
            start: 0,
            stride: STRIDE,
            whole_since: None,
            reserve: Address::ZERO,
            float: Address::ZERO,
            deployed_by: vec![],
            signers: (0..5).map(|seat| address(&format!("signer {seat}"))).collect(),
            threshold: 4,
            delay: DELAY_USUAL,
            operators: address("operators"),
            outgoing_operators: None,
            guardians: vec![address("guardian")],
            trustee: Some(address("trustee")),
            tokens: vec![token],
            later_floats: vec![],
        };
        let vault = Vault::from_toml(&chain.found(|it| it.vault(plan)).to_toml()).unwrap();
        let mut home = Solo::found(&deployment, HOME);
        home.now.stamp = Stamp(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64);
        home.operate(Operation::SetMinimumBalance { asset: USD, amount: Amount::ZERO }).unwrap();
        let terms = GateTerms { window: 4, ..gate_terms(&deployment.assets[0], 5, usd(WEALTH)) };
        home.operate(Operation::SetGate { terms: Box::new(terms), cursor: None }).unwrap();

        let (signers, problems) = ((0..5).map(|_| None).collect(), BTreeSet::new());
        let nodes = [(); 7].map(|()| chain.node.clone());
        let mut world = Self {
            chain,
            vault,
            home,
            nodes,
            signers,
            carrier: None,
            guardian: None,
            problems,
            ledger_block: 0,
        };
        PEOPLE.iter().for_each(|it| world.set_balance(address(it), usd(WEALTH)));
        world.start_all();
        world
    }

    pub fn open(chain: Chain) -> Self {
        let mut world = Self::unopened(chain);
        world.chain.pass(5 * DAY);
        world.settle();
        world
    }

    /// Ann and Bob have deposited 1,000 each, and the float has had its first refill.
    pub fn funded(chain: Chain) -> Self {
        let mut world = Self::open(chain);
        PEOPLE.iter().for_each(|it| world.deposit(it, 1_000));
        world.refill();
        assert_eq!(world.holds(world.vault.float), usd(100));
        world
    }

    pub fn start_all(&mut self) {
        (0..5).for_each(|seat| self.start_signer(seat, &format!("signer {seat}")));
        self.start_carrier();
        self.start_guardian("guardian");
    }

    pub fn start_guardian(&mut self, name: &str) {
        let (vault, node) = (self.vault.clone(), &self.nodes[GUARDIAN]);
        self.guardian = Some(Guardian::new(vault, node.clone(), self.chain.sender_at(node, name)));
    }

    /// It remembers nothing.
    pub fn start_signer(&mut self, seat: usize, name: &str) {
        let (vault, node) = (self.vault.clone(), self.nodes[seat].clone());
        self.signers[seat] =
            Some(Signer::new(vault, node, signer_key(seat).public(), wallet(name)));
    }

    pub fn start_carrier(&mut self) {
        let (vault, node) = (self.vault.clone(), &self.nodes[CARRIER]);
        let sender = self.chain.sender_at(node, "carrier");
        self.carrier = Some(Carrier::new(vault, node.clone(), sender, 0));
    }

    pub fn gate(&self) -> GateView {
        let Ok(View::Gate(Some(gate))) = self.home.query(&Query::Gate) else { panic!("no gate") };
        *gate
    }

    pub fn backlog(&self) -> GateBacklog {
        let view = self.home.query(&Query::GateBacklog { owner: None });
        let Ok(View::GateBacklog(backlog)) = view else { panic!("{view:?}") };
        backlog
    }

    pub fn holdings(&self, name: &str) -> Holdings {
        let view = self.home.query(&Query::Holdings { owner: account(name) });
        let Ok(View::Holdings(holdings)) = view else { panic!("{view:?}") };
        holdings
    }

    pub fn free(&self, name: &str) -> Amount {
        self.holdings(name).balances.iter().map(|it| it.free).sum()
    }

    pub fn token(&self) -> &Token {
        &self.vault.tokens[0]
    }

    pub fn holds(&self, owner: Address) -> Amount {
        self.holds_of(self.token(), owner)
    }

    pub fn holds_of(&self, token: &Token, owner: Address) -> Amount {
        let node = &self.chain.node;
        token.amount_floor(token.balance(node, owner, &node.latest().unwrap()).unwrap())
    }

    pub fn mint_eur(&mut self, name: &str, whole: u64) {
        let mint = Action::Mint {
            asset: EUR,
            grants: vec![wire::Grant { to: account(name), amount: usd(whole) }],
        };
        self.home.run(&key("issuer", HOME, 0), mint).unwrap();
    }

    /// Adds [`EUR`] to the reserve and the gate. Its first block is `blocks` after its deployment.
    pub fn add_token(&mut self, blocks: u64, [in_reserve, in_float]: [u64; 2]) -> Token {
        let address = self.chain.deploy_token(18);
        let since = self.chain.node.latest().unwrap().number + blocks;
        let token = Token { asset: EUR, address, since, ..self.token().clone() };
        for (owner, whole) in [(self.vault.reserve, in_reserve), (self.vault.float, in_float)] {
            let fill = setBalanceCall { owner, balance: token.raw(usd(whole)) };
            self.chain.sender("issuer").run(&Call::new(address, &fill)).unwrap();
        }
        self.vault.tokens.push(token.clone());
        crate::keys::apply(self);
        self.start_all();
        self.chain.pass(7 * DAY);
        crate::keys::apply(self);
        self.settle();
        let mut terms = Box::new(self.gate().terms);
        terms.assets.push(GateAsset { asset: EUR, ..terms.assets[0] });
        self.home.operate(Operation::SetGate { terms, cursor: None }).unwrap();
        token
    }

    pub fn call_token(&self, name: &str, call: impl SolCall) {
        self.chain.sender(name).run(&Call::new(self.token().address, &call)).unwrap();
    }

    pub fn set_balance(&self, owner: Address, amount: Amount) {
        self.call_token("issuer", setBalanceCall { owner, balance: self.token().raw(amount) });
    }

    pub fn deposit_call(&self, name: &str, whole: u64) -> Result<Call> {
        self.vault.deposit(&self.chain.node, &self.gate(), (USD, usd(whole)), account(name))
    }

    pub fn deposit(&self, name: &str, whole: u64) {
        self.chain.sender(name).run(&self.deposit_call(name, whole).unwrap()).unwrap();
    }

    pub fn deposit_unchecked(&self, name: &str, whole: u64) {
        let transfer = transferCall { to: self.vault.reserve, value: self.token().raw(usd(whole)) };
        let call = Call::new(self.token().address, &transfer).with_memo(&account(name).0);
        self.chain.sender(name).run(&call).unwrap();
    }

    pub fn redeem(&mut self, name: &str, whole: u64, to: String) -> Outcome {
        let redeem = Action::Redeem { asset: USD, amount: usd(whole), to, fee_max: Amount::ZERO };
        self.home.run(&SecretKey::from_phrase(name), redeem)
    }

    pub fn withdraw(&mut self, name: &str, whole: u64) {
        self.redeem(name, whole, address(name).to_string()).unwrap();
    }

    /// One round of a signer. Returns what it sent.
    pub fn sign(&mut self, seat: usize) -> Vec<Action> {
        let (gate, now) = (self.gate(), self.home.now.stamp);
        let Round { actions, problems } =
            self.signers[seat].as_mut().map(|it| it.round(&gate, now)).unwrap_or_default();
        self.problems.extend(problems.iter().map(Error::code));
        for action in &actions {
            self.home.run(&signer_key(seat), action.clone()).unwrap();
        }
        actions
    }

    pub fn carry(&mut self) -> usize {
        let gate = self.gate();
        self.carrier.as_mut().map_or(0, |it| it.round(&gate).unwrap())
    }

    /// A guardian acts on a doubt only in its third round.
    pub fn guard(&mut self) {
        let gate = self.gate();
        let mut round = |it: &mut Guardian| {
            self.ledger_block += 1;
            it.round(Some((self.ledger_block, &gate)))
        };
        let problems =
            self.guardian.as_mut().and_then(|it| [(); 3].map(|()| round(it)).into_iter().last());
        self.problems.extend(problems.iter().flatten().map(Error::code));
    }

    /// Runs the signers until they have nothing to send.
    pub fn report(&mut self) {
        for _ in 0..1_000 {
            self.problems.clear();
            if (0..5).map(|seat| self.sign(seat).len()).sum::<usize>() == 0 {
                return self.guard();
            }
        }
        panic!("the signers never rest");
    }

    /// Runs everyone, and makes blocks final, until nothing more happens.
    pub fn settle(&mut self) {
        for _ in 0..100 {
            self.chain.mine(Simulated::FINALITY + STRIDE);
            self.report();
            if self.carry() == 0 {
                return;
            }
        }
        panic!("the carrier never rests");
    }

    /// Settles, and again a day later.
    pub fn refill(&mut self) {
        self.settle();
        self.chain.pass(DAY);
        self.settle();
    }

    /// The vault holds what is owed, by the ledger's books and by the chain, and nobody complains.
    #[track_caller]
    pub fn assert_exact(&self) {
        let (gate, latest) = (self.gate(), self.chain.node.latest().unwrap().number);
        let held = self.holds(self.vault.reserve) + self.holds(self.vault.float_at(latest));
        let backing = self.vault.backing(&self.chain.node, &(&gate).into()).unwrap().assets[0];
        let found =
            [gate.books[0].owed, gate.books[0].reserve, backing.owed, backing.balances.held];
        assert_eq!((found, &gate.slots, &self.problems), ([held; 4], &vec![], &BTreeSet::new()));
    }

    /// Has the float run `call` under the keys of the first `count` signers.
    pub fn steal(&self, count: usize, call: Call) -> chain::Result<()> {
        self.steal_with(count, call, |_| ())
    }

    /// The same, after a `change` to the Safe's other terms.
    pub fn steal_with(
        &self,
        count: usize,
        call: Call,
        change: impl FnOnce(&mut execTransactionCall),
    ) -> chain::Result<()> {
        let (node, float) = (&self.chain.node, self.vault.float);
        let mut transaction = execTransactionCall {
            to: call.to,
            value: U256::ZERO,
            data: call.data,
            operation: 0,
            safeTxGas: U256::ZERO,
            baseGas: U256::ZERO,
            gasPrice: U256::ZERO,
            gasToken: Address::ZERO,
            refundReceiver: Address::ZERO,
            signatures: Bytes::new(),
        };
        change(&mut transaction);
        let nonce = node.read(float, nonceCall {}, &node.latest()?)?.to();
        let digest = transaction.digest(self.vault.chain_id, float, nonce);
        let mut keys = Vec::from_iter((0..count).map(|seat| wallet(&format!("signer {seat}"))));
        keys.sort_by_key(Wallet::address);
        transaction.signatures = keys.iter().flat_map(|it| it.sign(digest).as_bytes()).collect();
        self.chain.sender("thief").run(&Call::new(float, &transaction)).map(drop)
    }

    pub fn restore(&mut self, backup: &Solo<Collateral>) {
        self.home.wait(Span::millis(1));
        self.home.restore(backup);
        self.home.commit(vec![], vec![]);
    }

    pub fn confirm_gate(&mut self) {
        let terms = Box::new(self.gate().terms);
        self.home.operate(Operation::SetGate { terms, cursor: None }).unwrap();
    }

    pub fn reopen(&mut self) {
        self.home.wait(self.home.wait_to_reopen().unwrap_or_default());
        self.home.operate(self.home.plan_reopening(&[LedgerId::VENUE])).unwrap();
        self.home.commit(vec![], vec![]);
    }
}
