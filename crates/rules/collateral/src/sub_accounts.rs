//! Funding sub-accounts, and moving collateral between the accounts of one parent.
//!
//! A move is a release, and then a transfer and a lock in the block that proves its drop. The units
//! back neither account on the way, so a late relay only delays them.

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::OrdMap;
use ledger::Context;
use ledger::stored::{read_map, write_map};
use wire::{
    Amount, Change, Command, Event, Height, Key, LedgerId, Lien, LienId, Message, Outcome, Refusal,
    Span, Upkeep, Usd, Version,
};

use crate::{Collateral, LIENS_PER_OWNER_MAX, funds};

/// The most moves that may await the venue's answer on one ledger. Every cut stores them all.
pub const MOVES_MAX: usize = 10_000;

/// By the serial of the lien that each one leaves. It stays empty before version 4.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Moves(
    #[borsh(serialize_with = "write_map", deserialize_with = "read_map")] OrdMap<u64, Move>,
);

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Move {
    destination: Destination,
    amount_max: Amount,
    /// That of its request. The answer repeats it, which tells it from a move that a repair ended.
    deadline: Height,
    /// Whether the venue has said that the lien's next drop is this move's.
    is_granted: bool,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Destination {
    pub to: Key,
    /// That of the new lien. With none, the units are left free.
    pub life: Option<Span>,
}

impl Moves {
    pub fn answer(&mut self, lien: LienId, deadline: Height, granted: bool) {
        match self.0.get_mut(&lien.serial).filter(|it| it.deadline == deadline) {
            Some(waiting) if granted => waiting.is_granted = true,
            Some(_) => _ = self.end(lien),
            None => {}
        }
    }

    /// Ends the move that a drop of `lien` belongs to, if there is one.
    pub fn take_granted(&mut self, lien: LienId) -> Option<Move> {
        if self.0.get(&lien.serial)?.is_granted { self.end(lien) } else { None }
    }

    pub fn end(&mut self, lien: LienId) -> Option<Move> {
        if self.0.is_empty() { None } else { self.0.remove(&lien.serial) }
    }
}

impl Collateral {
    /// Locks or tops up for `account`, from its parent's free funds.
    pub(crate) fn fund_sub_account(
        &mut self,
        context: &mut Context,
        command: &Command,
        account: Key,
        upkeep: Upkeep,
    ) -> Outcome {
        let parent = command.signer;
        parent.require_parent_of(&account)?;
        match upkeep {
            Upkeep::Lock { asset, amount, life } => {
                self.lock(context, parent, account, asset, amount, life)
            }
            Upkeep::TopUp { lien, amount, life } => {
                self.top_up(context, parent, self.lien_of(context, account, lien)?, amount, life)
            }
            Upkeep::Extend { .. } => {
                self.run(context, &Command { signer: account, action: upkeep.into(), ..*command })
            }
        }
    }

    pub(crate) fn begin_move(
        &mut self,
        context: &mut Context,
        command: &Command,
        id: LienId,
        (amount, seize_max): (Option<Amount>, Option<Usd>),
        destination: Destination,
    ) -> Result<(), Refusal> {
        let (Destination { to, life }, now) = (destination, context.block);
        let lien = self.liens.get(id, now.height).filter(|it| command.signer.owns(&it.owner));
        let lien @ Lien { owner, asset, remaining, .. } =
            lien.ok_or(Refusal::UnknownLien { lien: id })?;
        command.signer.require_owner_of_both(&owner, &to)?;
        to.check_usable()?;
        let amount_max = amount.unwrap_or(remaining);
        funds::require(amount_max, remaining)?;
        self.funds.holders.check_command(owner, asset, now.stamp)?;
        self.funds.holders.check_transfer(owner, to, asset, amount_max)?;
        if let Some(life) = life {
            self.check_new_lien(context, to, life)?;
        }
        let Moves(moves) = &self.totals.moves;
        if moves.contains_key(&id.serial) || moves.len() >= MOVES_MAX {
            return Err(Refusal::Backlogged);
        }
        let within = command.time_left(now.stamp);
        let deadline = self.check_release(context, &lien, amount, seize_max, within)?;
        Refusal::unless(
            context.peer(LedgerId::VENUE).is_some_and(|it| it.version >= Version::V4),
            "collateral can be moved only once the venue is known to run version 4",
        )?;
        let request = Message::MoveRequested { lien: id, owner, amount, deadline, seize_max };
        context.send(LedgerId::VENUE, request);
        self.funds.holders.charge_command(owner, asset, now.stamp);
        let waiting = Move { destination, amount_max, deadline, is_granted: false };
        self.totals.moves.0.insert(id.serial, waiting);
        Ok(())
    }

    /// Ends the move of a lien that has ended. The venue may have granted it, and then sends no refusal.
    pub(crate) fn refuse_waiting_move(&mut self, context: &mut Context, ended: &Lien) {
        let &Lien { id: lien, owner, .. } = ended;
        if self.totals.moves.end(lien).is_some() && context.version.has(Change::MovesArrive) {
            let refusal = Refusal::UnknownLien { lien };
            context.emit(Event::ReleaseRefused { owner, lien, refusal });
        }
    }

    /// Passes on what has just been `dropped` from `lien`.
    pub(crate) fn finish_move(
        &mut self,
        context: &mut Context,
        Lien { id: lien, owner, asset, .. }: Lien,
        dropped: Amount,
        Move { destination: Destination { to, life }, amount_max, .. }: Move,
    ) {
        let amount = dropped.min(amount_max);
        if amount == Amount::ZERO {
            return;
        }
        // The amount, both holdings and the count of liens may have changed since the move began.
        let mut verdict = self.funds.holders.check_transfer(owner, to, asset, amount);
        if life.is_some() && context.version.has(Change::MovesCountAsLiens) {
            let count = self.liens.count_owned_by(&to) + 1;
            verdict = verdict.and(Refusal::unless_within("liens", count, LIENS_PER_OWNER_MAX));
        }
        if let Err(refusal) = verdict {
            return context.emit(Event::ReleaseRefused { owner, lien, refusal });
        }
        self.funds.transfer(context, owner, to, asset, amount).expect("it was just freed");
        self.drop_keeper_if_empty(owner, asset);
        if let Some(life) = life {
            let expiry = self.expiry_after(context, life).expect("its life was checked");
            self.open_lien(context, to, asset, amount, expiry).expect("it has just arrived");
        }
    }
}
