//! Which links a top-up could cross.

use std::time::Duration;

use client::{Client, Whereabouts};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use wire::{Amount, LedgerId, LinkView, Protocol, Span, Stamp};

use super::top_ups::{STRAGGLER_WAIT, from_venue};
use crate::commands::trader::READ_WAIT;
use crate::failure::Outcome;

const POLL: Duration = Duration::from_millis(50);

pub struct Links {
    /// The venue's clock.
    pub stamp: Stamp,
    /// The ledgers from which a lock would soon give credit.
    pub fresh: Vec<LedgerId>,
    /// Those heard within a quarter of the seizure window, so that at least half of any grace is left.
    pub recent: Vec<LedgerId>,
}

/// Just after an outage of the venue no link is fresh, so the first is waited for, and the others for
/// a moment more.
pub async fn live(client: &Client) -> Outcome<Links> {
    let Protocol { stale_after, seizure_window, .. } = client.deployment().protocol;
    let mut deadline = None;
    loop {
        let (overview, proven) = tokio::try_join!(
            from_venue(client.venue().overview()),
            from_venue(client.proven_state(LedgerId::VENUE, Stamp(0))),
        )?;
        let has_echoed = |link: &LinkView, within: Span| {
            let lag = proven.as_ref().map_or(link.lag, |state| state.link(link.peer)?.lag);
            lag.is_some_and(|it| it <= within)
        };
        let is_borne_out = |link: &LinkView| proven.is_none() || has_echoed(link, stale_after);
        let open = Vec::from_iter(overview.value.links.iter().filter(|it| is_open(it)));
        let live = Vec::from_iter(
            open.iter()
                .filter(|it| is_heard(it, stale_after) && is_borne_out(it))
                .map(|it| it.peer),
        );
        let now = Instant::now();
        let until = match live.is_empty() {
            true => deadline.unwrap_or(now + READ_WAIT),
            false => deadline.unwrap_or(now).min(now + STRAGGLER_WAIT),
        };
        if live.len() == open.len() || now >= until {
            let recent = open.iter().filter(|it| has_echoed(it, Span(seizure_window.0 / 4)));
            let recent = recent.map(|it| it.peer).collect();
            return Ok(Links { stamp: overview.at.stamp, fresh: live, recent });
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
