//! A guardian cancels each request on the reserve that the ledger does not account for.
//!
//! It trusts no signer. Thieves with the signers' keys can mint and redeem, so it accepts a refill only
//! while its own node shows that all that is owed is there.

use std::collections::BTreeMap;

use chain::{Address, B256, Head, Node, Sender};
use wire::{Amount, AssetId, GateView, Stamp};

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
    /// For each refill that waits, by its id and time. One that is repeated has the same id.
    verdicts: BTreeMap<(B256, u64), Verdict>,
    /// The most room that each float has had since its last refill ended. Signers ask for what is needed
    /// at the time, and anyone can lower that afterwards, with a withdrawal that is refunded.
    most_room: BTreeMap<AssetId, i128>,
}

#[derive(Clone, Copy)]
struct Verdict {
    asset: AssetId,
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
        let (reserve, verdicts, most_room) = Default::default();
        Self { vault, node, sender, reserve, verdicts, most_room }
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
        for (key, verdict) in &self.verdicts {
            if reserve.requests().all(|it| (it.id, it.ready) != *key) {
                self.most_room.remove(&verdict.asset);
            }
        }
        let gate = gate.filter(|it| !it.progress.phase.is_recovering());
        let rooms = gate.map(|it| self.note_rooms(it, &latest)).unwrap_or_default();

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
            let is_due =
                latest.timestamp + u64::from(seconds(self.vault.delay)) / 2 >= request.ready;
            let key = (request.id, request.ready);
            let new = Verdict { asset: token.asset, was_accounted_for: false, doubts: 0 };
            let earlier = self.verdicts.get(&key).copied().unwrap_or(new);
            let verdict = match rooms.get(&token.asset) {
                Some(Ok(room)) if requested <= *room => Verdict { was_accounted_for: true, ..new },
                Some(Ok(_) | Err(Error::Short { .. } | Error::Disagreement(_))) => {
                    earlier.doubted()
                }
                // Until it is due, a ledger that is down or behind may yet account for it.
                _ if is_due && !earlier.was_accounted_for => earlier.doubted(),
                _ => earlier,
            };
            verdicts.insert(key, verdict);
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

    /// How much may be requested of each asset. It looks in every round, to see each need that signers do.
    fn note_rooms(&mut self, gate: &GateView, latest: &Head) -> BTreeMap<AssetId, Result<i128>> {
        let mut rooms = BTreeMap::new();
        for token in self.vault.tokens_at(latest.number) {
            let room = self.room(gate, token, latest).map(|room| {
                *self
                    .most_room
                    .entry(token.asset)
                    .and_modify(|it| *it = room.max(*it))
                    .or_insert(room)
            });
            rooms.insert(token.asset, room);
        }
        rooms
    }

    /// What would leave the float twice its target to spare, if the vault has all that is owed.
    fn room(&self, gate: &GateView, token: &Token, latest: &Head) -> Result<i128> {
        let (vault, node, asset) = (&self.vault, &self.node, token.asset);
        let (books, read) = (books(gate, asset), vault.confirm_whole(node, &gate.into())?);
        vault.require_held(node, asset, books.owed, &read)?;
        // Thieves would stop reporting, so look at the present too.
        let issued = gate.slots.iter().filter_map(|it| it.purpose.redemption());
        let issued: Amount = issued.filter(|it| it.asset == asset).map(|it| it.amount).sum();
        let now = vault.require_held(node, asset, books.owed - books.owed.min(issued), latest)?;
        // The gate calls a payment unpaid until it is reported, and unreported deposits would hide that.
        if !vault.is_current(read.number, node.finalized()?.number) {
            return Err(Error::NotReady("the signers have fallen behind the chain".into()));
        }
        let paid = books.owed - books.owed.min(now.held);
        Ok(2 * token.float.wide() + books.unpaid.wide() - paid.wide() - now.float.wide())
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
