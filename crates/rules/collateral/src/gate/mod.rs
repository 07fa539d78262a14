//! The gate: units are minted for what its signers report was deposited outside, and are burned to be
//! paid there.
//!
//! A report must follow the cursor, so each deposit is credited once. A redemption has one slot at a
//! time, and the outside uses each slot once, so it is paid once. `recovery.rs` keeps both true across
//! a restore. A block that does not concern the gate costs it a few comparisons.

mod books;
mod debts;
mod deposits;
mod recovery;
mod redemptions;
mod reports;
mod reserves;
mod waits;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{
    Amount, AssetId, Basis, Command, Event, GateBacklog, GateDebt, GateEntry, GateEntryKind,
    GatePhase, GateProgress, GateSlot, GateTerms, GateView, GateVote, Key, LedgerId, ParkedDeposit,
    Redemption, Refusal, Stamp, check_gate_position,
};

use self::books::Books;
use crate::Collateral;
use crate::funds::Funds;

/// Every cut stores all of this, so each list has a limit.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Gate {
    terms: GateTerms,
    progress: GateProgress,
    /// At most one for each signer.
    votes: Vec<GateVote>,
    digest: wire::Hash,
    heard: Vec<wire::GateSigner>,
    books: BTreeMap<AssetId, Books>,
    /// Consecutive, from the next slot on.
    slots: VecDeque<GateSlot>,
    calls: VecDeque<String>,
    /// The redemptions that have no slot, by id.
    queued: BTreeMap<u64, Redemption>,
    last_redemption: u64,
    parked: BTreeMap<(AssetId, u64), ParkedDeposit>,
    /// They wait for the next repair.
    debts: BTreeMap<(Key, AssetId), Amount>,
    told: reserves::Told,
    /// From version 7. It is stored after the rest.
    #[borsh(skip)]
    pub waits: waits::Waits,
    /// Whether this block has changed it, so that more slots may be due.
    #[borsh(skip)]
    has_changed: bool,
}

impl Gate {
    fn new(context: &Context, terms: &GateTerms) -> Self {
        let restore = context.since_restore.map_or(0, |age| context.block.stamp.0 - age.0);
        // The backup may be from before the gate was first set, even if the ledger has been reopened.
        let may_be_lost = context.closed
            || context.since_restore.is_some()
                && context.version.has(wire::Change::NewGatesRecover);
        let progress = GateProgress {
            phase: if may_be_lost { GatePhase::Unconfirmed } else { GatePhase::Open },
            restore: Stamp(restore),
            cursor: 0,
            mark: String::new(),
            next_slot: terms.first_slot,
            deposits: 0,
        };
        let (votes, books, slots, calls, queued, parked, debts, told) = Default::default();
        let (terms, last_redemption, has_changed) = (terms.clone(), restore, false);
        Self {
            terms,
            progress,
            votes,
            digest: wire::Hash([0; 32]),
            heard: vec![],
            books,
            slots,
            calls,
            queued,
            last_redemption,
            parked,
            debts,
            told,
            waits: Default::default(),
            has_changed,
        }
    }

    pub fn is_recovering(&self) -> bool {
        self.progress.phase.is_recovering()
    }

    pub fn view(&self, funds: &Funds) -> GateView {
        GateView {
            terms: self.terms.clone(),
            progress: self.progress.clone(),
            votes: self.votes.clone(),
            digest: self.digest,
            heard: self.heard.clone(),
            books: self.books.iter().map(|(&id, it)| it.view(id, funds.minted(id))).collect(),
            slots: self.slots.iter().cloned().collect(),
            calls: self.calls.iter().cloned().collect(),
        }
    }

    pub fn backlog(&self, owner: Option<Key>) -> GateBacklog {
        let is_wanted = |key: Key| owner.is_none_or(|owner| owner == key);
        let names = owner.map(|owner| [owner.to_string(), wire::Address(owner).to_string()]);
        let is_named = |to: &str| {
            names.as_ref().is_none_or(|names| names.iter().any(|it| it.eq_ignore_ascii_case(to)))
        };
        let debt = |(&(owner, asset), &amount)| GateDebt { owner, asset, amount };
        GateBacklog {
            queued: self.queued.values().filter(|it| is_wanted(it.owner)).cloned().collect(),
            parked: self.parked.values().filter(|it| is_named(&it.to)).cloned().collect(),
            debts: self.debts.iter().map(debt).filter(|it| is_wanted(it.owner)).collect(),
        }
    }

    fn books(&mut self, asset: AssetId) -> &mut Books {
        self.books.entry(asset).or_default()
    }

    pub(crate) fn has_signer(&self, key: &Key) -> bool {
        self.terms.signers.contains(key)
    }

    /// A restore may have put replaced signers back, so none counts until the operators say so.
    fn require_signer(&self, signer: Key) -> Result<(), Refusal> {
        match self.progress.phase {
            _ if !self.terms.signers.contains(&signer) => Err(Refusal::NotAllowed),
            GatePhase::Unconfirmed => Err(Refusal::CLOSED),
            _ => Ok(()),
        }
    }

