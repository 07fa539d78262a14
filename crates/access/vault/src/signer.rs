//! A signer reports the chain to the ledger, and signs the ledger's payments for the chain.
//!
//! It signs a payment only if its own node bears out all that the ledger has been told. So a majority that
//! lies can mint, but cannot get the further signatures that the float needs.

use std::collections::BTreeMap;

use chain::{Address, B256, Follower, Head, Node, Wallet};
use serde::{Deserialize, Serialize};
use wire::{
    Action, Amount, GATE_HEARTBEAT, GatePhase, GateReport, GateView, Hash, Key, SlotPurpose, Stamp,
};

use crate::balances::{UNREAD_MAX, books};
use crate::cursor::Cursor;
use crate::float::Float;
use crate::log::{Log, numbered};
use crate::maintenance::Maintenance;
use crate::reserve::CHECKED_IN_A_ROUND;
use crate::{Error, Reserve, RestoreTime, Result, Vault, require, tampering};

/// How many blocks one round checks, so that a signer that is far behind saves its progress.
const CHECKED_AT_ONCE_MAX: u64 = 1_000;

pub struct Signer {
    pub(crate) vault: Vault,
    pub(crate) node: Node,
    key: Key,
    wallet: Wallet,
    pub(crate) log: Log,
    /// Keep its progress over a restart, or it checks every block again.
    pub follower: Follower,
    /// Keep this over a restart, or the next round reads the chain again from the vault's start.
    pub checked: Option<Checked>,
    /// The same, past a block whose state the node has pruned. It takes such deposits to have arrived whole,
    /// which stands only if the gate comes to the same.
    presumed: Option<Checked>,
    /// Whether the gate has come to something else, so that it is reading those blocks again.
    has_differed: bool,
    /// Tell it the time before each round.
    pub restore_time: RestoreTime,
    /// Those of the last round, by digest, since signing takes far longer than hashing.
    signatures: BTreeMap<B256, String>,
}

/// What a gate must have come to at `cursor`, by this signer's own reading of the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Checked {
    pub reserve: Address,
    pub cursor: u64,
    pub next_slot: u64,
    pub digest: Hash,
}

#[derive(Debug, Default)]
pub struct Round {
    /// For the ledger, under the signer's key. Sending one twice, late or never does no harm.
    pub actions: Vec<Action>,
    pub problems: Vec<Error>,
}

impl Round {
    pub(crate) fn note<T>(&mut self, result: Result<T, impl Into<Error>>) -> Option<T> {
        result.map_err(|problem| self.problems.push(problem.into())).ok()
    }
}

impl Signer {
    /// `key` is its name at the gate, and `wallet` is one of the float's owners.
    pub fn new(vault: Vault, node: Node, key: Key, wallet: Wallet) -> Self {
        let (follower, (log, checked, presumed, has_differed, signatures)) =
            (vault.follower(&node), Default::default());
        Self {
            vault,
            node,
            key,
            wallet,
            log,
            follower,
            checked,
            presumed,
            has_differed,
            restore_time: RestoreTime::default(),
            signatures,
        }
    }

    /// `gate` must come from a replica that this signer trusts, whose clock then read `now`.
    pub fn round(&mut self, gate: &GateView, now: Stamp) -> Round {
        let mut round = Round::default();
        let Some(finalized) = round.note(self.follower.advance()) else { return round };
        round.note(self.follower.check(CHECKED_IN_A_ROUND));
        round.note(self.follower.search());
        let Some(read) = round.note(self.begin(gate, &finalized)) else { return round };
        // It signs all the same, since a float that needs every owner needs the old key to replace it.
        let (own, signers) = (self.wallet.address(), &self.vault.signers);
        round.note(require(
            signers.contains(&own),
            format_args!("the vault's file does not list {own}"),
        ));
        round.note(self.restore_time.require_passed(gate, &finalized));
        let reserve = Reserve::after(&self.follower, &finalized);
        let float = self.vault.float_at(finalized.number);
        if let Some(&block) = reserve.history.tampered.get(&float) {
            round.problems.push(Error::Unsound(tampering::describe(float, block)));
        }
        let is_true = round.note(self.check(gate));
        if let Some(is_true) = is_true {
            let endorsed = self.endorse(gate, (&read, &reserve), is_true, &mut round);
            round.note(endorsed);
        }
        let report = self.report(gate, &read, &finalized, &mut round);
        if let Some(report) = round.note(report) {
            let heard = gate.heard.iter().find(|it| it.signer == self.key);
            let is_due = is_true.is_some()
                && heard.is_some_and(|it| now.since(it.heard_at) >= GATE_HEARTBEAT);
            let has_voted = |report: &GateReport| {
                gate.votes.iter().any(|it| it.signer == self.key && it.report == report.digest())
            };
            let report = match report {
                Some(report) => (is_due || !has_voted(&report)).then_some(report),
                None => is_due.then(|| gate.next_report()),
            };
            round.actions.extend(report.map(|it| Action::Attest { report: Box::new(it) }));
        }
        round
    }

