//! The collateral ledger: balances, liens, expiry and the venue's pool.
//!
//! Locked collateral leaves a lien in only three ways: a proven `Drop` returns it, a proven `Seize`
//! moves it to the pool, or the lien ends and what remains returns (P3). It ends a fixed overtime after
//! its expiry, and is dead from that height, even if its funds return a few blocks later. So a seizure
//! is either in time or late (P4). The one exception follows a restore, when the gate takes back
//! units that had already been redeemed. This crate knows nothing of clocks, I/O or markets.

mod backlog;
mod commands;
mod funds;
mod gate;
mod holders;
mod keepers;
mod liens;
mod messages;
mod overtime;
mod records;
mod statement;
mod stored;
mod sub_accounts;
mod top_ups;
mod traders;
mod warm;

use std::sync::Arc;
use std::{io, thread};

use borsh::BorshDeserialize;
use ledger::{Context, Listed, Reading, Rules, TotalsByOwner};
use wire::{
    Amount, Command, Deployment, Event, Holdings, LedgerId, Lien, LienChange, Message, Outcome,
    Protocol, Query, Refusal, Version, View,
};

use crate::backlog::Backlog;
use crate::funds::Funds;
use crate::gate::Gate;
pub use crate::holders::{COMMANDS_PER_MINIMUM, SMALL_HOLDERS_MAX};
use crate::keepers::Keepers;
use crate::liens::Liens;
use crate::overtime::Endings;
use crate::statement::Totals;
pub use crate::sub_accounts::MOVES_MAX;
use crate::sub_accounts::Moves;
use crate::warm::WARM_BATCH;

/// The most live liens that one owner may have on one ledger.
pub const LIENS_PER_OWNER_MAX: usize = 50_000;

/// One collateral ledger's state.
#[derive(Clone)]
pub struct Collateral {
    id: LedgerId,
    protocol: Protocol,
    funds: Funds,
    liens: Liens,
    keepers: Keepers,
    totals: Totals,
    backlog: Backlog,
    endings: Endings,
    /// It is shared with the last cut until it next changes.
    gate: Option<Arc<Gate>>,
}

impl Rules for Collateral {
    fn found(deployment: &Deployment, id: LedgerId) -> Self {
        let mut funds = Funds::default();
        deployment.assets.iter().filter(|it| it.ledger == id).for_each(|asset| funds.list(asset));
        let endings = Endings::founding(deployment);
        Self { endings, ..Self::new(id, deployment.protocol, funds, Liens::default()) }
    }

    fn load_v1(reader: &mut impl io::Read) -> io::Result<Self> {
        let (id, protocol) = BorshDeserialize::deserialize_reader(reader)?;
        let (mut funds, liens) = (Funds::load_v1(reader)?, Liens::load_v1(reader)?);
        liens.iter().for_each(|lien| funds.holders.add(lien.owner, lien.asset, lien.remaining));
        Ok(Self { totals: Totals::upgraded(), ..Self::new(id, protocol, funds, liens) })
    }

    fn execute(
        &mut self,
        context: &mut Context,
        inbox: &[(LedgerId, Message)],
        commands: &[&Command],
    ) -> Vec<Outcome> {
        if context.restored {
            self.liens.skip_lost_serials(context.block.stamp);
        }
        self.totals.top_ups.begin_block(context);
        self.begin_overtime(context);
        self.return_ended(context);
        self.begin_block_at_gate(context);
        if !self.is_backlogged(context) {
            self.backlog.clear();
        }
        if !context.repairs.is_empty() {
            // Their requests or answers may be lost.
            self.totals.moves = Moves::default();
            self.send_statement(context);
        }
        self.announce_overtime(context);
        for messages in inbox.chunks(WARM_BATCH) {
            self.warm_messages(messages);
            messages.iter().for_each(|(_, message)| self.receive(context, message));
        }
        let mut outcomes = Vec::with_capacity(commands.len());
        for commands in commands.chunks(WARM_BATCH) {
            self.warm_commands(commands);
            outcomes.extend(commands.iter().map(|command| self.run(context, command)));
        }
        self.announce_reserves(context);
        self.issue_slots(context);
        outcomes
    }

    fn trader(&self, signer: &wire::Key, account: Option<&wire::Key>) -> Option<ledger::Trader> {
        account.into_iter().chain([signer]).find_map(|owner| self.share_of(signer, owner))
    }

    fn stake(&self, command: &Command) -> u64 {
        self.stake_of(command)
    }

    fn holders(&self) -> Vec<wire::Key> {
        self.funds.owners().chain(self.liens.owners()).collect()
    }

    fn query(&self, context: Context, query: &Query) -> Result<View, Refusal> {
        match query {
            Query::Holdings { owner } => Ok(View::Holdings(Holdings {
                balances: self.funds.balances_of(owner).collect(),
                liens: self.liens.owned_by(owner).collect(),
                keepers: self.keepers_of(&context, *owner),
            })),
            Query::Liens { from } => Ok(View::Liens(self.liens.page(*from))),
            Query::SubAccounts { parent, after } => {
                Ok(View::SubAccounts(self.funds.holders.sub_accounts_page(parent, *after)))
            }
            Query::Supply => Ok(View::Supply(self.funds.supplies().cloned().collect())),
            &Query::MinimumBalance { asset } => self
                .funds
                .supply(asset)
                .map(|_| View::MinimumBalance(self.funds.holders.minimum(asset))),
            &Query::Overtime { ledger } if ledger == self.id => {
                let (needed, active) = (Version::V6.number(), context.version.number());
                let overtime = self.endings.overtime();
                overtime.map(View::Overtime).ok_or(Refusal::NotActivated { needed, active })
            }
            Query::Totals { after, .. } => Ok(View::Totals(self.totals.by_owner.page(*after))),
            Query::Gate => Ok(View::Gate(self.gate.as_ref().map(|it| it.view(&self.funds).into()))),
            &Query::GateBacklog { owner } => Ok(View::GateBacklog(
                self.gate.as_ref().map(|it| it.backlog(owner)).unwrap_or_default(),
            )),
            _ => Err(Refusal::WrongLedger),
        }
    }

