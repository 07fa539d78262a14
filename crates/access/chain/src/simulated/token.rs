//! An ERC-20 token with the odd habits of real ones, which anyone may switch on.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{Address, U256};
use alloy_sol_types::{SolInterface, SolValue};

use super::state::{Run, require};
use crate::abi::TestToken::TestTokenCalls;
use crate::abi::Token::{Approval, TokenCalls, Transfer};

#[derive(Clone, Default)]
pub struct Token {
    decimals: u8,
    balances: BTreeMap<Address, U256>,
    frozen: BTreeMap<Address, u8>,
    fee_percent: u8,
    logs_fees: bool,
    returns_nothing: bool,
    paused: u8,
    admitted: BTreeSet<Address>,
}

impl Token {
    pub fn new(decimals: u8) -> Self {
        Self { decimals, ..Self::default() }
    }

    fn balance(&mut self, owner: Address) -> &mut U256 {
        self.balances.entry(owner).or_default()
    }

    fn adjust(&mut self, call: TestTokenCalls) {
        match call {
            TestTokenCalls::setBalance(it) => *self.balance(it.owner) = it.balance,
            TestTokenCalls::freeze(it) => _ = self.frozen.insert(it.owner, it.how),
            TestTokenCalls::pause(it) => self.paused = it.how,
            TestTokenCalls::logFees(_) => self.logs_fees = true,
            TestTokenCalls::admit(it) => _ = self.admitted.insert(it.holder),
            TestTokenCalls::setHabits(it) => {
                (self.fee_percent, self.returns_nothing) = (it.feePercent, it.returnsNothing);
            }
        }
    }
}

impl Run {
    pub fn call_token(&mut self, from: Address, at: Address, data: &[u8]) -> Option<Vec<u8>> {
        let token = self.state.tokens.get_mut(&at)?;
        let (to, value) = match TokenCalls::abi_decode(data) {
            Ok(TokenCalls::decimals(_)) => return Some(U256::from(token.decimals).abi_encode()),
            Ok(TokenCalls::totalSupply(_)) => {
                return Some(token.balances.values().sum::<U256>().abi_encode());
            }
            Ok(TokenCalls::balanceOf(it)) => {
                return (token.paused != 3).then(|| token.balance(it.owner).abi_encode());
            }
            Ok(TokenCalls::approve(it)) => {
                self.emit(at, Approval { owner: from, spender: it.spender, value: it.value });
                return Some(true.abi_encode());
            }
            Ok(TokenCalls::transfer(it)) => (it.to, it.value),
            Err(_) => {
                token.adjust(TestTokenCalls::abi_decode(data).ok()?);
                return Some(vec![]);
            }
        };
        self.met_invalid_opcode = token.paused == 2;
        require(token.paused == 0 && (token.admitted.is_empty() || token.admitted.contains(&to)))?;
        require([from, to].iter().all(|it| token.frozen.get(it) != Some(&1)))?;
        if token.frozen.get(&to) == Some(&2) {
            return Some(false.abi_encode());
        }
        let fee = value.checked_mul(U256::from(token.fee_percent))? / U256::from(100);
        *token.balance(from) = token.balance(from).checked_sub(value)?;
        *token.balance(to) = token.balance(to).checked_add(value.checked_sub(fee)?)?;
        let returned = if token.returns_nothing { vec![] } else { true.abi_encode() };
        let logged_fee = if token.logs_fees { fee } else { U256::ZERO };
        if !logged_fee.is_zero() {
            self.emit(at, Transfer { from, to: at, value: logged_fee });
        }
        self.emit(at, Transfer { from, to, value: value - logged_fee });
        Some(returned)
    }
}
