//! Compares what a collateral ledger says, in its events and its views, with the model.

use std::collections::BTreeMap;

use wire::*;

use super::{Changed, Collateral};
use crate::Check;
use crate::report::{Findings, require};
use crate::wide::{Wide, ZERO, wide};

impl Collateral {
    /// The last event about each balance, pool and lien must show what the model now has, and
    /// nothing may have changed without one.
    pub(super) fn compare_events(&self, changed: &Changed, events: &[Event], out: &mut Findings) {
        let (mut free, mut pools) = (changed.free.clone(), changed.pools.clone());
        let mut liens: BTreeMap<_, _> = changed.liens.keys().map(|id| (*id, None)).collect();
        let mut last_move = None;
        for event in events {
            match *event {
                Event::Balance { owner, asset, free: now } => {
                    let before = free.insert((owner, asset), wide(now));
                    last_move = before.map(|before| (owner, asset, wide(now) - before, now));
                }
                Event::Transfer { owner, asset, kind, amount, free } => {
                    let change = wide(amount) * Wide(kind.sign());
                    let is_true = last_move.take() == Some((owner, asset, change, free));
                    require!(out, is_true, NotConserved, "{event:?} is not what just moved");
                }
                Event::Gate { ref entry } if entry.kind.sign() != 0 => {
                    let GateEntry { kind, owner, asset, amount, free, .. } = **entry;
                    let moved = owner.map(|it| (it, asset, wide(amount) * Wide(kind.sign()), free));
                    let is_true = last_move.take() == moved;
                    require!(out, is_true, NotConserved, "{event:?} is not what just moved");
                }
                Event::Pool { asset, amount } => _ = pools.insert(asset, wide(amount)),
                Event::Lien { lien, change, .. } => {
                    let remaining =
                        if change == LienChange::Expired { Amount::ZERO } else { lien.remaining };
                    liens.insert(lien.id, Some(Lien { remaining, ..lien }));
                }
                _ => {}
            }
        }
        for (id, said) in liens {
            let model = changed.liens.get(&id).or(self.liens.get(&id));
            compare_lien(id, said.as_ref(), model, out);
        }
        for ((owner, asset), said) in free {
            let model = self.free_of(owner, asset);
            require!(
                out,
                said == model,
                NotConserved,
                "{owner} has {said} of asset {asset}, and should have {model}"
            );
        }
        for (asset, said) in pools {
            let model = self.assets.get(&asset).map_or(ZERO, |stock| stock.pool);
            require!(
                out,
                said == model,
                NotConserved,
                "the pool has {said} of asset {asset}, and should have {model}"
            );
        }
    }

    /// Compares a view, and says whether it is of a kind that can be.
    pub fn check_view(&self, query: &Query, view: &View, out: &mut Findings) -> bool {
        match (query, view) {
            (Query::Holdings { owner }, View::Holdings(holdings)) => {
                self.check_holdings(*owner, holdings, out)
            }
            (Query::Supply, View::Supply(supplies)) => self.check_supplies(supplies, out),
            (Query::Gate, View::Gate(gate)) => self.check_gate(gate.as_deref(), out),
            _ => return false,
        }
        true
    }

    fn check_holdings(&self, owner: Key, holdings: &Holdings, out: &mut Findings) {
        for &asset in self.assets.keys() {
            let listed = holdings.balances.iter().filter(|balance| balance.asset == asset);
            let (said, model) =
                (listed.map(|it| wide(it.free)).sum::<Wide>(), self.free_of(owner, asset));
            require!(
                out,
                said == model,
                WrongView,
                "{owner} is shown {said} of asset {asset}, and has {model}"
            );
        }
        for said in &holdings.keepers {
            let model = self.keepers.get(&(owner, said.asset));
            require!(
                out,
                model == Some(said),
                WrongView,
                "{owner} is shown {said:?}, and has {model:?}"
            );
        }
        for said in &holdings.liens {
            let model = self.liens.get(&said.id).filter(|lien| lien.owner == owner);
            require!(
                out,
                model == Some(said),
                WrongView,
                "{owner} is shown {said:?}, and has {model:?}"
            );
        }
    }

    fn check_supplies(&self, supplies: &[Supply], out: &mut Findings) {
        for (asset, stock) in &self.assets {
            let listed = supplies.iter().find(|supply| supply.asset.id == *asset);
            let said =
                listed.map_or([ZERO; 4], |it| [it.minted, it.free, it.locked, it.pool].map(wide));
            let model = [stock.minted, stock.free, stock.locked, stock.pool];
            for (what, (said, model)) in
                ["minted", "free", "locked", "in the pool"].iter().zip(said.iter().zip(model))
            {
                require!(
                    out,
                    *said == model,
                    WrongView,
                    "{said} of asset {asset} is shown {what}, and {model} is"
                );
            }
        }
    }

    pub(super) fn free_of(&self, owner: Key, asset: AssetId) -> Wide {
        self.free.get(&(owner, asset)).copied().unwrap_or(ZERO)
    }
}

/// Names the promise that a wrong lien breaks, by the amount that is wrong.
fn compare_lien(id: LienId, said: Option<&Lien>, model: Option<&Lien>, out: &mut Findings) {
    match (said, model) {
        _ if said == model => {}
        (Some(said), Some(model)) if said.dropped > model.dropped => out.violate(
            Check::ReleasedWithoutProof,
            format_args!(
                "lien {id} has released {}, and drops of {} are proven",
                said.dropped, model.dropped
            ),
        ),
        (Some(said), Some(model)) if said.seized != model.seized => out.violate(
            Check::SeizureMisapplied,
            format_args!(
                "lien {id} has had {} seized, and seizures of {} are proven",
                said.seized, model.seized
            ),
        ),
        _ => out.violate(
            Check::WrongLien,
            format_args!("the events give {said:?}, and it is {model:?}"),
        ),
    }
}
