//! A vault's public file. Each signer goes by its own copy, and reports only count if they are equal.

use std::collections::BTreeSet;

use alloy_primitives::keccak256;
use alloy_sol_types::SolValue;
use chain::{Address, B256, Node, U256};
use serde::{Deserialize, Serialize};
use wire::{Amount, AssetId, DeploymentId, GATE_SIGNERS_MAX, GateView, LedgerId, Span};

use crate::{Error, Result, require};

pub const DELAY_USUAL: Span = Span::hours(24);
/// How long operators wait to add a payer or to change any rule of the reserve.
pub const NOTICE: Span = Span::hours(7 * 24);
pub(crate) const TRUSTEE_DELAY: Span = Span::hours(90 * 24);
/// A signer keeps this many blocks' entries, so that it reads each once.
pub(crate) const STRIDE_MAX: u64 = 1_000;
/// A ledger counts in millionths.
const DECIMALS_MIN: u8 = 6;
/// Every amount then fits in 256 bits.
const DECIMALS_MAX: u8 = 60;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Vault {
    pub deployment: DeploymentId,
    pub ledger: LedgerId,
    pub chain_id: u64,
    /// The block in which the reserve was deployed.
    pub start: u64,
    /// While nothing happens, a report ends at each multiple of this many blocks.
    pub stride: u64,
    /// From this block on, a transfer is reported whole although an [`Amount`] cannot count it. Signers of
    /// 0.5.0 left the excess out, and the gate's digest has what they reported.
    pub whole_since: Option<u64>,
    pub reserve: Address,
    pub float: Address,
    /// The transactions that deployed the reserve and each float.
    pub deployed_by: Vec<B256>,
    /// The owners that the float is to have. Signers replace any other.
    pub signers: Vec<Address>,
    pub threshold: usize,
    /// How long the float waits for tokens from the reserve.
    #[serde(with = "as_text")]
    pub delay: Span,
    pub operators: Address,
    /// Those who hold that power until they have handed it over. A notice is only as good as its giver.
    pub outgoing_operators: Option<Address>,
    pub guardians: Vec<Address>,
    pub trustee: Option<Address>,
    #[serde(rename = "token")]
    pub tokens: Vec<Token>,
    #[serde(rename = "later_float", default, skip_serializing_if = "Vec::is_empty")]
    pub later_floats: Vec<LaterFloat>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Token {
    pub asset: AssetId,
    pub address: Address,
    /// One unit of the asset is 10 to this power of the token's raw units.
    pub decimals: u8,
    /// What a refill brings the float to, beyond the withdrawals that wait.
    pub float: Amount,
    /// Earlier blocks are read without this token.
    #[serde(default)]
    pub since: u64,
}

/// A Safe that takes the float's place from a block on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LaterFloat {
    pub address: Address,
    pub since: u64,
    /// Whether the float before it still uses slots until this one has used its first. It changes how
    /// blocks are read, so it must stay as `vault new-float` wrote it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub handover: bool,
}

mod as_text {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};
    use wire::Span;

    pub fn serialize<S: Serializer>(span: &Span, out: S) -> Result<S::Ok, S::Error> {
        out.collect_str(span)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(source: D) -> Result<Span, D::Error> {
        String::deserialize(source)?.parse().map_err(Error::custom)
    }
}

pub(crate) fn seconds(span: Span) -> u32 {
    (span.0 / 1_000_000) as u32
}

impl Token {
    pub(crate) fn scale(&self) -> U256 {
        U256::from(10).pow(U256::from(self.decimals - DECIMALS_MIN))
    }

    pub fn raw(&self, amount: Amount) -> U256 {
        U256::from(amount.0) * self.scale()
    }

    pub fn amount_floor(&self, raw: U256) -> Amount {
        Amount((raw / self.scale()).saturating_to())
    }
}

fn are_distinct<T: Ord>(items: impl IntoIterator<Item = T>) -> bool {
    let mut seen = BTreeSet::new();
    items.into_iter().all(|it| seen.insert(it))
}

