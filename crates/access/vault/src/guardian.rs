//! A guardian cancels each request on the reserve that the ledger does not account for.
//!
//! It trusts no signer. Thieves with the signers' keys can mint and redeem, so it accepts a refill only
//! while its own node shows that all that is owed is there.
//!
//! A round cancels first, with whatever it has learned, so no failure or limit in its other work delays that.

use std::collections::BTreeMap;

use chain::abi::AccessManager::hasRoleCall;
use chain::{Address, B256, Call, Follower, Head, Node, Sender};
use wire::{Amount, AssetId, GateView, Stamp};

use crate::balances::books;
use crate::changes::Edit;
use crate::file::seconds;
use crate::reserve::{CHECKED_IN_A_ROUND, GUARDIAN, require_checked};
use crate::{Error, Request, Reserve, Result, Round, Token, Vault};

/// The ledger and the chain are read at different moments, so one doubt may be chance.
const DOUBTS_MAX: u8 = 3;
/// As for a carrier.
const IN_FLIGHT_MAX: usize = 16;
/// A cancellation takes about 42,000, and repeats the request's data.
const CANCEL_GAS: u64 = 100_000;
/// The most that Ethereum charges for a byte that is zero, and for any other. It covers their handling too.
const GAS_PER_BYTE: [u64; 2] = [10, 40];
/// Nodes may refuse a larger cancellation, and nothing runs after one that they refuse.
const USUAL_BYTES_MAX: usize = 4_096;

