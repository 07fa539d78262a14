//! What owners, issuers and operators ask of a collateral ledger. Each checks first, then changes.

use ledger::Context;
use wire::{
    Action, Amount, Asset, AssetId, Basis, Change, Command, DEADLINE_MAX, Done, Event, Height, Key,
    LIEN_LIFE_MAX, LedgerId, Lien, LienChange, LienId, Message, Operation, Outcome, Pause, Refusal,
    Span, Usd, Version,
};

use crate::sub_accounts::Destination;
use crate::{Collateral, LIENS_PER_OWNER_MAX, funds};

impl Collateral {
    pub(crate) fn run(&mut self, context: &mut Context, command: &Command) -> Outcome {
        let (signer, now) = (command.signer, context.block.stamp);
        let Some(asset) = self.asset_charged(context, command) else {
            return self.act(context, command);
        };
        self.funds.holders.check_command(signer, asset, now)?;
        let done = self.act(context, command)?;
        // A transfer has been charged already, so that the charge goes with what it moved.
        if !matches!(command.action, Action::Transfer { .. }) {
            self.funds.holders.charge_command(signer, asset, now);
        }
        Ok(done)
    }

    /// The asset whose holding pays for an owner's command. Stopping a keeper is always free.
    fn asset_charged(&self, context: &Context, command: &Command) -> Option<AssetId> {
        match command.action {
            _ if context.version == Version::V1 => None,
            Action::Transfer { asset, .. }
            | Action::Lock { asset, .. }
            | Action::FundPool { asset, .. }
            | Action::Redeem { asset, .. }
            | Action::ApproveKeeper { asset, terms: Some(_) } => Some(asset),
            Action::TopUp { lien, .. }
            | Action::Extend { lien, .. }
            | Action::Release { lien, .. }
            | Action::ReleaseWithLimits { lien, .. } => {
                Some(self.lien_of(context, command.signer, lien).ok()?.asset)
            }
            _ => None,
        }
    }

    fn act(&mut self, context: &mut Context, command: &Command) -> Outcome {
        let (signer, by_deadline) = (command.signer, command.time_left(context.block.stamp));
        match command.action {
            Action::Lock { asset, amount, life } => {
                return self.lock(context, signer, signer, asset, amount, life);
            }
            Action::TopUp { lien, amount, life } => {
                let lien = self.lien_of(context, signer, lien)?;
                return self.top_up(context, signer, lien, amount, life);
            }
            Action::Extend { lien, life } => {
                return self.extend(context, self.lien_of(context, signer, lien)?, life);
            }
            Action::Keep { owner, upkeep } => return self.keep(context, command, owner, upkeep),
            Action::ApproveKeeper { asset, terms } => {
                self.approve_keeper(context, signer, asset, terms)?;
            }
            Action::Release { lien, amount } => {
                self.ask_release(context, signer, lien, amount, None, by_deadline)?;
            }
            Action::ReleaseWithLimits { lien, amount, seize_max, within } => {
                let within = within.unwrap_or(by_deadline);
                self.ask_release(context, signer, lien, amount, seize_max, within)?;
            }
            Action::ActFor { account, ref action } => {
                signer.require_parent_of(&account)?;
                let action = Action::clone(action);
                return self.run(context, &Command { signer: account, action, ..*command });
            }
            Action::FundSubAccount { account, upkeep } => {
                return self.fund_sub_account(context, command, account, upkeep);
            }
            Action::MoveCollateral { lien, to, amount, life, seize_max } => {
                let destination = Destination { to, life };
                self.begin_move(context, command, lien, (amount, seize_max), destination)?;
            }
            Action::Mint { asset, ref grants } => {
                if self.funds.supply(asset)?.asset.issuer != signer {
                    return Err(Refusal::NotAllowed);
                }
                // A restore may have put a replaced issuer back in force.
                if context.held {
                    return Err(Refusal::AwaitingRepair);
                }
                self.require_ungated(asset)?;
                self.funds.mint(context, asset, grants)?;
            }
            Action::Transfer { asset, to, amount } => {
                self.require_restore_noticed(context)?;
                require_sent_since_restore(context, by_deadline)?;
                self.transfer(context, signer, to, asset, amount)?;
                self.drop_keeper_if_empty(signer, asset);
            }
            Action::FundPool { asset, amount } => {
                self.require_room(context)?;
                require_sent_since_restore(context, by_deadline)?;
                self.require_unrevived(context, signer, asset)?;
                self.funds.fund_pool(context, signer, asset, amount)?;
                self.drop_keeper_if_empty(signer, asset);
                context.send(LedgerId::VENUE, Message::PoolFunded { asset, amount });
            }
            Action::Attest { ref report } => return self.attest(context, signer, report),
            Action::Redeem { asset, amount, ref to, fee_max } => {
                return self.redeem(context, signer, asset, (amount, fee_max), to);
            }
            Action::Endorse { slot, ref purpose, ref signature } => {
                self.endorse(context, signer, (slot, purpose), signature)?;
            }
            Action::Cover { asset, amount } => self.cover(context, signer, asset, amount)?,
            Action::Operate { ref operation } | Action::Propose { ref operation, .. } => {
                match **operation {
                    Operation::SetAsset { ref asset } => self.set_asset(context, asset, command)?,
                    Operation::SetMinimumBalance { asset, amount } => {
                        self.funds.supply(asset)?;
                        Basis::of(&self.funds.holders.minimum(asset), &amount)
                            .require_unchanged(command, context.version)?;
                        self.funds.holders.set_minimum(asset, amount);
                    }
                    Operation::SetGate { ref terms, cursor } => {
                        self.set_gate(context, terms, cursor, command)?;
                    }
                    Operation::AssignDeposit { asset, deposit, to, amount } => {
                        self.assign(context, (asset, deposit), to, amount)?;
                    }
                    _ => return Err(Refusal::WrongLedger),
                }
                context.emit(Event::Operated { operation: operation.clone() });
            }
            _ => return Err(Refusal::WrongLedger),
        }
        Ok(Done::Accepted)
    }

