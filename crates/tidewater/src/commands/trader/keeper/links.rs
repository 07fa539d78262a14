//! Which links a top-up could cross.

use std::time::Duration;

use client::Client;
use tokio::time::{Instant, sleep};
use wire::{LedgerId, LinkView, Protocol, Span, Stamp};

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
        let overview = from_venue(client, client.venue().overview()).await?;
        let open = Vec::from_iter(overview.value.links.iter().filter(|it| is_open(it)));
        let live =
            Vec::from_iter(open.iter().filter(|it| is_heard(it, stale_after)).map(|it| it.peer));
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

fn is_open(link: &LinkView) -> bool {
    !link.retired && link.frozen.is_none() && !link.restating
}

/// Under a new leader no link is fresh until it has echoed, however recent its last echo is.
fn is_heard(link: &LinkView, stale_after: Span) -> bool {
    link.bound.is_some_and(|it| it.fresh) || has_echoed(link, stale_after)
}

fn has_echoed(link: &LinkView, within: Span) -> bool {
    link.lag.is_some_and(|it| it <= within)
}