    fn read(&mut self, context: Context, query: &Query) -> Reading<Self> {
        match *query {
            Query::Holdings { owner } => {
                let balances = self.funds.balances_of(&owner).collect();
                let keepers = self.keepers_of(&context, owner);
                let view = |liens| View::Holdings(Holdings { balances, liens, keepers });
                self.liens.read_owned_by(owner, view).within(|it| &mut it.liens)
            }
            Query::Liens { from } => self.liens.read_page(from).within(|it| &mut it.liens),
            Query::Totals { after, .. } => {
                TotalsByOwner::read_page(self, |it| &mut it.totals.by_owner, after)
            }
            Query::GateBacklog { owner } if let Some(gate) = self.gate.clone() => {
                Reading::later(move || Ok(View::GateBacklog(gate.backlog(owner))))
            }
            _ => Reading::now(self.query(context, query)),
        }
    }

    fn tables(&mut self) -> Vec<Listed<'_>> {
        let others = [self.totals.by_owner.listed(), self.keepers.listed()];
        self.funds.tables().into_iter().chain(self.liens.tables()).chain(others).collect()
    }

    fn reindex(&mut self) -> io::Result<()> {
        thread::scope(|scope| {
            let liens = scope.spawn(|| self.liens.reindex());
            self.funds.reindex()?;
            self.keepers.reindex()?;
            self.totals.by_owner.reindex()?;
            liens.join().expect("indexing never panics")
        })
    }

    fn sources(&self) -> &'static [certified::Source] {
        records::SOURCES
    }

    fn totals(&self) -> certified::Totals {
        let supplies = self.funds.supplies().map(records::supply).collect();
        match &self.gate {
            None => certified::Totals::Collateral(supplies),
            Some(gate) => certified::Totals::Gated(supplies, (&gate.view(&self.funds)).into()),
        }
    }

    fn is_recovering(&self) -> bool {
        self.gate.as_ref().is_some_and(|it| it.is_recovering())
    }

    fn has_unread_payments(&self) -> bool {
        self.gate.as_ref().is_some_and(|it| it.has_unread_payments(&self.funds))
    }

    fn has_work(&self) -> bool {
        self.endings.is_behind
    }
}

impl Collateral {
    fn new(id: LedgerId, protocol: Protocol, funds: Funds, liens: Liens) -> Self {
        let (keepers, totals, backlog, endings) = Default::default();
        Self { id, protocol, funds, liens, keepers, totals, backlog, endings, gate: None }
    }

    /// Returns the funds of as many ended liens as the block allows, earliest first.
    fn return_ended(&mut self, context: &mut Context) {
        let most = match context.version {
            Version::V1 => u32::MAX,
            _ => context.allowance.max(1),
        };
        for _ in 0..most {
            let Some(lien) = self.liens.first_ended(context.block.height) else { break };
            self.take_from(context, lien, lien.remaining, LienChange::Expired);
            context.work.background += 1;
        }
        self.endings.is_behind = self.liens.first_ended(context.block.height).is_some();
    }

    /// Whether the link to the venue is full. Version 1 did not count the block's own messages.
    fn is_backlogged(&self, context: &Context) -> bool {
        let sent = if context.version == Version::V1 { 0 } else { context.sent.len() as u64 };
        context.peers.iter().any(|peer| peer.backlog + sent >= self.protocol.backlog_max)
    }

    /// The one way out of a lien: to the pool if seized, and otherwise back to the owner.
    fn take_from(
        &mut self,
        context: &mut Context,
        mut lien: Lien,
        amount: Amount,
        why: LienChange,
    ) {
        lien.remaining -= amount;
        match why {
            LienChange::Seized => {
                lien.seized += amount;
                self.totals.count_seizure(context, &lien, amount);
            }
            LienChange::Released => lien.dropped += amount,
            _ => {}
        }
        if why == LienChange::Released && context.version != Version::V1 {
            // A release at the venue costs nothing there, so it is charged like one asked here.
            let (holders, now) = (&mut self.funds.holders, context.block.stamp);
            // Every lock ends in one such drop, even a keeper's.
            match lien.remaining == Amount::ZERO
                && context.version.has(wire::Change::DropsSpareOwner)
            {
                true => holders.charge_first_half(lien.owner, lien.asset, now),
                false => holders.charge_command(lien.owner, lien.asset, now),
            }
        }
        self.liens.put(lien);
        context.emit(Event::Lien { lien, change: why, amount });
        match why {
            LienChange::Seized => {
                self.funds.seize(context, &lien, amount);
                self.drop_keeper_if_empty(lien.owner, lien.asset);
            }
            _ => self.funds.unlock(context, lien.owner, lien.asset, amount),
        }
        if lien.remaining == Amount::ZERO {
            self.refuse_waiting_move(context, &lien);
        }
    }
}
