//! Which links a top-up could cross.

use std::time::Duration;

use client::Client;
use tokio::time::{Instant, sleep};
use wire::{LedgerId, LinkView, Span, Stamp};

use super::top_ups::{STRAGGLER_WAIT, from_venue};
use crate::commands::trader::READ_WAIT;
use crate::failure::Outcome;

const POLL: Duration = Duration::from_millis(50);

/// The venue's clock, and the ledgers from which a lock would soon give credit. Just after an outage
/// of the venue there are none, so the first is waited for, and the others for a moment more.
pub async fn live(client: &Client) -> Outcome<(Stamp, Vec<LedgerId>)> {
    let (stale_after, mut deadline) = (client.deployment().protocol.stale_after, None);
    loop {
        let overview = from_venue(client.venue().overview()).await?;
        let open = Vec::from_iter(overview.value.links.iter().filter(|it| is_open(it)));
        let live =
            Vec::from_iter(open.iter().filter(|it| is_heard(it, stale_after)).map(|it| it.peer));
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

fn is_open(link: &LinkView) -> bool {
    !link.retired && link.frozen.is_none() && !link.restating
}

/// Under a new leader no link is fresh until it has echoed, however recent its last echo is.
fn is_heard(link: &LinkView, stale_after: Span) -> bool {
    link.bound.is_some_and(|it| it.fresh) || link.lag.is_some_and(|it| it <= stale_after)
}
