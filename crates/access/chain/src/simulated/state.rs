//! The accounts after one block, and the running of one transaction. `None` is a revert.

use std::collections::BTreeMap;

use alloy_primitives::{Address, Bytes, Log};
use alloy_sol_types::{SolEvent, SolValue};

use super::manager::Manager;
use super::safe::Safe;
use super::token::Token;
use crate::Code;

pub const TOKEN: &[u8] = b"simulated token";
/// Far more than any vault's call needs, and far less than the stack holds.
const DEPTH_MAX: usize = 16;

#[derive(Clone, Default)]
pub struct State {
    pub nonces: BTreeMap<Address, u64>,
    codes: BTreeMap<Address, Code>,
    pub tokens: BTreeMap<Address, Token>,
    pub safes: BTreeMap<Address, Safe>,
    pub managers: BTreeMap<Address, Manager>,
}

pub struct Run {
    pub state: State,
    pub logs: Vec<Log>,
    pub time: u64,
    pub met_invalid_opcode: bool,
    depth: usize,
}

pub fn require(holds: bool) -> Option<()> {
    holds.then_some(())
}

impl State {
    pub fn nonce(&self, sender: Address) -> u64 {
        self.nonces.get(&sender).copied().unwrap_or_default()
    }

    pub fn code(&self, address: Address) -> Bytes {
        match self.tokens.contains_key(&address) {
            true => Bytes::from_static(TOKEN),
            false => self.codes.get(&address).map(|it| it.simulated()).unwrap_or_default(),
        }
    }

    pub fn install(&mut self, address: Address, code: Code) -> Option<()> {
        require(self.codes.insert(address, code).is_none())
    }
}

impl Run {
    pub fn new(state: &State, time: u64) -> Self {
        Self { state: state.clone(), logs: vec![], time, met_invalid_opcode: false, depth: 0 }
    }

    pub fn emit(&mut self, address: Address, event: impl SolEvent) {
        self.logs.push(Log { address, data: event.encode_log_data() });
    }

    pub fn deploy(&mut self, address: Address, bytecode: &[u8]) -> Option<()> {
        if let Some(decimals) = bytecode.strip_prefix(TOKEN) {
            self.state.tokens.insert(address, Token::new(*decimals.last()?));
            return Some(());
        }
        if let Some(admin) = bytecode.strip_prefix(&Code::AccessManager.simulated()[..]) {
            self.found_manager(address, Address::abi_decode(admin).ok()?);
            return self.state.install(address, Code::AccessManager);
        }
        let mut codes = [Code::Safe, Code::SafeFactory].into_iter();
        self.state.install(address, codes.find(|it| it.simulated()[..] == *bytecode)?)
    }

    /// A call that reverts changes nothing.
    pub fn call(&mut self, from: Address, to: Address, data: &[u8]) -> Option<Vec<u8>> {
        require(self.depth < DEPTH_MAX)?;
        let (before, logged) = (self.state.clone(), self.logs.len());
        self.depth += 1;
        let returned = match self.state.codes.get(&to) {
            Some(Code::AccessManager) => self.call_manager(from, to, data),
            Some(Code::SafeFactory) => self.call_factory(to, data),
            Some(Code::SafeProxy) => self.call_safe(from, to, data),
            Some(Code::Safe) => None,
            None if self.state.tokens.contains_key(&to) => self.call_token(from, to, data),
            None => Some(vec![]),
        };
        self.depth -= 1;
        if returned.is_none() {
            self.state = before;
            self.logs.truncate(logged);
        }
        returned
    }
}
