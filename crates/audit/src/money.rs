//! The model of all the money: each collateral ledger, the venue, and the messages between them.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use crate::collateral::Collateral;
use crate::commands::Accepted;
use crate::lanes::{Arrived, Lanes, check_sent};
use crate::report::{Findings, require};
use crate::venue::Venue;
use crate::wide::{Wide, ZERO, wide};
use crate::{Map, Reading, SeizureCause};

/// A record, with the inputs that have been found to be genuine.
pub struct Executed<'a> {
    pub ledger: LedgerId,
    pub record: &'a Record,
    pub accepted: Vec<Accepted<'a>>,
    pub arrived: Vec<Arrived>,
    /// The venue's bound on each ledger.
    pub bounds: Vec<Bound>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Money {
    pub lanes: Lanes,
    venue: Venue,
    /// Ledger 1 first.
    collateral: Vec<Collateral>,
}

impl Executed<'_> {
    /// What the operators did in this block.
    pub fn operations(&self) -> impl Iterator<Item = &Operation> {
        self.accepted.iter().filter_map(|(signed, _)| match &signed.command.action {
            Action::Operate { operation } | Action::Propose { operation, .. } => Some(&**operation),
            _ => None,
        })
    }
}

impl Money {
    pub fn new(deployment: &Deployment) -> Self {
        let ledgers = deployment.peers_of(LedgerId::VENUE);
        Self {
            lanes: Lanes::default(),
            venue: Venue::new(deployment),
            collateral: ledgers.map(|id| Collateral::new(deployment, id)).collect(),
        }
    }

    pub fn execute(&mut self, block: &Executed, out: &mut Findings) -> Vec<SeizureCause> {
        let (due, causes) = match block.ledger.index().checked_sub(1) {
            None => self.venue.execute(block, out),
            Some(place) => (self.collateral[place].execute(block, out), vec![]),
        };
        check_sent(&due, block.record, out);
        self.lanes.send(block.ledger, block.record, out);
        for operation in block.operations() {
            if let Operation::RewindLink { rewind: repair } = operation {
                self.lanes.repair(block.ledger, repair);
            }
        }
        causes
    }

    /// Compares a view with the model, which is at the view's block.
    pub fn check_view(&self, reading: &Reading, out: &mut Findings) {
        let compared = match reading.ledger.index().checked_sub(1) {
            None => self.venue.check_view(&reading.query, &reading.view, out),
            Some(place) => self.collateral[place].check_view(&reading.query, &reading.view, out),
        };
        out.count().views += u64::from(compared);
    }

    /// Checks that each live lien and each pool holds what the venue thinks, plus what is in flight.
    pub fn check_across_links(&self, out: &mut Findings) {
        let (mut for_liens, mut for_pools) =
            (Map::<LienId, Wide>::default(), Map::<AssetId, Wide>::default());
        for message in self.lanes.in_flight() {
            match *message {
                Message::Locked { lien, added: amount, .. }
                | Message::Seize { lien, amount, .. }
                | Message::Drop { lien, amount } => {
                    *for_liens.entry(lien).or_default() += wide(amount)
                }
                Message::PoolFunded { asset, amount } | Message::Payout { asset, amount, .. } => {
                    *for_pools.entry(asset).or_default() += wide(amount);
                }
                Message::SeizureResult { seizure, executed: true } => {
                    if let Some(seizure) = self.venue.unconfirmed(seizure) {
                        *for_pools.entry(seizure.asset).or_default() += wide(seizure.amount);
                    }
                }
                _ => {}
            }
        }
        for ledger in &self.collateral {
            ledger.stand_at(out);
            for (id, owner, remaining) in ledger.live_liens() {
                let (claim, moving) =
                    (self.venue.claimed(owner, id), for_liens.remove(&id).unwrap_or(ZERO));
                require!(
                    out,
                    remaining == claim + moving,
                    NotConserved,
                    "lien {id} holds {remaining}, against a claim of {claim} and {moving} in flight"
                );
            }
            for (asset, held) in ledger.pools() {
                let (proven, moving) =
                    (self.venue.proven_pool(asset), for_pools.remove(&asset).unwrap_or(ZERO));
                require!(
                    out,
                    held == proven + moving,
                    NotConserved,
                    "the pool holds {held} of asset {asset}, against {proven} proven and {moving} in flight"
                );
            }
        }
    }
}