    fn transfer(
        &mut self,
        context: &mut Context,
        from: Key,
        to: Key,
        asset: AssetId,
        amount: Amount,
    ) -> Result<(), Refusal> {
        to.check_usable()?;
        self.require_unrevived(context, from, asset)?;
        if context.version != Version::V1 {
            self.funds.require_free(from, asset, amount)?;
            self.funds.holders.check_transfer(from, to, asset, amount)?;
            self.funds.holders.charge_command(from, asset, context.block.stamp);
        }
        self.funds.transfer(context, from, to, asset, amount)
    }

    /// `payer` is the owner, or its parent.
    pub(crate) fn lock(
        &mut self,
        context: &mut Context,
        payer: Key,
        owner: Key,
        asset: AssetId,
        amount: Amount,
        life: Span,
    ) -> Outcome {
        let expiry = self.check_new_lien(context, owner, life)?;
        self.check_payer(context, payer, owner, asset, amount)?;
        self.draw_on(context, payer, owner, asset, amount)?;
        self.open_lien(context, owner, asset, amount, expiry)
    }

    fn check_payer(
        &self,
        context: &Context,
        payer: Key,
        owner: Key,
        asset: AssetId,
        amount: Amount,
    ) -> Result<(), Refusal> {
        self.require_unrevived(context, payer, asset)?;
        self.funds.require_free(payer, asset, amount)?;
        if payer != owner {
            self.funds.holders.check_command(payer, asset, context.block.stamp)?;
            self.funds.holders.check_transfer(payer, owner, asset, amount)?;
        }
        Ok(())
    }

    fn draw_on(
        &mut self,
        context: &mut Context,
        payer: Key,
        owner: Key,
        asset: AssetId,
        amount: Amount,
    ) -> Result<(), Refusal> {
        if payer != owner {
            self.transfer(context, payer, owner, asset, amount)?;
            self.drop_keeper_if_empty(payer, asset);
        }
        Ok(())
    }

    /// Returns the expiry that it would have.
    pub(crate) fn check_new_lien(
        &self,
        context: &Context,
        owner: Key,
        life: Span,
    ) -> Result<Height, Refusal> {
        self.require_room(context)?;
        let count = self.liens.count_owned_by(&owner) + 1;
        Refusal::unless_within("liens", count, LIENS_PER_OWNER_MAX)?;
        let expiry = self.expiry_after(context, life)?;
        self.require_seizable(context, expiry).map(|()| expiry)
    }

    pub(crate) fn open_lien(
        &mut self,
        context: &mut Context,
        owner: Key,
        asset: AssetId,
        amount: Amount,
        expiry: Height,
    ) -> Outcome {
        self.funds.lock(context, owner, asset, amount)?;
        let [locked, remaining, seized, dropped] = [Amount::ZERO; 4];
        let id = self.liens.next_id(self.id);
        let lien = Lien { id, owner, asset, expiry, end: None, locked, remaining, seized, dropped };
        Ok(self.add_to(context, lien, amount, LienChange::Locked))
    }

    pub(crate) fn top_up(
        &mut self,
        context: &mut Context,
        payer: Key,
        lien: Lien,
        amount: Amount,
        life: Option<Span>,
    ) -> Outcome {
        let asked = life.map(|life| self.expiry_after(context, life)).transpose()?;
        let expiry = lien.expiry.max(asked.unwrap_or_default());
        self.require_seizable(context, expiry)?;
        // The same units can be released and topped up again, so this total outgrows the supply.
        lien.locked.0.checked_add(amount.0).ok_or_else(|| Refusal::out_of_range("lien's total"))?;
        self.check_payer(context, payer, lien.owner, lien.asset, amount)?;
        self.admit_change(context, &lien, amount, expiry)?;
        self.draw_on(context, payer, lien.owner, lien.asset, amount)?;
        self.funds.lock(context, lien.owner, lien.asset, amount)?;
        self.totals.top_ups.count(context, &lien, amount);
        Ok(self.add_to(context, Lien { expiry, ..lien }, amount, LienChange::ToppedUp))
    }