pub struct Guardian {
    vault: Vault,
    node: Node,
    sender: Sender,
    /// Keep its progress over a restart, or it checks every block again.
    pub follower: Follower,
    /// The float whose origin has passed, with the reserve's.
    inspected: Option<Address>,
    /// The float whose origin has failed. Its set-up could have tampered with it, and left no log.
    suspect: Option<Address>,
    /// The ledger's block in the last round that could read it.
    ledger_block: Option<u64>,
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
        let follower = vault.follower(&node);
        let (inspected, suspect, ledger_block, verdicts, most_room) = Default::default();
        Self {
            vault,
            node,
            sender,
            follower,
            inspected,
            suspect,
            ledger_block,
            verdicts,
            most_room,
        }
    }

    /// Returns what is wrong. `gate` comes with its ledger's block, and is `None` if that cannot be read.
    pub fn round(&mut self, gate: Option<(u64, &GateView)>) -> Vec<Error> {
        let mut round = Round::default();
        let finalized = round.note(self.follower.advance());
        let tail = round.note(self.follower.read_tail());
        let is_current = finalized.is_some() && tail.is_some();
        let Some(latest) = tail.or_else(|| round.note(self.node.latest())) else {
            return round.problems;
        };
        // What is known already does not wait for a long search, nor what that finds for the checks.
        let mut cancelled = vec![];
        self.cancel(&latest, &mut cancelled, &mut round);
        round.note(self.follower.search());
        self.cancel(&latest, &mut cancelled, &mut round);
        round.note(self.follower.check(CHECKED_IN_A_ROUND));
        let reserve = self.cancel(&latest, &mut cancelled, &mut round);
        round.problems.extend(self.vault.strange_requests(&reserve).into_iter().map(unknown));

        if is_current {
            self.forget_ended(&reserve);
        }
        self.judge_refills(gate, finalized.as_ref(), &reserve, &mut round);
        self.cancel(&latest, &mut cancelled, &mut round);
        round.note(self.require_role(&reserve));
        if is_current {
            round.note(self.inspect(&reserve));
        }
        round.problems
    }

    /// Cancels what is unwanted by the logs so far, unless that is what `cancelled` has already.
    fn cancel(&mut self, latest: &Head, cancelled: &mut Vec<Call>, round: &mut Round) -> Reserve {
        let reserve = Reserve::after(&self.follower, latest);
        let mut unwanted = self.vault.strange_requests(&reserve);
        // Nobody but the operators can cancel their changes to the reserve's rules.
        unwanted.retain(|it| it.target != self.vault.reserve);
        unwanted.extend(reserve.requests().filter(|it| {
            let verdict = self.verdicts.get(&(it.id, it.ready));
            verdict.is_some_and(|it| it.doubts == DOUBTS_MAX) && self.is_due(it, latest)
        }));
        unwanted.sort_by_key(|it| (it.data.len().max(USUAL_BYTES_MAX), it.ready, it.id));
        unwanted.dedup_by_key(|it| it.id);
        let calls = Vec::from_iter(unwanted.iter().map(|it| it.cancellation(&self.vault)));
        if calls != *cancelled {
            round.note(self.send(&calls, latest));
            *cancelled = calls;
        }
        reserve
    }

    fn send(&mut self, calls: &[Call], latest: &Head) -> Result<()> {
        // Only a sure failure is a reason not to send one.
        let fails = |it| matches!(self.node.attempt(self.sender.address(), it, latest), Ok(None));
        let calls =
            Vec::from_iter(calls.iter().filter(|it| !fails(it)).take(IN_FLIGHT_MAX).cloned());
        let gas = |call: &Call| {
            CANCEL_GAS + call.data.iter().map(|it| GAS_PER_BYTE[usize::from(*it != 0)]).sum::<u64>()
        };
        match self.sender.pursue(latest, &calls, gas)? {
            0 => {}
            count => tracing::warn!(count, "cancelling requests on the reserve"),
        }
        Ok(())
    }

    fn is_due(&self, refill: &Request, latest: &Head) -> bool {
        latest.timestamp + u64::from(seconds(self.vault.delay)) / 2 >= refill.ready
    }

    fn forget_ended(&mut self, reserve: &Reserve) {
        self.verdicts.retain(|key, verdict| {
            let waits = reserve.requests().any(|it| (it.id, it.ready) == *key);
            if !waits {
                self.most_room.remove(&verdict.asset);
            }
            waits
        });
    }

    /// It looks at each token in every round, to see each need that signers do.
    fn judge_refills(
        &mut self,
        gate: Option<(u64, &GateView)>,
        finalized: Option<&Head>,
        reserve: &Reserve,
        round: &mut Round,
    ) {
        // A replica that is cut off keeps its last block, by which later payments look like a theft.
        let is_fresh = gate.is_some_and(|it| self.ledger_block.replace(it.0) != Some(it.0));
        let gate = gate.map(|it| it.1).filter(|it| !it.progress.phase.is_recovering());
        let (latest, float) = (&reserve.at, self.vault.float_at(reserve.at.number));
        for token in self.vault.tokens.clone() {
            let asset = token.asset;
            let refills =
                reserve.requests().filter_map(|it| Some((it, it.refill(&self.vault, float)?)));
            let refills = refills.filter(|(_, it)| it.0.asset == asset);
            let refills = Vec::from_iter(refills.map(|(request, it)| (request, it.1)));
            let requested: i128 = refills.iter().map(|it| it.1.wide()).sum();
            let known = gate.zip(finalized).filter(|_| token.since <= latest.number);
            let is_needed = match known.map(|it| self.room(it, &token, latest)) {
                _ if self.suspect == Some(float) => Some(false),
                Some(Ok(room)) => {
                    let most = self.most_room.entry(asset).or_insert(room);
                    *most = room.max(*most);
                    Some(requested <= *most)
                }
                Some(Err(Error::Short { .. } | Error::Disagreement(_))) => Some(false),
                Some(Err(error @ (Error::Chain(_) | Error::NodeBehind { .. }))) => {
                    round.note(Err::<bool, _>(error))
                }
                _ => None,
            };
            for (request, amount) in refills {
                let new = Verdict { asset, was_accounted_for: false, doubts: 0 };
                let is_due = self.is_due(request, latest);
                let verdict = self.verdicts.entry((request.id, request.ready)).or_insert(new);
                *verdict = match is_needed {
                    Some(true) => Verdict { was_accounted_for: true, ..new },
                    Some(false) if is_fresh => verdict.doubted(),
                    // Until it is due, a ledger that is down or behind may yet account for it.
                    _ if is_due && !verdict.was_accounted_for => verdict.doubted(),
                    _ => *verdict,
                };
                if verdict.doubts == DOUBTS_MAX {
                    let cause = format!("a refill of {amount} of asset {asset}");
                    round.problems.push(Error::UnknownRequest(cause));
                }
            }
        }
    }

    /// What would leave the float twice its target to spare, if the vault has all that is owed.
    fn room(
        &mut self,
        (gate, finalized): (&GateView, &Head),
        token: &Token,
        latest: &Head,
    ) -> Result<i128> {
        let (vault, node, asset) = (&self.vault, &self.node, token.asset);
        let read = vault.confirm_final(&mut self.follower, finalized, &gate.into())?;
        vault.require_whole(&gate.into())?;
        let books = books(gate, asset);
        vault.require_held(node, asset, books.owed, &read)?;
        // Thieves would stop reporting, so look at the present too.
        let issued = gate.slots.iter().filter_map(|it| it.purpose.redemption());
        let issued: Amount = issued.filter(|it| it.asset == asset).map(|it| it.amount).sum();
        let now = vault.require_held(node, asset, books.owed - books.owed.min(issued), latest)?;
        // The gate calls a payment unpaid until it is reported, and unreported deposits would hide that.
        if !vault.is_current(read.number, finalized.number) {
            return Err(Error::NotReady("the signers have fallen behind the chain".into()));
        }
        let paid = books.owed - books.owed.min(now.held);
        Ok(2 * token.float.wide() + books.unpaid.wide() - paid.wide() - now.float.wide())
    }

    fn require_role(&self, reserve: &Reserve) -> Result<()> {
        let account = self.sender.address();
        let grant = Edit::Grant { role: GUARDIAN, account, delay: 0 };
        if self.vault.is_guardian(&self.node, account, &reserve.at)? {
            Ok(())
        } else if self.vault.notice(reserve, grant).is_some() {
            let cause =
                "this guardian can cancel nothing until its notice has ended and been applied";
            Err(Error::NotReady(format!("{cause}, so keep the old one running")))
        } else {
            Err(Error::CannotCancel(account))
        }
    }

    fn inspect(&mut self, reserve: &Reserve) -> Result<()> {
        let (vault, float) = (&self.vault, self.vault.float_at(reserve.at.number));
        // A log that is missing would look like a role that is.
        require_checked(&self.follower)?;
        if self.inspected != Some(float) {
            match vault.check_floats_origin(&self.node, float, &reserve.at) {
                Ok(()) => self.suspect = None,
                Err(error) => {
                    if matches!(error, Error::Unsound(_)) {
                        self.suspect = Some(float);
                    }
                    return Err(error);
                }
            }
            vault.check_reserves_origin(&self.node, reserve)?;
            self.inspected = Some(float);
        }
        vault.check_rules(&self.node, reserve)
    }
}

impl Vault {
    /// Whether `account` could cancel a request after the block `at`, whatever the file wants.
    pub fn is_guardian(&self, node: &Node, account: Address, at: &Head) -> Result<bool> {
        Ok(node.read(self.reserve, hasRoleCall { role: GUARDIAN, account }, at)?.isMember)
    }
}

fn unknown(&Request { caller, target, ready, .. }: &Request) -> Error {
    let ready = Stamp(ready.saturating_mul(1_000_000));
    Error::UnknownRequest(format!("{caller} can call {target} from {ready}"))
}