    fn announce(&self, context: &mut Context) {
        context.emit(Event::GateMoved { progress: Box::new(self.progress.clone()) });
    }
}

/// The gate while it is being changed, with the rest of its ledger.
struct Change<'a> {
    gate: &'a mut Gate,
    ledger: &'a mut Collateral,
    context: &'a mut Context,
}

/// What the entries about one deposit, redemption or debt have in common.
#[derive(Clone, Copy)]
struct Subject<'a> {
    owner: Option<Key>,
    asset: AssetId,
    number: Option<u64>,
    slot: Option<u64>,
    reference: &'a str,
}

impl<'a> Subject<'a> {
    fn holding(owner: Key, asset: AssetId) -> Self {
        Self { owner: Some(owner), asset, number: None, slot: None, reference: "" }
    }

    fn redemption(it: &'a Redemption) -> Self {
        Self { number: Some(it.id), reference: &it.to, ..Self::holding(it.owner, it.asset) }
    }
}

impl Change<'_> {
    fn record(&mut self, kind: GateEntryKind, subject: Subject, amount: Amount) {
        let Subject { owner, asset, number, slot, reference } = subject;
        let free = owner.map_or(Amount::ZERO, |owner| self.ledger.funds.balance(owner, asset));
        let reference = reference.to_owned();
        let entry = GateEntry { kind, owner, asset, amount, free, number, slot, reference };
        self.context.emit(Event::Gate { entry: Box::new(entry) });
    }

    /// Mints or burns the owner's free units, as `kind` says. The caller has checked that it can.
    fn post(&mut self, kind: GateEntryKind, subject: Subject, amount: Amount) {
        let (owner, asset) = (subject.owner.expect("only an owner has units"), subject.asset);
        if kind.sign() > 0 {
            self.ledger.funds.create(self.context, owner, asset, amount);
            self.gate.books(asset).count_credited(amount);
        } else {
            self.ledger.funds.burn(self.context, owner, asset, amount);
            self.ledger.drop_keeper_if_empty(owner, asset);
            self.gate.books(asset).count_burned(amount);
        }
        self.record(kind, subject, amount);
    }
}

impl Collateral {
    fn gate(&self) -> Result<&Gate, Refusal> {
        self.gate.as_deref().ok_or_else(|| Refusal::invalid("this ledger has no gate"))
    }

    /// The caller has checked that there is a gate, and all else that could refuse the change.
    fn change_gate<T>(&mut self, context: &mut Context, work: impl FnOnce(&mut Change) -> T) -> T {
        let mut shared = self.gate.take().expect("there is a gate");
        let gate = Arc::make_mut(&mut shared);
        gate.has_changed = true;
        let result = work(&mut Change { gate, ledger: self, context });
        self.gate = Some(shared);
        result
    }

    pub(crate) fn require_ungated(&self, asset: AssetId) -> Result<(), Refusal> {
        let is_gated = self.gate.as_ref().is_some_and(|it| it.terms.of(asset).is_some());
        Refusal::unless(!is_gated, "only deposits through the gate create this asset")
    }

    pub(crate) fn set_gate(
        &mut self,
        context: &mut Context,
        terms: &GateTerms,
        cursor: Option<u64>,
        command: &Command,
    ) -> Result<(), Refusal> {
        let current = self.gate.as_ref().map(|it| &it.terms);
        Basis::of(&current, &Some(terms)).require_unchanged(command, context.version)?;
        terms.check(current)?;
        check_gate_position("cursor", cursor.unwrap_or(0))?;
        terms.assets.iter().try_for_each(|it| self.funds.supply(it.asset).map(drop))?;
        // Its recovery may take units from liens, which only a statement can tell the venue.
        let is_repaired = context.closed && context.require_open(LedgerId::VENUE).is_ok();
        let cause = "a restored ledger's gate is set before its repair; suspend the link again, or \
                     reopen the ledger if it never had a gate";
        Refusal::unless(current.is_some() || !is_repaired, cause)?;

        self.gate.get_or_insert_with(|| Arc::new(Gate::new(context, terms)));
        self.change_gate(context, |Change { gate, context, .. }| {
            gate.terms.clone_from(terms);
            gate.votes.clear();
            let listed = |&signer| wire::GateSigner { signer, heard_at: context.block.stamp };
            gate.heard = terms.signers.iter().map(listed).collect();
            for slot in &mut gate.slots {
                slot.endorsements.retain(|it| terms.signers.contains(&it.signer));
            }
            terms.assets.iter().for_each(|it| _ = gate.books(it.asset));
            if let Some(cursor) = cursor {
                (gate.progress.cursor, gate.progress.mark) = (cursor, String::new());
            }
            if gate.progress.phase == GatePhase::Unconfirmed {
                gate.progress.phase = GatePhase::Reading;
            }
            gate.announce(context);
        });
        Ok(())
    }
}
