//! What the venue made of a lock, a top-up or an extension.

use std::time::Duration;

use client::{Feed, FeedItem, LienWhereabouts, Trader};
use tokio::time::{sleep, timeout};
use wire::{Amount, Claim, ClaimChange, Event, LienId, Topic};

use super::READ_WAIT;

const POLL: Duration = Duration::from_millis(20);
/// How long a venue that has just been silent is waited for again.
const SECOND_WAIT: Duration = Duration::from_millis(500);

/// The account's feed, from before a lock was sent. Only it tells what the venue sent back from
/// what was released or seized meanwhile.
pub struct Watch(Option<Feed>);

pub struct Arrival {
    pub claim: Option<Claim>,
    /// How much the venue has sent back, unless it has heard and what it did was not seen.
    pub returned: Option<Amount>,
    /// What the lien holds, once nothing about it is in flight.
    pub remaining: Option<Amount>,
}

impl Watch {
    pub async fn start(trader: &Trader) -> Self {
        let mut feed = trader.client().venue().feed(Topic::Collateral { account: trader.key() });
        let has_begun = matches!(timeout(READ_WAIT, feed.next()).await, Ok(Ok(_)));
        Self(has_begun.then_some(feed))
    }

    /// Waits a moment for the venue to hear of what was added to `lien`.
    pub async fn arrival(self, trader: &Trader, lien: LienId) -> Arrival {
        let wait = if self.0.is_some() { READ_WAIT } else { SECOND_WAIT };
        let (returned, arrival) =
            tokio::join!(timeout(wait, self.returned(lien)), Arrival::within(wait, trader, lien));
        let unheard = arrival.remaining.is_none().then_some(Amount::ZERO);
        Arrival { returned: returned.ok().flatten().or(unheard), ..arrival }
    }

    async fn returned(self, lien: LienId) -> Option<Amount> {
        let mut feed = self.0?;
        let sent_back = |event: &Event| match *event {
            Event::LockReturned { claim, amount, .. } if claim.lien == lien => Some(amount),
            Event::Claim { claim, change: ClaimChange::Locked, amount, .. }
                if claim.lien == lien && amount > Amount::ZERO =>
            {
                Some(Amount::ZERO)
            }
            _ => None,
        };
        loop {
            let Ok(FeedItem::Update { events, .. }) = feed.next().await else { return None };
            if let Some(amount) = events.iter().filter_map(sent_back).reduce(|sum, it| sum + it) {
                return Some(amount);
            }
        }
    }
}

impl Arrival {
    /// Waits a moment for the venue to hear of a change that adds nothing to `lien`.
    pub async fn of(trader: &Trader, lien: LienId) -> Self {
        Self::within(READ_WAIT, trader, lien).await
    }

    async fn within(wait: Duration, trader: &Trader, lien: LienId) -> Self {
        let settled = timeout(wait, settled(trader, lien)).await.ok();
        Self {
            claim: settled.as_ref().and_then(|it| it.as_ref()?.claim),
            returned: Some(Amount::ZERO),
            remaining: settled
                .map(|it| it.and_then(|it| it.lien).map_or(Amount::ZERO, |it| it.remaining)),
        }
    }
}

/// Waits until nothing about a lien is in flight. It is `None` if it has been emptied.
pub async fn settled(trader: &Trader, id: LienId) -> Option<LienWhereabouts> {
    let client = trader.client();
    let homes = Vec::from_iter(client.ledger(id.ledger).cloned());
    loop {
        let all = client::whereabouts_on(client, &homes, trader.key(), READ_WAIT / 2).await;
        let home_answered = all.ledgers.iter().any(|it| it.ledger == id.ledger && it.at.is_some());
        let lien = all.liens.into_iter().find(|lien| lien.id == id);
        if home_answered && lien.as_ref().is_none_or(|it| it.in_flight == Some(Default::default()))
        {
            return lien;
        }
        sleep(POLL).await;
    }
}