    fn extend(&mut self, context: &mut Context, lien: Lien, life: Span) -> Outcome {
        let expiry = self.expiry_after(context, life)?;
        if expiry <= lien.expiry {
            return Err(Refusal::ExpiryNotLater);
        }
        self.admit_change(context, &lien, Amount::ZERO, expiry)?;
        Ok(self.add_to(context, Lien { expiry, ..lien }, Amount::ZERO, LienChange::Extended))
    }

    fn admit_change(
        &mut self,
        context: &Context,
        lien: &Lien,
        added: Amount,
        expiry: Height,
    ) -> Result<(), Refusal> {
        self.endings.require_claimed(lien.expiry, context.block.height)?;
        match context.version != Version::V1 && self.is_backlogged(context) {
            true => self.backlog.admit(lien, added, expiry, context.block.height),
            false => Ok(()),
        }
    }

    /// Stores a lien that has grown or been extended, and tells the venue.
    fn add_to(
        &mut self,
        context: &mut Context,
        mut lien: Lien,
        added: Amount,
        change: LienChange,
    ) -> Done {
        lien = lien.expiring(lien.expiry, self.endings.overtime().unwrap_or_default());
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
        owner: Key,
        id: LienId,
        amount: Option<Amount>,
        seize_max: Option<Usd>,
        within: Span,
    ) -> Result<(), Refusal> {
        let lien = self.lien_of(context, owner, id)?;
        let deadline = self.check_release(context, &lien, amount, seize_max, within)?;
        let request = match context.version {
            Version::V1 => Message::ReleaseAsked { lien: id, owner, amount },
            _ => Message::ReleaseRequested { lien: id, owner, amount, deadline, seize_max },
        };
        context.send(LedgerId::VENUE, request);
        Ok(())
    }

    /// Returns the deadline of the request to the venue.
    pub(crate) fn check_release(
        &self,
        context: &Context,
        lien: &Lien,
        amount: Option<Amount>,
        seize_max: Option<Usd>,
        within: Span,
    ) -> Result<Height, Refusal> {
        self.require_room(context)?;
        funds::require(amount.unwrap_or(lien.remaining), lien.remaining)?;
        Refusal::unless(seize_max.is_none_or(|it| it >= Usd::ZERO), "seize_max is negative")?;
        Ok(context.block.height.plus(self.protocol.heights_ceil(within)))
    }

    fn set_asset(
        &mut self,
        context: &Context,
        asset: &Asset,
        command: &Command,
    ) -> Result<(), Refusal> {
        let current = self.funds.supply(asset.id).ok().map(|it| &it.asset);
        Basis::of_asset(current, asset).require_unchanged(command, context.version)?;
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

    pub(crate) fn lien_of(
        &self,
        context: &Context,
        owner: Key,
        id: LienId,
    ) -> Result<Lien, Refusal> {
        self.liens
            .get(id, context.block.height)
            .filter(|lien| lien.owner == owner)
            .ok_or(Refusal::UnknownLien { lien: id })
    }

    pub(crate) fn expiry_after(&self, context: &Context, life: Span) -> Result<Height, Refusal> {
        if life > LIEN_LIFE_MAX {
            return Err(Refusal::LifeTooLong { maximum: LIEN_LIFE_MAX });
        }
        Ok(context.block.height.plus(self.protocol.heights_ceil(life)))
    }

    /// Otherwise a debtor could offer collateral that expires before a seizure can reach it.
    pub(crate) fn require_seizable(
        &self,
        context: &Context,
        expiry: Height,
    ) -> Result<(), Refusal> {
        let minimum = self.protocol.backing_window();
        if context.block.height.until(expiry) < minimum {
            return Err(Refusal::LifeTooShort { minimum: self.protocol.span_of(minimum) });
        }
        Ok(())
    }

    /// A restored ledger signs nothing, so the venue takes new risk on its lost liens until the link
    /// goes stale. Their units stay with their owners for twice that long, which allows for any drift.
    fn require_restore_noticed(&self, context: &Context) -> Result<(), Refusal> {
        let is_recent = |age: Span| age.0 <= 2 * self.protocol.stale_after.0;
        if context.since_restore.is_some_and(is_recent)
            && context.version.has(Change::RestoredUnitsWait)
        {
            return Err(Refusal::LinkStale { ledger: LedgerId::VENUE });
        }
        Ok(())
    }

    fn require_room(&self, context: &Context) -> Result<(), Refusal> {
        context.require_open(LedgerId::VENUE)?;
        if self.is_backlogged(context) { Err(Refusal::Backlogged) } else { Ok(()) }
    }
}

/// Refuses a payment that the blocks which a restore lost may have refused, since its signer may then
/// have paid in another way. No block takes a deadline that is over [`DEADLINE_MAX`] away.
fn require_sent_since_restore(context: &Context, by_deadline: Span) -> Result<(), Refusal> {
    if context.since_restore.is_some_and(|age| age.0 + by_deadline.0 <= DEADLINE_MAX.0)
        && context.version.has(Change::RestoresBarOldCommands)
    {
        return Err(Refusal::Paused { pause: Pause::Restored });
    }
    Ok(())
}
