//! A restored ledger that its operators have yet to reopen.

use wire::{Change, LedgerId, Reopening};

use super::{Facts, Finding, listed};

pub(super) fn check(facts: &Facts, id: LedgerId) -> Option<Finding> {
    let ledger = &facts.ledgers[id.index()];
    let Reopening { unrepaired, needs_activation, awaits_gate, .. } = ledger.reopening.as_ref()?;
    let is_forgotten = |home: &LedgerId| id == LedgerId::VENUE && facts.is_forgotten(*home);
    let forgotten = facts.deployment.peers_of(LedgerId::VENUE).filter(is_forgotten);
    let awaited = unrepaired.iter().copied().chain(forgotten);
    let names = awaited.flat_map(|peer| facts.ledgers.get(peer.index())).map(|it| it.name.as_str());

    let mut steps = vec![];
    if *needs_activation {
        let version = Change::ClosedUntilReopened.since().number();
        steps.push(format!("propose `activate` for each version up to {version}"));
    }
    if *awaits_gate {
        steps.push("propose `gate`, and run its signers until it has recovered".to_owned());
    } else if id != LedgerId::VENUE && ledger.gate.is_none() && !unrepaired.is_empty() {
        steps.push("propose `gate` again if it had one after its backup".to_owned());
    }
    steps.extend(listed(&Vec::from_iter(names)).map(|it| format!("repair the link with {it}")));
    steps.push("propose `reopen-ledger`".to_owned());
    Some(Finding::error(
        "ledger_closed",
        format!("{} was restored, and refuses most commands until it is reopened", ledger.name),
        format!(
            "have its operators {}, as in the runbook's \"Restore a ledger\"",
            steps.join(", then ")
        ),
    ))
}
