//! Compares a replica's deployment file with the state that it has loaded.

use ledger::{Ledger, Rules};
use wire::{Deployment, LedgerId, Protocol, Query, View};

/// Refuses unless `file` has the settings that `state` was founded with and that never change.
pub fn require_agreement<R: Rules>(
    file: &Deployment,
    ledger: LedgerId,
    state: &Ledger<R>,
) -> Result<(), String> {
    if (state.gate().deployment, state.gate().ledger) != (file.id, ledger) {
        return Err("the data folder belongs to another ledger".to_owned());
    }
    let listed = settings(&file.protocol, file.founding_peers_of(ledger).count());
    let agreed = settings(state.protocol(), state.links().len() - state.added().len());
    let overtime = match state.query(&Query::Overtime { ledger }) {
        Ok(View::Overtime(it)) => Some([file.protocol.heights_ceil(file.overtime()), it.heights]),
        _ => None,
    };
    let overtime =
        overtime.map(|it| it.map(|it| ("overtime", file.protocol.span_of(it).to_string())).into());
    match listed.into_iter().zip(agreed).chain(overtime).find(|(listed, agreed)| listed != agreed) {
        None => Ok(()),
        Some(((name, listed), (_, agreed))) => Err(format!(
            "deployment_disagrees: {name} is {listed} in the deployment file, but the ledger was \
             founded with {agreed}; copy the file from another replica"
        )),
    }
}

fn settings(protocol: &Protocol, peers: usize) -> [(&'static str, String); 5] {
    let Protocol { pace, stale_after, seizure_window, backlog_max } = protocol;
    [
        ("pace", pace.to_string()),
        ("stale_after", stale_after.to_string()),
        ("seizure_window", seizure_window.to_string()),
        ("backlog_max", backlog_max.to_string()),
        ("the number of linked ledgers", peers.to_string()),
    ]
}