impl Vault {
    pub fn from_toml(text: &str) -> Result<Self> {
        let vault: Self = toml::from_str(text).map_err(|it| Error::Invalid(it.to_string()))?;
        vault.check().map(|()| vault)
    }

    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("it has no number that TOML lacks")
    }

    pub fn check(&self) -> Result<()> {
        let (count, threshold) = (self.signers.len(), self.threshold);
        require(count <= GATE_SIGNERS_MAX, format_args!("at most {GATE_SIGNERS_MAX} may sign"))?;
        let cause = "the threshold must be more than half of the signers, and at most all";
        require(count / 2 < threshold && threshold <= count, cause)?;
        require(
            self.deployed_by.len() <= self.later_floats.len() + 2,
            "`deployed_by` is too long",
        )?;
        require(!self.guardians.is_empty(), "a vault needs a guardian")?;
        let parties = self.signers.iter().chain(&self.guardians).chain(&self.trustee);
        let parties = parties.chain([&self.operators, &Address::ZERO, &chain::abi::SAFE_SENTINEL]);
        let cause = "each signer, each guardian, the operators and the trustee need an address of their own";
        require(are_distinct(parties), cause)?;
        let cause = format_args!("the delay must be whole seconds, from 1 s to {NOTICE}");
        let is_whole = self.delay.0 > 0 && self.delay.0.is_multiple_of(1_000_000);
        require(is_whole && self.delay <= NOTICE, cause)?;
        let cause = format_args!("the stride must be from 1 to {STRIDE_MAX}");
        require((1..=STRIDE_MAX).contains(&self.stride), cause)?;
        require(!self.tokens.is_empty(), "a vault needs a token")?;
        let is_once = are_distinct(self.tokens.iter().map(|it| it.asset))
            && are_distinct(self.tokens.iter().map(|it| it.address));
        require(is_once, "an asset or a token is listed twice")?;
        for Token { address, decimals, float, .. } in &self.tokens {
            let cause = format_args!(
                "{address} needs from {DECIMALS_MIN} to {DECIMALS_MAX} decimals, and not {decimals}"
            );
            require((DECIMALS_MIN..=DECIMALS_MAX).contains(decimals), cause)?;
            let cause =
                format_args!("the float of {address} must be from 0.000002 to {}", Amount::MAX);
            require((Amount(2)..=Amount::MAX).contains(float), cause)?;
        }
        let later = self.later_floats.iter().map(|it| it.since);
        let is_in_order =
            [self.start].into_iter().chain(later).is_sorted_by(|one, next| one < next);
        require(is_in_order, "each float must start after the one before")?;
        let blocks = self.tokens.iter().map(|it| it.since).chain([self.start]);
        let mut blocks = blocks.chain(self.later_floats.iter().map(|it| it.since));
        require(blocks.all(|it| it <= crate::cursor::BLOCK_MAX), "a block's number is too large")
    }

    /// Refuses a node of another chain.
    pub fn check_node(&self, node: &Node) -> Result<()> {
        let (own, id) = (self.chain_id, node.chain_id()?);
        require(id == own, format_args!("the vault is on chain {own}, and the node on chain {id}"))
    }

    /// A gate that has another asset would issue payments that nobody can sign.
    pub(crate) fn check_gate(&self, gate: &GateView) -> Result<()> {
        gate.terms.assets.iter().try_for_each(|it| self.token(it.asset).map(drop))
    }

    pub fn token(&self, asset: AssetId) -> Result<&Token> {
        let none = || Error::Invalid(format!("the vault's file has no token for asset {asset}"));
        self.tokens.iter().find(|it| it.asset == asset).ok_or_else(none)
    }

    /// In order of asset.
    pub fn tokens_at(&self, block: u64) -> Vec<&Token> {
        let mut tokens = Vec::from_iter(self.tokens.iter().filter(|it| it.since <= block));
        tokens.sort_by_key(|it| it.asset);
        tokens
    }

    pub fn float_at(&self, block: u64) -> Address {
        self.later_floats.iter().rfind(|it| it.since <= block).map_or(self.float, |it| it.address)
    }

    pub(crate) fn floats(&self) -> impl Iterator<Item = Address> {
        [self.float].into_iter().chain(self.later_floats.iter().map(|it| it.address))
    }

    pub(crate) fn is_float(&self, address: Address) -> bool {
        self.floats().any(|it| it == address)
    }

    /// Names where a block's deposits go, so that the ledger vouches for a depositor's file.
    pub(crate) fn fingerprint(&self, block: u64) -> B256 {
        let token = |it: &Token| (it.asset.0, it.address, u16::from(it.decimals));
        let tokens = Vec::from_iter(self.tokens_at(block).into_iter().map(token));
        keccak256((self.chain_id, self.reserve, self.float_at(block), tokens).abi_encode())
    }
}