    /// Ends a disagreement over deposits, or over which payments succeeded, by taking the gate's word.
    pub fn accept(&mut self, gate: &GateView) -> Result<()> {
        let finalized = self.follower.advance()?;
        self.vault.confirm(&self.node, &finalized, &gate.into())?;
        let end = self.vault.cursor(gate.progress.cursor);
        let mut checked = self.catch_up(gate)?;
        while self.vault.cursor(checked.cursor) < end {
            checked = self.catch_up(gate)?;
        }
        // A payment that is signed for one nonce would otherwise be signed for another too.
        if (self.vault.cursor(checked.cursor), checked.next_slot) != (end, gate.progress.next_slot)
        {
            let cause = "the gate has miscounted the float's transactions, so restore its ledger";
            return Err(Error::Disagreement(cause.into()));
        }
        self.checked = Some(Checked { digest: gate.digest, ..checked });
        (self.presumed, self.has_differed) = (None, false);
        Ok(())
    }

    /// The last block that the gate has read.
    fn begin(&mut self, gate: &GateView, finalized: &Head) -> Result<Head> {
        let cause = format_args!("{} is not one of the gate's signers", self.key);
        require(gate.terms.signers.contains(&self.key), cause)?;
        self.vault.check_gate(gate)?;
        if gate.progress.phase == GatePhase::Unconfirmed {
            return Err(Error::NotReady("operators must confirm the restored gate's terms".into()));
        }
        let read = self.vault.confirm_final(&mut self.follower, finalized, &gate.into())?;
        self.require_opened(gate, finalized).map(|()| read)
    }

    /// Whether each deposit and payment that the gate has taken is the chain's. That is not known yet if
    /// this signer is catching up, or if a restore has taken the gate back.
    fn check(&mut self, gate: &GateView) -> Result<bool> {
        let checked = self.catch_up(gate)?;
        let is_level = self.vault.cursor(checked.cursor) == self.vault.cursor(gate.progress.cursor);
        if is_level {
            let was_presumed = self.presumed.take().is_some();
            self.has_differed = was_presumed && checked.digest != gate.digest;
            if checked.digest == gate.digest {
                self.checked = Some(checked);
            } else if !was_presumed {
                let cause = "the gate has taken other deposits or payments than the chain has";
                return Err(Error::Disagreement(cause.into()));
            }
        }
        let cause = "the gate differs from the chain's logs, and the node lacks the old balances that \
                     could say why; use a node that has them, or `--accept`";
        if self.has_differed { Err(Error::Disagreement(cause.into())) } else { Ok(is_level) }
    }

    fn catch_up(&mut self, gate: &GateView) -> Result<Checked> {
        let (vault, digest, next_slot) = (&self.vault, Hash([0; 32]), gate.terms.first_slot);
        let first = Checked { reserve: vault.reserve, cursor: 0, next_slot, digest };
        let end = vault.cursor(gate.progress.cursor);
        let mut checked = self.presumed.or(self.checked).unwrap_or(first);
        for _ in 0..CHECKED_AT_ONCE_MAX {
            let from = vault.cursor(checked.cursor);
            if from >= end {
                break;
            }
            let block = self.log.block((vault, &self.node), &mut self.follower, from.block)?;
            let Some(block) = block else { break };
            let (items, upto) = (&block.items, Cursor::after(from.block).min(end));
            let count = if upto.block == from.block { upto.item } else { items.len() };
            let items = items.get(from.item..count.min(items.len())).unwrap_or_default();
            for item in numbered(items, &mut checked.next_slot) {
                checked.digest = item.extend(checked.digest);
            }
            checked.cursor = upto.position();
            match self.presumed.is_some() || block.refusal.is_some() {
                true => self.presumed = Some(checked),
                false => self.checked = Some(checked),
            }
        }
        Ok(checked)
    }

