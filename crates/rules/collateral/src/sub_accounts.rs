//! Funding sub-accounts, and moving collateral between the accounts of one parent.
//!
//! A move is a release, and then a transfer and a lock in the block that proves its drop. The units
//! back neither account on the way, so a late relay only delays them.

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::OrdMap;
use ledger::Context;
use ledger::stored::{read_map, write_map};
use wire::{Amount, Command, Event, Key, Lien, LienId, Outcome, Refusal, Span, Upkeep, Usd};

use crate::{Collateral, funds};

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
    /// The lien's `seized` if seizures take all that it held. Only then may the venue never answer.
    seized_if_emptied: Amount,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Destination {
    pub to: Key,
    /// That of the new lien. With none, the units are left free.
    pub life: Option<Span>,
}

impl Moves {
    /// A move ends at the venue's next answer about its lien, or with that lien.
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
        let Lien { owner, asset, remaining, seized, .. } =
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
        // An answer does not name its request, so a new move would take that of the one before.
        let is_moving = moves.get(&id.serial).is_some_and(|it| seized < it.seized_if_emptied);
        if is_moving || moves.len() >= MOVES_MAX {
            return Err(Refusal::Backlogged);
        }
        let within = command.deadline.since(now.stamp);
        self.ask_release(context, owner, id, amount, seize_max, within)?;
        self.funds.holders.charge_command(owner, asset, now.stamp);
        let waiting = Move { destination, amount_max, seized_if_emptied: seized + remaining };
        self.totals.moves.0.insert(id.serial, waiting);
        Ok(())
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
        // The amount and both holdings may have changed since the move began.
        if let Err(refusal) = self.funds.holders.check_transfer(owner, to, asset, amount) {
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
