//! The collateral ledger: balances, liens, expiry and the venue's pool.
//!
//! Locked collateral leaves a lien in only three ways: a proven `Drop` returns it, a proven `Seize`
//! moves it to the pool, or the lien expires and what remains returns (P3). Expiry is judged first
//! in each block, by this ledger's own height, so a seizure is either in time or late (P4). This
//! crate knows nothing of clocks, I/O or markets.

mod commands;
mod funds;
mod liens;
mod messages;
mod statement;

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::{Context, Rules};
use wire::{
    Amount, Command, Deployment, Event, Holdings, LedgerId, Lien, LienChange, Message, Outcome,
    Protocol, Query, Refusal, View,
};

use crate::funds::Funds;
use crate::liens::Liens;
use crate::statement::Totals;

/// The most live liens that one owner may have on one ledger.
pub const LIENS_PER_OWNER_MAX: usize = 50_000;

/// One collateral ledger's state.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Collateral {
    id: LedgerId,
    protocol: Protocol,
    funds: Funds,
    liens: Liens,
    totals: Totals,
}

impl Rules for Collateral {
    fn found(deployment: &Deployment, id: LedgerId) -> Self {
        let mut funds = Funds::default();
        deployment.assets.iter().filter(|it| it.ledger == id).for_each(|asset| funds.list(asset));
        Self {
            id,
            protocol: deployment.protocol,
            funds,
            liens: Liens::default(),
            totals: Totals::default(),
        }
    }

    fn load_v1(reader: &mut impl std::io::Read) -> std::io::Result<Self> {
        let (id, protocol, funds, liens) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { id, protocol, funds, liens, totals: Totals::upgraded() })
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
        while let Some(lien) = self.liens.first_expired(context.block.height) {
            self.take_from(context, lien, lien.remaining, LienChange::Expired);
        }
        if !context.repairs.is_empty() {
            self.send_statement(context);
        }
        inbox.iter().for_each(|(_, message)| self.receive(context, message));
        commands.iter().map(|command| self.run(context, command)).collect()
    }

    fn holders(&self) -> Vec<wire::Key> {
        self.funds.owners().chain(self.liens.owners()).collect()
    }

    fn query(&self, _: Context, query: &Query) -> Result<View, Refusal> {
        match query {
            Query::Holdings { owner } => Ok(View::Holdings(Holdings {
                balances: self.funds.balances_of(owner).collect(),
                liens: self.liens.owned_by(owner).collect(),
            })),
            Query::Supply => Ok(View::Supply(self.funds.supplies().cloned().collect())),
            Query::Totals { after, .. } => Ok(View::Totals(self.totals.by_owner.page(*after))),
            _ => Err(Refusal::WrongLedger),
        }
    }
}

impl Collateral {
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
        self.liens.put(lien);
        context.emit(Event::Lien { lien, change: why, amount });
        match why {
            LienChange::Seized => self.funds.seize(context, lien.asset, amount),
            _ => self.funds.unlock(context, lien.owner, lien.asset, amount),
        }
    }
}
