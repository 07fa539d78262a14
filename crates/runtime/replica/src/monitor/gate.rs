//! What waits at a collateral ledger's gate, and whether its reserves suffice.

use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use wire::{Amount, GateBooks, GateView, Query, Stamp, Supply, View};

use super::gauges::Labelled;
use crate::execute::LiveState;
use crate::metrics::metric;

type Read = fn(&GateBooks) -> Amount;

const GAUGES: [(&str, &str, Read); 3] = [
    ("gate_short", "The units by which the reserve is under what is owed", GateBooks::short),
    ("gate_unpaid", "The units that were redeemed and are not paid yet", |it| it.unpaid),
    ("gate_parked", "The deposited units that operators have yet to assign", |it| it.parked),
];

pub fn ask(state: &mut dyn LiveState) -> Option<(Box<GateView>, Stamp)> {
    match state.read(&Query::Gate).finish(state) {
        Ok(View::Gate(gate)) => gate.zip(Some(state.block().stamp)),
        _ => None,
    }
}

/// An asset outside the gate reads zero.
pub fn read(registry: &mut Registry, assets: &[Supply], gate: &Option<(Box<GateView>, Stamp)>) {
    let help = "How many of the gate's signers have gone silent";
    let silent: Gauge = metric(registry, "gate_signers_silent", help);
    silent.set(gate.as_ref().map_or(0, |(it, now)| it.silent_signers(*now).len() as i64));
    let books = gate.as_ref().map_or(&[][..], |it| &it.0.books);
    for (name, help, read) in GAUGES {
        let family: Labelled = metric(registry, name, help);
        for Supply { asset, .. } in assets {
            let units = books.iter().find(|it| it.asset == asset.id).map_or(Amount::ZERO, read);
            family.get_or_create(&[("asset", asset.name.clone())]).set(units.0 as f64 / 1e6);
        }
    }
}
