//! What owners, issuers and operators ask of a collateral ledger. Each checks first, then changes.

use ledger::{Context, Gate};
use planted::Bug;
use wire::{
    Action, Amount, Asset, AssetId, Basis, Command, Done, Event, Height, Key, LIEN_LIFE_MAX,
    LedgerId, Lien, LienChange, LienId, Message, Operation, Outcome, Refusal, Span, Version,
};

use crate::{Collateral, LIENS_PER_OWNER_MAX, funds};

impl Collateral {
    pub(crate) fn run(&mut self, context: &mut Context, command: &Command) -> Outcome {
        let signer = command.signer;
        match command.action {
            Action::Lock { asset, amount, life } => {
                return self.lock(context, signer, asset, amount, life);
            }
            Action::TopUp { lien, amount, life } => {
                return self.top_up(context, self.lien_of(signer, lien)?, amount, life);
            }
            Action::Extend { lien, life } => {
                return self.extend(context, self.lien_of(signer, lien)?, life);
            }
            Action::Release { lien, amount } => {
                self.ask_release(context, self.lien_of(signer, lien)?, amount)?
            }
            Action::Mint { asset, ref grants } => {
                if self.funds.supply(asset)?.asset.issuer != signer {
                    return Err(Refusal::NotAllowed);
                }
                // A restore may have put a replaced issuer back in force.
                if context.held {
                    return Err(Refusal::AwaitingRepair);
                }
                self.funds.mint(context, asset, grants)?;
            }
            Action::Transfer { asset, to, amount } => {
                Gate::check_recipient(&to)?;
                self.funds.transfer(context, signer, to, asset, amount)?;
            }
            Action::FundPool { asset, amount } => {
                require_room(context)?;
                self.funds.fund_pool(context, signer, asset, amount)?;
                context.send(LedgerId::VENUE, Message::PoolFunded { asset, amount });
            }
            Action::Operate { ref operation } | Action::Propose { ref operation, .. } => {
                let Operation::SetAsset { asset } = &**operation else {
                    return Err(Refusal::WrongLedger);
                };
                self.set_asset(context, asset, command)?;
                context.emit(Event::Operated { operation: operation.clone() });
            }
            _ => return Err(Refusal::WrongLedger),
        }
        Ok(Done::Accepted)
    }

    fn lock(
        &mut self,
        context: &mut Context,
        owner: Key,
        asset: AssetId,
        amount: Amount,
        life: Span,
    ) -> Outcome {
        require_room(context)?;
        Refusal::unless_within(
            "liens",
            self.liens.count_owned_by(&owner) + 1,
            LIENS_PER_OWNER_MAX,
        )?;
        let expiry = self.expiry_after(context, life)?;
        self.require_seizable(context, expiry)?;
        self.funds.lock(context, owner, asset, amount)?;
        let [locked, remaining, seized, dropped] = [Amount::ZERO; 4];
        let id = self.liens.next_id(self.id);
        let lien = Lien { id, owner, asset, expiry, locked, remaining, seized, dropped };
        Ok(self.add_to(context, lien, amount, LienChange::Locked))
    }

    fn top_up(
        &mut self,
        context: &mut Context,
        mut lien: Lien,
        amount: Amount,
        life: Option<Span>,
    ) -> Outcome {
        if let Some(life) = life {
            lien.expiry = lien.expiry.max(self.expiry_after(context, life)?);
        }
        self.require_seizable(context, lien.expiry)?;
        // The same units can be released and topped up again, so this total outgrows the supply.
        lien.locked.0.checked_add(amount.0).ok_or_else(|| Refusal::out_of_range("lien's total"))?;
        self.funds.lock(context, lien.owner, lien.asset, amount)?;
        Ok(self.add_to(context, lien, amount, LienChange::ToppedUp))
    }

    fn extend(&mut self, context: &mut Context, lien: Lien, life: Span) -> Outcome {
        let expiry = self.expiry_after(context, life)?;
        if expiry <= lien.expiry {
            return Err(Refusal::ExpiryNotLater);
        }
        Ok(self.add_to(context, Lien { expiry, ..lien }, Amount::ZERO, LienChange::Extended))
    }

    /// Stores a lien that has grown or been extended, and tells the venue.
    fn add_to(
        &mut self,
        context: &mut Context,
        mut lien: Lien,
        added: Amount,
        change: LienChange,
    ) -> Done {
        lien.locked += added;
        lien.remaining += added;
        self.liens.put(lien);
        context.emit(Event::Lien { lien, change, amount: added });
        let Lien { id, owner, asset, expiry, .. } = lien;
        context.send(LedgerId::VENUE, Message::Locked { lien: id, owner, asset, added, expiry });
        Done::Lien { lien }
    }

    /// Passes the request on. Nothing is freed until the venue's `Drop` is proven here.
    fn ask_release(
        &mut self,
        context: &mut Context,
        lien: Lien,
        amount: Option<Amount>,
    ) -> Result<(), Refusal> {
        require_room(context)?;
        funds::require(amount.unwrap_or(lien.remaining), lien.remaining)?;
        context.send(
            LedgerId::VENUE,
            Message::ReleaseAsked { lien: lien.id, owner: lien.owner, amount },
        );
        if Bug::ReleaseWithoutProof.planted() {
            self.take_from(context, lien, amount.unwrap_or(lien.remaining), LienChange::Released);
        }
        Ok(())
    }

    fn set_asset(
        &mut self,
        context: &Context,
        asset: &Asset,
        command: &Command,
    ) -> Result<(), Refusal> {
        let current = self.funds.supply(asset.id).ok().map(|it| &it.asset);
        Basis::of_asset(current, asset).require_unchanged(command)?;
        match context.version {
            Version::V1 => wire::v1::check_asset(asset)?,
            _ => asset.check()?,
        }
        if asset.ledger != self.id {
            return Err(Refusal::WrongLedger);
        }
        self.funds.list(asset);
        Ok(())
    }

    fn lien_of(&self, owner: Key, id: LienId) -> Result<Lien, Refusal> {
        self.liens
            .get(id)
            .filter(|lien| lien.owner == owner)
            .ok_or(Refusal::UnknownLien { lien: id })
    }

    fn expiry_after(&self, context: &Context, life: Span) -> Result<Height, Refusal> {
        if life > LIEN_LIFE_MAX {
            return Err(Refusal::LifeTooLong { maximum: LIEN_LIFE_MAX });
        }
        Ok(context.block.height.plus(self.protocol.heights_ceil(life)))
    }

    /// Otherwise a debtor could offer collateral that expires before a seizure can reach it.
    fn require_seizable(&self, context: &Context, expiry: Height) -> Result<(), Refusal> {
        let minimum = self.protocol.backing_window();
        if context.block.height.until(expiry) < minimum {
            return Err(Refusal::LifeTooShort { minimum: self.protocol.span_of(minimum) });
        }
        Ok(())
    }
}

fn require_room(context: &Context) -> Result<(), Refusal> {
    context.require_open(LedgerId::VENUE)?;
    if context.peers.iter().any(|peer| peer.backlogged) { Err(Refusal::Backlogged) } else { Ok(()) }
}
