//! A guardian cancels each request on the reserve that the ledger does not account for.
//!
//! It trusts no signer. Thieves with the signers' keys can mint and redeem, so it accepts a refill only
//! while its own node shows that all that is owed is there.

use std::collections::BTreeMap;

use chain::{Address, B256, Head, Node, Sender};
use wire::{Amount, GateView, Stamp};

use crate::balances::books;
use crate::file::seconds;
use crate::{Error, Request, Reserve, Result, Token, Vault};

/// The ledger and the chain are read at different moments, so one doubt may be chance.
const DOUBTS_MAX: u8 = 3;
/// As for a carrier.
const IN_FLIGHT_MAX: usize = 16;
/// A cancellation takes about 42,000, and a request's data is paid for by the byte.
const CANCEL_GAS: u64 = 100_000;
const GAS_PER_BYTE: u64 = 64;

pub struct Guardian {
    vault: Vault,
    node: Node,
    sender: Sender,
    /// As of the last final block.
    reserve: Reserve,
    /// For each refill that waits.
    verdicts: BTreeMap<B256, Verdict>,
}

#[derive(Clone, Copy, Default)]
struct Verdict {
    was_accounted_for: bool,
    /// In how many rounds it has been doubted since then.
    doubts: u8,
}

impl Verdict {
    fn doubted(self) -> Self {
        Self { doubts: DOUBTS_MAX.min(self.doubts + 1), ..self }
    }
}

impl Guardian {
    pub fn new(vault: Vault, node: Node, sender: Sender) -> Self {
        Self { vault, node, sender, reserve: Reserve::default(), verdicts: BTreeMap::new() }
    }

    /// Returns what is wrong. `gate` is `None` if the ledger cannot be read.
    pub fn round(&mut self, gate: Option<&GateView>) -> Vec<Error> {
        let mut problems = vec![];
        let outcome = self.guard(gate, &mut problems);
        problems.extend(outcome.err());
        problems
    }

    fn guard(&mut self, gate: Option<&GateView>, problems: &mut Vec<Error>) -> Result<()> {
        self.reserve.advance(&self.vault, &self.node, &self.node.finalized()?)?;
        let (mut reserve, latest) = (self.reserve.clone(), self.node.latest()?);
        reserve.advance(&self.vault, &self.node, &latest)?;
        let float = self.vault.float_at(latest.number);

        let (mut unwanted, mut verdicts) = (vec![], BTreeMap::new());
        for request in reserve.requests() {
            let Some((token, amount)) = request.refill(&self.vault, float) else {
                problems.push(unknown(request));
                // Nobody but the operators can cancel their changes to the reserve's rules.
                if self.vault.tokens.iter().any(|it| it.address == request.target) {
                    unwanted.push(request);
                }
                continue;
            };
            let requested = requested(&self.vault, &reserve, float, token);
            let gate = gate.filter(|it| !it.progress.phase.is_recovering());
            let is_due =
                latest.timestamp + u64::from(seconds(self.vault.delay)) / 2 >= request.ready;
            let earlier = self.verdicts.get(&request.id).copied().unwrap_or_default();
            let verdict = match gate.map(|it| self.account_for(it, token, requested, &latest)) {
                Some(Ok(true)) => Verdict { was_accounted_for: true, doubts: 0 },
                Some(Ok(false) | Err(Error::Short { .. } | Error::Disagreement(_))) => {
                    earlier.doubted()
                }
                // Until it is due, a ledger that is down or behind may yet account for it.
                _ if is_due && !earlier.was_accounted_for => earlier.doubted(),
                _ => earlier,
            };
            verdicts.insert(request.id, verdict);
            if verdict.doubts == DOUBTS_MAX {
                let cause = format!("a refill of {amount} of asset {}", token.asset);
                problems.push(Error::UnknownRequest(cause));
                if is_due {
                    unwanted.push(request);
                }
            }
        }
        self.verdicts = verdicts;
        unwanted.sort_by_key(|it| it.ready);
        let cancelled = self.cancel(&unwanted, &latest);
        problems.extend(cancelled.err());
        self.vault.inspect(&self.node, &reserve, &latest)
    }

    fn cancel(&mut self, unwanted: &[&Request], latest: &Head) -> Result<()> {
        let mut calls = vec![];
        for call in unwanted.iter().map(|it| it.cancellation(&self.vault)) {
            if calls.len() < IN_FLIGHT_MAX
                && self.node.attempt(self.sender.address(), &call, latest)?.is_some()
            {
                calls.push(call);
            }
        }
        let bytes = calls.iter().map(|it| it.data.len() as u64).max().unwrap_or(0);
        match self.sender.pursue(latest, &calls, CANCEL_GAS + GAS_PER_BYTE * bytes)? {
            0 => {}
            count => tracing::warn!(count, "cancelling requests on the reserve"),
        }
        Ok(())
    }

    /// Whether the float would have at most twice its target to spare, and the vault has all that is owed.
    fn account_for(
        &self,
        gate: &GateView,
        token: &Token,
        requested: i128,
        latest: &Head,
    ) -> Result<bool> {
        let (vault, node, asset) = (&self.vault, &self.node, token.asset);
        let books = books(gate, asset);
        vault.require_held(node, asset, books.owed, &vault.confirm_whole(node, &gate.into())?)?;
        // Thieves would stop reporting, so look at the present too.
        let issued = gate.slots.iter().filter_map(|it| it.purpose.redemption());
        let issued: Amount = issued.filter(|it| it.asset == asset).map(|it| it.amount).sum();
        vault.require_held(node, asset, books.owed - books.owed.min(issued), latest)?;
        let float = vault.balances(node, token, latest)?.float;
        Ok(float.wide() + requested - books.unpaid.wide() <= 2 * token.float.wide())
    }
}

/// The sum of the refills of `token` that wait.
fn requested(vault: &Vault, reserve: &Reserve, float: Address, token: &Token) -> i128 {
    let refills = reserve.requests().filter_map(|it| it.refill(vault, float));
    refills.filter(|it| it.0.asset == token.asset).map(|it| it.1.wide()).sum()
}

fn unknown(&Request { caller, target, ready, .. }: &Request) -> Error {
    let ready = Stamp(ready.saturating_mul(1_000_000));
    Error::UnknownRequest(format!("{caller} can call {target} from {ready}"))
}
