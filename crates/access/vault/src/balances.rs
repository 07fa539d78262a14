//! What the vault holds, and how that compares with what its ledger owes.

use alloy_primitives::address;
use certified::GateTotals;
use chain::abi::Token::{balanceOfCall, totalSupplyCall, transferCall};
use chain::{Address, B256, Call, Head, Node, U256};
use serde::Serialize;
use wire::{Amount, AssetId, GateBooks, GateView};

use crate::{Error, Result, Token, Vault, require};

/// Where a trial transfer goes: "tidewater: any payee" in ASCII, which no token's rules single out.
const ANY_PAYEE: Address = address!("7469646577617465723a20616e79207061796565");

/// Ethereum finalizes 32 blocks at a time, and signers get four such turns to report them.
pub(crate) const UNREAD_MAX: u64 = 128;

/// A ledger counts to 1.8 × 10¹³ units, and a supply may grow.
const SUPPLY_MAX: Amount = Amount(10_u64.pow(19));

/// Tokens that their issuer has frozen count as none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Balances {
    pub reserve: Amount,
    pub float: Amount,
    /// Their sum, which is rounded down only once.
    pub held: Amount,
}

impl Balances {
    /// What counts if the float has been [tampered with](crate::tampering).
    pub(crate) fn without_float(self) -> Self {
        Self { float: Amount::ZERO, held: self.reserve, ..self }
    }
}

/// A gate's books beside the chain's balances, both as of the last block that the gate has read.
#[derive(Clone, Debug, Serialize)]
pub struct Backing {
    pub block: u64,
    pub hash: B256,
    /// In seconds since 1970.
    pub time: u64,
    pub finalized: u64,
    /// Whether the gate keeps up with the chain. Thieves with the signers' keys would stop reporting.
    pub is_current: bool,
    pub assets: Vec<AssetBacking>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct AssetBacking {
    pub asset: AssetId,
    pub owed: Amount,
    #[serde(flatten)]
    pub balances: Balances,
    pub short: Amount,
}

pub(crate) fn books(gate: &GateView, asset: AssetId) -> GateBooks {
    gate.books.iter().find(|it| it.asset == asset).copied().unwrap_or_default()
}

impl Token {
    pub fn balance(&self, node: &Node, owner: Address, at: &Head) -> Result<U256> {
        Ok(node.read(self.address, balanceOfCall { owner }, at)?)
    }

    /// `None` if the token fails to say, as some do while they are paused.
    pub(crate) fn balance_if_any(
        &self,
        node: &Node,
        owner: Address,
        at: &Head,
    ) -> Result<Option<U256>> {
        Ok(node.try_read(self.address, balanceOfCall { owner }, at)?)
    }

    /// Refuses what is no token, or one of which a transfer could be more than a ledger can count.
    pub fn check_fit(&self, node: &Node, at: &Head) -> Result<()> {
        self.balance(node, ANY_PAYEE, at)?;
        let supply = node.try_read(self.address, totalSupplyCall {}, at)?.unwrap_or_default();
        let fits = |decimals: &u8| {
            Self { decimals: *decimals, ..self.clone() }.amount_floor(supply) <= SUPPLY_MAX
        };
        let least = (self.decimals..).find(fits).expect("65 decimals fit any supply");
        let cause = format_args!(
            "the supply of {} is more than a ledger can count, so give it at least {least} decimals",
            self.address
        );
        require(least == self.decimals, cause)
    }

    pub(crate) fn transfer(&self, to: Address, amount: Amount) -> Call {
        Call::new(self.address, &transferCall { to, value: self.raw(amount) })
    }

    /// Some tokens fail by returning false, and some succeed by returning nothing.
    pub(crate) fn allows(
        &self,
        node: &Node,
        from: Address,
        call: &Call,
        at: &Head,
    ) -> Result<bool> {
        let returned = node.attempt(from, call, at)?;
        Ok(returned.is_some_and(|it| it.is_empty() || it.iter().any(|byte| *byte != 0)))
    }

    /// A token that only admitted addresses may receive can still move to `sibling`.
    fn unfrozen_balance(
        &self,
        node: &Node,
        [owner, sibling]: [Address; 2],
        at: &Head,
    ) -> Result<U256> {
        let (balance, least) =
            (self.balance_if_any(node, owner, at)?.unwrap_or_default(), Amount(1));
        let can_move = balance < self.raw(least)
            || self.allows(node, owner, &self.transfer(ANY_PAYEE, least), at)?
            || self.allows(node, owner, &self.transfer(sibling, least), at)?;
        Ok(if can_move { balance } else { U256::ZERO })
    }
}

impl Vault {
    pub fn balances(&self, node: &Node, token: &Token, at: &Head) -> Result<Balances> {
        let float = self.float_at(at.number);
        let reserve = token.unfrozen_balance(node, [self.reserve, float], at)?;
        let float = token.unfrozen_balance(node, [float, self.reserve], at)?;
        let [reserve, float, held] =
            [reserve, float, reserve.saturating_add(float)].map(|it| token.amount_floor(it));
        Ok(Balances { reserve, float, held })
    }

    /// It trusts the ledger only for what is owed.
    pub fn backing(&self, node: &Node, gate: &GateTotals) -> Result<Backing> {
        let head = self.confirm_whole(node, gate)?;
        let (float, blocks) = (self.float_at(head.number), (self.start, head.number));
        let is_lost = self.search_for_tampering(node, float, blocks)?.is_some();
        let compare = |&(asset, owed): &(AssetId, Amount)| {
            let balances = match self.token(asset)? {
                token if token.since <= head.number => self.balances(node, token, &head)?,
                _ => Balances::default(),
            };
            let balances = if is_lost { balances.without_float() } else { balances };
            Ok(AssetBacking { asset, owed, balances, short: owed - owed.min(balances.held) })
        };
        let (block, finalized) = (head.number, node.finalized()?.number);
        Ok(Backing {
            block,
            hash: head.hash(),
            time: head.timestamp,
            finalized,
            is_current: self.is_current(block, finalized),
            assets: gate.owed.iter().map(compare).collect::<Result<_>>()?,
        })
    }

    /// Whether a gate that has read the block `read` keeps up with the chain.
    pub(crate) fn is_current(&self, read: u64, finalized: u64) -> bool {
        finalized <= read + self.stride + UNREAD_MAX
    }

    pub(crate) fn require_held(
        &self,
        node: &Node,
        asset: AssetId,
        owed: Amount,
        at: &Head,
    ) -> Result<Balances> {
        match self.balances(node, self.token(asset)?, at)? {
            Balances { held, .. } if held < owed => Err(Error::Short { asset, short: owed - held }),
            balances => Ok(balances),
        }
    }
}
