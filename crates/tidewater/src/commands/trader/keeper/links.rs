//! Which links a top-up could cross.

use std::time::Duration;

use client::{Client, Whereabouts};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use wire::{Amount, LedgerId, LinkView, Span, Stamp};

use super::top_ups::{STRAGGLER_WAIT, from_venue};
use crate::commands::trader::READ_WAIT;
use crate::failure::Outcome;

const POLL: Duration = Duration::from_millis(50);

/// The venue's clock, and the ledgers from which a lock would soon give credit. Just after an outage
/// of the venue there are none, so the first is waited for, and the others for a moment more.
pub async fn live(client: &Client) -> Outcome<(Stamp, Vec<LedgerId>)> {
    let (stale_after, mut deadline) = (client.deployment().protocol.stale_after, None);
    loop {
        let (overview, proven) = tokio::try_join!(
            from_venue(client.venue().overview()),
            from_venue(client.proven_state(LedgerId::VENUE, Stamp(0))),
        )?;
        let is_borne_out = |peer: &LedgerId| {
            let lag = proven.as_ref().map(|state| state.link(*peer)?.lag);
            lag.is_none_or(|lag| lag.is_some_and(|it| it <= stale_after))
        };
        let open = Vec::from_iter(overview.value.links.iter().filter(|it| is_open(it)));
        let live = Vec::from_iter(
            open.iter()
                .filter(|it| is_heard(it, stale_after))
                .map(|it| it.peer)
                .filter(is_borne_out),
        );
        let now = Instant::now();
        let until = match live.is_empty() {
            true => deadline.unwrap_or(now + READ_WAIT),
            false => deadline.unwrap_or(now).min(now + STRAGGLER_WAIT),
        };
        if live.len() == open.len() || now >= until {
            return Ok((overview.at.stamp, live));
        }
        deadline = Some(until);
        sleep(POLL).await;
    }
}

/// The ledgers whose liens in `all` seem to have a release on its way. That rests on a list of the
/// locks in flight, which has no proof.
pub fn releasing(all: &Whereabouts) -> Vec<LedgerId> {
    let liens =
        all.liens.iter().filter(|it| it.in_flight.is_some_and(|it| it.releasing > Amount::ZERO));
    let mut ledgers = Vec::from_iter(liens.map(|it| it.id.ledger));
    ledgers.dedup();
    ledgers
}

/// Waits for proof that the venue has applied all that `homes` have sent so far, and returns those
/// for which none comes.
pub async fn undelivered(client: &Client, homes: &[LedgerId]) -> Vec<LedgerId> {
    let each = homes.iter().map(async |&home| {
        let delivered = timeout(READ_WAIT, delivery(client, home)).await;
        (!matches!(delivered, Ok(Ok(())))).then_some(home)
    });
    join_all(each).await.into_iter().flatten().collect()
}

async fn delivery(client: &Client, home: LedgerId) -> client::Result<()> {
    let Some(state) = client.proven_state(home, Stamp(0)).await? else { return Ok(()) };
    let sent = state.link(LedgerId::VENUE).and_then(|it| Some(it.sent.first()?.size));
    let mut from = Stamp(0);
    while let Some(venue) = client.proven_state(LedgerId::VENUE, from).await?
        && venue.link(home).and_then(|it| Some(it.applied.first()?.size)) < sent
    {
        from = venue.block.stamp.after(Span(1));
    }
    Ok(())
}

fn is_open(link: &LinkView) -> bool {
    !link.retired && link.frozen.is_none() && !link.restating
}

/// Under a new leader no link is fresh until it has echoed, however recent its last echo is.
fn is_heard(link: &LinkView, stale_after: Span) -> bool {
    link.bound.is_some_and(|it| it.fresh) || link.lag.is_some_and(|it| it <= stale_after)
}
