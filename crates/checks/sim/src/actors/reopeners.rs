//! The operators of a restored ledger, who reopen it. In the storm they also try too early, and
//! sometimes abandon the links that are not repaired yet.

use std::time::Duration;

use wire::{LedgerId, Operation, Reopening};

use super::dawdle;
use super::office::send;
use super::user::User;

pub(super) async fn keep_open(host: &host::Host, first: &User, ledger: LedgerId) {
    let (mut user, mut awaited) = (first.clone(), None);
    loop {
        dawdle(&user.random, 500).await;
        user = user.with_newest_file(host, first);
        let Ok(client::At { at, value: Some(reopening) }) = user.ledger(ledger).reopening().await
        else {
            continue;
        };
        let Reopening { not_before, unrepaired, needs_activation, awaits_gate } = reopening;
        let is_hasty = user.stage.is_open() && user.random.one_in(4);
        if needs_activation || !(unrepaired.is_empty() || is_hasty) {
            continue;
        }
        if at.stamp <= not_before && awaited.replace(not_before) != Some(not_before) {
            let mut wait = user.stage.reopening_wait.lock();
            *wait = Duration::from(not_before.since(at.stamp)).max(*wait);
        }
        // The ledger can refuse for a gate that it knows of, but not for one that its backup lacks.
        if (at.stamp > not_before || is_hasty) && (awaits_gate || user.may_repair(ledger).await) {
            let abandoned = if user.random.one_in(2) { unrepaired } else { vec![] };
            let ledgers = user.stage.deployment.ledgers.len() as u16;
            send(user.clone(), ledger, Operation::Reopen { ledgers, abandoned }).await;
        }
    }
}
