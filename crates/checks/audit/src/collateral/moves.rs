//! Moves of collateral: what a drop frees goes on only where its owner's parent asked.

use std::collections::{BTreeSet, VecDeque};

use wire::*;

use super::Collateral;
use crate::money::Executed;
use crate::report::{Findings, require};
use crate::wide::wide;
use crate::{Map, family};

/// They are not saved or exported, so a later audit holds an unknown move only to its family.
#[derive(Default)]
pub struct Moves {
    are_all_known: bool,
    asked: Map<LienId, Asked>,
    /// Those that the current block's events show.
    shown: VecDeque<Shown>,
    /// The liens whose moves it has refused for the limit on small holders, which the audit does not count.
    too_small: BTreeSet<LienId>,
}

struct Asked {
    to: Key,
    most: Amount,
    life: Option<Span>,
    deadline: Height,
    is_granted: bool,
}

struct Shown {
    /// As the drop left it.
    source: Option<Lien>,
    to: Key,
    amount: Amount,
    new: Option<Lien>,
}

impl Moves {
    pub fn founded() -> Self {
        Self { are_all_known: true, ..Self::default() }
    }

    pub fn end(&mut self, lien: LienId) {
        self.asked.remove(&lien);
    }

    pub fn answer(&mut self, lien: LienId, deadline: Height, granted: bool) {
        if let Some(asked) = self.asked.get_mut(&lien).filter(|it| it.deadline == deadline) {
            asked.is_granted = granted;
            if !granted {
                self.end(lien);
            }
        }
    }

    /// Messages run before commands, so the transfers and locks of moves come first.
    pub fn begin_block(&mut self, block: &Executed) {
        let (mut transfers, mut locks) = (0, 0);
        for (signed, _) in &block.accepted {
            match signed.command.action.inner() {
                Action::Transfer { .. }
                | Action::FundSubAccount { upkeep: Upkeep::TopUp { .. }, .. } => transfers += 1,
                Action::Lock { .. } | Action::Keep { upkeep: Upkeep::Lock { .. }, .. } => {
                    locks += 1
                }
                Action::FundSubAccount { upkeep: Upkeep::Lock { .. }, .. } => {
                    (transfers, locks) = (transfers + 1, locks + 1)
                }
                _ => {}
            }
        }
        self.shown.clear();
        self.too_small.clear();
        let mut new = None;
        for event in block.record.effects.events.iter().rev() {
            match *event {
                Event::Lien { change: LienChange::Locked, .. } if locks > 0 => locks -= 1,
                Event::Lien { change: LienChange::Locked, lien, .. } => new = Some(lien),
                Event::Transfer { kind: TransferKind::Sent { .. }, .. } if transfers > 0 => {
                    transfers -= 1
                }
                Event::Transfer { kind: TransferKind::Sent { to }, amount, .. } => {
                    self.shown.push_front(Shown { source: None, to, amount, new: new.take() })
                }
                Event::Lien { change: LienChange::Released, lien, .. } => {
                    if let Some(next) = self.shown.front_mut() {
                        next.source.get_or_insert(lien);
                    }
                }
                Event::ReleaseRefused { lien, refusal: Refusal::BelowMinimum { .. }, .. } => {
                    self.too_small.insert(lien);
                }
                Event::Operated { ref operation }
                    if matches!(**operation, Operation::RepairLink { .. }) =>
                {
                    self.asked.clear()
                }
                _ => {}
            }
        }
    }
}

impl Collateral {
    pub(super) fn begin_move(&mut self, command: &Command, out: &mut Findings) {
        let Action::MoveCollateral { lien, to, amount, life, seize_max } = command.action else {
            return;
        };
        let source = self.live(lien);
        let owner = source.map_or(command.signer, |it| it.owner);
        family::require_owner(command.signer, to, out);
        let release = family::as_own(command, owner, Action::Release { lien, amount }, out);
        self.owned(lien, release.signer, out);
        let deadline = self.deadline_of(command, None);
        self.send(Message::MoveRequested { lien, owner, amount, deadline, seize_max });
        let most = amount.or(source.map(|it| it.remaining)).unwrap_or_default();
        self.moves.asked.insert(lien, Asked { to, most, life, deadline, is_granted: false });
    }

    /// Passes on what has just been `dropped` from `source`. A move that this leaves out shows as a
    /// wrong balance.
    pub(super) fn finish_move(&mut self, source: Lien, dropped: Amount, out: &mut Findings) {
        let Lien { id, owner, asset, .. } = source;
        let is_granted = self.moves.asked.get(&id).is_some_and(|it| it.is_granted);
        let asked = is_granted.then(|| self.moves.asked.remove(&id)).flatten();
        let asked = asked.filter(|_| dropped > Amount::ZERO);
        let is_shown = self.moves.shown.front().is_some_and(|it| it.source == Some(source));
        let Some(Shown { to, amount, new, .. }) =
            is_shown.then(|| self.moves.shown.pop_front()).flatten()
        else {
            let may_stay = asked.is_none() || self.moves.too_small.contains(&id);
            require!(out, may_stay, WrongLien, "what lien {id} dropped was not moved");
            return;
        };
        let is_allowed = match &asked {
            Some(it) => {
                (it.to, it.most.min(dropped), it.life.is_some()) == (to, amount, new.is_some())
            }
            None => {
                !self.moves.are_all_known && family::are_relatives(owner, to) && amount <= dropped
            }
        };
        require!(out, is_allowed, Unauthorised, "nobody asked to move {amount} of {id} to {to}");
        self.add_free(owner, asset, -wide(amount), out);
        self.add_free(to, asset, wide(amount), out);
        if let Some(told) = new {
            let shown_life = self.protocol.span_of(self.height.until(told.expiry));
            let life = asked.and_then(|it| it.life).unwrap_or(shown_life);
            self.open_lien(to, asset, (amount, life), &told, out);
        }
    }
}
