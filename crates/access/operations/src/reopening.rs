//! Reopening a restored ledger. A refusal would use up the proposal and its three signatures, so
//! all that the ledger checks is checked here first.

use std::time::Duration;

use client::{Client, Ledger};
use wire::*;

use crate::Result;

/// The least wait between two readings of the ledger's clock.
const POLL: Duration = Duration::from_millis(50);

/// The proposal that reopens `ledger`, without the links to the `abandoned` peers. The ledger's own
/// number among those stands for its gate.
pub async fn plan(client: &Client, ledger: &Ledger, abandoned: Vec<LedgerId>) -> Result<Operation> {
    let (name, links) = (ledger.name(), ledger.overview().await?.value.links);
    for peer in &abandoned {
        if *peer == ledger.id() && ledger.gate_if_any().await?.is_some() {
            let needed = Change::ReopeningWithoutGate.since().number();
            let cause = format_args!("first propose `activate` for each version up to {needed}");
            Refusal::unless(ledger.versions().await?.value.active >= needed, cause)?;
            continue;
        }
        let cause = format_args!("{name} has no link with {}", client.ledger(*peer)?.name());
        Refusal::unless(links.iter().any(|link| link.peer == *peer), cause)?;
    }
    require_activated(ledger).await?;
    let is_closed = ledger.reopening().await?.value.is_some();
    Refusal::unless(is_closed, format_args!("{name} is not closed"))?;
    Ok(Operation::Reopen { ledgers: client.ledgers().len() as u16, abandoned })
}

/// Refuses to go on with a restore under rules from before version 6. Those would open the ledger by
/// themselves, once each link that its backup knows is repaired or suspended.
pub async fn require_activated(ledger: &Ledger) -> Result<()> {
    let needs_activation = ledger.reopening().await?.value.is_some_and(|it| it.needs_activation);
    let cause = format_args!(
        "{} was restored from a backup of older rules, which could open it too early; first propose \
         `activate` for each version up to {}",
        ledger.name(),
        Change::ClosedUntilReopened.since().number()
    );
    Ok(Refusal::unless(!needs_activation, cause)?)
}

/// Refuses to repair or reopen a closed ledger whose gate may still find payments that a restore lost.
pub async fn require_recovered(ledger: &Ledger) -> Result<()> {
    let is_recovering =
        ledger.gate_if_any().await?.is_some_and(|it| it.progress.phase.is_recovering())
            && ledger.reopening().await?.value.is_some();
    let name = ledger.name();
    let cause = format_args!(
        "the gate of {name} has yet to recover from the restore; `tidewater gate show --ledger {name}` \
         says what it waits for"
    );
    Ok(Refusal::unless(!is_recovering, cause)?)
}

/// What the operators must still do before `ledger` can be reopened without the `abandoned` peers.
pub async fn require_repaired(
    client: &Client,
    ledger: &Ledger,
    abandoned: &[LedgerId],
) -> Result<()> {
    let Some(Reopening { unrepaired, .. }) = ledger.reopening().await?.value else { return Ok(()) };
    if !abandoned.contains(&ledger.id()) {
        require_recovered(ledger).await?;
    }
    let links = ledger.overview().await?.value.links;
    if ledger.id() == LedgerId::VENUE
        && let Some(forgotten) = client.ledgers().get(links.len() + 1)
    {
        let cause =
            format_args!("the venue has forgotten {}; add it again first", forgotten.name());
        return Err(Refusal::invalid(cause).into());
    }
    let Some(peer) = unrepaired.iter().find(|it| !abandoned.contains(it)) else { return Ok(()) };
    let peer = client.ledger(*peer)?.name();
    let cause = format_args!(
        "the link with {peer} is not repaired; submit this once it is, or propose `reopen-ledger --abandon {peer}`"
    );
    Err(Refusal::invalid(cause).into())
}

/// How much longer commands from before its restore could run on `ledger`, if any could.
pub async fn time_left(ledger: &Ledger) -> Result<Option<Span>> {
    let client::At { at, value } = ledger.reopening().await?;
    let not_before = value.map(|it| it.not_before).filter(|it| at.stamp <= *it);
    Ok(not_before.map(|it| it.since(at.stamp)))
}

/// Waits until `ledger` is no longer too young to be reopened.
pub async fn wait_for_old_deadlines(ledger: &Ledger) -> Result<()> {
    while let Some(left) = time_left(ledger).await? {
        tokio::time::sleep(POLL.max(left.into())).await;
    }
    Ok(())
}
