//! What a collateral ledger's own replicas can say of the venue's use of its assets.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;
use wire::{Query, Supply, View};

use super::gauges::Labelled;
use crate::execute::LiveState;
use crate::metrics::{Taken, Takings, metric};

type Units = Family<[(&'static str, String); 1], Counter<f64, AtomicU64>>;

pub fn ask(state: &mut dyn LiveState) -> Option<Vec<Supply>> {
    match state.read(&Query::Supply).finish(state) {
        Ok(View::Supply(assets)) => Some(assets),
        _ => None,
    }
}

pub fn read(registry: &mut Registry, assets: &[Supply], takings: &Takings) {
    let locked: Labelled =
        metric(registry, "locked", "On a collateral ledger, the units in live liens");
    let pooled: Labelled =
        metric(registry, "pool_held", "On a collateral ledger, the units in the venue's pool");
    let seizures: Units =
        metric(registry, "seized", "Units seized on this ledger since the replica started");
    let payouts: Units =
        metric(registry, "paid_out", "Units paid out on this ledger since the replica started");
    let units = |millionths: u128| millionths as f64 / 1e6;
    for supply in assets {
        let (label, Taken { seized, paid_out }) =
            ([("asset", supply.asset.name.clone())], takings.of(supply.asset.id));
        locked.get_or_create(&label).set(units(supply.locked.0.into()));
        pooled.get_or_create(&label).set(units(supply.pool.0.into()));
        seizures.get_or_create(&label).inc_by(units(seized));
        payouts.get_or_create(&label).inc_by(units(paid_out));
    }
}
