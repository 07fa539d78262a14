//! A signer reports the chain to the ledger, and signs the ledger's payments for the chain.
//!
//! It signs a payment only if its own node bears out all that the ledger has been told. So a majority that
//! lies can mint, but cannot get the further signatures that the float needs.

use std::collections::BTreeMap;

use chain::{Address, B256, Head, Node, Wallet};
use serde::{Deserialize, Serialize};
use wire::{
    Action, GATE_HEARTBEAT, GatePhase, GateReport, GateView, Hash, Key, SlotPurpose, Stamp,
};

use crate::balances::books;
use crate::cursor::Cursor;
use crate::log::{Log, numbered};
use crate::maintenance::Maintenance;
use crate::payment::Float;
use crate::{Error, Reserve, RestoreTime, Result, Vault, require};

/// How many blocks one round checks, so that a signer that is far behind saves its progress.
const CHECKED_AT_ONCE_MAX: u64 = 1_000;

pub struct Signer {
    pub(crate) vault: Vault,
    pub(crate) node: Node,
    key: Key,
    wallet: Wallet,
    pub(crate) log: Log,
    /// As of the last report.
    pub(crate) reserve: Reserve,
    /// Keep this over a restart, or the next round reads the chain again from the vault's start.
    pub checked: Option<Checked>,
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
    fn note<T>(&mut self, result: Result<T>) -> Option<T> {
        result.map_err(|problem| self.problems.push(problem)).ok()
    }
}

impl Signer {
    /// `key` is its name at the gate, and `wallet` is one of the float's owners.
    pub fn new(vault: Vault, node: Node, key: Key, wallet: Wallet) -> Self {
        let (log, reserve, checked, restore_time, signatures) = Default::default();
        Self { vault, node, key, wallet, log, reserve, checked, restore_time, signatures }
    }

    /// `gate` must come from a replica that this signer trusts, whose clock then read `now`.
    pub fn round(&mut self, gate: &GateView, now: Stamp) -> Round {
        let mut round = Round::default();
        let Some((read, finalized)) = round.note(self.begin(gate)) else { return round };
        // It signs all the same, since a float that needs every owner needs the old key to replace it.
        let (own, signers) = (self.wallet.address(), &self.vault.signers);
        round.note(require(
            signers.contains(&own),
            format_args!("the vault's file does not list {own}"),
        ));
        round.note(self.restore_time.require_passed(gate, &finalized));
        let is_true = round.note(self.check(gate));
        if let Some(is_true) = is_true {
            let endorsed = self.endorse(gate, &read, is_true, &mut round);
            round.note(endorsed);
        }
        if let Some(report) = round.note(self.report(gate, &read, &finalized)) {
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
        self.vault.confirm(&self.node, &self.node.finalized()?, &gate.into())?;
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
        Ok(())
    }

    /// The last block that the gate has read, and the last that is final.
    fn begin(&self, gate: &GateView) -> Result<(Head, Head)> {
        let cause = format_args!("{} is not one of the gate's signers", self.key);
        require(gate.terms.signers.contains(&self.key), cause)?;
        self.vault.check_gate(gate)?;
        if gate.progress.phase == GatePhase::Unconfirmed {
            return Err(Error::NotReady("operators must confirm the restored gate's terms".into()));
        }
        let finalized = self.node.finalized()?;
        let read = self.vault.confirm(&self.node, &finalized, &gate.into())?;
        self.require_opened(gate, &finalized).map(|()| (read, finalized))
    }

    /// Whether each deposit and payment that the gate has taken is the chain's. That is not known yet if
    /// this signer is catching up, or if a restore has taken the gate back.
    fn check(&mut self, gate: &GateView) -> Result<bool> {
        let checked = self.catch_up(gate)?;
        match self.vault.cursor(checked.cursor) == self.vault.cursor(gate.progress.cursor) {
            true if checked.digest != gate.digest => Err(Error::Disagreement(
                "the gate has taken other deposits or payments than the chain has".into(),
            )),
            is_level => Ok(is_level),
        }
    }

    fn catch_up(&mut self, gate: &GateView) -> Result<Checked> {
        let (vault, digest, next_slot) = (&self.vault, Hash([0; 32]), gate.terms.first_slot);
        let first = Checked { reserve: vault.reserve, cursor: 0, next_slot, digest };
        let checked = self.checked.get_or_insert(first);
        let end = vault.cursor(gate.progress.cursor);
        for _ in 0..CHECKED_AT_ONCE_MAX {
            let from = vault.cursor(checked.cursor);
            if from >= end {
                break;
            }
            let items = &self.log.block(vault, &self.node, from.block)?.items;
            let upto = Cursor::after(from.block).min(end);
            let count = if upto.block == from.block { upto.item } else { items.len() };
            let items = items.get(from.item..count.min(items.len())).unwrap_or_default();
            for item in numbered(items, &mut checked.next_slot) {
                checked.digest = item.extend(checked.digest);
            }
            checked.cursor = upto.position();
        }
        Ok(*checked)
    }

    fn endorse(
        &mut self,
        gate: &GateView,
        read: &Head,
        is_true: bool,
        round: &mut Round,
    ) -> Result<()> {
        let mut earlier = std::mem::take(&mut self.signatures);
        if gate.slots.is_empty() || !self.vault.is_whole(&gate.into()) {
            return Ok(());
        }
        let float = Float::read(&self.vault, &self.node, gate, read)?;
        let mut solvent = BTreeMap::new();
        for slot in &gate.slots {
            let transaction = self.vault.transaction(float.address, self.agreed(&slot.purpose))?;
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
            let is_approved = match (&slot.purpose, Maintenance::of(&slot.purpose)) {
                (SlotPurpose::Pay { redemption }, _) => is_true && is_solvent(redemption.asset),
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

    /// A change of signer that this one's file lacks is signed as nothing. A majority at the gate could
    /// otherwise give itself the float.
    fn agreed<'a>(&self, purpose: &'a SlotPurpose) -> &'a SlotPurpose {
        let signers = &self.vault.signers;
        match Maintenance::of(purpose) {
            Some(Maintenance::ReplaceSigner { old, next, .. })
                if signers.contains(&old) || !signers.contains(&next) =>
            {
                &SlotPurpose::Empty
            }
            _ => purpose,
        }
    }
}
