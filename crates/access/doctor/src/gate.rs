//! A gate whose reserve is short, that has deposits for its operators to assign, or a silent signer.

use wire::{Amount, GateBooks, Key};

use super::{Finding, LedgerFacts, ServerRole, ServerState, listed};

pub(super) fn check(ledger: &LedgerFacts) -> Vec<Finding> {
    let Some(gate) = &ledger.gate else { return vec![] };
    let units = |read: &dyn Fn(&GateBooks) -> Option<Amount>| {
        let in_words = |books: &GateBooks| {
            let held = ledger.supplies.iter().flatten().find(|it| it.asset.id == books.asset);
            let name = held.map_or(format!("of asset {}", books.asset), |it| it.asset.name.clone());
            read(books).filter(|it| *it > Amount::ZERO).map(|amount| format!("{amount} {name}"))
        };
        listed(&Vec::from_iter(gate.books.iter().filter_map(in_words)))
    };
    let name = &ledger.name;
    let short = units(&|it| Some(it.short())).map(|units| {
        Finding::error(
            "reserve_short",
            format!("the reserve of {name} is short of {units}, so that is not redeemed"),
            "find the cause, and burn the difference with `tidewater gate cover`; meanwhile have \
             the venue's operators lower the asset's supply cap",
        )
    });
    let is_dust = |it: &GateBooks| gate.terms.of(it.asset).is_some_and(|of| it.parked < of.minimum);
    let parked = units(&|it| (!is_dust(it)).then_some(it.parked)).map(|units| {
        Finding::warning(
            "deposits_parked",
            format!("{name} could not credit deposits of {units}"),
            format!(
                "list them with `tidewater gate backlog --ledger {name}`, and propose `assign`"
            ),
        )
    });
    let now =
        ledger.replicas.iter().flatten().map(|it| it.executed.stamp).max().unwrap_or_default();
    let silent = Vec::from_iter(gate.silent_signers(now).iter().map(Key::to_string));
    let silent = listed(&silent).map(|keys| {
        Finding::warning(
            "signer_silent",
            format!("these signers of the gate of {name} have gone silent: {keys}"),
            "start each again, and read its log; a vault's withdrawals stop before its deposits do",
        )
    });
    // Until it has recovered, a restored gate has yet to burn what is short.
    if gate.progress.phase.is_recovering() {
        let waiting = ledger.reopening.is_none().then(|| {
            Finding::warning(
                "gate_recovering",
                format!(
                    "the gate of {name} has yet to recover from a restore, so nothing is redeemed"
                ),
                format!(
                    "run its signers; `tidewater gate show --ledger {name}` says what it waits for"
                ),
            )
        });
        return waiting.into_iter().chain(silent).collect();
    }
    let servers = ledger.servers.servers.iter();
    let observers = servers.filter(|it| it.role == ServerRole::Observer);
    let is_uncopied = observers.clone().all(|it| it.state() != ServerState::Serving);
    let uncopied = units(&|it| is_uncopied.then_some(it.unpaid)).map(|units| {
        let addresses = Vec::from_iter(observers.map(|it| it.info.client_address.as_str()));
        Finding::error(
            "payments_wait",
            format!("redemptions of {units} are not paid until an observer of {name} has them"),
            format!("start the observers at {}", addresses.join(", ")),
        )
    });
    short.into_iter().chain(uncopied).chain(parked).chain(silent).collect()
}
