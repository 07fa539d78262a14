//! The float's transactions that pay no owner: refills, changes of signer, and a new float's first.
//!
//! Signers ask the gate for a slot in a report, so they must all want the same. They go by the report's
//! block, and by the unpaid total in coarse steps, since owners raise that at any moment.

use std::fmt;

use chain::abi::AccessManager::{executeCall, scheduleCall};
use chain::abi::SAFE_SENTINEL;
use chain::abi::Safe::{getOwnersCall, swapOwnerCall};
use chain::{Address, Call, Head, Node};
use wire::{Amount, AssetId, GATE_CALLS_MAX, GatePhase, GateView, SlotPurpose};

use crate::payment::NOTHING;
use crate::{Balances, Reserve, Result, Token, Vault};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Maintenance {
    RequestRefill {
        asset: AssetId,
        amount: Amount,
    },
    CollectRefill {
        asset: AssetId,
        amount: Amount,
    },
    /// Does nothing, but ends the float before this one's use of slots.
    Start,
    /// A Safe keeps its owners in a linked list, so it needs the one before.
    ReplaceSigner {
        previous: Address,
        old: Address,
        next: Address,
    },
}

impl fmt::Display for Maintenance {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::RequestRefill { asset, amount } => write!(out, "request-refill {asset} {amount}"),
            Self::CollectRefill { asset, amount } => write!(out, "collect-refill {asset} {amount}"),
            Self::Start => write!(out, "start-float"),
            Self::ReplaceSigner { previous, old, next } => {
                write!(out, "replace-signer {old} {next} {previous}")
            }
        }
    }
}

impl Maintenance {
    pub fn parse(text: &str) -> Option<Self> {
        Some(match Vec::from_iter(text.split(' '))[..] {
            ["request-refill", asset, amount] => Self::RequestRefill {
                asset: AssetId(asset.parse().ok()?),
                amount: amount.parse().ok()?,
            },
            ["collect-refill", asset, amount] => Self::CollectRefill {
                asset: AssetId(asset.parse().ok()?),
                amount: amount.parse().ok()?,
            },
            ["start-float"] => Self::Start,
            ["replace-signer", old, next, previous] => {
                let [old, next, previous] = [old, next, previous].map(|it| it.parse().ok());
                Self::ReplaceSigner { previous: previous?, old: old?, next: next? }
            }
            _ => return None,
        })
    }

    pub fn of(purpose: &SlotPurpose) -> Option<Self> {
        if let SlotPurpose::Call { call } = purpose { Self::parse(call) } else { None }
    }

    /// The asset of a refill.
    pub fn asset(self) -> Option<AssetId> {
        match self {
            Self::RequestRefill { asset, .. } | Self::CollectRefill { asset, .. } => Some(asset),
            Self::Start | Self::ReplaceSigner { .. } => None,
        }
    }

    pub fn call(self, vault: &Vault, float: Address) -> Option<Call> {
        let refill = |asset, amount| Some(vault.token(asset).ok()?.transfer(float, amount));
        Some(match self {
            Self::RequestRefill { asset, amount } => {
                let (Call { to: target, data }, when) =
                    (refill(asset, amount)?, Default::default());
                Call::new(vault.reserve, &scheduleCall { target, data, when })
            }
            Self::CollectRefill { asset, amount } => {
                let Call { to: target, data } = refill(asset, amount)?;
                Call::new(vault.reserve, &executeCall { target, data })
            }
            Self::Start => NOTHING,
            Self::ReplaceSigner { previous, old, next } => {
                Call::new(float, &swapOwnerCall { previous, old, next })
            }
        })
    }
}

/// One token at the end of a report.
pub(crate) struct Stock<'a> {
    pub token: &'a Token,
    pub balances: Balances,
    pub unpaid: Amount,
}

impl Stock<'_> {
    /// What brings the float back to its target, once it has under half of that to spare.
    fn refill_needed(&self) -> Amount {
        let (step, Balances { reserve, float, .. }) = (self.token.float.0 / 2, self.balances);
        let lacking = (self.token.float.0 + self.unpaid.0).saturating_sub(float.0);
        let wanted = if lacking > step { lacking.next_multiple_of(step) } else { 0 };
        Amount(wanted).min(reserve).min(Amount::MAX)
    }

    fn refill(&self, vault: &Vault, reserve: &Reserve, at: &Head) -> Option<Maintenance> {
        let (asset, float) = (self.token.asset, vault.float_at(at.number));
        let waiting = reserve.requests().find_map(|it| {
            let (_, amount) = it.refill(vault, float).filter(|it| it.0.asset == asset)?;
            Some((amount, it.ready))
        });
        match (waiting, self.refill_needed()) {
            (Some((amount, ready)), _) => {
                (ready <= at.timestamp).then_some(Maintenance::CollectRefill { asset, amount })
            }
            (None, Amount::ZERO) => None,
            (None, amount) => Some(Maintenance::RequestRefill { asset, amount }),
        }
    }
}

/// The first change that would bring the float's owners nearer to the file's signers.
fn replacement(vault: &Vault, node: &Node, at: &Head) -> Option<Maintenance> {
    let float = vault.floats().last().filter(|it| *it == vault.float_at(at.number))?;
    let owners = node.read(float, getOwnersCall {}, at).ok()?;
    let place = owners.iter().position(|it| !vault.signers.contains(it))?;
    let next = vault.signers.iter().copied().filter(|it| !owners.contains(it)).min()?;
    let previous = place.checked_sub(1).map_or(SAFE_SENTINEL, |it| owners[it]);
    Some(Maintenance::ReplaceSigner { previous, old: owners[place], next })
}

/// What a report that ends with the block `at` asks for. Each asset, and the signers, have one at a time.
pub(crate) fn due(
    vault: &Vault,
    node: &Node,
    gate: &GateView,
    (stocks, reserve): (&[Stock], &Reserve),
    at: &Head,
) -> Result<Option<Maintenance>> {
    let queued = gate.calls.iter().filter_map(|it| Maintenance::parse(it));
    let issued = gate.slots.iter().filter_map(|it| Maintenance::of(&it.purpose));
    let busy = Vec::from_iter(queued.chain(issued).map(Maintenance::asset));
    if gate.progress.phase != GatePhase::Open || busy.len().max(gate.calls.len()) >= GATE_CALLS_MAX
    {
        return Ok(None);
    }
    let float = vault.float_at(at.number);
    let refills = stocks.iter().filter_map(|it| it.refill(vault, reserve, at));
    let start = vault.outgoing(node, at.number, at)?.map(|_| Maintenance::Start);
    for wanted in start.into_iter().chain(replacement(vault, node, at)).chain(refills) {
        // One that would fail would be asked for again and again, at the carrier's cost.
        if let Some(call) = wanted.call(vault, float).filter(|_| !busy.contains(&wanted.asset()))
            && node.attempt(float, &call, at)?.is_some()
        {
            return Ok(Some(wanted));
        }
    }
    Ok(None)
}