    fn endorse(
        &mut self,
        gate: &GateView,
        (read, finalized): (&Head, &Reserve),
        is_true: bool,
        round: &mut Round,
    ) -> Result<()> {
        let mut earlier = std::mem::take(&mut self.signatures);
        if gate.slots.is_empty() || !self.vault.is_whole(&gate.into()) {
            return Ok(());
        }
        let (vault, node) = (&self.vault, &self.node);
        let (float, mut slots) = (Float::read(vault, node, gate, read)?, &gate.slots[..]);
        let outgoing = vault.outgoing(node, read.number, read)?;
        if let Some(old) = outgoing {
            let is_given_up = finalized.distrusts(old) && vault.is_handover_late(read.number);
            if !is_given_up && Float::owing(vault, node, gate, (old, read))?.is_some() {
                return Ok(());
            }
            // The old float could still take this slot, so the new one starts with a call that fits any.
            slots = &slots[..1];
        } else if float.address != vault.float_at(finalized.at.number + UNREAD_MAX) {
            // A signature that came late could complete a payment after the others had given it up.
            return Ok(());
        }
        let mut solvent = BTreeMap::new();
        for slot in slots {
            let agreed = match outgoing.is_some() || finalized.distrusts(float.address) {
                true => &SlotPurpose::Empty,
                false => self.agreed(gate, read, &slot.purpose),
            };
            let transaction = self.vault.transaction(float.address, agreed)?;
            let digest =
                transaction.digest(self.vault.chain_id, float.address, float.nonce_of(slot));
            let signature =
                earlier.remove(&digest).unwrap_or_else(|| self.wallet.sign(digest).to_string());
            self.signatures.insert(digest, signature.clone());
            let mut stored = slot.endorsements.iter().filter(|it| it.signer == self.key);
            if stored.any(|it| it.signature == signature) {
                continue;
            }
            let mut is_solvent = |asset| {
                let check =
                    || self.vault.require_held(&self.node, asset, books(gate, asset).owed, read);
                *solvent.entry(asset).or_insert_with(|| round.note(check()).is_some())
            };
            let is_approved = match (agreed, Maintenance::of(agreed)) {
                (SlotPurpose::Pay { redemption }, _) => is_true && is_solvent(redemption.asset),
                // It may be paid in a later slot, so the gate must have counted the earlier ones truly.
                _ if slot.purpose.redemption().is_some() => is_true,
                // A refill's tokens stay in the vault, and the guardians judge its amount.
                (_, Some(refill)) if refill.asset().is_some() => is_true,
                _ => true,
            };
            if is_approved {
                let purpose = Box::new(slot.purpose.clone());
                round.actions.push(Action::Endorse { slot: slot.slot, purpose, signature });
            }
        }
        Ok(())
    }

    /// What must not run is signed as nothing, so that it holds up no later slot. A payment then waits at
    /// the gate again.
    fn agreed<'a>(
        &self,
        gate: &GateView,
        read: &Head,
        purpose: &'a SlotPurpose,
    ) -> &'a SlotPurpose {
        let signers = &self.vault.signers;
        let is_agreed = match (purpose.redemption(), Maintenance::of(purpose)) {
            (Some(it), _) => {
                let books = books(gate, it.asset);
                // A payment from before its token's first block would not be reported as one.
                self.vault.token(it.asset).is_ok_and(|it| it.since <= read.number)
                    && books.short() == Amount::ZERO
                    && books.payable != Some(Amount::ZERO)
            }
            // A majority at the gate could otherwise give itself the float.
            (_, Some(Maintenance::ReplaceSigner { old, next, .. })) => {
                !signers.contains(&old) && signers.contains(&next)
            }
            _ => true,
        };
        if is_agreed { purpose } else { &SlotPurpose::Empty }
    }
}
